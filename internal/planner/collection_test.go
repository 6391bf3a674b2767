package planner_test

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/liveness"
)

// fenceProgramInGap returns a program of 50 s that the loss of its platform has fenced after 20 s.
func fenceProgramInGap(t *testing.T, slack int64, edits ...func(*pb.Spec)) (*dataPlane, *pb.Instance) {
	d := newDataPlane(t, 2, 2)
	d.execute(&pb.Command{Kind: &pb.Command_SetPolicy{SetPolicy: &pb.Policy{PlatformTimeout: 20 * second}}}, pb.Refusal_REFUSAL_NONE)
	id := d.submitStoppableProgram(slack, false, edits...)
	d.silencePlatform("p0")
	if d.advance(2 * minute); d.state.Task(id).GetEpoch() < 2 {
		t.Fatalf("task = %v, expected an unfinished one that is fenced", d.state.Task(id))
	}
	return d, &pb.Instance{TaskId: id, Epoch: 1}
}

// newSuccessReport returns the exit of an instance on p0-c0, with a receipt from every replica.
func (d *dataPlane) newSuccessReport(id, epoch uint64) *pb.Report {
	exit := &pb.ExitReport{
		Instance: &pb.Instance{TaskId: id, Epoch: epoch}, ExitedAt: d.state.Task(id).StartedAt + 50*second,
		Result: &pb.Checkpoint{Content: &pb.Content{Epoch: epoch, Sequence: 2, ResultTree: []byte("result")}},
	}
	for _, replica := range d.state.Object(id).Replicas {
		exit.Receipts = append(exit.Receipts, &pb.Receipt{Cell: replica.Cell, Grant: replica.Grant})
	}
	return &pb.Report{Cell: "p0-c0", Kind: &pb.Report_Exit{Exit: exit}}
}

// takeLastRecord returns the last revision of a task, which may have finished.
func (d *dataPlane) takeLastRecord(id uint64) (last *pb.Task) {
	for _, change := range d.planner.TakeChanges() {
		for _, task := range change.Transaction.Tasks {
			if task.Id == id {
				last = task
			}
		}
	}
	return last
}

func (d *dataPlane) offerResult(cell string, instance *pb.Instance) {
	d.report(&pb.Report{Cell: cell, Kind: &pb.Report_JobEnd{JobEnd: &pb.JobEndReport{Instance: instance}}}, pb.Refusal_REFUSAL_STALE_EPOCH)
}

func (d *dataPlane) expectCollecting(id uint64) {
	d.Helper()
	if task := d.state.Task(id); !ledger.IsCollecting(task) || task.Decision.Outcome != umbrav1.Outcome_OUTCOME_ACCEPTED {
		d.Fatalf("task = %v, expected an accepted one with a collecting instance", task)
	}
}

func TestNextEpochCommitsResultOfFencedInstance(t *testing.T) {
	for slackName, slack := range map[string]int64{"waiting": hour, "past its deadline": 10 * second} {
		for returnName, returnCell := range map[string]func(*dataPlane, *pb.Instance){
			"registration": func(d *dataPlane, fenced *pb.Instance) { d.register("p0-c0", 1, 1, fenced) },
			"new process":  func(d *dataPlane, fenced *pb.Instance) { d.register("p0-c0", 1, 2, fenced) },
			"report":       func(d *dataPlane, fenced *pb.Instance) { d.offerResult("p0-c0", fenced) },
		} {
			t.Run(slackName+"/"+returnName, func(t *testing.T) {
				d, fenced := fenceProgramInGap(t, slack)
				id := fenced.TaskId

				clear(d.silent)
				returnCell(d, fenced)
				d.advance(minute)

				d.expectCollecting(id)
				d.report(d.newSuccessReport(id, fenced.Epoch), pb.Refusal_REFUSAL_STALE_EPOCH)
				d.report(d.newSuccessReport(id, d.state.Task(id).Epoch), pb.Refusal_REFUSAL_NONE)
				if task := d.takeLastRecord(id); task.Status != pb.Status_STATUS_SUCCEEDED || task.FinishedAt > task.Spec.Deadline {
					t.Errorf("task = %v, expected a success by its deadline", task)
				}
				if logs := d.state.Object(id).UnsavedLogs; len(logs) > 0 {
					t.Errorf("unsaved_logs = %v, expected none", logs)
				}
			})
		}
	}
}

func TestResultIsNotCollectedAfterAnotherInstanceOrFromAnotherCell(t *testing.T) {
	d, fenced := fenceProgramInGap(t, hour, func(spec *pb.Spec) { spec.Platforms = nil })
	successor := d.state.Task(fenced.TaskId)
	d.silencePlatform("p1")
	d.advance(2 * minute)

	d.offerResult("p0-c0", fenced)
	d.offerResult(successor.Cell, fenced)
	d.offerResult("p0-c0", &pb.Instance{TaskId: successor.Id, Epoch: successor.Epoch})

	if task := d.state.Task(fenced.TaskId); task.Status != pb.Status_STATUS_PENDING {
		t.Errorf("task = %v, expected a pending one", task)
	}
}

func TestTaskDoesNotRestartOnNeighborThatReturnsFirst(t *testing.T) {
	for _, isHolderAlive := range []bool{true, false} {
		d, fenced := fenceProgramInGap(t, hour)
		d.execute(&pb.Command{Kind: &pb.Command_Drain{Drain: &pb.DrainCommand{Cell: "p0-c1"}}}, pb.Refusal_REFUSAL_NONE)

		delete(d.silent, "p0-c1")
		d.advance(3 * second)

		if isHolderAlive {
			d.register("p0-c0", 1, 1, fenced)
			d.expectCollecting(fenced.TaskId)
		} else if d.advance(30 * second); d.state.Task(fenced.TaskId).Cell != "p0-c1" {
			t.Errorf("task = %v, expected an instance on p0-c1", d.state.Task(fenced.TaskId))
		}
	}
}

func TestAwaitedResultEndsInRejection(t *testing.T) {
	for name, endWait := range map[string]func(*dataPlane, *pb.Task){
		"the cell has no result": func(d *dataPlane, task *pb.Task) {
			report := &pb.MissingResultReport{TaskId: task.Id, Epoch: task.Epoch}
			d.report(&pb.Report{Cell: task.Cell, Kind: &pb.Report_MissingResult{MissingResult: report}}, pb.Refusal_REFUSAL_NONE)
		},
		"the cell returns with an empty disk": func(d *dataPlane, task *pb.Task) { d.register(task.Cell, 2, 2) },
		"the cell is drained": func(d *dataPlane, task *pb.Task) {
			d.execute(&pb.Command{Kind: &pb.Command_Drain{Drain: &pb.DrainCommand{Cell: task.Cell, Draining: true}}}, pb.Refusal_REFUSAL_NONE)
			d.expectCollecting(task.Id)
			d.advance(liveness.ResetTimeout)
		},
		"the platform returns without the cell": func(d *dataPlane, _ *pb.Task) {
			delete(d.silent, "p0-c1")
			d.advance(liveness.ResetTimeout)
		},
		"the wait times out": func(d *dataPlane, _ *pb.Task) {
			d.now += liveness.ResultTimeout
			d.advance(30 * second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			d, fenced := fenceProgramInGap(t, 10*second)
			d.expectCollecting(fenced.TaskId)

			endWait(d, d.state.Task(fenced.TaskId))

			if task := d.takeLastRecord(fenced.TaskId); task.Status != pb.Status_STATUS_REJECTED {
				t.Errorf("task = %v, expected a rejection", task)
			}
		})
	}
}

func TestRejectionAfterAwaitedResultKeepsItsQuantities(t *testing.T) {
	d := newDataPlane(t, 2, 2)
	id := d.submitStoppableProgram(10*second, false)
	cutAllPower(d, id)
	d.silencePlatform("p0")
	d.advance(2 * minute)
	d.expectCollecting(id)

	report := &pb.MissingResultReport{TaskId: id, Epoch: d.state.Task(id).Epoch}
	d.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_MissingResult{MissingResult: report}}, pb.Refusal_REFUSAL_NONE)

	if task := d.takeLastRecord(id); task.Status != pb.Status_STATUS_REJECTED || task.Decision.Resource == 0 || task.Decision.Requested <= task.Decision.Available {
		t.Errorf("decision = %v, expected a rejection that names a shortfall", task.Decision)
	}
}

func TestAwaitedResultOutlastsContactThatIsTooShortToCommitIt(t *testing.T) {
	for name, interrupt := range map[string]func(*dataPlane){
		"next gap":          func(d *dataPlane) { d.silencePlatform("p0") },
		"reset of its cell": func(d *dataPlane) { d.silent["p0-c0"] = true },
	} {
		t.Run(name, func(t *testing.T) {
			d, fenced := fenceProgramInGap(t, 10*second)
			d.advance(liveness.ResetTimeout)
			clear(d.silent)
			d.register("p0-c0", 1, 1, fenced)
			d.advance(10 * second)

			interrupt(d)

			d.advance(2 * minute)
			d.expectCollecting(fenced.TaskId)
		})
	}
}

func TestAwaitedResultCommitsFromAnotherDiskOfItsCell(t *testing.T) {
	d, fenced := fenceProgramInGap(t, 10*second)
	clear(d.silent)

	d.register("p0-c0", 2, 2, fenced)
	d.advance(10 * second)

	d.report(d.newSuccessReport(fenced.TaskId, d.state.Task(fenced.TaskId).Epoch), pb.Refusal_REFUSAL_NONE)
}

func TestSyntheticJobOnSilentPlatformKeepsItsResultAfterACut(t *testing.T) {
	d := newDataPlane(t, 2, 2)
	id := d.submitStoppableProgram(10*second, true, func(spec *pb.Spec) { spec.Exec = nil })
	d.silencePlatform("p0")
	d.advance(40 * second)

	d.publishSafetyShare("p0-c0")

	d.advance(2 * minute)
	d.expectCollecting(id)
}

func TestReportedResultOutlastsResetOfItsCell(t *testing.T) {
	d := newDataPlane(t, 2, 2)
	id := d.submitStoppableProgram(10*second, false)
	d.advance(50 * second)
	d.reportJobEnd(id)

	d.silent["p0-c0"] = true

	d.advance(liveness.ResetTimeout)
	d.expectCollecting(id)
	if d.advance(minute); d.state.Task(id) != nil {
		t.Errorf("task = %v, expected a rejection", d.state.Task(id))
	}
}

func TestReportedResultIsNotRepeatedForItsDeadline(t *testing.T) {
	d := newDataPlane(t, 3, 2)
	id := d.submitStoppableProgram(2*minute, false, func(spec *pb.Spec) { spec.Platforms = nil })
	d.advance(50 * second)
	d.reportJobEnd(id)

	d.silencePlatform("p0")

	if d.advance(10 * minute); d.state.Task(id).GetEpoch() != 1 {
		t.Errorf("task = %v, expected its first instance", d.state.Task(id))
	}
}

func TestSilentPlatformKeepsItsJobsForAnOrbitWhileItsCopiesAreReplaced(t *testing.T) {
	d := newDataPlane(t, 3, 2)
	otherID := d.submit("p0-c0")
	d.checkpoint(otherID)
	holder := d.listHolders(otherID)[1]
	id := d.submit(holder)

	d.silencePlatform(holder[:2])

	d.advance(liveness.CopyTimeout + minute)
	d.completeFetches(otherID)
	if holders := d.listHolders(otherID); len(holders) != 3 || ledger.FindReplica(d.state.Object(otherID), holder) != nil {
		t.Errorf("holders = %v, expected three without %s", holders, holder)
	}
	if d.advance(100 * minute); d.state.Task(id).GetEpoch() != 1 {
		t.Errorf("task = %v, expected its first instance", d.state.Task(id))
	}
	clear(d.silent)
	if d.advance(second); !ledger.IsDurable(d.state.Cell(holder).Record) {
		t.Errorf("record = %v, expected a cell whose copies count again", d.state.Cell(holder).Record)
	}
}
