package planner

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
	"github.com/kobalt-orbital/umbra/internal/planner/profiles"
	"github.com/kobalt-orbital/umbra/internal/planner/replication"
)

var taskUpdated = lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_TASK_UPDATED}

func refuseAmendment(task *ledgerpb.Task, format string, arguments ...any) *ledgerpb.Result {
	return commit.Refuse(ledgerpb.Refusal_REFUSAL_WRONG_STATE, "task %q was not changed: "+format, append([]any{task.RequestId}, arguments...)...)
}

// refuseRejection returns the refusal of a change whose result, task, is a rejection.
func refuseRejection(task *ledgerpb.Task) *ledgerpb.Result {
	return refuseAmendment(task, "%s", describeRejection(task))
}

func describeRejection(task *ledgerpb.Task) string {
	switch decision := task.Decision; decision.Reason {
	case umbrav1.ReasonCode_REASON_CODE_DEPENDENCY_FAILED:
		return fmt.Sprintf("its dependency %q did not succeed", decision.Dependency)
	case umbrav1.ReasonCode_REASON_CODE_EXCEEDS_CELL_CAPACITY, umbrav1.ReasonCode_REASON_CODE_NO_ELIGIBLE_CELL, umbrav1.ReasonCode_REASON_CODE_QUOTA_EXCEEDED,
		umbrav1.ReasonCode_REASON_CODE_REQUIREMENTS_UNMET, umbrav1.ReasonCode_REASON_CODE_POWER_BELOW_DEVICES:
		return fmt.Sprintf("it would be rejected with %s", decision.Reason)
	}
	return "it could not finish by deadline=" + formatTime(task.Spec.Deadline)
}

func formatTime(unixMilliseconds int64) string {
	return time.UnixMilli(unixMilliseconds).UTC().Format(time.RFC3339)
}

func formatStatus(task *ledgerpb.Task) string {
	return strings.ToLower(strings.TrimPrefix(task.Status.String(), "STATUS_"))
}

// amendSpec applies the command's changes to the spec of task, a new record. It returns a refusal, or nil.
func (p *Planner) amendSpec(now int64, task *ledgerpb.Task, command *ledgerpb.AmendCommand) *ledgerpb.Result {
	if refusal := checkPins(now, command.SubmissionDeadline); refusal != nil {
		return refusal
	}
	oldDeadline := task.Spec.Deadline
	if !ledger.SetAmendment(task, command.Changes) && command.Size == nil {
		return nil
	}
	spec := task.Spec
	if spec.Deadline != oldDeadline {
		task.RejectionHeldUntil = 0 // The hold protects only a deadline from before a step of the clocks.
		p.liveness.RestartWaits(now, task)
	}
	if !spec.MayOverrun && (task.Lease != nil && !ledger.IsBorrowing(task) || task.EstimatedDuration != 0) {
		task.EstimatedDuration, task.ExtraWork = 0, max(0, ledger.EstimateWorkDone(task, now)+spec.Power*(ledger.OverrunGrace-spec.Duration))
	}
	if grantedTime := ledger.ComputeTotalWork(task)/spec.Power - ledger.OverrunGrace; !spec.MayOverrun && spec.MaxDuration < max(spec.Duration, grantedTime) {
		return refuseAmendment(task, "max_duration is less than the %v that it has been granted", time.Duration(max(spec.Duration, grantedTime))*time.Millisecond)
	}
	cause, isExceeded := checkWorkSize(spec)
	if task.StartedAt == 0 { // A lower quota revokes nothing, so it binds no task that has started.
		cause, isExceeded = p.checkQuotaSize(task)
	}
	if isExceeded {
		return refuseAmendment(task, "it would be rejected with %s", cause.Reason)
	}
	return nil
}

// updateTask commits a changed spec with the task's next decision.
func (p *Planner) updateTask(now int64, command *ledgerpb.AmendCommand) *ledgerpb.Result {
	if finished := p.finishedTasks[command.Key.GetRequestId()]; finished != nil {
		return refuseAmendment(finished, "its state is %s, which is final", formatStatus(finished))
	}
	old, refusal := p.findTask(command.Key)
	if refusal != nil {
		return refusal
	}
	return p.amendLiveTask(now, old, command, func(transaction *ledgerpb.Transaction) { p.recordPartialUpdate(transaction, old, command.Changes) })
}

// amendLiveTask is updateTask for old. addSettings completes the transaction, which a restored task has even if its spec does not change.
func (p *Planner) amendLiveTask(now int64, old *ledgerpb.Task, command *ledgerpb.AmendCommand, addSettings func(*ledgerpb.Transaction)) *ledgerpb.Result {
	task := lifecycle.CopyTask(old)
	if refusal := p.amendSpec(now, task, command); refusal != nil {
		return refusal
	}
	if task.Spec == old.Spec {
		if !p.state.PredatesRestore(old.Id) {
			return &ledgerpb.Result{Task: old}
		}
		transaction := p.committer.NewTransaction(now)
		addSettings(transaction)
		return p.committer.CommitResult(transaction, &ledgerpb.Result{Task: old})
	}
	if task.Spec.Priority != old.Spec.Priority && task.Cell != "" {
		task.Rank = p.classifyAmendedTask(old, task)
	}
	plannedEnd := max(lifecycle.GetReservationEnd(&ledgerpb.Task{Reservation: task.Reservation}), lifecycle.GetReservationEnd(&ledgerpb.Task{Reservation: task.Move.GetReservation()}))
	if ledger.IsBorrowing(task) {
		plannedEnd = max(plannedEnd, lifecycle.GetReservationEnd(task))
	}
	isShortened := task.Spec.Deadline < old.Spec.Deadline
	var displaced []*ledgerpb.Task
	switch {
	case ledger.IsStarted(task) && isShortened && task.Spec.Deadline < max(now, plannedEnd):
		return refuseAmendment(task, "it has started, and is planned to run until %s", formatTime(max(now, plannedEnd)))
	case ledger.IsStarted(task) && isShortened && lifecycle.ComputeUncoveredWork(task) > 0 && now >= lifecycle.ComputeExpiry(task):
		return refuseRejection(task)
	case ledger.IsStarted(task):
		if task.Lease != nil && !p.amendLease(now, task) {
			return refuseAmendment(task, "its overrun runs on a lease, and no reservation could continue it within a max_duration")
		} else if whole := p.planDeclaration(now, task); whole != nil && task.Phase == ledger.PhaseActive && task.Eviction == nil && task.Dispatch == nil && lifecycle.IsConnected(p.state, task.Cell) {
			if victims, isContinued := p.continueTask(now, whole, preemption.LevelDelay); isContinued {
				task, displaced = whole, victims
			}
		}
		if task.Decision == old.Decision {
			restateDecision(now, task)
		}
	case ledger.HasAdvanceReservation(task):
		var hasWindow bool
		if whole := p.planDeclaration(now, task); whole != nil {
			if displaced, hasWindow = p.exchangeWindow(now, whole, Never); hasWindow {
				task = whole
				break
			}
		}
		if displaced, hasWindow = p.reviewWindow(now, old, task); !hasWindow {
			return refuseAmendment(task, "it could not finish by deadline=%s in any window that is available", formatTime(task.Spec.Deadline))
		}
	case task.StartedAt != 0:
		task = cmp.Or(p.planDeclaration(now, task), task)
		lifecycle.DeferOrReject(now, task, taskUpdated)
	default:
		task = cmp.Or(p.planDeclaration(now, task), task)
		displaced = p.admitTask(now, task, p.getTenant(task.Tenant))
	}
	if ledger.IsFinished(task) {
		return refuseRejection(task)
	}
	transaction := p.committer.NewTransaction(now, append(displaced, task)...)
	addSettings(transaction)
	return p.committer.CommitResult(transaction, &ledgerpb.Result{Task: task})
}

// planDeclaration returns a copy of task, a new record with a shortened plan, that is planned for its
// declared duration. It returns nil for any other task, and if its deadline or its energy quota does not allow that.
func (p *Planner) planDeclaration(now int64, task *ledgerpb.Task) *ledgerpb.Task {
	whole := profiles.PlanDeclaration(now, task)
	if whole == nil {
		return nil
	}
	_, isExceeded := p.checkQuotaSize(whole)
	if ledger.HoldsQuota(task) { // Its next reservation is not checked again.
		addedWork := ledger.GetQuotaDemand(whole).ExcessOver(ledger.GetReservedQuota(task))[ledger.QuotaWork]
		isExceeded = addedWork > max(0, p.getTenant(task.Tenant).quota.GetFree(task.Spec.Priority)[ledger.QuotaWork])
	}
	if isExceeded {
		return nil
	}
	return whole
}

// classifyAmendedTask returns the rank of task, which replaces old with another priority.
func (p *Planner) classifyAmendedTask(old, task *ledgerpb.Task) ledgerpb.Rank {
	defer p.replaceTenantUsage(task, old)
	return max(p.classifyTask(task, p.replaceTenantUsage(old, task)), ledger.RankExcessBatch)
}

// reviewWindow decides task, the updated record of old, which has an advance reservation. It returns
// the next revisions of the preempted tasks, and false if no window meets the new deadline.
func (p *Planner) reviewWindow(now int64, old, task *ledgerpb.Task) ([]*ledgerpb.Task, bool) {
	if now >= lifecycle.ComputeExpiry(task) {
		return nil, false // After an outage, an update can precede the Tick that rejects the task.
	}
	if task.Spec.Deadline < old.Spec.Deadline && !isWindowInTime(task) {
		return p.exchangeWindow(now, task, Never)
	}
	if task.Spec.Priority > old.Spec.Priority {
		if displaced, isExchanged := p.exchangeWindow(now, task, lifecycle.GetReservationEnd(task)); isExchanged {
			return displaced, true
		}
	}
	lifecycle.DecideTask(now, task, taskUpdated)
	return nil, true
}

// isWindowInTime reports whether the task's advance reservation starts and ends within the margins of its deadline.
func isWindowInTime(task *ledgerpb.Task) bool {
	return max(task.Reservation[0].Start+lifecycle.RejectionMargin, lifecycle.GetReservationEnd(task)+lifecycle.MinFinishMargin) <= task.Spec.Deadline
}

// restateDecision gives task, a new record of a started task, a decision with the same grant. A deferral keeps its reason, which still holds.
func restateDecision(now int64, task *ledgerpb.Task) {
	decision := proto.CloneOf(task.Decision)
	decision.Version++
	decision.DecidedAt, decision.Verdict = now, nil
	if ledger.IsAccepting(decision.Outcome) {
		lifecycle.SetCause(decision, taskUpdated)
	}
	task.Decision = decision
}

// requeueTask returns a failed or rejected task to the live state, with its id, its checkpoint and its next decision.
func (p *Planner) requeueTask(now int64, command *ledgerpb.AmendCommand) *ledgerpb.Result {
	finished := p.finishedTasks[command.Key.GetRequestId()]
	if finished == nil {
		live, refusal := p.findTask(command.Key)
		return cmp.Or(refusal, refuseAmendment(&ledgerpb.Task{RequestId: live.GetRequestId()}, "it has not finished"))
	}
	owner := p.getTenant(finished.Tenant)
	switch {
	case !ledger.IsRequeueable(finished):
		return refuseAmendment(finished, "its state is %s, expected failed or rejected", formatStatus(finished))
	case p.state.IsReconciling() || p.dependencies.IsRejectingConsumers(finished.Id):
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_EXHAUSTED, "the shard is being restored, or is still rejecting the tasks that depend on %q", finished.RequestId)
	}
	predecessor := ledger.ReplaceSpec(finished, nil)
	// A restore may have lost an earlier requeue, and the versions and epochs that followed it.
	if p.replicas.HasCountersOfBackup(finished) {
		replication.RaiseTaskCounters(finished.FinishedAt, now, predecessor)
		predecessor.Epoch = finished.Epoch
	}
	if predecessor.Epoch != 0 {
		predecessor.Epoch = max(predecessor.Epoch, p.state.Policy().EpochFloor)
	}
	task := lifecycle.ReopenTask(now, ledger.ReplaceSpec(predecessor, finished.Spec))
	task.Approved, task.Verdict = false, nil
	task.RequeuedAt = now
	if refusal := cmp.Or(p.checkLiveTasks(owner), resizeTask(task, command.Size), p.amendSpec(now, task, command)); refusal != nil {
		return refusal
	}
	task = cmp.Or(p.planDeclaration(now, task), task)
	displaced, refusal := p.readmitTask(now, task, owner)
	switch {
	case refusal != nil:
		return refusal
	case ledger.IsFinished(task):
		return refuseRejection(task)
	}
	transaction := p.committer.NewTransaction(now, append(displaced, task)...)
	transaction.RequeuedTask = predecessor
	p.dependencies.RemoveMarker(transaction, task.Id)
	p.dependencies.MarkFailedProducers(transaction, task, p.finishedTasks)
	if predecessor.Decision != finished.Decision {
		transaction.RequeuedDecision = finished.Decision
	}
	if refusal := p.replicas.ReopenObject(transaction, task); refusal != nil {
		return refusal
	}
	return p.committer.CommitResult(transaction, &ledgerpb.Result{Task: task})
}

// readmitTask decides task, a result of lifecycle.ReopenTask. One that has run before is placed by the retry that follows at once.
func (p *Planner) readmitTask(now int64, task *ledgerpb.Task, owner *tenant) ([]*ledgerpb.Task, *ledgerpb.Result) {
	if task.Epoch == 0 {
		return p.admitWithDependencies(now, task, owner)
	}
	if task.Spec.Pipeline != nil {
		if refusal := p.dependencies.ResolveDependencies(now, task, p.finishedTasks); refusal != nil || ledger.IsFinished(task) {
			return nil, refusal
		}
	}
	if now < task.Spec.Deadline && task.WorkDone >= ledger.ComputeTotalWork(task) && !extendWork(now, task) {
		return nil, refuseAmendment(task, "its checkpoint has used all of max_duration=%v", time.Duration(task.Spec.MaxDuration)*time.Millisecond)
	}
	dropExpiredExtension(now, task)
	if !p.rejectInfeasible(now, task) && !p.requireApproval(now, task) {
		lifecycle.DeferOrReject(now, task, lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_TASK_REQUEUED})
		p.estimateRestart(now, task, owner)
	}
	return nil, nil
}

// dropExpiredExtension plans task, a new record that is requeued and has not started since, for its declaration, if only
// the extensions of its earlier run have made it expire. It reports whether it has. The job may have hung in that run.
func dropExpiredExtension(now int64, task *ledgerpb.Task) bool {
	if task.RequeuedAt == 0 || task.StartedAt != 0 || now < lifecycle.ComputeExpiry(task) {
		return false
	}
	declared := lifecycle.CopyTask(task)
	if lifecycle.LimitExtension(declared, task.WorkDone, lifecycle.MinOverrunStep); now >= lifecycle.ComputeExpiry(declared) {
		return false
	}
	task.ExtraWork = declared.ExtraWork
	return true
}

// estimateRestart gives the deferral of task, a requeued one, the start that its retry is expected to find.
func (p *Planner) estimateRestart(now int64, task *ledgerpb.Task, owner *tenant) {
	if ledger.IsFinished(task) || ledger.IsBlocked(task) {
		return
	}
	nominee := p.nominateTask(now, task, owner)
	if nominee.cell != nil {
		nominee.start = estimate(nominee.profile[0].Start)
	}
	setEstimatedWindow(now, task, nominee.start)
}
