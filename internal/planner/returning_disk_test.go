package planner_test

import (
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// reportCopy has the cell report that it has verified or lost the acknowledged version.
func (d *dataPlane) reportCopy(id uint64, cell string, isVerified bool) {
	d.Helper()
	object := d.state.Object(id)
	if ledger.FindReplica(object, cell) == nil {
		d.Fatalf("object = %v, expected a replica on %s, which otherwise deletes its data", object, cell)
	}
	d.report(&pb.Report{Cell: cell, Kind: &pb.Report_Copy{Copy: &pb.CopyReport{
		ObjectId: id, Grant: ledger.FindReplica(object, cell).Grant, Epoch: object.Content.Epoch, Sequence: object.Content.Sequence, Verified: isVerified,
	}}}, pb.Refusal_REFUSAL_NONE)
}

// returnFirstDisk restarts the cell's agent on the disk that replaceDisks took away.
func (d *dataPlane) returnFirstDisk(cell string) {
	d.silent[cell] = true
	d.advance(3 * second)
	delete(d.silent, cell)
	d.register(cell, 1, 3)
}

func (d *dataPlane) drainHolder(cell string) {
	d.execute(&pb.Command{Kind: &pb.Command_Drain{Drain: &pb.DrainCommand{Cell: cell, Draining: true}}}, pb.Refusal_REFUSAL_NONE)
}

// submitWithResult starts a job, and acknowledges a checkpoint that has a result tree.
func (d *dataPlane) submitWithResult(cell string) uint64 {
	id := d.submit(cell)
	report := d.newCheckpointReport(id)
	report.GetCheckpoint().Checkpoint.Content.ResultTree = []byte("result")
	d.report(report, pb.Refusal_REFUSAL_NONE)
	return id
}

func TestJobResumesWhenReplacedDiskReturnsWithItsCheckpoint(t *testing.T) {
	for name, disturb := range map[string]func(d *dataPlane, cell string){
		"in service": func(*dataPlane, string) {},
		"degraded":   func(d *dataPlane, cell string) { d.publish(cell, true) },
		"drained":    (*dataPlane).drainHolder,
	} {
		t.Run(name, func(t *testing.T) {
			d := newDataPlane(t, 2, 3)
			id := d.submitWithResult("p0-c0")
			holders := d.listHolders(id)
			d.replaceDisks(holders...)
			disturb(d, holders[1])
			d.advance(5 * minute)
			if task := d.state.Task(id); task.GetStatus() != pb.Status_STATUS_PENDING {
				t.Fatalf("task = %v, expected it to wait for a copy", task)
			}

			d.returnFirstDisk(holders[1])
			d.reportCopy(id, holders[1], true)

			if task := d.state.Task(id); !ledger.IsStarted(task) || task.Checkpoint == nil {
				t.Errorf("task = %v, expected it to resume from its checkpoint", task)
			}
		})
	}
}

func TestOutputsOfTaskThatFailedWithoutCopyReturnWithDisk(t *testing.T) {
	d := newDataPlane(t, 2, 3)
	id := d.submitWithResult("p0-c0")
	holders := d.listHolders(id)
	d.replaceDisks(holders...)
	d.drainHolder(holders[2])
	d.advance(hour)
	if task, copyCount := d.state.Task(id), d.state.Cell(holders[2]).ObjectCount(); task != nil || copyCount != 0 {
		t.Fatalf("task = %v and copy_count of the drained cell = %d, expected a finished task and a finished drain", task, copyCount)
	}

	d.returnFirstDisk(holders[1])
	d.reportCopy(id, holders[1], true)
	d.completeFetches(id)

	if actual := d.listHolders(id); len(actual) != ledger.RequiredCopies || len(d.state.Object(id).Replicas) != ledger.RequiredCopies {
		t.Errorf("replicas = %v, expected %d, all verified", d.state.Object(id).Replicas, ledger.RequiredCopies)
	}
}

func TestDamagedCopyOnDrainedCellStaysUntilOthersAreVerified(t *testing.T) {
	d := newDataPlane(t, 2, 3)
	id := d.submitWithResult("p0-c0")
	drained := d.listHolders(id)[1]
	d.drainHolder(drained)

	d.reportCopy(id, drained, false)

	if replica := ledger.FindReplica(d.state.Object(id), drained); replica == nil {
		t.Fatal("the damaged copy was released, although the others may need its intact chunks")
	}
	d.completeFetches(id)
	if replica := ledger.FindReplica(d.state.Object(id), drained); replica != nil {
		t.Errorf("replica = %v after the repair, expected its release", replica)
	}
}

func TestCopiesOnSilentCellsCountAsMissing(t *testing.T) {
	d := newDataPlane(t, 2, 2)
	id := d.submitWithResult("p0-c0")

	d.silencePlatform("p1")
	d.advance(minute)

	for cell := range d.state.Cells("") {
		isMissing := cell.Record.Platform == "p1" && slices.Contains(d.listHolders(id), cell.Name)
		if count := cell.MissingCopyCount(); (count == 1) != isMissing {
			t.Errorf("missing_copy_count of %s = %d with replicas=%v", cell.Name, count, d.state.Object(id).Replicas)
		}
	}
}

func TestCopyIsNotReleasedOnStrengthOfSilentHolders(t *testing.T) {
	d := newDataPlane(t, 5, 1)
	id := d.submitWithResult("p0-c0")
	drained, silent := d.listHolders(id)[1], d.listHolders(id)[2]
	d.silent[silent] = true
	d.advance(4 * second)

	d.drainHolder(drained)
	d.completeFetches(id)

	if !slices.Contains(d.listHolders(id), drained) {
		t.Fatalf("holders = %v while %s is silent, expected %s to keep its copy", d.listHolders(id), silent, drained)
	}
	delete(d.silent, silent)
	if d.advance(3 * second); slices.Contains(d.listHolders(id), drained) {
		t.Errorf("holders = %v after the return of %s, expected the release of %s", d.listHolders(id), silent, drained)
	}
}
