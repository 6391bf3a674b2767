package lifecycle

import (
	"bytes"
	"cmp"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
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

// RecordEngineFault prepares task, a new record, for its next instance after one that has ended with fault, which may be nil.
// An image that has failed maxFailedResumes restores, usually on different cells, gives way to the state before it.
func RecordEngineFault(task *ledgerpb.Task, fault *ledgerpb.EngineFault) {
	if fault == nil {
		return
	}
	task.EngineFault = fault
	switch points := ledger.GetPoints(task); {
	case fault.LeavesEngine:
		TruncatePoints(task, 0)
		abandonImage(task)
	case !fault.IsRestoreFailure:
	case len(points) > 0:
		EditRecovery(task).FailedResumeCount++
		if task.Recovery.FailedResumeCount >= maxFailedResumes {
			TruncatePoints(task, len(points)-1)
		}
	case task.Checkpoint != nil:
		task.Checkpoint = proto.CloneOf(task.Checkpoint)
		task.Checkpoint.FailedResumeCount++
		if task.Checkpoint.FailedResumeCount >= maxFailedResumes {
			abandonImage(task)
		}
	}
}

// abandonImage makes task, a new record, resume without the image of its checkpoint: from the
// files alone if the job chose them, which only explicit mode does, and otherwise from its start.
func abandonImage(task *ledgerpb.Task) {
	switch image := task.Checkpoint.GetContent().GetImage(); {
	case image.GetEngineId() == 0:
	case image.IsOptional:
		task.EngineFault = &ledgerpb.EngineFault{Reason: task.EngineFault.Reason, LeavesEngine: true}
	default:
		task.Checkpoint = proto.CloneOf(task.Checkpoint)
		task.Checkpoint.IsStateAbandoned, task.Checkpoint.WorkDone = true, 0
	}
}

// findRetryFault returns the fault with which a job that did not ask for process mode leaves it after a failed attempt, or nil.
// Its image would only continue toward the same failure, and the engine may be the cause. It stays if it would repeat a committed output.
func findRetryFault(task *ledgerpb.Task) *ledgerpb.EngineFault {
	if !task.Spec.IsModeDefault || ledger.GetPresentMode(task) != umbrav1.CheckpointMode_CHECKPOINT_MODE_PROCESS ||
		task.Checkpoint.GetOutputCount() > 0 && !task.Checkpoint.Content.GetImage().GetIsOptional() {
		return nil
	}
	return &ledgerpb.EngineFault{Reason: "an attempt failed in process mode, so the next ones run in explicit mode", LeavesEngine: true}
}
