package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/planner/telemetry"
)

// publishAs publishes p0-c0, expects a limit of expectedWatts, and advances beyond a validity of one second.
func (s *testShard) publishAs(publisher string, powerWatts, validity, expectedWatts int64) {
	s.Helper()
	publication := s.newPublication("p0-c0", powerWatts)
	publication.Telemetry.Publisher, publication.Telemetry.ValidUntil = publisher, s.now+validity
	s.tryCommand(newPublishCommand(publication))
	s.expectLimit(s.now, expectedWatts)
	s.advance(second + telemetry.HandoverDelay)
}

func TestReplacedPublisherNeitherLiftsNorLocksOutTheCutsOfItsSuccessor(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.publishAs("replaced", 2000, second, 2000)
	s.publishAs("replaced", 2000, second, 2000)
	s.publishAs("successor", 500, hour, 500)
	s.publishAs("replaced", 2000, hour, 500)
	s.publishAs("replaced", 1900, hour, 500)
	s.publishAs("successor", 400, hour, 400)
	s.publishAs("successor", 2000, hour, 1900)
	s.publishAs("stranger", 300, hour, 1900)
}

func TestEveryDisplacedPublisherCanCutItsCell(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.publishAs("first", 2000, second, 2000)
	s.publishAs("second", 2000, second, 2000)
	s.publishAs("third", 2000, 24*hour, 2000)
	s.advance(2 * hour)
	s.publishAs("first", 300, 0, 2000)
	s.publishAs("second", 600, hour, 600)
	s.publishAs("first", 500, hour, 500)
	s.publishAs("third", 2000, hour, 500)
	s.publishAs("first", 2000, hour, 600)
}

func TestLimitOfAWrongPublisherEndsWithItsValidityOrAnOperatorsPublication(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.publishAs("hardware", 2000, second, 2000)
	s.publishAs("wrong", 500, 20*second, 500)
	s.publishAs("hardware", 2000, hour, 500)
	s.publishAs("hardware", 2000, hour, 2000)

	s.publishAs("wrong", 500, 24*hour, 500)
	s.publishAs(telemetry.OperatorPublisher, 1800, second, 1800)
	s.publishAs("hardware", 2000, hour, 2000)
	s.publishAs("wrong", 500, hour, 2000)
}

func TestEstablishedPublisherKeepsItsCell(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.publishAs("original", 2000, second, 2000)
	s.publishAs("successor", 2000, 3*hour, 2000)
	s.advance(telemetry.FinalBindingDuration)
	s.publishAs("successor", 2000, hour, 2000)
	s.publishAs("original", 500, hour, 2000)
}

func TestReturningPublisherKeepsTheSafetyShareAndHealthOfItsSuccessor(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.publishAs("replaced", 2000, second, 2000)
	delayed, newest := s.newPublication("p0-c0", 2000), s.newPublication("p0-c0", 1500)
	delayed.Telemetry.Publisher, newest.Telemetry.Publisher = "successor", "successor"
	newest.Telemetry.SafetyPower, newest.Telemetry.Degraded = 700*watt, true
	s.execute(newPublishCommand(newest))

	s.publishAs("replaced", 2000, hour, 1500)
	s.execute(newPublishCommand(delayed))

	telemetry := s.state.Cell("p0-c0").Record.Telemetry
	s.expectLimit(s.now, 1500)
	expectEqual(t, "safety power", telemetry.SafetyPower, 700*watt)
	expectEqual(t, "degraded", telemetry.Degraded, true)
}
