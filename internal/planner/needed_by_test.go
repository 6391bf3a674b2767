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
