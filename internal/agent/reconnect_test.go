package agent

import (
	"fmt"
	"testing"
	"time"
)

func newTestReconnector(shardCellCount int) *reconnector {
	r := newReconnector(func(index int) string { return fmt.Sprint("server-", index%15) }, 1)
	r.shardCellCount = shardCellCount
	return r
}

func TestTimeoutsSlowAFleetToWhatALeaderAbsorbs(t *testing.T) {
	const shardCellCount, roundCount = 4000, 5
	var total time.Duration
	for range shardCellCount {
		r := newTestReconnector(shardCellCount)
		r.planAttempt(attemptResult{connectedTime: time.Hour, hasTimedOut: true})
		for range roundCount {
			// A session that is established and times out at once does not end the backoff.
			r.planAttempt(attemptResult{connectedTime: time.Second, hasTimedOut: true})
		}
		total += r.planAttempt(attemptResult{hasTimedOut: true})
	}
	if mean, expected := total/shardCellCount, shardCellCount*sessionInterval/2; mean < expected*9/10 {
		t.Errorf("mean delay = %v, expected at least %v", mean, expected)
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
	r.planAttempt(attemptResult{connectedTime: time.Hour, hasTimedOut: true})
	for range 28 {
		tried[r.address]++
		r.planAttempt(attemptResult{hasTimedOut: true})
	}
	if len(tried) != 15 || tried[leader] != 14 {
		t.Errorf("attempts = %v, expected 14 on %s and one on each other server", tried, leader)
	}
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
