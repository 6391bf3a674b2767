package planner

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/fluid"
	"github.com/kobalt-orbital/umbra/internal/planner/pipelines"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// A standard task often needs more load than one exit frees. If small batch tasks took each
// piece first, it would never start. So while standard tasks are urgent, cells let their free load accumulate.

// countStandardDemand adds request to the standardDemand of the pools of the waiter, which is queued.
func (f *fleet) countStandardDemand(w *waiter, request fluid.Amount) {
	if w.tier >= tierBatch || w.reservedCell != nil {
		return
	}
	// A pinned task that its platforms cannot serve takes nothing from the others.
	if w.isSelected || len(w.entries) > 0 && w.entries[0].pool == f.all {
		f.all.plan.standardDemand = f.all.plan.standardDemand.Plus(request)
	}
	for index := range w.entries {
		if pool, count := w.entries[index].pool, int64(len(w.entries)); pool != f.all {
			pool.plan.standardDemand = pool.plan.standardDemand.Plus(fluid.Amount{Power: request.Power / count, Work: request.Work / count})
		}
	}
}

// urgency divides a pool's waiters into the urgent ones, and those that could still start after all standard work.
// A batch task that would otherwise expire goes before a standard task that has the time, so the backlog keeps what can wait.
type urgency struct {
	// horizon is the highest rank of an urgent waiter. It is Never if standard work alone fills the pool.
	horizon, expiresAt int64
	// urgent is the part of total, the watts of the selected standard waiters, that is urgent.
	urgent, total int64
}

func (p *pool) getUrgency(now int64) *urgency {
	plan := &p.plan
	if now < plan.urgency.expiresAt {
		return &plan.urgency
	}
	result := urgency{horizon: Never, expiresAt: now + urgencyInterval}
	if start := p.findSupplyStart(&planQuery{now: now, latest: now + maxPlanHorizon}, tierBatch, plan.standardDemand.Plus(fluid.Amount{Power: 1, Work: 1})); start != Never {
		result.horizon = start + urgencyMargin
	}
	for level := tierStandard; level < tierBatch; level++ {
		result.urgent += plan.queues[level].SumThrough(result.horizon).Power
		result.total += plan.queues[level].Sum().Power
	}
	plan.urgency = result
	return &plan.urgency
}

// hasSurplus reports whether the power that soon becomes free in the pool exceeds the work of its standard waiters and arrivals.
// A batch task may then postpone jobs, because their work moves into time that standard work leaves idle.
func (f *fleet) hasSurplus(now int64, p *pool) bool {
	plan := &p.plan
	if plan.standardDemand.Power == 0 {
		return true
	}
	if now >= plan.surplusExpiresAt {
		horizon := f.getMeanDuration() * surplusHorizonPercent / 100
		demand := plan.standardDemand.Plus(predictArrivals(now, plan.inflows[:tierBatch], horizon*surplusArrivalPercent/100))
		plan.hasSurplus, plan.surplusExpiresAt = p.getSupply(now).MeasureWork(horizon) > demand.Work, now+urgencyInterval
	}
	return plan.hasSurplus
}

// getUrgentPercent returns about how many urgent standard tasks wait for each 100 cells of the pool.
// With isLending, it omits those with an instance, which cannot borrow on another cell.
func (p *pool) getUrgentPercent(now int64, isLending bool) int {
	count := p.queues.countSmallStandard()
	if isLending {
		count -= p.queues.startedStandardCount
	}
	percent := 100 * count / max(1, len(p.members))
	if percent == 0 {
		return 0
	}
	urgency := p.getUrgency(now)
	if 100*urgency.urgent < minUrgentPercent*urgency.total {
		// The other standard tasks take the pieces anyway.
		return 0
	}
	return int(timeline.MulDiv(int64(percent), urgency.urgent+1, urgency.total+1))
}

// isHeldFrom reports whether the pool holds its small pieces of free load back from the tier.
func (p *pool) isHeldFrom(now int64, level tier) bool {
	return level >= tierBatch && p.getUrgentPercent(now, false) > holdWaiterPercent
}

// isHeldForStandard reports whether batch tasks may not take the cell's free load, or with isLending its lent load.
// It is never true of a cell with much free load, which the standard tasks evidently cannot use.
func (f *fleet) isHeldForStandard(now int64, cell *cellEntry, isLending bool) bool {
	return f.all.getUrgentPercent(now, isLending)+cell.platform.getUrgentPercent(now, isLending) > holdWaiterPercent && !cell.hasFreePart(now, heldLoadDivisor)
}

// isHeldFromTask reports whether the task is a batch task with neither work nor a window to lose, and the cell's free load is held for standard ones.
// No standard task can claim the load of a gap later, so that is held only from a new pipeline, whose later stages would compete with them.
func (f *fleet) isHeldFromTask(now int64, task *ledgerpb.Task, cell *cellEntry, isLending bool) bool {
	if cell.gapFill.isLending && (task.NeededBy == 0 || ledger.ContinuesPipeline(task)) {
		return false
	}
	return task.Spec.Priority == umbrav1.Priority_PRIORITY_BATCH && task.StartedAt == 0 && !preemption.IsDisplaced(task) && now < pipelines.ComputeUrgentTime(task) && f.isHeldForStandard(now, cell, isLending)
}

// mayPostponeOn reports whether the task may make the cell's jobs yield.
func (f *fleet) mayPostponeOn(now int64, task *ledgerpb.Task, cell *cellEntry) bool {
	return !f.isHeldFromTask(now, task, cell, false) || f.hasSurplus(now, f.all) && f.hasSurplus(now, cell.platform)
}

// isBacklogShortFor reports whether so little standard work waits that an urgent task of the class rank may search although the plan has not selected it.
func (p *Planner) isBacklogShortFor(now int64, rank ledgerpb.Rank) bool {
	all := p.fleet.all
	if rank >= ledger.RankExcess {
		return all.queues.standardCount < entitledBacklogFactor*p.getShortBacklog()
	}
	return 100*all.queues.countSmallStandard() < holdWaiterPercent*len(all.members) || p.fleet.hasSurplus(now, all)
}
