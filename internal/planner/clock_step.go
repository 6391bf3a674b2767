package planner

import (
	"fmt"
	"slices"
	"time"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// maxRejectionHold bounds the milliseconds by which a true correction of the clocks delays a rejection.
const maxRejectionHold = 24 * 3_600_000

// RecordClockStep takes the ledger over a step of the clocks from oldTime to newTime.
// Nothing tells whether the step is a correction or an error. Plans follow it at once, since RewindTime can replace them.
// Expiry and the timeout for a lost cell's results cannot be undone, and wait as if there had been no step. So does the rejection of a pending task if
// wasOldTimeWitnessed, which says that the cells' clocks showed the old time too; otherwise its deadline prevails.
func (p *Planner) RecordClockStep(oldTime, newTime int64, wasOldTimeWitnessed bool) {
	now, skippedDuration := max(oldTime, p.state.Time()), newTime-oldTime
	if wasOldTimeWitnessed {
		p.holdRejections(now, skippedDuration, newTime+maxRejectionHold)
	}
	for _, cell := range slices.Collect(p.state.Cells("")) {
		if len(cell.Record.MaintenanceWindows) > 0 || cell.Record.LostAt != 0 {
			record := lifecycle.CopyCell(cell.Record)
			record.WindowsBeforeStep = mergeWindows(now, record.MaintenanceWindows, record.WindowsBeforeStep)
			if record.LostAt != 0 {
				record.LostAt += skippedDuration
			}
			p.committer.CommitCell(now, record)
		}
	}
	transaction := p.committer.NewTransaction(newTime)
	transaction.SkippedDuration = skippedDuration
	p.committer.Audit = &ledgerpb.AuditRecord{Actor: "umbra", Action: "RecordClockStep", Target: fmt.Sprint(time.Duration(skippedDuration) * time.Millisecond)}
	_ = p.committer.Commit(transaction)
}

// holdRejections postpones the expiry of each pending task by duration, but not beyond maxTime.
func (p *Planner) holdRejections(now, duration, maxTime int64) {
	for old := range p.state.RereadTasks(slices.Values(p.state.Tasks())) {
		if expiry := lifecycle.ComputeExpiry(old); !ledger.IsStarted(old) && expiry < maxTime {
			task := lifecycle.CopyTask(old)
			task.RejectionHeldUntil = min(expiry+duration, maxTime)
			_ = p.committer.CommitTasks(now, task)
		}
	}
}

// mergeWindows returns windows with those of earlier that end after now.
func mergeWindows(now int64, windows, earlier []*ledgerpb.MaintenanceWindow) []*ledgerpb.MaintenanceWindow {
	for _, window := range earlier {
		if window.End > now {
			windows = addWindow(windows, window)
		}
	}
	return windows
}
