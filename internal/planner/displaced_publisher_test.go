package planner

import (
	"testing"
)

func TestDisplacedPublisherTakesItsCellBackUntilAnOperatorFreesIt(t *testing.T) {
	s := newTestShard(t, 1, 1)
	publishAs := func(publisher string, incarnation uint64, validity int64, expectedHolder string) {
		t.Helper()
		publication := s.newPublication("p0-c0", 2000)
		publication.Telemetry.Publisher, publication.Telemetry.PublisherIncarnation, publication.Telemetry.ValidUntil = publisher, incarnation, s.now+validity
		s.tryCommand(newPublishCommand(publication))
		expectEqual(t, "publisher", s.state.Cell("p0-c0").Record.Telemetry.Publisher, expectedHolder)
		s.advance(second + handoverDelay)
	}
	publishAs("first", 10, second, "first")
	publishAs("second", 20, second, "second")
	publishAs("third", 30, hour, "third")
	publishAs("second", 20, hour, "second")
	publishAs("third", 40, hour, "second")
	publishAs("first", 10, 0, "second")
	publishAs("first", 10, hour, "first")
	publishAs("second", 40, hour, "first")
	publishAs("third", 30, hour, "first")

	publishAs(OperatorPublisher, 50, second, OperatorPublisher)
	publishAs("third", 30, hour, "third")
	publishAs("first", 60, hour, "third")
}
