package planner

import (
	"cmp"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/hashindex"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/estimates"
	"github.com/kobalt-orbital/umbra/internal/planner/fluid"
	"github.com/kobalt-orbital/umbra/internal/planner/quota"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// tenant is the usage of a tenant with live tasks.
type tenant struct {
	name      string
	weight    int64
	quota     quota.Account
	liveTasks int64
	// These sum getUsage. critical has only the critical tasks, and started leaves out the future reservations.
	reserved, critical, started timeline.Load
	// startedBatch is the part of started that is batch. queued sums the waiters in tierStandard and in tierBatch.
	startedBatch timeline.Load
	queued       [2]timeline.Load
	// requestedPower sums the live tasks that are not batch.
	requestedPower int64
	// reservationEnds sums the watts of the reservations, and their products with the ends, which may overflow.
	reservationEnds fluid.Amount
	// promotedQuota is zero, except in the copy in which promoteTenantWaiters counts the waiters that it has promoted.
	promotedQuota ledger.QuotaAmount
	// demoted holds the waiters that were set aside because of a share or a quota.
	demoted      *demotedWaiters
	isUnderShare bool
	// lesseeIDs and windowIDs hold the tasks with a lease and with a reservation that begins later, and
	// leasedPower sums those for which leasesQuota holds. All are empty without a hard quota.
	lesseeIDs, windowIDs ledger.IDSet
	leasedPower          int64
	// overQuotaCounts counts the waiters in tierOverQuota without isAboveQuota by priority. Its last element is always 0.
	overQuotaCounts [umbrav1.Priority_PRIORITY_CRITICAL + 2]int
	// promotedCounts likewise counts those that have left that tier, and have not yet searched for a cell.
	promotedCounts [umbrav1.Priority_PRIORITY_CRITICAL + 2]int
	// overQuotaDeviceCounts is the part of overQuotaCounts that needs devices.
	overQuotaDeviceCounts [umbrav1.Priority_PRIORITY_CRITICAL + 2]int
	// quotaHolders has the tasks from which another can take quota. It is nil without a hard quota.
	quotaHolders *btree.BTreeG[quotaHolder]
}

type tenantIndex struct {
	byName      hashindex.Names[tenant]
	totalWeight int64
	// critical and started sum the tenants' fields of those names.
	critical, started timeline.Load
	// underShare lists the tenants with demoted waiters whose usage has fallen.
	underShare []*tenant
	// largest has, for each resource, the tenant that had the most when it last gained some, or nil.
	largest [timeline.ResourceCount]*tenant
}

// getTenant returns the named tenant, which is not in the index if it has no live task.
func (p *Planner) getTenant(name string) *tenant {
	if owner := p.tenants.byName.Get(name); owner != nil {
		return owner
	}
	account := quota.NewAccount(p.state, name)
	return &tenant{name: name, weight: account.Weight, quota: account}
}

// replaceTenantUsage observes the replacement of old by task, one of which may be nil.
func (p *Planner) replaceTenantUsage(old, task *ledgerpb.Task) *tenant {
	index, owner := &p.tenants, p.getTenant(cmp.Or(task, old).Tenant)
	if owner.liveTasks == 0 {
		index.byName.Put(owner.name, owner)
		index.totalWeight += owner.weight
		p.resetQuotaHolders(owner)
	}
	power, slotCount := owner.reserved.Power, owner.reserved.Get(timeline.Slots)
	index.countTask(owner, old, -1)
	index.countTask(owner, task, 1)
	hasFreedWork := owner.awaitsLowerUsage() && ledger.GetReservedQuota(task)[ledger.QuotaWork] < ledger.GetReservedQuota(old)[ledger.QuotaWork]
	if owner.liveTasks == 0 {
		index.byName.Delete(owner.name)
		index.totalWeight -= owner.weight
	} else if owner.reserved.Power < power || owner.reserved.Get(timeline.Slots) < slotCount || hasFreedWork || old.GetLease() != nil && leasesQuota(old) && (task == nil || !leasesQuota(task)) {
		index.markUnderShare(owner)
	}
	if old.GetLease() != nil && old.Move != nil && task.GetLease() == nil {
		// A window may have waited only for this save.
		for _, id := range owner.windowIDs {
			p.fleet.markCellsOf(p.state.Task(id))
		}
	}
	if task != nil {
		index.updateLargest(owner)
		if lacksLeasedQuota(task) {
			p.noteShortfall(owner.name)
		}
	}
	if owner.critical.Power > owner.quota.Share[ledger.QuotaCriticalPower] {
		p.noteShortfall(owner.name)
	}
	return owner
}

func (t *tenantIndex) updateLargest(owner *tenant) {
	for resource := range timeline.ResourceCount {
		amount := owner.reserved.Get(resource)
		if largest := t.largest[resource]; largest != owner && amount > 0 && (largest == nil || amount > largest.reserved.Get(resource)) {
			t.largest[resource] = owner
		}
	}
}

func (t *tenantIndex) countTask(owner *tenant, task *ledgerpb.Task, sign int64) {
	if task == nil {
		return
	}
	owner.liveTasks += sign
	if task.Spec.Priority != umbrav1.Priority_PRIORITY_BATCH {
		owner.requestedPower += sign * task.Spec.Power
	}
	usage := getUsage(task).Times(sign)
	owner.reserved = owner.reserved.Plus(usage)
	if ledger.IsStarted(task) {
		owner.started, t.started = owner.started.Plus(usage), t.started.Plus(usage)
		if task.Spec.Priority == umbrav1.Priority_PRIORITY_BATCH {
			owner.startedBatch = owner.startedBatch.Plus(usage)
		}
	}
	if task.Spec.Priority == umbrav1.Priority_PRIORITY_CRITICAL && task.Lease == nil {
		owner.critical = owner.critical.Plus(usage)
		if !isFutureBooking(task) {
			t.critical = t.critical.Plus(usage)
		}
	}
	if holdsReservation(task) || leasesQuota(task) {
		owner.countQuotaHolder(task, sign)
	}
	owner.countLease(task, sign)
	if len(task.Reservation) > 0 {
		watts := sign * estimates.ToWatts(task.Spec.Power)
		owner.reservationEnds = owner.reservationEnds.Plus(fluid.Amount{Power: watts, Work: watts * computeExpectedEnd(task)})
	}
}

// isFutureBooking reports whether the task has reserved a window ahead of its earliest start.
// It counts against the fleet's critical share only once it starts, because the windows of such tasks need not overlap.
func isFutureBooking(task *ledgerpb.Task) bool {
	return ledger.HasAdvanceReservation(task) && task.Spec.EarliestStart > task.Decision.DecidedAt
}

// getShareLoad returns what a job with a reservation counts against its tenant's share.
func getShareLoad(spec *ledgerpb.Spec) timeline.Load {
	load := ledger.GetInstanceFootprint(spec)
	load.Power = spec.Power
	load.Heat = spec.Heat
	load.Add(timeline.Storage, ledger.RequiredCopies*ledger.ComputeReservedBytes(spec))
	return load
}

// selectUsedResources returns load without the resources that a job with spec does not use. A share binds a task only in those that it uses.
func selectUsedResources(load timeline.Load, spec *ledgerpb.Spec) timeline.Load {
	if spec.MemoryBytes == 0 {
		load.Set(timeline.Memory, 0)
	}
	if spec.Resources == nil {
		load.Set(timeline.Devices, 0)
	}
	if load.Get(timeline.Storage) > 0 && getShareLoad(spec).Get(timeline.Storage) == 0 {
		load.Set(timeline.Storage, 0)
	}
	return load
}

// getUsage returns what the task counts against its tenant's share now. An instance without a reservation has only its footprint.
func getUsage(task *ledgerpb.Task) timeline.Load {
	if holdsReservation(task) || ledger.IsBorrowing(task) {
		return getShareLoad(task.Spec)
	}
	if !ledger.IsStarted(task) {
		return timeline.Load{}
	}
	usage := getShareLoad(task.Spec)
	usage.Power, usage.Heat = 0, 0
	return usage
}

// holdsReservation reports whether the task has a reservation on its cell or on the target of its move.
func holdsReservation(task *ledgerpb.Task) bool { return ledger.HoldsQuota(task) }

// awaitsLowerUsage reports whether the tenant has a waiter or a lease that a fall of its usage could promote.
func (t *tenant) awaitsLowerUsage() bool { return t.demoted != nil || len(t.lesseeIDs) > 0 }

func (t *tenantIndex) markUnderShare(owner *tenant) {
	if owner.awaitsLowerUsage() && !owner.isUnderShare {
		owner.isUnderShare = true
		t.underShare = append(t.underShare, owner)
	}
}

// observeQuotas applies changed quotas or a changed policy to the tenants that they concern.
func (p *Planner) observeQuotas(change *ledger.Change) {
	var names []string
	for _, replacement := range change.Quotas {
		names = append(names, cmp.Or(replacement.New, replacement.Old).Tenant)
	}
	if old, policy := change.Policy.Old, change.Policy.New; policy != nil {
		if old.ShardCount != policy.ShardCount || old.GetShardIndex() != policy.GetShardIndex() || !proto.Equal(old.DefaultQuota, policy.DefaultQuota) {
			names = append(names, p.state.ListTenants()...)
		}
		for _, cell := range p.fleet.all.members {
			p.fleet.markChanged(cell)
		}
		if old.AdmissionPaused && !policy.AdmissionPaused {
			p.retryUrgentWaiters()
		}
	}
	isIndexIncomplete := false
	for _, name := range names {
		if owner := p.tenants.byName.Get(name); owner != nil {
			owner.quota = quota.NewAccount(p.state, name)
			weight := owner.quota.Weight
			p.tenants.totalWeight += weight - owner.weight
			owner.weight = weight
			p.tenants.markUnderShare(owner)
			isIndexIncomplete = p.resetQuotaHolders(owner) || isIndexIncomplete
		}
	}
	if isIndexIncomplete {
		p.indexQuotaHolders()
		for _, name := range names {
			if owner := p.tenants.byName.Get(name); owner != nil {
				p.tenants.markUnderShare(owner) // Its leases are known only now.
			}
		}
	}
	p.noteUnbalancedShares(names)
}

// computeShare returns the share of the fleet's power that owner has when it
// competes with preemptor, which may be about to get its first task.
func (p *Planner) computeShare(owner, preemptor *tenant, minPercent int64) int64 {
	totalWeight := p.tenants.totalWeight
	if preemptor.liveTasks == 0 {
		totalWeight += preemptor.weight
	}
	return max(timeline.MulDiv(p.fleet.capacity.Power, owner.weight, totalWeight), p.fleet.capacity.Power/100*min(50, minPercent*owner.weight))
}

// reachesShare reports whether load has, of any resource, at least the part of the fleet that powerShare is of its power.
func (f *fleet) reachesShare(load timeline.Load, powerShare int64) bool {
	return reachesFraction(load, f.capacity, powerShare, f.capacity.Power)
}

// reachesFraction reports whether load has at least numerator/denominator of any resource of total.
func reachesFraction(load, total timeline.Load, numerator, denominator int64) bool {
	for resource := range timeline.ResourceCount {
		if amount := load.Get(resource); amount > 0 && !isRatioGreater(numerator, denominator, amount, total.Get(resource)) {
			return true
		}
	}
	return false
}

// isDominant reports whether usage, which is that of owner, exceeds its share and has minDominantPercent of the fleet.
// A cut suspends started jobs without ending them, so their sum stands in for a lower capacity, and the cut makes no tenant dominant.
func (p *Planner) isDominant(usage timeline.Load, owner, preemptor *tenant) bool {
	return reachesFraction(usage, p.fleet.capacity.Max(p.tenants.started), minDominantPercent, 100) &&
		p.fleet.reachesShare(usage, 1+p.computeShare(owner, preemptor, minDominantPercent))
}

// isBelowFairShare reports whether owner holds less than its share of every resource that spec uses, while another tenant dominates one of them.
func (p *Planner) isBelowFairShare(spec *ledgerpb.Spec, owner *tenant) bool {
	for resource, largest := range p.tenants.largest {
		isChecked := resource > 0 && largest == p.tenants.largest[resource-1]
		if largest != nil && largest != owner && !isChecked && p.isDominant(selectUsedResources(largest.reserved, spec), largest, owner) {
			return !p.fleet.reachesShare(selectUsedResources(owner.reserved, spec), p.computeShare(owner, owner, minSharePercent))
		}
	}
	return false
}

// isWithinCriticalShare reports whether the critical tasks of owner and of all tenants, apart from task, are within their caps.
func (p *Planner) isWithinCriticalShare(task *ledgerpb.Task, owner, preemptor *tenant) bool {
	ownUsage, fleetUsage := getUsage(task), p.tenants.critical
	if !isFutureBooking(task) {
		fleetUsage = fleetUsage.Minus(ownUsage)
	}
	if p.fleet.reachesShare(selectUsedResources(fleetUsage, task.Spec), p.fleet.capacity.Power/100*maxCriticalPercent) {
		return false
	}
	others := owner.critical.Minus(ownUsage)
	if limit := owner.quota.Share[ledger.QuotaCriticalPower]; limit != ledger.UnlimitedQuota {
		return others.Power == 0 || others.Power < limit
	}
	return !p.fleet.reachesShare(selectUsedResources(others, task.Spec), p.computeShare(owner, preemptor, minCriticalSharePercent))
}

// classifyTask returns the present rank of the task. Only the tenant's other tasks count
// against its share, so one task of any size always has its own priority.
func (p *Planner) classifyTask(task *ledgerpb.Task, owner *tenant) ledgerpb.Rank {
	return p.classifyTaskAgainst(task, owner, owner)
}

// classifyTaskAgainst is classifyTask when the tenant preemptor preempts.
func (p *Planner) classifyTaskAgainst(task *ledgerpb.Task, owner, preemptor *tenant) ledgerpb.Rank {
	if ledger.IsOverrunning(task) {
		return ledger.RankLease
	}
	priority, ownUsage := task.Spec.Priority, getUsage(task)
	if priority == umbrav1.Priority_PRIORITY_CRITICAL && p.isWithinCriticalShare(task, owner, preemptor) {
		return ledger.RankCritical
	}
	usage := owner.started
	if ledger.HasAdvanceReservation(task) {
		usage = owner.reserved
	}
	usage = selectUsedResources(usage.Minus(ownUsage), task.Spec)
	isAlone := p.tenants.totalWeight <= owner.weight && preemptor == owner
	if priority == umbrav1.Priority_PRIORITY_BATCH {
		if !isAlone && p.reachesMinShare(usage, owner, preemptor) {
			return ledger.RankExcessBatch
		}
		return ledger.RankBatch
	}
	usage = usage.Minus(selectUsedResources(owner.startedBatch, task.Spec))
	switch {
	case isAlone || !p.reachesMinShare(usage, owner, preemptor):
		return ledger.RankStandard
	case p.fleet.reachesShare(usage.Max(timeline.Load{Power: owner.requestedPower - task.Spec.Power}), p.computeShare(owner, preemptor, minDominantPercent)):
		return ledger.RankDominant
	}
	return ledger.RankExcess
}

// reachesMinShare reports whether usage fills the share of owner in any resource.
func (p *Planner) reachesMinShare(usage timeline.Load, owner, preemptor *tenant) bool {
	return !usage.FitsIn(p.fleet.minShare) && p.fleet.reachesShare(usage, p.computeShare(owner, preemptor, minSharePercent))
}
