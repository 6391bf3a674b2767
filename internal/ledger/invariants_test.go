package ledger

import (
	"errors"
	"strings"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func (f *fixture) addArtifact(name string) *pb.Object {
	object := &pb.Object{Id: f.transaction.Sequence, Tenant: "tenant", Name: name}
	f.transaction.Objects = append(f.transaction.Objects, object)
	return object
}

// Each case names a part of its message, since several checks share an error.
func TestApplyNamesEachBrokenInvariant(t *testing.T) {
	addJob := func(f *fixture) *pb.Task { return f.addJob("p0-c1", startTime, 2000, 1) }
	addCheckpoint := func(f *fixture) *pb.Task { return f.addCheckpoint(1, 2, "p0-c0", "p1-c0", "p1-c1") }
	for name, test := range map[string]struct {
		// prepare, if set, is committed first.
		prepare, edit   func(*fixture)
		expectedError   error
		expectedMessage string
	}{
		"cell without a name":      {nil, func(f *fixture) { f.transaction.Cells = []*pb.Cell{{}} }, ErrMalformed, "empty name"},
		"cell changes platforms":   {nil, func(f *fixture) { f.editCell("p0-c1").Platform = "p1" }, ErrMalformed, "changed platform"},
		"incarnation decreases":    {nil, func(f *fixture) { f.editCell("p0-c1").Incarnation-- }, ErrMalformed, "lower incarnation"},
		"absent cell deleted":      {nil, func(f *fixture) { f.transaction.Cells = []*pb.Cell{{Name: "p9-c0", Deleted: true}} }, ErrMalformed, "absent or in use"},
		"cell with a copy deleted": {nil, func(f *fixture) { f.editCell("p1-c1").Deleted = true }, ErrMalformed, "absent or in use"},
		"limits out of order": {nil, func(f *fixture) {
			cell := f.editCell("p0-c1")
			cell.Limits = append(cell.Limits, cell.Limits[0])
		}, ErrMalformed, "ascending order"},

		"tenant of a task changes":            {nil, func(f *fixture) { f.editJob().Tenant = "other" }, ErrMalformed, "tenant or request_id changed"},
		"new task has another id":             {nil, func(f *fixture) { addJob(f).Id++ }, ErrMalformed, "used id"},
		"decided task becomes a pointer":      {nil, func(f *fixture) { f.editJob().Status = pb.Status_STATUS_FORWARDED }, ErrMalformed, "cannot change shards"},
		"decision without a reason":           {nil, func(f *fixture) { addJob(f).Decision.Reason = 0 }, ErrMalformed, "reason is missing"},
		"rejection of an unfinished task":     {nil, func(f *fixture) { addJob(f).Decision.Outcome = umbrav1.Outcome_OUTCOME_REJECTED }, ErrMalformed, "contradicts"},
		"finished task keeps its reservation": {nil, func(f *fixture) { f.editJob().Status = pb.Status_STATUS_CANCELLED }, ErrMalformed, "holds a reservation"},
		"started task has no cell":            {nil, func(f *fixture) { addJob(f).Cell = "" }, ErrMalformed, "has no cell"},
		"move to the same cell":               {nil, func(f *fixture) { f.editJob().Move.Target = "p0-c0" }, ErrMalformed, `move to "p0-c0"`},
		"move to an unknown cell":             {nil, func(f *fixture) { f.editJob().Move.Target = "p9-c0" }, ErrMalformed, `"p9-c0" is unknown`},
		"reservation on a cell that the transaction deletes": {nil, func(f *fixture) {
			f.editCell("p0-c1").Deleted = true
			addJob(f)
		}, ErrMalformed, `"p0-c1" is unknown`},
		"too many segments": {nil, func(f *fixture) {
			task := addJob(f)
			for index := range int64(MaxSegments) {
				task.Reservation = append(task.Reservation, &pb.Segment{Start: 2000 + index, End: 2001 + index})
			}
		}, ErrMalformed, "segments exceed"},
		"empty segment":  {nil, func(f *fixture) { addJob(f).Reservation[0].End = startTime }, ErrMalformed, "segment 0"},
		"negative power": {nil, func(f *fixture) { addJob(f).Reservation[0].Power = -1 }, ErrMalformed, "segment 0"},

		"success without an instance": {nil, func(f *fixture) {
			task := addJob(f)
			task.Status, task.Reservation = pb.Status_STATUS_SUCCEEDED, nil
		}, ErrEpochMismatch, "succeeded without an instance"},
		"restart skips an epoch": {nil, func(f *fixture) { f.editJob().Epoch += 2 }, ErrEpochMismatch, "expected 2"},
		"failure skips an epoch": {nil, func(f *fixture) {
			task := f.editJob()
			task.Status, task.Epoch, task.Move, task.Reservation = pb.Status_STATUS_FAILED, 3, nil, nil
		}, ErrEpochMismatch, "expected 2"},
		"first epoch is below the floor": {
			func(f *fixture) { f.transaction.Policy = &pb.Policy{EpochFloor: 70} }, func(f *fixture) { addJob(f) }, ErrEpochMismatch, "expected 71",
		},
		"checkpoint without data replaces one with data": {
			nil, func(f *fixture) { f.editJob().Checkpoint.Content = &pb.Content{Epoch: 1, Sequence: 2} }, ErrMalformed, "without data",
		},
		"checkpoint that no object stores": {nil, func(f *fixture) {
			addCheckpoint(f)
			f.transaction.Objects = nil
		}, ErrInsufficientCopies, "no object stores"},
		"object stores another tree than the checkpoint": {nil, func(f *fixture) {
			addCheckpoint(f).Checkpoint.Content = &pb.Content{Epoch: 1, Sequence: 2, StateTree: []byte("other")}
		}, ErrInsufficientCopies, "no object stores"},

		"absent object deleted":                     {nil, func(f *fixture) { f.addArtifact("a").Deleted = true }, ErrMalformed, "deleted while absent"},
		"artifact name reused":                      {func(f *fixture) { f.addArtifact("a") }, func(f *fixture) { f.addArtifact("a") }, ErrMalformed, `name="a"`},
		"new artifact has another id":               {nil, func(f *fixture) { f.addArtifact("a").Id++ }, ErrMalformed, "used id"},
		"tenant of an object changes":               {nil, func(f *fixture) { f.editObject().Tenant = "other" }, ErrMalformed, "tenant or name changed"},
		"content precedes the acknowledged version": {nil, func(f *fixture) { f.editObject().Content.Sequence-- }, ErrVersionMismatch, "content precedes"},
		"two replicas on one cell":                  {nil, func(f *fixture) { f.editObject().Replicas[1].Cell = "p0-c0" }, ErrMalformed, "two replicas"},
		"replica on an unknown cell":                {nil, func(f *fixture) { f.editObject().Replicas[1].Cell = "p9-c0" }, ErrMalformed, "replica cell"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			if test.prepare != nil {
				if err := f.commit(func() { test.prepare(f) }); err != nil {
					t.Fatal(err)
				}
			}
			before := describeState(f.State)

			err := f.commit(func() { test.edit(f) })

			if !errors.Is(err, test.expectedError) || !strings.Contains(err.Error(), test.expectedMessage) {
				t.Fatalf("Apply error = %v, expected %v with %q", err, test.expectedError, test.expectedMessage)
			}
			if after := describeState(f.State); after != before {
				t.Errorf("state after a refusal:\n%s\nexpected:\n%s", after, before)
			}
		})
	}
}

func TestCellRefusesOneTaskMoreThanItsBound(t *testing.T) {
	f := newFixture(t)
	addJob := func() { f.addJob("p0-c1", startTime, 2000, 1) }
	for range MaxTasksPerCell {
		if err := f.commit(addJob); err != nil {
			t.Fatal(err)
		}
	}
	if err := f.commit(addJob); !errors.Is(err, ErrOvercommitted) {
		t.Errorf("Apply error = %v, expected %v", err, ErrOvercommitted)
	}
}
