package planner

import (
	"cmp"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/gaps"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
)

// maxMissesPerPacking bounds the waiters for which one pass over a cell plans in vain.
const maxMissesPerPacking = 32

// packGap dispatches waiters that would expire before the cell's next contact, by postponing jobs that still meet their deadlines.
// A gap's end is otherwise idle, since only the tasks that wait at its start can fill it. It returns false if it must continue in the next Tick.
func (p *Planner) packGap(now int64, cell *cellEntry, horizon gaps.Horizon) bool {
	progress := &cell.gapFill
	if len(progress.missedIDs) == maxMissesPerPacking {
		return true
	}
	for _, w := range p.listExpiringWaiters(cell, horizon.End) {
		if len(progress.missedIDs) == maxMissesPerPacking || slices.Contains(progress.missedIDs, w.id) {
			continue
		}
		if p.backlog.waiters[w.id] != w || !p.dispatchTask(now, now, p.state.Task(w.id), cell, preemption.LevelDelay) {
			progress.missedIDs = append(progress.missedIDs, w.id)
		}
		if !p.committer.IsWithinCostLimit() {
			return false
		}
	}
	return true
}

// reserveLargeTasks places the large waiters that would expire before the cell's next contact, as packGap does, but before the horizon opens.
// By then, small jobs without slack have started on every cell. It precedes the fill, which would start those first.
func (p *Planner) reserveLargeTasks(now int64, cell *cellEntry) {
	horizon := p.findHorizon(now, cell)
	if now < max(horizon.ReservesAt, cell.nextLargeReservationAt) || now >= horizon.OpensAt || cell.isCordoned {
		return
	}
	cell.nextLargeReservationAt = now + (horizon.OpensAt-horizon.ReservesAt)/gapFillCount
	for _, w := range p.listExpiringWaiters(cell, horizon.End) {
		if !p.committer.IsWithinCostLimit() {
			return
		}
		if p.backlog.waiters[w.id] != w || 2*w.power < p.fleet.all.ratings.GetMedianPower() {
			continue
		}
		// A window of a task with a device would be revoked in the gap.
		if old := p.state.Task(w.id); old.Spec.Resources == nil {
			if plan := p.planWaiter(now, now, old, cell, preemption.LevelDelay); plan != nil {
				p.commitWaiterPlan(now, old, plan)
			}
		}
	}
}

// listCellQueues returns the queues whose waiters may use the cell.
func (p *Planner) listCellQueues(cell *cellEntry) []*waitQueues {
	pools := []*waitQueues{&cell.platform.queues, &p.fleet.all.queues}
	for _, constrained := range cell.group.pools {
		if constrained.hasWaitersFor(cell) {
			pools = append(pools, &constrained.queues)
		}
	}
	return pools
}

// listExpiringWaiters returns the first waiters of each of the cell's queues that have neither an instance nor a window, and
// expire before end. They are in order of tier, and then the largest first, since small ones fit around it.
func (p *Planner) listExpiringWaiters(cell *cellEntry, end int64) (waiters []*waiter) {
	for _, queues := range p.listCellQueues(cell) {
		for w := range queues.listFirstWaiters(len(queues.rows)) {
			if w.reservedCell == nil && w.end-w.work/w.power < end {
				waiters = append(waiters, w)
			}
		}
	}
	p.committer.AddCost(int64(1 + len(waiters)/4))
	slices.SortStableFunc(waiters, func(a, b *waiter) int { return cmp.Or(cmp.Compare(a.tier, b.tier), cmp.Compare(b.work, a.work)) })
	return waiters
}

// dispatchTask gives old an instance on the cell from earliestStart on, if it is pending and the jobs there can yield as far as level allows. It reports whether it has.
func (p *Planner) dispatchTask(now, earliestStart int64, old *ledgerpb.Task, cell *cellEntry, level preemption.Level) bool {
	plan := p.planWaiter(now, earliestStart, old, cell, level)
	return plan != nil && p.canDispatch(now, old, cell, plan.Incoming[0].Start) && p.commitWaiterPlan(now, old, plan)
}

// planWaiter returns a plan that runs old on the cell from earliestStart on, or nil if old has started or the jobs there cannot yield as far as level allows.
func (p *Planner) planWaiter(now, earliestStart int64, old *ledgerpb.Task, cell *cellEntry, level preemption.Level) *preemption.Plan {
	if p.committer.AddCost(1); ledger.IsStarted(old) || !p.fleet.mayPostponeOn(now, old, cell) {
		return nil
	}
	owner := p.getTenant(old.Tenant)
	_, isHeld := p.checkPolicy(old, owner)
	if _, isBlocked := p.checkHost(old, cell); isHeld || isBlocked {
		return nil
	}
	plan := p.newCellPlan(now, cell)
	if !plan.AddTask(old, earliestStart, p.classifyTask(old, owner), level) {
		return nil
	}
	p.scratch.retainLastPlan()
	if plan = p.delayPlanForSaves(now, plan, old, level); plan == nil || plan.Incoming[0].Start < earliestStart {
		return nil
	}
	if ledger.HasAdvanceReservation(old) && p.discardsLeasedWork(now, old, cell, plan.Incoming) {
		return nil // The reconciliation would postpone the window again.
	}
	return plan
}

// commitWaiterPlan commits plan, a result of planWaiter for old, and reports whether the ledger has accepted it.
func (p *Planner) commitWaiterPlan(now int64, old *ledgerpb.Task, plan *preemption.Plan) bool {
	nominee, task := p.nominateIncoming(now, plan, old), lifecycle.CopyTask(old)
	displaced := p.applyNomination(now, task, &nominee)
	return !p.delaysDependency(now, old, displaced) && p.committer.CommitTasks(now, append(displaced, task)...) == nil
}
