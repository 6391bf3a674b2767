package planner

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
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
	return p.estimateSharedSaveTime(task, getUncountedSaveBytes(task))
}

// estimateSharedSaveTime is estimateSaveTime if the task's backplane carries addedBytes besides the pending saves of its platform.
func (p *Planner) estimateSharedSaveTime(task *ledgerpb.Task, addedBytes int64) int64 {
	byteCount := addedBytes
	for _, cell := range p.replicas.FindPlatformOf(task.Cell).Cells {
		pendingBytes, _ := p.pendingSaveBytes.Get(cell.Name)
		byteCount += pendingBytes
	}
	return task.Spec.StopGracePeriod + minSaveTime + drainLeadFactor*p.replicas.EstimateTransferTime(task.Cell, byteCount)
}

// getPendingSaveBytes returns the size of the state that task, which may be nil, must save before a planned fence, or 0.
func getPendingSaveBytes(task *ledgerpb.Task) int64 {
	if !ledger.IsStarted(task) || task.Spec.Exec == nil || task.Spec.StopGracePeriod == 0 && !ledger.CanSaveAtAnyTime(task) {
		return 0
	}
	if mayBeFenced := task.Spec.ForbidSuspension || hasScheduledEviction(task) || len(task.EvictorIds) > 0; !mayBeFenced || !needsWaiter(task) {
		return 0
	}
	return ledger.EstimateStateBytes(task)
}

// getUncountedSaveBytes returns what a save of the task would add to Planner.pendingSaveBytes.
func getUncountedSaveBytes(task *ledgerpb.Task) int64 {
	return ledger.EstimateStateBytes(task) - getPendingSaveBytes(task)
}

// countPendingSave adds task, which may be nil, to pendingSaveBytes, multiplied by sign.
func (p *Planner) countPendingSave(task *ledgerpb.Task, sign int64) {
	if byteCount := getPendingSaveBytes(task); byteCount > 0 {
		addToCellTotal(&p.pendingSaveBytes, task.Cell, sign*byteCount)
	}
}

// findSaveTime returns when a started task that has yielded the end of its reservation must begin to save its state, or Never.
func (p *Planner) findSaveTime(now int64, task *ledgerpb.Task) int64 {
	saveTime, reservationEnd, fenceTime := int64(Never), lifecycle.GetReservationEnd(task), p.findEvictionTime(now, task)
	if !lifecycle.HasLostReservation(task) && fenceTime == Never {
		if task.Spec.ForbidSuspension && ledger.IsOverrunning(task) && ledger.IsAccepting(task.Decision.Outcome) && canSaveOnRequest(now, task) {
			// No extension fits, so retryStartedTask would fence it at reservationEnd.
			return max(reservationEnd-p.estimateSaveTime(task), computeEarliestOverrunSave(task))
		}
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
	if ledger.IsOverrunning(task) && !lifecycle.HasLostReservation(task) {
		// The eviction may be one for which an earlier instance has saved.
		return max(saveTime, computeEarliestOverrunSave(task))
	}
	return saveTime
}

// computeEarliestOverrunSave returns until when a restarted instance of an overrunning job runs before it saves again: for half of the
// reservation with which it started. If that has room for its grace period and minUnsavedTime, it runs for at most minExtension,
// and keeps the whole grace period. It is 0 for any other instance.
func computeEarliestOverrunSave(task *ledgerpb.Task) int64 {
	if task.Epoch <= 1 || len(task.Reservation) == 0 || task.Decision.Reason == umbrav1.ReasonCode_REASON_CODE_RESERVATION_EXTENDED {
		return 0
	}
	start, end := task.Reservation[0].Start, lifecycle.GetReservationEnd(task)
	runTime := (end - start) / 2
	if spareTime := end - start - task.Spec.StopGracePeriod; spareTime >= minUnsavedTime {
		runTime = min(runTime, minExtension, spareTime)
	}
	return start + runTime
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
