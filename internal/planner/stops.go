package planner

import (
	"cmp"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
)

// preemption.RequestStop begins a stop, and the answer of the cell ends it.
// Without an answer, the task restarts as soon as its cell is unreachable and another can take it. It is rejected at
// RejectionMargin before its deadline, unless it is still accepted and its cell is connected.

// completeStop commits the decision that awaited the report.
func (p *Planner) completeStop(now int64, cellName string, report *ledgerpb.StopReport) *ledgerpb.Result {
	p.recordSavedPoint(now, cellName, report.LastPoint)
	old, refusal := p.committer.FindInstance(cellName, report.Instance)
	if refusal != nil || !ledger.IsStopping(old) {
		return cmp.Or(refusal, commit.EmptyResult)
	}
	task := lifecycle.CopyTask(old)
	task.Phase = ledger.PhaseActive
	if workDone := min(report.WorkDone, maxWork); workDone > ledger.EstimateWorkDone(task, now) && !ledger.IsEvicted(old) {
		task.WorkDone, task.WorkTime = workDone, now
	}
	p.decideStoppedTask(now, task, preemption.GetClaim(old).Report, ledger.IsEvicted(old))
	return p.committer.CommitResult(p.committer.NewTransaction(now, task), commit.EmptyResult)
}

// gapReportDelay is the milliseconds allowed from a planned contact to the reports of its cells.
const gapReportDelay = 1_000

// A task whose connected cell has not answered a stop within stopAnswerTimeout is decided meanwhile, since its slowdown needs a decision however long the leader's queue is.
// A deferral ends in a rejection that awaits no report, so unless the deadline is minDeferredStopSlack away, the task stays accepted, with a suspension. Both are milliseconds.
const (
	stopAnswerTimeout    = 2_000
	minDeferredStopSlack = 30_000
)

// awaitsStopDecision reports whether task has a pending stop, and is due for a decision at the given time unless its cell answers.
func awaitsStopDecision(time int64, task *ledgerpb.Task) bool {
	if !ledger.IsStopping(task) || !ledger.IsAccepting(task.Decision.Outcome) {
		return false
	}
	return time+minDeferredStopSlack <= task.Spec.Deadline ||
		time < task.Spec.Deadline-lifecycle.RejectionMargin && task.Decision.DecidedAt < task.WorkTime+stopAnswerTimeout
}

// decideUnansweredStop reports whether it has committed or scheduled a decision for old, which has a pending stop.
func (p *Planner) decideUnansweredStop(now int64, w *waiter, old *ledgerpb.Task) bool {
	if !awaitsStopDecision(now, old) || !lifecycle.IsConnected(p.state, old.Cell) {
		return false
	}
	p.setRetry(w, now+minRetryDelay)
	if now >= old.WorkTime+stopAnswerTimeout {
		task := lifecycle.CopyTask(old)
		lifecycle.DecideTask(now, task, preemption.GetClaim(old).Report)
		if now+minDeferredStopSlack > task.Spec.Deadline {
			keepAcceptance(now, old, task.Decision, task.Spec.Deadline)
		}
		_ = p.committer.CommitTasks(now, task)
	}
	return true
}

// retryStoppedTask fences old, which has a pending stop, if its cell is unreachable and it can restart on another.
// The delay of the next attempt grows with the age of the stop, and halves toward the latest restart.
// In a planned gap the job may have saved or finished, so the task first awaits a contact within half of its slack.
func (p *Planner) retryStoppedTask(now int64, w *waiter, old *ledgerpb.Task) {
	if p.decideUnansweredStop(now, w, old) {
		return
	}
	task := lifecycle.CopyTask(old)
	lifecycle.EvictFromCell(now, task)
	p.trimExtension(task)
	record := p.state.Cell(old.Cell).Record
	switch slack := lifecycle.ComputeExpiry(task) - now; {
	case slack <= 0:
		p.setRetry(w, Never)
	case lifecycle.IsConnected(p.state, old.Cell):
		p.setRetry(w, now+minRetryDelay)
	case record.IsSilentSinceGap && max(0, record.NextContactAt-now)+gapReportDelay < slack/2:
		p.setRetry(w, max(now, record.NextContactAt)+gapReportDelay)
	default:
		p.setRetry(w, now+max(minRetryDelay, min(now-old.WorkTime, slack)/2))
		if lifecycle.DecideTask(now, task, preemption.GetClaim(old).Report); p.nominateTask(now, task, w.owner).cell != nil {
			_ = p.committer.CommitTasks(now, task)
		}
	}
}

// decideStoppedTask defers or rejects task, a new record of an instance without a reservation.
func (p *Planner) decideStoppedTask(now int64, task *ledgerpb.Task, cause lifecycle.Cause, mustFence bool) {
	if mustFence {
		lifecycle.EvictFromCell(now, task)
		p.trimExtension(task)
	}
	if now >= lifecycle.ComputeExpiry(task) {
		p.rejectExpired(now, task, cause)
	} else {
		lifecycle.DecideTask(now, task, cause)
	}
}
