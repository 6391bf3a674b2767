package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestLateRegistrationOfADeadAgentFencesNoJob(t *testing.T) {
	const deadBootID, liveBootID = 2, 3
	s := newTestShard(t, 1, 1)
	s.register("p0-c0", &pb.Agent{DiskId: 1, BootId: liveBootID, StorageBytes: 1 << 40, MemoryBytes: 1 << 30})
	expectedEpoch := s.submit("job", 100, minute, hour).Epoch

	s.tryCommand(&pb.Command{Kind: &pb.Command_Register{Register: &pb.Registration{
		Cell: "p0-c0", Platform: "p0", Agent: &pb.Agent{DiskId: 1, BootId: deadBootID, StorageBytes: 1 << 40, MemoryBytes: 1 << 30},
	}}})

	var violation error
	if epoch := s.tasks["job"].Epoch; epoch != expectedEpoch {
		violation = fmt.Errorf("epoch = %d, expected %d", epoch, expectedEpoch)
	}
	require.ExpectedFailure(t, "late-registration-restarts-jobs", violation)
}
