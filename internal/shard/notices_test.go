package shard

import (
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
