package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/planner/telemetry"
)

func TestForecastCutThatIsPublishedDuringAClockErrorSurvivesTheCorrection(t *testing.T) {
	s := newTestShard(t, 1, 1)
	trueTime, cut, rise := s.now, s.newStep(10*second, 1300), s.newStep(minute, 2000)
	s.advance(hour)
	s.publish("p0-c0", 2000, cut, rise)

	record := rewindCell(s.now, trueTime, s.state.Cell("p0-c0").Record)

	if limit := telemetry.FindLimit(record.Limits, cut.Start); limit.Power > cut.Power {
		t.Errorf("the limit at the cut is %d mW, expected at most %d", limit.Power, cut.Power)
	}
}
