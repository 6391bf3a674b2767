package shard

import (
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestCancellationReachesThreeAttachedCells(t *testing.T) {
	f, agent := newLeader(t, 5)
	expectCopies := func(requestID string, expectedCount int) {
		f.submit(makeSubmit("a", requestID))
		f.settle()
		f.submit(makeCancel("a", requestID))
		f.settle()
		holders := map[string]bool{}
		for _, update := range agent.takeUpdates() {
			if len(update.Notices) == 1 {
				holders[update.Cell] = true
			}
		}
		if len(holders) != expectedCount {
			t.Errorf("the notice of %q reached %v, expected %d cells", requestID, holders, expectedCount)
		}
	}
	expectCopies("first", 3)

	// This registration closes the session of all five cells.
	agent = &testAgent{}
	f.HandleSessionRequest(f.OpenSession(agent), &agentpb.SessionRequest{Registrations: []*ledgerpb.Registration{makeRegistration(1), makeRegistration(3)}})
	f.settle()
	expectCopies("second", 2)
}

func TestNewLeaderSendsTheLastNoticesOfItsPredecessor(t *testing.T) {
	leader, follower := newFollower(t), newFollower(t)
	follower.changeLeader(false)
	leader.log.onPropose = func(data []byte) { follower.deliverEvent(follower.makeEntry(leader.log.term, slices.Clone(data))) }
	leader.leadCells(3)
	for _, requestID := range []string{"early", "late"} {
		leader.log.now += 2 * sendTimeout
		for _, command := range []*ledgerpb.Command{makeSubmit("a", requestID), makeCancel("a", requestID)} {
			leader.submit(command)
			leader.settle()
		}
	}
	follower.log.now = leader.log.now
	follower.changeLeader(true)

	for index, expectedCount := range []int{1, 1, 1, 0} {
		agent := &testAgent{}
		follower.HandleSessionRequest(follower.OpenSession(agent), &agentpb.SessionRequest{Registrations: []*ledgerpb.Registration{makeRegistration(index)}})
		follower.settle()
		if notices := agent.takeUpdates()[0].Notices; len(notices) != expectedCount {
			t.Errorf("cell %d got the notices %v, expected %d", index, notices, expectedCount)
		}
	}
}
