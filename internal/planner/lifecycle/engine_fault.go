package lifecycle

import (
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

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
