package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestLateWindowIsPlannedAgainIfAnInstanceHasExtendedIntoIt(t *testing.T) {
	s, memory := newTestShard(t, 1, 1), withMemory(2*cellMemory/5)
	s.submit("delayed", 100, 14*second, hour, memory)
	s.submit("late", 100, 20*second, hour, memory, startingAt(s.now+10*second))
	s.submit("later", 100, 5*second, hour, memory, startingAt(s.now+15*second))
	s.advance(9 * second)
	s.execute(s.newProgressCommand(s.tasks["delayed"], 0))
	s.now += 2 * second // The shard has no leader.
	s.advance(minute)
	s.expectStatus("late", pb.Status_STATUS_SUCCEEDED)
}
