package replication

import (
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// A copy that the ledger no longer counts may still exist: its disk may only be unmounted, and a damaged
// copy has intact chunks. A cell deletes what its schedule omits, so the replica stays, marked with HadCopy.

// LostCopyTimeout is for how many milliseconds a task or a drain waits for a copy to return, once none is verified.
const LostCopyTimeout = 15 * 60_000

// hasNoCopy reports whether object, which may be nil, has data of which no present disk has a verified copy.
func (m *Manager) hasNoCopy(object *ledgerpb.Object) bool {
	return ledger.HasData(object.GetContent()) && !slices.ContainsFunc(object.Replicas, m.state.HasCopy)
}

// hasLostEveryCopy reports whether task, which may be nil, would resume from a checkpoint of which no disk has a copy.
func (m *Manager) hasLostEveryCopy(object *ledgerpb.Object, task *ledgerpb.Task) bool {
	return task != nil && len(ledger.GetPoints(task)) == 0 && m.hasNoCopy(object)
}

// mayHoldCopy reports whether releasing the replica could delete chunks of the acknowledged version.
func mayHoldCopy(replica *ledgerpb.Replica) bool { return replica.Verified || replica.HadCopy }

// startLossTimer starts LostCopyTimeout if the object has just been found without a copy.
// A restore has waited for every cell's inventory, so no timeout follows it.
func (m *Manager) startLossTimer(now int64, object *ledgerpb.Object) {
	switch _, exists := m.lossDeadlines[object.Id]; {
	case exists || !m.hasNoCopy(object):
	case m.state.IsReconciling():
		m.lossDeadlines[object.Id] = now
	default:
		m.lossDeadlines[object.Id] = now + LostCopyTimeout
	}
}

// hasLossTimedOut reports whether the object has had no copy for LostCopyTimeout.
func (m *Manager) hasLossTimedOut(now int64, object *ledgerpb.Object) bool {
	deadline, exists := m.lossDeadlines[object.Id]
	return exists && now >= deadline && m.hasNoCopy(object)
}

// keepFormerHolders lets the cells that have registered another disk look for their copy of object, a mutable record. task may be nil.
func (m *Manager) keepFormerHolders(now int64, object *ledgerpb.Object, task *ledgerpb.Task) {
	for _, replica := range object.Replicas {
		cell := m.state.Cell(replica.Cell).Record
		if mayHoldCopy(replica) && !m.state.IsCurrent(replica) && !isInUse(task, replica) {
			m.DesignateReplica(object, cell).Retiring = true
		}
		if ledger.IsLeavingService(cell) && m.hasLossTimedOut(now, object) {
			replica.HadCopy = false
		}
	}
}

// awaitLostCheckpoint returns the next revision of old, which may be nil, or old if it needs none. A task that must resume
// from a checkpoint without a copy is deferred, and fails after LostCopyTimeout. isWaitReported is as in needsResumePoint.
func (m *Manager) awaitLostCheckpoint(now int64, old *ledgerpb.Task, object *ledgerpb.Object, isWaitReported bool) *ledgerpb.Task {
	if !m.hasLostEveryCopy(object, old) || !m.needsResumePoint(old, isWaitReported) {
		return old
	}
	task := lifecycle.CopyTask(old)
	switch {
	case m.hasLossTimedOut(now, object):
		lifecycle.FinishTask(now, task, ledgerpb.Status_STATUS_FAILED)
		task.Failure = ledger.CheckpointDestroyedFailure
	case ledger.IsStarted(old):
		lifecycle.ReleaseCell(now, task)
		m.planner.DecideOrReject(now, task, umbrav1.ReasonCode_REASON_CODE_CELL_LOST)
	default:
		return old
	}
	return task
}
