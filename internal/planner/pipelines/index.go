// Package pipelines admits and sheds a pipeline as a unit, since a part of one is worth nothing.
//
// A stage is a task that has a dependency or a consumer, and a pipeline is a set of stages that dependencies connect.
// A pipeline is reviewed when it is complete, and again when it must start. Until one of its stages has a
// reservation, a review may reject all of them. See journal/pipeline-admission.md.
//
// Everything here follows from the task records, so a new leader only has to repeat the reviews.
package pipelines

import (
	"cmp"
	"iter"

	"github.com/tidwall/btree"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/estimates"
	"github.com/kobalt-orbital/umbra/internal/planner/fluid"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// maxHorizon, in milliseconds, bounds the durations and the deadlines that are summed.
const maxHorizon = 30 * 24 * 3_600_000

// Fleet is the part of the planner that knows the capacity, the queues and the tenants' shares.
type Fleet interface {
	// EstimateSupply returns the watt-milliseconds that the limits allow within duration from now.
	EstimateSupply(now, duration int64) int64
	// GetCapacityWatts returns the sum of the present power limits.
	GetCapacityWatts() int64
	// ComputeWeightedShare returns the part of work that the tenant's weight entitles it to.
	ComputeWeightedShare(tenant string, work int64) int64
	// EstimateStageOverhead returns how much longer than its job the task is expected to take, from its decision to that of its consumers.
	EstimateStageOverhead(task *ledgerpb.Task) int64
	// FindFirstContact returns when a platform that spec allows can next be given a task.
	FindFirstContact(now int64, spec *ledgerpb.Spec) int64
	// IsContended reports whether more than a few tasks wait for capacity.
	IsContended() bool
	// IdentifyQueue returns the queue of task, which is pending and not blocked.
	IdentifyQueue(task *ledgerpb.Task) QueueKey
}

// Graph has the edges between the live stages.
type Graph interface {
	// ListConsumers yields the ids of the blocked tasks that depend on the task with the given id.
	ListConsumers(id uint64) iter.Seq[uint64]
	HasConsumers(id uint64) bool
	// ListRelievedProducers returns the tasks that have lost half or all of their consumers with the last change.
	ListRelievedProducers() []uint64
}

// Manager holds the stages of one shard.
type Manager struct {
	state     *ledger.State
	committer *commit.Committer
	fleet     Fleet
	graph     Graph

	stages map[uint64]*stage
	// demands sums the admitted stages by the rank of their priority, and then by deadline. tenantWork sums their work by tenant.
	demands    [ledger.RankCritical + 1]fluid.Queue
	tenantWork map[string]int64
	// liveWork sums all stages.
	liveWork int64
	// reviews has the stages whose reviewAt is not 0.
	reviews *btree.BTreeG[*stage]
	// demandChecks has the stages that may have become abandoned, or have ceased to be. They are due at demandCheckAt.
	demandChecks  btree.Set[uint64]
	demandCheckAt int64
	// deviceWaiters has the stages that continue a pipeline, and wait for their first start on a device.
	deviceWaiters btree.Set[uint64]
	// queues has the admitted pipelines that have not begun. Only a leader adds to it.
	queues map[QueueKey]*queue
}

// stage is the entry of a live task that has a dependency, or has had a consumer.
type stage struct {
	id       uint64
	tenant   string
	rank     ledgerpb.Rank
	deadline int64
	demand   fluid.Amount
	// hasCompeted is set if this leader has admitted its pipeline before that had begun.
	hasCompeted bool
	// isOversized is set once an outline of its pipeline was truncated.
	isOversized bool
	// initialWork is that of the last outline of its pipeline.
	initialWork int64
	// members lists the stages of its pipeline while that has not begun. The edges among the consumers of a first stage end with that stage.
	// A member has ended unless Manager.stages still has that very entry: a requeue or a reverted transaction lets another record take its id.
	members []*stage
	// position is valid while isAdmitted.
	position    fluid.Position
	isAdmitted  bool
	isAbandoned bool
	reviewAt    int64
	// wait is set in one stage of a pipeline that is in a queue.
	wait *wait
}

// NewManager returns a manager that has observed no record.
func NewManager(state *ledger.State, committer *commit.Committer, fleet Fleet, graph Graph) *Manager {
	isReviewedBefore := func(a, b *stage) bool {
		return cmp.Or(cmp.Compare(a.reviewAt, b.reviewAt), cmp.Compare(a.id, b.id)) < 0
	}
	return &Manager{
		state: state, committer: committer, fleet: fleet, graph: graph, stages: map[uint64]*stage{}, tenantWork: map[string]int64{}, queues: map[QueueKey]*queue{},
		reviews: btree.NewBTreeGOptions(isReviewedBefore, btree.Options{NoLocks: true}),
	}
}

// Observe updates the index after change was applied or reverted. The graph must have observed it.
func (m *Manager) Observe(change *ledger.Change) {
	hasRejection := false
	for index, task := range change.Tasks {
		record := cmp.Or(task.New, task.Old)
		if record.GetSpec().GetPipeline() == nil {
			continue
		}
		m.observeTask(record.Id, task.Old, task.New)
		m.observeDeviceStage(record.Id, task.Old, task.New)
		switch {
		case task.New == nil:
			if records := change.Transaction.GetTasks(); index < len(records) && records[index].Status == ledgerpb.Status_STATUS_REJECTED {
				hasRejection = true
			}
		case task.Old == nil || !ledger.IsBlocked(task.Old) && ledger.IsBlocked(task.New) || ledger.IsAbandoned(task.Old) != ledger.IsAbandoned(task.New):
			m.addProducers(record)
			m.observeConsumer(record)
		}
	}
	if hasRejection {
		for _, id := range m.graph.ListRelievedProducers() {
			m.queueDemandCheck(id)
		}
	}
}

// addProducers makes stages of the live producers of task.
func (m *Manager) addProducers(task *ledgerpb.Task) {
	for _, id := range task.Spec.Pipeline.BlockerIds {
		if m.stages[id] == nil {
			m.observeTask(id, nil, m.state.Task(id))
		}
	}
}

// observeTask takes the task with the given id, which is nil unless it is live.
func (m *Manager) observeTask(id uint64, old, task *ledgerpb.Task) {
	entry := m.stages[id]
	switch {
	case entry == nil && (task == nil || !ledger.HasDependencies(task.Spec) && !m.graph.HasConsumers(id)):
		return
	case entry == nil:
		entry = &stage{id: id, tenant: task.Tenant}
		m.stages[id] = entry
		m.setReview(entry, computeCompletionTime(task))
	case task == nil:
		m.setAdmitted(entry, false)
		m.setReview(entry, 0)
		m.dequeuePipeline(entry)
		m.demandChecks.Delete(id)
		m.liveWork -= entry.demand.Work
		delete(m.stages, id)
		return
	case entry.isOversized:
	case old != nil && !hasBegun(old) && hasBegun(task) && !ledger.ContinuesPipeline(task), isProvisional(task) && ledger.IsBlocked(old) && !ledger.IsBlocked(task):
		m.setReview(entry, m.state.Time())
	}
	isAdmitted := entry.isAdmitted || hasBegun(task)
	m.setAdmitted(entry, false)
	m.liveWork -= entry.demand.Work
	entry.rank, entry.deadline, entry.demand = ledger.GetPriorityRank(task.Spec), task.Spec.Deadline, computeDemand(task)
	entry.isAbandoned = ledger.IsAbandoned(task)
	m.liveWork += entry.demand.Work
	m.setAdmitted(entry, isAdmitted)
}

// setAdmitted adds entry to the sums, or removes it.
func (m *Manager) setAdmitted(entry *stage, isAdmitted bool) {
	switch {
	case entry.isAdmitted == isAdmitted:
		return
	case isAdmitted:
		entry.position = m.demands[entry.rank].Add(entry.deadline, entry.demand)
		m.tenantWork[entry.tenant] += entry.demand.Work
	default:
		m.demands[entry.rank].Remove(entry.position, entry.demand)
		if m.tenantWork[entry.tenant] -= entry.demand.Work; m.tenantWork[entry.tenant] == 0 {
			delete(m.tenantWork, entry.tenant)
		}
	}
	entry.isAdmitted = isAdmitted
}

// setReview replaces the time of the next review that begins at entry. 0 means none.
func (m *Manager) setReview(entry *stage, time int64) {
	if entry.reviewAt != 0 {
		m.reviews.Delete(entry)
	}
	if entry.reviewAt = time; time != 0 {
		m.reviews.Set(entry)
	}
}

// NextWakeTime returns when Tick next has work, or timeline.Forever.
func (m *Manager) NextWakeTime() int64 {
	wakeTime := int64(timeline.Forever)
	if m.demandChecks.Len() > 0 {
		wakeTime = m.demandCheckAt
	}
	if first, found := m.reviews.Min(); found {
		return min(wakeTime, first.reviewAt)
	}
	return wakeTime
}

// computeDemand returns the work that the task has left. The record of a running job does not change with its progress, so half of that counts.
func computeDemand(task *ledgerpb.Task) fluid.Amount {
	watts, duration := max(1, estimates.ToWatts(ledger.GetExpectedPower(task))), estimateRemainingTime(task)
	if ledger.IsStarted(task) {
		duration /= 2
	} else if ledger.IsAbandoned(task) {
		duration = 0
	}
	return fluid.Amount{Power: watts, Work: watts * duration}
}

func estimateRemainingTime(task *ledgerpb.Task) int64 {
	return min(max(0, ledger.GetExpectedDuration(task)-task.WorkDone/task.Spec.Power), maxHorizon)
}
