package planner_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func isOffP0(cell string) bool { return !strings.HasPrefix(cell, "p0") }

// failRemoteCopies reports, once a second, that the task on p0-c0 reaches none of its replicas on other platforms.
func (d *dataPlane) failRemoteCopies(id uint64, duration int64) {
	for range duration / second {
		for _, replica := range d.state.Object(id).Replicas {
			if isOffP0(replica.Cell) {
				d.planner.Execute(d.now, &pb.Command{Kind: &pb.Command_Report{Report: newReplicaFailureReport("p0-c0", id, replica.Cell)}})
			}
		}
		d.advance(second)
	}
}

func TestResultOutlastsCrosslinkOutage(t *testing.T) {
	d := newDataPlane(t, 4, 4)
	id := d.submitStoppableProgram(hour, false, func(spec *pb.Spec) { spec.Platforms = nil })
	d.reportJobEnd(id)

	d.failRemoteCopies(id, 100*second)

	for cell := range d.state.Cells("") {
		if ledger.IsQuarantined(cell.Record) {
			t.Errorf("record = %v, expected no quarantine", cell.Record)
		}
	}
	spec := ledger.CopyMessage(d.state.Task(id).Spec)
	later := d.execute(&pb.Command{Kind: &pb.Command_Submit{Submit: &pb.SubmitCommand{Tenant: "a", RequestId: "later", Spec: spec}}}, pb.Refusal_REFUSAL_NONE).Task
	if !ledger.IsStarted(later) || !isOffP0(later.Cell) {
		t.Errorf("task = %v, expected it to start on a platform with a crosslink", later)
	}
	d.report(d.newSuccessReport(id, 1), pb.Refusal_REFUSAL_NONE)
	d.submit("p0-c0")
}

func TestFailingCellEvacuatesToNeighborsWithoutItsCrosslink(t *testing.T) {
	for name, disturb := range map[string]func(*dataPlane, *pb.Task){
		"stalled": func(d *dataPlane, _ *pb.Task) { d.advance(15 * second) },
		"refused": func(d *dataPlane, task *pb.Task) {
			chain := task.Move.Chain
			failure := &pb.MoveFailureReport{Instance: &pb.Instance{TaskId: task.Id, Epoch: 1}, MoveAttempt: task.Move.Attempt, FailedCell: chain[slices.IndexFunc(chain, isOffP0)]}
			d.report(&pb.Report{Cell: task.Cell, Kind: &pb.Report_MoveFailure{MoveFailure: failure}}, pb.Refusal_REFUSAL_NONE)
			d.advance(second)
		},
	} {
		for shape, test := range map[string]struct {
			cellCount int
			platforms []string
			isFull    bool
		}{"two neighbors": {cellCount: 3}, "pinned with one neighbor": {cellCount: 2, platforms: []string{"p0"}}, "full neighbor": {cellCount: 2, isFull: true}} {
			t.Run(name+"/"+shape, func(t *testing.T) {
				d := newDataPlane(t, 3, test.cellCount)
				id := d.submit("p0-c0", func(spec *pb.Spec) { spec.Platforms = test.platforms })
				d.checkpoint(id)
				if d.advance(minute); test.isFull {
					d.publishSafetyShare("p0-c1")
				}
				d.publish("p0-c0", true)

				disturb(d, d.state.Task(id))

				chain := d.state.Task(id).Move.GetChain()
				isFetching := func(name string) bool { return ledger.FindReplica(d.state.Object(id), name).Fetching }
				if len(chain) != test.cellCount-1 || slices.ContainsFunc(chain, isOffP0) || slices.ContainsFunc(chain, isFetching) {
					t.Fatalf("chain = %v, object = %v, expected every neighbor and no fetch", chain, d.state.Object(id))
				}
				d.checkpoint(id)
				if task := d.state.Task(id); task.MoveCount != 1 || ledger.GetResumePoint(task).WorkDone < task.Spec.Power*minute {
					t.Errorf("task = %v, expected a handoff with all of its work", task)
				}
			})
		}
	}
}

func TestFailingCellUsesBackplaneBesideSlowCrosslink(t *testing.T) {
	d := newDataPlane(t, 3, 4)
	d.replaceLinkPlan(&pb.LinkPlan{Platform: "p0", Crosslink: []*pb.LinkStep{{Start: d.now, BitsPerSecond: 8 * d.backplaneRate / 4}}})
	copied, uncopied := d.submit("p0-c0"), d.submit("p0-c0")
	d.checkpoint(copied)

	d.publish("p0-c0", true)

	if chain := d.state.Task(copied).Move.GetChain(); !slices.ContainsFunc(chain, isOffP0) {
		t.Errorf("chain = %v, expected the delta to cross the crosslink", chain)
	}
	move := d.state.Task(uncopied).Move
	if chain := move.GetChain(); len(chain) != 2 || slices.ContainsFunc(chain, isOffP0) || move.Target != chain[0] {
		t.Fatalf("move = %v, expected the whole state to go to two neighbors", move)
	}
	if d.checkpoint(uncopied); d.state.Task(uncopied).Cell != move.Target {
		t.Errorf("task = %v, expected it on %s", d.state.Task(uncopied), move.Target)
	}
}

func TestEvacuationKeepsCrosslinkThatDelivers(t *testing.T) {
	d := newDataPlane(t, 3, 3)
	var ids []uint64
	for range 12 {
		ids = append(ids, d.submit("p0-c0"))
	}
	d.publish("p0-c0", true)

	for _, id := range ids {
		d.advance(3 * second)
		d.checkpoint(id)
		if task := d.state.Task(id); !isOffP0(task.Cell) || len(task.Checkpoint.GetHolders()) != ledger.RequiredCopies {
			t.Fatalf("task = %v, expected an acknowledged handoff to another platform", task)
		}
	}
}

// submitReader stores an artifact on p0 alone, calls prepare, and submits a task that reads the artifact and prefers p1.
func (d *dataPlane) submitReader(prepare func()) *pb.Task {
	d.Helper()
	commit := &pb.CommitArtifact{Content: &pb.Content{Sequence: 1, ResultTree: []byte("tree"), ResultBytes: 5}}
	create := &pb.CreateArtifact{SizeBytes: 5, OriginCell: "p0-c0", PlatformOnly: true}
	for _, replica := range d.changeArtifact(&pb.ArtifactCommand{Kind: &pb.ArtifactCommand_Create{Create: create}}, pb.Refusal_REFUSAL_NONE).Replicas {
		commit.Receipts = append(commit.Receipts, &pb.Receipt{Cell: replica.Cell, Grant: replica.Grant})
	}
	d.changeArtifact(&pb.ArtifactCommand{Kind: &pb.ArtifactCommand_Commit{Commit: commit}}, pb.Refusal_REFUSAL_NONE)
	spec := ledger.CopyMessage(d.state.Task(d.submitStoppableProgram(hour, false, func(spec *pb.Spec) { spec.Platforms = nil })).Spec)
	spec.Cells, spec.Inputs = []string{"p1-c1"}, []*pb.Input{{Artifact: "scene", Path: "scene", SizeBytes: 5 << 20}}
	prepare()
	return d.execute(&pb.Command{Kind: &pb.Command_Submit{Submit: &pb.SubmitCommand{Tenant: "tenant", RequestId: "reader", Spec: spec}}}, pb.Refusal_REFUSAL_NONE).Task
}

func (d *dataPlane) planCrosslinkGap(platform string, duration int64) {
	d.replaceLinkPlan(&pb.LinkPlan{Platform: platform, Crosslink: d.listAlternatingSteps(0, duration)})
}

func TestTaskStartsWhereItCanReachItsInputInTime(t *testing.T) {
	for _, test := range []struct {
		isolatedPlatform  string
		gapDuration       int64
		expectedPlatforms []string
	}{{"p0", 2 * hour, []string{"p0"}}, {"p1", 2 * hour, []string{"p0", "p2"}}, {"p0", minute, []string{"p1"}}} {
		d := newFleetWithGroundCells(t)

		task := d.submitReader(func() { d.planCrosslinkGap(test.isolatedPlatform, test.gapDuration) })

		if !ledger.IsStarted(task) || !slices.Contains(test.expectedPlatforms, task.Cell[:2]) {
			t.Errorf("%+v: the task has status %v on cell %q", test, task.Status, task.Cell)
		}
	}
}

func TestJobLeavesAFailingPlatformAlthoughItsInputIsOutOfReach(t *testing.T) {
	d := newDataPlane(t, 3, 3)
	id := d.submitReader(func() {}).Id
	d.planCrosslinkGap("p0", 2*hour)

	for _, cell := range []string{"p1-c0", "p1-c2", "p1-c1"} {
		d.execute(&pb.Command{Kind: &pb.Command_Drain{Drain: &pb.DrainCommand{Cell: cell, Draining: true}}}, pb.Refusal_REFUSAL_NONE)
	}
	d.advance(second)

	if task := d.state.Task(id); !strings.HasPrefix(task.Move.GetTarget(), "p2") {
		t.Errorf("task = %v, expected a move to p2", task)
	}
}

func TestWaitingFetchIsNoCachedInput(t *testing.T) {
	d := newDataPlane(t, 3, 3)
	spec := ledger.CopyMessage(d.submitReader(func() { d.planCrosslinkGap("p0", 30*minute) }).Spec)
	spec.Deadline = d.now + 10*minute

	task := d.execute(&pb.Command{Kind: &pb.Command_Submit{Submit: &pb.SubmitCommand{Tenant: "tenant", RequestId: "urgent", Spec: spec}}}, pb.Refusal_REFUSAL_NONE).Task

	if !ledger.IsStarted(task) || isOffP0(task.Cell) {
		t.Errorf("the task has status %v on cell %q, expected a start on p0", task.Status, task.Cell)
	}
}
