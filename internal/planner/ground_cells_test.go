package planner_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func (d *dataPlane) registerGroundCell(cell string, expected pb.Refusal) {
	d.Helper()
	d.execute(&pb.Command{Kind: &pb.Command_Register{Register: &pb.Registration{
		Cell: cell, Platform: cell[:2], Agent: &pb.Agent{DiskId: 1, BootId: 1, StorageBytes: 1 << 40, IsGround: true},
	}}}, expected)
}

func newFleetWithGroundCells(t *testing.T) *dataPlane {
	d := newDataPlane(t, 3, 3)
	for _, cell := range []string{"g0-c0", "g1-c0", "g2-c0"} {
		d.registerGroundCell(cell, pb.Refusal_REFUSAL_NONE)
	}
	return d
}

// listReplicaPlatforms returns the platform of each active replica, in the order of a chain. It is "g" for any on the ground.
func (d *dataPlane) listReplicaPlatforms(id uint64) (platforms []string) {
	for _, replica := range d.state.Object(id).Replicas {
		if replica.IsGround && !replica.Retiring {
			platforms = append(platforms, "g")
		} else if !replica.Retiring {
			platforms = append(platforms, replica.Cell[:2])
		}
	}
	return platforms
}

func TestCopiesGoToGroundCellsOnlyWithoutCrosslink(t *testing.T) {
	for name, disturb := range map[string]func(d *dataPlane, id uint64){
		"working": func(*dataPlane, uint64) {},
		"planned gap": func(d *dataPlane, _ uint64) {
			d.replaceLinkPlan(&pb.LinkPlan{Platform: "p0", Crosslink: d.listAlternatingSteps(0)})
		},
		"failed copy": func(d *dataPlane, id uint64) {
			d.report(newReplicaFailureReport("p0-c0", id, d.state.Object(id).Replicas[1].Cell), pb.Refusal_REFUSAL_NONE)
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newFleetWithGroundCells(t)
			first, second := d.submit("p0-c0"), d.submit("p0-c1")
			disturb(d, first)

			d.report(newReplicaFailureReport("p0-c1", second, ""), pb.Refusal_REFUSAL_NONE)

			for _, id := range []uint64{second, d.submit("p0-c2")} {
				d.checkpoint(id)
				platforms := d.listReplicaPlatforms(id)
				crossesCrosslink := slices.Contains(platforms, "p1") || slices.Contains(platforms, "p2")
				if isWorking := name == "working"; crossesCrosslink != isWorking || (platforms[len(platforms)-1] == "g") == isWorking {
					t.Errorf("platforms of task %d = %v, expected a chain that ends on the ground only without a crosslink", id, platforms)
				}
			}
		})
	}
}

func TestResultGainsAndKeepsOneGroundCopy(t *testing.T) {
	d := newFleetWithGroundCells(t)
	id := d.submit("p0-c0", asProgram(1))
	d.advance(minute)
	d.report(d.newSuccessReport(id, 1), pb.Refusal_REFUSAL_NONE)

	for range 3 {
		d.completeFetches(id)
		d.advance(3 * second)
	}

	if holders := d.listHolders(id); len(holders) != ledger.RequiredCopies || !strings.HasPrefix(holders[2], "g") || strings.HasPrefix(holders[1], "g") {
		t.Errorf("holders = %v, expected two in orbit and one on the ground", holders)
	}
}

func TestGroundCellRunsNoJobEvenWithLimits(t *testing.T) {
	d := newFleetWithGroundCells(t)
	spec := ledger.CopyMessage(d.state.Task(d.submit("p0-c0")).Spec)
	d.publish("g0-c0", false)
	spec.Cells, spec.Platforms = nil, []string{"g0"}

	task := d.execute(&pb.Command{Kind: &pb.Command_Submit{Submit: &pb.SubmitCommand{Tenant: "a", RequestId: "pinned", Spec: spec}}}, pb.Refusal_REFUSAL_NONE).Task

	if task.Status != pb.Status_STATUS_REJECTED {
		t.Errorf("task = %v, expected a rejection", task)
	}
}

func TestPlatformHasCellsOfOneKind(t *testing.T) {
	d := newFleetWithGroundCells(t)
	d.registerGroundCell("p0-c0", pb.Refusal_REFUSAL_WRONG_PLATFORM)
	d.registerGroundCell("p0-c9", pb.Refusal_REFUSAL_WRONG_PLATFORM)
}

func TestDrainOfLastGroundCellEndsAndItsCopyReturns(t *testing.T) {
	d := newDataPlane(t, 3, 3)
	d.registerGroundCell("g0-c0", pb.Refusal_REFUSAL_NONE)
	id := d.submit("p0-c0", asProgram(1))
	d.advance(minute)
	d.report(d.newSuccessReport(id, 1), pb.Refusal_REFUSAL_NONE)
	expectGroundCopy := func(expected bool) {
		t.Helper()
		for range 3 {
			d.completeFetches(id)
			d.advance(3 * second)
		}
		if object := d.state.Object(id); len(d.listHolders(id)) != ledger.RequiredCopies || (ledger.FindReplica(object, "g0-c0") != nil) != expected {
			t.Fatalf("replicas = %v, expected three copies, and one on g0-c0 = %t", object.Replicas, expected)
		}
	}
	expectGroundCopy(true)

	d.drainHolder("g0-c0")
	expectGroundCopy(false)

	d.execute(&pb.Command{Kind: &pb.Command_Drain{Drain: &pb.DrainCommand{Cell: "g0-c0"}}}, pb.Refusal_REFUSAL_NONE)
	expectGroundCopy(true)
}
