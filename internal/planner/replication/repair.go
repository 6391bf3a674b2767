package replication

import (
	"cmp"
	"slices"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

const (
	// maxFetchesPerPlatform bounds the repairs that one backplane receives at a
	// time. A restore that a job waits for is admitted beyond it.
	maxFetchesPerPlatform = 4
	// maxRepairsPerTick bounds the objects that one tick examines.
	maxRepairsPerTick = 128
	// repairRetryDelay is the milliseconds after which an incomplete repair is planned again.
	repairRetryDelay = 2_000
	// An evacuation and its repairs keep about four other backplanes busy, and
	// platformsPerEvacuation leaves as many again for an uneven spread.
	platformsPerEvacuation = 9
)

// repairQueue holds one due time for each object that needs repair or will expire.
type repairQueue struct {
	dueTimes  map[uint64]int64
	byDueTime *btree.BTreeG[dueRepair]
	// hasFreeSlot is set when a platform may admit one of its fetchWaiters.
	hasFreeSlot bool
}

type dueRepair struct {
	dueTime int64
	id      uint64
}

func newRepairQueue() repairQueue {
	isEarlier := func(a, b dueRepair) bool { return a.dueTime < b.dueTime || a.dueTime == b.dueTime && a.id < b.id }
	return repairQueue{dueTimes: map[uint64]int64{}, byDueTime: btree.NewBTreeGOptions(isEarlier, btree.Options{NoLocks: true})}
}

// schedule makes the object due at dueTime, unless it is due earlier. Its repair then schedules the next one.
func (q *repairQueue) schedule(id uint64, dueTime int64) {
	if present, found := q.dueTimes[id]; found && present <= dueTime {
		return
	}
	q.remove(id)
	q.byDueTime.Set(dueRepair{dueTime, id})
	q.dueTimes[id] = dueTime
}

func (q *repairQueue) remove(id uint64) {
	if dueTime, found := q.dueTimes[id]; found {
		delete(q.dueTimes, id)
		q.byDueTime.Delete(dueRepair{dueTime, id})
	}
}

func (q *repairQueue) getFirstDueTime() int64 {
	if first, found := q.byDueTime.Min(); found {
		return first.dueTime
	}
	return timeline.Forever
}

func (q *repairQueue) popFirst() uint64 {
	first, _ := q.byDueTime.PopMin()
	delete(q.dueTimes, first.id)
	return first.id
}

// RepairDueObjects examines up to maxRepairsPerTick objects that are due or may now fetch.
func (m *Manager) RepairDueObjects(now int64) {
	budget := maxRepairsPerTick
	if m.repairs.hasFreeSlot {
		for _, platform := range m.platforms {
			for copyCount := range platform.fetchWaiters {
				for waiters := &platform.fetchWaiters[copyCount]; budget > 0 && platform.fetchCount < maxFetchesPerPlatform && waiters.Len() > 0; budget-- {
					id, _ := waiters.PopMin()
					m.repairObject(now, id, false)
				}
			}
		}
		m.repairs.hasFreeSlot = budget == 0
	}
	for ; budget > 0 && m.repairs.getFirstDueTime() <= now; budget-- {
		m.repairObject(now, m.repairs.popFirst(), false)
	}
}

// RecordRestoreWait repairs the object of an instance that has not started. A move begins only after the
// start, so an instance that must leave a cell that cannot receive its data is placed again instead.
func (m *Manager) RecordRestoreWait(now int64, cellName string, report *ledgerpb.RestoreWaitReport) *ledgerpb.Result {
	task, refusal := m.committer.FindInstance(cellName, report.Instance)
	if refusal != nil {
		return refusal
	}
	if task.Move != nil && cannotReceive(now, m.state.Cell(cellName)) {
		released := lifecycle.CopyTask(task)
		lifecycle.ReleaseCell(now, released)
		m.planner.DecideOrReject(now, released, task.Move.Reason)
		if m.committer.CommitTasks(now, released) == nil {
			m.planner.RetryTask(now, task.Id)
		}
		return commit.EmptyResult
	}
	m.repairObject(now, task.Id, true)
	return commit.EmptyResult
}

// needsResumePoint reports whether the task is known to have no running job, which could save its state again. An instance
// reports that it waits. isWaitReported is set while such a report is handled.
func (m *Manager) needsResumePoint(task *ledgerpb.Task, isWaitReported bool) bool {
	if !ledger.IsStarted(task) {
		return true
	}
	return !ledger.HasSavedInstance(task) && isWaitReported
}

// repairObject commits the next step toward the replicas that the object should have. isWaitReported is as in needsResumePoint.
func (m *Manager) repairObject(now int64, id uint64, isWaitReported bool) {
	isReplacingPartner := m.planner.ReplacePartner(now, id)
	old, task := m.state.Object(id), m.state.Task(id)
	if old == nil {
		return
	}
	m.startLossTimer(now, old)
	object := proto.CloneOf(old)
	transaction := m.committer.NewTransaction(now)
	transaction.Objects = []*ledgerpb.Object{object}
	isWaiting := false
	switch {
	case m.state.IsReconciling():
	case m.getExpiry(old) <= now && m.getExpiry(old) <= m.state.ComputeRetention(now).GetExpiryTime():
		object.Deleted = true
	case hasObsoleteState(old):
		releaseState(object)
	default:
		repaired := m.awaitLostCheckpoint(now, task, object, isWaitReported)
		if repaired == task {
			repaired = m.repairPoints(now, task, object, isWaitReported)
		}
		if repaired != task {
			task = repaired
			transaction.Tasks = []*ledgerpb.Task{task}
		}
		isWaiting = awaitsStart(object, task) || m.PlanReplicas(now, object, task)
	}
	// A pause of expiry begins only with a transaction.
	startsPause := m.getExpiry(old) <= now && m.state.HasTimeGap(now)
	if (len(transaction.Tasks) > 0 || !proto.Equal(object, old) || startsPause) && m.committer.Commit(transaction) == nil {
		return
	}
	dueTime := m.getExpiry(old)
	if dueTime <= now {
		dueTime = m.state.ComputeRetention(now).ComputeDueTime(dueTime)
	}
	if !isWaiting && !m.isFullyReplicated(old) || len(ledger.GetPoints(task)) > 0 && m.findUnderReplicatedPoint(old, task) != nil {
		dueTime = min(dueTime, now+repairRetryDelay)
	}
	if isReplacingPartner {
		dueTime = now
	}
	if waitUntil := task.GetRecovery().GetWaitUntil(); waitUntil > now {
		dueTime = min(dueTime, waitUntil)
	}
	if dueTime != timeline.Forever {
		m.repairs.schedule(id, max(dueTime, now+commit.ScanInterval))
	}
}

// getLongerRetention returns for how long policy, which may be nil, keeps the record of a task with a result.
func getLongerRetention(policy *ledgerpb.Policy) int64 {
	return max(cmp.Or(policy.GetTaskRetention(), ledger.DefaultTaskRetention), cmp.Or(policy.GetObjectRetention(), DefaultObjectRetention))
}

// getExpiry returns when the object is deleted, or timeline.Forever.
func (m *Manager) getExpiry(object *ledgerpb.Object) int64 {
	if object.ExpiresAt == 0 || m.consumerCounts[object.Id] > 0 {
		return timeline.Forever
	}
	if object.TaskFinishedAt != 0 {
		// A result is reachable only through the record of its task.
		return min(object.ExpiresAt, object.TaskFinishedAt+getLongerRetention(m.state.Policy()))
	}
	return max(object.ExpiresAt, m.getPinExpiry(object))
}

// isFullyReplicated reports whether the object has exactly the replicas that it needs.
func (m *Manager) isFullyReplicated(object *ledgerpb.Object) bool {
	holders := make([]string, 0, len(object.Replicas))
	for _, replica := range object.Replicas {
		if replica.Retiring || !m.state.IsCurrent(replica) || !ledger.IsDurable(m.state.Cell(replica.Cell).Record) ||
			replica.Verified != ledger.HasData(object.Content) {
			return false
		}
		holders = append(holders, replica.Cell)
	}
	return !hasObsoleteState(object) && !m.lacksGroundReplica(object, object.Replicas) && len(holders) <= ledger.RequiredCopies && m.state.AreSufficientHoldersOf(object, holders, "")
}

// PlanReplicas updates the replicas of object, a mutable record, for task, which
// may be nil. It reports whether a fetch waits for bandwidth.
func (m *Manager) PlanReplicas(now int64, object *ledgerpb.Object, task *ledgerpb.Task) (isWaiting bool) {
	ownCell := getOwnCell(task)
	m.keepFormerHolders(now, object, task)
	nameImpliedLogs(object)
	// The cell may have registered another disk before the one with the instance returned.
	if own := ledger.FindReplica(object, ownCell); own != nil && !m.state.IsCurrent(own) {
		m.DesignateReplica(object, m.state.Cell(ownCell).Record)
	}
	for _, replica := range object.Replicas {
		cell := m.state.Cell(replica.Cell)
		if !isInUse(task, replica) && (!ledger.IsDurable(cell.Record) || !replica.Verified && m.isUnfitToReceive(now, object, task, cell)) {
			replica.Retiring, replica.Fetching = true, false
		}
	}
	object.Replicas = slices.DeleteFunc(slices.Clone(object.Replicas), func(replica *ledgerpb.Replica) bool {
		isUseless := replica.Retiring && !mayHoldCopy(replica) && !m.isPointNeeded(object, task, replica) && !m.mayHaveUnreportedWork(now, task, replica)
		return !isInUse(task, replica) && (!m.state.IsCurrent(replica) || isUseless)
	})
	ownCell = cmp.Or(ownCell, ledger.GetActiveOrigin(object))
	if task.GetMove() == nil {
		m.reactivateReplicas(now, object, task)
		m.choosePartner(now, object, task)
		m.addGroundReplica(now, object)
		m.addMissingReplicas(now, object, task, ownCell)
		m.releaseSurplusReplicas(now, object, task, ownCell)
	} else {
		// A job may exit during its move, whose chain may be too short for its result.
		m.addMissingReplicas(now, object, task, ownCell)
	}
	m.sortReplicas(object, cmp.Or(ownCell, getStagingCell(object)))
	m.admitPointFetches(object, task)
	return m.admitFetches(object, task)
}

// sortReplicas groups the replicas by platform, that of ownCell first. A chain
// follows this order, and so crosses each backplane as few times as it can. A
// fetch tries the holders in reverse, and so spares the job's own backplane.
func (m *Manager) sortReplicas(object *ledgerpb.Object, ownCell string) {
	getSortKey := func(replica *ledgerpb.Replica) string {
		if platform := m.FindPlatformOf(replica.Cell); platform != nil && platform != m.FindPlatformOf(ownCell) {
			return platform.Name
		}
		return ""
	}
	slices.SortStableFunc(object.Replicas, func(a, b *ledgerpb.Replica) int {
		return cmp.Or(cmp.Compare(m.rankForGroundLink(object, a), m.rankForGroundLink(object, b)), cmp.Compare(getSortKey(a), getSortKey(b)))
	})
	// A server completes an ingest from the first replica.
	origin := ledger.GetActiveOrigin(object)
	if index := slices.IndexFunc(object.Replicas, func(replica *ledgerpb.Replica) bool { return replica.Cell == origin }); index > 0 && object.Content == nil {
		replica := object.Replicas[index]
		object.Replicas = slices.Insert(slices.Delete(object.Replicas, index, index+1), 0, replica)
	}
}

// isDeferredForMoves reports whether the object's repair waits for an evacuation. A
// copy on a failing cell is still a copy, whereas the jobs on that cell may have
// none, so in a shard that lacks the backplanes for both, the moves go first.
func (m *Manager) isDeferredForMoves(object *ledgerpb.Object) bool {
	if m.moveCount == 0 || len(m.platforms) >= platformsPerEvacuation*m.evacuatingCellCount {
		return false
	}
	return m.countReachableCopies(object) >= ledger.RequiredCopies
}

func (m *Manager) countReachableCopies(object *ledgerpb.Object) (copyCount int) {
	for _, replica := range object.Replicas {
		if m.state.HasCopy(replica) && lifecycle.IsConnected(m.state, replica.Cell) {
			copyCount++
		}
	}
	return copyCount
}

// addMissingReplicas designates cells until the active replicas would make a version durable.
func (m *Manager) addMissingReplicas(now int64, object *ledgerpb.Object, task *ledgerpb.Task, ownCell string) {
	holders := listActiveReplicas(object, ownCell)
	for !m.areSufficientHolders(object, holders, task) {
		counted := m.selectCountedHolders(holders, task)
		cell := m.ChooseHolder(now, object, task, counted)
		if cell != nil && !m.isUsefulPlatform(counted, m.FindPlatformOf(cell.Name)) {
			cell = nil
		}
		if source := getSourceCell(object, task); source != "" && (cell == nil || len(counted) > 1 && !m.hasRemoteHolder(source, append(counted[:len(counted):len(counted)], cell.Name))) {
			cell = cmp.Or(m.chooseSilentHolder(now, object, task, counted), cell)
		}
		if cell == nil {
			cell = m.chooseHeatlessHolder(now, object, task, counted)
		}
		if cell == nil {
			return
		}
		m.DesignateReplica(object, cell.Record)
		holders = append(holders, cell.Record.Name)
	}
}

// listActiveReplicas returns the cells of the replicas that are not retiring, ownCell first.
func listActiveReplicas(object *ledgerpb.Object, ownCell string) []string {
	var holders []string
	if ownCell != "" {
		holders = append(holders, ownCell)
	}
	for _, replica := range object.Replicas {
		if !replica.Retiring && replica.Cell != ownCell {
			holders = append(holders, replica.Cell)
		}
	}
	return holders
}

// releaseSurplusReplicas removes each replica without which the others have,
// or for an object without data could have, the required copies.
func (m *Manager) releaseSurplusReplicas(now int64, object *ledgerpb.Object, task *ledgerpb.Task, ownCell string) {
	for _, replica := range slices.Clone(object.Replicas) {
		others := slices.DeleteFunc(slices.Clone(object.Replicas), func(other *ledgerpb.Replica) bool {
			return other == replica || other.Retiring
		})
		isSurplus := m.areSufficientHolders(object, listActiveReplicas(&ledgerpb.Object{Replicas: others}, ownCell), task) &&
			(!mayHoldCopy(replica) || m.hasRequiredConnectedCopies(object, others) && m.hasSpareCopy(object, replica))
		isSurplus = isSurplus && (!replica.IsGround || ledger.IsLeavingService(m.state.Cell(replica.Cell).Record) || !m.lacksGroundReplica(object, others))
		if replica.Cell != ownCell && isSurplus && !replica.IsPartner && !m.mayHaveUnreportedWork(now, task, replica) && !m.isPointNeeded(object, task, replica) {
			object.Replicas = slices.DeleteFunc(object.Replicas, func(other *ledgerpb.Replica) bool { return other == replica })
		}
	}
}

// hasRequiredConnectedCopies ignores the replicas on silent cells, whose disks may be gone.
func (m *Manager) hasRequiredConnectedCopies(object *ledgerpb.Object, replicas []*ledgerpb.Replica) bool {
	isSilent := func(replica *ledgerpb.Replica) bool { return !lifecycle.IsConnected(m.state, replica.Cell) }
	return m.state.HasRequiredCopies(object, slices.DeleteFunc(slices.Clone(replicas), isSilent), "")
}

// isSoleMoveReceiver reports whether the replica is the only receiver of a move of task, which may be nil, and should
// not fetch the checkpoint first: it holds a later version, or the fetch would cross the source's backplane as well.
func (m *Manager) isSoleMoveReceiver(task *ledgerpb.Task, replica *ledgerpb.Replica) bool {
	return ledger.GetOnlyReceiver(task) == replica.Cell &&
		(replica.Point != nil || m.FindPlatformOf(replica.Cell) == m.FindPlatformOf(task.Cell))
}

// hasSpareCopy reports whether two other copies remain without the replica, or its cell is leaving service.
// While most cells are unhealthy one copy may be all that is required, which is too few to release the others.
func (m *Manager) hasSpareCopy(object *ledgerpb.Object, replica *ledgerpb.Replica) bool {
	otherCount := 0
	for _, other := range object.Replicas {
		if other != replica && m.state.HasCopy(other) {
			otherCount++
		}
	}
	return otherCount >= ledger.RequiredCopies-1 || ledger.IsLeavingService(m.state.Cell(replica.Cell).Record)
}

// admitFetches lets the replicas that lack the content fetch it. It reports
// whether one of them waits for its platform's bandwidth.
func (m *Manager) admitFetches(object *ledgerpb.Object, task *ledgerpb.Task) (isWaiting bool) {
	canFetch := ledger.HasData(object.Content) && m.hasConnectedHolder(object)
	for _, replica := range object.Replicas {
		if replica.Verified || replica.Retiring || !canFetch || !lifecycle.IsConnected(m.state, replica.Cell) || m.receivesOverBackplane(task, replica) {
			replica.Fetching = false
			continue
		}
		platform := m.FindPlatformOf(replica.Cell)
		switch {
		case !replica.Fetching && m.isSoleMoveReceiver(task, replica):
		case replica.Fetching || isInUse(task, replica):
			replica.Fetching = true
		case m.isDeferredForMoves(object):
		case platform.fetchCount < maxFetchesPerPlatform:
			replica.Fetching = true
		default:
			platform.fetchWaiters[min(m.countReachableCopies(object), ledger.RequiredCopies)].Insert(object.Id)
			isWaiting = true
		}
	}
	return isWaiting
}

// RecordCopy records that the cell has verified or lost its copy of the acknowledged version or of a recovery point.
func (m *Manager) RecordCopy(now int64, cellName string, report *ledgerpb.CopyReport) *ledgerpb.Result {
	old := m.state.Object(report.ObjectId)
	replica := ledger.FindReplica(old, cellName)
	version := &ledgerpb.Content{Epoch: report.Epoch, Sequence: report.Sequence}
	if replica != nil && replica.Grant == report.Grant && ledger.CompareVersions(version, old.Content) > 0 {
		if object := proto.CloneOf(old); recordPointCopy(ledger.FindReplica(object, cellName), version, report.Verified) {
			return m.commitObject(now, object)
		}
	}
	if replica == nil || replica.Grant != report.Grant || !ledger.HasData(old.Content) || ledger.CompareVersions(version, old.Content) != 0 {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_CONFLICT, "object %d has no grant=%d with version epoch=%d sequence=%d",
			report.ObjectId, report.Grant, report.Epoch, report.Sequence)
	}
	if replica.Verified == report.Verified {
		return &ledgerpb.Result{}
	}
	object := proto.CloneOf(old)
	replica = ledger.FindReplica(object, cellName)
	replica.Verified, replica.HadCopy, replica.Fetching = report.Verified, !report.Verified, false
	wasLost := m.hasNoCopy(old)
	result := m.commitObject(now, object)
	if wasLost {
		m.planner.RetryTask(now, object.Id)
	}
	return result
}

// ReplaceFailedReplica retires a replica that cannot store the object, so that
// another is designated. A report without a cell retires the unreachable ones.
// They are left alone until a commit waits for them, because a link outage would
// otherwise have every copy on its platform rebuilt at once.
func (m *Manager) ReplaceFailedReplica(now int64, cellName string, report *ledgerpb.ReplicaFailureReport) *ledgerpb.Result {
	old, task := m.state.Object(report.ObjectId), m.state.Task(report.ObjectId)
	if ledger.FindReplica(old, cellName) == nil || report.FailedCell != "" && ledger.FindReplica(old, report.FailedCell) == nil {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_CONFLICT, "cells %q and %q are not both replicas of object %d",
			cellName, report.FailedCell, report.ObjectId)
	}
	if m.awaitsCrosslink(now, old, cellName, report.FailedCell) {
		return &ledgerpb.Result{}
	}
	// A cell on a silent platform may not know yet that it is a replica.
	if report.FailedCell != "" && !m.FindPlatformOf(report.FailedCell).isSilent() {
		m.PenalizeCell(now, report.FailedCell)
		if !report.IsCongested && !ledger.IsQuarantined(m.state.Cell(report.FailedCell).Record) {
			m.recordLinkFailure(now, cellName, report.FailedCell)
		}
	}
	var failedCells []string
	for _, replica := range old.Replicas {
		isFailed := replica.Cell == report.FailedCell || !lifecycle.IsConnected(m.state, replica.Cell) && !m.mayReceiveOutOfContact(old, replica) ||
			m.isUnfitToReceive(now, old, task, m.state.Cell(replica.Cell)) || m.needsGroundDetour(now, task, replica) ||
			m.isIsolatedFromUpload(now, old, replica, cellName, report.FailedCell != "")
		if isFailed && !isInUse(task, replica) && !m.keepsSilentReplica(now, old, task, replica.Cell, replica.Cell == report.FailedCell) && (!replica.Retiring || replica.Fetching) {
			failedCells = append(failedCells, replica.Cell)
		}
	}
	if len(failedCells) == 0 {
		return &ledgerpb.Result{}
	}
	object := proto.CloneOf(old)
	for _, name := range failedCells {
		replica := ledger.FindReplica(object, name)
		replica.Retiring, replica.Fetching = true, false
	}
	if getOwnCell(task) == cellName && report.FailedCell != "" && m.isRemote(task, report.FailedCell) {
		m.designateNeighbor(now, object, task)
	}
	m.PlanReplicas(now, object, task)
	return m.commitObject(now, object)
}

// isInUse reports whether task, which may be nil, runs on the replica or moves through it.
func isInUse(task *ledgerpb.Task, replica *ledgerpb.Replica) bool {
	return ledger.IsStarted(task) && replica.Cell == task.Cell || slices.Contains(task.GetMove().GetChain(), replica.Cell)
}

// mayHaveUnreportedWork reports whether the replica's cell may have continued the job of task, which may be nil, without the
// ledger. Such a replica may retire, but its release would void its receipts, and have the cell delete that work.
func (m *Manager) mayHaveUnreportedWork(now int64, task *ledgerpb.Task, replica *ledgerpb.Replica) bool {
	return replica.Cell == ledger.GetPartner(task) || m.planner.MayReturnWork(now, task, replica.Cell)
}

func (m *Manager) commitObject(now int64, object *ledgerpb.Object) *ledgerpb.Result {
	transaction := m.committer.NewTransaction(now)
	transaction.Objects = []*ledgerpb.Object{object}
	return m.committer.CommitResult(transaction, &ledgerpb.Result{Object: object})
}
