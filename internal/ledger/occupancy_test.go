package ledger

import (
	"errors"
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// addReservation adds a pending task that reserves [start, end) on p0-c1, and storage on p0-c2.
func (f *fixture) addReservation(start, end, memoryBytes, stateBytes int64) {
	task := f.addJob("p0-c1", start, end, 1)
	task.Status, task.Epoch, task.StorageCells = pb.Status_STATUS_PENDING, 0, []string{"p0-c2"}
	task.Spec.MemoryBytes, task.Spec.StateBytes = memoryBytes, stateBytes
}

func TestApplyChecksFootprintsUnlessTheTransactionPredatesThem(t *testing.T) {
	for name, test := range map[string]struct {
		edit     func(f *fixture)
		expected error
	}{
		"memory in another window":            {func(f *fixture) { f.addReservation(6000, 7000, 100, 0) }, nil},
		"storage in another window":           {func(f *fixture) { f.addReservation(6000, 7000, 0, 500) }, nil},
		"memory in the same window":           {func(f *fixture) { f.addReservation(5999, 7000, 41, 0) }, ErrOvercommitted},
		"storage in the same window":          {func(f *fixture) { f.addReservation(5999, 7000, 0, 201) }, ErrOvercommitted},
		"memory that reaches into the window": {func(f *fixture) { f.addReservation(3000, 5001, 41, 0) }, ErrOvercommitted},
		"instance beside one that has outlasted its reservation": {func(f *fixture) {
			f.transaction.Time = 3000
			f.addJob("p0-c1", 3000, 4000, 1).Spec.MemoryBytes = 41
		}, ErrOvercommitted},
		"move to a full cell": {func(f *fixture) {
			task := f.editJob()
			task.Spec.MemoryBytes, task.Move = 41, &pb.Move{Attempt: 9, Target: "p0-c1"}
		}, ErrOvercommitted},
		"deletion of a cell with reserved storage": {func(f *fixture) { f.editCell("p0-c2").Deleted = true }, ErrMalformed},
	} {
		for _, checksOccupancy := range []bool{true, false} {
			f := newFixture(t)
			err := errors.Join(
				f.commit(func() { f.editCell("p0-c1").Agent.MemoryBytes = 100 }),
				f.commit(func() { f.addJob("p0-c1", startTime, 2000, 1).Spec.MemoryBytes = 60 }),
				f.commit(func() { f.addReservation(5000, 6000, 60, 300) }))
			if err != nil {
				t.Fatal(err)
			}

			err = f.commit(func() {
				f.transaction.ChecksOccupancy = checksOccupancy
				test.edit(f)
			})

			if checksOccupancy && !errors.Is(err, test.expected) || !checksOccupancy && err != nil {
				t.Errorf("%s with checks_occupancy=%v: error = %v, expected %v with the check and none without", name, checksOccupancy, err, test.expected)
			}
		}
	}
}

func TestEvictedInstanceRegainsItsFootprintOnlyByItsEnd(t *testing.T) {
	for name, test := range map[string]struct {
		edit     func(*pb.Task)
		expected error
	}{
		"ends":     {func(task *pb.Task) { task.Phase, task.Eviction = PhaseExited, nil }, nil},
		"stays":    {func(*pb.Task) {}, ErrOvercommitted},
		"restarts": {func(task *pb.Task) { task.Epoch++ }, ErrOvercommitted},
	} {
		f := newFixture(t)
		evictionErr := f.commit(func() {
			task := f.editJob()
			task.Reservation, task.Move, task.Phase, task.Eviction = nil, nil, PhaseStopping, &pb.Eviction{Cause: pb.EvictionCause_EVICTION_CAUSE_LIMIT, TakesFootprint: true}
		})
		err := f.commit(func() {
			f.transaction.ChecksOccupancy = true
			task := f.editJob()
			task.Phase = PhaseActive
			test.edit(task)
		})
		if evictionErr != nil || !errors.Is(err, test.expected) {
			t.Errorf("%s: errors = %v and %v, expected nil and %v", name, evictionErr, err, test.expected)
		}
	}
}
