package planner

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/telemetry"
)

// RewindTime sets the ledger's time back to now, and reports whether it has. Every reservation was
// planned for the wrong time and is released first. Instances keep their epochs and their work.
//
// The planner's timers are void afterwards, so each replica replaces it by a new one.
func (p *Planner) RewindTime(now int64) bool {
	wrongTime := p.state.Time()
	for task := range p.state.RereadTasks(slices.Values(p.state.Tasks())) {
		if task.Cell != "" || task.Restart != nil || task.Recovery.GetWaitUntil() != 0 || task.RejectionHeldUntil != 0 {
			_ = p.committer.CommitTasks(wrongTime, releaseReservation(wrongTime, now, task))
		}
	}
	for _, cell := range slices.Collect(p.state.Cells("")) {
		p.committer.CommitCell(wrongTime, rewindCell(wrongTime, now, cell.Record))
	}
	transaction := p.committer.NewTransaction(now)
	transaction.RewindsTime = true
	p.committer.Audit = &ledgerpb.AuditRecord{Actor: "umbra", Action: "RewindTime", Target: fmt.Sprint(time.Duration(now-wrongTime) * time.Millisecond)}
	return p.committer.Commit(transaction) == nil
}

// releaseReservation returns the next revision of old, which holds nothing that was planned for wrongTime.
func releaseReservation(wrongTime, now int64, old *ledgerpb.Task) *ledgerpb.Task {
	task := lifecycle.CopyTask(old)
	task.WorkDone = min(ledger.EstimateWorkDone(old, wrongTime), max(old.WorkDone, ledger.ComputeTotalWork(old)-1))
	task.WorkTime = now
	task.Reservation, task.Lease, task.Eviction = nil, nil, nil
	task.Move, task.RejectionHeldUntil = nil, 0
	if ledger.IsStopping(old) {
		// Its cell has yet to answer, and another task may have its footprint.
		task.Eviction = ledger.CopyMessage(old.Eviction)
		task.Eviction.SignalAt, task.Eviction.ReleaseAt = 0, now
	}
	if restart := old.Restart; restart != nil {
		task.Restart = &ledgerpb.Restart{Count: restart.Count, SuspectedCount: restart.SuspectedCount, NotBefore: min(restart.NotBefore, now)}
	}
	if old.Recovery.GetWaitUntil() != 0 {
		lifecycle.EditRecovery(task).WaitUntil = 0
	}
	// A task that has waited beyond its latest start has an estimate in the wrong time.
	if ledger.HasAdvanceReservation(old) || lifecycle.GetRejectionHold(old) != 0 && !lifecycle.IsHeld(old) {
		task.Cell = ""
		lifecycle.DecideTask(now, task, lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_REBALANCED})
	}
	return task
}

// rewindCell returns a copy of old whose limits hold at now. The forecast up to wrongTime
// was discarded, so the lowest known limit applies until the next publication.
func rewindCell(wrongTime, now int64, old *ledgerpb.Cell) *ledgerpb.Cell {
	record := telemetry.ReplaceLimits(old, nil)
	if len(old.Limits) > 0 {
		first := cmp.Or(old.Telemetry.GetLowestPastStep(), old.Limits[0])
		lowest := &ledgerpb.LimitStep{Start: now, Power: first.Power, Heat: first.Heat}
		for _, step := range old.Limits {
			lowest.Power, lowest.Heat = min(lowest.Power, step.Power), min(lowest.Heat, step.Heat)
		}
		record.Limits = []*ledgerpb.LimitStep{lowest}
	}
	record.MaintenanceWindows, record.WindowsBeforeStep = mergeWindows(now, old.MaintenanceWindows, old.WindowsBeforeStep), nil
	record.LostAt = min(old.LostAt, now)
	if quarantine := old.Quarantine; quarantine != nil {
		record.Quarantine = &ledgerpb.Quarantine{
			Reason: quarantine.Reason, StartedAt: min(quarantine.StartedAt, now), ExpiresAt: max(0, quarantine.ExpiresAt-(wrongTime-now)),
		}
	}
	return record
}
