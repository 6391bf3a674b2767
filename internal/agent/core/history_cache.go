package core

import (
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// historyCache holds the parts of an inventory that are not on the disk: what the schedules have shown, and a backup may lack.
type historyCache struct {
	// notices is in order of arrival. Its elements are never overwritten.
	notices        []*ledgerpb.TaskNotice
	record         *ledgerpb.Cell
	shardCellCount uint32
}

func (h *historyCache) addUpdate(update *agentpb.ScheduleUpdate) {
	h.notices = append(h.notices, update.Notices...)
	h.notices = h.notices[max(0, len(h.notices)-ledger.MaxNoticesPerCell):]
	if record := update.Record; record != nil &&
		(record.Reconciliation == ledgerpb.Reconciliation_RECONCILIATION_NONE || ledger.ComparePublications(record.Telemetry, h.record.GetTelemetry()) > 0) {
		h.record = record
	}
}

// RecordShardCellCount notes the number of cells that the present session's leader has told last.
func (c *Cell) RecordShardCellCount(count uint32) {
	if c.isSynchronized && (!c.isReconciling() || count > c.history.shardCellCount) {
		c.history.shardCellCount = count
	}
}
