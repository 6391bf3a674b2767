package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

func TestClaimOfAnotherShardWaitsForASave(t *testing.T) {
	for name, endWait := range map[string]func(*testShard){
		"save":      func(s *testShard) { s.handOff("job", 4*second) },
		"slack":     func(s *testShard) { s.reclaimShare(500, second) },
		"save time": func(s *testShard) { s.advance(15 * second); s.reclaimShare(500, hour) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newShardWithQuotaHolder(t)
			for range 2 {
				s.reclaimShare(500, hour)
				s.expectSave("job")
				s.advance(second)
			}
			endWait(s)
			s.advance(second)
			s.expectStatus("job", pb.Status_STATUS_PENDING)
		})
	}
}

func TestSavedJobStaysStoppedWhileACriticalTaskWaitsForOtherSaves(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1000 * watt})
	s.submitMany("job", 3, 300, 10*minute, hour, asProgram, withoutSuspension, withGracePeriod(10*second))
	s.advance(4 * second)
	s.submit("critical", 1000, 3*second, hour, asCritical)
	for _, requestID := range listRequestIDs("job", 3) {
		s.advance(2 * second)
		s.handOff(requestID, 4*second)
		s.expectStatus(requestID, pb.Status_STATUS_PENDING)
	}
	s.expectStatus("critical", pb.Status_STATUS_STARTED)
	s.advance(5 * second)
	expectEqual(t, "power of the jobs", s.sumPower("job"), 900)
}

func TestWindowAfterAQuotaSaveMeetsTheDeadline(t *testing.T) {
	s := newShardWithQuotaHolder(t)
	if task := s.submit("critical", 1000, 3*second, 9*second, asCritical); task.Decision.Outcome != deferred || task.Decision.WindowEnd > task.Spec.Deadline {
		t.Errorf("decision = %v, expected a deferral that ends by deadline=%d", task.Decision, task.Spec.Deadline)
	}
}

func TestCriticalTaskWaitsForTheUnusedQuotaOfOtherShards(t *testing.T) {
	for name, test := range map[string]struct {
		endWait       func(*testShard)
		expectedWatts int64
	}{
		"larger share": {func(s *testShard) { s.setPowerShare(900) }, 400},
		"full quota":   {func(s *testShard) { s.reclaimShare(200, hour); s.advance(second / 2) }, 0},
		"timeout":      {func(s *testShard) { s.advance(2 * second) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 1, 1)
			s.setPowerShare(700)
			s.submit("job", 400, 10*minute, hour, withoutSuspension)
			s.submit("critical", 500, minute, hour, asCritical)
			s.advance(second)
			s.expectFirstInstanceRunning("job")

			test.endWait(s)

			s.expectStatus("critical", pb.Status_STATUS_STARTED)
			expectEqual(t, "power of the job", s.sumPower("job"), test.expectedWatts)
		})
	}
}

func TestNextStageYieldsFreedQuotaToAHigherPriority(t *testing.T) {
	for _, hasCell := range []bool{true, false} {
		s := newTestShard(t, 2, 1)
		s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 500 * watt})
		s.submit("stage0", 400, 2*second, hour, asBatch, onPlatform("p0"), dependingOn())
		s.submit("stage1", 400, 2*second, hour, asBatch, onPlatform("p0"), dependingOn("stage0"))
		s.submit("standard", 400, 2*second, minute, onPlatform("p1"))
		expected := "standard"
		if !hasCell {
			s.execute(&pb.Command{Kind: &pb.Command_CordonCell{CordonCell: "p1-c0"}})
			expected = "stage1"
		}
		s.advance(3 * second)
		s.expectStatus(expected, pb.Status_STATUS_STARTED)
	}
}

func TestExtensionWithoutEnergyQuotaStopsAJobThatForbidsSuspension(t *testing.T) {
	for _, gracePeriod := range []int64{0, 5 * second} {
		t.Run(fmt.Sprint(gracePeriod), func(t *testing.T) {
			s := newTestShard(t, 3, 1)
			s.submit("job", 1000, 2*second, hour, asProgram, withoutSuspension, withGracePeriod(gracePeriod), func(spec *pb.Spec) { spec.MaxDuration = minute })
			s.submit("other", 100, 20*second, hour)
			s.setQuota(&pb.Quota{Tenant: "default", ReservedWork: 2000 * watt * second})
			for ledger.IsAccepting(s.tasks["job"].Decision.Outcome) && s.tasks["job"].Move == nil && ledger.IsStarted(s.tasks["other"]) {
				s.advanceEndless("job", 50)
			}
			if gracePeriod > 0 {
				s.expectSave("job")
				expectEqual(t, "grace period", lifecycle.GetGracePeriod(s.now+gracePeriod-100, s.tasks["job"]), gracePeriod)
				s.handOff("job", 3*second)
			}
			s.expectStatus("job", pb.Status_STATUS_PENDING)
			s.cancel("other")
			s.advance(100)
			s.expectStatus("job", pb.Status_STATUS_STARTED)
		})
	}
}
