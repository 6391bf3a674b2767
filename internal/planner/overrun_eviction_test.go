package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
)

func TestBookingWithoutSlackEvictsAnOverrunningJob(t *testing.T) {
	for delay := int64(5 * second); delay < 40*second; delay += 700 {
		t.Run(fmt.Sprint("delay=", delay), func(t *testing.T) {
			s := newTestShard(t, 3, 1)
			s.submit("job", 100, 3*second, hour, mayOverrun, asBatch, withMemory(cellMemory), onPlatform("p0"))
			start := s.now + delay
			s.submit("booking", 100, minute, delay+minute+1500, asCritical, withMemory(cellMemory), onPlatform("p0"), startingAt(start))
			s.expectReservedWindow("booking", true)

			s.advanceEndless("job", delay+100)

			s.expectStatus("booking", pb.Status_STATUS_STARTED)
			s.expectStatus("job", pb.Status_STATUS_PENDING)
		})
	}
}

func TestOverrunningJobSavesBeforeABookingWithoutSlack(t *testing.T) {
	for name, option := range map[string]specOption{"automatic": asCrashSafeProgram, "stop signal": withGracePeriod(3 * second)} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 3, 1)
			s.submit("job", 100, 3*second, hour, mayOverrun, option, asBatch, withMemory(cellMemory), onPlatform("p0"))
			s.submit("booking", 100, minute, 2*minute+1500, withMemory(cellMemory), onPlatform("p0"), startingAt(s.now+minute))
			s.advanceEndless("job", 50*second)
			s.expectFirstInstanceRunning("job")

			s.awaitSave("job", 6*second)
		})
	}
}

func TestOverrunningJobSavesForATaskThatNeedsItsMemory(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 100, 3*second, hour, mayOverrun, asCrashSafeProgram, asBatch, withMemory(cellMemory), onPlatform("p0"))
	s.advanceEndless("job", minute)

	s.submit("waiter", 100, minute, 20*second+minute+1500, withMemory(cellMemory), onPlatform("p0"))

	s.awaitSave("job", second)
	s.advanceEndless("job", 20*second)
	s.expectStatus("waiter", pb.Status_STATUS_STARTED)
}

func TestBookingEvictsOnlyOverrunningJobsWhoseMemoryItNeeds(t *testing.T) {
	for name, c := range map[string]struct {
		largeDuration int64
		bookingStatus pb.Status
	}{
		"large job exits late": {10 * second, pb.Status_STATUS_PENDING},
		"large job overruns":   {3 * second, pb.Status_STATUS_STARTED},
	} {
		for delay := int64(3 * second); delay < 20*second; delay += 1700 {
			t.Run(fmt.Sprint(name, "/delay=", delay), func(t *testing.T) {
				s := newTestShard(t, 3, 1)
				s.hasManualExits = true
				advanceWithoutExits := func(duration int64) {
					for end := s.now + duration; s.now < end; s.advance(50) {
						for _, requestID := range []string{"small", "large"} {
							if task := s.tasks[requestID]; task != nil && ledger.IsStarted(task) && lifecycle.ComputeRemainingWork(s.now, task) <= 0 {
								s.execute(s.newProgressCommand(task, ledger.EstimateWorkDone(task, s.now)))
							}
						}
					}
				}
				s.submit("small", 20, second, hour, mayOverrun, withMemory(cellMemory/32), onPlatform("p0"))
				advanceWithoutExits(delay)
				s.submit("large", 20, c.largeDuration, hour, mayOverrun, withMemory(cellMemory*6/10), onPlatform("p0"))
				s.submit("booking", 20, minute, 10*second+minute+2*second, withMemory(cellMemory*6/10), onPlatform("p0"), startingAt(s.now+10*second))
				s.expectReservedWindow("booking", true)

				advanceWithoutExits(10*second + 700)

				s.expectFirstInstanceRunning("small")
				expectEqual(t, "small job has a scheduled eviction", ledger.HasScheduledEviction(s.tasks["small"]), false)
				s.expectStatus("booking", c.bookingStatus)
			})
		}
	}
}

func TestOverrunThatSavedEarlyForAnEvictionRunsBeforeItSavesAgain(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 100, 3*second, hour, mayOverrun, withGracePeriod(20*second), asBatch, withMemory(cellMemory), onPlatform("p0"))
	start := s.now + minute
	s.submit("booking", 100, minute, 2*minute+1500, withMemory(cellMemory), onPlatform("p0"), startingAt(start))

	saveCount := 0
	for s.now < start {
		s.advanceEndless("job", 200)
		if job := s.tasks["job"]; job.Move != nil {
			s.handOff("job", ledger.EstimateWorkDone(job, s.now)/job.Spec.Power)
			saveCount++
		}
	}

	s.expectStatus("booking", pb.Status_STATUS_STARTED)
	if savedTime := s.tasks["job"].WorkDone / (100 * watt); saveCount > 6 || savedTime < 58*second {
		t.Errorf("the job has saved %d ms of work in %d saves, expected at least 58 s in at most 6", savedTime, saveCount)
	}
}

// checkSaveTime advances to the job's save, and returns an error if it begins less than the grace period before evictionTime.
func (s *testShard) checkSaveTime(requestID string, evictionTime int64) error {
	for s.now < evictionTime && s.tasks[requestID].Move == nil {
		s.advanceEndless(requestID, 50)
	}
	if gracePeriod := s.tasks[requestID].Spec.StopGracePeriod; evictionTime-s.now < gracePeriod {
		return fmt.Errorf("the save began %d ms before the eviction, expected at least stop_grace_period=%d ms", evictionTime-s.now, gracePeriod)
	}
	return nil
}

func TestResumedOverrunGetsItsSaveTimeBeforeABooking(t *testing.T) {
	checkSaveTime := func(isSuspended bool) error {
		s := newShardWithOverrun(t, 0, withGracePeriod(12*second), withMemory(cellMemory), withSmallState)
		start := s.now + minute
		s.submit("other/booking", 100, 5*second, minute+6500, withMemory(cellMemory), onPlatform("p0"), startingAt(start))
		s.advanceEndless("job", 26*second)
		if isSuspended {
			s.submit("short", 800, 16*second, hour, onPlatform("p1"))
		}
		s.advanceEndless("job", 18*second)
		expectEqual(t, "power of the job", s.sumPower("job"), 800)

		return s.checkSaveTime("job", start)
	}

	require.NoError(t, checkSaveTime(false))
	require.NoError(t, checkSaveTime(true))
}

func TestOverrunSavesBeforeABookingAfterAnySuspension(t *testing.T) {
	t.Parallel()
	for name, suspend := range map[string]func(s *testShard, duration int64){
		"quota": func(s *testShard, duration int64) {
			s.submit("short", 800, duration, hour, onPlatform("p1"))
			s.advanceEndless("job", duration)
		},
		"cut": func(s *testShard, duration int64) {
			s.publish("p0-c0", 300)
			s.advanceEndless("job", duration)
			s.publish("p0-c0", 2000)
		},
	} {
		for _, hasBacklog := range []bool{false, true} {
			for duration := int64(4 * second); duration <= 28*second; duration += 2 * second {
				t.Run(fmt.Sprint(name, "/has_backlog=", hasBacklog, "/duration=", duration), func(t *testing.T) {
					s := newShardWithOverrun(t, 0, withGracePeriod(12*second), withMemory(cellMemory), withSmallState)
					start := s.now + minute
					s.submit("other/booking", 100, 5*second, minute+6500, withMemory(cellMemory), onPlatform("p0"), startingAt(start))
					if hasBacklog {
						s.submit("other/waiter", 1900, 10*minute, 3*hour, asBatch, withMemory(cellMemory), onPlatform("p0"), startingAt(start-20*second))
					}
					s.advanceEndless("job", 26*second)
					suspend(s, duration)
					for s.now < start && s.sumPower("job") == 0 {
						s.advanceEndless("job", 50)
					}

					s.awaitSave("job", max(lifecycle.MinOverrunStep+100, start-15*second-s.now))

					expectEqual(t, "power of the saving job", s.sumPower("job"), 800)
					if end := lifecycle.GetReservationEnd(s.tasks["job"]); end < min(start, s.now+12*second) {
						t.Errorf("the reservation ends %d ms after the signal, expected the grace period or the time until the booking", end-s.now)
					}
					if s.tasks["job"].Move.StartedAt+12*second+preemption.CaptureTime > start {
						start += 900 // The job never ends its save, so the booking gives it up to two thirds of its slack.
					}
					s.advanceEndless("job", start+100-s.now)
					s.expectStatus("other/booking", pb.Status_STATUS_STARTED)
				})
			}
		}
	}
}

func TestOverrunDoesNotYieldToABookingAfterItsDeadline(t *testing.T) {
	for _, isSuspended := range []bool{false, true} {
		for _, gap := range []int64{0, 2 * second} {
			t.Run(fmt.Sprint("is_suspended=", isSuspended, "/gap=", gap), func(t *testing.T) {
				s := newShardWithOverrun(t, 0, withGracePeriod(12*second), withMemory(cellMemory), withSmallState,
					func(spec *pb.Spec) { spec.Deadline += minute - gap - hour })
				start := s.now + minute
				expectEqual(t, "deadline of the job", s.tasks["job"].Spec.Deadline, start-gap)
				s.submit("other/booking", 100, 5*second, minute+6500, withMemory(cellMemory), onPlatform("p0"), startingAt(start))
				s.advanceEndless("job", 26*second)
				if isSuspended {
					s.submit("short", 800, 14*second, hour, onPlatform("p1"))
				}

				s.advanceEndless("job", start-gap-second-s.now)

				s.expectFirstInstanceRunning("job")
				expectEqual(t, "job has a scheduled eviction", ledger.HasScheduledEviction(s.tasks["job"]), false)
				s.advanceEndless("job", start+100-s.now)
				s.expectStatus("other/booking", pb.Status_STATUS_STARTED)
			})
		}
	}
}

func TestOverrunGetsItsSaveTimeAfterItsDeadlineIsExtendedBeyondABooking(t *testing.T) {
	checkSaveTime := func(updateDelay int64) error {
		s := newShardWithOverrun(t, 0, withGracePeriod(12*second), withMemory(cellMemory), withSmallState,
			func(spec *pb.Spec) { spec.Deadline += 58*second - hour })
		start := s.now + minute
		s.submit("other/booking", 100, 5*second, minute+6500, withMemory(cellMemory), onPlatform("p0"), startingAt(start))
		s.advanceEndless("job", updateDelay)

		s.execute(newUpdateCommand("job", &pb.Amendment{Deadline: start + hour}))

		expectEqual(t, "deadline of the job", s.tasks["job"].Spec.Deadline, start+hour)
		return s.checkSaveTime("job", start)
	}

	require.NoError(t, checkSaveTime(0))
	require.NoError(t, checkSaveTime(44*second))
}

func TestWindowWaitsForTheSaveOfAJobThatBeginsToOverrunIntoIt(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 100, minute, hour, mayOverrun, withGracePeriod(3*second), withMemory(cellMemory), onPlatform("p0"))
	s.submit("next", 100, minute, hour, withMemory(cellMemory), onPlatform("p0"))

	s.awaitSave("job", minute+2*second)

	expectEqual(t, "time with power after the signal", lifecycle.GetReservationEnd(s.tasks["job"])-s.tasks["job"].Move.StartedAt, 3*second+preemption.CaptureTime)
	s.handOff("job", minute+second)
	s.expectFirstInstanceRunning("next")
}

func TestTaskWithSlackWaitsUntilASuspendedLeaseCanSave(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 1000, second, hour, mayOverrun, withGracePeriod(3*second), withMemory(cellMemory), onPlatform("p0"))
	s.advanceEndless("job", 20*second)
	s.publish("p0-c0", 600)
	s.submit("next", 100, minute, hour, withMemory(cellMemory), onPlatform("p0"))
	s.advanceEndless("job", 30*second)

	s.publish("p0-c0", 2000)

	s.awaitSave("job", minute)
	s.expectFirstInstanceRunning("job")
}
