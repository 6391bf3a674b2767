package planner

import "testing"

func TestCellThatWasRetiredWithExpiredTelemetryStaysRetired(t *testing.T) {
	s := newTestShard(t, 1, 1)
	publication := s.newPublication("p0-c1", 2000)
	publication.Telemetry.ValidUntil = s.now + second
	s.execute(newPublishCommand(publication))
	s.advance(minute)
	expectEqual(t, "refusal", s.planner.liveness.RetireCell(s.now, "p0-c1").Message, "")
	s.collectChanges()

	s.publish("p0-c1", 2000)

	expectEqual(t, "the cell exists", s.state.Cell("p0-c1") != nil, false)
}
