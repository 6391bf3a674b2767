package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/telemetry"
)

func (s *testShard) expectLimit(time, expectedWatts int64) {
	s.Helper()
	expectEqual(s, "power limit", telemetry.FindLimit(s.state.Cell("p0-c0").Record.Limits, time).Power, expectedWatts*watt)
}

func TestEntryWithAWrongPlatformOnlyLowersTheLimitsOfItsPublisher(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.publishAs("own", 2000, hour, 2000)
	validUntil := s.state.Cell("p0-c0").Record.Telemetry.ValidUntil
	s.submit("job", 1000, hour, 5*hour)
	for _, step := range []struct {
		publisher                 string
		powerWatts, expectedWatts int64
	}{{"other", 300, 2000}, {"own", 600, 600}, {"own", 2000, 600}} {
		publication := s.newPublication("p0-c0", step.powerWatts)
		publication.Platform, publication.Telemetry.Publisher, publication.Telemetry.ValidUntil = "p1", step.publisher, s.now+hour

		expectEqual(t, "refusal", s.tryCommand(newPublishCommand(publication)).Refusal, pb.Refusal_REFUSAL_WRONG_PLATFORM)
		s.expectLimit(s.now, step.expectedWatts)
	}
	expectEqual(t, "reserved power", s.sumPower("job"), 0)
	expectEqual(t, "validity", s.state.Cell("p0-c0").Record.Telemetry.ValidUntil, validUntil)
	s.publishAs("own", 2000, hour, 2000)
}

func TestOmittedSafetyShareKeepsThePreviousOne(t *testing.T) {
	s := newTestShard(t, 1, 1)
	for _, step := range []struct{ powerWatts, safetyWatts, expectedWatts int64 }{{2000, 300, 300}, {2000, 0, 300}, {0, 0, 300}, {2000, 0, 300}, {2000, 100, 100}} {
		publication := s.newPublication("p0-c0", step.powerWatts)
		publication.Telemetry.SafetyPower, publication.Telemetry.SafetyHeat = step.safetyWatts*watt, step.safetyWatts*watt

		s.execute(newPublishCommand(publication))

		telemetry := s.state.Cell("p0-c0").Record.Telemetry
		expectEqual(t, "safety power", telemetry.SafetyPower, step.expectedWatts*watt)
		expectEqual(t, "safety heat", telemetry.SafetyHeat, step.expectedWatts*watt)
	}
}

// An unforecast ramp lowers the end of an eclipse with each publication, so that rise is too high whenever it starts.
func TestRiseThatWasJustLoweredWaitsForAnObservation(t *testing.T) {
	s := newTestShard(t, 1, 1)
	riseTime := s.now + 3*second
	s.publish("p0-c0", 1300, &pb.LimitStep{Start: s.now - minute, Power: 1300 * watt, Heat: 1900 * watt}, s.newStep(3*second, 2000))
	s.expectLimit(riseTime, 2000)

	s.publish("p0-c0", 1300, s.newStep(3*second, 1990))
	s.expectLimit(riseTime, 1300)
	s.expectLimit(s.now+telemetry.LimitPromiseTime, 1990)

	s.advance(3 * second)
	s.publish("p0-c0", 1970)
	s.expectLimit(riseTime, 1970)
}

// A ramp begins after the last publication before the rise, which therefore reaches only 1,800 W.
func TestReservationsFitARiseThatARampHasJustLowered(t *testing.T) {
	const trueUsableWatts = 1600
	s := newTestShard(t, 1, 1)
	s.publish("p0-c0", 1300, s.newStep(second, 2000))
	s.submit("job", 1650, minute, hour, withoutSuspension)

	for end := s.now + telemetry.LimitPromiseTime; s.now < end; s.advance(50) {
		if power := s.sumPower("job"); power > trueUsableWatts {
			t.Fatalf("%d W are reserved, expected at most %d W", power, trueUsableWatts)
		}
	}
}

func TestPublicationIsDueAMinuteBeforeItsFirstCut(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.publishAs("own", 2000, hour, 2000)
	validUntil := s.state.Cell("p0-c0").Record.Telemetry.ValidUntil
	degraded := s.newPublication("p0-c0", 2000, s.newStep(10*minute, 500))
	degraded.Telemetry.Degraded = true
	for name, test := range map[string]struct {
		publication *pb.Publication
		expected    int64
	}{
		"no cut":                  {s.newPublication("p0-c0", 2000), s.now},
		"present cut":             {s.newPublication("p0-c0", 1900, s.newStep(10*minute, 500)), s.now},
		"imminent cut":            {s.newPublication("p0-c0", 2000, s.newStep(30*second, 500)), s.now},
		"distant cut":             {s.newPublication("p0-c0", 2000, s.newStep(minute, 2000), s.newStep(10*minute, 500)), s.now + 9*minute},
		"cut beyond the validity": {s.newPublication("p0-c0", 2000, s.newStep(2*hour, 500)), validUntil - minute},
		"degraded cell":           {degraded, s.now},
	} {
		dueTime, _ := s.planner.FindPublicationDueTime(s.now, test.publication)
		expectEqual(t, name, dueTime, test.expected)
	}
}
