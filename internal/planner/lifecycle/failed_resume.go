package lifecycle

import (
	"bytes"
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// maxFailedResumes is how often a job may fail from one state while it has attempts to
// spare. One failure may have any cause, and starting again costs all of the work.
const maxFailedResumes = 2

// InheritStateHistory carries what is known of a state tree over to checkpoint,
// a new record, if it repeats the tree of previous, which may be nil.
func InheritStateHistory(checkpoint, previous *ledgerpb.Checkpoint) {
	tree := checkpoint.Content.StateTree
	if len(tree) > 0 && bytes.Equal(tree, previous.GetContent().GetStateTree()) && !previous.IsStateAbandoned {
		checkpoint.StateEpoch, checkpoint.FailedResumeCount = GetStateEpoch(previous), previous.FailedResumeCount
	}
}

// GetStateEpoch returns the epoch of the instance that first captured the state tree of checkpoint, which may be nil.
func GetStateEpoch(checkpoint *ledgerpb.Checkpoint) uint64 {
	return cmp.Or(checkpoint.GetStateEpoch(), checkpoint.GetContent().GetEpoch())
}

// RecordFailedResume counts the failed attempt of task, a new record that will be retried,
// against the state that the attempt resumed from. If the job keeps failing from that state, the
// next attempt starts from an empty one, unless it would repeat a committed output or miss the deadline.
func RecordFailedResume(now int64, task *ledgerpb.Task) {
	if fault := findRetryFault(task); fault != nil {
		RecordEngineFault(task, fault)
		return
	}
	if len(ledger.GetPoints(task)) > 0 {
		recordFailedPoint(now, task)
		return
	}
	if task.Spec.Exec == nil || task.Checkpoint.GetWorkDone() == 0 || GetStateEpoch(task.Checkpoint) == task.Epoch {
		return
	}
	checkpoint := proto.CloneOf(task.Checkpoint)
	checkpoint.FailedResumeCount++
	task.Checkpoint = checkpoint
	if isStateSuspect(task, checkpoint.FailedResumeCount) && checkpoint.OutputCount == 0 && now < ComputeExpiry(&ledgerpb.Task{Spec: task.Spec}) {
		checkpoint.IsStateAbandoned, checkpoint.WorkDone = true, 0
	}
}

// recordFailedPoint is RecordFailedResume for a task with recovery points. It falls back to the acknowledged checkpoint.
func recordFailedPoint(now int64, task *ledgerpb.Task) {
	if GetStateEpoch(ledger.GetResumePoint(task)) == task.Epoch {
		return
	}
	EditRecovery(task).FailedResumeCount++
	if isStateSuspect(task, task.Recovery.FailedResumeCount) && now < ComputeRestartExpiry(task, task.Checkpoint) {
		TruncatePoints(task, 0)
	}
}

// isStateSuspect reports whether the task's next attempt should avoid a state from which failedResumeCount attempts have failed.
func isStateSuspect(task *ledgerpb.Task, failedResumeCount uint32) bool {
	return failedResumeCount >= maxFailedResumes || task.FailedAttempts+1 == task.Spec.MaxAttempts
}
