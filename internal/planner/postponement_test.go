package planner

import (
	"fmt"
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestJobsWithLittleSlackYieldInTurn(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submitMany("job", 2, 900, 20*second, 27*second)

	expectEqual(t, "start of the task that needs more than either slack", s.submit("critical", 900, 10*second, hour, asCritical).StartedAt, s.now)

	s.advance(27 * second)
	for requestID := range s.tasks {
		s.expectStatus(requestID, pb.Status_STATUS_SUCCEEDED)
	}
}

// newBusyShard returns a shard with a long backlog, whose only cell runs jobs with much slack for 30 s more.
func newBusyShard(t *testing.T) *testShard {
	s := newTestShard(t, 1, 1)
	s.submitMany("job", 6, 300, 30*second, hour)
	s.submitMany("later", 2*minShortBacklog, 300, 30*second, hour, asBatch)
	return s
}

func TestUrgentBatchTaskPostponesJobsOnlyIntoASurplus(t *testing.T) {
	for name, test := range map[string]struct {
		standardCount int
		expected      pb.Status
	}{"surplus": {2, pb.Status_STATUS_SUCCEEDED}, "standard work fills the future": {24, pb.Status_STATUS_REJECTED}} {
		t.Run(name, func(t *testing.T) {
			s := newBusyShard(t)
			s.advance(20 * second)
			s.submitMany("standard", test.standardCount, 300, 5*second, 16*second)
			s.submit("batch", 300, 5*second, 8*second, asBatch)

			s.advance(minute)

			s.expectStatus("batch", test.expected)
			s.expectStatus("standard1", pb.Status_STATUS_SUCCEEDED)
		})
	}
}

func TestLargeStandardWaiterHoldsNoLoadFromBatchTasks(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("first", 1500, minute, minute+second)
	s.submit("standard", 1800, minute, 90*second)
	expectEqual(t, "start of the batch task", s.submit("batch", 100, 10*second, hour, asBatch).StartedAt, s.now)
}

func TestJobsOnARampAreNotPostponedInALongBacklog(t *testing.T) {
	for name, test := range map[string]struct {
		limits   []int64
		expected pb.Status
	}{"steady": {nil, pb.Status_STATUS_SUCCEEDED}, "ramp": {[]int64{1990, 1980, 1970, 1960, 1950}, pb.Status_STATUS_REJECTED}} {
		t.Run(name, func(t *testing.T) {
			s := newBusyShard(t)
			for index, powerWatts := range test.limits {
				s.advance(second)
				if s.publish("p0-c0", powerWatts); index == 1 {
					s.submit("urgent", 400, 5*second, 7*second)
				}
			}
			if test.limits == nil {
				s.submit("urgent", 400, 5*second, 7*second)
			}
			s.advance(10 * second)
			s.expectStatus("urgent", test.expected)
		})
	}
}

func TestIdlePlannerFindsTheOnlyCellThatCanYield(t *testing.T) {
	for yieldingIndex := range 8 {
		s := newTestShard(t, 1, idleProbeCount)
		for index := range idleProbeCount {
			timeout := int64(minute + 300)
			if index == yieldingIndex {
				timeout = hour
			}
			s.submit(fmt.Sprint("job", index), 1800, minute, timeout, onCell(fmt.Sprint("p0-c", index)))
		}
		s.advance(10 * second)
		s.submit("urgent", 400, 10*second, 20*second)

		s.advance(20 * second)

		s.expectStatus("urgent", pb.Status_STATUS_SUCCEEDED)
	}
}

func TestIdlePlannerPostponesJobsForASmallTask(t *testing.T) {
	s := newBusyShard(t)
	s.submit("small", 10, 5*second, 8*second)
	s.advance(8 * second)
	s.expectStatus("small", pb.Status_STATUS_SUCCEEDED)
}
