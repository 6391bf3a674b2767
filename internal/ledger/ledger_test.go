package ledger

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	startTime = 1_000
	jobID     = 2
)

var cellNames = []string{"p0-c0", "p0-c1", "p0-c2", "p1-c0", "p1-c1"}

func newCell(name string) *pb.Cell {
	return &pb.Cell{
		Name: name, Platform: name[:2], Liveness: pb.Liveness_LIVENESS_CONNECTED, Incarnation: 1,
		Agent:     &pb.Agent{StorageBytes: 1000},
		Telemetry: &pb.Telemetry{Sequence: 5, PowerLimit: 1200, HeatLimit: 1200, SafetyPower: 200, SafetyHeat: 200},
		Limits:    []*pb.LimitStep{{Power: 1200, Heat: 1200}},
	}
}

func newJob(id uint64, cell string, start, end, power int64) *pb.Task {
	return &pb.Task{
		Id: id, Tenant: "tenant", RequestId: fmt.Sprint("job-", id), Spec: &pb.Spec{Power: power}, Revision: 1,
		Status: pb.Status_STATUS_STARTED, Cell: cell, Epoch: 1,
		Decision:    &pb.Decision{Version: 1, Outcome: umbrav1.Outcome_OUTCOME_ACCEPTED, Reason: umbrav1.ReasonCode_REASON_CODE_WITHIN_BUDGET},
		Reservation: []*pb.Segment{{Start: start, End: end, Power: power, Heat: power}},
	}
}

// fixture has five cells with 1,000 mW for customers, and a 600 mW job on p0-c0
// with one acknowledged checkpoint and a move to p1-c0 in progress.
type fixture struct {
	*State
	transaction *pb.Transaction
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{State: NewState()}
	mustCommit := func(edit func()) {
		t.Helper()
		if err := f.commit(edit); err != nil {
			t.Fatal(err)
		}
	}
	mustCommit(func() {
		for _, name := range cellNames {
			f.transaction.Cells = append(f.transaction.Cells, newCell(name))
		}
	})
	mustCommit(func() { f.transaction.Tasks = []*pb.Task{newJob(jobID, "p0-c0", startTime, 9000, 600)} })
	mustCommit(func() {
		f.addCheckpoint(1, 1, "p0-c0", "p1-c0", "p1-c1").Move = &pb.Move{Attempt: 3, Target: "p1-c0"}
	})
	return f
}

func (f *fixture) commit(edit func()) error {
	f.transaction = &pb.Transaction{Sequence: f.Sequence() + 1, Time: startTime}
	edit()
	_, err := f.Apply(f.transaction)
	return err
}

func (f *fixture) editJob() *pb.Task {
	task := proto.CloneOf(f.Task(jobID))
	task.Revision++
	f.transaction.Tasks = append(f.transaction.Tasks, task)
	return task
}

func (f *fixture) editCell(name string) *pb.Cell {
	cell := proto.CloneOf(f.Cell(name).Record)
	f.transaction.Cells = append(f.transaction.Cells, cell)
	return cell
}

func (f *fixture) editObject() *pb.Object {
	object := proto.CloneOf(f.Object(jobID))
	f.transaction.Objects = append(f.transaction.Objects, object)
	return object
}

func (f *fixture) addJob(cell string, start, end, power int64) *pb.Task {
	task := newJob(f.transaction.Sequence, cell, start, end, power)
	f.transaction.Tasks = append(f.transaction.Tasks, task)
	return task
}

func (f *fixture) addCheckpoint(epoch, sequence uint64, holders ...string) *pb.Task {
	content := &pb.Content{Epoch: epoch, Sequence: sequence, StateTree: []byte{byte(sequence)}}
	object := &pb.Object{Id: jobID, Tenant: "tenant", Content: content, ReservedBytes: 600}
	for _, name := range holders {
		object.Replicas = append(object.Replicas, &pb.Replica{Cell: name, Incarnation: 1, Grant: 1, Verified: true})
	}
	f.transaction.Objects = append(f.transaction.Objects, object)
	task := f.editJob()
	task.Checkpoint = &pb.Checkpoint{Content: content}
	return task
}

func transferJob(task *pb.Task) { task.Cell, task.Epoch, task.Move = "p1-c0", 2, nil }

func TestApplyChecksInvariants(t *testing.T) {
	for name, test := range map[string]struct {
		edit     func(*fixture)
		expected error
	}{
		"sequence gap":   {func(f *fixture) { f.transaction.Sequence++ }, ErrOutOfOrder},
		"time decreases": {func(f *fixture) { f.transaction.Time-- }, ErrOutOfOrder},
		"record twice":   {func(f *fixture) { f.editJob(); f.editJob() }, ErrMalformed},
		"request ID reused": {
			func(f *fixture) { f.addJob("p0-c1", startTime, 2000, 1).RequestId = f.Task(jobID).RequestId }, ErrMalformed,
		},

		"reservation fills the customer share": {func(f *fixture) { f.addJob("p0-c0", startTime, 2000, 400) }, nil},
		"reservation touches the safety share": {func(f *fixture) { f.addJob("p0-c0", startTime, 2000, 401) }, ErrOvercommitted},
		"future reservations overlap":          {func(f *fixture) { f.addJob("p0-c0", 8999, 9500, 401) }, ErrOvercommitted},
		"heat alone exceeds the limit": {
			func(f *fixture) { f.addJob("p0-c0", startTime, 2000, 1).Reservation[0].Heat = 401 }, ErrOvercommitted,
		},
		"transfer heat exceeds the target's limit": {func(f *fixture) {
			f.editJob().Move = &pb.Move{Target: "p1-c0", StartedAt: startTime, ExpiresAt: 2000, TransferHeat: 1001}
		}, ErrOvercommitted},
		"cut without shedding": {func(f *fixture) { f.editCell("p0-c0").Limits[0].Power = 700 }, ErrOvercommitted},
		"cut with shedding": {func(f *fixture) {
			f.editCell("p0-c0").Limits[0].Power = 700
			f.editJob().Reservation[0].Power = 500
		}, nil},
		"limit above the observed one": {func(f *fixture) {
			telemetry := f.editCell("p0-c1").Telemetry
			telemetry.Sequence, telemetry.PowerLimit = 6, 1199
		}, ErrOvercommitted},
		"older publication": {func(f *fixture) { f.editCell("p0-c1").Telemetry.Sequence-- }, ErrStalePublication},
		"storage exceeded": {func(f *fixture) {
			f.transaction.Objects = []*pb.Object{{Id: f.transaction.Sequence, Name: "a", ReservedBytes: 401, Replicas: []*pb.Replica{{Cell: "p0-c0"}}}}
		}, ErrOvercommitted},

		"stale revision":       {func(f *fixture) { f.editJob().Revision-- }, ErrVersionMismatch},
		"decision version gap": {func(f *fixture) { f.editJob().Decision.Version += 2 }, ErrVersionMismatch},
		"decision changes within a version": {
			func(f *fixture) { f.editJob().Decision.Outcome = umbrav1.Outcome_OUTCOME_DEFERRED }, ErrVersionMismatch,
		},
		"start without acceptance": {func(f *fixture) {
			f.addJob("p0-c1", startTime, 2000, 1).Decision.Outcome = umbrav1.Outcome_OUTCOME_DEFERRED
		}, ErrMalformed},

		"checkpoint":                  {func(f *fixture) { f.addCheckpoint(1, 2, "p0-c0", "p1-c0", "p1-c1") }, nil},
		"checkpoint of another epoch": {func(f *fixture) { f.addCheckpoint(2, 2, "p0-c0", "p1-c0", "p1-c1") }, ErrEpochMismatch},
		"checkpoint with two copies":  {func(f *fixture) { f.addCheckpoint(1, 2, "p0-c0", "p1-c0") }, ErrInsufficientCopies},
		"checkpoint on one platform":  {func(f *fixture) { f.addCheckpoint(1, 2, "p0-c0", "p0-c1", "p0-c2") }, ErrInsufficientCopies},
		"checkpoint on a wiped holder": {func(f *fixture) {
			f.addCheckpoint(1, 2, "p0-c0", "p1-c0", "p1-c1")
			f.editCell("p1-c1").Incarnation++
		}, ErrInsufficientCopies},
		"checkpoint on a degraded holder": {func(f *fixture) {
			f.addCheckpoint(1, 2, "p0-c0", "p1-c0", "p1-c1")
			f.editCell("p1-c1").Telemetry.Degraded = true
		}, ErrInsufficientCopies},
		"checkpoint on a degraded source": {func(f *fixture) {
			f.addCheckpoint(1, 2, "p0-c0", "p1-c0", "p1-c1")
			f.editCell("p0-c0").Telemetry.Degraded = true
		}, nil},
		"checkpoint with two copies while most cells are lost": {func(f *fixture) {
			f.addCheckpoint(1, 2, "p0-c0", "p1-c0")
			for _, name := range []string{"p0-c1", "p0-c2", "p1-c1"} {
				f.editCell(name).Liveness = pb.Liveness_LIVENESS_LOST
			}
		}, ErrInsufficientCopies},
		"checkpoint with two copies after the other cells were drained": {func(f *fixture) {
			f.addCheckpoint(1, 2, "p0-c0", "p1-c0")
			for _, name := range []string{"p0-c1", "p0-c2", "p1-c1"} {
				f.editCell(name).Draining = true
			}
		}, nil},
		"checkpoint skips an output": {
			func(f *fixture) { f.addCheckpoint(1, 2, "p0-c0", "p1-c0", "p1-c1").Checkpoint.OutputCount = 1 }, ErrVersionMismatch,
		},
		"output without a checkpoint": {func(f *fixture) { f.editJob().Checkpoint.OutputCount++ }, ErrMalformed},
		"needed copy released": {
			func(f *fixture) { object := f.editObject(); object.Replicas = object.Replicas[:2] }, ErrInsufficientCopies,
		},
		"needed object deleted": {func(f *fixture) { f.editObject().Deleted = true }, ErrInsufficientCopies},

		"transfer":                     {func(f *fixture) { transferJob(f.addCheckpoint(1, 2, "p0-c0", "p1-c0", "p1-c1")) }, nil},
		"transfer before verification": {func(f *fixture) { transferJob(f.editJob()) }, ErrUnverifiedTransfer},
		"fence keeps the epoch": {
			func(f *fixture) { task := f.editJob(); task.Status, task.Move = pb.Status_STATUS_PENDING, nil }, ErrEpochMismatch,
		},
		"completion of another epoch": {func(f *fixture) {
			task := f.editJob()
			task.Status, task.Epoch, task.Move, task.Reservation = pb.Status_STATUS_SUCCEEDED, 0, nil, nil
		}, ErrEpochMismatch},
		"cell lost with its job unfenced": {func(f *fixture) { f.editCell("p0-c0").Liveness = pb.Liveness_LIVENESS_LOST }, ErrEpochMismatch},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			before := describeState(f.State)

			err := f.commit(func() { test.edit(f) })

			if !errors.Is(err, test.expected) {
				t.Fatalf("Apply error = %v, expected %v", err, test.expected)
			}
			if after := describeState(f.State); err != nil && after != before {
				t.Errorf("state after a refusal:\n%s\nexpected:\n%s", after, before)
			}
		})
	}
}

// describeState prints everything that later transactions can observe.
func describeState(s *State) string {
	text := fmt.Sprintln(s.Sequence(), s.Time(), s.durableCellCount, s.tasks.byRequest.Count(), s.Tasks(), s.Objects())
	for cell := range s.Cells("") {
		steps := slices.Clone(cell.Timeline.Steps(s.Time()))
		steps[0].Start = s.Time()
		text += fmt.Sprintln(cell.Record, cell.JobCount, cell.ReservedStorage, cell.TaskCount(), cell.ObjectCount(), steps)
	}
	return text
}

// A deposed leader reverts, and a restarted replica loads. Both must then be
// indistinguishable from a replica that only applied.
func TestRevertAndLoadReproduceAppliedState(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		state := newFixture(t).State
		var changes []*Change
		var descriptions []string
		for range rapid.IntRange(1, 40).Draw(r, "transactionCount") {
			transaction := &pb.Transaction{Sequence: state.Sequence() + 1, Time: state.Time() + rapid.Int64Range(0, 300).Draw(r, "delay")}
			if rapid.Bool().Draw(r, "isSubmission") || state.TaskCount() == 0 {
				start := transaction.Time + rapid.Int64Range(0, 500).Draw(r, "start")
				transaction.Tasks = []*pb.Task{newJob(transaction.Sequence, rapid.SampledFrom(cellNames[:2]).Draw(r, "cell"),
					start, start+rapid.Int64Range(1, 900).Draw(r, "duration"), rapid.Int64Range(1, 700).Draw(r, "power"))}
			} else {
				task := proto.CloneOf(rapid.SampledFrom(state.Tasks()).Draw(r, "task"))
				task.Revision, task.Status, task.Reservation, task.Move = task.Revision+1, pb.Status_STATUS_CANCELLED, nil, nil
				transaction.Tasks = []*pb.Task{task}
			}
			before := describeState(state)
			if change, err := state.Apply(transaction); err == nil {
				changes, descriptions = append(changes, change), append(descriptions, before)
				if earlier := changes[rapid.IntRange(0, len(changes)-1).Draw(r, "compacted")]; earlier.Encoded == nil {
					earlier.Encode(make([]byte, earlier.Transaction.SizeVT()))
					state.Compact(earlier.AppendLiveTasks(nil))
				}
			} else if !errors.Is(err, ErrOvercommitted) {
				r.Fatal(err)
			}
		}

		stored := &pb.Transaction{Sequence: state.Sequence(), Time: state.Time(), Tasks: state.Tasks(), Objects: state.Objects()}
		for cell := range state.Cells("") {
			stored.Cells = append(stored.Cells, cell.Record)
		}
		loaded := NewState()
		loaded.Load(stored)
		if actual, expected := describeState(loaded), describeState(state); actual != expected {
			r.Fatalf("loaded state:\n%s\nexpected:\n%s", actual, expected)
		}

		for index, change := range slices.Backward(changes) {
			state.Revert(change)
			state.RestoreTimelines(state.Time())
			if actual := describeState(state); actual != descriptions[index] {
				r.Fatalf("state after reverting change %d:\n%s\nexpected:\n%s", index, actual, descriptions[index])
			}
		}
	})
}

func TestBudgetIsCheckedBeforeTheTimeOfARevertedChange(t *testing.T) {
	f := newFixture(t)
	change, err := f.Apply(&pb.Transaction{Sequence: f.Sequence() + 1, Time: 10_000, Tasks: []*pb.Task{newJob(f.Sequence()+1, "p0-c0", 10_000, 11_000, 600)}})
	if err != nil {
		t.Fatal(err)
	}
	readCount := f.ReadCount()
	if f.Revert(change); f.ReadCount() != readCount {
		t.Errorf("Revert read %d tasks, expected 0", f.ReadCount()-readCount)
	}
	if err := f.commit(func() { f.addJob("p0-c0", 2000, 3000, 600) }); !errors.Is(err, ErrOvercommitted) {
		t.Errorf("error = %v, expected %v", err, ErrOvercommitted)
	}
}
