package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/replication"
)

// restore makes the shard's present state a backup that is restored after lostTime milliseconds.
func (s *testShard) restore(lostTime int64, platforms ...string) {
	s.now += lostTime
	for _, transaction := range replication.PlanRestore(s.state, s.now, platforms) {
		s.state.Load(transaction)
		for _, task := range transaction.Tasks {
			s.tasks[task.RequestId] = task
		}
	}
	s.planner = New(s.state)
	s.planner.BecomeLeader(s.now)
}

func TestTaskThatIsSubmittedAgainAfterARestoreGetsAHigherEpoch(t *testing.T) {
	const lostTime = 60_000
	s := newTestShard(t, 1, 1)
	s.restore(lostTime)
	s.register("p0-c0", s.state.Cell("p0-c0").Record.Agent)
	s.execute(&pb.Command{Kind: &pb.Command_FinishRestore{FinishRestore: &pb.FinishRestoreCommand{Force: true}}})
	s.setPolicy(&pb.Policy{})
	s.publish("p0-c0", 2000)

	if epoch := s.submit("lost", 100, 1000, 60_000).Epoch; epoch <= lostTime {
		t.Errorf("epoch = %d, expected more than one for each of the %d lost milliseconds", epoch, lostTime)
	}
}

func TestRestoreReportNamesTheTasksThatMayRunAgain(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("unfinished", 100, 1000, 600_000)
	s.submit("cancelled", 100, 1000, 600_000)
	s.cancel("cancelled")

	s.restore(1000)

	if names := s.readRestoreReport().MayRunAgain; len(names) != 1 || names[0].RequestId != "unfinished" {
		t.Errorf("may_run_again = %v, expected only the unfinished task", names)
	}
}

func TestRestoredTasksStayLiveUntilCellsHaveListedTheirOutputs(t *testing.T) {
	s := newTestShard(t, 1, 1)
	producer := s.submit("producer", 100, 1000, minute, asProgram, dependingOn())
	consumer := s.submit("consumer", 100, 1000, 10*hour, asProgram, dependingOn("producer"))
	s.submit("unstarted", 100, 1000, minute, asProgram, dependingOn("producer"))
	s.submit("blocked", 100, 1000, 10*hour, asProgram, dependingOn("producer"))
	s.restore(hour)
	s.register("p0-c0", s.state.Cell("p0-c0").Record.Agent)
	s.advance(10 * second)
	s.expectRefusal(&pb.Command{Kind: &pb.Command_Cancel{Cancel: newKey("producer")}}, pb.Refusal_REFUSAL_EXHAUSTED, "no inventory")
	s.expectRefusal(newCancelTasksCommand(1, &pb.Cancellation{Tenant: "default"}), pb.Refusal_REFUSAL_EXHAUSTED, "no inventory")

	for _, task := range []*pb.Task{producer, consumer} {
		result := &pb.Checkpoint{Content: &pb.Content{Epoch: 1, Sequence: 1, ResultTree: make([]byte, 32), ResultBytes: 1}, OutputCount: 1}
		inventory := &pb.InventoryReport{Versions: []*pb.StoredVersion{{ObjectId: task.Id, Tenant: task.Tenant, RequestId: task.RequestId, Checkpoint: result}}, IsLast: task == consumer}
		s.execute(&pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: "p0-c0", Kind: &pb.Report_Inventory{Inventory: inventory}}}})
		s.advance(second)
	}
	for _, task := range []*pb.Task{producer, consumer} {
		s.expectStatus(task.RequestId, pb.Status_STATUS_FAILED)
		expectEqual(t, "outputs of "+task.RequestId, s.tasks[task.RequestId].Checkpoint.GetOutputCount(), 1)
	}

	s.execute(&pb.Command{Kind: &pb.Command_FinishRestore{FinishRestore: &pb.FinishRestoreCommand{}}})
	s.advance(restorePollInterval)
	s.expectStatus("unstarted", pb.Status_STATUS_REJECTED)
	s.expectDecision("blocked", rejected, "DEPENDENCY_FAILED")
}
