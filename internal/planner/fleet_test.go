package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestExitsKeepTheRankWithinItsTolerance(t *testing.T) {
	const taskCount = 100
	s := newTestShard(t, minBatchingCellCount/16, 16)
	s.submitMany("a", taskCount, 15, hour, 2*hour, onCell("p0-c0"))
	cell, skippedCount := s.planner.fleet.cells.Get("p0-c0"), 0

	for _, task := range s.state.Tasks() {
		s.tryCommand(newExitCommand(task, &pb.ExitReport{WorkDone: ledger.ComputeTotalWork(task)}))
		if !cell.isChanged {
			skippedCount++
		}
		s.settle()

		// An eighth of the load spans at most two boundaries between buckets.
		maxLag := 2
		if cell.TaskCount() < minBusyTasks {
			maxLag = 0
		}
		bucket, _ := cell.positions.FindBucket()
		if lag := getLoadBucket(cell.Timeline.At(s.now).Free()) - bucket; lag < 0 || lag > maxLag {
			t.Fatalf("with %d tasks the rank is %d buckets low, expected at most %d", cell.TaskCount(), lag, maxLag)
		}
	}
	if skippedCount < taskCount/2 {
		t.Errorf("%d of %d exits caused no visit, expected at least half", skippedCount, taskCount)
	}
}

func TestSmallExitStartsAWaiterInALargeFleet(t *testing.T) {
	s := newTestShard(t, minBatchingCellCount, 1)
	for index := range 100 {
		s.submit(fmt.Sprint("a", index), 10, hour, 2*hour, withHeat(1), onPlatform("p0"))
	}
	s.submit("waiter", 805, hour, 10*hour, withHeat(1), onPlatform("p0"))
	s.expectStatus("waiter", pb.Status_STATUS_PENDING)
	s.advance(100)

	s.cancel("a0")
	s.advance(100)

	s.expectStatus("waiter", pb.Status_STATUS_STARTED)
}
