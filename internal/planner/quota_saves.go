package planner

import (
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
)

// A job that may not be suspended is fenced when it yields its quota, and so is one that also yields its footprint.
// If it can save its state, a move without a target does that first, and the other task waits for as long as its slack allows.

// minQuotaWaitSlack is the slack, in milliseconds, at which a task stops waiting and takes its quota.
const minQuotaWaitSlack = preemption.ReservedSlack

// quotaYield is how tasks give up their quota: now, or after a wait.
type quotaYield struct {
	// victims holds the next revisions of the tasks that yield now.
	victims []*ledgerpb.Task
	// waitEnd is the latest end of the wait, or 0 without one. saves holds the jobs that save their state during it.
	waitEnd int64
	saves   []*ledgerpb.Task
	// retryTime, if not 0, is when to plan again. No task yields or saves before it.
	retryTime int64
}

// addEvictionSaves returns plan with a wait for the jobs that displaced evicts, and that need the quota of task to handle their stop signals.
func (p *Planner) addEvictionSaves(now int64, task *ledgerpb.Task, plan quotaYield, displaced []*ledgerpb.Task) quotaYield {
	quotaVictims := plan.victims
	for _, victim := range displaced {
		job := p.state.Task(victim.Id)
		isSuspended := p.takesQuotaOfSuspendedJob(now, task, job) && victim.Eviction.GetTakesFootprint()
		if isSuspended || job.Spec.StopGracePeriod > 0 && ledger.HasScheduledEviction(victim) && slices.ContainsFunc(quotaVictims, func(other *ledgerpb.Task) bool { return other.Id == job.Id }) {
			p.addQuotaSave(now, &plan, job, lifecycle.ComputeExpiry(task)-now)
		}
	}
	return plan
}

// addQuotaSave makes plan wait for a save of holder, if that needs one before a fence and slack allows it.
func (p *Planner) addQuotaSave(now int64, plan *quotaYield, holder *ledgerpb.Task, slack int64) {
	if slack > minQuotaWaitSlack && p.needsQuotaSave(now, holder) {
		plan.victims, plan.saves = nil, append(plan.saves, holder)
		plan.waitEnd = max(plan.waitEnd, now+min(p.estimateSaveTime(holder), slack-minQuotaWaitSlack))
	}
}

// planQuotaYield is the only way to take quota from holders. slack is the milliseconds
// until the task that needs it expires, and excess is what that task lacks. It changes nothing.
func (p *Planner) planQuotaYield(now int64, holders []*ledgerpb.Task, slack int64, excess ledger.QuotaAmount) (plan quotaYield) {
	for _, holder := range holders {
		if holder.Spec.ForbidSuspension || holder.Move != nil {
			p.addQuotaSave(now, &plan, holder, slack)
		}
	}
	if plan.waitEnd == 0 {
		for _, holder := range holders {
			plan.victims = append(plan.victims, p.releaseQuota(now, holder, excess))
		}
	}
	return plan
}

// needsQuotaSave reports whether a fence of the task now would discard work that a save can still keep.
func (p *Planner) needsQuotaSave(now int64, task *ledgerpb.Task) bool {
	if task.Move != nil {
		return now < task.Move.StartedAt+p.estimateSaveTime(task)
	}
	resumed := lifecycle.CopyTask(task)
	p.ReserveGracePeriod(now, resumed, nil)
	return preemption.CanSave(now, resumed) && lifecycle.IsConnected(p.state, task.Cell)
}

// startQuotaSaves begins those saves of plan that have not begun, and reports whether any is in progress.
func (p *Planner) startQuotaSaves(now int64, plan quotaYield) (isSaving bool) {
	for _, holder := range plan.saves {
		claim := preemption.Claim{Cause: preemption.CauseQuota, Report: lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_QUOTA_EXCEEDED}}
		if current := p.state.Task(holder.Id); current.Move != nil || p.startSave(now, current, claim) {
			isSaving = true
		}
	}
	return isSaving
}

// takeQuota runs planQuotaYield where no task of this shard starts in the same transaction.
func (p *Planner) takeQuota(now int64, holders []*ledgerpb.Task, slack int64, excess ledger.QuotaAmount) {
	if len(holders) > 0 && !p.startQuotaSaves(now, p.planQuotaYield(now, holders, slack, excess)) {
		_ = p.committer.CommitTasks(now, p.planQuotaYield(now, holders, 0, excess).victims...)
	}
}

// mayAwaitQuotaSaves reports whether the waiter of task may need saves of other tasks, which only its retry begins.
func mayAwaitQuotaSaves(w *waiter, task *ledgerpb.Task) bool {
	return task.Spec.Priority == umbrav1.Priority_PRIORITY_CRITICAL && (w.tier == tierOverQuota || w.owner.quota.IsLimited())
}

// awaitQuotaYield begins the wait of plan, if it has one, and has the task, which is a waiter, try again soon.
func (p *Planner) awaitQuotaYield(now int64, task *ledgerpb.Task, plan quotaYield) {
	w := p.backlog.waiters[task.Id]
	if plan.retryTime != 0 {
		p.setRetry(w, min(w.retry.getKey(), plan.retryTime))
	}
	if plan.waitEnd != 0 {
		p.startQuotaSaves(now, plan)
		p.setRetry(w, min(w.retry.getKey(), now+minRetryDelay, plan.waitEnd))
	}
}
