package replication

import (
	"slices"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// Task.Recovery describes the recovery points, and each replica names the one that it holds.
//
// A silent cell has more often been reset than destroyed. A task whose last point is only on such cells
// therefore waits for them: resetWaitFactor times the run time at stake, and at most maxResetWait milliseconds.
const (
	resetWaitFactor = 4
	maxResetWait    = 5 * 60_000
)

// SaveVersion adds the reported version to task, a new record: as its checkpoint, or as a recovery point
// if the report asks for that or is a handoff that only its short chain has verified. It returns a refusal, or nil.
func (m *Manager) SaveVersion(transaction *ledgerpb.Transaction, task *ledgerpb.Task, report *ledgerpb.CheckpointReport) *ledgerpb.Result {
	if report.IsRecoveryPoint {
		return m.addPoint(transaction, task, task.Epoch, report, []string{task.Cell})
	}
	refusal := m.AddCheckpoint(transaction, task, report.Checkpoint, report.Receipts)
	if report.MoveAttempt == 0 || refusal.GetRefusal() != ledgerpb.Refusal_REFUSAL_INSUFFICIENT_COPIES {
		return refusal
	}
	return m.addPoint(transaction, task, task.Epoch, report, task.Move.Chain)
}

// addPoint records the reported version of epoch as a recovery point, if each of requiredCells has verified it.
func (m *Manager) addPoint(transaction *ledgerpb.Transaction, task *ledgerpb.Task, epoch uint64, report *ledgerpb.CheckpointReport, requiredCells []string) *ledgerpb.Result {
	point, refusal := describeVersion(transaction.Time, task, epoch, report.Checkpoint)
	if refusal != nil {
		return refusal
	}
	if !m.state.MayFollow(task, ledger.GetResumePoint(task), point) {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_CONFLICT, "the recovery point with sequence=%d does not continue the task's last version", point.Content.Sequence)
	}
	point.IsHandoff = report.MoveAttempt != 0
	object := m.editObject(transaction.Time, task)
	for _, name := range requiredCells {
		if !ledger.HasData(point.Content) || !m.hasReceipt(ledger.FindReplica(object, name), report.Receipts) {
			return commit.Refuse(ledgerpb.Refusal_REFUSAL_INSUFFICIENT_COPIES, "cell %q holds no recovery point with sequence=%d", name, point.Content.Sequence)
		}
	}
	for _, replica := range object.Replicas {
		if m.hasReceipt(replica, report.Receipts) {
			replica.Point, replica.FetchingPoint = point.Content, nil
		}
	}
	object.ReservedBytes = max(object.ReservedBytes, lifecycle.GetContentBytes(point.Content))
	transaction.Objects = append(transaction.Objects, object)
	recovery := lifecycle.EditRecovery(task)
	if !slices.Equal(point.Content.StateTree, ledger.GetResumePoint(task).GetContent().GetStateTree()) {
		recovery.FailedResumeCount = 0
	}
	recovery.Points, recovery.WaitUntil = append(slices.Clip(recovery.Points), point), 0
	recovery.LastVersion = &ledgerpb.Content{Epoch: point.Content.Epoch, Sequence: point.Content.Sequence}
	m.syncPoints(task, object)
	return nil
}

// holdsPoint reports whether the replica has the point with the version of content on its cell's current disk.
func (m *Manager) holdsPoint(replica *ledgerpb.Replica, content *ledgerpb.Content) bool {
	return replica.GetPoint() != nil && ledger.CompareVersions(replica.Point, content) == 0 && m.state.IsCurrent(replica)
}

// listPointHolders returns the cells that hold the point and whose liveness is at least minLiveness.
func (m *Manager) listPointHolders(object *ledgerpb.Object, content *ledgerpb.Content, minLiveness ledgerpb.Liveness) (holders []string) {
	for _, replica := range object.GetReplicas() {
		if m.holdsPoint(replica, content) && m.state.Cell(replica.Cell).Record.Liveness >= minLiveness {
			holders = append(holders, replica.Cell)
		}
	}
	return holders
}

// isPointHeld reports whether any cell holds the point, and isPointAvailable whether a connected one does.
func (m *Manager) isPointHeld(object *ledgerpb.Object, point *ledgerpb.Checkpoint) bool {
	return len(m.listPointHolders(object, point.Content, ledgerpb.Liveness_LIVENESS_LOST)) > 0
}

func (m *Manager) isPointAvailable(object *ledgerpb.Object, point *ledgerpb.Checkpoint) bool {
	return len(m.listPointHolders(object, point.Content, ledgerpb.Liveness_LIVENESS_CONNECTED)) > 0
}

// syncPoints makes the points of task, a new record, and those of the replicas of object, a mutable record, agree.
// It leaves a resume point that has no holder to resolveResumePoint, which also rewinds the task's progress.
func (m *Manager) syncPoints(task *ledgerpb.Task, object *ledgerpb.Object) {
	var points []*ledgerpb.Checkpoint
	for _, old := range ledger.GetPoints(task) {
		isResumePoint := old == ledger.GetResumePoint(task) && !ledger.HasSavedInstance(task)
		if ledger.IsFinished(task) || !isResumePoint && !m.isPointHeld(object, old) {
			continue
		}
		point := ledger.CopyMessage(old)
		point.Holders = m.listPointHolders(object, old.Content, ledgerpb.Liveness_LIVENESS_UNREACHABLE)
		point.HasRemoteHolder = slices.ContainsFunc(point.Holders, func(name string) bool { return m.isRemote(task, name) })
		points = append(points, point)
	}
	if len(ledger.GetPoints(task)) > 0 {
		lifecycle.EditRecovery(task).Points = points
	}
	for _, replica := range object.Replicas {
		if ledger.FindPoint(task, replica.Point) == nil {
			replica.Point = nil
		}
		if ledger.FindPoint(task, replica.FetchingPoint) == nil {
			replica.FetchingPoint = nil
		}
		replica.IsPartner = replica.IsPartner && !ledger.IsFinished(task)
	}
}

// isRemote reports whether the named cell is on another platform than the task's.
func (m *Manager) isRemote(task *ledgerpb.Task, cellName string) bool {
	return m.FindPlatformOf(cellName) != m.FindPlatformOf(task.Cell)
}

// chooseResumePoint discards the last points of task, the new record of a new instance, that no disk has any more, or that have read an uncommitted result.
func (m *Manager) chooseResumePoint(now int64, task *ledgerpb.Task, object *ledgerpb.Object) {
	points := ledger.GetPoints(task)
	keptCount := len(points)
	for keptCount > 0 && (!m.isPointHeld(object, points[keptCount-1]) || m.state.HasUncommittedInput(points[keptCount-1])) {
		keptCount--
	}
	if keptCount < len(points) {
		lifecycle.TruncatePoints(task, keptCount)
		lifecycle.RewindProgress(now, task)
	}
}

// repairPoints returns the next revision of old, which may be nil, after a change
// of its points' holders, or old if it needs none. object is a mutable record.
func (m *Manager) repairPoints(now int64, old *ledgerpb.Task, object *ledgerpb.Object, isWaitReported bool) *ledgerpb.Task {
	if len(ledger.GetPoints(old)) == 0 {
		return old
	}
	task := lifecycle.CopyTask(old)
	m.resolveResumePoint(now, task, object, isWaitReported)
	m.syncPoints(task, object)
	m.acknowledgeHandoffPoint(now, task, object)
	if proto.Equal(task.Recovery, old.Recovery) {
		return old
	}
	return task
}

// resolveResumePoint waits for a resume point that no connected cell holds, and then returns task, a new record, to an earlier one.
func (m *Manager) resolveResumePoint(now int64, task *ledgerpb.Task, object *ledgerpb.Object, isWaitReported bool) {
	points := ledger.GetPoints(task)
	last := points[len(points)-1]
	// The liveness monitor decides for an instance whose own cell is silent.
	hasResumed := ledger.HasSavedInstance(task) || ledger.IsStarted(task) && !lifecycle.IsConnected(m.state, task.Cell)
	if hasResumed || m.isPointAvailable(object, last) {
		lifecycle.EditRecovery(task).WaitUntil = 0
		return
	}
	if !m.needsResumePoint(task, isWaitReported) {
		return
	}
	keptCount, fallback := len(points)-1, task.Checkpoint
	if m.isPointHeld(object, last) {
		for keptCount > 0 && !m.isPointAvailable(object, points[keptCount-1]) {
			keptCount--
		}
		if keptCount > 0 {
			fallback = points[keptCount-1]
		} else if ledger.HasData(object.Content) && !m.hasConnectedHolder(object) {
			return
		}
		if m.areAllowedPlatformsSilent(task) {
			return // No instance could start from fallback either.
		}
		if task.Recovery.WaitUntil == 0 {
			lifecycle.EditRecovery(task).WaitUntil = now + computeResetWait(now, task, fallback)
		}
		if now < task.Recovery.WaitUntil || m.awaitsFencedHolder(now, task, object, last) {
			return
		}
	}
	lifecycle.TruncatePoints(task, keptCount)
	lifecycle.ReleaseCell(now, task)
	lifecycle.RewindProgress(now, task)
	m.planner.DecideOrReject(now, task, umbrav1.ReasonCode_REASON_CODE_CELL_LOST)
}

// awaitsFencedHolder reports whether the task waits for a holder of point anyway, since that may have later work.
func (m *Manager) awaitsFencedHolder(now int64, task *ledgerpb.Task, object *ledgerpb.Object, point *ledgerpb.Checkpoint) bool {
	return now < ledger.GetFencedInstance(task).GetWaitUntil() && slices.ContainsFunc(m.listPointHolders(object, point.Content, ledgerpb.Liveness_LIVENESS_LOST),
		func(name string) bool { return m.planner.MayReturnWork(now, task, name) })
}

// areAllowedPlatformsSilent reports whether the task is restricted to platforms of which no cell is connected.
func (m *Manager) areAllowedPlatformsSilent(task *ledgerpb.Task) bool {
	isConnected := func(cell *ledger.Cell) bool { return lifecycle.IsConnected(m.state, cell.Name) }
	hasConnectedCell := func(platform string) bool { return slices.ContainsFunc(m.ListCellsOn(platform), isConnected) }
	return len(task.Spec.Platforms) > 0 && !slices.ContainsFunc(task.Spec.Platforms, hasConnectedCell)
}

// resumeAfterReset places the tasks that have waited for a point on cell, if it has returned.
// The backlog would otherwise take its power, and each of them would have to fetch its whole state elsewhere.
func (m *Manager) resumeAfterReset(now int64, cell *ledger.Cell) {
	if !ledger.IsSchedulable(cell.Record) {
		return
	}
	for _, object := range slices.Collect(cell.Objects()) {
		point := ledger.FindReplica(object, cell.Name).GetPoint()
		if point == nil {
			continue
		}
		if task := m.state.Task(object.Id); !ledger.IsStarted(task) && ledger.CompareVersions(point, ledger.GetResumePoint(task).GetContent()) == 0 {
			m.planner.RetryTask(now, object.Id)
		}
	}
}

// computeResetWait returns how long the task waits for its resume point rather than resume from fallback, which may be nil.
// It leaves half of the slack that fallback has, unless that has none.
func computeResetWait(now int64, task *ledgerpb.Task, fallback *ledgerpb.Checkpoint) int64 {
	slack := lifecycle.ComputeRestartExpiry(task, fallback) - now
	if slack <= 0 {
		return maxResetWait
	}
	return ComputeResetWait((ledger.GetResumePoint(task).WorkDone-fallback.GetWorkDone())/task.Spec.Power, slack)
}

// ComputeResetWait returns how long a task with slack waits for a silent cell that may have runTime of its work.
func ComputeResetWait(runTime, slack int64) int64 {
	return min(resetWaitFactor*runTime, maxResetWait, slack/2)
}

// recordPointCopy records that the replica of object, a mutable record, has verified or lost the reported point.
// It reports whether the report concerns the point that the replica holds or fetches.
func recordPointCopy(replica *ledgerpb.Replica, version *ledgerpb.Content, isVerified bool) bool {
	switch {
	case isVerified && replica.FetchingPoint != nil && ledger.CompareVersions(replica.FetchingPoint, version) == 0:
		replica.Point, replica.FetchingPoint = replica.FetchingPoint, nil
	case !isVerified && replica.Point != nil && ledger.CompareVersions(replica.Point, version) == 0:
		replica.Point = nil
	default:
		return false
	}
	return true
}
