package planner

import (
	"iter"
	"math/bits"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/estimates"
	"github.com/kobalt-orbital/umbra/internal/planner/fluid"
	"github.com/kobalt-orbital/umbra/internal/planner/pipelines"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// tier is the precedence of a waiter, the highest first. The queued tiers are the classes in reverse.
type tier int8

const (
	// tierUrgent has the critical tasks, and those that have work or a reserved window to lose.
	tierUrgent tier = iota
	tierStandard
	tierExcess
	tierBatch
	tierDominant
	tierExcessBatch
	// tierOverQuota is in no queue until its tenant's usage falls.
	tierOverQuota
	// tierUnqueued cannot use free load now.
	tierUnqueued
)

// queuedTierCount is the number of tiers that have queues.
const queuedTierCount = int(tierOverQuota)

func getTier(rank ledgerpb.Rank) tier { return min(tier(ledger.RankCritical-rank), tierExcessBatch) }

// isDemoted reports whether the tier is lower than a task's priority because of its tenant's usage.
func (t tier) isDemoted() bool { return t == tierExcess || t > tierBatch && t != tierUnqueued }

// waitQueues holds a pool's waiters. Each tier has a row for the waiters that the plan has selected, and then
// one for the others. A row has a queue for each size class, so a fill skips those that cannot fit unseen.
type waitQueues struct {
	count int
	// standardCount counts the waiters above tierBatch, largeStandardCount the large ones among them, and startedStandardCount the others that have an instance.
	standardCount, largeStandardCount, startedStandardCount int
	// occupied has a bit for each queue of a row that is not empty.
	occupied [2 * queuedTierCount]uint64
	sizes    [estimates.SizeClassCount]sizeSummary
	rows     [2 * queuedTierCount]*[estimates.SizeClassCount]waiterList
}

// sizeSummary bounds the lowest loads of a pool's waiters in one size class from below, until none is left.
type sizeSummary struct{ count, minPower, minHeat int64 }

// findFittingSizes returns a bit for each size class in which a waiter may run within free.
func (q *waitQueues) findFittingSizes(free timeline.Load) (mask uint64) {
	if q.count == 0 || free.Power <= 0 {
		return 0
	}
	for sizeClass, size := range q.sizes[:estimates.GetSizeClass(free.Power)+1] {
		if size.count > 0 && size.minPower <= free.Power && size.minHeat <= max(0, free.Heat) {
			mask |= 1 << sizeClass
		}
	}
	return mask
}

// poolEntry is the membership of a waiter in the queues and the plan of one pool.
type poolEntry struct {
	listEntry
	pool     *pool
	position fluid.Position
}

func (q *waitQueues) hasWaiters() bool { return q.count > 0 }

// listFirstWaiters yields the first maxMissesPerQueue waiters of each queue in the first rowCount rows.
func (q *waitQueues) listFirstWaiters(rowCount int) iter.Seq[*waiter] {
	return func(yield func(*waiter) bool) {
		for row, occupied := range q.occupied[:rowCount] {
			for mask := occupied; mask != 0; mask &= mask - 1 {
				entry := q.rows[row][bits.TrailingZeros64(mask)].first
				for count := 0; entry != nil && count < maxMissesPerQueue; entry, count = entry.next, count+1 {
					if !yield(entry.waiter) {
						return
					}
				}
			}
		}
	}
}

func (w *waiter) getRow() int {
	if w.isSelected {
		return 2 * int(w.tier)
	}
	return 2*int(w.tier) + 1
}

func (q *waitQueues) add(entry *listEntry, w *waiter) {
	row := w.getRow()
	if q.rows[row] == nil {
		q.rows[row] = new([estimates.SizeClassCount]waiterList)
	}
	q.rows[row][w.sizeClass].insert(entry, w, w.rank)
	q.occupied[row] |= 1 << w.sizeClass
	q.count++
	size := &q.sizes[w.sizeClass]
	if size.count == 0 {
		size.minPower, size.minHeat = w.minPower, w.minHeat
	}
	*size = sizeSummary{size.count + 1, min(size.minPower, w.minPower), min(size.minHeat, w.minHeat)}
	q.countStandard(w, 1)
}

func (q *waitQueues) countStandard(w *waiter, sign int) {
	if w.tier >= tierBatch {
		return
	}
	q.standardCount += sign
	if w.isLarge {
		q.largeStandardCount += sign
	} else if w.isStarted {
		q.startedStandardCount += sign
	}
}

// countSmallStandard counts the standard waiters that load accumulating on a cell can start. A cell must drain for a large one.
func (q *waitQueues) countSmallStandard() int { return q.standardCount - q.largeStandardCount }

func (q *waitQueues) remove(entry *listEntry) {
	row, sizeClass := entry.waiter.getRow(), entry.waiter.sizeClass
	entry.remove()
	if q.rows[row][sizeClass].first == nil {
		q.occupied[row] &^= 1 << sizeClass
	}
	q.count--
	q.sizes[sizeClass].count--
	q.countStandard(entry.waiter, -1)
}

// computeRank returns the task's key in the queues of its tier. A task that was told that it starts promptly is due then.
func computeRank(task *ledgerpb.Task) int64 {
	rank, decision := computeUrgencyRank(task), task.Decision
	if wait := decision.WindowStart - decision.DecidedAt; 0 < wait && wait <= promptWait && !decision.WindowReserved && !decision.WindowUnlikely {
		return min(rank, estimates.RoundDown(decision.WindowStart, promptWait/4))
	}
	return rank
}

// computeUrgencyRank returns a key that puts the least slack first.
func computeUrgencyRank(task *ledgerpb.Task) int64 {
	rank := estimates.RoundDown(pipelines.ComputeRankTime(task), ledger.GetInitialDuration(task)/rankPrecisionDivisor)
	if ledger.IsStarted(task) || preemption.IsDisplaced(task) {
		return rank - displacedRankLead
	}
	return rank
}

// priorityRankStep separates the priorities among a tenant's demoted waiters. It exceeds any rank.
const priorityRankStep = 1 << 56

// getTenantRank returns the key of a task with rank among its tenant's demoted waiters, which are in order of priority.
func getTenantRank(priority umbrav1.Priority, rank int64) int64 {
	return rank + priorityRankStep*int64(umbrav1.Priority_PRIORITY_CRITICAL-priority)
}

// setTier moves the waiter of task to the queues of another tier or row.
func (p *Planner) setTier(w *waiter, task *ledgerpb.Task, target tier, isSelected bool) {
	if w.tier == target && w.isSelected == isSelected {
		return
	}
	p.fleet.dequeueWaiter(w)
	p.tenants.countWaiter(w, task, -1)
	if target == tierOverQuota && w.tier != target {
		w.shareWaitEnd = p.getTime() + shareTimeout
	}
	w.tier, w.isSelected, w.isAboveQuota = target, isSelected, false
	p.fleet.enqueueWaiter(w, task.Spec)
	p.tenants.countWaiter(w, task, 1)
	p.updateAboveQuota(w, task)
}

// updateAboveQuota sets w.isAboveQuota from the present quota of the task's tenant.
func (p *Planner) updateAboveQuota(w *waiter, task *ledgerpb.Task) {
	if w.tier != tierOverQuota {
		return
	}
	w.countOverQuota(task, -1)
	_, w.isAboveQuota = p.checkQuotaSize(task)
	w.countOverQuota(task, 1)
}

// countOverQuota adds sign to the tenant's overQuotaCounts, if the waiter belongs in them.
func (w *waiter) countOverQuota(task *ledgerpb.Task, sign int) {
	if w.tier == tierOverQuota && !w.isAboveQuota {
		w.owner.overQuotaCounts[getQuotaPriority(task)] += sign
		if w.devices > 0 {
			w.owner.overQuotaDeviceCounts[getQuotaPriority(task)] += sign
		}
	}
}

// beginPromotion keeps the freed quota from lower priorities until the waiter's retry, which is due.
func (w *waiter) beginPromotion(task *ledgerpb.Task) {
	if w.promotedPriority = getQuotaPriority(task); w.promotedPriority != overrunPriority {
		w.owner.promotedCounts[w.promotedPriority]++
	}
}

func (t *tenantIndex) endPromotion(w *waiter) {
	priority, owner := w.promotedPriority, w.owner
	if priority == 0 {
		return
	}
	w.promotedPriority = 0
	owner.promotedCounts[priority]--
	if owner.hasQuotaWaiters() { // The quota that was kept for w may still be free.
		t.markUnderShare(owner)
	}
}

func (f *fleet) enqueueWaiter(w *waiter, spec *ledgerpb.Spec) {
	if w.tier >= tierOverQuota {
		return
	}
	var buffer [4]*pool
	pools, constrainedPools := buffer[:0], f.listConstrainedPools(spec)
	for _, constrained := range constrainedPools {
		constrained.noteDevices(w)
		pools = append(pools, &constrained.pool)
	}
	if w.isConstrained = constrainedPools != nil; !w.isConstrained {
		pools = f.listPools(spec, pools)
	}
	w.entries = slices.Grow(w.firstEntry[:0], len(pools))[:len(pools)]
	for index, pool := range pools {
		w.entries[index].pool = pool
		pool.queues.add(&w.entries[index].listEntry, w)
	}
	f.addToPlans(w)
	f.queuedWatts += w.request.Power
	f.countStandardDemand(w, w.request)
}

// enqueuePinnedWaiters adds the waiters that name a new platform, or may use a new cell group, to its queues.
func (p *Planner) enqueuePinnedWaiters() {
	f := &p.fleet
	added, hasStalePools := f.addedPlatforms, f.hasStalePools
	if len(added) == 0 && !hasStalePools {
		return
	}
	f.addedPlatforms, f.hasStalePools = nil, false
	var ids []uint64
	for id, w := range p.backlog.waiters {
		isPinned := len(w.entries) == 0 || w.entries[0].pool != f.all
		if w.tier < tierOverQuota && (w.isConstrained && hasStalePools || isPinned && len(added) > 0) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	isAdded := func(name string) bool { return slices.Contains(added, name) }
	for _, id := range ids {
		if w, spec := p.backlog.waiters[id], p.state.Task(id).Spec; w.isConstrained || slices.ContainsFunc(spec.Platforms, isAdded) {
			f.dequeueWaiter(w)
			f.enqueueWaiter(w, spec)
		}
	}
	f.removeEmptyPools()
}

func (f *fleet) dequeueWaiter(w *waiter) {
	if w.tier >= tierOverQuota {
		return
	}
	f.removeFromPlans(w)
	f.queuedWatts -= w.request.Power
	f.countStandardDemand(w, fluid.Amount{}.Minus(w.request))
	for index := range w.entries {
		w.entries[index].pool.queues.remove(&w.entries[index].listEntry)
	}
	w.entries = nil
}

// countWaiter observes that the waiter enters or leaves its tier, as sign is 1 or -1.
func (t *tenantIndex) countWaiter(w *waiter, task *ledgerpb.Task, sign int) {
	owner := w.owner
	switch {
	case w.tier == tierStandard || w.tier == tierBatch:
		queued := &owner.queued[w.tier/tierBatch]
		*queued = queued.Plus(getShareLoad(task.Spec).Times(int64(sign)))
	case !w.tier.isDemoted():
		return
	case sign > 0:
		owner.addDemotedWaiter(w, getQuotaPriority(task))
	default:
		owner.removeDemotedWaiter(w)
	}
	w.countOverQuota(task, sign)
	if sign < 0 && (w.tier == tierOverQuota || !w.tier.isDemoted()) {
		// Others may have waited only for this one.
		t.markUnderShare(owner)
	}
}

// demotedWaiters holds the waiters of one tenant that its share or its quota has demoted.
type demotedWaiters struct {
	// list has those in tierOverQuota, and beyondShare the others. They wait for different things, so neither holds back the other.
	list, beyondShare waiterList
	// selected sums those that the plan has selected.
	selected fluid.Queue
}

func (t *tenant) addDemotedWaiter(w *waiter, priority umbrav1.Priority) {
	if t.demoted == nil {
		t.demoted = &demotedWaiters{}
	}
	key := getTenantRank(priority, w.rank)
	list := &t.demoted.beyondShare
	if w.tier == tierOverQuota {
		list = &t.demoted.list
	}
	list.insert(&w.tenantEntry.listEntry, w, key)
	if w.isSelected {
		w.tenantEntry.position = t.demoted.selected.Add(key, w.request)
	}
}

func (t *tenant) removeDemotedWaiter(w *waiter) {
	w.tenantEntry.remove()
	if w.isSelected {
		t.demoted.selected.Remove(w.tenantEntry.position, w.request)
	}
	if t.demoted.list.first == nil && t.demoted.beyondShare.first == nil {
		t.demoted = nil
	}
}

// findTier returns the tier that the task belongs in, given its tenant's present usage.
func (p *Planner) findTier(task *ledgerpb.Task, owner *tenant) tier {
	if _, isExceeded := p.checkQuota(task, owner); isExceeded {
		return tierOverQuota
	}
	return p.findShareTier(task, owner)
}

// findShareTier is findTier for a task that its quota allows. The tenant's other waiters
// within its share count against that too, so that a flood cannot fill the plan of its priority.
func (p *Planner) findShareTier(task *ledgerpb.Task, owner *tenant) tier {
	return min(p.findUsageTier(task, owner), p.findStageTier(task, owner))
}

// findUsageTier is findShareTier without the precedence of a pipeline that has begun.
func (p *Planner) findUsageTier(task *ledgerpb.Task, owner *tenant) tier {
	if ledger.IsStarted(task) {
		return tierUrgent
	}
	rank := p.classifyTask(task, owner)
	switch {
	case ledger.IsAbandoned(task) && rank != ledger.RankCritical:
		return max(getTier(rank), tierBatch)
	case ledger.IsBeyondShare(rank):
	case preemption.IsDisplaced(task):
		return tierUrgent
	case rank == ledger.RankStandard && p.reachesMinShare(selectUsedResources(owner.started.Minus(owner.startedBatch).Plus(owner.queued[0]), task.Spec), owner, owner):
		return tierExcess
	case rank == ledger.RankBatch && p.reachesMinShare(selectUsedResources(owner.started.Plus(owner.queued[0]).Plus(owner.queued[1]), task.Spec), owner, owner):
		return tierExcessBatch
	}
	return getTier(rank)
}

// findWaiterTier is findTier for a task that may have the waiter w, which then does not count against itself.
func (p *Planner) findWaiterTier(task *ledgerpb.Task, owner *tenant, w *waiter) tier {
	if w == nil || w.tier != tierStandard && w.tier != tierBatch || p.findStageTier(task, owner) < w.tier {
		return p.findTier(task, owner)
	}
	return p.findDemotion(task, w)
}

// retryUrgentWaiters makes the waiters of tierUrgent search at once, since a fill preempts nothing for them.
func (p *Planner) retryUrgentWaiters() {
	var ids []uint64
	for id, w := range p.backlog.waiters {
		if w.tier == tierUrgent && w.reservedCell == nil {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	for _, id := range ids {
		p.setRetry(p.backlog.waiters[id], p.state.Time())
	}
}

// promoteWaiters raises the tiers of demoted waiters, as far as their tenant's fallen usage allows.
func (p *Planner) promoteWaiters(now int64) {
	for len(p.tenants.underShare) > 0 && p.committer.IsWithinCostLimit() {
		p.committer.AddCost(1)
		owner := p.tenants.underShare[0]
		if !p.promoteTenantWaiters(now, owner) {
			return
		}
		owner.isUnderShare = false
		p.tenants.underShare = p.tenants.underShare[1:]
		p.reviewLeases(now, owner)
	}
}

// promoteTenantWaiters returns false if it has stopped at the cost limit.
func (p *Planner) promoteTenantWaiters(now int64, owner *tenant) bool {
	pass := promotionPass{planner: p, owner: owner}
	return pass.promoteQuotaWaiters(now) && pass.promoteShareWaiters()
}

// promotionPass is one pass over the demoted waiters of a tenant.
type promotionPass struct {
	planner *Planner
	owner   *tenant
	// These assume that each promoted waiter gets a reservation.
	promotedLoad  timeline.Load
	promotedQuota ledger.QuotaAmount
}

func (s *promotionPass) findTier(task *ledgerpb.Task) tier {
	usage := *s.owner
	usage.reserved, usage.promotedQuota = usage.reserved.Plus(s.promotedLoad), s.promotedQuota
	return s.planner.findTier(task, &usage)
}

func (s *promotionPass) promoteWaiter(w *waiter, task *ledgerpb.Task, target tier) {
	if ledger.IsStarted(task) {
		// Its retry tries its own cell before any other may pull it.
		target = tierUnqueued
	}
	s.planner.setTier(w, task, target, w.isSelected)
	s.promotedLoad, s.promotedQuota = s.promotedLoad.Plus(getShareLoad(task.Spec)), s.promotedQuota.Plus(w.owner.quota.GetDemand(task))
}

// promoteQuotaWaiters returns false if it has stopped at the cost limit.
func (s *promotionPass) promoteQuotaWaiters(now int64) bool {
	p, owner := s.planner, s.owner
	var backfill quotaBackfill
	for w := backfill.getNextWaiter(owner); w != nil; w = backfill.getNextWaiter(owner) {
		if !p.committer.IsWithinCostLimit() {
			return backfill.position != nil
		}
		task := p.state.Task(w.id)
		if p.updateAboveQuota(w, task); w.isAboveQuota && task.StartedAt != 0 {
			backfill.ignoreWaiter(w)
			continue
		}
		target := s.findTier(task)
		if target == tierOverQuota || !backfill.isAllowed(now, task, owner) {
			if w.isAboveQuota {
				// The quota has been lowered, and the retry rejects the task.
				p.setRetry(w, now)
			}
			backfill.skipWaiter(w, task, owner.lacksDeviceQuota(w, s.promotedQuota))
			continue
		}
		p.setRetry(w, now)
		w.beginPromotion(task)
		s.promoteWaiter(w, task, target)
	}
	return true
}

// promoteShareWaiters promotes waiters in order, until one stays. If that one needs devices, it goes on
// with those that need fewer, which another share may bind. It returns false if it has stopped at the cost limit.
func (s *promotionPass) promoteShareWaiters() bool {
	p, isByDevices := s.planner, false
	for s.owner.demoted != nil && s.owner.demoted.beyondShare.first != nil {
		if !p.committer.IsWithinCostLimit() {
			return false
		}
		list := &s.owner.demoted.beyondShare
		w := list.first.waiter
		if isByDevices {
			w = list.findNextBySize(byDevices, nil)
		}
		task := p.state.Task(w.id)
		if target := s.findTier(task); target < w.tier {
			s.promoteWaiter(w, task, target)
		} else if isByDevices = !isByDevices && w.devices > 0; !isByDevices {
			break
		}
	}
	return true
}
