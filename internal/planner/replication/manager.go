// Package replication decides where the copies of checkpoints, results and artifacts are kept,
// how often a job may take a checkpoint, and when a version is acknowledged.
package replication

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/hashindex"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// Planner is what the manager needs of the planner.
type Planner interface {
	// DecideOrReject gives task, a new record that has lost its instance or its cell, its next decision.
	DecideOrReject(now int64, task *ledgerpb.Task, reason umbrav1.ReasonCode)
	// RetryTask looks for a placement of the waiting task with the given id now, ahead of the backlog.
	RetryTask(now int64, id uint64)
	// RepeatLostUpdates gives old, a live task, the amendment and the requeue count of changes.
	RepeatLostUpdates(now int64, old *ledgerpb.Task, changes LostChanges) error
	// ReplacePartner takes the next step to replace the partner of the task with the given id, if that is unusable. It reports whether another step is due soon.
	ReplacePartner(now int64, id uint64) (isPending bool)
	// MayReturnWork reports whether the named cell may have unreported work of the fenced instance of task, which may be nil.
	MayReturnWork(now int64, task *ledgerpb.Task, cellName string) bool
	// ComputeRetryMemory returns the memory for the attempt of task that follows exit.
	ComputeRetryMemory(now int64, task *ledgerpb.Task, exit *ledgerpb.ExitReport) int64
	// ApplyRetryPolicy sets the memory and the delay of the attempt of task, a new record without a cell, that follows exit.
	ApplyRetryPolicy(now int64, task *ledgerpb.Task, exit *ledgerpb.ExitReport)
	// FindConsumerID returns the id of the oldest blocked task that depends on the task with the given id, or 0.
	FindConsumerID(id uint64) uint64
	// CheckStorageQuota returns the refusal of an artifact of sizeBytes, or nil.
	CheckStorageQuota(tenant string, usedBytes, sizeBytes int64) *ledgerpb.Result
}

// Manager keeps each object's replicas as they should be.
type Manager struct {
	state     *ledger.State
	committer *commit.Committer
	planner   Planner

	platforms       platformIndex
	platformsByCell hashindex.Names[Platform]
	repairs         repairQueue
	// holderQueue has the cells whose objects a tick must schedule for repair.
	holderQueue commit.CellQueue
	// bandwidthCharges holds, by object id, the periodic traffic that the platforms count.
	bandwidthCharges map[uint64]bandwidthCharge
	totalTraffic     periodicTraffic
	copySavings      copySavings
	// requiredCopies and requiredPlatforms are what the objects were last planned for.
	requiredCopies, requiredPlatforms int
	moveCount, evacuatingCellCount    int
	groundCellCount                   int
	// artifactUsage sums each tenant's artifacts.
	artifactUsage  map[string]artifactUsage
	inputLocations inputLocations
	// pendingResults holds, by task id, the results that the links count. largeResultBytes is the decaying maximum of the acknowledged ones.
	pendingResults   map[uint64]pendingResult
	largeResultBytes int64
	// consumerCounts counts, by object id, the live tasks that have a task's outputs as an input. Such an object does not expire.
	consumerCounts map[uint64]int
	// lossDeadlines holds, by object id, the end of LostCopyTimeout for each object without a copy. It is local to one term of leadership.
	lossDeadlines map[uint64]int64
	// penalizedUntil holds the cells that recently failed a transfer. It is local to one term of leadership.
	penalizedUntil map[string]int64
}

// NewManager returns a manager that has observed no record.
func NewManager(state *ledger.State, committer *commit.Committer, planner Planner) *Manager {
	return &Manager{
		state: state, committer: committer, planner: planner, repairs: newRepairQueue(),
		bandwidthCharges: map[uint64]bandwidthCharge{}, artifactUsage: map[string]artifactUsage{}, penalizedUntil: map[string]int64{},
		pendingResults: map[uint64]pendingResult{}, consumerCounts: map[uint64]int{}, lossDeadlines: map[uint64]int64{},
	}
}

// Observe updates the indexes after change was applied or reverted.
func (m *Manager) Observe(change *ledger.Change) {
	for _, cell := range change.Cells {
		m.observeCell(cell.Old, cell.New)
	}
	for _, task := range change.Tasks {
		m.observeTask(task.Old, task.New)
		m.countTransfer(task.Old, -1)
		m.countTransfer(task.New, 1)
		m.observeTaskLoad(task.Old, task.New)
		m.inputLocations.observeTask(m.state.Time(), task.Old, task.New)
	}
	for _, object := range change.Objects {
		m.observeObject(object.Old, object.New)
		m.observeObjectLoad(object.Old, object.New)
	}
	isRetentionLowered := change.Policy.New != nil && getLongerRetention(change.Policy.New) < getLongerRetention(change.Policy.Old)
	if copyCount, platformCount := m.state.CountRequiredCopies(); isRetentionLowered || copyCount != m.requiredCopies || platformCount != m.requiredPlatforms {
		m.requiredCopies, m.requiredPlatforms = copyCount, platformCount
		for cell := range m.state.Cells("") {
			m.queueHolder(cell)
		}
	}
}

func (m *Manager) observeCell(old, cell *ledgerpb.Cell) {
	if ledger.MustMoveJobs(old) {
		m.evacuatingCellCount--
	}
	if ledger.IsGround(old) {
		m.groundCellCount--
	}
	if ledger.IsGround(cell) {
		m.groundCellCount++
	}
	if cell == nil {
		m.platforms.removeCell(old)
		m.platformsByCell.Delete(old.Name)
		return
	}
	if ledger.MustMoveJobs(cell) {
		m.evacuatingCellCount++
	}
	if old == nil {
		added := m.state.Cell(cell.Name)
		m.platforms.addCell(added)
		m.platformsByCell.Put(added.Name, m.platforms.find(cell.Platform))
	}
	if lifecycle.HasAvailabilityChanged(old, cell) {
		m.queueHolder(m.state.Cell(cell.Name))
	}
}

func (m *Manager) observeTask(old, task *ledgerpb.Task) {
	if old == nil || task == nil {
		m.countConsumer(task, 1)
		m.countConsumer(old, -1)
	}
	if task.GetMove() != nil {
		m.countMove(task, 1)
	}
	if move := old.GetMove(); move != nil {
		m.countMove(old, -1)
		if move.Attempt != task.GetMove().GetAttempt() {
			m.ScheduleRepair(old.Id)
		}
	}
	if old != nil && task != nil && ledger.NeedsObject(task.Spec) &&
		(old.Status != task.Status || old.CheckpointInterval != task.CheckpointInterval || old.Recovery.GetPartnerInterval() != task.Recovery.GetPartnerInterval()) {
		m.updateBandwidthCharge(task.Id)
		m.ScheduleRepair(task.Id)
	}
}

func (m *Manager) countMove(task *ledgerpb.Task, sign int) {
	m.moveCount += sign
	if platform := m.FindPlatformOf(ledger.GetOnlyReceiver(task)); platform != nil {
		platform.incomingMoveCount += sign
	}
}

func (m *Manager) observeObject(old, object *ledgerpb.Object) {
	m.countObject(old, -1)
	m.countObject(object, 1)
	if len(m.lossDeadlines) > 0 && !m.hasNoCopy(object) {
		delete(m.lossDeadlines, old.GetId())
	}
	if object == nil {
		m.repairs.remove(old.Id)
		m.updateBandwidthCharge(old.Id)
		return
	}
	m.updateBandwidthCharge(object.Id)
	switch {
	case hasPoints(old) || hasPoints(object) || !m.isFullyReplicated(object):
		m.repairs.schedule(object.Id, 0)
	case object.ExpiresAt != 0:
		m.repairs.schedule(object.Id, m.getExpiry(object))
	default:
		m.repairs.remove(object.Id)
	}
}

// countObject adds object, which may be nil, to the totals, multiplied by sign.
func (m *Manager) countObject(object *ledgerpb.Object, sign int) {
	for _, replica := range object.GetReplicas() {
		if platform := m.FindPlatformOf(replica.Cell); platform != nil && (replica.Fetching || replica.FetchingPoint != nil) {
			platform.fetchCount += sign
			m.repairs.hasFreeSlot = m.repairs.hasFreeSlot || sign < 0
		}
	}
	if object.GetName() != "" {
		m.countArtifact(object, sign)
	}
}

func (m *Manager) queueHolder(cell *ledger.Cell) {
	if cell.ObjectCount() > 0 {
		m.holderQueue.Push(cell.Name)
	}
}

// BecomeLeader forgets the penalties and timers of an earlier term.
func (m *Manager) BecomeLeader() {
	clear(m.penalizedUntil)
	clear(m.lossDeadlines)
	for _, platform := range m.platforms {
		platform.crosslink = crosslinkHealth{}
	}
}

// PenalizeCell makes a cell that has failed a transfer the last choice for a copy, for penaltyDuration.
func (m *Manager) PenalizeCell(now int64, name string) {
	m.penalizedUntil[name] = now + penaltyDuration
}

// IsPenalized reports whether the named cell has recently failed a transfer.
func (m *Manager) IsPenalized(now int64, name string) bool { return m.penalizedUntil[name] > now }

// ScheduleRepair has the next tick examine the object with the given id.
func (m *Manager) ScheduleRepair(id uint64) { m.repairs.schedule(id, 0) }

// ScheduleCellRepairs schedules the objects of the cells whose availability has changed.
func (m *Manager) ScheduleCellRepairs(now int64) {
	m.committer.ServeCells(now, &m.holderQueue, func(_ int64, cell *ledger.Cell) {
		m.committer.AddCost(int64(cell.ObjectCount()))
		for object := range cell.Objects() {
			m.ScheduleRepair(object.Id)
		}
		m.resumeAfterReset(now, cell)
	})
}

// NextWakeTime returns when ScheduleCellRepairs or RepairDueObjects next has work.
func (m *Manager) NextWakeTime() int64 {
	if !m.holderQueue.IsEmpty() || m.repairs.hasFreeSlot {
		return 0
	}
	return m.repairs.getFirstDueTime()
}
