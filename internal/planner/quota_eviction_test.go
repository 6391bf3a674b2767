package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

func TestTaskTakesTheQuotaAndTheMemoryOfOneJob(t *testing.T) {
	for mode, option := range map[string]specOption{"automatic": asCrashSafeProgram, "stop signal": withGracePeriod(3 * second)} {
		for name, c := range map[string]struct {
			jobDuration, timeout int64
			priority             specOption
			completesSave        bool
		}{
			"critical":                 {hour, 40 * second, asCritical, true},
			"critical, save stalls":    {hour, 40 * second, asCritical, false},
			"short slack, save stalls": {hour, 9 * second, asCritical, false},
			"overrun":                  {2 * second, 40 * second, func(*pb.Spec) {}, true},
			"overrun, save stalls":     {2 * second, 40 * second, func(*pb.Spec) {}, false},
		} {
			t.Run(mode+"/"+name, func(t *testing.T) {
				s := newTestShard(t, 3, 1).enableStops()
				s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1000 * watt})
				s.submit("job", 800, c.jobDuration, 2*hour, mayOverrun, option, asBatch, withMemory(cellMemory), onPlatform("p0"))
				s.advanceEndless("job", 5*second)

				s.submit("waiter", 800, 5*second, c.timeout, c.priority, withMemory(cellMemory), onPlatform("p0"))

				s.awaitSave("job", 15*second)
				if job := s.tasks["job"]; job.Spec.StopGracePeriod > 0 {
					expectEqual(t, "power for the stop signal", s.sumPower("job"), 800)
				}
				if c.completesSave {
					s.handOff("job", 5*second)
				}
				s.advanceEndless("job", 35*second)
				s.expectStatus("waiter", pb.Status_STATUS_SUCCEEDED)
			})
		}
	}
}

// awaitSave advances until the task requestID, which never exits, begins to save its state, and fails after timeout.
func (s *testShard) awaitSave(requestID string, timeout int64) {
	s.Helper()
	for end := s.now + timeout; s.now < end && s.tasks[requestID].Move == nil; {
		s.advanceEndless(requestID, 50)
	}
	s.expectSave(requestID)
}

func TestCriticalTaskLeavesTheQuotaToAJobWhoseExitItAwaits(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1000 * watt})
	s.submit("job", 800, 30*second, hour, asProgram, asBatch, withMemory(cellMemory), onPlatform("p0"))

	s.submit("critical", 800, 5*second, 2*minute, asCritical, withMemory(cellMemory), onPlatform("p0"))

	s.advance(31 * second)
	s.expectStatus("job", pb.Status_STATUS_SUCCEEDED)
	s.expectStatus("critical", pb.Status_STATUS_STARTED)
}

func TestOverrunHasPowerThroughoutItsQuotaSave(t *testing.T) {
	s := newShardWithOverrun(t, 5*second, asBatch, withMemory(cellMemory), withGracePeriod(10*second), withSmallState)
	s.submit("waiter", 800, 5*second, 90*second, asCritical, withMemory(cellMemory), onPlatform("p0"))
	s.expectSave("job")

	s.advanceEndless("job", 7*second)

	if job := s.tasks["job"]; job.Status != pb.Status_STATUS_STARTED || lifecycle.GetReservationEnd(job) <= s.now {
		t.Errorf("the job has status=%v and reservation=%v at now=%d, expected power for its grace period of 10 s", job.Status, job.Reservation, s.now)
	}
}
