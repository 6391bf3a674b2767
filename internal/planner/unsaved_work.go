package planner

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// moveConfirmationDelay is for how many milliseconds a target must stay available before a move
// that loses work begins. It exceeds the time by which the cells of one cut regain their limits apart.
const moveConfirmationDelay = 5_000

// A drain waits for a job until it has run maxDrainWaitFactor times its duration.
const maxDrainWaitFactor = 2

// interruption is the way in which an instance ends before its job has exited.
type interruption int

const (
	// interruptionMove ends it after a final checkpoint.
	interruptionMove interruption = iota
	// interruptionFence ends it at once.
	interruptionFence
)

// estimateLostWork returns the work that a started task repeats if its instance is interrupted at now.
// A suspension loses none. This is the only function that depends on the checkpoint mode.
func estimateLostWork(now int64, task *ledgerpb.Task, kind interruption) int64 {
	savesOnRequest := ledger.GetCheckpointMode(task.Spec) == umbrav1.CheckpointMode_CHECKPOINT_MODE_AUTOMATIC || getGracePeriod(now, task) > 0
	if kind == interruptionMove && savesOnRequest {
		return 0
	}
	return max(0, computeWorkAfterCheckpoint(task)-computeRemainingWork(now, task))
}

// computeWorkAfterCheckpoint returns the work of an instance that starts from the task's checkpoint.
func computeWorkAfterCheckpoint(task *ledgerpb.Task) int64 {
	return max(1, ledger.ComputeTotalWork(task)-task.Checkpoint.GetWorkDone())
}

// getGracePeriod returns how long a move that begins at now waits for the job to
// save its state. A suspended job cannot handle its signal, and gets none.
func getGracePeriod(now int64, task *ledgerpb.Task) int64 {
	if task.Spec.StopGracePeriod == 0 || ledger.FindSegment(task.Reservation, now).GetPower() == 0 {
		return 0
	}
	return task.Spec.StopGracePeriod
}

// computeNewInstanceWork returns the work to reserve for a new instance of the task. For a started
// task it includes what the move loses, and its grace period up to half of its slack.
func computeNewInstanceWork(now int64, task *ledgerpb.Task) int64 {
	work := computeRemainingWork(now, task)
	if !ledger.IsStarted(task) {
		return work
	}
	graceTime := min(getGracePeriod(now, task), max(0, computeLatestHandoff(now, task)-now)/2)
	return work + estimateLostWork(now, task, interruptionMove) + task.Spec.Power*graceTime
}

// computeLatestHandoff returns the last time at which the target of a move that begins at now can take over and meet the deadline.
func computeLatestHandoff(now int64, task *ledgerpb.Task) int64 {
	spec, work := task.Spec, computeRemainingWork(now, task)+estimateLostWork(now, task, interruptionMove)
	return spec.Deadline - timeline.DivideUp(work, spec.Power) - getPaddingTime(task) - minFinishMargin
}

// computeWaitEnd returns until when a task that lacks a reservation waits on its own cell
// instead of losing work in a move of transferTime. It waits as long as the lost work took,
// so it spends at most twice the time of the better choice, and at most half of its slack.
func computeWaitEnd(now int64, task *ledgerpb.Task, transferTime int64) int64 {
	lostTime := estimateLostWork(now, task, interruptionMove) / task.Spec.Power
	if lostTime == 0 {
		return now
	}
	waitStart := max(task.Decision.DecidedAt, getReservationEnd(task))
	latestMove := computeLatestHandoff(now, task) - transferTime - RejectionMargin
	return min(waitStart+lostTime, (waitStart+latestMove)/2, latestMove)
}

// confirmMove reports whether a waiter that has found a target may move now. When a cut ends, another
// cell often regains its limit first, so a move that loses work begins only if a later search succeeds too.
func (p *Planner) confirmMove(now int64, task *ledgerpb.Task, transferTime int64) bool {
	delay := min(moveConfirmationDelay, estimateLostWork(now, task, interruptionMove)/task.Spec.Power)
	if delay == 0 || now+delay+transferTime+RejectionMargin >= computeLatestHandoff(now, task) {
		return true
	}
	w := p.backlog.waiters[task.Id]
	if now > w.moveConfirmedAt+moveConfirmationDelay {
		w.moveConfirmedAt = now + delay
	}
	if now >= w.moveConfirmedAt {
		return true
	}
	p.setRetry(w, min(w.retry, w.moveConfirmedAt))
	return false
}

// finishesSoonerInPlace reports whether the task's reservation finishes it in less time than a move would discard.
func finishesSoonerInPlace(now int64, task *ledgerpb.Task) bool {
	spec, lostWork := task.Spec, estimateLostWork(now, task, interruptionMove)
	return lostWork > 0 && computeUncoveredWork(task) == 0 && getReservationEnd(task)-now <= lostWork/spec.Power &&
		ledger.EstimateWorkDone(task, now)/spec.Power < maxDrainWaitFactor*spec.Duration
}

// isHandoffTooStale reports whether the task would miss its deadline from the final checkpoint of
// its move, which covers savedWork, and could meet it in place. Its job has ignored the stop signal, for example.
func isHandoffTooStale(now int64, task *ledgerpb.Task, savedWork int64) bool {
	spec, availableTime := task.Spec, task.Spec.Deadline-now
	canStay := computeUncoveredWork(task) == 0 || task.Move.Target == "" && !spec.ForbidSuspension
	return spec.Exec != nil && canStay && computeRemainingWork(now, task)/spec.Power <= availableTime &&
		(ledger.ComputeTotalWork(task)-savedWork)/spec.Power > availableTime+maxWorkError
}
