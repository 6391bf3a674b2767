package planner

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// minSaveTime is the milliseconds that a job gets to capture and commit its state, besides its grace period and the transfer.
const minSaveTime = 5_000

// canSaveOnRequest reports whether a move that begins at now saves work of the task's program that a fence would discard.
func canSaveOnRequest(now int64, task *ledgerpb.Task) bool {
	return task.Spec.Exec != nil && (ledger.CanSaveAtAnyTime(task) || lifecycle.GetGracePeriod(now, task) > 0)
}

// estimateSaveTime returns how long before the end of its instance a started task begins to save its state.
func (p *Planner) estimateSaveTime(task *ledgerpb.Task) int64 {
	return task.Spec.StopGracePeriod + minSaveTime + drainLeadFactor*p.replicas.EstimateTransferTime(task.Cell, ledger.GetCheckpointBytes(task.Spec))
}

// findSaveTime returns when a started task that has yielded the end of its reservation must begin to save its state, or Never.
func (p *Planner) findSaveTime(now int64, task *ledgerpb.Task) int64 {
	saveTime, reservationEnd, fenceTime := int64(Never), lifecycle.GetReservationEnd(task), p.findEvictionTime(now, task)
	if !lifecycle.HasLostReservation(task) && fenceTime == Never {
		return Never
	}
	if task.Spec.StopGracePeriod > 0 && reservationEnd > now {
		// A suspended job cannot handle its signal.
		saveTime = reservationEnd - task.Spec.StopGracePeriod
	}
	if task.Spec.ForbidSuspension {
		fenceTime = min(fenceTime, reservationEnd)
	}
	if now < fenceTime && fenceTime != Never && canSaveOnRequest(now, task) {
		saveTime = min(saveTime, fenceTime-p.estimateSaveTime(task))
	}
	return saveTime
}

// prepareInterruption handles a started task that no cell can cover. At its save time, a move without a target
// saves its state, so that it can continue on any cell. It reports whether that move has begun.
func (p *Planner) prepareInterruption(now int64, task *ledgerpb.Task) bool {
	retry := max(p.findSaveTime(now, task), p.migrations.GetRetryTime(task.Id))
	if retry <= now {
		if p.migrations.StartMove(now, task, lifecycle.Placement{}, task.Decision.Reason) {
			return true
		}
		retry = now + minRetryDelay
	}
	if end := lifecycle.GetReservationEnd(task); end > now && (task.Spec.Exec != nil || lifecycle.HasLostReservation(task)) {
		retry = min(retry, end)
	}
	if w := p.backlog.waiters[task.Id]; retry < w.retry.getKey() {
		p.setRetry(w, retry)
	}
	return false
}
