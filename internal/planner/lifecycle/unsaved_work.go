package lifecycle

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// A drain waits for a job until it has run maxDrainWaitFactor times its duration.
const maxDrainWaitFactor = 2

// interruption is the way in which an instance ends before its job has exited.
type interruption int

const (
	// InterruptionMove ends it after a final checkpoint.
	InterruptionMove interruption = iota
	// InterruptionFence ends it at once.
	InterruptionFence
)

// EstimateLostWork returns the work that a started task repeats if its instance is interrupted at now.
// A suspension loses none. This is the only function that depends on the checkpoint mode.
func EstimateLostWork(now int64, task *ledgerpb.Task, kind interruption) int64 {
	hasFailedToSave := ledger.GetResumePoint(task).GetContent().GetImage().GetFailure() != ""
	savesOnRequest := ledger.CanSaveAtAnyTime(task) && !hasFailedToSave || GetGracePeriod(now, task) > 0
	if kind == InterruptionMove && savesOnRequest {
		return 0
	}
	saved := ledger.FindOffCellCheckpoint(task)
	if kind == InterruptionMove {
		saved = ledger.GetResumePoint(task) // The handoff also copies a recovery point that is only on the task's cell.
	}
	return max(0, max(1, ledger.ComputeTotalWork(task)-saved.GetWorkDone())-ComputeRemainingWork(now, task))
}

// GetGracePeriod returns how long a move that begins at now waits for the job to
// save its state. A suspended job cannot handle its signal, and gets none.
func GetGracePeriod(now int64, task *ledgerpb.Task) int64 {
	if task.Spec.StopGracePeriod == 0 || ledger.FindSegment(ledger.GetProfile(task), now).GetPower() == 0 {
		return 0
	}
	return task.Spec.StopGracePeriod
}

// computeNeededWork is ComputeRemainingWork, but at most MinOverrunStep for an overrunning job on a lease, which may exit at any time.
func computeNeededWork(now int64, task *ledgerpb.Task) int64 {
	if task.Lease != nil && !ledger.IsBorrowing(task) {
		return min(ComputeRemainingWork(now, task), task.Spec.Power*MinOverrunStep)
	}
	return ComputeRemainingWork(now, task)
}

// ComputeNewInstanceWork returns the work to reserve for a new instance of the task. For a started
// task it includes what the move loses, and its grace period up to half of its slack.
func ComputeNewInstanceWork(now int64, task *ledgerpb.Task) int64 {
	work := computeNeededWork(now, task)
	if !ledger.IsStarted(task) {
		return work
	}
	return work + EstimateLostWork(now, task, InterruptionMove) + task.Spec.Power*ComputeReservedGraceTime(now, task)
}

// ComputeReservedGraceTime returns the part of a started task's grace period that a move reserves on its target.
func ComputeReservedGraceTime(now int64, task *ledgerpb.Task) int64 {
	return min(GetGracePeriod(now, task), max(0, ComputeLatestHandoff(now, task)-now)/2)
}

// ComputeLatestHandoff returns the last time at which the target of a move that begins at now can take over and meet the deadline.
func ComputeLatestHandoff(now int64, task *ledgerpb.Task) int64 {
	spec, work := task.Spec, computeNeededWork(now, task)+EstimateLostWork(now, task, InterruptionMove)
	return spec.Deadline - timeline.DivideUp(work, spec.Power) - GetPaddingTime(task) - MinFinishMargin
}

// ComputeWaitEnd returns until when a task that lacks a reservation waits on its own cell
// instead of losing work in a move of transferTime. It waits as long as the lost work took,
// so it spends at most twice the time of the better choice, and at most half of its slack.
func ComputeWaitEnd(now int64, task *ledgerpb.Task, transferTime int64) int64 {
	lostTime := EstimateLostWork(now, task, InterruptionMove) / task.Spec.Power
	if lostTime == 0 {
		return now
	}
	waitStart := max(task.Decision.DecidedAt, GetReservationEnd(task))
	latestMove := ComputeLatestHandoff(now, task) - transferTime - RejectionMargin
	return min(waitStart+lostTime, (waitStart+latestMove)/2, latestMove)
}

// FinishesSoonerInPlace reports whether the task's reservation finishes it in less time than a move would discard.
func FinishesSoonerInPlace(now int64, task *ledgerpb.Task) bool {
	spec, lostWork := task.Spec, EstimateLostWork(now, task, InterruptionMove)
	return lostWork > 0 && ComputeUncoveredWork(task) == 0 && GetReservationEnd(task)-now <= lostWork/spec.Power &&
		ledger.EstimateWorkDone(task, now)/spec.Power < maxDrainWaitFactor*spec.Duration
}

// IsHandoffTooStale reports whether the task would miss its deadline from the final checkpoint of
// its move, which covers savedWork, and could meet it in place. Its job has ignored the stop signal, for example.
func IsHandoffTooStale(now int64, task *ledgerpb.Task, savedWork int64) bool {
	spec, availableTime := task.Spec, task.Spec.Deadline-now
	canStay := ComputeUncoveredWork(task) == 0 || task.Move.Target == "" && !spec.ForbidSuspension
	return spec.Exec != nil && canStay && computeNeededWork(now, task)/spec.Power <= availableTime &&
		(min(ledger.ComputeTotalWork(task), ledger.EstimateWorkDone(task, now)+computeNeededWork(now, task))-savedWork)/spec.Power > availableTime+MaxWorkError
}
