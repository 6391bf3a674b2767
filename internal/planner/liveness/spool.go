package liveness

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// RecordSpool commits what the cell's agent has found in its spool.
func (m *Monitor) RecordSpool(now int64, cellName string, spool *ledgerpb.Spool) *ledgerpb.Result {
	return m.updateAgent(now, cellName, func(agent *ledgerpb.Agent) { agent.Spool = spool })
}

// requestSpoolCount makes record, a new one, await a count of its spool that follows the present.
func requestSpoolCount(record *ledgerpb.Cell) {
	if spool := record.Agent.GetSpool(); spool.GetFollowsDrain() {
		record.Agent = ledger.CopyMessage(record.Agent)
		record.Agent.Spool = &ledgerpb.Spool{FileCount: spool.FileCount}
	}
}
