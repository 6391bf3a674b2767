package planner

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/liveness"
)

// newPartlyUpgradedShard returns a shard in which only the cells c0 run this release.
func newPartlyUpgradedShard(t *testing.T) *testShard {
	s := newTestShard(t, 3, 3)
	for index := range 6 {
		s.register(fmt.Sprintf("p%d-c%d", index/2, 1+index%2), &pb.Agent{DiskId: 1, BootId: 1, StorageBytes: 1 << 40, MemoryBytes: 1 << 30})
	}
	return s
}

func TestCopiesFromAnUpgradedCellGoToUpgradedCells(t *testing.T) {
	s := newPartlyUpgradedShard(t)
	for index := range 10 {
		task := s.submit(fmt.Sprint("job", index), 1, hour, 2*hour, onCell("p0-c0"), func(spec *pb.Spec) { spec.StateBytes = 10e6 })
		replicas := s.state.Object(task.Id).Replicas
		expectEqual(t, "replica count", len(replicas), ledger.RequiredCopies)
		for _, replica := range replicas {
			expectEqual(t, replica.Cell+" is upgraded", strings.HasSuffix(replica.Cell, "c0"), true)
		}
	}
}

func TestCopiesThatEarlierAgentsRefuseQuarantineNoCell(t *testing.T) {
	s := newPartlyUpgradedShard(t)
	for index := range 2 * liveness.MinSeriesLength {
		s.planner.liveness.RecordCopyFailure(s.now, "p0-c0", fmt.Sprintf("p%d-c1", index%3), 0)
		s.advance(second)
	}
	expectEqual(t, "quarantine", ledger.IsQuarantined(s.state.Cell("p0-c0").Record), false)
}

func TestAgentThatIsAheadOfTheLedgerIsRefused(t *testing.T) {
	s := newTestShard(t, 1, 1)
	newCommand := func(sequence uint64) *pb.Command {
		return &pb.Command{Kind: &pb.Command_Register{Register: &pb.Registration{Cell: "p0-c1", Platform: "p0", Agent: &pb.Agent{}, ScheduleSequence: sequence}}}
	}
	s.expectRefusal(newCommand(s.state.Sequence()+1), pb.Refusal_REFUSAL_WRONG_STATE, "created again")
	s.execute(newCommand(s.state.Sequence()))
}
