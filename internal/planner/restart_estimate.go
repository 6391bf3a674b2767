package planner

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// estimateWindows gives an estimate to each new deferral of the transaction that no search has preceded:
// after a failed attempt, a lost cell or reservation, an update or a shorter plan. lifecycle.DecideTask leaves those the last feasible window.
func (p *Planner) estimateWindows(transaction *ledgerpb.Transaction) {
	now := transaction.Time
	for _, task := range transaction.Tasks {
		if task.Revision == 1 || !lacksEstimate(now, task) || ledger.IsBlocked(task) || p.isAdmissionPaused(task) {
			continue
		}
		if old := p.state.Task(task.Id); old.GetDecision().GetVersion() != task.Decision.Version {
			setEstimatedWindow(now, task, p.estimateNextStart(now, old, task, len(transaction.Cells) > 0))
		}
	}
}

func lacksEstimate(now int64, task *ledgerpb.Task) bool {
	decision := task.Decision
	return decision.GetOutcome() == umbrav1.Outcome_OUTCOME_DEFERRED && decision.DecidedAt == now && !ledger.IsFinished(task) &&
		lifecycle.GetReservationEnd(task) <= now && !decision.WindowUnlikely && decision.WindowEnd == task.Spec.Deadline
}

// estimateNextStart returns when task, the uncommitted successor of old, which may be nil, is expected to start or resume.
// hasCellChanged tells that the state may not show yet what has happened to the cell of old.
// It makes no search, which would overwrite the scratch profiles of the transaction's author.
func (p *Planner) estimateNextStart(now int64, old, task *ledgerpb.Task, hasCellChanged bool) estimate {
	owner, readyTime, expiry := p.getTenant(task.Tenant), max(now, getReadyTime(task)), lifecycle.ComputeExpiry(task)
	// An instance that has ended on a healthy cell, and for no other task, frees what the next one needs.
	if ledger.IsStarted(old) && lifecycle.GetReservationEnd(old) > now && !ledger.IsStarted(task) && task.Eviction == nil &&
		!hasCellChanged && p.fleet.cells.Get(old.Cell).isSchedulable {
		return estimate(readyTime)
	}
	load, hasRoom, otherCount := getMinLoad(task.Spec).Plus(ledger.GetInstanceFootprint(task.Spec)), false, 0
	p.fleet.sampleCells(now, task, backlogProbeCount, false, func(cell *cellEntry) bool {
		if cell.name != old.GetCell() {
			otherCount++
			hasRoom = load.FitsIn(cell.Timeline.At(now).Free()) && cell.mayFinish(now, readyTime, task)
		}
		return hasRoom
	})
	switch {
	case hasRoom && p.findTier(task, owner) != tierOverQuota:
		return estimate(readyTime)
	case hasCellChanged && otherCount == 0 && !p.state.HasLinkPlans():
		return Never
	}
	return p.estimateStart(now, expiry, task, owner)
}
