package planner

import (
	"cmp"
	"maps"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// A tenant's quota goes to its tasks by priority. A task gets none while one of a higher
// priority waits for it, and a critical task takes it from the tenant's other tasks.

// overQuotaRankStep separates the priorities among the waiters that are over quota. It exceeds any rank.
const overQuotaRankStep = 1 << 56

// quotaHolder is what the choice of a victim compares of a task that holds quota.
type quotaHolder struct {
	id uint64
	// order is lower for a better victim: a lower priority, then no instance, then one that may be suspended.
	order                  int
	startedAt, power, work int64
}

// countQuotaHolder observes that task, which holds a reservation, is added or removed, as sign is 1 or -1.
func (t *tenant) countQuotaHolder(task *ledgerpb.Task, sign int64) {
	switch {
	case t.quotaHolders == nil || task.Spec.Priority == umbrav1.Priority_PRIORITY_CRITICAL:
	case sign < 0:
		delete(t.quotaHolders, task.Id)
	case task.Move == nil:
		order := 3 * int(task.Spec.Priority)
		if ledger.IsStarted(task) {
			order++
		}
		if ledger.IsStarted(task) && task.Spec.ForbidSuspension {
			order++
		}
		t.quotaHolders[task.Id] = quotaHolder{task.Id, order, task.StartedAt, task.Spec.Power, computeQuotaWork(task)}
	}
}

// resetQuotaHolders creates or drops owner.quotaHolders, which only a tenant with a hard
// quota pays for. It reports whether the tenant has reservations that the new index lacks.
func (p *Planner) resetQuotaHolders(owner *tenant) bool {
	if limits := p.getQuota(owner.name); limits.runningPower == 0 && limits.reservedWork == 0 {
		owner.quotaHolders = nil
	} else if owner.quotaHolders == nil {
		owner.quotaHolders = map[uint64]quotaHolder{}
		return owner.reserved.Power > 0
	}
	return false
}

// indexQuotaHolders adds every reservation to the quotaHolders of its tenant.
func (p *Planner) indexQuotaHolders() {
	for _, cell := range p.fleet.all.members {
		for task := range cell.Tasks() {
			if holdsReservation(task) {
				p.getTenant(task.Tenant).countQuotaHolder(task, 1)
			}
		}
	}
}

// hasPrecedingQuotaWaiter reports whether a task of a higher priority waits for the tenant's quota.
// A task that has started has work to lose, and does not yield.
func (t *tenant) hasPrecedingQuotaWaiter(task *ledgerpb.Task) bool {
	return task.StartedAt == 0 && slices.Max(t.overQuotaCounts[task.Spec.Priority+1:]) > 0
}

// listQuotaVictims returns the next revisions of the tenant's tasks that must yield their
// quota to task, or nil if it is not critical, may not start yet, or would still exceed the quota.
func (p *Planner) listQuotaVictims(now int64, task *ledgerpb.Task, owner *tenant) []*ledgerpb.Task {
	if task.Spec.Priority != umbrav1.Priority_PRIORITY_CRITICAL || !isImmediate(now, task.Spec.EarliestStart) {
		return nil
	}
	p.effort += int64(len(owner.quotaHolders))
	candidates := slices.SortedFunc(maps.Values(owner.quotaHolders), func(a, b quotaHolder) int {
		return cmp.Or(cmp.Compare(a.order, b.order), cmp.Compare(b.startedAt, a.startedAt), cmp.Compare(b.id, a.id))
	})
	limits, usage := p.getQuota(owner.name), *owner
	var victims []*ledgerpb.Task
	for _, candidate := range candidates[:min(len(candidates), ledger.MaxTasksPerCell)] {
		blockingCause, _ := limits.check(task, &usage)
		usage.reserved.Power -= candidate.power
		usage.reservedWork -= candidate.work
		victims = append(victims, p.releaseQuota(now, p.state.Task(candidate.id), blockingCause))
		if _, isExceeded := limits.check(task, &usage); !isExceeded {
			return victims
		}
	}
	return nil
}

// releaseQuota returns the next revision of old without its reservation. blockingCause is that of the task that takes its quota.
func (p *Planner) releaseQuota(now int64, old *ledgerpb.Task, blockingCause cause) *ledgerpb.Task {
	task := copyTask(old)
	requested := task.Spec.Power
	if blockingCause.resource == umbrav1.Resource_RESOURCE_ENERGY {
		requested = 1000 * computeQuotaWork(task)
	}
	blockingCause.requested, blockingCause.available = requested, max(0, requested-(blockingCause.requested-blockingCause.available))
	withdrawReservation(now, task)
	if now >= computeExpiry(task) {
		rejectTask(now, task, blockingCause)
	} else {
		decideWithCause(now, task, blockingCause)
	}
	return task
}

// withdrawReservation takes the reservation from task, a new record. An instance stays on its cell if it may be suspended.
func withdrawReservation(now int64, task *ledgerpb.Task) {
	if ledger.IsStarted(task) && !task.Spec.ForbidSuspension {
		replaceProfile(now, task, nil)
		return
	}
	if ledger.IsStarted(task) {
		fenceInstance(now, task)
	}
	task.Status, task.Cell, task.Reservation = ledgerpb.Status_STATUS_PENDING, "", nil
}

// mergeRevisions returns one revision of each task in quotaVictims or displaced, without a reservation if either has none.
func mergeRevisions(quotaVictims, displaced []*ledgerpb.Task) []*ledgerpb.Task {
	for _, task := range displaced {
		index := slices.IndexFunc(quotaVictims, func(victim *ledgerpb.Task) bool { return victim.Id == task.Id })
		if index < 0 {
			quotaVictims = append(quotaVictims, task)
		} else if !holdsReservation(task) {
			quotaVictims[index] = task
		}
	}
	return quotaVictims
}
