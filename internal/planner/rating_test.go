package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/telemetry"
)

func TestUnratedOrOutlyingCellDoesNotChangeWhichTasksAreLarge(t *testing.T) {
	s := newTestShard(t, 1, 3)
	expected := s.planner.fleet.getLargeSizeClass()

	s.register("p0-unrated", &pb.Agent{DiskId: 1, BootId: 1})
	expectEqual(t, "size class with an unrated cell", s.planner.fleet.getLargeSizeClass(), expected)
	s.publish("p0-outlier", 50_000)
	expectEqual(t, "size class with an outlier", s.planner.fleet.getLargeSizeClass(), expected)
}

func TestUnratedCellDelaysARejectionForABoundedTime(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.register("p0-unrated", &pb.Agent{DiskId: 1, BootId: 1})
	s.submit("early", 5000, minute, hour)
	s.expectStatus("early", pb.Status_STATUS_PENDING)

	s.advance(telemetry.RatingTimeout)
	s.submit("late", 5000, minute, hour)

	s.expectDecision("early", rejected, "EXCEEDS_CELL_CAPACITY")
	expectEqual(t, "available power", s.expectDecision("late", rejected, "EXCEEDS_CELL_CAPACITY").Available, 1800*watt)
}

func TestOmittedRatingIsTheHighestPublishedLimit(t *testing.T) {
	s := newTestShard(t, 0, 0)
	for _, powerWatts := range []int64{2000, 1300} {
		publication := s.newPublication("p0-c0", powerWatts)
		publication.Telemetry.RatedPower, publication.Telemetry.RatedHeat = 0, 0
		s.execute(newPublishCommand(publication))
	}

	s.submit("possible", 1800, minute, hour)
	s.submit("impossible", 1801, minute, hour)

	s.expectStatus("possible", pb.Status_STATUS_PENDING)
	s.expectDecision("impossible", rejected, "EXCEEDS_CELL_CAPACITY")
}
