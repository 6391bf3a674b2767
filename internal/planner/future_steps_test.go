package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestObservedCutHoldsIfTheForecastHasOnlyFutureSteps(t *testing.T) {
	const observedWatts, usableWatts, sampleInterval = 600, 400, 100
	s := newTestShard(t, 1, 1)
	s.submitMany("task", 5, 200, 10*minute, hour, withMinPower(50))

	var violation error
	for elapsed := int64(0); elapsed < 3*limitPromiseTime; elapsed += sampleInterval {
		switch elapsed % second {
		case 0:
			var forecast []*pb.LimitStep
			for index := range int64(40) {
				forecast = append(forecast, s.newStep(second/2+index*second, 1800-5*(elapsed/second+index)))
			}
			s.publish("p0-c0", observedWatts, forecast...)
		case 700: // The first step has begun, and the next publication is not yet due.
			s.submit(fmt.Sprint("task-at-", elapsed), 200, 10*minute, hour, withMinPower(50))
		}
		if power := s.sumPower("task"); elapsed > limitPromiseTime && power > usableWatts {
			violation = fmt.Errorf("%d ms after the cut: reserved power = %d W, expected at most %d", elapsed, power, usableWatts)
		}
		s.advance(sampleInterval)
	}
	require.ExpectedFailure(t, "future-steps-lift-observed-cut", violation)
}
