package planner

import (
	"fmt"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// advanceOverruns is advance for a shard whose jobs exit after runTime in one instance, whatever their durations.
func (s *testShard) advanceOverruns(runTime, duration int64) {
	s.hasManualExits = true
	for end := s.now + duration; s.now < end; s.advance(50) {
		for _, task := range s.state.Tasks() {
			switch workDone := ledger.EstimateWorkDone(task, s.now); {
			case !ledger.IsStarted(task):
			case task.PendingStop != nil:
				s.execute(newAnswerCommand(task, false))
			case workDone >= task.Spec.Power*runTime:
				s.execute(newExitCommand(task, &pb.ExitReport{WorkDone: workDone}))
			case lifecycle.ComputeRemainingWork(s.now, task) == 0:
				s.execute(s.newProgressCommand(task, workDone))
			}
		}
	}
}

func TestJobsThatLoseTheirOverrunsFinishInSequence(t *testing.T) {
	for name, c := range map[string]struct {
		platformCount int
		quota         *pb.Quota
		option        specOption
	}{
		"power":        {1, &pb.Quota{}, withoutSuspension},
		"memory":       {1, &pb.Quota{}, withMemory(cellMemory)},
		"power quota":  {3, &pb.Quota{RunningPower: 1500 * watt}, withoutSuspension},
		"energy quota": {3, &pb.Quota{ReservedWork: 1800 * watt * second}, withoutSuspension},
	} {
		for priorityName, priority := range map[string]specOption{"batch": asBatch, "standard": func(*pb.Spec) {}, "critical": asCritical} {
			for _, jobCount := range []int{2, 3} {
				t.Run(fmt.Sprint(name, "/", priorityName, "/job_count=", jobCount), func(t *testing.T) {
					s := newTestShard(t, c.platformCount, 1).enableStops()
					c.quota.Tenant = "default"
					s.setQuota(ledger.CopyMessage(c.quota))
					s.submitMany("job", jobCount, 1000, second, 2*minute, mayOverrun, c.option, priority)

					s.advanceOverruns(12*second, 2*minute)

					for requestID, task := range s.tasks {
						if task.Status != pb.Status_STATUS_SUCCEEDED || int(task.Epoch) >= 2*jobCount {
							t.Errorf("%s has status=%v and epoch=%d, expected a success after at most one stop for each other job", requestID, task.Status, task.Epoch)
						}
					}
				})
			}
		}
	}
}

func TestJobThatLostItsOverrunWaitsForQuotaWithoutAPriority(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1000 * watt})
	s.submit("job", 800, second, hour, mayOverrun, withoutSuspension)
	s.advanceEndless("job", 5*second)

	s.submit("waiter", 800, minute, hour)

	if waiters := s.reportQuota().Waiters; len(waiters) != 1 || waiters[0].Priority != 0 {
		t.Errorf("waiters = %v, expected one without a priority", waiters)
	}
}

func TestFailedAttemptInAnOverrunIsNoLostOverrun(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 800, second, hour, mayOverrun, withoutSuspension, withThreeAttempts)
	s.advanceEndless("job", 5*second)

	s.execute(newExitCommand(s.tasks["job"], &pb.ExitReport{ExitCode: 1}))

	expectEqual(t, "failed_attempts", s.tasks["job"].FailedAttempts, 1)
	expectEqual(t, "has_lost_overrun", s.tasks["job"].HasLostOverrun, false)
}

// loseOverrun makes "job" lose its overrun on p0 to "batch", which then overruns there. Neither may be suspended.
func (s *testShard) loseOverrun() {
	s.Helper()
	s.submit("job", 1000, 2*second, 2*minute, mayOverrun, withoutSuspension, func(spec *pb.Spec) { spec.Platforms = []string{"p0", "p1"} })
	s.advanceEndless("job", 5*second)
	s.submit("batch", 1000, 2*second, hour, asBatch, mayOverrun, withoutSuspension, onPlatform("p0"))
	s.advance(second)
	s.execute(s.newProgressCommand(s.tasks["batch"], 4*second*1000*watt))
	s.advanceEndless("batch", 4*second)
	s.expectFirstInstanceRunning("batch")
	expectEqual(s, "has_lost_overrun", s.tasks["job"].HasLostOverrun, true)
}

func TestUpdateThatSetsMaxDurationClearsALostOverrun(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.loseOverrun()
	s.execute(newUpdateCommand("job", &pb.Amendment{Deadline: s.now + 3*minute}))
	expectEqual(t, "has_lost_overrun after a new deadline", s.tasks["job"].HasLostOverrun, true)

	s.execute(newUpdateCommand("job", &pb.Amendment{MaxDuration: 20 * second}))
	s.advanceEndless("batch", 30*second)

	s.expectStatus("job", pb.Status_STATUS_SUCCEEDED)
}

func TestJobThatLostItsOverrunReservesAWindowOnAnotherCell(t *testing.T) {
	s := newTestShard(t, 2, 1)
	s.submit("blocker", 1000, 30*second, 31*second, asCritical, withoutSuspension, onPlatform("p1"))
	s.loseOverrun()

	s.expectReservedWindow("job", true)
	expectEqual(t, "cell", s.tasks["job"].Cell, "p1-c0")
	s.submit("later", 1000, 10*minute, hour, withoutSuspension, onPlatform("p1"))
	s.advanceEndless("batch", 40*second)

	s.expectStatus("job", pb.Status_STATUS_SUCCEEDED)
	s.expectFirstInstanceRunning("batch")
}

func TestJobThatLostItsOverrunPreemptsOnAnotherCell(t *testing.T) {
	s := newTestShard(t, 2, 1)
	s.submit("filler", 1000, 10*minute, hour, asBatch, onPlatform("p1"))
	s.loseOverrun()

	s.advanceEndless("batch", 2*minute)

	s.expectStatus("job", pb.Status_STATUS_SUCCEEDED)
	s.expectFirstInstanceRunning("batch")
	s.expectFirstInstanceRunning("filler")
}

func TestJobThatLostItsOverrunEvictsNothingInItsLastWindow(t *testing.T) {
	for _, priority := range []umbrav1.Priority{umbrav1.Priority_PRIORITY_STANDARD, umbrav1.Priority_PRIORITY_CRITICAL} {
		t.Run(priority.String(), func(t *testing.T) {
			s := newShardWithBlockedLostOverrun(t, priority)

			s.advanceEndless("batch", 2*minute)

			s.expectStatus("job", pb.Status_STATUS_REJECTED)
			s.expectFirstInstanceRunning("batch")
			s.expectFirstInstanceRunning("filler")
		})
	}
}

// newShardWithBlockedLostOverrun is loseOverrun for a job of priority, whose other cell runs "filler" without slack.
func newShardWithBlockedLostOverrun(t *testing.T, priority umbrav1.Priority) *testShard {
	s := newTestShard(t, 2, 1)
	s.submit("filler", 1000, 10*minute, 10*minute+second, asBatch, onPlatform("p1"))
	s.loseOverrun()
	s.execute(newUpdateCommand("job", &pb.Amendment{Priority: priority}))
	return s
}

func TestJobThatLostItsOverrunStopsNoJobWhoseOverrunBegins(t *testing.T) {
	for _, firstReportDelay := range []int64{0, 2500} {
		t.Run(fmt.Sprint("first_report_delay=", firstReportDelay), func(t *testing.T) {
			s := newTestShard(t, 1, 1)
			s.submit("job", 1000, 2*second, 2*minute, mayOverrun, withoutSuspension)
			s.advanceEndless("job", 5*second)
			s.submit("batch", 1000, 2*second, hour, asBatch, mayOverrun, withoutSuspension)
			expectEqual(t, "has_lost_overrun", s.tasks["job"].HasLostOverrun, true)

			s.advance(firstReportDelay)
			s.advanceEndless("batch", 5*second)

			s.expectFirstInstanceRunning("batch")
			expectEqual(t, "epoch of the job", s.tasks["job"].Epoch, 2)
			s.cancel("batch")
			s.advance(100)
			s.expectStatus("job", pb.Status_STATUS_STARTED)
		})
	}
}

func TestCriticalJobThatLostItsOverrunStopsNoOverrunForQuota(t *testing.T) {
	s := newTestShard(t, 2, 1)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 2500 * watt})
	s.submit("blocker", 1000, minute, minute+second, asCritical, withoutSuspension, onPlatform("p1"))
	s.loseOverrun()

	s.execute(newUpdateCommand("job", &pb.Amendment{Priority: umbrav1.Priority_PRIORITY_CRITICAL}))
	s.advanceEndless("batch", 10*second)

	var violation error
	if batch := s.tasks["batch"]; batch.Status != pb.Status_STATUS_STARTED || batch.Epoch != 1 {
		violation = fmt.Errorf("the batch job is %s in epoch %d, expected its first instance", batch.Status, batch.Epoch)
	}
	require.ExpectedFailure(t, "lost-overrun-takes-quota-of-overrun", violation)
	s.advanceEndless("batch", minute)
	s.expectStatus("job", pb.Status_STATUS_SUCCEEDED)
}
