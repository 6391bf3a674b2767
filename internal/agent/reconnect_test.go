package agent

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func newTestReconnector(shardCellCount int) *reconnector {
	r := newReconnector(func(index int) string { return fmt.Sprint("server-", index%15) }, 1)
	r.shardCellCount = shardCellCount
	return r
}

func TestTimeoutsOfAFleetAreSpreadAtTheRateThatALeaderAbsorbs(t *testing.T) {
	const shardCellCount, expectedRate = 4000, int(time.Second / sessionInterval)
	countsBySecond := map[time.Duration]int{}
	for range shardCellCount {
		countsBySecond[newTestReconnector(shardCellCount).drawTimeoutExtension().Truncate(time.Second)]++
	}
	for start, count := range countsBySecond {
		if count > expectedRate*5/4 {
			t.Errorf("%d sessions time out in the second from %v, expected about %d", count, start, expectedRate)
		}
	}
}

func TestLargeShardReconnectsWithinASecondOfALeadersCrash(t *testing.T) {
	const shardCellCount = 6400
	var delays []time.Duration
	for range shardCellCount {
		delays = append(delays, newTestReconnector(shardCellCount).planAttempt(attemptResult{wasConnected: true}))
	}
	if first, last := slices.Min(delays), slices.Max(delays); first < electionDelay || last-first < reconnectSpread/2 || last > time.Second {
		t.Errorf("delays range from %v to %v, expected a spread between %v and 1s", first, last, electionDelay)
	}
}

func TestRefusalsAndSmallFleetsRetryWithinASecond(t *testing.T) {
	for shardCellCount, result := range map[int]attemptResult{4000: {}, 64: {hasTimedOut: true}} {
		r := newTestReconnector(shardCellCount)
		for range 20 {
			if delay := r.planAttempt(result); delay > time.Second {
				t.Fatalf("delay with %d cells = %v, expected at most 1s", shardCellCount, delay)
			}
		}
	}
}

func TestAttemptsAlternateBetweenTheSilentLeaderAndTheOtherServers(t *testing.T) {
	r := newTestReconnector(64)
	leader, tried := r.address, map[string]int{}
	r.planAttempt(attemptResult{wasConnected: true, hasTimedOut: true})
	for range 28 {
		tried[r.address]++
		r.planAttempt(attemptResult{hasTimedOut: true})
	}
	if len(tried) != 15 || tried[leader] != 14 {
		t.Errorf("attempts = %v, expected 14 on %s and one on each other server", tried, leader)
	}
}

func TestTimeoutsGrowOnlyWhileAConfirmedLeaderIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newTestReconnector(640)
		for range 10 {
			if r.planAttempt(attemptResult{hasTimedOut: true}); r.timeoutGrowth != 0 {
				t.Fatalf("growth after silent servers = %v, expected 0", r.timeoutGrowth)
			}
		}
		r.planAttempt(attemptResult{redirect: "leader"})
		for index, expected := range []time.Duration{timeoutStep, maxTimeoutGrowth, maxTimeoutGrowth} {
			r.planAttempt(attemptResult{hasTimedOut: true})
			if r.getTimeoutGrowth() != 0 {
				t.Errorf("growth for %s = %v, expected 0 for any server but the leader", r.address, r.getTimeoutGrowth())
			}
			if r.planAttempt(attemptResult{redirect: "leader"}); r.getTimeoutGrowth() != expected {
				t.Errorf("growth after timeout %d = %v, expected %v", index, r.getTimeoutGrowth(), expected)
			}
		}
		if time.Sleep(timeoutSeriesGap + time.Second); r.getTimeoutGrowth() != 0 {
			t.Errorf("growth after the series = %v, expected 0", r.getTimeoutGrowth())
		}
	})
}

func TestSecondRedirectInARowIsNotFollowed(t *testing.T) {
	r := newTestReconnector(64)
	if delay := r.planAttempt(attemptResult{redirect: "a"}); delay != 0 || r.address != "a" {
		t.Fatalf("next attempt is on %s after %v, expected a at once", r.address, delay)
	}
	if delay := r.planAttempt(attemptResult{redirect: "b"}); delay == 0 || r.address == "b" {
		t.Errorf("next attempt is on %s after %v, expected a server of the rotation after a delay", r.address, delay)
	}
}
