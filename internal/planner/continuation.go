package planner

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	// A stranded task waits moveDelayFactor times the wire time of its state before
	// it moves, or its slack over moveDelayDivisor if that is less.
	moveDelayFactor  = 10
	moveDelayDivisor = 8
)

// maxWorkError is by how many milliseconds the ledger may underestimate a job's progress.
const maxWorkError = 500

// retryStartedTask tries to cover a started task on its own cell and then on
// another. Once its reservation is over, its decision says that it waits.
func (p *Planner) retryStartedTask(now int64, old *ledgerpb.Task) {
	task := copyTask(old)
	if p.rejectHopeless(now, task) {
		_ = p.commit(p.newTransaction(now, task))
		return
	}
	if displaced, found := p.continueTask(now, task, p.chooseForce(now, task)); found {
		_ = p.commit(p.newTransaction(now, append(displaced, task)...))
		return
	}
	// A silent cell may have finished the job, and its liveness decides what happens otherwise.
	if !p.custodian.isConnected(task.Cell) || p.moveTask(now, old) {
		return
	}
	if getReservationEnd(task) > now {
		p.prepareSuspension(now, old)
		return
	}
	if !ledger.IsAccepting(task.Decision.Outcome) {
		return
	}
	why := p.findObstacle(now, task, p.fleet.cells.Get(task.Cell), false)
	replaceProfile(now, task, nil)
	trimOverrun(task, task.WorkDone)
	if task.Spec.ForbidSuspension && (ledger.IsOverrunning(task) || hasLostReservation(task)) {
		fenceInstance(now, task)
		task.Status, task.Cell = ledgerpb.Status_STATUS_PENDING, ""
	}
	if now >= computeExpiry(task) {
		p.rejectExpired(now, task, why)
	} else {
		decideWithCause(now, task, why)
	}
	_ = p.commit(p.newTransaction(now, task))
}

// prepareSuspension handles a started task whose reservation ends before its work. If it has yielded the rest and has
// a stop signal, a move without a target lets it save its state in its last grace period, and so continue on any cell.
func (p *Planner) prepareSuspension(now int64, task *ledgerpb.Task) {
	retry := getReservationEnd(task)
	if gracePeriod := task.Spec.StopGracePeriod; gracePeriod > 0 && hasLostReservation(task) && now >= p.custodian.moveRetryTimes[task.Id] {
		if now < retry-gracePeriod {
			retry -= gracePeriod
		} else if p.custodian.startMove(now, task, placement{}, task.Decision.Reason) {
			return
		}
	}
	if w := p.backlog.waiters[task.Id]; task.Spec.Exec != nil {
		p.setRetry(w, min(w.retry, retry))
	}
}

// rejectHopeless rejects task, a new record of a started task, if it is so far behind that it cannot
// finish at full power. A program keeps its reservation, because it may need less than its duration.
func (p *Planner) rejectHopeless(now int64, task *ledgerpb.Task) bool {
	neededTime, availableTime := computeRemainingWork(now, task)/task.Spec.Power, max(0, task.Spec.Deadline-now)
	if task.Spec.Exec != nil || neededTime <= availableTime+maxWorkError || getReservationEnd(task) <= now || !p.custodian.isConnected(task.Cell) {
		return false
	}
	p.rejectExpired(now, task, cause{umbrav1.ReasonCode_REASON_CODE_DEADLINE_UNREACHABLE, umbrav1.Resource_RESOURCE_TIME, neededTime, availableTime})
	return true
}

// continueTask gives task, a new record of a started task that its reservation
// no longer covers, a covering profile on its own cell if it can. It returns
// the next revisions of the tasks that make room.
func (p *Planner) continueTask(now int64, task *ledgerpb.Task, limit force) ([]*ledgerpb.Task, bool) {
	cell, owner := p.fleet.cells.Get(task.Cell), p.getTenant(task.Tenant)
	if _, isBlocked := p.checkQuota(task, owner); isBlocked {
		return nil, false
	}
	if ledger.IsOverrunning(task) {
		return nil, !p.mustAwaitFill(task) && p.extendOverrun(now, task)
	}
	var displaced []*ledgerpb.Task
	demand := p.newCellDemand(now, task, cell)
	profile, found := p.fitProfile(now, task, cell, &demand)
	if !found && limit == forceNone {
		return nil, false
	}
	if !found {
		plan := p.newCellPlan(now, cell)
		if !plan.makeRoom(task, now, p.classify(task, owner), limit) {
			return nil, false
		}
		profile, displaced = plan.incoming, plan.listRevisions(umbrav1.ReasonCode_REASON_CODE_PREEMPTED)
	}
	replaceProfile(now, task, profile)
	p.decide(now, task, umbrav1.ReasonCode_REASON_CODE_RESERVATION_EXTENDED)
	return displaced, true
}

// moveTask starts to move a started task to a cell where it can finish, making
// room there if necessary, in one transaction. It reports whether the move has begun.
func (p *Planner) moveTask(now int64, task *ledgerpb.Task) bool {
	owner := p.getTenant(task.Tenant)
	if _, isBlocked := p.checkQuota(task, owner); isBlocked || now < p.custodian.moveRetryTimes[task.Id] {
		return false
	}
	transferTime, moveAt := p.planTransfer(now, task)
	if moveAt > now {
		w := p.backlog.waiters[task.Id]
		p.setRetry(w, min(w.retry, moveAt))
		return false
	}
	var displaced []*ledgerpb.Task
	target, found := p.findPlacement(now, task, computeNewInstanceWork(now, task), now+transferTime, p.listPreferredCells(task),
		func(cell *ledger.Cell) bool { return cell.Record.Name == task.Cell })
	for limit := forcePostpone; !found && limit <= p.chooseForce(now, task); limit++ {
		if plan := p.findRoom(now, task, now+transferTime, p.classify(task, owner), limit); plan != nil {
			target, found = placement{plan.cell.Cell, toSegments(plan.incoming)}, true
			displaced = plan.listRevisions(umbrav1.ReasonCode_REASON_CODE_PREEMPTED)
		}
	}
	return found && p.confirmMove(now, task, transferTime) &&
		p.custodian.startMove(now, task, target, umbrav1.ReasonCode_REASON_CODE_REBALANCED, displaced...)
}

// planTransfer returns how long the state of a started task would now take to
// reach another cell, and the earliest time to send it. A cut may end, so the
// task first waits in proportion to the cost of the move, as far as its slack allows.
func (p *Planner) planTransfer(now int64, task *ledgerpb.Task) (transferTime, moveAt int64) {
	handoffTime := p.margins.estimateHandoffTime(task.Spec)
	if !ledger.NeedsObject(task.Spec) {
		return handoffTime, now
	}
	custodian := p.custodian
	platform, byteCount := custodian.findPlatformOf(task.Cell), custodian.estimateMoveBytes(task)
	queued, deferredAt := custodian.measurePipeline(now, platform), task.Decision.DecidedAt
	wireTime := custodian.estimateTransferTime(task.Cell, byteCount)
	moveAt = deferredAt + min(moveDelayFactor*wireTime, (computeLatestStart(task)-deferredAt)/moveDelayDivisor)
	if queued.isFull(platform.getBackplaneRate()) {
		moveAt = max(moveAt, now+max(minRetryDelay, wireTime/2))
	}
	transferTime = handoffTime + custodian.estimateTransferTime(task.Cell, queued.byteCount+byteCount)
	if ledger.IsOverrunning(task) && !hasLostReservation(task) {
		moveAt = max(moveAt, max(deferredAt, getReservationEnd(task))+overrunMoveDelay)
	} else if getGracePeriod(now, task) > 0 && !queued.isFull(platform.getBackplaneRate()) {
		// Once it is suspended, the job can no longer save its state.
		return transferTime, now
	}
	return transferTime, max(moveAt, computeWaitEnd(now, task, transferTime))
}

// pullTask starts to move a started task that its reservation does not cover to
// cell, if it can finish in the load that is free there. It reports whether the move has begun.
func (p *Planner) pullTask(now int64, task *ledgerpb.Task, cell *cellEntry) bool {
	if task.Cell == cell.name || !p.custodian.isConnected(task.Cell) || now < p.custodian.moveRetryTimes[task.Id] {
		return false
	}
	transferTime, moveAt := p.planTransfer(now, task)
	if _, isBlocked := p.checkHost(task, cell); isBlocked || moveAt > now {
		return false
	}
	demand := p.newCellDemand(now, task, cell)
	demand.Start, demand.LatestStart = now+transferTime, now+transferTime
	profile, found := p.fitProfile(now, task, cell, &demand)
	return found && p.confirmMove(now, task, transferTime) &&
		p.custodian.startMove(now, task, placement{cell.Cell, toSegments(profile)}, umbrav1.ReasonCode_REASON_CODE_REBALANCED)
}

// chooseForce returns how far a started task may go to be covered again. One that is
// not large evicts nothing while it has time to wait for a cell to pull it. Making room
// reads whole cells, so a planner that is late does it only for critical tasks.
func (p *Planner) chooseForce(now int64, task *ledgerpb.Task) force {
	if task.Spec.Priority != umbrav1.Priority_PRIORITY_CRITICAL && p.backlog.isLate(now) {
		return forceNone
	}
	if now+minRetryDelay < computeExpiry(task) && !p.fleet.isLarge(task.Spec) && task.Spec.Priority != umbrav1.Priority_PRIORITY_CRITICAL {
		return forceRelocate
	}
	return forceEvict
}
