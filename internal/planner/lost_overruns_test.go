package planner

import (
	"fmt"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// advanceOverruns is advance for a shard whose jobs exit after runTime in one instance, whatever their durations.
func (s *testShard) advanceOverruns(runTime, duration int64) {
	s.hasManualExits = true
	for end := s.now + duration; s.now < end; s.advance(50) {
		for _, task := range s.state.Tasks() {
			switch workDone := ledger.EstimateWorkDone(task, s.now); {
			case !ledger.IsStarted(task):
			case ledger.IsStopping(task):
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
	t.Parallel()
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
						if task.Status != pb.Status_STATUS_SUCCEEDED || task.Epoch > 7 {
							t.Errorf("%s has status=%v and epoch=%d, expected a success after at most one stop for each doubling of its run time", requestID, task.Status, task.Epoch)
						}
					}
				})
			}
		}
	}
}

func TestFailedAttemptInAnOverrunIsNoLostOverrun(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 800, second, hour, mayOverrun, withoutSuspension, withThreeAttempts)
	s.advanceEndless("job", 5*second)

	s.execute(newExitCommand(s.tasks["job"], &pb.ExitReport{ExitCode: 1}))

	expectEqual(t, "failed_attempts", s.tasks["job"].FailedAttempts, 1)
	expectEqual(t, "has an estimated duration", s.tasks["job"].EstimatedDuration != 0, false)
}

// loseOverrun makes "job", which may not be suspended, lose its overrun of 5 s on p0 to "batch", which has no slack and outlasts the job's deadline.
func (s *testShard) loseOverrun() {
	s.Helper()
	s.submit("job", 1000, 2*second, 2*minute, mayOverrun, withoutSuspension, func(spec *pb.Spec) { spec.Platforms = []string{"p0", "p1"} })
	s.advanceEndless("job", 5*second)
	s.submit("batch", 1000, 10*minute, 10*minute+second, asBatch, withoutSuspension, onPlatform("p0"))
	s.advance(second)
	s.expectFirstInstanceRunning("batch")
	expectEqual(s, "estimated_duration", s.tasks["job"].EstimatedDuration, 10*second)
}

func TestUpdateThatSetsMaxDurationClearsALostOverrun(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.loseOverrun()
	s.execute(newUpdateCommand("job", &pb.Amendment{Deadline: s.now + 3*minute}))
	expectEqual(t, "has an estimated duration after a new deadline", s.tasks["job"].EstimatedDuration != 0, true)

	s.execute(newUpdateCommand("job", &pb.Amendment{MaxDuration: 20 * second}))
	expectEqual(t, "estimated_duration", s.tasks["job"].EstimatedDuration, 0)
	s.cancel("batch")
	s.advanceEndless("batch", 30*second)

	s.expectStatus("job", pb.Status_STATUS_SUCCEEDED)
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

// newShardWithBlockedLostOverrun is loseOverrun for a job of priority, whose other cell runs "filler" without slack.
func newShardWithBlockedLostOverrun(t *testing.T, priority umbrav1.Priority) *testShard {
	s := newTestShard(t, 2, 1)
	s.submit("filler", 1000, 10*minute, 10*minute+second, asBatch, onPlatform("p1"))
	s.loseOverrun()
	s.execute(newUpdateCommand("job", &pb.Amendment{Priority: priority}))
	return s
}

func TestJobThatLostItsOverrunDoesNotRepeatAPostponement(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("job", 1000, 2*second, 2*minute, mayOverrun, withoutSuspension)
	s.advanceEndless("job", 5*second)
	s.submit("filler", 1000, 10*minute, hour, asBatch)

	s.advanceEndless("job", 2*minute)

	var violation error
	if epoch := s.tasks["job"].Epoch; epoch > 10 {
		violation = fmt.Errorf("the job has epoch=%d, expected at most 5 instances", epoch)
	}
	require.NoError(t, violation)
}

func TestCriticalJobThatLostItsOverrunEvictsOnAnotherCell(t *testing.T) {
	s := newShardWithBlockedLostOverrun(t, umbrav1.Priority_PRIORITY_CRITICAL)

	s.advanceEndless("batch", 2*minute)

	var violation error
	if status := s.tasks["job"].Status; status != pb.Status_STATUS_SUCCEEDED {
		violation = fmt.Errorf("the job has status=%v, expected it to drop a batch job and succeed", status)
	}
	require.NoError(t, violation)
}

func TestJobThatLostItsOverrunLeavesItsQuotaToALeaseUntilItsWindow(t *testing.T) {
	s := newTestShard(t, 2, 1)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1500 * watt})
	s.submit("job", 1000, 2*second, hour, mayOverrun, withoutSuspension, asCritical, onPlatform("p0"))
	s.advanceEndless("job", 5*second)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 2000 * watt})
	s.submit("lessee", 1000, 2*second, hour, mayOverrun, withoutSuspension, asBatch, onPlatform("p1"))
	s.advanceEndless("lessee", 5*second)
	s.submit("other/blocker", 1000, minute, minute+second, withoutSuspension, onPlatform("p0"))
	s.advance(second)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1500 * watt})
	s.expectReservedWindow("job", true)

	s.advanceEndless("lessee", 55*second)
	s.expectFirstInstanceRunning("lessee")

	s.advanceEndless("lessee", minute)
	s.expectStatus("job", pb.Status_STATUS_SUCCEEDED)
}

func TestLeaseEndsAtTheFirstGapOfItsRequestedProfile(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("job", 1500, second, hour, mayOverrun)
	s.advanceEndless("job", 5*second)
	window := s.submit("window", 1500, 10*second, hour, startingAt(s.now+minute)).Reservation[0]
	task := lifecycle.CopyTask(s.tasks["job"])
	load := lifecycle.GetLoad(task.Spec)
	lifecycle.ReplaceProfile(s.now, task, []timeline.Grant{{Start: s.now, End: window.Start, Load: load}, {Start: window.End, End: window.End + second, Load: load}})

	require.NoError(t, s.planner.committer.CommitTasks(s.now, task))

	expectEqual(t, "end of the lease", lifecycle.GetReservationEnd(task), window.Start)
}

func TestLeaseTakesNothingOfTheCriticalShare(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("overrun", 100, second, hour, asCritical, mayOverrun, withMemory(cellMemory))
	s.advanceEndless("overrun", 5*second)
	s.submit("other/standard", 1700, 10*minute, 10*minute+5*second)

	s.submit("critical", 1700, 10*second, 20*second, asCritical)

	s.expectStatus("critical", pb.Status_STATUS_STARTED)
}
