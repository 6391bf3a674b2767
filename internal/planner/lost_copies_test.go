package planner_test

import (
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/replication"
)

func (d *dataPlane) scheduleMaintenance(cell string, start, end int64) {
	window := &pb.MaintenanceWindow{Start: start, End: end}
	d.execute(&pb.Command{Kind: &pb.Command_Maintenance{Maintenance: &pb.MaintenanceCommand{Cell: cell, Window: window}}}, pb.Refusal_REFUSAL_NONE)
}

// reportRestoreWait has each instance on the cell report that it lacks its resume point.
func (d *dataPlane) reportRestoreWait(cell *ledger.Cell) {
	for _, task := range slices.Collect(cell.StartedTasks) {
		instance := &pb.Instance{TaskId: task.Id, Epoch: task.Epoch}
		d.report(&pb.Report{Cell: cell.Name, Kind: &pb.Report_RestoreWait{RestoreWait: &pb.RestoreWaitReport{Instance: instance}}}, pb.Refusal_REFUSAL_NONE)
	}
}

func TestMaintenanceOfAllOtherCellsLeavesCheckpointItsCopies(t *testing.T) {
	for cellsPerPlatform, expectedCopyCount := range map[int]int{1: 2, 3: 3} {
		d := newDataPlane(t, 2, cellsPerPlatform)
		id := d.submit("p0-c0")
		d.checkpoint(id)

		for _, cell := range slices.Collect(d.state.Cells("")) {
			if cell.Name != "p0-c0" {
				d.scheduleMaintenance(cell.Name, d.now+second, d.now+10*minute)
				d.completeFetches(id)
			}
		}
		d.advance(minute)

		if holders := d.listHolders(id); len(holders) != expectedCopyCount {
			t.Fatalf("holders = %v with %d cells a platform, expected %d", holders, cellsPerPlatform, expectedCopyCount)
		}
		if expectedCopyCount == ledger.RequiredCopies {
			d.report(d.newCheckpointReport(id), pb.Refusal_REFUSAL_INSUFFICIENT_COPIES)
			d.advance(10 * minute)
			d.checkpoint(id)
		}
	}
}

// resumeAndLoseEveryCopy returns a job whose second instance has not saved yet, and whose resume point no replica holds.
func (d *dataPlane) resumeAndLoseEveryCopy(isPoint bool) uint64 {
	id := d.submit("p0-c0", withLargeState)
	if d.advance(minute); isPoint {
		d.runAndRecordPoint(id)
	} else {
		d.checkpoint(id)
	}
	d.silent["p0-c0"] = true
	d.advance(4 * second)
	d.registerWithPoints("p0-c0", 1, 2)
	content := ledger.GetResumePoint(d.state.Task(id)).Content
	for _, replica := range d.state.Object(id).Replicas {
		if replica.Verified || replica.Point != nil {
			d.report(&pb.Report{Cell: replica.Cell, Kind: &pb.Report_Copy{Copy: &pb.CopyReport{
				ObjectId: id, Grant: replica.Grant, Epoch: content.Epoch, Sequence: content.Sequence,
			}}}, pb.Refusal_REFUSAL_NONE)
		}
	}
	d.advance(minute)
	return id
}

func TestRunningJobSurvivesLossOfEveryCopyOfItsResumePoint(t *testing.T) {
	for _, isPoint := range []bool{false, true} {
		d := newPointPlane(t)
		id := d.resumeAndLoseEveryCopy(isPoint)

		if task := d.state.Task(id); !ledger.IsStarted(task) || ledger.GetResumePoint(task).GetWorkDone() == 0 {
			t.Fatalf("task = %v with is_point=%v, expected its instance to continue", task, isPoint)
		}
		d.checkpoint(id)
		if holders := d.listHolders(id); len(holders) != ledger.RequiredCopies {
			t.Errorf("holders = %v with is_point=%v, expected %d", holders, isPoint, ledger.RequiredCopies)
		}
	}
}

func TestInstanceThatWaitsForLostResumePointEnds(t *testing.T) {
	for _, isPoint := range []bool{false, true} {
		d := newPointPlane(t)
		id := d.resumeAndLoseEveryCopy(isPoint)

		d.reportRestoreWait(d.state.Cell("p0-c0"))

		if isPoint {
			d.expectResumedFrom(id, 0)
			continue
		}
		if task := d.state.Task(id); task.Status != pb.Status_STATUS_PENDING {
			t.Errorf("task = %v, expected it to wait for a copy without an instance", task)
		}
		d.advance(replication.LostCopyTimeout)
		if task := d.state.Task(id); task != nil {
			t.Errorf("task = %v, expected it to fail rather than repeat its outputs", task)
		}
	}
}

func TestJobWithCheckpointTakesPointsOnlyWithStorageForThreeVersions(t *testing.T) {
	const stateBytes = 50e9
	for storageBytes, expectedVersionCount := range map[int64]int64{2.5 * stateBytes: 2, 3 * stateBytes: 3} {
		d := newDataPlane(t, 2, 3)
		for _, cell := range slices.Collect(d.state.Cells("")) {
			d.registerWithStorage(cell.Name, 1, 1, storageBytes)
		}
		id := d.submit("p0-c0", withLargeState)
		d.runAndRecordPoint(id)
		if reservedBytes := d.state.Object(id).ReservedBytes; reservedBytes != 2*stateBytes {
			t.Errorf("reserved_bytes = %d without a checkpoint, expected two versions", reservedBytes)
		}

		d.checkpoint(id)

		reservedBytes, recovery := d.state.Object(id).ReservedBytes, d.state.Task(id).Recovery
		if takesPoints := recovery.LocalInterval > 0; reservedBytes != expectedVersionCount*stateBytes || takesPoints != (expectedVersionCount == 3) {
			t.Errorf("reserved_bytes = %d and recovery = %v with storage_bytes=%d, expected %d versions", reservedBytes, recovery, storageBytes, expectedVersionCount)
		}
	}
}

func TestHandoffAsPointReservesThirdVersion(t *testing.T) {
	d := newPointPlane(t)
	id := d.submit("p0-c0", func(spec *pb.Spec) { spec.Cells = []string{"p0-c0", "p0-c1"} })
	d.checkpoint(id)
	d.silencePlatform("p1") // No checkpoint can be acknowledged.
	d.advance(4 * second)

	d.publish("p0-c0", true)

	if task, object := d.state.Task(id), d.state.Object(id); len(task.Move.GetChain()) != 1 || object.ReservedBytes != 3*task.Spec.StateBytes {
		t.Errorf("move = %v and reserved_bytes = %d, expected one receiver and three versions", task.Move, object.ReservedBytes)
	}
}
