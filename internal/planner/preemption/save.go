package preemption

import (
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// Times, in milliseconds.
const (
	// CaptureTime is what a job gets to capture and commit its state, besides its grace period and the transfer.
	CaptureTime = 5_000
	// MinSaveDelay is the least part of a save time that is worth the slack of a task.
	MinSaveDelay = 250
	// ReservedSlack is the slack that a task keeps when it waits for a save.
	ReservedSlack = 2_000
	// minInitialRun is the least run of a restarted instance that still leaves its whole grace period.
	minInitialRun = 1_000
	// MinPowerWait is the least time for which a task waits until a suspended job has the power for its stop signal.
	MinPowerWait = 60_000
	// maxInitialRun bounds how long a restarted instance runs before a save whose time has already come.
	maxInitialRun = 5_000
)

// TransferFactor times its size crosses the backplane when a state is saved, once for each copy.
const TransferFactor = ledger.RequiredCopies

// Link estimates the transfers of saves.
type Link interface {
	// EstimateSaveTransfer returns the milliseconds that byteCount of the task's save take, behind the other transfers of its platform.
	EstimateSaveTransfer(task *ledgerpb.Task, byteCount int64) int64
}

// ComputeSaveTime returns how long before its release an instance begins to save its state. stateBytes sums
// the states that are saved for the same release, its own included. This is the only formula for saves.
func ComputeSaveTime(link Link, task *ledgerpb.Task, stateBytes int64) int64 {
	return task.Spec.StopGracePeriod + CaptureTime + TransferFactor*link.EstimateSaveTransfer(task, stateBytes)
}

// CanSave reports whether a save that begins at now keeps work of the task's program that a fence would discard.
func CanSave(now int64, task *ledgerpb.Task) bool {
	return task.Spec.Exec != nil && ledger.IsStarted(task) && !ledger.HasJobExited(task) && !ledger.IsStopping(task) &&
		(ledger.CanSaveAtAnyTime(task) || lifecycle.GetGracePeriod(now, task) > 0)
}

// FindSaveStart returns when a save of the task's instance has begun or can first begin, or timeline.Forever.
// A suspended job that saves only on its stop signal can do so once its profile resumes it.
func FindSaveStart(now int64, task *ledgerpb.Task) int64 {
	if task.Move != nil && task.Spec.Exec != nil {
		return task.Move.StartedAt
	}
	if CanSave(now, task) {
		return now
	}
	for _, segment := range ledger.GetProfile(task) {
		if segment.Start > now && CanSave(segment.Start, task) && lifecycle.EstimateLostWork(now, task, lifecycle.InterruptionFence) > 0 {
			return segment.Start
		}
	}
	return timeline.Forever
}

// lacksPowerToSave reports whether the task's job has unsaved work, saves only on its stop signal, and has no profile that resumes it.
func lacksPowerToSave(now int64, task *ledgerpb.Task) bool {
	return ledger.SavesOnStopSignal(task) && task.Phase == ledger.PhaseActive && FindSaveStart(now, task) == timeline.Forever &&
		lifecycle.EstimateLostWork(now, task, lifecycle.InterruptionFence) >= task.Spec.Power
}

// Victim is an instance that loses its power or its footprint to another task at ReleaseAt.
type Victim struct {
	Task      *ledgerpb.Task
	ReleaseAt int64
	// IsFenced is false if the instance is only suspended, and so needs time only for its stop signal.
	IsFenced bool
	// ContactAt is the time before which no save can begin, because of a gap, or 0.
	ContactAt int64
}

// ListVictimGrants returns the power that victims have from now until end.
func ListVictimGrants(now int64, victims []Victim, end int64) (grants []timeline.Grant) {
	for _, victim := range victims {
		grants = append(grants, TruncateProfile(lifecycle.AppendGrants(nil, ledger.GetProfile(victim.Task), now), end)...)
	}
	return grants
}

// FindSaveEnd returns the time until which task must wait so that each of victims gets its whole save time, or 0 if each does.
// A suspended job that saves only on its stop signal first needs power. A task waits MinPowerWait for that, or, unless it is critical, as long as the unsaved work took.
func FindSaveEnd(link Link, now int64, task *ledgerpb.Task, victims []Victim) (saveEnd int64) {
	for _, victim := range victims {
		if job := victim.Task; victim.IsFenced && lacksPowerToSave(now, job) {
			unsavedTime := lifecycle.EstimateLostWork(now, job, lifecycle.InterruptionFence) / job.Spec.Power
			if task.Spec.Priority == umbrav1.Priority_PRIORITY_CRITICAL {
				unsavedTime = min(unsavedTime, MinPowerWait)
			}
			if end := now + max(MinPowerWait, unsavedTime) + ComputeSaveTime(link, job, ledger.EstimateStateBytes(job)); end > victim.ReleaseAt {
				saveEnd = max(saveEnd, end)
			}
		}
	}
	victims = slices.DeleteFunc(slices.Clone(victims), func(victim Victim) bool { return FindSaveStart(now, victim.Task) == timeline.Forever })
	var stateBytes int64
	for _, victim := range victims {
		if victim.IsFenced {
			stateBytes += ledger.EstimateStateBytes(victim.Task)
		}
	}
	for _, victim := range victims {
		duration := victim.Task.Spec.StopGracePeriod
		if victim.IsFenced {
			duration = ComputeSaveTime(link, victim.Task, stateBytes)
		}
		if end := max(FindSaveStart(now, victim.Task), victim.ContactAt) + duration; end > max(now, victim.ReleaseAt) {
			saveEnd = max(saveEnd, end)
		}
	}
	return saveEnd
}

// ComputeMaxDelay returns for how many milliseconds task may wait for saves. It keeps ReservedSlack, or half of its slack if that is less.
func ComputeMaxDelay(now int64, task *ledgerpb.Task) int64 {
	slack := min(lifecycle.ComputeLatestHandoff(now, task), task.Spec.Deadline-lifecycle.RejectionMargin) - now
	return slack - min(ReservedSlack, slack/2)
}

// DelayForSaves calls fitFrom with ever earlier starts of task until it returns true, and reports whether it has. The first
// is saveEnd, or the last start within ComputeMaxDelay. The start of a window that the task already has is tried before any earlier one.
func DelayForSaves(now int64, task *ledgerpb.Task, saveEnd int64, fitFrom func(start int64) bool) bool {
	delay, reservedDelay := min(saveEnd-now, ComputeMaxDelay(now, task)), int64(0)
	if delay < min(saveEnd-now, MinSaveDelay) {
		delay = 0
	}
	if ledger.HasAdvanceReservation(task) {
		reservedDelay = min(saveEnd, task.Reservation[0].Start) - now
	}
	for ; max(delay, reservedDelay) > lifecycle.StartLead; delay /= 2 {
		if delay <= reservedDelay {
			delay, reservedDelay = reservedDelay, 0
		}
		if fitFrom(now + delay) {
			return true
		}
	}
	return false
}

// computeSignalTime returns the Eviction.SignalAt of task, an instance on cell with an eviction. stateBytes is as for ComputeSaveTime.
func computeSignalTime(link Link, now int64, cell *ledger.Cell, task *ledgerpb.Task, stateBytes int64) int64 {
	spec, profileEnd, fenceTime := task.Spec, lifecycle.GetReservationEnd(task), getFenceTime(task)
	canHandleSignal := spec.StopGracePeriod > 0 && profileEnd > now
	if spec.Exec == nil || lifecycle.ComputeUncoveredWork(task) == 0 {
		return 0
	}
	if IsFrozenForSave(task) {
		return now
	}
	signalAt := int64(timeline.Forever)
	if canHandleSignal && (task.Lease == nil || fenceTime != timeline.Forever || ledger.SavesOnStopSignal(task)) {
		signalAt = profileEnd - spec.StopGracePeriod
	}
	if now < fenceTime && fenceTime != timeline.Forever && (canHandleSignal || ledger.CanSaveAtAnyTime(task)) {
		saveTime := ComputeSaveTime(link, task, stateBytes)
		if !canHandleSignal {
			saveTime -= spec.StopGracePeriod
		}
		signalAt = min(signalAt, fenceTime-saveTime)
		// A job that forbids suspension ends with its profile also in a gap, in which no save can begin.
		if gapStart, _, hasGap := ledger.FindNextGap(cell.GetLinkPlan().GetGroundLink(), signalAt); hasGap && spec.ForbidSuspension && gapStart < profileEnd {
			signalAt = min(signalAt, gapStart-saveTime)
		}
	}
	if signalAt == timeline.Forever {
		return 0
	}
	signalAt = max(signalAt, now, computeInitialRunEnd(task))
	if ledger.SavesOnStopSignal(task) {
		// A suspended job cannot handle its signal.
		for _, segment := range ledger.GetProfile(task) {
			if segment.End > signalAt {
				return max(signalAt, segment.Start)
			}
		}
	}
	return signalAt
}

// getFenceTime returns when the eviction of task ends its instance, or timeline.Forever.
func getFenceTime(task *ledgerpb.Task) int64 {
	if task.Spec.ForbidSuspension {
		return min(lifecycle.GetReservationEnd(task), GetReleaseTime(task))
	}
	return GetReleaseTime(task)
}

// HasUnsavedWork reports whether the job of task has run since its resume point.
func HasUnsavedWork(now int64, task *ledgerpb.Task) bool {
	return ledger.EstimateWorkDone(task, now) > ledger.GetResumePoint(task).GetWorkDone()
}

// HasJustResumed reports whether the task's instance has run for less than minInitialRun since the resume point of an earlier one.
func HasJustResumed(now int64, task *ledgerpb.Task) bool {
	point := ledger.GetResumePoint(task)
	return point.GetContent().GetEpoch() != task.Epoch && ledger.EstimateWorkDone(task, now)-point.GetWorkDone() < task.Spec.Power*minInitialRun
}

// ComputeInitialSaveTime returns what the lease of a restarted overrun must have for its next save, within half of slack: the time
// of its last one, and a short grace period in full, but at least half of CaptureTime. A long one would keep the job from most leases.
func ComputeInitialSaveTime(task *ledgerpb.Task, slack int64) int64 {
	if task.Spec.Exec == nil {
		return minInitialRun
	}
	saveTime := task.Recovery.GetLastSaveTime()
	if task.Spec.StopGracePeriod <= maxInitialRun {
		saveTime = max(saveTime, task.Spec.StopGracePeriod, CaptureTime/2)
	}
	return max(minInitialRun, min(saveTime, slack/2))
}

// computeInitialRunEnd returns until when an instance that has started on its lease runs before it saves: for half of that lease.
// If the lease has room for the grace period, or for the time of its last save, the run ends early enough for that. The result is 0 for any other instance.
func computeInitialRunEnd(task *ledgerpb.Task) int64 {
	if !task.Lease.GetIsInitial() {
		return 0
	}
	duration := lifecycle.GetReservationEnd(task) - task.Lease.GrantedAt
	runTime := duration / 2
	if spareTime := duration - task.Spec.StopGracePeriod; spareTime >= minInitialRun {
		runTime = min(runTime, maxInitialRun, spareTime)
	}
	if spareTime := duration - task.Recovery.GetLastSaveTime(); spareTime >= minInitialRun {
		runTime = min(runTime, spareTime)
	}
	return task.Lease.GrantedAt + runTime
}
