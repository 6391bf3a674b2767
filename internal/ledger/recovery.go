package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// A task's acknowledged checkpoint and its recovery points form one chain, in order of
// version. Only the last instance extends the chain, and that instance resumed from its
// end. Dropping the last point therefore discards a branch, and takes a new epoch if an
// instance may yet restore that point.

// GetPoints returns the recovery points of the task, which may be nil, oldest first.
func GetPoints(task *ledgerpb.Task) []*ledgerpb.Checkpoint { return task.GetRecovery().GetPoints() }

// GetResumePoint returns what a new instance of the task restores: its last recovery point, or else its checkpoint, or nil.
func GetResumePoint(task *ledgerpb.Task) *ledgerpb.Checkpoint {
	if points := GetPoints(task); len(points) > 0 {
		return points[len(points)-1]
	}
	return task.GetCheckpoint()
}

// FindPoint returns the task's recovery point with the version of content, or nil.
func FindPoint(task *ledgerpb.Task, content *ledgerpb.Content) *ledgerpb.Checkpoint {
	for _, point := range GetPoints(task) {
		if CompareVersions(point.Content, content) == 0 {
			return point
		}
	}
	return nil
}

// FindHeldCheckpoint returns the task's newest recovery point or checkpoint that the named cell has verified, or nil.
func FindHeldCheckpoint(task *ledgerpb.Task, object *ledgerpb.Object, cellName string) *ledgerpb.Checkpoint {
	replica := FindReplica(object, cellName)
	if point := FindPoint(task, replica.GetPoint()); point != nil {
		return point
	}
	if replica.GetVerified() {
		return task.Checkpoint
	}
	return nil
}

// GetLastVersion returns the highest version that the task has acknowledged or recorded, or nil.
func GetLastVersion(task *ledgerpb.Task) *ledgerpb.Content {
	acknowledged, recorded := task.GetCheckpoint().GetContent(), task.GetRecovery().GetLastVersion()
	if CompareVersions(recorded, acknowledged) > 0 {
		return recorded
	}
	return acknowledged
}

// HasSavedInstance reports whether the task's instance has saved a version, and so has restored its resume point.
func HasSavedInstance(task *ledgerpb.Task) bool {
	return IsStarted(task) && GetLastVersion(task).GetEpoch() == task.Epoch
}

// FindOffCellCheckpoint returns the task's newest recovery point or checkpoint that survives the loss of its cell, or nil.
func FindOffCellCheckpoint(task *ledgerpb.Task) *ledgerpb.Checkpoint {
	return findLastCheckpoint(task, func(point *ledgerpb.Checkpoint) bool {
		return slices.ContainsFunc(point.Holders, func(holder string) bool { return holder != task.Cell })
	})
}

// FindOffPlatformCheckpoint is FindOffCellCheckpoint for the loss of the task's platform.
func FindOffPlatformCheckpoint(task *ledgerpb.Task) *ledgerpb.Checkpoint {
	return findLastCheckpoint(task, (*ledgerpb.Checkpoint).GetHasRemoteHolder)
}

func findLastCheckpoint(task *ledgerpb.Task, isUsable func(point *ledgerpb.Checkpoint) bool) *ledgerpb.Checkpoint {
	for _, point := range slices.Backward(GetPoints(task)) {
		if isUsable(point) {
			return point
		}
	}
	return task.Checkpoint
}

// GetReplicationInterval returns the time between two periodic versions that leave the task's cell.
func GetReplicationInterval(task *ledgerpb.Task) int64 {
	return cmp.Or(task.Recovery.GetPartnerInterval(), task.CheckpointInterval)
}

// GetOnlyReceiver returns the cell to which the move of the task, which may be nil, sends its only copy, or "".
func GetOnlyReceiver(task *ledgerpb.Task) string {
	if chain := task.GetMove().GetChain(); len(chain) == 1 {
		return chain[0]
	}
	return ""
}

// isNewPoint reports whether task records a recovery point that old does not have.
func isNewPoint(old, task *ledgerpb.Task) bool {
	return CompareVersions(task.Recovery.GetLastVersion(), old.GetRecovery().GetLastVersion()) > 0
}

// isHandedOffAsPoint reports whether task records a recovery point that its new cell has verified.
func isHandedOffAsPoint(old, task *ledgerpb.Task) bool {
	return isNewPoint(old, task) && slices.Contains(FindPoint(task, task.Recovery.LastVersion).GetHolders(), task.Cell)
}

// isPointAcknowledged reports whether the checkpoint of task is a recovery point of old. That point has passed the fence when it was recorded.
func isPointAcknowledged(old, task *ledgerpb.Task) bool {
	point := FindPoint(old, task.Checkpoint.GetContent())
	return point != nil && proto.Equal(point.Content, task.Checkpoint.Content) && point.OutputCount == task.Checkpoint.OutputCount
}

// checkPoints requires that the task's checkpoint and recovery points remain one chain.
func checkPoints(old, task *ledgerpb.Task) error {
	if task.Recovery == nil && old.GetRecovery() == nil {
		return nil
	}
	last, oldLast := task.Recovery.GetLastVersion(), old.GetRecovery().GetLastVersion()
	switch {
	case CompareVersions(last, oldLast) < 0,
		IsNewCheckpoint(old, task) && !isPointAcknowledged(old, task) && CompareVersions(task.Checkpoint.GetContent(), oldLast) < 0:
		return fmt.Errorf("a new version precedes the recovery point epoch=%d sequence=%d: %w", oldLast.Epoch, oldLast.Sequence, ErrVersionMismatch)
	case isNewPoint(old, task) && (!IsEpochOfLastInstance(old, last.Epoch) || last.Epoch > task.Epoch):
		return fmt.Errorf("recovery point epoch=%d, current epoch=%d: %w", last.Epoch, old.GetEpoch(), ErrEpochMismatch)
	case IsStarted(old) && IsStarted(task) && task.Epoch == old.Epoch && !HasSavedInstance(task) && !IsCollecting(task) &&
		CompareVersions(GetResumePoint(task).GetContent(), GetResumePoint(old).GetContent()) != 0:
		return fmt.Errorf("the resume point changed within epoch=%d: %w", task.Epoch, ErrEpochMismatch)
	}
	previous := task.Checkpoint
	for _, point := range GetPoints(task) {
		isKnown := FindPoint(old, point.Content) != nil || isNewPoint(old, task) && CompareVersions(point.Content, last) == 0
		if !isKnown || CompareVersions(point.Content, previous.GetContent()) <= 0 || !ListsNewOutputs(point, task.Checkpoint) {
			return fmt.Errorf("recovery point epoch=%d sequence=%d does not extend the task's chain: %w",
				point.Content.GetEpoch(), point.Content.GetSequence(), ErrVersionMismatch)
		}
		previous = point
	}
	return nil
}

// ComputeUnsavedTime returns the run time, at the requested power, that the task has done by now since saved, which may be nil.
func ComputeUnsavedTime(task *ledgerpb.Task, saved *ledgerpb.Checkpoint, now int64) int64 {
	return max(0, EstimateWorkDone(task, now)-saved.GetWorkDone()) / task.Spec.Power
}
