package lifecycle

import (
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// EditRecovery gives task, a new record, a shallow copy of its Recovery, or an empty one, and returns that.
func EditRecovery(task *ledgerpb.Task) *ledgerpb.Recovery {
	task.Recovery = ledger.CopyMessage(task.Recovery)
	return task.Recovery
}

// TruncatePoints leaves task, a new record, its first keptCount recovery points.
func TruncatePoints(task *ledgerpb.Task, keptCount int) {
	if keptCount < len(ledger.GetPoints(task)) {
		recovery := EditRecovery(task)
		recovery.Points = recovery.Points[:keptCount:keptCount]
		recovery.WaitUntil, recovery.FailedResumeCount = 0, 0
	}
}

// RewindProgress returns the progress of task, a new record, to its resume point.
func RewindProgress(now int64, task *ledgerpb.Task) {
	task.WorkDone, task.WorkTime = ledger.GetResumePoint(task).GetWorkDone(), now
	TrimOverrun(task, task.WorkDone)
}

// ComputeRestartExpiry returns when the task would expire if it had to resume from checkpoint, which may be nil.
func ComputeRestartExpiry(task *ledgerpb.Task, checkpoint *ledgerpb.Checkpoint) int64 {
	restarted := &ledgerpb.Task{Spec: task.Spec, ExtraWork: task.ExtraWork, Prediction: task.Prediction, WorkDone: checkpoint.GetWorkDone()}
	LimitExtension(restarted, task.WorkDone, MinOverrunStep)
	TrimOverrun(restarted, restarted.WorkDone)
	return ComputeExpiry(restarted)
}

// AnnounceLongerInterval gives task, the new record of an instance, a decision that lists its
// checkpoint interval, if that is longer than the requested one and its acceptance does not say so.
func AnnounceLongerInterval(now int64, task *ledgerpb.Task) {
	isListed := slices.ContainsFunc(task.Decision.Changes, func(change *ledgerpb.DecisionChange) bool {
		return change.Kind == umbrav1.ChangeKind_CHANGE_KIND_LONGER_CHECKPOINT_INTERVAL
	})
	if hasLongerInterval(task) && !isListed && ledger.IsAccepting(task.Decision.Outcome) && GetReservationEnd(task) > now {
		DecideTask(now, task, Cause{Reason: umbrav1.ReasonCode_REASON_CODE_WITHIN_BUDGET})
	}
}
