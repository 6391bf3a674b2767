package planner

import (
	"math"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// A critical task takes quota from its tenant's tasks on other shards through the servers. Its shard lists
// it as a claim, and the servers lower the others' shares with Command.reclaim_to before they raise its own.
// Any other task takes that of overrunning jobs in the same way, if its shard lists it with QuotaUse.has_placement.

// maxCriticalClaims bounds the placements that ListCriticalClaims tries.
const maxCriticalClaims = 32

// Times, in milliseconds.
const (
	// shareTimeout bounds the wait of a claim for a command from the coordinator of the shares, which may be down.
	shareTimeout = 3_000
	// shareRaiseDelay allows for the step in which the servers raise shares after they have reclaimed quota.
	shareRaiseDelay = 250
	// remoteYieldLead is how long before its start a task claims the quota of overrunning jobs on other shards, whose save times are unknown.
	remoteYieldLead = shareTimeout + minSaveTime
)

// computeShareWaitEnd returns until when a task that exceeds limits takes no quota on this shard, because others may have unused quota.
func (p *Planner) computeShareWaitEnd(now int64, task *ledgerpb.Task, limits quota) int64 {
	total := p.getTotalQuota(task.Tenant)
	if p.state.Policy().ShardCount <= 1 || limits.runningPower >= total.RunningPower && limits.reservedWork >= total.ReservedWork {
		return 0
	}
	waitEnd := now + shareTimeout
	if w := p.backlog.waiters[task.Id]; w != nil && w.tier == tierOverQuota {
		waitEnd = w.shareWaitEnd
	}
	return min(waitEnd, lifecycle.ComputeExpiry(task)-minQuotaWaitSlack)
}

func toMicrojoules(millijoules int64) int64 { return 1000 * min(millijoules, math.MaxInt64/1000) }

// MeasureReclaimableQuota returns the power and the work that one Command.reclaim_to can take from the tenant's tasks.
func (p *Planner) MeasureReclaimableQuota(name string) *ledgerpb.Quota {
	var power, work, holderCount int64
	if holders := p.getTenant(name).quotaHolders; holders != nil {
		holders.Scan(func(holder quotaHolder) bool {
			power, work, holderCount = power+holder.power, work+holder.work, holderCount+1
			return holderCount < maxQuotaVictims
		})
	}
	return &ledgerpb.Quota{RunningPower: power, ReservedWork: toMicrojoules(work)}
}

// listClaimants returns the first tasks of owner that wait for quota, have at least minPriority, and may take it from other tasks.
func (p *Planner) listClaimants(now int64, owner *tenant, minPriority umbrav1.Priority) (waiters []*waiter) {
	if slices.Max(owner.overQuotaCounts[minPriority:]) == 0 {
		return nil
	}
	for entry, count := owner.demoted.list.first, 0; entry != nil && count < maxMeasuredWaiters && len(waiters) < maxCriticalClaims; entry, count = entry.next, count+1 {
		task := p.state.Task(entry.waiter.id)
		if getQuotaPriority(task) < minPriority {
			break
		}
		if entry.waiter.tier == tierOverQuota && !entry.waiter.isAboveQuota && p.mayTakeQuota(now, task, owner) {
			waiters = append(waiters, entry.waiter)
		}
	}
	return waiters
}

// findFirstClaimant returns the first of listClaimants that lacks only the quota, or nil.
func (p *Planner) findFirstClaimant(now int64, owner *tenant) *waiter {
	for _, w := range p.listClaimants(now, owner, umbrav1.Priority_PRIORITY_BATCH) {
		if p.lacksOnlyQuota(now, lifecycle.CopyTask(p.state.Task(w.id)), owner) {
			return w
		}
	}
	return nil
}

// ListCriticalClaims returns the power and the work of the tenant's first critical tasks that wait for quota, and have a placement otherwise.
func (p *Planner) ListCriticalClaims(now int64, name string) (claims []*ledgerpb.Quota) {
	now, owner := max(now, p.state.Time()), p.getTenant(name)
	for _, w := range p.listClaimants(now, owner, umbrav1.Priority_PRIORITY_CRITICAL) {
		if task := p.state.Task(w.id); p.lacksOnlyQuota(now, lifecycle.CopyTask(task), owner) {
			claims = append(claims, &ledgerpb.Quota{RunningPower: task.Spec.Power, ReservedWork: toMicrojoules(computeQuotaWork(task))})
		}
	}
	return claims
}

// lacksOnlyQuota reports whether task, a record that is not committed, would get a reservation without a quota. Otherwise its victims would yield for nothing.
func (p *Planner) lacksOnlyQuota(now int64, task *ledgerpb.Task, owner *tenant) bool {
	defer func(limits quota) { owner.limits = limits }(owner.limits)
	owner.limits.runningPower, owner.limits.reservedWork = 0, 0
	if ledger.IsStarted(task) {
		_, isContinued := p.continueTask(now, task, p.choosePreemptionLevel(now, task))
		return isContinued
	}
	nominee := p.nominateTask(now, task, owner)
	return nominee.cell != nil && computeQuotaYieldTime(now, task, &nominee, quotaYield{waitEnd: now + remoteYieldLead}) <= now
}

// changeQuota runs a command with set_quota. Tasks that may take quota then try at once, since a larger share may let them take the rest on this shard.
func (p *Planner) changeQuota(now int64, command *ledgerpb.Command) *ledgerpb.Result {
	share := command.GetSetQuota()
	result := p.setQuota(now, share, command.ReadSequence)
	if result.Refusal != ledgerpb.Refusal_REFUSAL_NONE {
		return result
	}
	if command.ReclaimTo != nil {
		victims, cause := p.selectQuotaVictims(share.Tenant, command.ReclaimTo, command.ReclaimsOnlyOverruns)
		p.takeQuota(now, victims, command.ReclaimSlack, cause)
	}
	if command.SaveTo != nil {
		victims, cause := p.selectQuotaVictims(share.Tenant, command.SaveTo, command.ReclaimsOnlyOverruns)
		p.startQuotaSaves(now, p.planQuotaYield(now, victims, command.ReclaimSlack, cause))
	}
	owner, minPriority := p.getTenant(share.Tenant), umbrav1.Priority_PRIORITY_CRITICAL
	if owner.hasOverrunningHolder() {
		minPriority = umbrav1.Priority_PRIORITY_BATCH
	}
	for _, w := range p.listClaimants(now, owner, minPriority) {
		if command.AwaitsOtherShards {
			w.shareWaitEnd = now + shareTimeout
		} else if command.ReclaimTo != nil {
			// The unused quota of all shards is too little.
			w.shareWaitEnd = min(w.shareWaitEnd, now+shareRaiseDelay)
		}
		p.setRetry(w, now)
	}
	for _, id := range p.listBlockedOverruns(owner) {
		if w := p.backlog.waiters[id]; w != nil {
			p.setRetry(w, now)
		}
	}
	return result
}

// selectQuotaVictims returns the tasks without which the tenant is within the power and the work of limits.
func (p *Planner) selectQuotaVictims(name string, limits *ledgerpb.Quota, selectsOnlyOverruns bool) (victims []*ledgerpb.Task, cause lifecycle.Cause) {
	owner := p.getTenant(name)
	if owner.quotaHolders == nil {
		return nil, cause
	}
	total, power, work := p.getTotalQuota(name), owner.reserved.Power, owner.reservedWork
	owner.quotaHolders.Scan(func(holder quotaHolder) bool {
		const reason = umbrav1.ReasonCode_REASON_CODE_QUOTA_EXCEEDED
		switch {
		case selectsOnlyOverruns && !holder.isOverrunning():
			return false
		case total.RunningPower > 0 && power > limits.RunningPower:
			cause = lifecycle.NewCause(reason, umbrav1.Resource_RESOURCE_POWER, power, limits.RunningPower)
		case total.ReservedWork > 0 && work > limits.ReservedWork/1000:
			cause = lifecycle.NewCause(reason, umbrav1.Resource_RESOURCE_ENERGY, toMicrojoules(work), limits.ReservedWork)
		default:
			return false
		}
		victims = append(victims, p.state.Task(holder.id))
		power, work = power-holder.power, work-holder.work
		return len(victims) < maxQuotaVictims
	})
	return victims, cause
}
