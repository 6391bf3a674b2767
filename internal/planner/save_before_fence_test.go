package planner

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
)

func TestPreemptionForPowerLeavesASaveTimeIfSuspensionIsForbidden(t *testing.T) {
	for timeout, expectedDelay := range map[int64]int64{hour: preemption.CaptureTime, 7 * second: 1_900, 9 * second: 3_800} {
		s := newTestShard(t, 3, 1)
		s.submit("job", 1000, 2*hour, 24*hour, asCrashSafeProgram, asBatch, withoutSuspension, onPlatform("p0"))
		s.advance(5 * second)
		start := s.submit("critical", 1000, 3*second, timeout, asCritical, onPlatform("p0")).Decision.WindowStart
		expectEqual(t, "delay of the critical task", start-s.now, expectedDelay)
		s.expectSave("job")
	}
}

func TestOverrunningJobSavesBeforeItYieldsIfSuspensionIsForbidden(t *testing.T) {
	for name, c := range map[string]struct {
		option       specOption
		bookingDelay int64
	}{
		"stop signal":                {withGracePeriod(3 * second), 0},
		"stop signal, later booking": {withGracePeriod(3 * second), 50 * second},
		"automatic":                  {asCrashSafeProgram, 22 * second},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 3, 1)
			spec := s.submit("job", 1000, 20*second, 24*hour, mayOverrun, withoutSuspension, onPlatform("p0"), c.option).Spec
			start := s.submit("next", 1000, 3*second, hour, onPlatform("p0"), startingAt(s.now+c.bookingDelay)).Decision.WindowStart
			for s.now <= start && s.tasks["job"].Move == nil {
				s.advanceEndless("job", 50)
			}
			s.expectSave("job")
			if job := s.tasks["job"]; job.Move.StartedAt < job.StartedAt+spec.Duration || lifecycle.GetReservationEnd(job)-job.Move.StartedAt < spec.StopGracePeriod {
				t.Errorf("job = %v, expected a move after its duration, and power for its grace period", job)
			}
			s.advance(start + 100 - s.now)
			s.expectStatus("next", pb.Status_STATUS_STARTED)
		})
	}
}

func TestGracePeriodAfterTheDurationExcludesNoTask(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.publish("p0-c0", 2000, s.newStep(30*second, 500))
	s.submit("job", 1000, 20*second, hour, mayOverrun, withoutSuspension, onPlatform("p0"), withGracePeriod(minute))
	s.expectFirstInstanceRunning("job")
	expectEqual(t, "reserved time", lifecycle.GetReservationEnd(s.tasks["job"])-s.now, 30*second)
}

// The harness fails on any transaction that the ledger refuses.
func TestRandomCommandsKeepStopReservesWithinCapacity(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random, s := rand.New(rand.NewPCG(seed, 2)), newTestShard(t, 2, 2)
			for step := range 200 {
				command := s.drawCommand(random, step)
				if spec := command.GetSubmit().GetSpec(); spec != nil {
					spec.MemoryBytes = random.Int64N(cellMemory / 2)
					if random.IntN(2) == 0 {
						asCrashSafeProgram(spec)
						spec.MayOverrun, spec.ForbidSuspension, spec.MaxDuration = true, true, spec.Duration
						if random.IntN(2) == 0 {
							withGracePeriod(second + random.Int64N(5*second))(spec)
						}
					}
				}
				s.tryCommand(command)
				s.hasManualExits = step/40%2 == 1
				s.advance(random.Int64N(600))
				for _, task := range s.state.Tasks() {
					if ledger.IsStarted(task) && task.Spec.MayOverrun && lifecycle.ComputeRemainingWork(s.now, task) == 0 {
						s.tryCommand(s.newProgressCommand(task, ledger.EstimateWorkDone(task, s.now)))
					}
				}
				s.settle()
				s.checkTimelines()
			}
		})
	}
}

// checkGracePeriodBeforeBooking extends a job with a max_duration until a booking after bookingDelay makes it move.
// It returns an error unless the job then has power for its grace period.
func (s *testShard) checkGracePeriodBeforeBooking(bookingDelay int64) error {
	s.Helper()
	const gracePeriod = 30 * second
	job := s.submit("job", 1500, 20*second, hour, asProgram, withoutSuspension, withGracePeriod(gracePeriod), func(spec *pb.Spec) { spec.MaxDuration = 10 * minute })
	s.submit("booking", 1500, hour, hour+3*minute, asCritical, onPlatform(s.state.Cell(job.Cell).Record.Platform), startingAt(s.now+bookingDelay))
	for end := s.now + bookingDelay; s.now < end && s.tasks["job"].Move == nil; {
		s.advanceEndless("job", 50)
	}
	expectEqual(s, "move", s.describeMove("job"), savingMove)
	job = s.tasks["job"]
	if poweredTime := lifecycle.GetReservationEnd(job) - job.Move.StartedAt; poweredTime < gracePeriod {
		return fmt.Errorf("the job has power for %d ms of its move, expected stop_grace_period=%d", poweredTime, gracePeriod)
	}
	return nil
}

func TestJobWithAMaxDurationHasPowerForItsGracePeriodIfNoExtensionFits(t *testing.T) {
	for name, bookingDelay := range map[string]int64{"first extension": 52 * second, "later extension": 170 * second} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, newTestShard(t, 3, 1).checkGracePeriodBeforeBooking(bookingDelay))
		})
	}
}
