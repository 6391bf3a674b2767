package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// newShardWithFencedPipeline returns a shard that has lost the cell of three dispatched stages at contact. Only the last has no time to run again.
func newShardWithFencedPipeline(t *testing.T) *testShard {
	s := newShardBeforeGap(t)
	s.hasManualExits = true
	s.submit("stage0", 100, 25*second, 190*second, dependingOn())
	s.submit("stage1", 100, 5*second, 190*second, dependingOn("stage0"))
	s.submit("stage2", 100, 70*second, 190*second, dependingOn("stage1"))
	s.advance(20 * second)
	s.silentCells = map[string]bool{"p0-c0": true}
	s.advance(112 * second)
	s.execute(&pb.Command{Kind: &pb.Command_FenceCell{FenceCell: "p0-c0"}})
	s.advance(5 * second)
	return s
}

func TestStageCollectsItsResultBehindProducersThatCouldRunAgain(t *testing.T) {
	s := newShardWithFencedPipeline(t)

	s.silentCells = nil

	for _, requestID := range []string{"stage0", "stage1", "stage2"} {
		s.advance(second)
		expectEqual(t, requestID+" is collecting", ledger.IsCollecting(s.tasks[requestID]), true)
		s.execute(newExitCommand(s.tasks[requestID], &pb.ExitReport{}))
		s.expectStatus(requestID, pb.Status_STATUS_SUCCEEDED)
	}
}

func TestProducerCollectsForItsStageOnlyUntilItWouldRestart(t *testing.T) {
	s := newShardWithFencedPipeline(t)
	s.advance(s.tasks["stage0"].FencedInstance.WaitUntil - s.now - second)
	s.expectStatus("stage0", pb.Status_STATUS_STARTED)

	s.advance(2 * second)

	s.expectStatus("stage0", pb.Status_STATUS_PENDING)
	s.expectStatus("stage2", pb.Status_STATUS_REJECTED)
}
