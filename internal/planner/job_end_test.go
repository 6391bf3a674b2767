package planner_test

import (
	"slices"
	"strings"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func (d *dataPlane) reportJobEnd(id uint64) {
	task := d.state.Task(id)
	report := &pb.JobEndReport{Instance: &pb.Instance{TaskId: id, Epoch: task.Epoch}}
	d.report(&pb.Report{Cell: task.Cell, Kind: &pb.Report_JobEnd{JobEnd: report}}, pb.Refusal_REFUSAL_NONE)
}

// publishSafetyShare leaves the cell's jobs no power.
func (d *dataPlane) publishSafetyShare(cell string) {
	d.execute(d.newSafetyShareCommand(cell), pb.Refusal_REFUSAL_NONE)
}

func (d *dataPlane) newSafetyShareCommand(cell string) *pb.Command {
	telemetry := ledger.CopyMessage(d.state.Cell(cell).Record.Telemetry)
	telemetry.Sequence, telemetry.PowerLimit = d.state.Sequence(), telemetry.SafetyPower
	publication := &pb.Publication{Cell: cell, Platform: cell[:2], Telemetry: telemetry}
	return &pb.Command{Kind: &pb.Command_Publish{Publish: &pb.PublishCommand{Publications: []*pb.Publication{publication}}}}
}

func TestJobThatHasEndedKeepsItsInstanceUntilItsExitIsReported(t *testing.T) {
	cutPower := func(d *dataPlane) { d.publishSafetyShare("p0-c0") }
	degradeCell := func(d *dataPlane) { d.publish("p0-c0", true) }
	submitCritical := func(d *dataPlane) {
		d.execute(&pb.Command{Kind: &pb.Command_Submit{Submit: &pb.SubmitCommand{Tenant: "other", RequestId: "critical", Spec: &pb.Spec{
			Power: 1e5, MinPower: 1e5, Heat: 9e4, Duration: hour, MaxDuration: hour, MaxAttempts: 1, Deadline: d.now + 10*hour,
			Priority: umbrav1.Priority_PRIORITY_CRITICAL, MemoryBytes: 3 << 58, Cells: []string{"p0-c0"},
		}}}}, pb.Refusal_REFUSAL_NONE)
	}
	for name, test := range map[string]struct {
		disturb                           func(*dataPlane)
		precedesReport, forbidsSuspension bool
	}{
		"cut":                    {disturb: cutPower},
		"cut without suspension": {disturb: cutPower, forbidsSuspension: true},
		"earlier cut":            {disturb: cutPower, precedesReport: true},
		"evacuation":             {disturb: degradeCell},
		"earlier evacuation":     {disturb: degradeCell, precedesReport: true},
		"eviction":               {disturb: submitCritical},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDataPlane(t, 2, 2)
			id := d.submit("p0-c0", asProgram(1), func(spec *pb.Spec) {
				spec.Duration, spec.MaxDuration, spec.Deadline = 50_000, 50_000, d.now+60_000
				spec.ForbidSuspension, spec.MemoryBytes = test.forbidsSuspension, 3<<58
			})
			if test.precedesReport {
				test.disturb(d)
			}
			d.reportJobEnd(id)
			if !test.precedesReport {
				test.disturb(d)
			}
			for range 70 {
				if task := d.state.Task(id); !ledger.IsStarted(task) || task.Epoch != 1 || task.Move != nil || !ledger.IsAccepting(task.Decision.Outcome) {
					t.Fatalf("task = %v, expected its first instance, accepted and without a move", task)
				}
				d.advance(1_000)
			}
		})
	}
}

func TestJobThatHasEndedRunsAgainIfItsAgentLosesTheResult(t *testing.T) {
	d := newDataPlane(t, 2, 2)
	id := d.submit("p0-c0", asProgram(1))
	d.reportJobEnd(id)
	d.replaceDisks("p0-c0")
	if task := d.state.Task(id); !ledger.IsStarted(task) || task.Epoch == 1 || ledger.HasJobExited(task) {
		t.Errorf("task = %v, expected a new instance whose job has not ended", task)
	}
}

func TestRequeueResumesOnlyFromAStateThatCoversTheOutputs(t *testing.T) {
	for name, test := range map[string]struct {
		stateTree                      string
		outputCount, outputsAheadCount uint64
		isRefused                      bool
		expectedWork                   int64
	}{
		"outputs of the state":        {stateTree: "state", outputCount: 2, expectedWork: 1e9},
		"an output after the state":   {stateTree: "state", outputCount: 2, outputsAheadCount: 1, isRefused: true},
		"outputs without a state":     {outputCount: 2, isRefused: true},
		"neither outputs nor a state": {},
	} {
		t.Run(name, func(t *testing.T) {
			d := newConfirmingDataPlane(t)
			id := d.submit("p0-c0", asProgram(1))
			version := d.newCheckpointReport(id).GetCheckpoint()
			result := version.Checkpoint
			result.Content.StateTree, result.Content.ResultTree = []byte(test.stateTree), []byte("result")
			result.WorkDone, result.OutputCount, result.OutputsAheadCount = 1e9, test.outputCount, test.outputsAheadCount
			result.NewOutputs = []*umbrav1.Output{{}, {}}[:test.outputCount]
			exit := &pb.ExitReport{Instance: version.Instance, ExitCode: 1, WorkDone: 2e9, Result: result, Receipts: version.Receipts, CountsOutputsAhead: true}
			d.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_Exit{Exit: exit}}, pb.Refusal_REFUSAL_NONE)
			changes := d.planner.TakeChanges()
			failed := changes[slices.IndexFunc(changes, func(change *ledger.Change) bool {
				return slices.ContainsFunc(change.Transaction.Tasks, ledger.IsFinished)
			})].Transaction.Tasks[0]

			requeue := &pb.AmendCommand{Key: &pb.TaskKey{Tenant: failed.Tenant, RequestId: failed.RequestId}}
			reply := d.planner.ExecuteWithFinished(d.now, &pb.Command{Kind: &pb.Command_Requeue{Requeue: requeue}}, map[string]*pb.Task{failed.RequestId: failed})

			if isRefused := strings.Contains(reply.Message, "would produce them again"); isRefused != test.isRefused {
				t.Fatalf("reply = %v, expected a refusal: %t", reply, test.isRefused)
			}
			if task := reply.Task; !test.isRefused && (task == nil || task.WorkDone != test.expectedWork || task.Checkpoint.WorkDone != test.expectedWork) {
				t.Errorf("reply = %v, expected work_done=%d", reply, test.expectedWork)
			}
		})
	}
}
