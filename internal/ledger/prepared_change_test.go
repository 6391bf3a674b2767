package ledger

import (
	"errors"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

const cutCellName = "p0-c1"

// addStatefulJobs adds count jobs of 100 mW to the named cell, each with replicas on it and on p0-c2.
func (f *fixture) addStatefulJobs(t *testing.T, cellName string, count int) {
	for range count {
		require.NoError(t, f.commit(func() {
			task := f.addJob(cellName, startTime, startTime+minSampledDuration, 100)
			task.Spec.Duration, task.Spec.StateBytes, task.WorkTime = minSampledDuration, 1, startTime
			f.transaction.Objects = []*pb.Object{{Id: task.Id, Tenant: "tenant", ReservedBytes: 10, Replicas: []*pb.Replica{{Cell: cellName}, {Cell: "p0-c2"}}}}
		}))
	}
}

// newCut returns a transaction that lowers the limit of the named cell to limit, and runs its jobs one after another.
func (f *fixture) newCut(cellName string, limit int64) *pb.Transaction {
	f.transaction = &pb.Transaction{Time: startTime}
	record, start := f.editCell(cellName), int64(startTime)
	record.Limits[0].Power = record.Telemetry.SafetyPower + limit
	for old := range f.Cell(cellName).Tasks() {
		task := CopyMessage(old)
		task.Revision++
		task.Reservation = []*pb.Segment{{Start: start, End: start + minSampledDuration, Power: 100, Heat: 100}}
		f.transaction.Tasks, start = append(f.transaction.Tasks, task), start+minSampledDuration
	}
	return f.transaction
}

func (f *fixture) applyNext(transaction *pb.Transaction) error {
	transaction.Sequence = f.Sequence() + 1
	_, err := f.Apply(transaction)
	return err
}

// expectDerivedState fails unless the timeline and the totals of each cell are those that its records imply.
func (f *fixture) expectDerivedState(t *testing.T) {
	t.Helper()
	for cell := range f.Cells("") {
		expected := Cell{Name: cell.Name, Record: cell.Record, Timeline: timeline.New(), state: f.State, objectIDs: cell.objectIDs, storageTaskIDs: cell.storageTaskIDs}
		expected.Timeline.SetLimits(ComputeCustomerLimits(cell.Record))
		for task := range cell.Tasks() {
			expected.replaceTask(nil, task, false)
		}
		expected.restoreStorage()
		var steps, expectedSteps timeline.Timeline
		steps.CopyFrom(&cell.Timeline, startTime)
		expectedSteps.CopyFrom(&expected.Timeline, startTime)
		if !slices.Equal(steps.Steps(0), expectedSteps.Steps(0)) || !slices.Equal(cell.jobSamples, expected.jobSamples) || cell.JobCount != expected.JobCount {
			t.Errorf("cell %q has the steps %v and samples %v, expected %v and %v", cell.Name, steps.Steps(0), cell.jobSamples, expectedSteps.Steps(0), expected.jobSamples)
		}
	}
}

func TestPreparedChangeIsUsedOnlyWhileItHolds(t *testing.T) {
	for name, test := range map[string]struct {
		// interfere runs between the preparation of cut and its Apply.
		interfere func(f *fixture, cut *pb.Transaction) error
		isUsed    bool
		expected  error
	}{
		"no change": {func(*fixture, *pb.Transaction) error { return nil }, true, nil},
		"cut of a cell with replicas here": {func(f *fixture, _ *pb.Transaction) error {
			return f.applyNext(f.newCut("p1-c1", 100))
		}, true, nil},
		"replica moves": {func(f *fixture, cut *pb.Transaction) error {
			object := CopyMessage(f.Object(cut.Tasks[1].Id))
			object.Replicas = []*pb.Replica{{Cell: cutCellName}, {Cell: "p1-c1"}}
			return f.applyNext(&pb.Transaction{Time: startTime, Objects: []*pb.Object{object}})
		}, true, nil},
		"object of the cell grows": {func(f *fixture, cut *pb.Transaction) error {
			object := CopyMessage(f.Object(cut.Tasks[1].Id))
			object.ReservedBytes++
			return f.applyNext(&pb.Transaction{Time: startTime, Objects: []*pb.Object{object}})
		}, false, nil},
		"job arrives": {func(f *fixture, _ *pb.Transaction) error {
			return f.commit(func() { f.addJob(cutCellName, startTime, 2000, 1) })
		}, false, ErrOvercommitted},
		"task is edited": {func(_ *fixture, cut *pb.Transaction) error {
			cut.Tasks[2].Reservation = nil
			return nil
		}, false, nil},
		"task is edited into an overcommit": {func(_ *fixture, cut *pb.Transaction) error {
			cut.Tasks[2].Reservation = cut.Tasks[1].Reservation
			return nil
		}, false, ErrOvercommitted},
		"task is omitted": {func(_ *fixture, cut *pb.Transaction) error {
			cut.Tasks = cut.Tasks[1:]
			return nil
		}, false, nil},
		"cell is edited": {func(_ *fixture, cut *pb.Transaction) error {
			cut.Cells[0].Limits = []*pb.LimitStep{{Power: 250, Heat: 1200}}
			return nil
		}, false, ErrOvercommitted},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.addStatefulJobs(t, cutCellName, minPreparedTasks+1)
			f.addStatefulJobs(t, "p1-c1", minPreparedTasks)
			for task := range f.Cell("p1-c1").Tasks() {
				object := CopyMessage(f.Object(task.Id))
				object.Replicas = []*pb.Replica{{Cell: "p1-c1"}, {Cell: cutCellName}}
				require.NoError(t, f.applyNext(&pb.Transaction{Time: startTime, Objects: []*pb.Object{object}}))
			}
			cut, prepared := f.newCut(cutCellName, 100), &PreparedChange{}
			f.prepareTransaction(cut, prepared)
			preparedSample := &prepared.jobSamples[0]
			require.NoError(t, test.interfere(f, cut))

			var err error
			f.RunWithPrepared(prepared, func() { err = f.applyNext(cut) })

			// A used preparation gives its samples to the cell.
			if isUsed := &f.Cell(cutCellName).jobSamples[0] == preparedSample; isUsed != test.isUsed || !errors.Is(err, test.expected) {
				t.Errorf("is_used=%v error=%v, expected %v and %v", isUsed, err, test.isUsed, test.expected)
			}
			f.expectDerivedState(t)
		})
	}
}

func TestPreparedOvercommitIsRefused(t *testing.T) {
	f := newFixture(t)
	f.addStatefulJobs(t, cutCellName, minPreparedTasks)
	cut, prepared := f.newCut(cutCellName, 99), &PreparedChange{}
	f.prepareTransaction(cut, prepared)

	var err error
	f.RunWithPrepared(prepared, func() { err = f.applyNext(cut) })

	if !errors.Is(err, ErrOvercommitted) {
		t.Errorf("error = %v, expected %v", err, ErrOvercommitted)
	}
	f.expectDerivedState(t)
}

func TestPreparationReusesOnlyTheStorageOfUnrevisedTasks(t *testing.T) {
	f := newFixture(t)
	expected := map[uint64]*pb.Task{}
	for _, key := range []string{"a", "b", "c"} {
		require.NoError(t, f.commit(func() {
			task := f.addJob(cutCellName, startTime, 2000, 1)
			task.Spec.Labels, expected[task.Id] = map[string]string{key: key}, task
		}))
	}
	f.SetFollower(true) // It holds its tasks only encoded.
	for _, task := range expected {
		f.Compact([]EncodedTask{encodeTask(task)})
	}

	var actual []*pb.Task
	prepared := &PreparedChange{}
	for index := range len(expected) {
		revised := f.DecodeCellTasks(f.Cell(cutCellName), prepared)[index]
		f.PrepareCut(f.Cell(cutCellName).Record, []*pb.Task{revised}, prepared)
		if actual = append(actual, revised); len(prepared.decoded.tasks) != 1 || prepared.decoded.parts[0] == nil {
			t.Fatalf("the preparation keeps %d tasks, expected only a decoded copy of the revised one", len(prepared.decoded.tasks))
		}
	}

	for _, task := range actual {
		if !proto.Equal(task, expected[task.Id]) {
			t.Errorf("revised task = %v after later preparations, expected %v", task, expected[task.Id])
		}
	}
}
