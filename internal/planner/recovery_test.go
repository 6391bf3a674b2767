package planner_test

import (
	"slices"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// newPointPlane returns a data plane of 2 platforms of 3 cells.
func newPointPlane(t *testing.T) *dataPlane {
	d := newDataPlane(t, 2, 3)
	for _, cell := range slices.Collect(d.state.Cells("")) {
		d.registerWithPoints(cell.Name, 1, 1)
	}
	return d
}

func (d *dataPlane) registerWithPoints(cell string, diskID, bootID uint64) {
	d.registerWithStorage(cell, diskID, bootID, 1<<40)
}

func (d *dataPlane) registerWithStorage(cell string, diskID, bootID uint64, storageBytes int64) {
	delete(d.silent, cell)
	d.execute(&pb.Command{Kind: &pb.Command_Register{Register: &pb.Registration{
		Cell: cell, Platform: cell[:2], Agent: &pb.Agent{DiskId: diskID, BootId: bootID, StorageBytes: storageBytes},
	}}}, pb.Refusal_REFUSAL_NONE)
}

// withLargeState gives a job of 4 hours more state than its backplane can acknowledge often.
func withLargeState(spec *pb.Spec) {
	spec.StateBytes, spec.Duration, spec.MaxDuration = 50e9, 4*hour, 4*hour
}

func (d *dataPlane) findPartner(id uint64) string {
	d.Helper()
	replicas := d.state.Object(id).Replicas
	index := slices.IndexFunc(replicas, (*pb.Replica).GetIsPartner)
	if index < 0 {
		d.Fatalf("replicas = %v of task %v, expected a partner", replicas, d.state.Task(id))
	}
	return replicas[index].Cell
}

// newPointReport returns the next recovery point, with receipts from the job's cell and from otherCells.
func (d *dataPlane) newPointReport(id uint64, otherCells ...string) *pb.Report {
	report := d.newCheckpointReport(id)
	point := report.GetCheckpoint()
	point.IsRecoveryPoint = point.MoveAttempt == 0
	point.Checkpoint.Content.StateTree = []byte{byte(d.state.Sequence())}
	point.Receipts = slices.DeleteFunc(point.Receipts, func(receipt *pb.Receipt) bool {
		return receipt.Cell != report.Cell && !slices.Contains(otherCells, receipt.Cell)
	})
	return report
}

// runAndRecordPoint lets the job run for a minute, records a point, and returns its work.
func (d *dataPlane) runAndRecordPoint(id uint64, otherCells ...string) int64 {
	d.Helper()
	d.advance(minute)
	report := d.newPointReport(id, otherCells...)
	d.report(report, pb.Refusal_REFUSAL_NONE)
	return report.GetCheckpoint().Checkpoint.WorkDone
}

func (d *dataPlane) expectResumedFrom(id uint64, expectedWork int64) *pb.Task {
	d.Helper()
	task := d.state.Task(id)
	if !ledger.IsStarted(task) || ledger.HasSavedInstance(task) || task.WorkDone != expectedWork || ledger.GetResumePoint(task).GetWorkDone() != expectedWork {
		d.Fatalf("task = %v, expected a new instance that resumes from work_done=%d", task, expectedWork)
	}
	return task
}

func TestLevelFollowsBandwidthAndFailureRates(t *testing.T) {
	const year = 365 * 24 * hour
	for name, test := range map[string]struct {
		stateBytes, platformMTBF int64
		expected                 string
	}{
		"a small state is acknowledged":                    {20e6, 0, "acknowledged"},
		"a large one gets a partner on its platform":       {50e9, 100 * year, "near partner"},
		"or on another one, if platforms fail as often":    {50e9, year, "remote partner"},
		"one that the link cannot carry stays on its disk": {400e9, 0, "local"},
	} {
		t.Run(name, func(t *testing.T) {
			d := newPointPlane(t)
			d.execute(&pb.Command{Kind: &pb.Command_SetPolicy{SetPolicy: &pb.Policy{PlatformLossMtbf: test.platformMTBF}}}, pb.Refusal_REFUSAL_NONE)

			id := d.submit("p0-c0", withLargeState, func(spec *pb.Spec) { spec.StateBytes = test.stateBytes })

			actual, recovery := "acknowledged", d.state.Task(id).Recovery
			switch {
			case recovery.GetPartnerInterval() > 0 && d.findPartner(id)[:2] == "p0":
				actual = "near partner"
			case recovery.GetPartnerInterval() > 0:
				actual = "remote partner"
			case recovery.GetLocalInterval() > 0:
				actual = "local"
			}
			if actual != test.expected {
				t.Errorf("level = %s with %v, expected %s", actual, recovery, test.expected)
			}
		})
	}
}

func TestJobResumesFromNewestSurvivingPoint(t *testing.T) {
	for name, test := range map[string]struct {
		fail func(d *dataPlane, partner string)
		// expectedIndex selects the checkpoint, the partner's point or the local one.
		expectedIndex int
	}{
		"quick reset": {func(d *dataPlane, _ string) {
			d.silent["p0-c0"] = true
			d.advance(4 * second)
			d.registerWithPoints("p0-c0", 1, 2)
		}, 2},
		"reset that outlasts the cell timeout": {func(d *dataPlane, _ string) {
			d.silent["p0-c0"] = true
			d.advance(2 * minute)
			d.registerWithPoints("p0-c0", 1, 2)
		}, 2},
		"cell that never returns": {func(d *dataPlane, _ string) {
			d.silent["p0-c0"] = true
			d.advance(6 * minute)
		}, 1},
		"empty disk": {func(d *dataPlane, _ string) {
			d.silent["p0-c0"] = true
			d.advance(4 * second)
			d.registerWithPoints("p0-c0", 2, 2)
		}, 1},
		"partner dies before the restore": {func(d *dataPlane, partner string) {
			d.silent["p0-c0"] = true
			d.advance(4 * second)
			d.registerWithPoints("p0-c0", 2, 2)
			d.silent[partner] = true
			for range 7 {
				d.advance(minute)
				d.reportRestoreWait(d.state.Cell("p0-c0"))
			}
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			d := newPointPlane(t)
			id := d.submit("p0-c0", withLargeState)
			d.advance(minute)
			d.checkpoint(id)
			acknowledged, partner := d.state.Task(id).Checkpoint, d.findPartner(id)
			savedWork := []int64{acknowledged.WorkDone, d.runAndRecordPoint(id, partner), d.runAndRecordPoint(id)}
			late := d.newPointReport(id)

			test.fail(d, partner)

			task := d.expectResumedFrom(id, savedWork[test.expectedIndex])
			if ledger.CompareVersions(task.Checkpoint.Content, acknowledged.Content) != 0 {
				t.Errorf("checkpoint = %v, expected %v", task.Checkpoint, acknowledged)
			}
			d.report(late, pb.Refusal_REFUSAL_STALE_EPOCH)
		})
	}
}

func TestLostCellKeepsItsPointThroughMaintenance(t *testing.T) {
	d := newPointPlane(t)
	id := d.submit("p0-c0", withLargeState)
	savedWork := d.runAndRecordPoint(id)
	d.silent["p0-c0"] = true
	window := &pb.MaintenanceWindow{Start: d.now + 30*second, End: d.now + minute}
	d.execute(&pb.Command{Kind: &pb.Command_Maintenance{Maintenance: &pb.MaintenanceCommand{Cell: "p0-c0", Window: window}}}, pb.Refusal_REFUSAL_NONE)

	d.advance(2 * minute)
	d.registerWithPoints("p0-c0", 1, 2)

	d.expectResumedFrom(id, savedWork)
}

func TestDelayedCheckpointIsRefusedAfterLaterPoint(t *testing.T) {
	d := newPointPlane(t)
	id := d.submit("p0-c0", withLargeState)
	delayed := d.newCheckpointReport(id)
	delayed.GetCheckpoint().Checkpoint.Content.Sequence--
	d.runAndRecordPoint(id)

	// The job's cell has deleted that version, so its receipt is void.
	d.report(delayed, pb.Refusal_REFUSAL_CONFLICT)
}

func TestDrainedPartnerKeepsItsPointUntilAnotherHasFetchedIt(t *testing.T) {
	d := newPointPlane(t)
	id := d.submit("p0-c0", withLargeState)
	drained := d.findPartner(id)
	d.runAndRecordPoint(id, drained)
	d.runAndRecordPoint(id)

	d.execute(&pb.Command{Kind: &pb.Command_Drain{Drain: &pb.DrainCommand{Cell: drained, Draining: true}}}, pb.Refusal_REFUSAL_NONE)

	object := d.state.Object(id)
	successor := ledger.FindReplica(object, d.findPartner(id))
	if ledger.FindReplica(object, drained).GetPoint() == nil || successor.FetchingPoint == nil {
		t.Fatalf("replicas = %v, expected %s to keep its point while the new partner fetches it", object.Replicas, drained)
	}
	d.report(&pb.Report{Cell: successor.Cell, Kind: &pb.Report_Copy{Copy: &pb.CopyReport{
		ObjectId: id, Grant: successor.Grant, Epoch: 1, Sequence: successor.FetchingPoint.Sequence, Verified: true,
	}}}, pb.Refusal_REFUSAL_NONE)
	if replica := ledger.FindReplica(d.state.Object(id), drained); replica != nil {
		t.Errorf("replica = %v, expected the drained cell to be released", replica)
	}
}

func TestFailedAttemptsNeverDiscardARecoveryPoint(t *testing.T) {
	d := newPointPlane(t)
	id := d.submit("p0-c0", withLargeState, asProgram(9), func(spec *pb.Spec) { spec.CheckpointMode = umbrav1.CheckpointMode_CHECKPOINT_MODE_AUTOMATIC })
	d.advance(minute)
	d.checkpointProgram(id, "acknowledged", 0)
	pointWork := d.runAndRecordPoint(id)

	for range 5 {
		d.failAttempt(id)
		d.expectResumedFrom(id, pointWork)
	}
}

func TestCopiesOnDegradedCellsAreKeptWhileFewerThanTwoOthersExist(t *testing.T) {
	d := newDataPlane(t, 2, 2)
	id := d.submit("p0-c0")
	d.checkpointProgram(id, "state", 0)
	d.failAttempt(id)
	holders := d.state.Object(id).Replicas

	for _, cell := range slices.Collect(d.state.Cells("")) {
		if cell.Name != holders[0].Cell {
			d.publish(cell.Name, true)
		}
	}

	if replicas := d.state.Object(id).Replicas; len(slices.DeleteFunc(slices.Clone(replicas), func(replica *pb.Replica) bool { return !replica.Verified })) < 2 {
		t.Errorf("replicas = %v, expected at least two verified copies", replicas)
	}
}
