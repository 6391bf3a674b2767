package consensus

import (
	"errors"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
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

func TestFollowedStepIsReportedUnlessItUndoesTheLastOne(t *testing.T) {
	for witnessError, isWitnessed := range map[time.Duration]bool{0: true, time.Hour: false} {
		g := newManualGroup(t, "a", "b", "c")
		stepClocks := func(offset time.Duration) {
			g.wallOffsets["a"], g.wallOffsets["b"], g.wallOffsets["c"] = offset, offset, offset
			g.runWithWitnesses(2*maxStepDelay, offset)
		}
		g.runWithWitnesses(10*time.Second, witnessError)

		stepClocks(time.Hour)
		for _, name := range g.names {
			if step := g.nodes[name].LastClockStep(); step == nil || step.NewTime.Sub(step.OldTime) != time.Hour || step.WasOldTimeWitnessed != isWitnessed {
				t.Errorf("step of %s = %v, expected one of an hour with WasOldTimeWitnessed=%t", name, step, isWitnessed)
			}
		}
		stepClocks(0)
		if step := g.nodes["a"].LastClockStep(); step != nil {
			t.Errorf("step = %v, expected none after the return", step)
		}
	}
}

func TestClockErrorThatRecursAfterItsCorrectionIsDelayedAndReported(t *testing.T) {
	g := newManualGroup(t, "a", "b", "c")
	setClocks := func(offset time.Duration) {
		g.wallOffsets["a"], g.wallOffsets["b"], g.wallOffsets["c"] = offset, offset, offset
	}
	for _, offset := range []time.Duration{time.Hour, 0} {
		setClocks(offset)
		g.runWithWitnesses(2*maxStepDelay, offset)
		g.expectLeaderClockError(offset)
	}

	setClocks(time.Hour)
	g.runWithWitnesses(2*maxStepDelay, 0)
	g.expectLeaderClockError(0)

	g.runWithWitnesses(2*maxStepDelay, time.Hour)
	if step := g.nodes["a"].LastClockStep(); step == nil || !step.WasOldTimeWitnessed {
		t.Errorf("step = %v, expected one with WasOldTimeWitnessed=true", step)
	}
}

func TestReturnToATimeThatWitnessesContradictedIsDelayed(t *testing.T) {
	const correction = -10 * time.Minute
	g := newManualGroup(t, "a", "b", "c")
	g.runWithWitnesses(10*time.Second, correction)
	g.wallOffsets["a"], g.wallOffsets["b"], g.wallOffsets["c"] = correction, correction, correction
	g.runWithWitnesses(2*maxStepDelay, correction)
	g.expectLeaderClockError(correction)

	clear(g.wallOffsets)
	g.runWithWitnesses(2*maxStepDelay, correction)

	g.expectLeaderClockError(correction)
}

func TestReturnToAnErrorThatAllClocksStartedWithIsReported(t *testing.T) {
	const correction = -10 * time.Minute
	g := newManualGroup(t, "a", "b", "c")
	g.runWithWitnesses(10*time.Second, 0)
	g.wallOffsets["a"], g.wallOffsets["b"], g.wallOffsets["c"] = correction, correction, correction
	g.runWithWitnesses(2*maxStepDelay, correction)
	g.expectLeaderClockError(correction)

	clear(g.wallOffsets)
	g.runWithWitnesses(2*maxStepDelay, 0)

	var err error
	if g.expectLeaderClockError(0); g.nodes["a"].LastClockStep() == nil {
		err = errors.New("the step forward was followed as a correction, and is not reported")
	}
	require.ExpectedFailure(t, "all-clocks-step-forward", err)
}
