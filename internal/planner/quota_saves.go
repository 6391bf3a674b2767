package planner

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// A job that may not be suspended is fenced when it yields its quota. If it can save its state,
// a move without a target does that first, and the critical task waits for as long as its slack allows.

// minUnsavedTime is the least run time, in milliseconds, that is worth a save. It keeps a job that has just restarted from delaying the critical task again.
const minUnsavedTime = 1_000

func isSavingForQuota(task *ledgerpb.Task) bool {
	return task.Move.GetReason() == umbrav1.ReasonCode_REASON_CODE_QUOTA_EXCEEDED
}

// listQuotaSaves returns the present records of those victims, which are next revisions, whose save the task waits for.
func (p *Planner) listQuotaSaves(now int64, task *ledgerpb.Task, victims []*ledgerpb.Task) (saves []*ledgerpb.Task) {
	for _, victim := range victims {
		if old := p.state.Task(victim.Id); p.needsQuotaSave(now, old) && now+2*minRetryDelay+minShortenedSaveTime < lifecycle.ComputeExpiry(task) {
			saves = append(saves, old)
		}
	}
	return saves
}

// needsQuotaSave reports whether taking the task's quota now would discard work that a save can still keep.
func (p *Planner) needsQuotaSave(now int64, task *ledgerpb.Task) bool {
	if isSavingForQuota(task) {
		return now < task.Move.StartedAt+p.estimateSaveTime(task)
	}
	return ledger.IsStarted(task) && task.Spec.ForbidSuspension && !task.HasJobEnded && canSaveOnRequest(now, task) &&
		lifecycle.IsConnected(p.state, task.Cell) && now >= p.migrations.GetRetryTime(task.Id) &&
		lifecycle.EstimateLostWork(now, task, lifecycle.InterruptionFence)/task.Spec.Power >= minUnsavedTime
}

// awaitQuotaSaves begins the saves that have not begun, and has the task, which is a waiter, try again soon.
func (p *Planner) awaitQuotaSaves(now int64, task *ledgerpb.Task, saves []*ledgerpb.Task) {
	for _, victim := range saves {
		if victim.Move == nil {
			p.migrations.StartMove(now, victim, lifecycle.Placement{}, umbrav1.ReasonCode_REASON_CODE_QUOTA_EXCEEDED)
		}
	}
	if w := p.backlog.waiters[task.Id]; len(saves) > 0 {
		p.setRetry(w, min(w.retry.getKey(), now+minRetryDelay))
	}
}
