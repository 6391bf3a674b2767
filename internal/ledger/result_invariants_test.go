package ledger

import (
	"errors"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func finishJob(task *pb.Task, status pb.Status) {
	task.Status, task.Reservation, task.Move, task.Phase = status, nil, nil, PhaseFinished
}

func TestOnlyAFinishedTaskHasOutputsAheadOfItsState(t *testing.T) {
	for isFinished, expected := range map[bool]error{false: ErrMalformed, true: nil} {
		f := newFixture(t)
		err := f.commit(func() {
			task := f.addCheckpoint(1, 2, "p0-c0", "p1-c0", "p1-c1")
			task.Checkpoint.OutputCount, task.Checkpoint.OutputsAheadCount, task.Checkpoint.NewOutputs = 1, 1, []*umbrav1.Output{{}}
			if isFinished {
				finishJob(task, pb.Status_STATUS_FAILED)
			}
		})
		if !errors.Is(err, expected) {
			t.Errorf("finished=%t: error = %v, expected %v", isFinished, err, expected)
		}
	}
}

func TestJobThatHasEndedIsNeitherMovedNorRejected(t *testing.T) {
	decideTask := func(task *pb.Task, outcome umbrav1.Outcome) {
		task.Decision.Version, task.Decision.Outcome = 2, outcome
	}
	for name, test := range map[string]struct {
		edit     func(*pb.Task)
		expected error
	}{
		"loses its reservation": {func(task *pb.Task) { task.Reservation = nil }, nil},
		"succeeds":              {func(task *pb.Task) { finishJob(task, pb.Status_STATUS_SUCCEEDED) }, nil},
		"restarts":              {func(task *pb.Task) { task.Epoch, task.Phase = 2, PhaseActive }, nil},
		"restarts as ended":     {func(task *pb.Task) { task.Epoch = 2 }, ErrEpochMismatch},
		"moves":                 {func(task *pb.Task) { task.Move = &pb.Move{Target: "p1-c0"} }, ErrMalformed},
		"is deferred":           {func(task *pb.Task) { decideTask(task, umbrav1.Outcome_OUTCOME_DEFERRED) }, ErrMalformed},
		"is rejected": {func(task *pb.Task) {
			finishJob(task, pb.Status_STATUS_REJECTED)
			decideTask(task, umbrav1.Outcome_OUTCOME_REJECTED)
		}, ErrMalformed},
	} {
		f := newFixture(t)
		endErr := f.commit(func() {
			task := f.editJob()
			task.Move, task.Phase = nil, PhaseExited
		})
		if err := f.commit(func() { test.edit(f.editJob()) }); endErr != nil || !errors.Is(err, test.expected) {
			t.Errorf("%s: errors = %v and %v, expected nil and %v", name, endErr, err, test.expected)
		}
	}
}

func TestInstanceWithPendingStopGetsNoReservationOrMove(t *testing.T) {
	for name, test := range map[string]struct {
		edit     func(*pb.Task)
		expected error
	}{
		"waits":                 {func(task *pb.Task) { task.Reservation, task.Move = nil, nil }, nil},
		"keeps its reservation": {func(task *pb.Task) { task.Move = nil }, ErrMalformed},
		"moves":                 {func(task *pb.Task) { task.Reservation, task.Move = nil, &pb.Move{Target: "p1-c0"} }, ErrMalformed},
		"restarts":              {func(task *pb.Task) { task.Reservation, task.Move, task.Epoch = nil, nil, 2 }, ErrMalformed},
	} {
		f := newFixture(t)
		err := f.commit(func() {
			task := f.editJob()
			task.Phase, task.Eviction = PhaseStopping, &pb.Eviction{Cause: pb.EvictionCause_EVICTION_CAUSE_LIMIT, TakesFootprint: true}
			test.edit(task)
		})
		if !errors.Is(err, test.expected) {
			t.Errorf("%s: error = %v, expected %v", name, err, test.expected)
		}
	}
}
