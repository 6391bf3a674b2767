package agent

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// maxReconnectionTime is the default cell timeout.
const maxReconnectionTime = 8 * time.Second

// reconnect runs attempts among five servers until one reaches leader, and returns the result of that session's timeout.
func reconnect(t *testing.T, r *reconnector, last attemptResult, leader string, unreachable ...string) attemptResult {
	t.Helper()
	startedAt := time.Now()
	if last.wasConnected {
		time.Sleep(leaderTimeout + r.drawTimeoutExtension() + r.getSessionGrowth(last.wasRelayed))
	}
	for {
		if time.Sleep(r.planAttempt(last)); time.Since(startedAt) >= maxReconnectionTime {
			t.Fatalf("no session with %s after %v without %q", leader, time.Since(startedAt), unreachable)
		}
		switch {
		case slices.Contains(unreachable, r.address):
			time.Sleep(connectTimeout + r.drawTimeoutExtension() + r.getTimeoutGrowth())
			last = attemptResult{hasTimedOut: true}
		case r.address == leader || r.unreachableLeader == leader:
			return attemptResult{wasConnected: true, wasRelayed: r.address != leader, hasTimedOut: true}
		default:
			last = attemptResult{redirect: leader}
		}
	}
}

func runReconnections(t *testing.T, script func(t *testing.T, r *reconnector)) {
	synctest.Test(t, func(t *testing.T) {
		for range 200 {
			r := newReconnector(func(index int) string { return fmt.Sprint("server-", index%5) }, 1)
			r.shardCellCount = 200
			script(t, r)
		}
	})
}

func TestSlowLeaderThatHangsWithASecondServerCostsLessThanTheCellTimeout(t *testing.T) {
	for _, hasSession := range []bool{true, false} {
		runReconnections(t, func(t *testing.T, r *reconnector) {
			last := attemptResult{redirect: "server-0"}
			for range 2 {
				r.planAttempt(last)
				r.planAttempt(attemptResult{hasTimedOut: true})
			}
			if hasSession {
				last = reconnect(t, r, last, "server-0")
			}
			reconnect(t, r, last, "server-2", "server-0", "server-1")
		})
	}
}

func TestUnreachableLeaderIsReachedThroughOneServerAfterAnother(t *testing.T) {
	runReconnections(t, func(t *testing.T, r *reconnector) {
		last := reconnect(t, r, attemptResult{}, "server-0")
		last = reconnect(t, r, last, "server-0", "server-0")
		last = reconnect(t, r, last, "server-0", "server-0", r.address)
		if last = reconnect(t, r, last, "server-1", "server-0"); last.wasRelayed {
			t.Fatal("the session with a reachable leader is relayed")
		}
	})
}
