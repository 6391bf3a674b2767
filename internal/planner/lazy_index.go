package planner

import (
	"slices"

	"github.com/tidwall/btree"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/prefetch"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/estimates"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

const (
	// A lazily indexed task has no timer within lazyIndexLead, which suffices to create millions of waiters.
	lazyIndexLead = 60_000
	// Wake times are rounded down by up to this fraction of their distance.
	wakePrecisionDivisor = 256
	// queuedWakeLead makes the wake time of a task that belongs in a queue due at once, in order of urgency.
	queuedWakeLead = 1 << 60
	// EndLoad wakes loadWakeCount tasks, and a tick wakes tickWakeCount, which takes about a millisecond.
	loadWakeCount, tickWakeCount = 1 << 15, 256
)

// lazilyIndexedTasks holds the loaded tasks that have no waiter yet, since creating one is most of what the planner
// does for a task at a restart. A reserved task that cannot start yet needs none until shortly before it can.
// The others get theirs in the first seconds, during which the plan lacks the least urgent part of a long backlog.
type lazilyIndexedTasks struct {
	count int
	// idsByWakeTime keeps the id of a task that has since changed or finished.
	idsByWakeTime btree.Map[int64, *[]uint64]
}

// CanIndexLazily reports whether task is an ordinary one that has never started, depends on no other record, and has no early timer.
func (p *Planner) CanIndexLazily(task *ledgerpb.Task) bool {
	return task.StartedAt == 0 && !ledger.IsStarted(task) && task.Spec.Priority != umbrav1.Priority_PRIORITY_CRITICAL &&
		!lifecycle.IsHeld(task) && len(task.Spec.Inputs) == 0 && computeFirstTimer(task) > p.state.Time()+lazyIndexLead
}

// computeFirstTimer returns about when the task's reservation starts, or else when it expires.
func computeFirstTimer(task *ledgerpb.Task) int64 {
	if len(task.Reservation) > 0 {
		return task.Reservation[0].Start
	}
	return lifecycle.ComputeExpiry(task)
}

func computeWakeTime(now int64, task *ledgerpb.Task) int64 {
	time, lead := computeFirstTimer(task), int64(queuedWakeLead)
	if len(task.Reservation) > 0 && task.Spec.EarliestStart > now+lazyIndexLead {
		time, lead = min(time, task.Spec.EarliestStart), lazyIndexLead
	}
	return estimates.RoundDown(time, (time-now)/wakePrecisionDivisor) - lead
}

// BeginLoad makes the observation of many tasks faster. The planner may only observe until EndLoad.
func (p *Planner) BeginLoad() { p.fleet.all.plan.supply.BeginBatch() }

// EndLoad ends what BeginLoad began.
func (p *Planner) EndLoad() {
	p.fleet.all.plan.supply.EndBatch()
	p.indexDueTasks(p.state.Time(), loadWakeCount)
}

// ContinueLoad does a few milliseconds of the work that a load has left. A leader's Tick includes it.
func (p *Planner) ContinueLoad() { p.indexDueTasks(p.state.Time(), 8*tickWakeCount) }

// ListLazyObservers replaces ObserveLoaded for tasks with CanIndexLazily, which must precede all others. Call each
// function once. They change different indexes, may run while the ledger loads tasks, and keep no reference to a record.
func (p *Planner) ListLazyObservers(tasks []*ledgerpb.Task) []func() {
	bindTasks := func(observe func(old, task *ledgerpb.Task)) func() {
		return func() {
			for chunk := range slices.Chunk(tasks, ledger.PrefetchCount) {
				prefetch.Structs(chunk)
				for _, task := range chunk {
					observe(nil, task)
				}
			}
		}
	}
	return []func(){bindTasks(p.fleet.replaceTask), bindTasks(p.margins.ReplaceTask), bindTasks(func(_, task *ledgerpb.Task) {
		p.replaceTenantUsage(nil, task)
		p.backlog.lazyTasks.addTask(p.state.Time(), task)
	})}
}

func (d *lazilyIndexedTasks) addTask(now int64, task *ledgerpb.Task) {
	wakeTime := computeWakeTime(now, task)
	ids, found := d.idsByWakeTime.Get(wakeTime)
	if !found {
		ids = new([]uint64)
		d.idsByWakeTime.Set(wakeTime, ids)
	}
	*ids = append(*ids, task.Id)
	d.count++
}

func (d *lazilyIndexedTasks) getNextWakeTime() int64 {
	if wakeTime, _, found := d.idsByWakeTime.Min(); found {
		return wakeTime
	}
	return Never
}

// indexDueTasks creates up to maxCount waiters that are due.
func (p *Planner) indexDueTasks(now int64, maxCount int) {
	lazyTasks := &p.backlog.lazyTasks
	for count := 0; count < maxCount && lazyTasks.getNextWakeTime() <= now; count++ {
		wakeTime, ids, _ := lazyTasks.idsByWakeTime.Min()
		id := (*ids)[0]
		*ids = (*ids)[1:]
		if len(*ids) == 0 {
			lazyTasks.idsByWakeTime.Delete(wakeTime)
		}
		if task := p.state.Task(id); task != nil && needsWaiter(task) && p.backlog.waiters[id] == nil {
			lazyTasks.count--
			if level := p.addWaiter(task, p.getTenant(task.Tenant)).tier; task.Revision == 1 && level < tierOverQuota {
				p.fleet.countArrival(task.SubmittedAt, task, level)
			}
		}
	}
}
