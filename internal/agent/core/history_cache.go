package core

import (
	"bytes"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// historyCache holds the parts of an inventory that are not on the disk: what the schedules have shown, and a backup may lack.
type historyCache struct {
	// notices is in order of arrival. Its elements are never overwritten.
	notices            []*ledgerpb.TaskNotice
	record             *ledgerpb.Cell
	shardCellCount     uint32
	cellCountTime      int64
	discardedInstances []*ledgerpb.DiscardedInstance
	// acknowledgedContents has, by id, the Object.Content of the last schedule before a reconciliation. It is not exported.
	acknowledgedContents map[uint64]*ledgerpb.Content
	// dispatchedInstances has the cell's dispatches in that schedule. It is not exported either.
	dispatchedInstances []*ledgerpb.Instance
}

// cacheHistory precedes the application of update.
func (c *Cell) cacheHistory(update *agentpb.ScheduleUpdate) {
	h := &c.history
	if update.Record.GetReconciliation() != ledgerpb.Reconciliation_RECONCILIATION_NONE {
		h.discardedInstances = c.listDiscardedInstances()
		if !c.isReconciling() {
			h.acknowledgedContents, h.dispatchedInstances = map[uint64]*ledgerpb.Content{}, c.listDispatchedInstances()
			for _, o := range c.store.objects {
				h.acknowledgedContents[o.id] = o.record.GetContent()
			}
		}
	}
	h.notices = append(h.notices, h.listNewNotices(update)...)
	h.notices = h.notices[max(0, len(h.notices)-ledger.MaxNoticesPerCell):]
	if record := update.Record; record != nil &&
		(record.Reconciliation == ledgerpb.Reconciliation_RECONCILIATION_NONE || ledger.ComparePublications(record.Telemetry, h.record.GetTelemetry()) > 0) {
		h.record = record
	}
}

// listDispatchedInstances returns the instances that the cell's schedule lets it continue after a reset.
func (c *Cell) listDispatchedInstances() (instances []*ledgerpb.Instance) {
	for _, j := range c.jobs.all {
		if j.record.GetCell() == c.config.Name && ledger.GetGrantedEpoch(j.record, c.config.Name) != 0 {
			instances = append(instances, &ledgerpb.Instance{TaskId: j.id, Epoch: j.record.Epoch})
		}
	}
	return instances
}

// markAcknowledgedVersions sets IsAcknowledged in each of versions that a schedule has shown as acknowledged.
func (h *historyCache) markAcknowledgedVersions(versions []*ledgerpb.StoredVersion) {
	for index, version := range versions {
		stored, acknowledged := version.GetCheckpoint().GetContent(), h.acknowledgedContents[version.GetObjectId()]
		// A rolled-back disk can store other trees under the same version.
		if ledger.HasData(acknowledged) && ledger.CompareVersions(stored, acknowledged) == 0 && bytes.Equal(stored.ResultTree, acknowledged.ResultTree) {
			versions[index] = ledger.CopyMessage(version)
			versions[index].IsAcknowledged = true
		}
	}
}

// listNewNotices returns the notices of update that h lacks. Only a full update, such as that of a new leader, repeats any.
func (h *historyCache) listNewNotices(update *agentpb.ScheduleUpdate) []*ledgerpb.TaskNotice {
	if !update.Full || len(update.Notices) == 0 {
		return update.Notices
	}
	makeKey := func(notice *ledgerpb.TaskNotice) [3]uint64 {
		return [3]uint64{notice.Sequence, notice.TaskId, notice.RequestDigest}
	}
	isKept := make(map[[3]uint64]bool, len(h.notices))
	for _, notice := range h.notices {
		isKept[makeKey(notice)] = true
	}
	return slices.DeleteFunc(slices.Clone(update.Notices), func(notice *ledgerpb.TaskNotice) bool { return isKept[makeKey(notice)] })
}

// RecordShardCellCount notes the number of cells that the present session's leader has told last, and first at ledgerTime.
func (c *Cell) RecordShardCellCount(count uint32, ledgerTime int64) {
	if c.isSynchronized && (!c.isReconciling() || count > c.history.shardCellCount) {
		c.history.shardCellCount, c.history.cellCountTime = count, ledgerTime
	}
}

// listDiscardedInstances uses the last schedule outside a reconciliation, because an instance that the restore has fenced may have a valid result.
func (c *Cell) listDiscardedInstances() (instances []*ledgerpb.DiscardedInstance) {
	if !c.hasSchedule || c.isReconciling() {
		return c.history.discardedInstances
	}
	for _, o := range c.store.objects {
		for _, logs := range o.record.GetUnsavedLogs() {
			instances = append(instances, &ledgerpb.DiscardedInstance{TaskId: o.record.Id, Tenant: o.record.Tenant, Logs: logs})
		}
	}
	return instances
}

// ExportHistory returns what only this process's memory can contribute to an inventory.
func (c *Cell) ExportHistory() *ledgerpb.InventoryReport {
	h := &c.history
	return &ledgerpb.InventoryReport{
		Notices: h.notices, PreviousRecord: h.record, PreviousCellCount: h.shardCellCount, CellCountTime: h.cellCountTime, DiscardedInstances: c.listDiscardedInstances(),
	}
}

// ImportHistory gives a cell without a schedule the result of an earlier process's ExportHistory.
func (c *Cell) ImportHistory(exported *ledgerpb.InventoryReport) {
	c.history = historyCache{
		notices: exported.GetNotices(), record: exported.GetPreviousRecord(), shardCellCount: exported.GetPreviousCellCount(),
		cellCountTime: exported.GetCellCountTime(), discardedInstances: exported.GetDiscardedInstances(),
	}
}
