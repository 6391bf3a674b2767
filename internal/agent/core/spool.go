package core

import (
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// Each report of the spool is a transaction, so a stream of ingests is reported once in spoolReportInterval, except to a drain or to a record without files.
const (
	spoolReportInterval       = 10_000
	urgentSpoolReportInterval = 500
)

// IsDraining reports whether the cell's record shows a drain.
func (c *Cell) IsDraining() bool { return c.backfill.record.GetDraining() }

// RecordSpool takes the number of files in the cell's spool, and the result that IsDraining had before they were counted.
// It reports them unless the cell's record has them. A later call repeats a lost report. No Advance need follow.
func (c *Cell) RecordSpool(now int64, fileCount int, wasDraining bool) {
	recorded, interval := c.recordedAgent.GetSpool(), int64(spoolReportInterval)
	if wasDraining || recorded.GetFileCount() == 0 {
		interval = urgentSpoolReportInterval
	}
	isRecorded := uint64(fileCount) == recorded.GetFileCount() && wasDraining == recorded.GetFollowsDrain()
	if isRecorded || !c.isSynchronized || c.spoolReportedAt != 0 && now < c.spoolReportedAt+interval {
		return
	}
	c.spoolReportedAt = now
	c.sendReport(&ledgerpb.Report{Kind: &ledgerpb.Report_Spool{Spool: &ledgerpb.Spool{FileCount: uint64(fileCount), FollowsDrain: wasDraining}}})
}
