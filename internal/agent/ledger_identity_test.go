package agent

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestAgentKeepsItsFirstLedgerIDOnEachShard(t *testing.T) {
	var identities ledgerIdentities
	for _, step := range []struct {
		shard                uint32
		ledgerID, expectedID int64
	}{{0, 5, 5}, {0, 9, 5}, {1, 7, 7}} {
		identities.observeUpdate("p0", step.shard, &agentpb.ScheduleUpdate{LedgerId: step.ledgerID, Record: &ledgerpb.Cell{}}, 10)
		if id := identities.getIdentity("p0").LedgerId; id != step.expectedID {
			t.Errorf("after %+v: ledger_id = %d", step, id)
		}
	}
}
