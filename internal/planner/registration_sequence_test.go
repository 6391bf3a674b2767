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
