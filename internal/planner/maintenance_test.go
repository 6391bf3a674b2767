package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func (s *testShard) scheduleMaintenance(cell string, delay, duration int64) {
	window := &pb.MaintenanceWindow{Start: s.now + delay, End: s.now + delay + duration}
	s.execute(&pb.Command{Kind: &pb.Command_Maintenance{Maintenance: &pb.MaintenanceCommand{Cell: cell, Window: window}}})
}

func TestCordonedCellKeepsItsJobAndStartsNoOther(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("running", 100, 20*second, 600*second)
	s.execute(&pb.Command{Kind: &pb.Command_CordonCell{CordonCell: "p0-c0"}})
	s.submit("later", 100, 20*second, 600*second)
	s.advance(30 * second)
	s.expectStatus("running", pb.Status_STATUS_SUCCEEDED)
	s.expectStatus("later", pb.Status_STATUS_PENDING)

	s.execute(&pb.Command{Kind: &pb.Command_Drain{Drain: &pb.DrainCommand{Cell: "p0-c0"}}})
	s.advance(2 * second)
	s.expectStatus("later", pb.Status_STATUS_STARTED)
}

func TestNoReservationOverlapsAMaintenanceWindow(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("before", 100, 100*second, 900*second)
	s.scheduleMaintenance("p0-c0", 60*second, 30*second)
	s.scheduleMaintenance("p0-c0", 80*second, 40*second)
	s.submit("after", 100, 100*second, 900*second, withoutSuspension)

	windows := s.state.Cell("p0-c0").Record.MaintenanceWindows
	expectEqual(t, "window count", len(windows), 1)
	for _, task := range s.tasks {
		for _, segment := range task.Reservation {
			if segment.Power > 0 && segment.Start < windows[0].End && windows[0].Start < segment.End {
				t.Errorf("%s has %v during %v", task.RequestId, segment, windows[0])
			}
		}
	}
}

func TestCellDrainsAheadOfItsWindowAndReturnsAfterIt(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.scheduleMaintenance("p0-c0", 60*second, 30*second)
	for _, step := range []struct {
		delay      int64
		isDraining bool
	}{{45 * second, false}, {10 * second, true}, {30 * second, true}, {10 * second, false}} {
		s.advance(step.delay)
		expectEqual(t, "draining", s.state.Cell("p0-c0").Record.Draining, step.isDraining)
	}
	expectEqual(t, "status", s.submit("job", 100, second, 60*second).Status, pb.Status_STATUS_STARTED)
}

func TestEndOfAWindowKeepsAnOperatorsDrain(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.scheduleMaintenance("p0-c0", second, 5*second)
	s.execute(&pb.Command{Kind: &pb.Command_Drain{Drain: &pb.DrainCommand{Cell: "p0-c0", Draining: true}}})
	s.advance(10 * second)
	expectEqual(t, "draining", s.state.Cell("p0-c0").Record.Draining, true)
}
