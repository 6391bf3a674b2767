package planner

import (
	"cmp"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// A fence or a rejection discards the result of a program whose JobEndReport is still in transit. So a program is stopped in two
// transactions. The first takes its reservation, and its footprint if it is to be fenced, which is all that a limit or another task needs.
// The second follows the cell's answer: a JobEndReport keeps the instance, and a StopReport commits the decision.
// Without an answer, the task restarts as soon as its cell is unreachable and another can take it. It is rejected at
// RejectionMargin before its deadline, unless it is still accepted and its cell is connected.

// maxReportDelay is the milliseconds within which a connected cell reports the end of a job. A longer delay makes it unreachable.
const maxReportDelay = 3_000

// requestStop begins, in task, a new record, a stop that evicts and fences the instance.
// It returns false, and changes nothing, if the caller must decide at once.
func (p *Planner) requestStop(now int64, task *ledgerpb.Task, cause lifecycle.Cause) bool {
	if !ledger.IsStarted(task) || task.Spec.Exec == nil || task.HasJobEnded {
		return false
	}
	if !ledger.IsAccepting(task.Decision.Outcome) && now >= task.Spec.Deadline-lifecycle.RejectionMargin {
		return false
	}
	lifecycle.ReplaceProfile(now, task, nil)
	task.Move, task.PendingStop = nil, &ledgerpb.Decision{}
	setCause(task.PendingStop, cause)
	return true
}

// requestSuspension is requestStop for an instance without a reservation that stays on its cell. It needs the cell's
// answer only if it is rejected now, or if a deferral would end in a rejection within maxReportDelay.
func (p *Planner) requestSuspension(now int64, task *ledgerpb.Task, cause lifecycle.Cause) bool {
	isDeferralShort := ledger.IsAccepting(task.Decision.Outcome) && now+maxReportDelay >= task.Spec.Deadline-lifecycle.RejectionMargin
	if len(task.Reservation) > 0 || now < lifecycle.ComputeExpiry(task) && !isDeferralShort || !p.requestStop(now, task, cause) {
		return false
	}
	task.PendingStop.Cell = task.Cell
	return true
}

// deferOrStop is lifecycle.DeferOrReject, but rejects an instance only through a stop.
func (p *Planner) deferOrStop(now int64, task *ledgerpb.Task, cause lifecycle.Cause) {
	if task.PendingStop == nil && !p.requestSuspension(now, task, cause) {
		lifecycle.DeferOrReject(now, task, cause)
	}
}

// evictTask takes the reservation and the footprint from task, a new record. An instance is fenced, through a stop if possible.
func (p *Planner) evictTask(now int64, task *ledgerpb.Task, cause lifecycle.Cause) {
	task.StorageCells = nil
	if !p.requestStop(now, task, cause) {
		lifecycle.ReleaseCell(now, task)
		lifecycle.DeferOrReject(now, task, cause)
	}
}

// completeStop commits the decision that awaited the report.
func (p *Planner) completeStop(now int64, cellName string, report *ledgerpb.StopReport) *ledgerpb.Result {
	old, refusal := p.committer.FindInstance(cellName, report.Instance)
	if refusal != nil || old.PendingStop == nil {
		return cmp.Or(refusal, commit.EmptyResult)
	}
	task := lifecycle.CopyTask(old)
	task.PendingStop = nil
	p.decideStoppedTask(now, task, getStopCause(old), ledger.IsEvicted(old))
	return p.committer.CommitResult(p.committer.NewTransaction(now, task), commit.EmptyResult)
}

// getStopCause returns the cause of the task's pending stop.
func getStopCause(task *ledgerpb.Task) lifecycle.Cause {
	stop := task.PendingStop
	return lifecycle.NewCause(stop.Reason, stop.Resource, stop.Requested, stop.Available)
}

// retryStoppedTask fences old, which has a pending stop, if its cell is unreachable and it can restart on another.
// The delay of the next attempt grows with the age of the stop, and halves toward the latest restart.
func (p *Planner) retryStoppedTask(now int64, w *waiter, old *ledgerpb.Task) {
	task := lifecycle.CopyTask(old)
	lifecycle.ReleaseCell(now, task)
	p.trimExtension(task)
	switch slack := lifecycle.ComputeExpiry(task) - now; {
	case slack <= 0:
		p.setRetry(w, Never)
	case lifecycle.IsConnected(p.state, old.Cell):
		p.setRetry(w, now+minRetryDelay)
	default:
		p.setRetry(w, now+max(minRetryDelay, min(now-old.WorkTime, slack)/2))
		if lifecycle.DecideTask(now, task, getStopCause(old)); p.nominateTask(now, task, w.owner).cell != nil {
			_ = p.committer.CommitTasks(now, task)
		}
	}
}

// decideStoppedTask defers or rejects task, a new record of an instance without a reservation.
func (p *Planner) decideStoppedTask(now int64, task *ledgerpb.Task, cause lifecycle.Cause, mustFence bool) {
	if mustFence {
		lifecycle.ReleaseCell(now, task)
		p.trimExtension(task)
	}
	if now >= lifecycle.ComputeExpiry(task) {
		p.rejectExpired(now, task, cause)
	} else {
		lifecycle.DecideTask(now, task, cause)
	}
}
