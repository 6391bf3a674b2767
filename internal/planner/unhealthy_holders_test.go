package planner_test

import (
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func (d *dataPlane) quarantineHolder(cell string) {
	d.report(&pb.Report{Cell: cell, Kind: &pb.Report_Disk{Disk: &pb.DiskReport{Fault: "a sync blocks"}}}, pb.Refusal_REFUSAL_NONE)
}

// submitWithoutTarget returns a data plane with a job on p0-c0 that no other cell may run.
func submitWithoutTarget(t *testing.T) (*dataPlane, uint64) {
	d := newDataPlane(t, 5, 1)
	return d, d.submit("p0-c0", func(spec *pb.Spec) { spec.Platforms = []string{"p0"} })
}

func TestUnhealthyCellCountsAsHolderOnlyInItsMove(t *testing.T) {
	for name, test := range map[string]struct {
		disturb      func(*dataPlane, string)
		replicaIndex int
	}{
		"the job's cell is drained":     {(*dataPlane).drainHolder, 0},
		"the job's cell is quarantined": {(*dataPlane).quarantineHolder, 0},
		"a holder is quarantined":       {(*dataPlane).quarantineHolder, 1},
	} {
		t.Run(name, func(t *testing.T) {
			d, id := submitWithoutTarget(t)
			d.checkpoint(id)
			unhealthy, report := d.listHolders(id)[test.replicaIndex], d.newCheckpointReport(id)

			test.disturb(d, unhealthy)

			d.report(report, pb.Refusal_REFUSAL_INSUFFICIENT_COPIES)
			d.checkpoint(id)
			holders := slices.DeleteFunc(slices.Clone(d.state.Task(id).Checkpoint.Holders), func(name string) bool { return name == unhealthy })
			if len(holders) != ledger.RequiredCopies {
				t.Errorf("healthy holders = %v, expected %d", holders, ledger.RequiredCopies)
			}
		})
	}
}

func TestJobCommitsWhileEveryCellIsDrained(t *testing.T) {
	d := newDataPlane(t, 1, 1)
	id := d.submit("p0-c0")
	d.drainHolder("p0-c0")

	d.report(d.newCheckpointReport(id), pb.Refusal_REFUSAL_NONE)
}

func TestDrainOfHolderDoesNotWaitForJobOnAnotherDrainedCell(t *testing.T) {
	d, id := submitWithoutTarget(t)
	d.checkpoint(id)
	holder := d.listHolders(id)[1]

	d.drainHolder("p0-c0")
	d.drainHolder(holder)
	d.completeFetches(id)

	if replica := ledger.FindReplica(d.state.Object(id), holder); replica != nil {
		t.Errorf("replica = %v, expected its release", replica)
	}
}
