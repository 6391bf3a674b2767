package planner

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/liveness"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
)

// retryStartedTask tries to cover a started task on its own cell and then on
// another. Once its profile is over, its decision says that it waits.
func (p *Planner) retryStartedTask(now int64, old *ledgerpb.Task) {
	// An unreachable cell may have finished the job, and its liveness decides what happens otherwise.
	if p.retryOnOwnCell(now, old) || !lifecycle.IsConnected(p.state, old.Cell) || p.recallDispatch(now, old) {
		return
	}
	if p.moveTask(now, old) || p.continueWithShorterExtension(now, old) || p.evictUninterruptibleJob(now, old) || p.followEviction(now, old) || lifecycle.GetReservationEnd(old) > now ||
		!ledger.IsAccepting(old.Decision.Outcome) && !old.Spec.ForbidSuspension || p.awaitsFrozenSave(now, old) {
		return
	}
	task := lifecycle.CopyTask(old)
	expiry := preemption.Claim{Cause: preemption.CauseExpiry, Report: p.findBlockingCause(now, task, p.fleet.cells.Get(task.Cell), false)}
	claim := expiry
	if task.Eviction != nil {
		claim = preemption.GetClaim(task)
	}
	lifecycle.ReplaceProfile(now, task, nil)
	mustFence := task.Spec.ForbidSuspension
	if isStopping := mustFence && preemption.RequestStop(now, task, claim, true) || preemption.RequestSuspension(now, task, expiry); !isStopping {
		p.decideStoppedTask(now, task, claim.Report, mustFence)
	}
	_ = p.committer.CommitTasks(now, task)
}

// awaitsFrozenSave reports whether the task's job is frozen for a save that has yet to begin, and still has the time for it.
func (p *Planner) awaitsFrozenSave(now int64, task *ledgerpb.Task) bool {
	return preemption.IsFrozenForSave(task) && preemption.CanSave(now, task) &&
		now < min(task.Eviction.ReleaseAt+p.estimateSaveTime(task), lifecycle.ComputeLatestHandoff(now, task)-lifecycle.RejectionMargin)
}

// evictUninterruptibleJob gives old, a started task that no profile can cover, an eviction if it forbids suspension and has
// none. A job that needs its stop signal then saves before its profile ends, if it is extended or can restart in time. Any other may yet
// exit in time, so it keeps that profile, and saves afterwards if it can. It reports whether it has replaced the record.
func (p *Planner) evictUninterruptibleJob(now int64, old *ledgerpb.Task) bool {
	hasPower := lifecycle.GetReservationEnd(old) > now
	if !old.Spec.ForbidSuspension || old.Eviction != nil || ledger.HasJobExited(old) || lifecycle.ComputeUncoveredWork(old) == 0 ||
		hasPower && (!ledger.SavesOnStopSignal(old) || !isExtended(old) && !p.canRestartAfterProfile(now, old)) {
		return false
	}
	task := lifecycle.CopyTask(old)
	expiry := preemption.Claim{Cause: preemption.CauseExpiry, Report: p.findBlockingCause(now, task, p.fleet.cells.Get(task.Cell), false)}
	preemption.RecordClaim(now, task, expiry)
	if !hasPower {
		if ledger.SavesOnStopSignal(old) && p.startSave(now, old, expiry) {
			return true
		}
		preemption.WithdrawPower(now, task, expiry)
	}
	return p.committer.CommitTasks(now, task) == nil
}

// canRestartAfterProfile reports whether a cell has free load for the work that remains if the task's job saves a grace period before its profile ends.
func (p *Planner) canRestartAfterProfile(now int64, task *ledgerpb.Task) bool {
	end := lifecycle.GetReservationEnd(task)
	_, isFound := p.findFreePlacement(now, task, lifecycle.ComputeRemainingWork(max(now, end-task.Spec.StopGracePeriod), task), end+preemption.CaptureTime, []string{task.Cell}, nil)
	return isFound
}

// retryOnOwnCell is the part of retryStartedTask that needs no other cell. It reports whether it has replaced the record.
func (p *Planner) retryOnOwnCell(now int64, old *ledgerpb.Task) bool {
	if ledger.IsOverrunning(old) {
		return p.renewLeases(now, old)
	}
	var displaced []*ledgerpb.Task
	task := lifecycle.CopyTask(old)
	isChanged := ledger.NeedsReconciliation(old) || p.rejectIfDeadlineUnreachable(now, task)
	if !isChanged {
		displaced, isChanged = p.continueTask(now, task, p.choosePreemptionLevel(now, task))
	}
	if !isChanged {
		if _, isBlocked := p.checkQuota(old, p.getTenant(old.Tenant)); isBlocked {
			p.awaitQuotaYield(now, old, p.planQuotaPreemption(now, old, p.getTenant(old.Tenant)))
		}
		isChanged = p.continueUntilEviction(now, task) || p.deferIfAboveQuota(now, task)
	}
	if isChanged {
		_ = p.committer.CommitTasks(now, append(displaced, task)...)
	}
	return isChanged
}

// rejectIfDeadlineUnreachable rejects task, a new record of a started task, if it is so far behind that it cannot
// finish at full power. A program, or a job that may overrun, keeps its reservation, because it may need less than its duration.
// So does a job whose cell's reports are seconds late, since the estimate of its work then omits that time.
func (p *Planner) rejectIfDeadlineUnreachable(now int64, task *ledgerpb.Task) bool {
	neededTime, availableTime := lifecycle.ComputeRemainingWork(now, task)/task.Spec.Power, max(0, task.Spec.Deadline-now)
	if task.Spec.Exec != nil || task.Spec.MayOverrun || neededTime <= availableTime+lifecycle.MaxWorkError || lifecycle.GetReservationEnd(task) <= now ||
		!lifecycle.IsConnected(p.state, task.Cell) || !p.liveness.HasAcknowledged(now, task.Cell, now-liveness.UnreachableTimeout) {
		return false
	}
	p.rejectExpired(now, task, lifecycle.NewCause(umbrav1.ReasonCode_REASON_CODE_DEADLINE_UNREACHABLE, umbrav1.Resource_RESOURCE_TIME, neededTime, availableTime))
	return true
}

// deferIfAboveQuota gives task, a new record of a deferred instance, the quota as
// its cause if it alone exceeds that. It reports whether the decision has changed.
func (p *Planner) deferIfAboveQuota(now int64, task *ledgerpb.Task) bool {
	// A job whose work counts as done waits for no quota, and keeps no eviction.
	if ledger.IsAccepting(task.Decision.Outcome) || task.Move != nil || now >= lifecycle.ComputeExpiry(task) || lifecycle.ComputeUncoveredWork(task) == 0 {
		return false
	}
	cause, isExceeded := p.checkQuotaSize(task)
	if !isExceeded || task.Eviction.GetCause() == preemption.CauseQuota || ledger.HasScheduledEviction(task) {
		return false
	}
	preemption.RecordClaim(now, task, preemption.Claim{Cause: preemption.CauseQuota, Report: cause})
	lifecycle.DecideTask(now, task, cause)
	return true
}

// continueTask gives task, a new record of a started task that its reservation
// no longer covers, a covering profile on its own cell if it can. It returns
// the next revisions of the preempted tasks.
func (p *Planner) continueTask(now int64, task *ledgerpb.Task, level preemption.Level) ([]*ledgerpb.Task, bool) {
	cell, owner := p.fleet.cells.Get(task.Cell), p.getTenant(task.Tenant)
	quotaVictims, hasQuota := p.claimQuota(now, task, level)
	if !hasQuota {
		return nil, false
	}
	var displaced []*ledgerpb.Task
	profile, found := p.fitAfterSaves(now, task, cell, p.newCellDemand(now, task, cell))
	if !found && level == preemption.LevelNone {
		return nil, false
	}
	if !found {
		plan := p.newCellPlan(now, cell)
		if !plan.AddTask(task, now, p.classifyTask(task, owner), level) {
			return nil, false
		}
		p.scratch.retainLastPlan()
		plan = p.delayPlanForSaves(now, plan, task, level)
		profile, displaced, task.Rank = plan.Incoming, plan.ListRevisions(), plan.Rank
	}
	if !keepStopReserve(now, task, profile) {
		return nil, false
	}
	lifecycle.ReplaceProfile(now, task, profile)
	task.ExtendedAt = now
	cause := lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_RESERVATION_EXTENDED}
	if task.ExtraWork == 0 {
		// The job has started late or lacked power, and needs no more time than it declared.
		cause = p.findBlockingCause(now, task, cell, isAsRequested(now, task, profile))
	}
	lifecycle.DecideTask(now, task, cause)
	return p.mergeRevisions(now, quotaVictims, displaced), true
}

// moveTask starts to move a started task to a cell where it can finish, preempting
// there if necessary, in one transaction. It reports whether the move has begun.
func (p *Planner) moveTask(now int64, task *ledgerpb.Task) bool {
	owner := p.getTenant(task.Tenant)
	quotaVictims, hasQuota := p.claimQuota(now, task, p.choosePreemptionLevel(now, task))
	if !hasQuota || now < p.migrations.GetRetryTime(task.Id) {
		return false
	}
	transferTime, moveAt := p.planTransfer(now, task)
	if moveAt > now {
		w := p.backlog.waiters[task.Id]
		p.setRetry(w, min(w.retry.getKey(), moveAt))
		return false
	}
	var displaced []*ledgerpb.Task
	target, found := p.findFreePlacement(now, task, lifecycle.ComputeNewInstanceWork(now, task), now+transferTime, p.listPreferredCells(task),
		func(cell *ledger.Cell) bool { return cell.Record.Name == task.Cell })
	if found && ledger.IsOverrunning(task) && !lifecycle.IsImmediate(now+transferTime, target.Profile[0].Start) {
		return false // On arrival, a lease would replace that window.
	}
	for level := preemption.LevelDelay; !found && level <= p.choosePreemptionLevel(now, task); level++ {
		if plan := p.findPreemptionPlan(now, task, now+transferTime, p.classifyTask(task, owner), level); plan != nil {
			target, displaced = lifecycle.Placement{Cell: plan.Cell, Profile: lifecycle.ToSegments(plan.Incoming)}, plan.ListRevisions()
			found, task = true, ledger.CopyMessage(task)
			task.Rank = plan.Rank
		}
	}
	return found && p.confirmMove(now, task, transferTime) &&
		p.migrations.StartMove(now, task, target, umbrav1.ReasonCode_REASON_CODE_REBALANCED, p.mergeRevisions(now, quotaVictims, displaced)...)
}

// planTransfer returns how long the state of a started task would now take to
// reach another cell, and the earliest time to send it. A cut may end, so the
// task first waits in proportion to the cost of the move, as far as its slack allows.
func (p *Planner) planTransfer(now int64, task *ledgerpb.Task) (transferTime, moveAt int64) {
	handoffTime := p.margins.EstimateHandoffTime(task.Spec)
	if !ledger.NeedsObject(task.Spec) && !ledger.IsOverrunning(task) {
		return handoffTime, now
	}
	byteCount := p.migrations.EstimateMoveBytes(task)
	queued, deferredAt := p.migrations.MeasurePipeline(now, task.Cell), task.Decision.DecidedAt
	wireTime := p.replicas.EstimateTransferTime(task.Cell, byteCount)
	moveAt = deferredAt + min(moveDelayFactor*wireTime, (lifecycle.ComputeLatestStart(task)-deferredAt)/moveDelayDivisor)
	if queued.IsFullFor(task) {
		moveAt = max(moveAt, now+max(minRetryDelay, wireTime/2))
	}
	transferTime = handoffTime + p.replicas.PlanTransfer(now, task, byteCount, now).End - now
	if ledger.IsOverrunning(task) {
		moveAt = max(moveAt, max(deferredAt, lifecycle.GetReservationEnd(task))+leaseMoveDelay)
	} else if lifecycle.GetGracePeriod(now, task) > 0 && !queued.IsFullFor(task) {
		// Once it is suspended, the job can no longer save its state.
		return transferTime, now
	}
	return transferTime, max(moveAt, lifecycle.ComputeWaitEnd(now, task, transferTime))
}

// pullTask starts to move a started task that its reservation does not cover to
// cell, if it can finish in the load that is free there. It reports whether the move has begun.
func (p *Planner) pullTask(now int64, task *ledgerpb.Task, cell *cellEntry) bool {
	if task.Cell == cell.name || !lifecycle.IsConnected(p.state, task.Cell) || now < p.migrations.GetRetryTime(task.Id) {
		return false
	}
	transferTime, moveAt := p.planTransfer(now, task)
	if _, isBlocked := p.checkHost(task, cell); isBlocked || moveAt > now {
		return false
	}
	demand := p.newCellDemand(now, task, cell)
	demand.Start, demand.LatestStart = now+transferTime, now+transferTime
	profile, found := p.fitAfterSaves(now, task, cell, demand)
	return found && p.confirmMove(now, task, transferTime) &&
		p.migrations.StartMove(now, task, lifecycle.Placement{Cell: cell.Cell, Profile: lifecycle.ToSegments(profile)}, umbrav1.ReasonCode_REASON_CODE_REBALANCED)
}

// choosePreemptionLevel returns how far a started task may go to be covered again. One that is
// not large evicts nothing while it has time to wait for a cell to pull it. Preemption
// reads whole cells, so a planner that is late does it only for critical tasks.
func (p *Planner) choosePreemptionLevel(now int64, task *ledgerpb.Task) preemption.Level {
	if task.Spec.Priority != umbrav1.Priority_PRIORITY_CRITICAL && p.backlog.isLate(now) {
		return preemption.LevelNone
	}
	if now+minRetryDelay < lifecycle.ComputeExpiry(task) && !p.fleet.isLarge(task.Spec) && task.Spec.Priority != umbrav1.Priority_PRIORITY_CRITICAL {
		return preemption.LevelRelocation
	}
	return preemption.LevelEviction
}

// confirmMove reports whether a waiter that has found a target may move now. When a cut ends, another
// cell often regains its limit first, so a move that loses work begins only if a later search succeeds too.
func (p *Planner) confirmMove(now int64, task *ledgerpb.Task, transferTime int64) bool {
	delay := min(moveConfirmationDelay, lifecycle.EstimateLostWork(now, task, lifecycle.InterruptionMove)/task.Spec.Power)
	if delay == 0 || now+delay+transferTime+lifecycle.RejectionMargin >= lifecycle.ComputeLatestHandoff(now, task) {
		return true
	}
	w := p.backlog.waiters[task.Id]
	if now > w.moveConfirmedAt+moveConfirmationDelay {
		w.moveConfirmedAt = now + delay
	}
	if now >= w.moveConfirmedAt {
		return true
	}
	p.setRetry(w, min(w.retry.getKey(), w.moveConfirmedAt))
	return false
}
