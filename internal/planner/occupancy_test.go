package planner

import (
	"fmt"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// The capacity of a cell of newTestShard.
const (
	cellMemory  = 1 << 30
	cellStorage = 1 << 40
)

func withMemory(byteCount int64) specOption {
	return func(spec *pb.Spec) { spec.MemoryBytes = byteCount }
}

func startingAt(time int64) specOption { return func(spec *pb.Spec) { spec.EarliestStart = time } }

// asProgramWithState makes the job a program with a limit of stateBytes on its state.
func asProgramWithState(stateBytes int64) specOption {
	return func(spec *pb.Spec) {
		spec.Exec, spec.StateBytes = &umbrav1.ExecJob{Command: []string{"true"}}, stateBytes
	}
}

func (s *testShard) expectReservedWindow(requestID string, expected bool) {
	s.Helper()
	if decision := s.tasks[requestID].Decision; decision.WindowReserved != expected {
		s.Fatalf("decision of %q = %v, expected window_reserved=%v", requestID, decision, expected)
	}
}

func TestAdvanceReservationsHoldMemoryOnlyInTheirWindows(t *testing.T) {
	s := newTestShard(t, 1, 1)
	for index := range int64(3) {
		s.submit(fmt.Sprint("nightly", index), 10, 30*second, 3*hour, withMemory(cellMemory), startingAt(s.now+hour+index*minute))
		s.expectReservedWindow(fmt.Sprint("nightly", index), true)
	}

	s.submit("other/short", 100, second, 10*second, withMemory(cellMemory))
	s.submit("other/long", 100, hour+minute, hour+2*minute, withMemory(1))

	s.expectStatus("other/short", pb.Status_STATUS_STARTED)
	s.expectDecision("other/long", deferred, "INSUFFICIENT_MEMORY")
	s.expectReservedWindow("nightly0", true)
}

func TestTaskReservesTheMemoryThatAnotherWillRelease(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("first", 10, 5*second, minute, withMemory(cellMemory))
	s.submit("second", 10, 5*second, minute, withMemory(cellMemory))
	decision := s.expectDecision("second", deferred, "INSUFFICIENT_MEMORY")
	expectEqual(t, "window start", decision.WindowStart, lifecycle.GetReservationEnd(s.tasks["first"]))

	s.advance(11 * second)

	s.expectStatus("second", pb.Status_STATUS_SUCCEEDED)
}

func TestReservationWaitsForAJobThatOutlastsItsOwn(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.hasManualExits = true
	s.submit("late", 10, 5*second, minute, withMemory(cellMemory))
	s.submit("next", 10, 5*second, minute, withMemory(cellMemory))
	s.advance(5500)
	s.expectStatus("next", pb.Status_STATUS_PENDING)

	s.hasManualExits = false
	s.advance(200)

	s.expectStatus("next", pb.Status_STATUS_STARTED)
}

func TestSuspendedJobKeepsItsMemory(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("suspended", 1000, hour, 2*hour, withMemory(cellMemory))
	s.publish("p0-c0", 700)

	s.submit("small", 10, second, minute, withMemory(1))

	s.expectDecision("small", deferred, "INSUFFICIENT_MEMORY")
	s.expectReservedWindow("small", false)
}

func TestReservedWindowHoldsStorageForEveryCopy(t *testing.T) {
	s := newTestShard(t, 3, 2)
	// A cell stores one copy, so two tasks fit at a time.
	withLargeState := asProgramWithState(cellStorage / 3)
	s.submitMany("first", 18, 10, 20*second, hour, withLargeState, startingAt(s.now+4*second))
	s.submitMany("later", 2, 10, 20*second, 2*hour, withLargeState, startingAt(s.now+hour))
	s.submit("before", 10, second, 10*second, withLargeState)
	s.expectStatus("before", pb.Status_STATUS_STARTED)
	s.cancel("before")
	s.expectReservedWindow("first2", false)
	s.expectDecision("first2", deferred, "INSUFFICIENT_STORAGE")
	for _, requestID := range []string{"first0", "first1"} {
		s.expectReservedWindow(requestID, true)
	}

	s.advance(4 * second)

	for _, requestID := range []string{"first0", "first1"} {
		s.expectStatus(requestID, pb.Status_STATUS_STARTED)
		expectEqual(t, "replica count", len(s.state.Object(s.tasks[requestID].Id).Replicas), ledger.RequiredCopies)
	}
	s.advance(4 * minute)
	s.expectStatus("first17", pb.Status_STATUS_SUCCEEDED)
	s.expectReservedWindow("later0", true)
	s.expectReservedWindow("later1", true)
}

func TestStorageReservationLeavesADrainedCell(t *testing.T) {
	s := newTestShard(t, 2, 3)
	drained := s.submit("nightly", 10, minute, 3*hour, asProgramWithState(1<<30), startingAt(s.now+hour)).StorageCells[1]

	s.setDraining(drained, true)

	expectEqual(t, "reservations on the drained cell", s.state.Cell(drained).StorageReservationCount(), 0)
	expectEqual(t, "storage cell count", len(s.tasks["nightly"].StorageCells), ledger.RequiredCopies)
	s.expectReservedWindow("nightly", true)
}

func TestCellWithOvercommittedStorageGetsNoEmptyReplica(t *testing.T) {
	s := newTestShard(t, 1, 3)
	s.submit("large", 10, hour, 2*hour, asProgramWithState(1<<30))
	s.register("p0-c0", &pb.Agent{DiskId: 1, BootId: 1, StorageBytes: 1 << 20, MemoryBytes: cellMemory})

	task := s.submit("empty", 10, hour, 2*hour, asProgramWithState(0), onCell("p0-c0"))

	s.expectStatus("empty", pb.Status_STATUS_STARTED)
	expectEqual(t, "replica on p0-c0", ledger.FindReplica(s.state.Object(task.Id), "p0-c0"), nil)
}

func TestCriticalTaskTakesEachFootprintResourceFromBatchTasks(t *testing.T) {
	for name, test := range map[string]struct {
		batchCount int
		option     specOption
		delay      int64
	}{
		"slots":            {ledger.MaxTasksPerCell, withMemory(0), 0},
		"memory":           {2, withMemory(cellMemory / 2), 0},
		"reserved memory":  {2, withMemory(cellMemory / 2), second},
		"reserved storage": {1, asProgramWithState(cellStorage / 3), second},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 1, 1)
			asMilliwatt := func(spec *pb.Spec) { spec.Power, spec.MinPower, spec.Heat = 1, 1, 1 }
			s.submitMany("batch/", test.batchCount, 1, hour, 2*hour, asBatch, asMilliwatt, test.option, startingAt(s.now+test.delay))

			s.submit("other/critical", 100, 2*second, 10*second, asCritical, test.option)

			s.expectStatus("other/critical", pb.Status_STATUS_STARTED)
			preemptedCount := 0
			for _, task := range s.tasks {
				if task.Decision.Version > 1 {
					preemptedCount++
				}
			}
			expectEqual(t, "preempted tasks", preemptedCount, 1)
			s.advance(3 * second)
			expectEqual(t, "jobs after the exit", s.state.Cell("p0-c0").JobCount, test.batchCount)
		})
	}
}

func TestTenantGetsItsShareOfMemory(t *testing.T) {
	s := newTestShard(t, 1, 2)
	s.submitMany("large/", 8, 1, hour, 2*hour, withMemory(cellMemory/4))

	s.submit("small/task", 1, minute, minute+5*second, withMemory(cellMemory/4))
	s.advance(3 * second)

	s.expectStatus("small/task", pb.Status_STATUS_STARTED)
}

func TestStandardTaskEvictsNoPeer(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("running", 1, hour, 2*hour, withMemory(cellMemory))

	s.submit("urgent", 1, second, 10*second, withMemory(1))
	s.advance(10 * second)

	s.expectDecision("urgent", rejected, "INSUFFICIENT_MEMORY")
	expectEqual(t, "epoch of the running job", s.tasks["running"].Epoch, 1)
}

func TestNewProgramNeedsNoTimeForItsStateLimit(t *testing.T) {
	s := newTestShard(t, 3, 1)

	s.submit("short", 10, 20*second, 2*minute, asProgramWithState(20e9))

	s.expectStatus("short", pb.Status_STATUS_STARTED)
}
