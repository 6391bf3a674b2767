package planner

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// A job that may not be suspended is fenced when it yields its quota. If it can save its state,
// a move without a target does that first, and the other task waits for as long as its slack allows.

// minUnsavedTime is the least run time, in milliseconds, that is worth a save. It keeps a job that has just restarted from delaying the other task again.
const minUnsavedTime = 1_000

// minQuotaWaitSlack is the slack, in milliseconds, at which a task stops waiting and takes its quota.
const minQuotaWaitSlack = 2*minRetryDelay + minShortenedSaveTime

func isSavingForQuota(task *ledgerpb.Task) bool {
	return task.Move.GetReason() == umbrav1.ReasonCode_REASON_CODE_QUOTA_EXCEEDED
}

// quotaYield is how tasks give up their quota: now, or after a wait.
type quotaYield struct {
	// victims holds the next revisions of the tasks that yield now.
	victims []*ledgerpb.Task
	// waitEnd is the latest end of the wait, or 0 without one. saves holds the jobs that save their state during it.
	waitEnd int64
	saves   []*ledgerpb.Task
}

// planQuotaYield is the only way to take quota from holders. slack is the milliseconds
// until the task that needs it expires, and blockingCause is that task's. It changes nothing.
func (p *Planner) planQuotaYield(now int64, holders []*ledgerpb.Task, slack int64, blockingCause lifecycle.Cause) (plan quotaYield) {
	for _, holder := range holders {
		if slack > minQuotaWaitSlack && p.needsQuotaSave(now, holder) {
			plan.saves = append(plan.saves, holder)
			plan.waitEnd = max(plan.waitEnd, now+min(p.estimateSaveTime(holder), slack-minQuotaWaitSlack))
		}
	}
	if plan.waitEnd == 0 {
		for _, holder := range holders {
			plan.victims = append(plan.victims, p.releaseQuota(now, holder, blockingCause))
		}
	}
	return plan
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

// startQuotaSaves begins those saves of plan that have not begun, and reports whether any is in progress.
func (p *Planner) startQuotaSaves(now int64, plan quotaYield) (isSaving bool) {
	for _, holder := range plan.saves {
		if holder.Move != nil || p.migrations.StartMove(now, holder, lifecycle.Placement{}, umbrav1.ReasonCode_REASON_CODE_QUOTA_EXCEEDED) {
			isSaving = true
		}
	}
	return isSaving
}

// takeQuota runs planQuotaYield where no task of this shard starts in the same transaction.
func (p *Planner) takeQuota(now int64, holders []*ledgerpb.Task, slack int64, blockingCause lifecycle.Cause) {
	if len(holders) > 0 && !p.startQuotaSaves(now, p.planQuotaYield(now, holders, slack, blockingCause)) {
		_ = p.committer.CommitTasks(now, p.planQuotaYield(now, holders, 0, blockingCause).victims...)
	}
}

// awaitQuotaYield begins the wait of plan, if it has one, and has the task, which is a waiter, try again soon.
func (p *Planner) awaitQuotaYield(now int64, task *ledgerpb.Task, plan quotaYield) {
	w := p.backlog.waiters[task.Id]
	switch slack := lifecycle.ComputeExpiry(task) - now; {
	case plan.waitEnd != 0:
		p.startQuotaSaves(now, plan)
		p.setRetry(w, min(w.retry.getKey(), now+minRetryDelay, plan.waitEnd))
	case w.tier == tierOverQuota && slack > minQuotaWaitSlack && w.owner.hasOverrunningHolder():
		// The task is in no queue, so only a retry finds a cell that has become free. That should leave time for a save.
		p.setRetry(w, min(w.retry.getKey(), now+slack/2))
	}
}
