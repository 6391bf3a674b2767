package planner

import (
	"slices"
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// listHolders returns the replicas of the task's object besides its own cell.
func (s *testShard) listHolders(requestID string) (cells []string) {
	task := s.tasks[requestID]
	for _, replica := range s.state.Object(task.Id).Replicas {
		if replica.Cell != task.Cell {
			cells = append(cells, replica.Cell)
		}
	}
	return cells
}

func TestResultCopiesGoToThePlatformOfAPinnedConsumer(t *testing.T) {
	s := newTestShard(t, 8, 4)
	producers := listRequestIDs("producer", 6)
	s.submit("first", 100, second, hour, dependingOn())
	for _, requestID := range producers {
		s.submit(requestID, 100, 10*second, hour, dependingOn("first"), asProgramWithState(1<<20), onCell("p0-c0"))
	}
	s.submit("consumer", 100, 10*second, hour, dependingOn(producers...), onPlatform("p5"))
	s.advance(2 * second)
	for _, requestID := range producers {
		s.expectStatus(requestID, pb.Status_STATUS_STARTED)
		if holders := s.listHolders(requestID); !slices.Equal(holders, s.listHolders(producers[0])) || s.state.Cell(holders[0]).Record.Platform != "p5" {
			t.Errorf("holders of %s = %v, expected those of %s, on p5", requestID, holders, producers[0])
		}
	}
}
