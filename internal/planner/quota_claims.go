package planner

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
	"github.com/kobalt-orbital/umbra/internal/planner/quota"
)

// A task takes quota from its tenant's tasks on other shards through the servers. Each shard lists
// its waiters and its holders, and quota.PlanSteps tells each donor how much to reclaim before it gives.

const (
	// maxListedWaiters bounds the waiters of one report, and maxClaimSearches the placements that it tries.
	maxListedWaiters = 1024
	maxClaimSearches = 32
	// remoteYieldLead is how many milliseconds before its start a task claims the quota of overrunning jobs on other shards, whose save times are unknown.
	remoteYieldLead = shareTimeout + preemption.CaptureTime
)

// listQuotaWaiters returns the first tasks that wait for the quota of owner, except those that alone exceed its total.
func (p *Planner) listQuotaWaiters(now int64, owner *tenant) (uses []*ledgerpb.QuotaUse) {
	for _, id := range owner.lesseeIDs {
		if task := p.state.Task(id); lacksLeasedQuota(task) && task.Spec.Power <= owner.quota.Total[ledger.QuotaPower] && len(uses) < maxClaimSearches {
			uses = append(uses, describeQuotaWaiter(now, task, owner, nil))
		}
	}
	if !owner.hasQuotaWaiters() {
		return uses
	}
	searchCount, hasClaimant := 0, false
	for entry, count := owner.demoted.list.first, 0; entry != nil && count < maxListedWaiters; entry, count = entry.next, count+1 {
		w := entry.waiter
		if w.tier != tierOverQuota || w.isAboveQuota {
			continue
		}
		task := p.state.Task(w.id)
		use := describeQuotaWaiter(now, task, owner, w)
		// Only critical tasks claim several at a time.
		if searchCount < maxClaimSearches && (!hasClaimant || use.Priority == umbrav1.Priority_PRIORITY_CRITICAL) && p.mayTakeQuota(now, task, owner) {
			use.HasPlacement = p.lacksOnlyQuota(now, lifecycle.CopyTask(task), owner)
			searchCount, hasClaimant = searchCount+1, hasClaimant || use.HasPlacement
		}
		uses = append(uses, use)
	}
	return uses
}

// describeQuotaWaiter needs w, the waiter of task, unless task is overrunning.
func describeQuotaWaiter(now int64, task *ledgerpb.Task, owner *tenant, w *waiter) *ledgerpb.QuotaUse {
	use := &ledgerpb.QuotaUse{Amount: owner.quota.GetDemand(task).Encode(), Priority: getQuotaPriority(task), Duration: Never, HasStarted: true}
	if use.Priority != overrunPriority {
		use.Duration, use.Rank, use.HasStarted, use.Slack = ledger.GetInitialDuration(task), w.rank, mayOvertakeQuotaWaiters(task), lifecycle.ComputeExpiry(task)-now
		use.CanAwaitFailover = now < w.shareWaitEnd && use.Slack >= shareTimeout
	}
	return use
}

// lacksOnlyQuota reports whether task, a record that is not committed, would get a reservation without a quota. Holders yield only if it does.
func (p *Planner) lacksOnlyQuota(now int64, task *ledgerpb.Task, owner *tenant) bool {
	defer func(account quota.Account) { owner.quota = account }(owner.quota)
	owner.quota.Total[ledger.QuotaPower], owner.quota.Total[ledger.QuotaWork] = ledger.UnlimitedQuota, ledger.UnlimitedQuota
	owner.quota.Total[ledger.QuotaDevices] = ledger.UnlimitedQuota
	if ledger.IsStarted(task) {
		_, isContinued := p.continueTask(now, task, p.choosePreemptionLevel(now, task))
		return isContinued
	}
	nominee := p.nominateTask(now, task, owner)
	return nominee.cell != nil && (task.Spec.Priority == umbrav1.Priority_PRIORITY_CRITICAL || nominee.profile[0].Start <= now+remoteYieldLead)
}

// listQuotaHolders returns the tasks that one reclaimQuota can evict, in the order in which it does. Tasks without a device hide none that has one.
func (p *Planner) listQuotaHolders(now int64, owner *tenant) (uses []*ledgerpb.QuotaUse) {
	if owner.quotaHolders == nil {
		return nil
	}
	maxCount := maxQuotaVictims
	if owner.quota.Total[ledger.QuotaDevices] != ledger.UnlimitedQuota {
		maxCount *= 2
	}
	for task, amount := range p.listQuotaCandidates(owner, func(holder quotaHolder) bool { return len(uses) < maxQuotaVictims || holder.devices > 0 }) {
		uses = append(uses, &ledgerpb.QuotaUse{
			Amount: amount.Encode(), Duration: computeExpectedEnd(task) - now, Priority: getQuotaPriority(task),
			IsReleasing: task.Move != nil, MustStop: ledger.IsStarted(task) && task.Spec.ForbidSuspension,
		})
		if len(uses) == maxCount {
			break
		}
	}
	return uses
}

// reclaimQuota takes quota from tasks of at most maxPriority until owner holds at most limit. Their jobs may first save for slack milliseconds.
func (p *Planner) reclaimQuota(now int64, owner *tenant, limit ledger.QuotaAmount, maxPriority umbrav1.Priority, slack int64) {
	if owner.quotaHolders == nil {
		return
	}
	excess := quota.ComputeExcess(owner.quota.GetHeld().Plus(owner.getLeasedQuota()), limit)
	victims, _ := p.selectQuotaVictims(owner, excess, func(holder quotaHolder) bool { return holder.priority <= maxPriority })
	p.takeQuota(now, victims, slack, excess)
}
