package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestJobResumesAfterACutAlthoughItsRebalancingStillTransfers(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("a", 1500, 10*minute, hour, asCrashSafeProgram, onCell("p0-c0"))
	s.publish("p0-c0", 100)
	s.advance(20 * second)
	expectEqual(t, "move during the cut", s.describeMove("a"), savingMove)

	s.publish("p0-c0", 2000)
	s.transferUntil("a", s.now+10*second)

	expectEqual(t, "power 10 s after the cut", s.sumPower("a"), 1500)
}

func TestSignalledTaskEndsAtItsDeadlineAlthoughItsMoveStillTransfers(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.transferSavePastDeadline()

	var violation error
	if live := s.state.Task(s.tasks["a"].Id); live != nil {
		violation = fmt.Errorf("outcome=%v a minute after the deadline, expected a final one", live.Decision.Outcome)
	}
	require.ExpectedFailure(t, "move-outlasts-deadline", violation)
}
