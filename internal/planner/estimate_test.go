package planner

import (
	"fmt"
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func (s *testShard) explain(requestID string) *pb.Decision {
	return s.execute(&pb.Command{Kind: &pb.Command_Explain{Explain: newKey(requestID)}}).Task.Decision
}

func TestEstimatedWindowsHoldAndMatchExplanations(t *testing.T) {
	for name, test := range map[string]struct {
		quota   *pb.Quota
		options []specOption
	}{
		"fleet":    {},
		"platform": {options: []specOption{onPlatform("p1")}},
		"batch":    {options: []specOption{asBatch}},
		"quota":    {quota: &pb.Quota{Tenant: "default", RunningPower: 1200 * watt}},
	} {
		t.Run(name, func(t *testing.T) {
			const taskCount = 400
			s := newTestShard(t, 2, 1)
			if test.quota != nil {
				s.setQuota(test.quota)
			}
			s.submitMany("task", taskCount, 300, 4*second, hour, test.options...)
			began, waits := s.now, map[string]int64{}
			for index := 100; index < taskCount; index += 23 {
				requestID := fmt.Sprint("task", index)
				decision := s.tasks[requestID].Decision
				waits[requestID] = decision.WindowStart - began
				if explained := s.explain(requestID).WindowStart - began; max(explained-waits[requestID], waits[requestID]-explained) > explained/10 {
					t.Errorf("explained wait of %s = %d, expected that of its deferral, %d", requestID, explained, waits[requestID])
				}
			}

			s.advance(8 * minute)
			for requestID, wait := range waits {
				if actual := s.tasks[requestID].StartedAt - began; max(actual-wait, wait-actual) > wait/4 {
					t.Errorf("wait of %s = %d, expected within a quarter of the estimate %d", requestID, actual, wait)
				}
			}
		})
	}
}

func TestFirstDecisionWarnsOfLikelyRejection(t *testing.T) {
	const taskCount = 300
	s := newTestShard(t, 1, 2)
	isWarned := map[string]bool{}
	for index := range taskCount {
		requestID := fmt.Sprint("task", index)
		isWarned[requestID] = s.submit(requestID, 300, 10*second, 2*minute).Decision.WindowUnlikely
	}
	expectEqual(t, "explanation of the last task is unlikely", s.explain(fmt.Sprint("task", taskCount-1)).WindowUnlikely, true)

	s.advance(2 * minute)
	wrongCount, rejectedCount := 0, 0
	for requestID, task := range s.tasks {
		isRejected := task.Status == pb.Status_STATUS_REJECTED
		if isRejected {
			rejectedCount++
		}
		if isRejected != isWarned[requestID] {
			wrongCount++
		}
	}
	if rejectedCount < taskCount/2 || wrongCount > taskCount/20 {
		t.Errorf("%d tasks were rejected and %d first decisions were wrong, expected at least half and at most a twentieth of %d", rejectedCount, wrongCount, taskCount)
	}
}

func TestBatchTaskIsWarnedUnderStandardOverloadAndRunsAfterIt(t *testing.T) {
	s := newTestShard(t, 1, 1)
	for index := range 120 {
		s.submitMany(fmt.Sprint("tenant", index%40, "/", index, "-"), 3, 100, 10*second, minute)
		s.advance(second)
		if index == 60 {
			expectEqual(t, "unlikely", s.submit("during", 100, 10*second, 55*second, asBatch).Decision.WindowUnlikely, true)
			s.submit("after", 100, 10*second, 3*minute, asBatch)
		}
	}
	s.advance(2 * minute)
	s.expectStatus("during", pb.Status_STATUS_REJECTED)
	s.expectStatus("after", pb.Status_STATUS_SUCCEEDED)
}

func TestSmallTenantsArrayRunsAheadOfBatchWorkAndFloods(t *testing.T) {
	for name, option := range map[string]specOption{"batch": asBatch, "standard": func(*pb.Spec) {}} {
		t.Run(name, func(t *testing.T) {
			const arraySize = 77
			s := newTestShard(t, 2, 4)
			for tenant := range 16 {
				s.submitMany(fmt.Sprint("large", tenant, "/"), 300, 100, int64(3+tenant%8)*second, 80*second, option)
			}
			s.submitMany("small/", arraySize, 50, 10*second, 90*second)

			s.advance(90 * second)
			for index := range arraySize {
				s.expectStatus(fmt.Sprint("small/", index), pb.Status_STATUS_SUCCEEDED)
			}
		})
	}
}

func TestBatchTasksLeaveSmallPiecesToAStandardTaskUntilItLeaves(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("first", 1500, minute, minute+second)
	s.submit("standard", 1800, minute, 90*second)
	s.submit("batch", 100, 10*second, hour, asBatch)
	s.expectStatus("batch", pb.Status_STATUS_PENDING)

	s.cancel("standard")
	s.advance(maxVisitDelay)
	expectEqual(t, "batch task has started", s.tasks["batch"].StartedAt != 0, true)
}

func TestBatchTasksThatWouldExpireOvertakeStandardTasksWithTime(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("first", 1800, 10*second, 11*second)
	s.submitMany("standard", 100, 300, 10*second, hour)
	s.submitMany("batch", 12, 300, 10*second, 90*second, asBatch)

	s.advance(4 * minute)
	for requestID := range s.tasks {
		s.expectStatus(requestID, pb.Status_STATUS_SUCCEEDED)
	}
}
