package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// newShardWithDrainedDispatch drains the cell of "job", which awaits its start in the gap. The cell has yet to answer.
func newShardWithDrainedDispatch(t *testing.T) (s *testShard, dispatched *pb.Task) {
	s = newShardBeforeGap(t)
	s.hasManualExits, s.hasManualStops = true, true
	s.submit("job", 100, 10*second, hour, func(spec *pb.Spec) { spec.EarliestStart = s.now + 40*second })
	s.advance(18 * second)
	dispatched = s.tasks["job"]
	expectEqual(t, "whether the job awaits its start", ledger.AwaitsStart(dispatched, s.now), true)
	s.execute(&pb.Command{Kind: &pb.Command_Drain{Drain: &pb.DrainCommand{Cell: "p0-c0", Draining: true}}})
	s.advance(500)
	return s, dispatched
}

func TestRecallEndsWithTheAnswerOfTheCell(t *testing.T) {
	s, dispatched := newShardWithDrainedDispatch(t)
	expectEqual(t, "reserved segments before the answer", len(s.tasks["job"].Reservation), 0)

	s.execute(newAnswerCommand(dispatched, false))

	s.expectStatus("job", pb.Status_STATUS_PENDING)
	s.expectDecision("job", deferred, "CELL_EVACUATED")
}

func TestCellThatMissesARecallCommitsItsResult(t *testing.T) {
	s, dispatched := newShardWithDrainedDispatch(t)
	s.register("p1-c0", &pb.Agent{DiskId: 1, BootId: 1, StorageBytes: 1 << 40, MemoryBytes: 1 << 30})
	s.publish("p1-c0", 2000)
	s.silentCells = map[string]bool{"p0-c0": true}
	s.advance(102 * second)

	s.silentCells = nil
	s.execute(newAnswerCommand(dispatched, true))
	s.execute(newExitCommand(dispatched, &pb.ExitReport{}))

	s.expectStatus("job", pb.Status_STATUS_SUCCEEDED)
}

func TestCellThatMissesTheRecallOfItsStagesCommitsTheirResults(t *testing.T) {
	s := newShardWithDispatchedStages(t)
	s.hasManualStops, s.silentCells = true, map[string]bool{"p0-c0": true}
	chain := []*pb.Task{s.tasks["stage0"], s.tasks["stage1"], s.tasks["stage2"]}
	producer := lifecycle.CopyTask(chain[0])
	lifecycle.ReplaceProfile(s.now, producer, nil)
	require.NoError(t, s.planner.committer.CommitTasks(s.now, producer))
	s.collectChanges()
	expectEqual(t, "reserved segments of the last stage", len(s.tasks["stage2"].Reservation), 0)
	s.advance(101 * second)

	s.silentCells = nil
	for _, task := range chain {
		s.execute(newAnswerCommand(task, true))
	}
	for _, task := range chain {
		s.execute(newExitCommand(task, &pb.ExitReport{}))
		s.expectStatus(task.RequestId, pb.Status_STATUS_SUCCEEDED)
	}
}
