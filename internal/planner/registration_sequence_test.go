package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestAgentThatIsAheadOfTheLedgerIsRefused(t *testing.T) {
	s := newTestShard(t, 1, 1)
	newCommand := func(sequence uint64) *pb.Command {
		return &pb.Command{Kind: &pb.Command_Register{Register: &pb.Registration{Cell: "p0-c1", Platform: "p0", Agent: &pb.Agent{}, ScheduleSequence: sequence}}}
	}
	s.expectRefusal(newCommand(s.state.Sequence()+1), pb.Refusal_REFUSAL_WRONG_STATE, "created again")
	s.execute(newCommand(s.state.Sequence()))
}

func newRegistrationWithLedger(ledgerID int64) *pb.Command {
	return &pb.Command{Kind: &pb.Command_Register{Register: &pb.Registration{Cell: "p0-c1", Platform: "p0", Agent: &pb.Agent{}, Ledger: &pb.LedgerIdentity{LedgerId: ledgerID}}}}
}

func TestAgentOfAnotherLedgerIsRefused(t *testing.T) {
	s := newTestShard(t, 1, 1)
	id := s.state.GetLedgerID()

	s.expectRefusal(newRegistrationWithLedger(id-1), pb.Refusal_REFUSAL_WRONG_STATE, "another cluster")
	s.expectRefusal(newRegistrationWithLedger(id+1), pb.Refusal_REFUSAL_WRONG_STATE, "another cluster")
	s.execute(newRegistrationWithLedger(id))

	// The restore of a recreated cluster takes no cell of the first one, nor the restore of the first one a cell of the second.
	s.restore(minute)
	s.expectRefusal(newRegistrationWithLedger(id-1), pb.Refusal_REFUSAL_WRONG_STATE, "another cluster")
	s.expectRefusal(newRegistrationWithLedger(s.now+1), pb.Refusal_REFUSAL_WRONG_STATE, "another cluster")
	s.expectRefusal(newRegistrationWithLedger(id+1), pb.Refusal_REFUSAL_WRONG_STATE, "another cluster")
	s.execute(newRegistrationWithLedger(id))
}

func TestBackupWithoutALedgerIDTakesTheCellsOfItsLostPeriod(t *testing.T) {
	s := newTestShard(t, 0, 0)
	lostID := s.now + second
	s.restore(minute)

	s.register("p0-c0", &pb.Agent{})

	expectEqual(t, "the ledger has an id", -s.state.GetLedgerID() > lostID, true)
	s.execute(newRegistrationWithLedger(lostID))
}

func TestRestoredLedgerThatHasRefusedEveryCellStillRefusesThem(t *testing.T) {
	s := newTestShard(t, 0, 0)
	firstClusterID := s.now - second
	s.submit("task", 100, minute, hour)

	s.restore(minute)

	s.expectRefusal(newRegistrationWithLedger(firstClusterID), pb.Refusal_REFUSAL_WRONG_STATE, "another cluster")
}

func TestCellThatMissesTwoRestoresOfALedgerWithoutAnIDIsTaken(t *testing.T) {
	s := newTestShard(t, 0, 0)
	lostID := s.now + second
	s.restore(minute)
	s.register("p0-c0", &pb.Agent{})

	s.restore(minute)

	s.execute(newRegistrationWithLedger(lostID))
}

func TestNewerBackupTakesTheCellThatHasJoinedTheRestoreOfOneWithoutAnID(t *testing.T) {
	older, newer := newTestShard(t, 0, 0), newTestShard(t, 1, 1)
	older.restore(minute)
	older.register("p0-c0", &pb.Agent{})
	registration := newRegistrationWithLedger(older.state.GetLedgerID())
	newer.expectRefusal(registration, pb.Refusal_REFUSAL_WRONG_STATE, "another cluster")

	newer.restore(2 * minute)

	newer.execute(registration)
}
