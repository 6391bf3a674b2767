package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestNeededByFollowsTheExtendedDeadlinesOfConsumers(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("a", 100, minute, 10*hour, dependingOn())
	s.submit("b", 100, minute, 10*hour, dependingOn("a"))
	s.submit("c", 100, minute, hour, dependingOn("b"))
	s.submit("d", 100, minute, 2*hour, dependingOn("b"))
	s.settle()
	neededBy := s.tasks["a"].NeededBy
	for index, requestID := range []string{"c", "d"} {
		s.execute(newUpdateCommand(requestID, &pb.Amendment{Deadline: s.now + 3*hour}))
		s.settle()
		expectEqual(t, "needed_by", s.tasks["a"].NeededBy, neededBy+int64(index+1)*hour)
	}
}

func TestUnrelatedShortJobDelaysNoProducer(t *testing.T) {
	s := newTestShard(t, 1, 1)
	unrelated := s.submit("unrelated", 100, 10*minute, hour, mayOverrun)
	s.execute(newExitCommand(unrelated, &pb.ExitReport{WorkDone: 100 * watt * 10}))
	s.expectStatus("unrelated", pb.Status_STATUS_SUCCEEDED)
	s.submit("tile", 1000, 10*second, 70*second, dependingOn())

	mosaic := s.submit("mosaic", 1000, 30*second, 70*second, mayOverrun, dependingOn("tile"))
	s.advance(second)

	s.expectStatus("tile", pb.Status_STATUS_STARTED)
	if lead := mosaic.Spec.Deadline - s.tasks["tile"].NeededBy; lead < mosaic.Spec.Duration {
		t.Errorf("needed_by is %d ms before the deadline, expected at least %d", lead, mosaic.Spec.Duration)
	}
}

func TestCutPostponesNoProducerPastNeededBy(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("other/unrelated", 800, 30*second, 52*second)
	s.submit("tile", 800, 20*second, 55*second, dependingOn())
	s.submit("mosaic", 100, 20*second, 55*second, dependingOn("tile"))
	s.advance(3 * second)
	expectEqual(t, "power before the cut", s.sumPower(""), 1600)

	s.publish("p0-c0", 1100)
	s.advance(minute)

	s.expectStatus("mosaic", pb.Status_STATUS_SUCCEEDED)
}
