package planner

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/base/hashindex"
	"github.com/kobalt-orbital/umbra/internal/base/prefetch"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/estimates"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// findPreemptionPlan returns a plan that preempts others for the task on another cell than
// that of its instance, or nil. It takes the first plan that costs no task its profile, and
// otherwise the cheapest.
func (p *Planner) findPreemptionPlan(now int64, task *ledgerpb.Task, earliestStart int64, rank ledgerpb.Rank, level preemption.Level) *preemption.Plan {
	limiter := p.fleet.findSearchLimiter(task, rank)
	if limiter != nil && limiter.isExhausted(now) {
		return nil
	}
	var best *preemption.Plan
	sampleCount, remainingAttempts := p.countPreemptionProbes(task, rank, level)
	costBefore := p.committer.GetCost()
	minLoad, start := getMinLoad(task.Spec), max(earliestStart, task.Spec.EarliestStart)
	isScreened := level < preemption.LevelEviction && rank != ledger.RankCritical && !p.isBacklogShort()
	demand, relocatedPower := p.newDemand(now, task, lifecycle.ComputeNewInstanceWork(now, task)), int64(0)
	if level == preemption.LevelRelocation {
		relocatedPower = task.Spec.Power / minRelocationRatio
	}
	p.fleet.sampleCells(now, task, sampleCount, false, func(cell *cellEntry) bool {
		fall := cell.trend.PredictRamp(now, estimates.RampLookahead)
		if cell.name == task.Cell && ledger.IsStarted(task) || !minLoad.FitsIn(cell.Timeline.At(start).Limit.Minus(fall)) {
			return false
		}
		if (isScreened || level == preemption.LevelSlack) && fall != (timeline.Load{}) {
			// The cell's jobs need their slack for the rest of the ramp.
			return false
		}
		if level == preemption.LevelSlack && !p.fleet.hasSlackFor(now, task, cell) {
			p.committer.AddCost(1)
			remainingAttempts--
			return remainingAttempts == 0
		}
		if level != preemption.LevelEviction && cell.TaskCount() >= ledger.MaxTasksPerCell {
			// Only an eviction frees a slot.
			return false
		}
		_, lacksLinks := p.replicas.CheckLinks(now, task, cell.Cell)
		if _, isBlocked := p.checkHost(task, cell); isBlocked || lacksLinks || !p.fleet.mayPostponeOn(now, task, cell) {
			return false
		}
		p.committer.AddCost(2)
		if level == preemption.LevelSlack || !isScreened || cell.hasSpareWork(now, &demand, relocatedPower) {
			if plan := p.newCellPlan(now, cell); plan.AddTask(task, start, rank, level) && (best == nil || plan.IsBetterThan(best)) {
				best = plan
				p.scratch.retainLastPlan()
			}
		}
		remainingAttempts--
		return remainingAttempts == 0 || p.committer.GetCost() >= costBefore+maxPreemptionCost ||
			best != nil && best.DroppedWork == 0 && (best.Incoming[0].Start == start || rank != ledger.RankCritical)
	})
	if best != nil {
		best = p.delayPlanForSaves(now, best, task, level)
	}
	if limiter != nil {
		limiter.debt += p.committer.GetCost() - costBefore
	}
	return best
}

// countPreemptionProbes returns how many cells a search for victims samples, and on how many eligible ones it tries.
func (p *Planner) countPreemptionProbes(task *ledgerpb.Task, rank ledgerpb.Rank, level preemption.Level) (sampleCount, attemptCount int) {
	switch {
	case p.costRate.isIdle():
		return idleProbeCount, idleProbeCount
	case p.fleet.isLarge(task.Spec) && (rank == ledger.RankCritical || task.StartedAt != 0 || level == preemption.LevelRelocation):
		return probeCount, probeCount
	}
	return probeCount, preemptionProbeCount
}

// newCellPlan returns a tentative copy of the cell. It reuses the storage of the last one, unless retainLastPlan has taken that.
func (p *Planner) newCellPlan(now int64, cell *cellEntry) *preemption.Plan {
	p.scratch.tasks = slices.AppendSeq(p.scratch.tasks[:0], cell.TasksWithoutLease)
	p.prefetchRecords(p.scratch.tasks)
	plan := &p.scratch.plans[p.scratch.planIndex]
	plan.Reset(&planHost{planner: p, cell: cell}, now, cell.Cell, p.scratch.tasks)
	return plan
}

// retainLastPlan makes the last plan valid until the next call.
func (s *scratch) retainLastPlan() { s.planIndex = 1 - s.planIndex }

// prefetchRecords loads what a plan reads of tasks. Each loop follows one level of pointers, so its cache misses overlap.
func (p *Planner) prefetchRecords(tasks []*ledgerpb.Task) {
	for _, task := range tasks {
		prefetch.Struct(task)
	}
	for _, task := range tasks {
		prefetch.Struct(task.Spec)
		prefetch.String(task.Tenant)
		prefetch.Slice(task.Reservation)
		prefetch.Struct(&task.Decision.Version)
	}
	keys := &p.scratch.prefetchKeys
	keys.Reset()
	for _, task := range tasks {
		prefetch.Structs(task.Reservation[max(0, len(task.Reservation)-1):])
		keys.Tenants = append(keys.Tenants, hashindex.HashName(task.Tenant))
	}
	p.PrefetchIndexes(keys)
}

// planHost implements preemption.Host.
type planHost struct {
	planner *Planner
	cell    *cellEntry
	// preemptor is the tenant of the incoming task, or nil until that is known.
	preemptor *tenant
}

// NewHost implements preemption.Planner.
func (p *Planner) NewHost(cell *ledger.Cell) preemption.Host {
	return &planHost{planner: p, cell: p.fleet.cells.Get(cell.Name)}
}

func (h *planHost) NewDemand(now int64, task *ledgerpb.Task) timeline.Demand {
	return h.planner.newCellDemand(now, task, h.cell)
}

func (h *planHost) ComputeFinishMargin(task *ledgerpb.Task) int64 {
	return h.planner.margins.ComputeFinishMargin(task)
}

func (h *planHost) ComputeCutPadding(task *ledgerpb.Task) int64 {
	return max(minCutPadding, h.planner.limitPadding(task, getLongestCutPadding(task.Spec)))
}

func getLongestCutPadding(spec *ledgerpb.Spec) int64 {
	return min(spec.Duration/cutPaddingDivisor, maxPadding)
}

func (h *planHost) ComputeRank(task, incoming *ledgerpb.Task) ledgerpb.Rank {
	if h.preemptor == nil {
		h.preemptor = h.planner.getTenant(incoming.Tenant)
	}
	return h.planner.classifyTaskAgainst(task, h.planner.getTenant(task.Tenant), h.preemptor)
}

func (h *planHost) NewSlackFilter(now int64, incoming *ledgerpb.Task) preemption.SlackFilter {
	return h.planner.fleet.newSlackFilter(now, incoming)
}

func (h *planHost) EstimateDrainStart(task *ledgerpb.Task, window *ledgerpb.MaintenanceWindow) int64 {
	return subtractContactTime(h.cell.Cell, h.planner.estimateTransferStart(h.cell.Cell, window), task.Spec.StopGracePeriod)
}

func (h *planHost) ComputeRelocatablePower(now int64, incoming *ledgerpb.Task) int64 {
	return h.planner.computeRelocatablePower(now, incoming)
}

func (h *planHost) IsRelocatable(now int64, task, incoming *ledgerpb.Task) bool {
	return h.planner.isRelocatable(now, task, incoming)
}

func (h *planHost) FitIncoming(now int64, task *ledgerpb.Task, budget *timeline.Timeline, demand *timeline.Demand, needsCopies bool) ([]timeline.Grant, bool) {
	profile, found := h.planner.fitAroundDrains(h.cell, budget, demand, nil)
	if !found || task.Spec.UnpackedBytes > 0 && findStorageWait(now, budget, task, demand.GetOccupation(profile)).IsFound() {
		return nil, false
	}
	_, lacksCopies := h.planner.replicas.CheckCopyStorage(now, task, h.cell.Cell, demand.GetOccupation(profile))
	return profile, !lacksCopies || !needsCopies
}

func (h *planHost) AddStopReserve(now int64, task *ledgerpb.Task, budget *timeline.Timeline, demand *timeline.Demand, profile []timeline.Grant) {
	h.planner.addStopReserve(now, task, h.cell, budget, demand, profile)
}

func (h *planHost) ReplaceWindow(now int64, task *ledgerpb.Task, profile []timeline.Grant) {
	task.Reservation, task.StorageCells = lifecycle.ToSegments(profile), nil
	h.planner.replicas.ReserveStorage(now, task, nil)
}

func (h *planHost) AddCost(cost int64) { h.planner.committer.AddCost(cost) }
