package planner

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
)

// An instance keeps its footprint, and with forbid_suspension its power. So the start of a window is the last
// time at which that can yield to the save of another job, and it does so then, as far as its slack allows.

// maxSaveTrials bounds the jobs for which one start tries to postpone its window.
const maxSaveTrials = 8

// countSavingJob observes that task, which has started on the cell, is added or removed, as sign is 1 or -1.
func (c *cellEntry) countSavingJob(task *ledgerpb.Task, sign int64) {
	switch {
	case task.Spec.Exec == nil || task.Move == nil && !ledger.SavesOnStopSignal(task) || ledger.HasJobExited(task) || ledger.IsStopping(task):
	case sign > 0:
		c.saverIDs.Add(task.Id)
	default:
		c.saverIDs.Remove(task.Id)
	}
}

// postponeWindowForSave postpones the window of w, if it is due and its start would cut the save of a job on its cell short. It reports whether it has.
func (p *Planner) postponeWindowForSave(now int64, w *waiter) bool {
	cell := w.reservedCell
	if len(cell.saverIDs) == 0 || !lifecycle.IsConnected(p.state, cell.name) {
		return false
	}
	window, trialCount := p.state.Task(w.id), 0
	if !lifecycle.IsImmediate(now, window.Reservation[0].Start) {
		return false
	}
	for _, id := range cell.saverIDs {
		old := p.state.Task(id)
		powerEnd, footprintEnd := p.findMissingSaveEnds(now, old)
		if max(powerEnd, footprintEnd) <= now && !losesLastPowerToWindow(now, old, window) {
			continue
		}
		if trialCount++; trialCount > maxSaveTrials {
			break
		}
		job := lifecycle.CopyTask(old)
		var postponed []*ledgerpb.Task
		if job.Move != nil {
			postponed = preemption.ProlongSave(p.state, p.NewHost(cell.Cell), now, cell.Cell, job, powerEnd, max(powerEnd, footprintEnd))
		} else {
			postponed = p.ReserveGracePeriod(now, job, nil)
		}
		switch {
		case !slices.ContainsFunc(postponed, func(task *ledgerpb.Task) bool {
			return task.Id == window.Id && task.Reservation[0].Start >= now+lifecycle.StartLead+preemption.MinSaveDelay
		}):
		case job.Move != nil || mayStillExitInTime(now, old):
			return p.committer.CommitTasks(now, append(postponed, job)...) == nil
		case now >= p.migrations.GetRetryTime(id):
			return p.startSave(now, old, preemption.Claim{Cause: preemption.CauseExpiry, Report: p.findBlockingCause(now, old, cell, false)})
		}
	}
	return false
}

// findMissingSaveEnds returns until when the save of a moving task needs its power, and its footprint. Each is 0 unless the task is about to lose that.
func (p *Planner) findMissingSaveEnds(now int64, task *ledgerpb.Task) (powerEnd, footprintEnd int64) {
	if task.Move == nil || task.Move.DiscardsWork {
		return 0, 0
	}
	releaseAt := preemption.GetReleaseTime(task)
	if lifecycle.IsImmediate(now, releaseAt) {
		footprintEnd = task.Move.StartedAt + p.estimateSaveTime(task)
	}
	end, graceEnd := min(lifecycle.GetReservationEnd(task), releaseAt), task.Move.StartedAt+task.Spec.StopGracePeriod
	if ledger.SavesOnStopSignal(task) && !ledger.IsBorrowing(task) && lifecycle.GetGracePeriod(now, task) > 0 && end+lifecycle.StartLead < graceEnd {
		powerEnd = graceEnd
	}
	return powerEnd, footprintEnd
}

// losesLastPowerToWindow reports whether the profile of job, which is not moving and has unsaved work, runs out before a window that could not be suspended for its stop signal.
func losesLastPowerToWindow(now int64, job, window *ledgerpb.Task) bool {
	return window.Spec.ForbidSuspension && job.Move == nil && !ledger.IsBorrowing(job) && lifecycle.IsImmediate(now, lifecycle.GetReservationEnd(job)) &&
		(job.Eviction == nil || job.Eviction.Cause == preemption.CauseExpiry) && preemption.HasUnsavedWork(now, job)
}

// mayStillExitInTime reports whether the job of task has power, and has neither asked for more run time nor exceeded its own by ledger.OverrunGrace.
func mayStillExitInTime(now int64, task *ledgerpb.Task) bool {
	return task.Lease == nil && lifecycle.GetGracePeriod(now, task) > 0 && !isExtended(task) &&
		ledger.EstimateWorkDone(task, now) < ledger.ComputeTotalWork(task)+task.Spec.Power*ledger.OverrunGrace
}
