package planner

import (
	"fmt"
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/telemetry"
)

func TestObservedCutHoldsIfTheForecastHasOnlyFutureSteps(t *testing.T) {
	const observedWatts, usableWatts, sampleInterval = 600, 400, 100
	for name, c := range map[string]struct{ stepDuration, wattsPerStep, shiftPerPublication int64 }{
		"falling ramp":                      {second, -5, 0},
		"rising ramp":                       {second, 5, 0},
		"long steps":                        {8 * second, -5, 0},
		"steps relative to the publication": {second, -5, 3},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 1, 1)
			s.submitMany("task", 5, 200, 10*minute, hour, withMinPower(50))
			for elapsed := int64(0); elapsed < 4*telemetry.LimitPromiseTime; elapsed += sampleInterval {
				switch elapsed % second {
				case 0:
					var forecast []*pb.LimitStep
					for index := range int64(40) {
						if delay := second/2 + index*c.stepDuration - elapsed; delay > 0 {
							forecast = append(forecast, s.newStep(delay+c.shiftPerPublication*elapsed/second, 1700+c.wattsPerStep*index))
						}
					}
					s.publish("p0-c0", observedWatts, forecast...)
				case 700: // A step has begun, and the next publication is not yet due.
					s.submit(fmt.Sprint("task-at-", elapsed), 200, 10*minute, hour, withMinPower(50))
				}
				limit := telemetry.FindLimit(s.state.Cell("p0-c0").Record.Limits, s.now).Power / watt
				if power := s.sumPower("task"); elapsed >= second && (power > usableWatts || limit > observedWatts) {
					t.Fatalf("%d ms after the cut: reserved power = %d W and limit = %d W, expected at most %d and %d", elapsed, power, limit, usableWatts, observedWatts)
				}
				s.advance(sampleInterval)
			}
		})
	}
}

func TestPostponedRiseRemainsInAForecastOfFutureSteps(t *testing.T) {
	for _, delay := range []int64{second, minute} {
		s := newTestShard(t, 1, 1)
		s.publish("p0-c0", 1300, s.newStep(second, 2000))
		s.advance(second)
		s.publish("p0-c0", 1300, s.newStep(delay, 2000))
		expectEqual(t, "limit after the rise", telemetry.FindLimit(s.state.Cell("p0-c0").Record.Limits, s.now+max(delay, telemetry.LimitPromiseTime)).Power, 2000*watt)
	}
}

func TestForecastFallDoesNotLiftACutAfterTheBegunStepWasOmitted(t *testing.T) {
	s := newTestShard(t, 1, 1)
	forecast := []*pb.LimitStep{s.newStep(minute, 1300), s.newStep(hour, 2000)}
	fallTime := forecast[0].Start
	for _, observedWatts := range []int64{2000, 2000, 600, 600} {
		if observedWatts < 1300 {
			// The server rounds up the start of a step that is above the observation.
			forecast = []*pb.LimitStep{s.newStep(fallTime+1-s.now, 1300), forecast[1]}
		}
		s.publish("p0-c0", observedWatts, forecast...)
		limits := s.state.Cell("p0-c0").Record.Limits
		expectEqual(t, "limit after the fall", telemetry.FindLimit(limits, forecast[0].Start).Power, min(observedWatts, 1300)*watt)
		expectEqual(t, "limit after the rise", telemetry.FindLimit(limits, forecast[1].Start).Power, 2000*watt)
		s.advance(second)
	}
}

func TestLowerObservationDoesNotPostponeAnImminentRise(t *testing.T) {
	s := newTestShard(t, 1, 1)
	rise := s.newStep(2*second, 2000)
	s.publish("p0-c0", 1300, rise)
	s.advance(second)
	s.publish("p0-c0", 1299, rise)
	expectEqual(t, "limit after the rise", telemetry.FindLimit(s.state.Cell("p0-c0").Record.Limits, rise.Start).Power, 2000*watt)
}

func TestCutOutlastsAStepThatBeginsWhileItsPublicationIsInTransit(t *testing.T) {
	s := newTestShard(t, 1, 1)
	forecast := []*pb.LimitStep{s.newStep(2*second, 1300), s.newStep(minute, 1200)}
	for _, observedWatts := range []int64{2000, 600, 600} {
		s.publish("p0-c0", observedWatts, forecast...)
		s.advance(second)
	}
	s.publish("p0-c0", 600, forecast[1])
	expectEqual(t, "limit after the second fall", telemetry.FindLimit(s.state.Cell("p0-c0").Record.Limits, forecast[1].Start).Power, 600*watt)
}
