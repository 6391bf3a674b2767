package lifecycle

import "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"

// ReopenTask returns the next revision of finished: pending at its checkpoint, with all of its attempts, and without a new decision.
func ReopenTask(now int64, finished *ledgerpb.Task) *ledgerpb.Task {
	task := CopyTask(finished)
	task.Status = ledgerpb.Status_STATUS_PENDING
	task.RequeueCount++
	task.Cell, task.StorageCells = "", nil
	task.FinishedAt, task.NeededBy = 0, 0
	task.ExitCode, task.Failure = nil, ""
	task.FailedAttempts, task.Restart = 0, nil
	task.DiscardedWork += max(0, task.WorkDone-task.Checkpoint.GetWorkDone())
	task.WorkDone, task.WorkTime = task.Checkpoint.GetWorkDone(), now
	TrimOverrun(task, task.WorkDone)
	return task
}
