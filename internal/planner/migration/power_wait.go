package migration

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// A job that saves only on its stop signal needs power to keep its work. If it has none, it waits on its cell like any
// dropped job, whatever the reason for its move, and whether or not that has begun. Only Move.DiscardsWork ends the wait.

// maxResumptionWait is for how many milliseconds a drain waits for a reserved resumption, however little work that keeps.
const maxResumptionWait = 60_000

// lacksPowerToSave reports whether the task's job saves only on its stop signal, and its profile has no power at now.
func lacksPowerToSave(now int64, task *ledgerpb.Task) bool {
	return ledger.SavesOnStopSignal(task) && lifecycle.GetGracePeriod(now, task) == 0
}

// findDiscardEnd returns when the task's profile resumes a job whose move discards its work, or timeline.Forever. The job can save from then on.
func findDiscardEnd(task *ledgerpb.Task) int64 {
	profile := ledger.GetProfile(task)
	for _, segment := range profile {
		if task.Move.DiscardsWork && segment.Start > task.Move.StartedAt && ledger.FindSegment(profile, segment.Start-1) == nil {
			return segment.Start
		}
	}
	return timeline.Forever
}

// mayDiscardWork reports whether move may begin although the job of task cannot save. Without a target, that gains only on a failing cell.
func (m *Manager) mayDiscardWork(now int64, task *ledgerpb.Task, move *ledgerpb.Move) bool {
	if lifecycle.EstimateLostWork(now, task, lifecycle.InterruptionMove) == 0 {
		return true
	}
	return !m.mayAwaitPower(now, task) && (move.Target != "" || m.isFailing(task.Cell))
}

// handleLackOfPower answers the report that the job of a moving task cannot respond to its stop signal.
// An abort frees the target and the pipeline for the time of the wait.
func (m *Manager) handleLackOfPower(now int64, old *ledgerpb.Task) *ledgerpb.Result {
	task := lifecycle.WithoutMove(old)
	switch {
	case old.Move.DiscardsWork:
		return commit.EmptyResult
	case lacksPowerToSave(now, old) && m.continueGracePeriod(now, old):
		return commit.EmptyResult
	case !m.mayAwaitPower(now, old) && (old.Spec.ForbidSuspension || ledger.HasScheduledEviction(old) || m.mayDiscardWork(now, old, old.Move)):
		task.Move = ledger.CopyMessage(old.Move)
		task.Move.DiscardsWork = true
	case !lacksPowerToSave(now, old):
		return commit.EmptyResult // The cell has sensed a cut that is not yet published, so another move would begin at once.
	}
	return m.committer.CommitResult(m.committer.NewTransaction(now, task), commit.EmptyResult)
}

// reserveGracePeriod is Placer.ReserveGracePeriod, except that a faulty cell resumes no job.
func (m *Manager) reserveGracePeriod(now int64, task *ledgerpb.Task, newRecords []*ledgerpb.Task) []*ledgerpb.Task {
	if lacksPowerToSave(now, task) && m.isFaulty(task.Cell) {
		return nil
	}
	return m.placer.ReserveGracePeriod(now, task, newRecords)
}

// continueGracePeriod commits more power for the job of old, whose profile has ended during its grace period, and reports whether it has.
func (m *Manager) continueGracePeriod(now int64, old *ledgerpb.Task) bool {
	task := lifecycle.CopyTask(old)
	postponed := m.reserveGracePeriod(now, task, nil)
	return !lacksPowerToSave(now, task) && m.committer.CommitTasks(now, append(postponed, task)...) == nil
}

func (m *Manager) isFaulty(cellName string) bool {
	cell := m.state.Cell(cellName).Record
	return m.isFailing(cellName) || cell.Agent.GetSensorLost() || ledger.IsQuarantined(cell)
}

// mayAwaitPower reports whether a suspended job should wait for its power instead of restarting elsewhere from its last checkpoint.
// It waits until [lifecycle.ComputeWaitEnd], or for a covering profile that resumes it within maxResumptionWait,
// and for at most half of the time that a maintenance leaves, unless that profile lets it save before the maintenance, or the maintenance has begun.
// If a restart would miss its deadline, only the wait can help it. A job on a faulty cell does not wait.
func (m *Manager) mayAwaitPower(now int64, task *ledgerpb.Task) bool {
	cell := m.state.Cell(task.Cell).Record
	if task.Spec.ForbidSuspension || m.isFaulty(task.Cell) {
		return false
	}
	suspendedAt, resumeAt := max(task.Decision.DecidedAt, task.Move.GetStartedAt()), int64(timeline.Forever)
	for _, segment := range ledger.GetProfile(task) {
		if segment.End <= now {
			suspendedAt = max(suspendedAt, segment.End)
		} else if resumeAt == timeline.Forever && segment.Start > now {
			// A new profile drops the segments that have ended, and may keep the decision.
			suspendedAt, resumeAt = max(suspendedAt, task.WorkTime), segment.Start
		}
	}
	transferTime := m.replicas.EstimateTransferTime(task.Cell, m.EstimateMoveBytes(task))
	awaitsResumption := resumeAt <= now+maxResumptionWait && (lifecycle.ComputeUncoveredWork(task) == 0 || task.Eviction.GetSignalAt() >= resumeAt) && lifecycle.EstimateLostWork(now, task, lifecycle.InterruptionMove) > 0
	if windows := cell.MaintenanceWindows; len(windows) > 0 {
		latestSaveEnd := windows[0].Start - signalledTransferFactor*transferTime
		gainsByLeaving := !awaitsResumption || now < windows[0].Start && resumeAt+task.Spec.StopGracePeriod > latestSaveEnd
		if gainsByLeaving && 2*now >= suspendedAt+latestSaveEnd {
			return false
		}
	}
	if awaitsResumption {
		return true
	}
	dropped := lifecycle.CopyTask(task)
	lifecycle.ReplaceProfile(now, dropped, nil)
	dropped.Decision = &ledgerpb.Decision{DecidedAt: suspendedAt}
	isRestartLate := lifecycle.EstimateLostWork(now, dropped, lifecycle.InterruptionMove) > 0 && lifecycle.ComputeLatestHandoff(now, dropped) < now
	return isRestartLate || now < lifecycle.ComputeWaitEnd(now, dropped, transferTime)
}
