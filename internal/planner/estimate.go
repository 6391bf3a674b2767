package planner

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/estimates"
	"github.com/kobalt-orbital/umbra/internal/planner/fluid"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/profiles"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// poolPlan is the fluid plan of one pool: the power that becomes free, and by tier the selected waiters and the arrivals that take it.
//
// It selects a waiting task if it has a start for it. Only selected tasks count against later ones, are offered free load
// first within their tier, and search for an advance reservation. The others are told that they are unlikely to run.
type poolPlan struct {
	// supply is nil for a platform until a task waits for it, which spares every other start and exit the update.
	supply  *fluid.Supply
	queues  [queuedTierCount]fluid.Queue
	inflows [queuedTierCount]fluid.Inflow
	// standardDemand sums the waiters above tierBatch that have no reservation, selected or not.
	standardDemand fluid.Amount
	urgency        urgency
	starts         startRates
	// hasSurplus caches fleet.hasSurplus until surplusExpiresAt.
	hasSurplus       bool
	surplusExpiresAt int64
	// overtakenShare is the mean share of its tier, in 1/shareScale, that a recent arrival has gone ahead of.
	overtakenShare int64
	contacts       contactSupply
}

// estimate is when a task without a reservation is expected to start. That is Never if the plan does not select it.
type estimate int64

func (e estimate) isSelected() bool { return e != Never }

// snapTo returns the start of decision's estimated window if e confirms it, and otherwise e.
func (e estimate) snapTo(now int64, decision *ledgerpb.Decision) estimate {
	stated := decision.WindowStart
	if tolerance := getWindowTolerance(decision); !decision.WindowUnlikely && now <= stated && stated-tolerance <= int64(e) && int64(e) <= stated+tolerance {
		return estimate(stated)
	}
	return e
}

// getWindowTolerance returns by how much a start may differ from the decision's estimate that has proved right.
func getWindowTolerance(decision *ledgerpb.Decision) int64 {
	return max(minWindowTolerance, (decision.WindowStart-decision.DecidedAt)/4)
}

// computeRequest returns the size of the work that no reservation of a started task covers, or of all that a pending task has left.
func computeRequest(task *ledgerpb.Task) fluid.Amount {
	power, duration := estimates.ToWatts(task.Spec.Power), computeWaitingWork(task)/task.Spec.Power
	return fluid.Amount{Power: power, Work: power * min(duration+lifecycle.ProfilePadding, maxPlanHorizon)}
}

func computeWaitingWork(task *ledgerpb.Task) int64 {
	if ledger.IsStarted(task) {
		return lifecycle.ComputeUncoveredWork(task)
	}
	return max(0, ledger.ComputeTotalWork(task)-task.WorkDone)
}

// divideRequest returns the part of request that each of poolCount platforms expects.
func divideRequest(request fluid.Amount, poolCount int) fluid.Amount {
	return fluid.Amount{Power: timeline.DivideUp(request.Power, int64(poolCount)), Work: request.Work / int64(poolCount)}
}

// isInPlan reports whether the plans count the waiter, which is queued. An advance reservation is in their supply instead.
func (w *waiter) isInPlan() bool {
	return w.isSelected && !w.isOverdue && w.reservedCell == nil && w.tier < tierOverQuota
}

func (f *fleet) addToPlans(w *waiter) {
	if !w.isInPlan() {
		return
	}
	w.position = f.all.plan.queues[w.tier].Add(w.rank, w.request)
	for index := range w.entries {
		if entry := &w.entries[index]; entry.pool != f.all {
			entry.position = entry.pool.plan.queues[w.tier].Add(w.rank, divideRequest(w.request, len(w.entries)))
		}
	}
}

func (f *fleet) removeFromPlans(w *waiter) {
	if !w.isInPlan() {
		return
	}
	f.all.plan.queues[w.tier].Remove(w.position, w.request)
	for index := range w.entries {
		if entry := &w.entries[index]; entry.pool != f.all {
			entry.pool.plan.queues[w.tier].Remove(entry.position, divideRequest(w.request, len(w.entries)))
		}
	}
}

// countArrival adds a task that is new or no longer blocked, and competes in the given tier, to the inflows.
func (f *fleet) countArrival(now int64, task *ledgerpb.Task, level tier) {
	power := estimates.ToWatts(task.Spec.Power)
	request := fluid.Amount{Power: power, Work: power * min(ledger.GetInitialDuration(task), maxPlanHorizon)}
	if len(task.Spec.Platforms) == 0 || isSelectedByDecision(task) {
		f.all.plan.inflows[level].Add(now, request)
	}
	for _, name := range task.Spec.Platforms {
		if platform := f.platforms[name]; platform != nil {
			platform.plan.inflows[level].Add(now, divideRequest(request, len(task.Spec.Platforms)))
		}
	}
}

// planQuery asks when a request with a rank starts, if that is by latest.
type planQuery struct {
	now, latest, rank int64
	// shortWait is the result of fleet.getShortWait.
	shortWait int64
	// mayHaveGaps is false if no cell can be in a planned gap.
	mayHaveGaps bool
	request     fluid.Amount
	spec        *ledgerpb.Spec
	// waiter is the request's own entry in the plans, or nil.
	waiter *waiter
}

// findStart returns when the request starts in the pool if it waits in the given tier, or Never. position may be nil.
func (p *pool) findStart(query *planQuery, level tier, request fluid.Amount, position *fluid.Position) int64 {
	plan := &p.plan
	var ahead fluid.Amount
	if position != nil {
		ahead = plan.queues[level].SumBefore(*position)
	} else {
		ahead = plan.queues[level].SumThrough(query.rank)
	}
	tierAhead := ahead.Power
	wait := plan.starts.estimateWait(query, level, ahead.Power*blockingPercent/100+request.Power)
	if wait <= min(query.shortWait, query.latest-query.now) && !p.isHeldFrom(query.now, level) {
		return query.now + wait
	}
	firstHigher := tierUrgent
	if level >= tierBatch {
		ahead, firstHigher = ahead.Plus(plan.standardDemand), tierBatch
	}
	for higher := firstHigher; higher < level; higher++ {
		ahead = ahead.Plus(plan.queues[higher].Sum())
	}
	start := p.findSupplyStart(query, level, ahead.Plus(request))
	if start == Never {
		return Never
	}
	return max(start, p.findOvertakenStart(query, level, ahead.Plus(request), tierAhead))
}

// findSupplyStart returns when all of demand has started, while the arrivals of the tiers above level overtake it. That is Never if it is after query.latest.
func (p *pool) findSupplyStart(query *planQuery, level tier, demand fluid.Amount) int64 {
	start, found := p.getSupply(query.now).FindStart(query.latest, demand, p.listContactRises(query), func(wait int64) fluid.Amount {
		return predictArrivals(query.now, p.plan.inflows[:level], wait)
	})
	if !found {
		return Never
	}
	return start
}

// findStart returns when the request starts if it waits in the given tier: once the fleet and one of its platforms have the power.
func (f *fleet) findStart(query *planQuery, level tier) int64 {
	var buffer [4]*pool
	w, pools := query.waiter, f.listPools(query.spec, buffer[:0])
	for _, pool := range pools {
		if start := pool.findPromptStart(query, level); start != Never {
			return start
		}
	}
	isInPlan := w != nil && w.isInPlan() && w.tier == level
	var position *fluid.Position
	if isInPlan {
		position = &w.position
	}
	start := f.all.findStart(query, level, query.request, position)
	if start == Never || len(query.spec.Platforms) == 0 {
		return start
	}
	platformStart := int64(Never)
	for index, pool := range pools {
		position = nil
		if isInPlan && len(w.entries) == len(pools) && w.entries[index].pool == pool {
			position = &w.entries[index].position
		}
		platformStart = min(platformStart, pool.findStart(query, level, divideRequest(query.request, len(pools)), position))
	}
	return max(start, platformStart)
}

// findStart returns when a demoted request starts if the tenant's tasks hold at most limit watts, or Never.
// The tasks that hold that power and the demoted ones ahead must first have done their work, except for those still running then.
func (t *tenant) findStart(query *planQuery, limit int64) int64 {
	request, w := query.request, query.waiter
	var ahead fluid.Amount
	if w != nil && w.isSelected && w.tier.isDemoted() {
		ahead = t.demoted.selected.SumBefore(w.tenantEntry.position)
	} else if t.demoted != nil {
		ahead = t.demoted.selected.SumThrough(getTenantRank(query.spec.Priority, query.rank))
	}
	limit = max(1, limit/request.Power) * request.Power
	meanDuration := (ahead.Work + request.Work) / (ahead.Power + request.Power)
	work := max(0, t.reservationEnds.Work-t.reservationEnds.Power*query.now) + ahead.Work - (limit-request.Power)*meanDuration/2
	if wait := max(0, work) / limit; wait <= query.latest-query.now {
		return query.now + wait
	}
	return Never
}

// estimateStart returns when the task, which cannot get a reservation now, is expected to start, if that is by latest.
func (p *Planner) estimateStart(now, latest int64, task *ledgerpb.Task, owner *tenant) estimate {
	p.committer.AddCost(1)
	if !p.fleet.mayOfferPower(now, max(now, latest), task) {
		return Never
	}
	w := p.backlog.waiters[task.Id]
	query := planQuery{now: now, latest: max(now, min(latest, now+maxPlanHorizon)), rank: computeUrgencyRank(task), request: computeRequest(task), spec: task.Spec, waiter: w}
	query.shortWait, query.mayHaveGaps = p.fleet.getShortWait(), p.state.HasLinkPlans()
	var start int64
	switch level := p.findWaiterTier(task, owner, w); {
	case level == tierOverQuota:
		start = owner.findStart(&query, p.getQuotaWatts(task, owner))
	case level.isDemoted() && p.tenants.totalWeight > owner.weight:
		// The tenant gets its share in the tier of the task's priority, and anything beyond in this one.
		start = owner.findStart(&query, estimates.ToWatts(p.computeShare(owner, owner, minSharePercent)))
		if start != Never {
			start = max(start, p.fleet.findStart(&query, getTier(ledger.GetPriorityRank(task.Spec))))
		}
		start = min(start, p.fleet.findStart(&query, level))
	default:
		start = p.fleet.findStart(&query, level)
	}
	if contactAt := p.FindFirstContact(now, task.Spec); contactAt > start {
		if start = contactAt; start > latest {
			return Never
		}
	}
	return estimate(max(start, getReadyTime(task)))
}

// estimateShorterPlan replaces the warning in the uncommitted decision of task by a window, if the
// shorter plan that replanExpiredTask would give it has one. The plans select the task only once it has that plan.
func (p *Planner) estimateShorterPlan(now int64, task *ledgerpb.Task) {
	decision := task.Decision
	if !decision.WindowUnlikely || task.Epoch > 0 || task.Prediction.GetSimilarJobCount() == 0 {
		return
	}
	shortened := lifecycle.CopyTask(task)
	if !profiles.ShortenPlan(p.state, max(now, lifecycle.ComputeExpiry(task)), shortened, false) {
		return
	}
	if start := p.estimateStart(now, lifecycle.ComputeExpiry(shortened), shortened, p.getTenant(task.Tenant)); start.isSelected() {
		decision.WindowUnlikely, decision.WindowStart = false, max(int64(start), decision.WindowStart+1)
		decision.WindowEnd = decision.WindowStart + ledger.GetInitialDuration(shortened)
	}
}

// isSelectedByDecision reports whether the task's decision has a start for its present plan.
func isSelectedByDecision(task *ledgerpb.Task) bool {
	decision := task.Decision
	return !decision.WindowUnlikely && (task.Epoch > 0 || decision.WindowReserved || decision.WindowStart <= max(decision.DecidedAt, lifecycle.ComputeLatestStart(task)))
}

// getQuotaWatts returns the power that the tenant's tasks hold while task waits for its quota.
func (p *Planner) getQuotaWatts(task *ledgerpb.Task, owner *tenant) int64 {
	share := owner.quota.Share[ledger.QuotaPower]
	if cause, _ := p.checkQuota(task, owner); cause.Resource == umbrav1.Resource_RESOURCE_POWER && share != ledger.UnlimitedQuota {
		return estimates.ToWatts(max(1, share))
	}
	return owner.reservationEnds.Power
}

// getSupply returns the pool's supply as of now. The first call for a platform reads its tasks.
func (p *pool) getSupply(now int64) *fluid.Supply {
	if p.plan.supply == nil {
		p.plan.supply = &fluid.Supply{}
		for _, cell := range p.members {
			estimates.ReplaceSupplyLimits(nil, cell.Record, p.plan.supply)
			for task := range cell.Tasks() {
				if task.Cell == cell.name {
					estimates.AddReservation(p.plan.supply, task, computeExpectedEnd(task), 1)
				}
			}
		}
	}
	p.plan.supply.Advance(now)
	return p.plan.supply
}
