package planner

import (
	"math/bits"

	"github.com/tidwall/btree"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

const (
	// sizeClassCount covers powers from 1 W to 32 kW, in powers of two.
	sizeClassCount = 16
	heatClassCount = 3
)

// batchDelayPercent of its duration is how much later than a standard task a batch task ranks.
const batchDelayPercent = 10

// displacedRankLead is by how many milliseconds a task that has work or a promised window to lose ranks earlier than others.
const displacedRankLead = 24 * 3_600_000

// tier selects the queues that a waiter is in.
type tier int8

const (
	tierWithinShare tier = iota
	// tierOverShare gets only the load that no waiter of the first tier can use.
	tierOverShare
	// tierOverQuota is in no queue until its tenant's usage falls.
	tierOverQuota
	// tierUnqueued cannot use free load now.
	tierUnqueued
)

// waitQueues holds a pool's waiters by tier, size class and heat class, so that
// a search for a waiter that fits a given free load skips the larger ones unseen.
type waitQueues struct {
	counts  [tierOverQuota]int
	byClass [tierOverQuota][sizeClassCount][heatClassCount]*btree.BTreeG[queueItem]
}

// queueItem orders waiters by key, and then by age.
type queueItem struct {
	key    int64
	id     uint64
	waiter *waiter
}

func (a queueItem) precedes(b queueItem) bool { return a.key < b.key || a.key == b.key && a.id < b.id }

func (w *waiter) newItem(key int64) queueItem { return queueItem{key, w.id, w} }

func newQueue() *btree.BTreeG[queueItem] {
	return btree.NewBTreeGOptions(queueItem.precedes, btree.Options{NoLocks: true})
}

func getSizeClass(power int64) int { return min(bits.Len64(uint64(power)>>10), sizeClassCount-1) }

// getHeatClass returns 0, 1 or 2 for a job with little, usual or much heat for its power.
func getHeatClass(spec *ledgerpb.Spec) int8 {
	switch {
	case 100*spec.Heat < 80*spec.Power:
		return 0
	case 100*spec.Heat < 95*spec.Power:
		return 1
	}
	return 2
}

// computeRank returns the task's key in the queues: least slack first, within its priority.
func computeRank(task *ledgerpb.Task) int64 {
	switch priority := task.Spec.Priority; {
	case ledger.IsStarted(task) || lifecycle.HasLostReservation(task):
		return lifecycle.ComputeTargetStart(task) - displacedRankLead
	case priority == umbrav1.Priority_PRIORITY_CRITICAL:
		return task.SubmittedAt
	case priority == umbrav1.Priority_PRIORITY_BATCH:
		return lifecycle.ComputeTargetStart(task) + task.Spec.Duration*batchDelayPercent/100
	}
	return lifecycle.ComputeTargetStart(task)
}

func (q *waitQueues) hasWaiters() bool { return q.counts != [tierOverQuota]int{} }

func (q *waitQueues) add(level tier, item queueItem) {
	w := item.waiter
	queue := &q.byClass[level][getSizeClass(w.minLoad.Power)][w.heatClass]
	if *queue == nil {
		*queue = newQueue()
	}
	(*queue).Set(item)
	q.counts[level]++
}

// remove deletes the item if it is present. It is absent from a platform that appeared after the waiter.
func (q *waitQueues) remove(level tier, item queueItem) {
	w := item.waiter
	if queue := q.byClass[level][getSizeClass(w.minLoad.Power)][w.heatClass]; queue != nil {
		if _, found := queue.Delete(item); found {
			q.counts[level]--
		}
	}
}

func (t tier) isDemoted() bool { return t == tierOverShare || t == tierOverQuota }

// setTier moves the waiter of task to the queues of another tier.
func (p *Planner) setTier(w *waiter, task *ledgerpb.Task, target tier) {
	if w.tier == target {
		return
	}
	item, owner := w.newItem(w.rank), w.owner
	var buffer [4]*pool
	for _, pool := range p.fleet.listPools(task.Spec, buffer[:0]) {
		if w.tier < tierOverQuota {
			pool.queues.remove(w.tier, item)
		}
		if target < tierOverQuota {
			pool.queues.add(target, item)
		}
	}
	if w.tier.isDemoted() {
		p.tenants.removeDemotedWaiter(w, task)
	}
	if target.isDemoted() {
		owner.addDemotedWaiter(w, task, target)
	}
	w.tier = target
}

// newDemotedItem returns the key in tenant.demoted of a waiter in level. Those over quota are in order of priority.
func (w *waiter) newDemotedItem(task *ledgerpb.Task, level tier) queueItem {
	if level == tierOverQuota {
		return w.newItem(w.rank + overQuotaRankStep*int64(umbrav1.Priority_PRIORITY_CRITICAL-task.Spec.Priority))
	}
	return w.newItem(w.rank)
}

func (t *tenant) addDemotedWaiter(w *waiter, task *ledgerpb.Task, level tier) {
	if t.demoted == nil {
		t.demoted = newQueue()
	}
	t.demoted.Set(w.newDemotedItem(task, level))
	if level == tierOverQuota {
		t.overQuotaCounts[task.Spec.Priority]++
	}
}

func (t *tenantIndex) removeDemotedWaiter(w *waiter, task *ledgerpb.Task) {
	owner := w.owner
	owner.demoted.Delete(w.newDemotedItem(task, w.tier))
	if owner.demoted.Len() == 0 {
		owner.demoted = nil
	}
	if w.tier == tierOverQuota {
		owner.overQuotaCounts[task.Spec.Priority]--
		// Waiters of a lower priority may have waited only for this one.
		t.markUnderShare(owner)
	}
}

// findTier returns the tier that the task belongs in, given its tenant's present usage.
func (p *Planner) findTier(task *ledgerpb.Task, owner *tenant) tier {
	if _, isExceeded := p.checkQuota(task, owner); isExceeded {
		return tierOverQuota
	}
	if !ledger.IsStarted(task) && p.classifyTask(task, owner) <= classOverShare {
		return tierOverShare
	}
	return tierWithinShare
}

// promoteWaiters returns demoted waiters to the first tier, as far as their tenant's fallen usage allows.
func (p *Planner) promoteWaiters(now int64) {
	for ; len(p.tenants.underShare) > 0 && p.committer.IsWithinCostLimit(); p.committer.AddCost(1) {
		owner := p.tenants.underShare[0]
		// usage assumes that each promoted waiter gets a reservation.
		usage := *owner
		for owner.demoted != nil {
			if !p.committer.IsWithinCostLimit() {
				return
			}
			item, _ := owner.demoted.Min()
			w, task := item.waiter, p.state.Task(item.id)
			if p.findTier(task, &usage) >= w.tier {
				break
			}
			if w.tier == tierOverQuota {
				p.setRetry(w, now)
			}
			if ledger.IsStarted(task) {
				// Its retry tries its own cell before any other may pull it.
				p.setTier(w, task, tierUnqueued)
			} else {
				p.setTier(w, task, tierWithinShare)
			}
			usage.overQuotaCounts = owner.overQuotaCounts
			usage.started = usage.started.Plus(getShareLoad(task.Spec))
			usage.reserved = usage.reserved.Plus(getShareLoad(task.Spec))
			usage.reservedWork += computeQuotaWork(task)
		}
		owner.isUnderShare = false
		p.tenants.underShare = p.tenants.underShare[1:]
	}
}
