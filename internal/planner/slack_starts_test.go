package planner

import (
	"fmt"
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// newShardWithSlackBacklog returns three cells that are full of jobs of duration, and a long backlog of them, all due in a day.
func newShardWithSlackBacklog(t *testing.T, duration int64) *testShard {
	s := newTestShard(t, 3, 1)
	s.submitMany("other", 90, 200, duration, 24*hour)
	return s
}

func (s *testShard) expectSuccesses(prefix string, count int) {
	s.Helper()
	for _, requestID := range listRequestIDs(prefix, count) {
		s.expectStatus(requestID, pb.Status_STATUS_SUCCEEDED)
	}
}

func TestUrgentBatchTaskPostponesStandardJobsWithAmpleSlack(t *testing.T) {
	s := newShardWithSlackBacklog(t, 10*minute)
	s.submit("urgent", 400, 30*second, 3*minute, asBatch)

	s.advance(minute)
	s.expectStatus("urgent", pb.Status_STATUS_PENDING)
	s.advance(2 * minute)

	s.expectStatus("urgent", pb.Status_STATUS_SUCCEEDED)
}

// Each round gives the postponed jobs another decision.
func TestArrayOfManyRoundsPostponesJobsWithAmpleSlack(t *testing.T) {
	s := newShardWithSlackBacklog(t, hour)
	s.submitMany("tile", 90, 1000, 5*second, 170*second)

	s.advance(170 * second)

	s.expectSuccesses("tile", 90)
}

func TestTaskThatCanWaitPostponesNoJob(t *testing.T) {
	s := newShardWithSlackBacklog(t, 2*minute)
	s.submit("later", 400, 30*second, 10*minute)

	s.advance(minute)

	expectEqual(t, "power of the other jobs", s.sumPower("other"), 3*wholeCellWatts)
}

func TestPostponedProducerResumesBeforeJobsWithAmpleSlack(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submitMany("other", 9, 200, hour, 24*hour)
	s.submit("producer", 1000, 20*second, 5*minute, dependingOn())
	s.submit("consumer", 1000, 20*second, 5*minute, dependingOn("producer"))
	s.advance(5 * second)
	expectEqual(t, "power of the producer", s.sumPower("producer"), 1000)

	s.submit("critical", 1000, 10*second, hour, asCritical)
	s.advance(50 * second)

	s.expectStatus("consumer", pb.Status_STATUS_SUCCEEDED)
}

func TestPipelinesOfWideLevelsFinishInABacklogWithSlack(t *testing.T) {
	s := newShardWithSlackBacklog(t, 2*minute)
	for pipeline := range 2 {
		var producers []string
		for level, powerWatts := range []int64{1000, 400, 700} {
			prefix := fmt.Sprint("pipeline", pipeline, "-level", level, "-")
			s.submitMany(prefix, 9, powerWatts, 10*second, 170*second, dependingOn(producers...))
			producers = listRequestIDs(prefix, 9)
		}
	}

	s.advance(170 * second)

	s.expectSuccesses("pipeline0-level2-", 9)
	s.expectSuccesses("pipeline1-level2-", 9)
}

func TestNoStagePostponesAProgramThatCannotSaveIntoAMaintenance(t *testing.T) {
	for maintenanceDelay, expectedPower := range map[int64]int64{38 * second: 1500, hour: 0} {
		s := newTestShard(t, 3, 1)
		window := &pb.MaintenanceWindow{Start: s.now + maintenanceDelay, End: s.now + maintenanceDelay + 15*second}
		s.execute(&pb.Command{Kind: &pb.Command_Maintenance{Maintenance: &pb.MaintenanceCommand{Cell: "p0-c0", Window: window}}})
		s.submit("job", 1500, 30*second, 24*hour, asProgram, onCell("p0-c0"))
		s.advance(8 * second)

		s.submit("tile", 1790, 18*second, 200*second, onPlatform("p0"), dependingOn())
		s.submit("mosaic", 100, 2*second, 200*second, dependingOn("tile"))

		expectEqual(t, "power of the job", s.sumPower("job"), expectedPower)
	}
}
