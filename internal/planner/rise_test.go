package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/estimates"
)

func TestForecastRiseBindsOnlyIfItIsObservedInTime(t *testing.T) {
	for name, test := range map[string]struct {
		// publish runs 500 ms after the rise has begun by the ledger's clock.
		publish       func(s *testShard, rise *pb.LimitStep)
		expectedPower int64
	}{
		"observed":                  {func(s *testShard, _ *pb.LimitStep) { s.publish("p0-c0", 2000) }, 1600},
		"silent publisher":          {func(*testShard, *pb.LimitStep) {}, 800},
		"publisher with late clock": {func(s *testShard, rise *pb.LimitStep) { s.publish("p0-c0", 1000, rise) }, 800},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 1, 1)
			rise := s.newStep(10*second, 2000)
			s.publish("p0-c0", 1000, rise)
			s.submitMany("task", 2, 800, minute, hour)
			s.advance(10*second + 500)
			expectEqual(t, "power at the rise", s.sumPower("task"), 800)

			test.publish(s, rise)

			for end := s.now + 2*riseTimeout; s.now < end; {
				s.advance(50)
				expectEqual(t, "power after the rise", s.sumPower("task"), test.expectedPower)
			}
			s.publish("p0-c0", 2000)
			s.advance(estimates.RestoreDelay)
			expectEqual(t, "power after an observation", s.sumPower("task"), 1600)
		})
	}
}

func TestRiseAfterAForecastFallNeedsAnObservation(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.publish("p0-c0", 2000, s.newStep(5*second, 1000), s.newStep(10*second, 2000), s.newStep(minute, 600))

	s.advance(10*second + riseTimeout)

	budget := &s.state.Cell("p0-c0").Timeline
	expectEqual(t, "limits now and after the next fall", [2]int64{budget.At(s.now).Limit.Power, budget.At(s.now + minute).Limit.Power}, [2]int64{800 * watt, 400 * watt})
}
