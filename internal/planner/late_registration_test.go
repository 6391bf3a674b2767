package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/liveness"
)

func TestLateRegistrationOfADeadAgentFencesNoJob(t *testing.T) {
	const deadBootID, liveBootID = 2, 3
	s := newTestShard(t, 1, 1)
	s.register("p0-c0", &pb.Agent{DiskId: 1, BootId: liveBootID, StorageBytes: 1 << 40, MemoryBytes: 1 << 30})
	expectedEpoch := s.submit("job", 100, minute, hour).Epoch

	s.tryCommand(&pb.Command{Kind: &pb.Command_Register{Register: &pb.Registration{
		Cell: "p0-c0", Platform: "p0", Agent: &pb.Agent{DiskId: 1, BootId: deadBootID, StorageBytes: 1 << 40, MemoryBytes: 1 << 30},
	}}})

	if epoch := s.tasks["job"].Epoch; epoch != expectedEpoch {
		t.Errorf("epoch = %d, expected %d", epoch, expectedEpoch)
	}
}

func TestAgentWhoseClockWasSetBackRegistersOnceItsPredecessorIsSilent(t *testing.T) {
	const earlierBootID, predecessorBootID = 2, 3
	s := newTestShard(t, 1, 1)
	s.register("p0-c0", &pb.Agent{DiskId: 1, BootId: predecessorBootID})
	s.silentCells = map[string]bool{"p0-c0": true}
	s.advance(liveness.UnreachableTimeout)

	agent := &pb.Agent{DiskId: 1, BootId: earlierBootID}
	refusal := s.tryCommand(&pb.Command{Kind: &pb.Command_Register{Register: &pb.Registration{Cell: "p0-c0", Platform: "p0", Agent: agent}}}).Refusal
	expectEqual(t, "refusal of the first registration", refusal, pb.Refusal_REFUSAL_UNCONFIRMED_AGENT)
	s.advance(500)
	s.register("p0-c0", agent)

	if bootID := s.state.Cell("p0-c0").Record.Agent.BootId; bootID != earlierBootID {
		t.Errorf("boot_id = %d, expected %d", bootID, earlierBootID)
	}
}

func TestLateRegistrationWithANewLeaderFencesNoJob(t *testing.T) {
	const deadBootID, liveBootID = 2, 3
	s := newTestShard(t, 1, 1)
	s.register("p0-c0", &pb.Agent{DiskId: 1, BootId: liveBootID, StorageBytes: 1 << 40, MemoryBytes: 1 << 30})
	expectedEpoch := s.submit("job", 100, minute, hour).Epoch
	s.expectStatus("job", pb.Status_STATUS_STARTED)
	s.restartPlanner()

	s.tryCommand(&pb.Command{Kind: &pb.Command_Register{Register: &pb.Registration{
		Cell: "p0-c0", Platform: "p0", Agent: &pb.Agent{DiskId: 1, BootId: deadBootID, StorageBytes: 1 << 40, MemoryBytes: 1 << 30},
	}}})

	require.NoError(t, checkEqual("epoch", s.tasks["job"].Epoch, expectedEpoch))
}

func TestLateRegistrationsAfterAnOutageFenceNoJob(t *testing.T) {
	const deadBootID, liveBootID = 2, 3
	s := newTestShard(t, 1, 1)
	for _, bootID := range []uint64{deadBootID, liveBootID} {
		s.register("p0-c0", &pb.Agent{DiskId: 1, BootId: bootID, StorageBytes: 1 << 40, MemoryBytes: 1 << 30})
	}
	expectedEpoch := s.submit("job", 100, minute, hour).Epoch
	s.silentCells = map[string]bool{"p0-c0": true}
	s.advance(2 * liveness.UnreachableTimeout)

	for range 2 {
		s.tryCommand(&pb.Command{Kind: &pb.Command_Register{Register: &pb.Registration{
			Cell: "p0-c0", Platform: "p0", Agent: &pb.Agent{DiskId: 1, BootId: deadBootID, StorageBytes: 1 << 40, MemoryBytes: 1 << 30},
		}}})
	}

	expectEqual(t, "epoch", s.tasks["job"].Epoch, expectedEpoch)
}
