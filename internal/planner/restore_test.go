package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// restore makes the shard's present state a backup that is restored after lostTime milliseconds.
func (s *testShard) restore(lostTime int64) {
	s.now += lostTime
	for _, transaction := range PlanRestore(s.state, s.now) {
		s.state.Load(transaction)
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

	if names := s.planner.replicas.ReadRestoreReport().MayRunAgain; len(names) != 1 || names[0].RequestId != "unfinished" {
		t.Errorf("may_run_again = %v, expected only the unfinished task", names)
	}
}
