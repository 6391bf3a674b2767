package ledger

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// Neither epochs nor output counts show what a version continues: a cell with a rolled-back disk starts a granted epoch twice, and
// a restore finds the versions of discarded attempts. So each version names its ancestors, and enters a task's chain only behind
// one of them. A version without an ancestry is from an earlier release, or has no data, and continues any earlier one.

// FailureMarkerPrefix and a task's id are the key of a setting that exists while the task has ended
// without success and has a blocked consumer. Its value is the task's request ID.
const FailureMarkerPrefix = "failed-dependencies/"

// HasFailureMarker reports whether that setting exists for the task with the given id.
func (s *State) HasFailureMarker(id uint64) bool {
	return s.Setting(FailureMarkerPrefix+strconv.FormatUint(id, 10)) != nil
}

// GetAcknowledgedAncestor returns the last version that ancestry, which may be nil, names as acknowledged. It has no trees.
func GetAcknowledgedAncestor(ancestry *ledgerpb.Ancestry) *ledgerpb.Content {
	return &ledgerpb.Content{Epoch: ancestry.GetAcknowledgedEpoch(), Sequence: ancestry.GetAcknowledgedSequence()}
}

// GetExecution returns the execution that has captured version, with the sequence of that capture.
func GetExecution(version *ledgerpb.Checkpoint) *ledgerpb.Execution {
	if executions := version.GetAncestry().GetExecutions(); len(executions) > 0 {
		return executions[len(executions)-1]
	}
	return &ledgerpb.Execution{Epoch: version.GetContent().GetEpoch(), Sequence: version.GetContent().GetSequence()}
}

// IsSameExecution reports whether a and b name one start of a job.
func IsSameExecution(a, b *ledgerpb.Execution) bool {
	return a.Epoch == b.Epoch && (a.BootId == b.BootId || a.BootId == 0 || b.BootId == 0)
}

// ContinuesVersion reports whether version is predecessor, or names it as an ancestor. Either may be nil.
func ContinuesVersion(version, predecessor *ledgerpb.Checkpoint) bool {
	ancestry := version.GetAncestry()
	if ancestry == nil || !HasData(predecessor.GetContent()) || CompareVersions(predecessor.Content, GetAcknowledgedAncestor(ancestry)) == 0 {
		return true
	}
	captured := GetExecution(predecessor)
	return slices.ContainsFunc(ancestry.Executions, func(execution *ledgerpb.Execution) bool {
		return IsSameExecution(execution, captured) && execution.Sequence >= captured.Sequence
	})
}

// ContinuesCheckpoint is ContinuesVersion for a task's acknowledged checkpoint. Acknowledged versions
// form one chain, so after a restore that may also precede the last one that version names.
func ContinuesCheckpoint(version, checkpoint *ledgerpb.Checkpoint) bool {
	return ContinuesVersion(version, checkpoint) || CompareVersions(checkpoint.Content, GetAcknowledgedAncestor(version.Ancestry)) < 0
}

// ContradictsProducers reports whether a producer from whose result version descends has ended without success, or with another result.
func (s *State) ContradictsProducers(version *ledgerpb.Checkpoint) bool {
	return slices.ContainsFunc(version.GetAncestry().GetProducerResults(), func(read *ledgerpb.ProducerResult) bool {
		committedTree := s.Object(read.TaskId).GetContent().GetResultTree()
		return !s.HasTask(read.TaskId) && (s.HasFailureMarker(read.TaskId) || len(committedTree) > 0 && !bytes.Equal(committedTree, read.ResultTree))
	})
}

// PrecedesProducers reports whether a producer from whose result version descends is unfinished.
func (s *State) PrecedesProducers(version *ledgerpb.Checkpoint) bool {
	return slices.ContainsFunc(version.GetAncestry().GetProducerResults(), func(read *ledgerpb.ProducerResult) bool { return s.HasTask(read.TaskId) })
}

// HasUncommittedInput reports whether version descends from a result that its producer has not committed.
func (s *State) HasUncommittedInput(version *ledgerpb.Checkpoint) bool {
	return s.PrecedesProducers(version) || s.ContradictsProducers(version)
}

// MayFollow reports whether version may enter the chain of task behind predecessor, which is its checkpoint or one of its recovery points.
func (s *State) MayFollow(task *ledgerpb.Task, predecessor, version *ledgerpb.Checkpoint) bool {
	return s.MayFollowAsPoint(task, predecessor, version) && !s.PrecedesProducers(version)
}

// MayFollowAsPoint is MayFollow for a recovery point. A stage that waits without an instance may have one whose producers have
// yet to commit, since nothing of it is visible. Its next instance discards that point if they commit other results.
func (s *State) MayFollowAsPoint(task *ledgerpb.Task, predecessor, version *ledgerpb.Checkpoint) bool {
	isContinuation := ContinuesCheckpoint(version, task.GetCheckpoint()) && (predecessor == task.GetCheckpoint() || ContinuesVersion(version, predecessor))
	return isContinuation && !s.ContradictsProducers(version) && (!s.PrecedesProducers(version) || task != nil && IsBlocked(task) && !IsStarted(task))
}

// checkAncestry requires that each version which task adds to old, which may be nil, continues its predecessor, and has read
// only committed results. It holds during a reconciliation too.
func (s *State) checkAncestry(old, task *ledgerpb.Task) error {
	isNewCheckpoint := IsNewCheckpoint(old, task)
	if isNewCheckpoint && !s.MayFollow(old, old.GetCheckpoint(), task.Checkpoint) {
		return describeBrokenAncestry(old.GetCheckpoint(), task.Checkpoint)
	}
	if points := GetPoints(task); len(points) > 0 && IsStarted(task) && !IsStarted(old) && s.HasUncommittedInput(points[len(points)-1]) {
		return describeBrokenAncestry(task.Checkpoint, points[len(points)-1])
	}
	if !isNewCheckpoint && !isNewPoint(old, task) {
		return nil
	}
	predecessor := task.Checkpoint
	for _, point := range GetPoints(task) {
		if !s.MayFollowAsPoint(task, predecessor, point) {
			return describeBrokenAncestry(predecessor, point)
		}
		predecessor = point
	}
	return nil
}

func describeBrokenAncestry(predecessor, version *ledgerpb.Checkpoint) error {
	return fmt.Errorf("the version with ancestry {%v} does not continue epoch=%d sequence=%d, or has read an uncommitted result: %w",
		version.Ancestry, predecessor.GetContent().GetEpoch(), predecessor.GetContent().GetSequence(), ErrVersionMismatch)
}
