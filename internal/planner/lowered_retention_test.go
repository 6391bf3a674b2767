package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestLoweredRetentionDeletesAResultWithItsTask(t *testing.T) {
	s := newTestShard(t, 2, 2)
	task := s.submit("job", 100, minute, hour, asProgramWithState(1_000))
	s.execute(newResultCommand(task, 0, s.state.Object(task.Id).Replicas))

	s.setPolicy(&pb.Policy{ObjectRetention: 2 * second, TaskRetention: 5 * second})

	s.advance(4 * second)
	expectEqual(t, "the result of the retained task exists", s.state.Object(task.Id) != nil, true)
	s.advance(2 * second)
	expectEqual(t, "object", s.state.Object(task.Id), nil)
}
