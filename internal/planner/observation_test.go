package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/telemetry"
)

func TestObservedCutHoldsDuringAForecastRamp(t *testing.T) {
	for name, ramp := range map[string]struct{ stepDuration, stepWatts int64 }{
		"falling each second": {second, -5}, "falling every 10 s": {10 * second, -5}, "rising each second": {second, 5},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 1, 1)
			var forecast []*pb.LimitStep
			for index := range int64(40) {
				forecast = append(forecast, s.newStep(index*ramp.stepDuration, 1800+index*ramp.stepWatts))
			}
			s.publish("p0-c0", 1800, forecast...)
			s.submitMany("task", 5, 200, 10*minute, hour)
			s.advance(second + 200)

			for index := range 250 {
				if index%10 == 0 {
					s.publish("p0-c0", 600, forecast...)
				}
				if power := s.sumPower("task"); power > 400 {
					t.Fatalf("%d ms after the cut: reserved power = %d W, expected at most 400", index*100, power)
				}
				s.advance(100)
			}
		})
	}
}

func TestLaterRiseRemainsAfterAnObservedCut(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.publish("p0-c0", 600, s.newStep(0, 1800), s.newStep(minute, 1300), s.newStep(2*minute, 2000))

	budget := &s.state.Cell("p0-c0").Timeline
	expectEqual(t, "limits after the fall and after the rise",
		[2]int64{budget.At(s.now + minute).Limit.Power, budget.At(s.now + 2*minute + ledger.RiseDelay).Limit.Power}, [2]int64{400 * watt, 1800 * watt})
}

func TestElectionsDelayTheWithdrawalOfARiseByLessThanThePromise(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.publish("p0-c0", 400, s.newStep(10*second, 2000))
	s.submit("task", 1000, minute, hour)
	s.advance(10 * second)
	s.expectReservedWindow("task", true)

	for range 3 {
		s.advance(1500)
		s.planner.BecomeLeader(s.now)
	}

	expectEqual(t, "power 4.5 s after the rise", s.sumPower("task"), 0)
}

func TestElectionsDoNotPostponeStalenessForever(t *testing.T) {
	s := newTestShard(t, 1, 1)
	publication := s.newPublication("p0-c0", 2000)
	publication.Telemetry.ValidUntil = s.now + 10*second
	s.execute(newPublishCommand(publication))

	for range 4 {
		s.advance(4 * second)
		s.planner.BecomeLeader(s.now)
	}

	expectEqual(t, "TelemetryStale", s.state.Cell("p0-c0").Record.TelemetryStale, true)
}

func TestLowObservationOnlyPostponesAnImminentRise(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.publish("p0-c0", 1299, s.newStep(-second, 1300), s.newStep(2*second, 2000), s.newStep(hour, 1300))

	budget, end := &s.state.Cell("p0-c0").Timeline, s.now+telemetry.LimitPromiseTime+ledger.RiseDelay
	expectEqual(t, "limits before and at the end of the postponement",
		[2]int64{budget.At(end - 1).Limit.Power, budget.At(end).Limit.Power}, [2]int64{1099 * watt, 1800 * watt})
}

func TestLowReadingDoesNotDropAnImminentRise(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.publish("p0-c0", 1299, s.newStep(-hour, 1300), s.newStep(second, 2000))

	expectEqual(t, "limit at the rise", s.state.Cell("p0-c0").Timeline.At(s.now+second+ledger.RiseDelay).Limit.Power, 1800*watt)
}
