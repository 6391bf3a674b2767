package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// completeResultFetches repeats the inventory of each cell that is to fetch a version of task, with that one of versions and the first.
func (s *testShard) completeResultFetches(task *pb.Task, versions ...*pb.StoredVersion) {
	s.Helper()
	for _, replica := range s.state.Object(task.Id).GetReplicas() {
		for _, version := range versions {
			if replica.FetchingResult != nil && ledger.CompareVersions(replica.FetchingResult, version.Checkpoint.Content) == 0 {
				s.sendInventory(replica.Cell, &pb.InventoryReport{Versions: []*pb.StoredVersion{versions[0], version}})
			}
		}
	}
}

func TestRestoreKeepsOutputsOfACheckpointThatLostTwoHolders(t *testing.T) {
	s, task := newRestoredShard(t, 1)
	// Sequence 2 is acknowledged. Its only remaining holder did not learn of that, and neither did the former holders.
	earlier, later := newStoredCheckpoint(task, 1, 1, 1), newStoredCheckpoint(task, 1, 2, 2)

	s.sendInventories(earlier, later)
	s.completeResultFetches(task, earlier, later)

	expectEqual(t, "output count", s.tasks["job"].Checkpoint.GetOutputCount(), 2)
	expectEqual(t, "the version has its copies", s.state.HasRequiredCopies(s.state.Object(task.Id), s.state.Object(task.Id).Replicas, ""), true)
}

func TestRestoreAdoptsAnUncopiedVersionIfTwoDisksAreLost(t *testing.T) {
	for _, replacedCells := range [][]string{{"p3-c0"}, {"p3-c0", "p4-c0"}} {
		s := newTestShard(t, 5, 1)
		task := s.submit("job", 100, minute, 10*hour, asProgram)
		s.restore(minute)
		for index, cell := range replacedCells {
			s.register(cell, &pb.Agent{DiskId: uint64(100 + index), BootId: 1})
			s.sendInventory(cell, &pb.InventoryReport{})
		}

		// Either p4-c0 is dead, or the copy does not complete.
		s.sendInventories(newStoredCheckpoint(task, 1, 1, 1), newStoredCheckpoint(task, 1, 2, 2))
		s.execute(newFinishCommand(true))

		expectEqual(t, "output count", s.tasks["job"].Checkpoint.GetOutputCount(), 2)
		expectEqual(t, "a setting remains", s.state.Setting(ledger.NewDiskPrefix+"p3-c0") != nil, false)
	}
}

func TestRestoreRerunsAFailedJobOnlyIfThePlannerWouldHave(t *testing.T) {
	for name, test := range map[string]struct {
		maxAttempts                 uint32
		suspectsCell, hasCheckpoint bool
		expected                    pb.Status
	}{
		"last attempt":                      {1, false, true, pb.Status_STATUS_FAILED},
		"attempt left":                      {2, false, true, pb.Status_STATUS_PENDING},
		"suspected cell":                    {1, true, true, pb.Status_STATUS_PENDING},
		"suspected cell without checkpoint": {1, true, false, pb.Status_STATUS_PENDING},
	} {
		t.Run(name, func(t *testing.T) {
			s, task := newRestoredShard(t, test.maxAttempts)
			var checkpoint *pb.StoredVersion
			result := newStoredResult(task, 1, 2, 0, &pb.StoredExit{ExitCode: 3, SuspectsCell: test.suspectsCell})
			if test.hasCheckpoint {
				checkpoint = newStoredCheckpoint(task, 1, 1, 0)
				result.Checkpoint.Content.StateTree = checkpoint.Checkpoint.Content.StateTree
			}

			s.sendInventories(checkpoint, result)
			if test.hasCheckpoint {
				s.completeResultFetches(task, checkpoint, result)
			}

			s.expectStatus("job", test.expected)
		})
	}
}

func TestRestoreKeepsTheCheckpointIfTheCopyOfAnUnacknowledgedVersionFails(t *testing.T) {
	for name, test := range map[string]struct {
		newDiskCells   []string
		connectedCells []string
	}{
		"replaced disks and a dead source": {[]string{"p3-c0", "p4-c0"}, []string{"p1-c0", "p2-c0", "p3-c0", "p4-c0"}},
		"cells that the backup lacks":      {[]string{"p5-c0", "p6-c0"}, restoredCells},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 5, 1)
			task := s.submit("job", 100, minute, 10*hour, asProgram)
			s.restore(minute)
			for index, cell := range test.newDiskCells {
				s.register(cell, &pb.Agent{DiskId: uint64(100 + index), BootId: 1})
			}
			for _, cell := range append(test.newDiskCells, "p3-c0", "p4-c0") {
				s.sendInventory(cell, &pb.InventoryReport{})
			}
			s.sendInventories(newStoredCheckpoint(task, 1, 1, 1), newStoredCheckpoint(task, 1, 2, 2))

			s.advanceHearing(30*second, test.connectedCells...)
			s.execute(newFinishCommand(true))

			expectEqual(t, "sequence of the checkpoint", s.tasks["job"].Checkpoint.GetContent().GetSequence(), 1)
		})
	}
}

// newShardWithUnreachableLastCopy returns a restored shard whose task has the only copy of its checkpoint on a disconnected cell.
func newShardWithUnreachableLastCopy(t *testing.T) (*testShard, *pb.Task) {
	s := newTestShard(t, 5, 1)
	task := s.submit("job", 100, minute, 10*hour, asProgram)
	s.restore(minute)
	// Sequence 2 is acknowledged, which no inventory shows. Two of its copies were on these disks.
	for index, cell := range []string{"p3-c0", "p4-c0"} {
		s.register(cell, &pb.Agent{DiskId: uint64(100 + index), BootId: 1})
		s.sendInventory(cell, &pb.InventoryReport{})
	}
	s.sendInventories(newStoredCheckpoint(task, 1, 1, 1), newStoredCheckpoint(task, 1, 2, 2))

	// p0-c0 has the third copy on an intact disk, and is partitioned.
	s.advanceHearing(30*second, "p1-c0", "p2-c0", "p3-c0", "p4-c0")
	return s, task
}

func TestFinishWaitsForTheUnreachableHolderOfALastCopy(t *testing.T) {
	s, task := newShardWithUnreachableLastCopy(t)
	// Both fetches have failed.
	for _, cell := range []string{"p1-c0", "p2-c0"} {
		s.sendInventory(cell, &pb.InventoryReport{Versions: []*pb.StoredVersion{newStoredCheckpoint(task, 1, 1, 1)}})
	}

	s.expectRefusal(newFinishCommand(false), pb.Refusal_REFUSAL_WRONG_STATE, "cell p0-c0 is not connected")
	s.advanceHearing(5*second, "p0-c0", "p1-c0", "p2-c0", "p3-c0", "p4-c0")
	s.execute(newFinishCommand(false))

	expectEqual(t, "reconciling", s.state.IsReconciling(), false)
	expectEqual(t, "output count", s.tasks["job"].Checkpoint.GetOutputCount(), 2)
}

func TestCancellationWaitsForTheUnreachableHolderOfALastCopy(t *testing.T) {
	s, task := newShardWithUnreachableLastCopy(t)
	for _, cell := range []string{"p1-c0", "p2-c0"} {
		s.sendInventory(cell, &pb.InventoryReport{Versions: []*pb.StoredVersion{newStoredCheckpoint(task, 1, 1, 1)}})
	}
	cancellation := &pb.Command{Kind: &pb.Command_Cancel{Cancel: &pb.TaskKey{Tenant: task.Tenant, RequestId: task.RequestId}}}

	s.expectRefusal(cancellation, pb.Refusal_REFUSAL_EXHAUSTED, "cell p0-c0")
	s.advanceHearing(5*second, "p0-c0", "p1-c0", "p2-c0", "p3-c0", "p4-c0")
	s.expectRefusal(cancellation, pb.Refusal_REFUSAL_EXHAUSTED, "when the restore finishes")
	s.execute(newFinishCommand(false))
	s.execute(cancellation)

	s.expectStatus("job", pb.Status_STATUS_CANCELLED)
	expectEqual(t, "output count", s.tasks["job"].Checkpoint.GetOutputCount(), 2)
}

func TestRestoreKeepsAnAcknowledgedVersionWhoseLastCopyIsUnreachable(t *testing.T) {
	s, _ := newShardWithUnreachableLastCopy(t)
	s.execute(newFinishCommand(true))

	var violation error
	if outputCount := s.tasks["job"].Checkpoint.GetOutputCount(); outputCount != 2 {
		violation = fmt.Errorf("output count = %d, expected 2", outputCount)
	}
	require.ExpectedFailure(t, "restore-discards-last-copy", violation)
}

func TestRestoreKeepsAResultIfInventoriesPrecedeTheirHeartbeats(t *testing.T) {
	s, task := newRestoredShard(t, 1)
	checkpoint, result := newStoredCheckpoint(task, 1, 1, 1), newStoredResult(task, 1, 2, 1, &pb.StoredExit{ExitCode: 3})

	for index, cell := range restoredCells {
		registration := &pb.Registration{Cell: cell, Platform: getPlatformName(cell), Agent: s.state.Cell(cell).Record.Agent, AwaitsSchedule: true}
		s.execute(&pb.Command{Kind: &pb.Command_Register{Register: registration}})
		inventory := &pb.InventoryReport{Versions: []*pb.StoredVersion{checkpoint}, IsLast: true}
		if index == 0 {
			inventory.Versions = append(inventory.Versions, result)
		}
		s.execute(&pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: cell, Kind: &pb.Report_Inventory{Inventory: inventory}}}})
	}
	s.completeResultFetches(task, checkpoint, result)

	s.expectStatus("job", pb.Status_STATUS_FAILED)
}

func TestForcedFinishKeepsAnUnreachableLastCopyAsARecoveryPoint(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	task := s.submit("job", 100, minute, 10*hour, asProgram)
	s.restore(minute)
	later := withOutputs(newStoredCheckpoint(task, 1, 2, 2), "second")
	later.Checkpoint.WorkDone = 100 * watt * 30 * second
	s.sendInventories(newStoredCheckpoint(task, 1, 1, 1), later)
	s.advanceHearing(30*second, "p1-c0", "p2-c0")

	s.execute(newFinishCommand(true))
	s.advanceHearing(30*second, "p1-c0", "p2-c0")
	s.expectStatus("job", pb.Status_STATUS_PENDING)
	s.register("p0-c0", s.state.Cell("p0-c0").Record.Agent)
	s.advanceHearing(5*second, restoredCells...)

	s.expectStatus("job", pb.Status_STATUS_STARTED)
	expectEqual(t, "outputs of the resume point", ledger.GetResumePoint(s.tasks["job"]).GetOutputCount(), 2)
}
