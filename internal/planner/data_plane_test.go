package planner_test

import (
	"fmt"
	"slices"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner"
	"github.com/kobalt-orbital/umbra/internal/planner/liveness"
	"github.com/kobalt-orbital/umbra/internal/planner/replication"
)

const (
	second = 1_000
	minute = 60 * second
	hour   = 60 * minute
)

// dataPlane drives a planner with scripted agents, which send heartbeats unless they are silent.
type dataPlane struct {
	*testing.T
	state   *ledger.State
	planner *planner.Planner
	now     int64
	silent  map[string]bool
	// backplaneRate is what publish reports, in bytes per second.
	backplaneRate int64
	// hasManualStops leaves it to the test to confirm stops.
	hasManualStops bool
}

func newDataPlane(t *testing.T, platformCount, cellsPerPlatform int) *dataPlane {
	state := ledger.NewState()
	d := &dataPlane{backplaneRate: 12.5e6, T: t, state: state, planner: planner.New(state), now: 1_000_000, silent: map[string]bool{}}
	d.planner.BecomeLeader(d.now)
	for index := range platformCount * cellsPerPlatform {
		name := fmt.Sprintf("p%d-c%d", index/cellsPerPlatform, index%cellsPerPlatform)
		d.register(name, 1, 1)
		d.publish(name, false)
	}
	return d
}

func (d *dataPlane) execute(command *pb.Command, expected pb.Refusal) *pb.Result {
	d.Helper()
	result := d.planner.Execute(d.now, command)
	if result.Refusal != expected {
		d.Fatalf("refusal = %v (%s), expected %v", result.Refusal, result.Message, expected)
	}
	d.advance(0)
	return result
}

func (d *dataPlane) advance(duration int64) {
	d.Helper()
	for end := d.now + duration; ; d.now = min(end, d.now+250) {
		for cell := range d.state.Cells("") {
			if !d.silent[cell.Record.Name] {
				d.planner.RecordHeartbeat(d.now, cell.Record.Name)
			}
		}
		for tickCount := 0; d.planner.NextWakeTime() <= d.now; tickCount++ {
			if d.planner.Tick(d.now); tickCount > 1000 {
				d.Fatal("the planner does not become idle")
			}
		}
		for _, task := range d.state.Tasks() {
			if ledger.IsStopping(task) && !d.hasManualStops && !d.silent[task.Cell] {
				stop := &pb.StopReport{Instance: &pb.Instance{TaskId: task.Id, Epoch: task.Epoch}}
				d.execute(&pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: task.Cell, Kind: &pb.Report_Stop{Stop: stop}}}}, pb.Refusal_REFUSAL_NONE)
				break // execute has confirmed the others.
			}
		}
		if errs := d.planner.TakeErrors(); len(errs) > 0 {
			d.Fatal(errs)
		}
		if d.now == end {
			return
		}
	}
}

func (d *dataPlane) register(cell string, diskID, bootID uint64, retained ...*pb.Instance) {
	d.execute(&pb.Command{Kind: &pb.Command_Register{Register: &pb.Registration{
		Cell: cell, Platform: cell[:2], Retained: retained, Agent: &pb.Agent{DiskId: diskID, BootId: bootID, StorageBytes: 1 << 40},
	}}}, pb.Refusal_REFUSAL_NONE)
}

// replaceDisks restarts the cells' agents on empty disks, after the silence that shows the old ones to be dead.
func (d *dataPlane) replaceDisks(cells ...string) {
	for _, cell := range cells {
		d.silent[cell] = true
	}
	d.advance(3_000)
	for _, cell := range cells {
		delete(d.silent, cell)
		d.register(cell, 2, 2)
	}
	for _, cell := range slices.Collect(d.state.Cells("")) {
		if cell.Record.Agent.DiskId == 2 {
			d.reportRestoreWait(cell)
		}
	}
}

func (d *dataPlane) publish(cell string, isDegraded bool) {
	d.execute(&pb.Command{Kind: &pb.Command_Publish{Publish: &pb.PublishCommand{Publications: []*pb.Publication{{
		Cell: cell, Platform: cell[:2], Telemetry: &pb.Telemetry{
			Sequence: d.state.Sequence(), ValidUntil: d.now + 100*hour, PowerLimit: 2e6, HeatLimit: 1.9e6, RatedPower: 2e6, RatedHeat: 1.9e6,
			SafetyPower: 2e5, SafetyHeat: 2e5, BackplaneBytesPerSecond: d.backplaneRate, TransferHeat: 1.5e5, Degraded: isDegraded,
		},
	}}}}}, pb.Refusal_REFUSAL_NONE)
}

// submit starts a job of 100 W, one hour and 20 MB, and returns its id.
func (d *dataPlane) submit(cell string, edits ...func(*pb.Spec)) uint64 {
	spec := &pb.Spec{
		Power: 1e5, MinPower: 1e5, Heat: 9e4, Duration: hour, MaxDuration: hour, MaxAttempts: 1, Deadline: d.now + 10*hour,
		Priority: umbrav1.Priority_PRIORITY_STANDARD, StateBytes: 20e6, DirtyMillionths: 1e5, Cells: []string{cell},
	}
	for _, edit := range edits {
		edit(spec)
	}
	name := fmt.Sprint(d.state.Sequence())
	task := d.execute(&pb.Command{Kind: &pb.Command_Submit{Submit: &pb.SubmitCommand{Tenant: name, RequestId: name, Spec: spec}}}, pb.Refusal_REFUSAL_NONE).Task
	if !ledger.IsStarted(task) || task.Cell != cell {
		d.Fatalf("task = %v, expected it to start on %s", task, cell)
	}
	return task.Id
}

// newCheckpointReport returns the next checkpoint, with receipts from the job's
// cell and from the chain of its move, or else from every active replica.
func (d *dataPlane) newCheckpointReport(id uint64) *pb.Report {
	task := d.state.Task(id)
	report := &pb.CheckpointReport{
		Instance: &pb.Instance{TaskId: id, Epoch: task.Epoch}, MoveAttempt: task.Move.GetAttempt(),
		Checkpoint: &pb.Checkpoint{WorkDone: ledger.EstimateWorkDone(task, d.now), Content: &pb.Content{
			Epoch: task.Epoch, Sequence: d.state.Sequence(), StateTree: []byte("state"), StateBytes: task.Spec.StateBytes,
		}},
	}
	for _, replica := range d.state.Object(id).Replicas {
		if replica.Cell == task.Cell || task.Move == nil && !replica.Retiring || slices.Contains(task.Move.GetChain(), replica.Cell) {
			report.Receipts = append(report.Receipts, &pb.Receipt{Cell: replica.Cell, Grant: replica.Grant})
		}
	}
	return &pb.Report{Cell: task.Cell, Kind: &pb.Report_Checkpoint{Checkpoint: report}}
}

func (d *dataPlane) report(report *pb.Report, expected pb.Refusal) {
	d.Helper()
	d.execute(&pb.Command{Kind: &pb.Command_Report{Report: report}}, expected)
}

func (d *dataPlane) checkpoint(id uint64) {
	d.report(d.newCheckpointReport(id), pb.Refusal_REFUSAL_NONE)
}

func (d *dataPlane) completeFetches(id uint64) {
	object := d.state.Object(id)
	for _, replica := range object.Replicas {
		if replica.Fetching {
			d.report(&pb.Report{Cell: replica.Cell, Kind: &pb.Report_Copy{Copy: &pb.CopyReport{
				ObjectId: id, Grant: replica.Grant, Epoch: object.Content.Epoch, Sequence: object.Content.Sequence, Verified: true,
			}}}, pb.Refusal_REFUSAL_NONE)
		}
	}
}

func (d *dataPlane) listHolders(id uint64) []string {
	var holders []string
	for _, replica := range d.state.Object(id).GetReplicas() {
		if d.state.HasCopy(replica) {
			holders = append(holders, replica.Cell)
		}
	}
	return holders
}

func (d *dataPlane) silencePlatform(platform string) {
	for cell := range d.state.Cells("") {
		d.silent[cell.Record.Name] = d.silent[cell.Record.Name] || cell.Record.Platform == platform
	}
}

func TestEvacuationMovesJobToHolderAndEmptiesCell(t *testing.T) {
	d := newDataPlane(t, 3, 4)
	id := d.submit("p0-c0")
	d.checkpoint(id)
	holders, staleReport := d.listHolders(id), d.newCheckpointReport(id)

	d.publish("p0-c0", true)
	if target := d.state.Task(id).Move.GetTarget(); !slices.Contains(holders[1:], target) {
		t.Fatalf("move target = %q, expected one of the holders %v", target, holders[1:])
	}
	d.checkpoint(id)

	if task := d.state.Task(id); task.Cell == "p0-c0" || task.Epoch != 2 || task.MoveCount != 1 {
		t.Errorf("task = %v, expected one move and epoch 2", task)
	}
	d.report(staleReport, pb.Refusal_REFUSAL_STALE_EPOCH)
	if d.state.Cell("p0-c0").ObjectCount() != 1 {
		t.Fatal("the source's copy was released before repair replaced it")
	}
	d.completeFetches(id)
	if holders := d.listHolders(id); len(holders) != 3 || d.state.Cell("p0-c0").ObjectCount() != 0 {
		t.Errorf("holders = %v, expected three other than the source", holders)
	}
}

func TestTransferRequiresTargetReceiptAndCurrentAttempt(t *testing.T) {
	d := newDataPlane(t, 3, 4)
	id := d.submit("p0-c0")
	d.publish("p0-c0", true)
	firstTarget, complete, incomplete := d.state.Task(id).Move.Target, d.newCheckpointReport(id), d.newCheckpointReport(id)
	incomplete.GetCheckpoint().Receipts = slices.DeleteFunc(incomplete.GetCheckpoint().Receipts, func(receipt *pb.Receipt) bool { return receipt.Cell == firstTarget })

	d.report(incomplete, pb.Refusal_REFUSAL_INSUFFICIENT_COPIES)
	d.silent[firstTarget] = true
	d.advance(4 * second)
	d.report(complete, pb.Refusal_REFUSAL_CONFLICT)

	if task := d.state.Task(id); task.Epoch != 1 || task.Move == nil || task.Move.Target == firstTarget {
		t.Errorf("task = %v, expected epoch 1 and a move to another cell than %s", task, firstTarget)
	}
}

func TestEvacuationQueuesJobsByPriorityAndSize(t *testing.T) {
	d := newDataPlane(t, 4, 4)
	for range 16 {
		d.submit("p0-c0", func(spec *pb.Spec) { spec.DirtyMillionths = 1e3 })
	}
	critical := d.submit("p0-c0", func(spec *pb.Spec) { spec.Priority = umbrav1.Priority_PRIORITY_CRITICAL })
	small := d.submit("p0-c0", func(spec *pb.Spec) { spec.StateBytes = 1e6 })

	d.publish("p0-c0", true)

	moving := slices.DeleteFunc(d.state.Tasks(), func(task *pb.Task) bool { return task.Move == nil })
	slices.SortFunc(moving, func(a, b *pb.Task) int { return int(a.Move.Attempt) - int(b.Move.Attempt) })
	if len(moving) != 16 || moving[0].Id != critical || moving[1].Id != small {
		t.Errorf("moving tasks = %v, expected 16, led by tasks %d and %d", moving, critical, small)
	}
}

func TestDegradedCellSavesJobThatHasNowhereToRun(t *testing.T) {
	d := newDataPlane(t, 2, 2)
	d.submit("p0-c1", func(spec *pb.Spec) {
		spec.Power, spec.MinPower, spec.Duration, spec.StateBytes = 1.79e6, 1.79e6, 9.5*hour, 0
	})
	id := d.submit("p0-c0", func(spec *pb.Spec) { spec.Platforms = []string{"p0"} })
	d.advance(minute)

	d.publish("p0-c0", true)
	d.checkpoint(id)

	task := d.state.Task(id)
	if task.Status != pb.Status_STATUS_PENDING || task.Decision.Outcome != umbrav1.Outcome_OUTCOME_DEFERRED || task.WorkDone != 1e5*minute {
		t.Errorf("task = %v, expected it to be deferred with a minute of work saved", task)
	}
}

func TestSilentCellIsFencedAndJobResumesOnHolder(t *testing.T) {
	d := newDataPlane(t, 2, 3)
	id := d.submit("p0-c0")
	d.advance(minute)
	d.checkpoint(id)
	holders := d.listHolders(id)

	d.silent["p0-c0"] = true
	d.advance(liveness.DefaultCellTimeout - second)
	if epoch := d.state.Task(id).Epoch; epoch != 1 {
		t.Fatalf("epoch before the timeout = %d, expected 1", epoch)
	}
	d.advance(2 * second)

	if task := d.state.Task(id); !ledger.IsStarted(task) || !slices.Contains(holders[1:], task.Cell) || task.WorkDone != 1e5*minute {
		t.Errorf("task = %v, expected it to resume after a minute of work on one of %v", task, holders[1:])
	}
}

func TestSilentPlatformKeepsJobsUnlessDeadlineIsAtRisk(t *testing.T) {
	d := newDataPlane(t, 3, 3)
	loose := d.submit("p0-c0")
	tight := d.submit("p0-c1", func(spec *pb.Spec) { spec.Duration, spec.Deadline = 10*minute, d.now+15*minute })

	d.silencePlatform("p0")
	d.advance(10 * minute)
	if d.state.Task(loose).Epoch != 1 || d.state.Task(tight).Cell[:2] == "p0" {
		t.Fatalf("tasks = %v, expected only the one with the tight deadline to be recovered", d.state.Tasks())
	}
	d.advance(liveness.DefaultPlatformTimeout - 10*minute + second)
	if cell := d.state.Task(loose).Cell; cell[:2] == "p0" {
		t.Errorf("cell after the platform timeout = %s, expected another platform", cell)
	}
}

func TestMassSilenceAndElectionFenceNothing(t *testing.T) {
	d := newDataPlane(t, 3, 2)
	id := d.submit("p0-c0")
	d.silencePlatform("p0")
	d.silencePlatform("p1")
	d.advance(liveness.DefaultPlatformTimeout + minute)

	// The link returns for one cell, and a new leader is elected before the other reconnects.
	d.silent["p0-c1"] = false
	d.advance(liveness.DefaultCellTimeout - second)
	d.planner.BecomeLeader(d.now)
	d.advance(liveness.DefaultCellTimeout - second)

	if epoch := d.state.Task(id).Epoch; epoch != 1 {
		t.Errorf("epoch = %d, expected 1", epoch)
	}
}

func TestCopiesOfLostCellsSurviveUntilTheyReturn(t *testing.T) {
	d := newDataPlane(t, 2, 4)
	id := d.submit("p0-c0")
	d.checkpoint(id)
	holders := d.listHolders(id)
	for _, cell := range holders {
		d.silent[cell] = true
	}

	d.advance(minute)
	if actual := d.listHolders(id); !slices.Equal(actual, holders) || ledger.IsStarted(d.state.Task(id)) {
		t.Fatalf("holders = %v and task = %v, expected %v and a waiting task", actual, d.state.Task(id), holders)
	}
	d.silent[holders[1]] = false
	d.advance(10 * second)

	if task := d.state.Task(id); !ledger.IsStarted(task) || task.Checkpoint == nil {
		t.Errorf("task = %v, expected it to resume from its checkpoint", task)
	}
}

func TestRestartFencesOnlyInstancesThatAgentLost(t *testing.T) {
	d := newDataPlane(t, 2, 2)
	lost, retained := d.submit("p0-c0"), d.submit("p0-c0")
	sequence := d.state.Sequence()
	if d.register("p0-c0", 1, 1); d.state.Sequence() != sequence {
		t.Errorf("a reconnection committed %d transactions, expected none", d.state.Sequence()-sequence)
	}

	d.register("p0-c0", 1, 2, &pb.Instance{TaskId: retained, Epoch: 1})

	if d.state.Task(lost).Epoch != 2 || d.state.Task(retained).Epoch != 1 {
		t.Errorf("tasks = %v, expected epochs 2 and 1", d.state.Tasks())
	}
}

func TestWipedHolderVoidsReceiptAndIsRepaired(t *testing.T) {
	d := newDataPlane(t, 2, 2)
	id := d.submit("p0-c0")
	d.checkpoint(id)
	report := d.newCheckpointReport(id)

	d.replaceDisks(d.listHolders(id)[1])
	d.report(report, pb.Refusal_REFUSAL_INSUFFICIENT_COPIES)
	d.completeFetches(id)

	if holders := d.listHolders(id); len(holders) != 3 {
		t.Errorf("holders after repair = %v, expected three", holders)
	}
}

func TestObjectWithOneCopyIsRepairedFirst(t *testing.T) {
	const objectCount = 8
	d := newDataPlane(t, 3, 1)
	var ids []uint64
	for range objectCount {
		ids = append(ids, d.submit("p0-c0"))
		d.checkpoint(ids[len(ids)-1])
	}
	countMissingCopies := func() [2]int {
		return [2]int{d.state.Cell("p1-c0").MissingCopyCount(), d.state.Cell("p2-c0").MissingCopyCount()}
	}
	d.replaceDisks("p1-c0")
	last := d.state.Object(ids[objectCount-1])
	d.report(&pb.Report{Cell: "p2-c0", Kind: &pb.Report_Copy{Copy: &pb.CopyReport{
		ObjectId: last.Id, Grant: ledger.FindReplica(last, "p2-c0").Grant, Epoch: last.Content.Epoch, Sequence: last.Content.Sequence,
	}}}, pb.Refusal_REFUSAL_NONE)
	if actual, expected := countMissingCopies(), [2]int{objectCount, 1}; actual != expected {
		t.Errorf("missing copies = %v, expected %v", actual, expected)
	}

	d.completeFetches(ids[0])

	if object := d.state.Object(last.Id); !ledger.FindReplica(object, "p1-c0").Fetching {
		t.Errorf("object = %v, expected it to get the first free fetch", object)
	}
	for _, id := range ids {
		d.completeFetches(id)
	}
	if actual := countMissingCopies(); actual != [2]int{} {
		t.Errorf("missing copies after the repair = %v, expected none", actual)
	}
}

func TestTaskFailsWhenEveryCopyIsDestroyed(t *testing.T) {
	d := newDataPlane(t, 2, 2)
	id := d.submit("p0-c0")
	d.checkpoint(id)

	for _, cell := range d.listHolders(id) {
		d.replaceDisks(cell)
	}
	d.advance(replication.LostCopyTimeout + 3*second)

	if task := d.state.Task(id); task != nil {
		t.Errorf("task = %v, expected it to fail rather than repeat its outputs", task)
	}
}

func TestPeriodicTrafficStaysWithinBackplane(t *testing.T) {
	d := newDataPlane(t, 8, 4)
	var bytesPerSecond int64
	for index := range 240 {
		id := d.submit(fmt.Sprint("p0-c", index%4), func(spec *pb.Spec) {
			spec.Power, spec.MinPower, spec.Heat, spec.CheckpointInterval = 25e3, 25e3, 2e4, 5*second
		})
		task := d.state.Task(id)
		if index == 0 && task.CheckpointInterval != 5*second {
			t.Errorf("first job's interval = %d ms, expected the requested one", task.CheckpointInterval)
		}
		copyCount := hour / task.CheckpointInterval
		if task.Recovery != nil { // It omits a copy at its end.
			copyCount = (hour - 1) / ledger.GetReplicationInterval(task)
		}
		if copyCount > 0 {
			bytesPerSecond += (20e6 + 2e6*(copyCount-1)) * second / hour
		}
	}
	// Jobs that take recovery points may use 95% of a backplane.
	if bytesPerSecond > 12.5e6*0.95 || bytesPerSecond < 12.5e6/2 {
		t.Errorf("periodic traffic = %d B/s, expected 50%% to 95%% of 12,500,000", bytesPerSecond)
	}
}

func TestArtifactIsKeptWhilePinnedAndThenExpires(t *testing.T) {
	d := newDataPlane(t, 2, 2)
	d.execute(&pb.Command{Kind: &pb.Command_SetPolicy{SetPolicy: &pb.Policy{ObjectRetention: minute}}}, pb.Refusal_REFUSAL_NONE)
	change := func(command *pb.ArtifactCommand, expected pb.Refusal) *pb.Object {
		t.Helper()
		command.Tenant, command.Name = "tenant", "scene"
		return d.execute(&pb.Command{Kind: &pb.Command_Artifact{Artifact: command}}, expected).Object
	}
	object := change(&pb.ArtifactCommand{Kind: &pb.ArtifactCommand_Create{Create: &pb.CreateArtifact{SizeBytes: 5, Digest: "a"}}}, pb.Refusal_REFUSAL_NONE)
	change(&pb.ArtifactCommand{Kind: &pb.ArtifactCommand_Create{Create: &pb.CreateArtifact{SizeBytes: 5, Digest: "b"}}}, pb.Refusal_REFUSAL_ALREADY_EXISTS)
	commit := &pb.CommitArtifact{Content: &pb.Content{Sequence: 1, ResultTree: []byte("tree"), ResultBytes: 5}}
	for _, replica := range object.Replicas {
		change(&pb.ArtifactCommand{Kind: &pb.ArtifactCommand_Commit{Commit: commit}}, pb.Refusal_REFUSAL_INSUFFICIENT_COPIES)
		commit.Receipts = append(commit.Receipts, &pb.Receipt{Cell: replica.Cell, Grant: replica.Grant})
	}
	change(&pb.ArtifactCommand{Kind: &pb.ArtifactCommand_Commit{Commit: commit}}, pb.Refusal_REFUSAL_NONE)
	change(&pb.ArtifactCommand{Kind: &pb.ArtifactCommand_PinUntil{PinUntil: d.now + 3*minute}}, pb.Refusal_REFUSAL_NONE)

	d.advance(2 * minute)
	change(&pb.ArtifactCommand{Kind: &pb.ArtifactCommand_Delete{Delete: true}}, pb.Refusal_REFUSAL_WRONG_STATE)
	change(newUnpin(d.state.Object(object.Id)), pb.Refusal_REFUSAL_NONE)

	if object := d.state.FindArtifact("tenant", "scene"); object != nil {
		t.Errorf("artifact = %v, expected it to have expired", object)
	}
}

func TestObjectGainsReplicasWhenFleetGrows(t *testing.T) {
	d := newDataPlane(t, 1, 1)
	id := d.submit("p0-c0")
	d.checkpoint(id)

	for _, cell := range []string{"p1-c0", "p1-c1"} {
		d.register(cell, 1, 1)
	}
	d.advance(second)
	d.completeFetches(id)

	if holders := d.listHolders(id); len(holders) != 3 {
		t.Errorf("holders = %v, expected three", holders)
	}
}

func TestFenceAfterDeadlineRejectsWithoutDeferring(t *testing.T) {
	d := newDataPlane(t, 2, 2)
	id := d.submit("p0-c0", func(spec *pb.Spec) {
		spec.Duration, spec.MaxDuration, spec.Deadline = 2*second, 2*second, d.now+5*second
	})
	d.planner.TakeChanges()

	d.silent["p0-c0"] = true
	d.advance(liveness.DefaultCellTimeout + liveness.ResetTimeout + 30*second)

	var outcomes []umbrav1.Outcome
	for _, change := range d.planner.TakeChanges() {
		for _, task := range change.Transaction.Tasks {
			outcomes = append(outcomes, task.Decision.Outcome)
		}
	}
	if !slices.Equal(outcomes, []umbrav1.Outcome{umbrav1.Outcome_OUTCOME_ACCEPTED, umbrav1.Outcome_OUTCOME_REJECTED}) {
		t.Errorf("outcomes of task %d = %v, expected only the wait for its result and a rejection", id, outcomes)
	}
}

func newReplicaFailureReport(cell string, id uint64, failedCell string) *pb.Report {
	return &pb.Report{Cell: cell, Kind: &pb.Report_ReplicaFailure{ReplicaFailure: &pb.ReplicaFailureReport{ObjectId: id, FailedCell: failedCell}}}
}

func TestUnreachableReplicasAreReplacedOnlyWhenCommitWaits(t *testing.T) {
	d := newDataPlane(t, 3, 3)
	id := d.submit("p0-c0")
	d.checkpoint(id)
	holders := d.listHolders(id)
	silentPlatform := holders[len(holders)-1][:2]
	d.silencePlatform(silentPlatform)
	d.advance(minute)
	if actual := d.listHolders(id); len(d.state.Object(id).Replicas) != 3 || !slices.Equal(actual, holders) {
		t.Fatalf("replicas during an outage = %v, expected the holders %v", d.state.Object(id).Replicas, holders)
	}

	d.report(newReplicaFailureReport("p0-c0", id, ""), pb.Refusal_REFUSAL_NONE)
	d.checkpoint(id)

	actual := d.listHolders(id)
	if len(actual) != 3 || slices.ContainsFunc(actual, func(name string) bool { return name[:2] == silentPlatform }) {
		t.Errorf("holders = %v, expected 3 outside %s", actual, silentPlatform)
	}
}

func TestCellWithDiskFaultGetsNoJobUntilItRecovers(t *testing.T) {
	d := newDataPlane(t, 2, 1)
	reportDisk := func(fault string) {
		d.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_Disk{Disk: &pb.DiskReport{Fault: fault}}}, pb.Refusal_REFUSAL_NONE)
	}
	reportDisk("no space left on device")
	spec := &pb.Spec{
		Power: 1e5, MinPower: 1e5, Duration: hour, MaxDuration: hour, MaxAttempts: 1, Deadline: d.now + 10*hour,
		Priority: umbrav1.Priority_PRIORITY_STANDARD, StateBytes: 1e6, Platforms: []string{"p0"},
	}
	task := d.execute(&pb.Command{Kind: &pb.Command_Submit{Submit: &pb.SubmitCommand{Tenant: "t", RequestId: "r", Spec: spec}}}, pb.Refusal_REFUSAL_NONE).Task
	if d.advance(minute); d.state.Task(task.Id).Status != pb.Status_STATUS_PENDING {
		t.Fatalf("task during the fault = %v, expected it pending", d.state.Task(task.Id))
	}
	reportDisk("")
	d.advance(minute)
	if task = d.state.Task(task.Id); !ledger.IsStarted(task) {
		t.Errorf("status after the fault = %v, expected started", task.Status)
	}
}

func TestMoveIsReplannedWhenItsReceiverGetsAnotherDisk(t *testing.T) {
	d := newDataPlane(t, 3, 4)
	id := d.submit("p0-c0")
	d.publish("p0-c0", true)
	first := d.state.Task(id).Move
	receiver := first.Chain[len(first.Chain)-1]
	d.now += 3 * second // No tick sees the cell without an agent.
	for cell := range d.state.Cells("") {
		if cell.Name != receiver {
			d.planner.RecordHeartbeat(d.now, cell.Name)
		}
	}
	d.register(receiver, 2, 2)
	d.advance(2 * second)

	if move := d.state.Task(id).Move; move == nil || move.Attempt == first.Attempt {
		t.Fatalf("move = %v, expected a new attempt", move)
	}
	d.checkpoint(id)
	if task := d.state.Task(id); task.MoveCount != 1 {
		t.Errorf("task = %v, expected it to have moved", task)
	}
}

func TestEvacuationSpreadsMovesAndPostponesRepairs(t *testing.T) {
	d := newDataPlane(t, 4, 4)
	var ids []uint64
	for range 12 {
		ids = append(ids, d.submit("p0-c0"))
	}
	d.publish("p0-c0", true)
	moveCounts := map[string]int{}
	for remainingCount := len(ids); remainingCount > 0; remainingCount-- {
		for _, id := range ids {
			if slices.ContainsFunc(d.state.Object(id).Replicas, (*pb.Replica).GetFetching) {
				t.Fatalf("object %d is being repaired while %d jobs wait to move", id, remainingCount)
			}
		}
		id := ids[slices.IndexFunc(ids, func(id uint64) bool { return d.state.Task(id).Move != nil })]
		moveCounts[d.state.Task(id).Move.Target[:2]]++
		d.checkpoint(id)
	}
	if min(moveCounts["p1"], moveCounts["p2"], moveCounts["p3"]) < 3 {
		t.Errorf("moves by target platform = %v, expected about 4 each", moveCounts)
	}
	for range ids {
		d.advance(5 * second)
		for _, id := range ids {
			d.completeFetches(id)
		}
	}
	if count := d.state.Cell("p0-c0").ObjectCount(); count != 0 {
		t.Errorf("copies left on the source = %d, expected 0", count)
	}
}

func TestSmallObjectsShareHoldersOnlyIfTheBackplaneCarriesThemQuickly(t *testing.T) {
	for backplaneRate, expectedCount := range map[int64]int{12.5e6: 1, 5e6: 2} {
		d := newDataPlane(t, 3, 2)
		d.backplaneRate = backplaneRate
		d.publish("p0-c0", false)
		platforms := map[string]bool{}
		for range 8 {
			id := d.submit("p0-c0", func(spec *pb.Spec) { spec.StateBytes = 1e6 })
			for _, replica := range d.state.Object(id).Replicas {
				platforms[replica.Cell[:2]] = true
			}
		}
		if delete(platforms, "p0"); len(platforms) != expectedCount {
			t.Errorf("with backplaneRate=%d, the holders' platforms = %v, expected %d", backplaneRate, platforms, expectedCount)
		}
	}
}

func TestJobWhoseFirstCopyIsUnaffordableGetsNoPeriodicCheckpoint(t *testing.T) {
	d := newDataPlane(t, 2, 2)
	for stateBytes, isAffordable := range map[int64]bool{20e9: true, 40e9: false} {
		id := d.submit("p0-c0", func(spec *pb.Spec) { spec.StateBytes, spec.CheckpointInterval = stateBytes, minute })
		task := d.state.Task(id)
		if (ledger.GetReplicationInterval(task) <= hour/2) != isAffordable || task.Decision.Outcome != umbrav1.Outcome_OUTCOME_ACCEPTED_WITH_CHANGES {
			t.Errorf("interval for %d bytes = %d ms with %v, expected a listed change, and a checkpoint within the job's hour = %v",
				stateBytes, ledger.GetReplicationInterval(task), task.Decision.Outcome, isAffordable)
		}
		d.execute(&pb.Command{Kind: &pb.Command_Cancel{Cancel: &pb.TaskKey{Tenant: task.Tenant, RequestId: task.RequestId}}}, pb.Refusal_REFUSAL_NONE)
	}
}

func TestTenantCannotCreateUnlimitedEmptyArtifacts(t *testing.T) {
	t.Parallel()
	d := newDataPlane(t, 2, 2)
	create := func(index int, expected pb.Refusal) {
		d.execute(&pb.Command{Kind: &pb.Command_Artifact{Artifact: &pb.ArtifactCommand{
			Tenant: "tenant", Name: fmt.Sprint(index), Kind: &pb.ArtifactCommand_Create{Create: &pb.CreateArtifact{Digest: "a"}},
		}}}, expected)
	}
	for index := range replication.MaxArtifactCount {
		create(index, pb.Refusal_REFUSAL_NONE)
	}
	create(-1, pb.Refusal_REFUSAL_STORAGE_QUOTA)
}
