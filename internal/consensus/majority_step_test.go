package consensus

import (
	"testing"
	"time"
)

func (g *manualGroup) expectLeaderClockError(expected time.Duration) {
	g.t.Helper()
	for _, node := range g.nodes {
		if node.isReady() {
			if clockError := time.Duration(node.Now().UnixNano()) - time.Hour - g.now; (clockError - expected).Abs() > maxClockError {
				g.t.Fatalf("the clock error of the leader %s is %v, expected %v", node.name, clockError, expected)
			}
			return
		}
	}
	g.t.Fatal("no leader is ready")
}

func TestStepForwardThatOneVoterContradictsWaitsForItsWholeSize(t *testing.T) {
	const step = 5 * maxStepDelay
	g := newManualGroup(t, "a", "b", "c")
	g.wallOffsets["a"], g.wallOffsets["b"] = step, step
	for _, name := range g.names {
		g.runFor(maxStepDelay, allowEveryMessage)
		g.startNode(name)
		g.runFor(2*peerTimeout, allowEveryMessage)
		g.expectLeaderClockError(0)
	}

	g.runFor(2*maxStepDelay, allowEveryMessage)
	g.expectLeaderClockError(step)
}

func TestStepForwardIsFollowedOnceTheLastVoterHasIt(t *testing.T) {
	g := newManualGroup(t, "a", "b", "c")
	g.wallOffsets["b"], g.wallOffsets["c"] = time.Hour, time.Hour
	g.runFor(2*maxStepDelay, allowEveryMessage)
	g.expectLeaderClockError(0)

	g.wallOffsets["a"] = time.Hour
	g.runFor(maxStepDelay+time.Second, allowEveryMessage)
	g.expectLeaderClockError(time.Hour)
}
