package planner

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/pipelines"
	"github.com/kobalt-orbital/umbra/internal/planner/profiles"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// supplySampleCount bounds the cells whose limits one estimate of the fleet's supply integrates.
const supplySampleCount = 64

// EstimateSupply returns the watt-milliseconds that the limits of the cells allow within duration from now. It rejects
// pipelines, so it must not extend a passing state to a distant deadline: a cell counts while it is out of contact
// or of service, and with at least half of its rating. A pipeline that the estimate admits wrongly only waits for its latest start.
func (p *Planner) EstimateSupply(now, duration int64) int64 {
	cells := p.fleet.all.members
	count := min(len(cells), supplySampleCount)
	p.committer.AddCost(int64(count))
	var work int64
	for index := range count {
		cell, horizons := cells[index*len(cells)/count], [...]horizon{{time: now + duration}}
		cell.integrateLimits(now, horizons[:])
		work += max(horizons[0].power, min(cell.rating.Power/1000, maxSummedWatts)/2*duration)
	}
	return work / int64(max(1, count)) * int64(len(cells))
}

// GetCapacityWatts returns the sum of the present power limits of the schedulable cells.
func (p *Planner) GetCapacityWatts() int64 { return p.fleet.capacity.Power / 1000 }

// ComputeWeightedShare returns the part of work that the tenant's weight is of the weights of all tenants with live tasks.
func (p *Planner) ComputeWeightedShare(tenant string, work int64) int64 {
	return timeline.MulDiv(work, p.getTenant(tenant).weight, max(1, p.tenants.totalWeight))
}

// EstimateStageOverhead returns how much longer than its job the task is expected to take, from its decision to that of its consumers.
func (p *Planner) EstimateStageOverhead(task *ledgerpb.Task) int64 {
	return lifecycle.GetPaddingTime(task) + p.margins.GetExtraPadding(task.Spec) + p.margins.ComputeFinishMargin(task)
}

// IsContended reports whether more than a few tasks wait for capacity.
func (p *Planner) IsContended() bool {
	count := p.fleet.all.queues.count
	for _, pool := range p.fleet.constrainedPools {
		count += pool.queues.count
	}
	for _, platform := range p.fleet.platforms {
		if count >= minShortBacklog {
			break
		}
		count += platform.queues.count
	}
	return count >= minShortBacklog
}

// IdentifyQueue returns a key that is equal for the pending tasks which wait for the same capacity with the same precedence.
func (p *Planner) IdentifyQueue(task *ledgerpb.Task) pipelines.QueueKey {
	_, constraints := extractConstraints(task.Spec)
	key := pipelines.QueueKey{Tier: int(p.findWaiterTier(task, p.getTenant(task.Tenant), p.backlog.waiters[task.Id])), Constraints: constraints}
	if key.Tier == int(tierOverQuota) {
		key.Tenant = task.Tenant
	}
	return key
}

// findStageTier returns the lowest tier in which the task waits, because the work of its pipeline would otherwise be lost. That is tierUnqueued for any other task.
// The pipeline of a dominant tenant must first have competed in its own tier, so that a trivial dependency gains it nothing.
func (p *Planner) findStageTier(task *ledgerpb.Task, owner *tenant) tier {
	switch {
	case p.getTime() < pipelines.ComputeUrgentTime(task) || !p.pipelines.HasCompeted(task) && p.isDominant(owner.started, owner, owner):
		return tierUnqueued
	case task.Spec.Priority != umbrav1.Priority_PRIORITY_BATCH && !p.fleet.reachesShare(owner.started, p.computeShare(owner, owner, minStageSharePercent)):
		return tierStandard
	}
	return tierExcess
}

// awaitPipeline decides task, a new record with a group, if it must not start before its pipeline is admitted. It reports whether it has.
func (p *Planner) awaitPipeline(now int64, task *ledgerpb.Task) bool {
	if !p.pipelines.ShouldAwaitConsumers(now, task) {
		return false
	}
	if !p.rejectInfeasible(now, task) && !p.requireApproval(now, task) {
		pipelines.DeferForConsumers(now, task)
	}
	return true
}

// reviewPollInterval is how often, in milliseconds, a first stage checks whether its pipeline has been admitted.
const reviewPollInterval = 50

// endPipelineWait decides old, which awaitPipeline has deferred, unless its pipeline still awaits admission.
func (p *Planner) endPipelineWait(now int64, w *waiter, old *ledgerpb.Task) {
	if latest := pipelines.GetLatestRelease(old); now < latest && p.pipelines.IsUnderReview(old) {
		p.setRetry(w, min(latest, now+reviewPollInterval))
		return
	}
	task := lifecycle.CopyTask(old)
	task.NeededBy = p.dependencies.GetNeededBy(task)
	p.commitRetry(now, w, old, append(p.admitTask(now, task, w.owner), task)...)
}

// replanExpiredTask reports whether task, a new record that has expired, can wait on with a shorter plan. A declaration that
// fitted the whole time to the deadline need not fit what the backlog, or the earlier stages of its pipeline, leave of it.
func (p *Planner) replanExpiredTask(now int64, task *ledgerpb.Task, cause lifecycle.Cause) bool {
	isStage := ledger.HasDependencies(task.Spec) || ledger.ContinuesPipeline(task) || p.dependencies.HasConsumers(task.Id)
	mayShorten := !ledger.IsAbandoned(task) && task.Epoch == 0 && task.Decision != nil
	if !dropExpiredExtension(now, task) && (!mayShorten || !profiles.ShortenPlan(p.state, now, task, isStage)) {
		return false
	}
	if !ledger.IsBlocked(task) {
		lifecycle.DecideTask(now, task, cause)
	}
	return true
}
