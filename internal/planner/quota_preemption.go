package planner

import (
	"cmp"
	"iter"
	"slices"

	"github.com/tidwall/btree"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
	"github.com/kobalt-orbital/umbra/internal/planner/quota"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// A tenant's quota goes to its tasks by priority. A task gets none while one of a higher
// priority waits for it, and a critical task takes it from the tenant's other tasks.
// An overrunning job only leases unused quota, and waits below every priority.

// maxQuotaVictims bounds the size of a transaction that takes quota.
const maxQuotaVictims = ledger.MaxTasksPerCell

// quotaHolder is what the choice of a victim compares of a task that holds quota.
type quotaHolder struct {
	id uint64
	// order is the result of computeYieldOrder.
	order                                int
	priority                             umbrav1.Priority
	startedAt, end, power, work, devices int64
}

func (a quotaHolder) getAmount() ledger.QuotaAmount {
	return ledger.QuotaAmount{ledger.QuotaPower: a.power, ledger.QuotaWork: a.work, ledger.QuotaDevices: a.devices}
}

// precedes orders holders from the best victim, which within one order is the one that started last.
func (a quotaHolder) precedes(b quotaHolder) bool {
	return cmp.Or(cmp.Compare(a.order, b.order), cmp.Compare(b.startedAt, a.startedAt), cmp.Compare(b.id, a.id)) < 0
}

// overrunPriority is the priority of an overrunning job in its tenant's quota.
const overrunPriority = quota.OverrunPriority

// getQuotaPriority returns the priority with which the task waits for its tenant's quota, and holds it.
func getQuotaPriority(task *ledgerpb.Task) umbrav1.Priority {
	if ledger.IsOverrunning(task) {
		return overrunPriority
	}
	return task.Spec.Priority
}

// yieldOrdersPerPriority is the number of results of computeYieldOrder for one priority.
const yieldOrdersPerPriority = 4

// computeYieldOrder returns a positive number that is lower for a better victim: an overrunning job, then one that
// is already saving its state, then a lower priority, then no instance, then one that may be suspended.
func computeYieldOrder(task *ledgerpb.Task) int {
	priority, offset := getQuotaPriority(task), 3
	switch {
	case task.Move != nil:
		priority, offset = min(priority, umbrav1.Priority_PRIORITY_BATCH), 1
	case !ledger.IsStarted(task):
		offset = 2
	case task.Spec.ForbidSuspension:
		offset = 4
	}
	return yieldOrdersPerPriority*int(priority) + offset
}

// countQuotaHolder observes that task, which holds a reservation, is added or removed, as sign is 1 or -1.
func (t *tenant) countQuotaHolder(task *ledgerpb.Task, sign int64) {
	if t.quotaHolders == nil || getQuotaPriority(task) == umbrav1.Priority_PRIORITY_CRITICAL || task.Move.GetTarget() != "" {
		return
	}
	work := max(ledger.GetQuotaDemand(task)[ledger.QuotaWork], ledger.GetReservedQuota(task)[ledger.QuotaWork])
	item := quotaHolder{task.Id, computeYieldOrder(task), getQuotaPriority(task), task.StartedAt, computeExpectedEnd(task), task.Spec.Power, work, task.Spec.Resources.GetThousandths()}
	if sign > 0 {
		t.quotaHolders.Set(item)
	} else {
		t.quotaHolders.Delete(item)
	}
}

// resetQuotaHolders creates or drops owner.quotaHolders, which only a tenant with a hard
// quota pays for. It reports whether the tenant has reservations that the new index lacks.
func (p *Planner) resetQuotaHolders(owner *tenant) bool {
	if !owner.quota.IsLimited() {
		owner.quotaHolders, owner.lesseeIDs, owner.windowIDs, owner.leasedPower = nil, nil, nil, 0
	} else if owner.quotaHolders == nil {
		owner.quotaHolders = btree.NewBTreeGOptions(quotaHolder.precedes, btree.Options{NoLocks: true})
		return owner.reserved != timeline.Load{}
	}
	return false
}

// indexQuotaHolders adds every reservation to the quotaHolders of its tenant.
func (p *Planner) indexQuotaHolders() {
	for _, cell := range p.fleet.all.members {
		for task := range cell.Tasks() {
			p.getTenant(task.Tenant).countLease(task, 1)
			if holdsReservation(task) || leasesQuota(task) {
				p.getTenant(task.Tenant).countQuotaHolder(task, 1)
			}
		}
	}
}

// listQuotaCandidates yields in order the tasks of those of owner.quotaHolders that are selected, with their amounts.
// It skips the jobs on silent cells, which would go on using the quota.
func (p *Planner) listQuotaCandidates(owner *tenant, isSelected func(quotaHolder) bool) iter.Seq2[*ledgerpb.Task, ledger.QuotaAmount] {
	return func(yield func(*ledgerpb.Task, ledger.QuotaAmount) bool) {
		var count int64
		owner.quotaHolders.Scan(func(holder quotaHolder) bool {
			if count++; !isSelected(holder) {
				return true
			}
			task := p.state.Task(holder.id)
			return ledger.IsStarted(task) && !lifecycle.IsConnected(p.state, task.Cell) || yield(task, holder.getAmount())
		})
		p.committer.AddCost(count / 16)
	}
}

// selectQuotaVictims is quota.SelectVictims for those of owner.quotaHolders that mayYield.
func (p *Planner) selectQuotaVictims(owner *tenant, excess ledger.QuotaAmount, mayYield func(quotaHolder) bool) ([]*ledgerpb.Task, bool) {
	isSelected := func(holder quotaHolder) bool { return !holder.getAmount().Min(excess).IsZero() && mayYield(holder) }
	return quota.SelectVictims(excess, p.listQuotaCandidates(owner, isSelected), maxQuotaVictims)
}

// mayOvertakeQuotaWaiters holds for a task that has started, and so has work to lose, unless it was stopped in an overrun or to free its quota.
func mayOvertakeQuotaWaiters(task *ledgerpb.Task) bool {
	return ledger.IsStarted(task) || task.StartedAt != 0 && !ledger.IsOverrunning(task) && task.EstimatedDuration == 0 && task.Eviction.GetCause() != preemption.CauseQuota
}

// mayTakeQuota reports whether the task may start now, and take quota from others: from any
// of owner.quotaHolders if it is critical, and otherwise from leases if no higher priority waits.
func (p *Planner) mayTakeQuota(now int64, task *ledgerpb.Task, owner *tenant) bool {
	_, isAwaited := owner.findAwaitedQuota(task)
	return !ledger.IsOverrunning(task) && lifecycle.IsImmediate(now, task.Spec.EarliestStart) && !isAwaited
}

// planQuotaPreemption returns how the tenant's other tasks yield their quota to task.
// The plan is empty if task may not take quota, or would still exceed it.
func (p *Planner) planQuotaPreemption(now int64, task *ledgerpb.Task, owner *tenant) quotaYield {
	if owner.quotaHolders == nil || task.Spec.Priority != umbrav1.Priority_PRIORITY_CRITICAL || !p.mayTakeQuota(now, task, owner) {
		return quotaYield{}
	}
	excess := quota.ComputeExcess(owner.quota.GetDemand(task), owner.quota.GetFree(getQuotaPriority(task)))
	holders, isCovered := p.selectQuotaVictims(owner, excess, func(holder quotaHolder) bool { return !owner.lesseeIDs.Contains(holder.id) })
	if !isCovered {
		return quotaYield{}
	}
	if waitEnd := p.computeShareWaitEnd(now, task, owner); now < waitEnd {
		return quotaYield{waitEnd: waitEnd}
	}
	return p.planQuotaYield(now, holders, lifecycle.ComputeExpiry(task)-now, excess)
}

// claimQuota reports whether a started task can have its quota, and returns the next revisions of the tasks that yield it.
func (p *Planner) claimQuota(now int64, task *ledgerpb.Task, level preemption.Level) ([]*ledgerpb.Task, bool) {
	owner := p.getTenant(task.Tenant)
	if _, isBlocked := p.checkQuota(task, owner); !isBlocked || level == preemption.LevelNone {
		return nil, !isBlocked
	}
	victims := p.planQuotaPreemption(now, task, owner).victims
	return victims, victims != nil
}

// hasQuotaWaiters reports whether any task waits for the tenant's quota.
func (t *tenant) hasQuotaWaiters() bool { return slices.Max(t.overQuotaCounts[:]) > 0 }

// releaseQuota returns the next revision of old without its reservation. excess is what the tenant's tasks must free together.
func (p *Planner) releaseQuota(now int64, old *ledgerpb.Task, excess ledger.QuotaAmount) *ledgerpb.Task {
	task, demand := lifecycle.CopyTask(old), ledger.GetQuotaDemand(old)
	cause, _ := quota.DescribeExcess(demand, demand.ExcessOver(excess))
	if ledger.IsBorrowing(task) {
		lifecycle.EndLease(now, task) // Its cell would otherwise lend it the same power again.
	}
	preemption.WithdrawPower(now, task, preemption.Claim{Cause: preemption.CauseQuota, Report: cause.WithReason(umbrav1.ReasonCode_REASON_CODE_QUOTA_EXCEEDED)})
	return task
}

// mergeRevisions returns one revision of each task in quotaVictims or displaced, without a reservation if either has none.
func (p *Planner) mergeRevisions(now int64, quotaVictims, displaced []*ledgerpb.Task) []*ledgerpb.Task {
	for _, task := range displaced {
		index := slices.IndexFunc(quotaVictims, func(victim *ledgerpb.Task) bool { return victim.Id == task.Id })
		if index < 0 {
			quotaVictims = append(quotaVictims, task)
		} else if !holdsReservation(task) {
			quotaVictims[index] = task
		} else if victim := quotaVictims[index]; ledger.HasScheduledEviction(task) && ledger.IsStarted(victim) && !ledger.IsStopping(victim) {
			// The suspended instance keeps its footprint, so its eviction must stay scheduled.
			victim.Decision = p.state.Task(task.Id).Decision
			preemption.ScheduleEviction(victim, preemption.GetClaim(task))
			preemption.DeferOrStop(now, victim, preemption.GetClaim(task))
		}
	}
	return quotaVictims
}
