package planner

import (
	"fmt"
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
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
			for elapsed := int64(0); elapsed < 4*limitPromiseTime; elapsed += sampleInterval {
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
				limit := findLimit(s.state.Cell("p0-c0").Record.Limits, s.now).Power / watt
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
		expectEqual(t, "limit after the rise", findLimit(s.state.Cell("p0-c0").Record.Limits, s.now+max(delay, limitPromiseTime)).Power, 2000*watt)
	}
}
