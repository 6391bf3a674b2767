package planner

import "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"

// submissionBlock and exitBlock hold what every task allocates when it is decided and when it exits.
type (
	submissionBlock struct {
		task   ledgerpb.Task
		result ledgerpb.Result
	}
	exitBlock struct {
		task     ledgerpb.Task
		exitCode int32
	}
)

// copyTask returns the next revision of task. It shares nested messages and
// slices with task, so a caller replaces those instead of modifying them.
func copyTask(task *ledgerpb.Task) *ledgerpb.Task {
	return copyTaskTo(&ledgerpb.Task{}, task)
}

// copyTaskTo is copyTask into next, which is zero.
func copyTaskTo(next, task *ledgerpb.Task) *ledgerpb.Task {
	next.Id, next.Tenant, next.RequestId, next.Spec = task.Id, task.Tenant, task.RequestId, task.Spec
	next.Revision, next.Status, next.Decision = task.Revision+1, task.Status, task.Decision
	next.Cell, next.Epoch, next.Reservation = task.Cell, task.Epoch, task.Reservation
	next.WorkDone, next.WorkTime, next.ExtraWork = task.WorkDone, task.WorkTime, task.ExtraWork
	next.CheckpointInterval, next.Checkpoint = task.CheckpointInterval, task.Checkpoint
	next.Move, next.MoveCount, next.FailedAttempts = task.Move, task.MoveCount, task.FailedAttempts
	next.Approved, next.SubmittedAt, next.StartedAt = task.Approved, task.SubmittedAt, task.StartedAt
	next.FinishedAt, next.ExitCode, next.Failure = task.FinishedAt, task.ExitCode, task.Failure
	next.DiscardedWork, next.TransferredBytes = task.DiscardedWork, task.TransferredBytes
	next.OwnerShard, next.Restart = task.OwnerShard, task.Restart
	next.StorageCells = task.StorageCells
	return next
}

// copyCell returns a shallow copy of cell.
func copyCell(cell *ledgerpb.Cell) *ledgerpb.Cell {
	return &ledgerpb.Cell{
		Name: cell.Name, Platform: cell.Platform, Agent: cell.Agent, Liveness: cell.Liveness,
		Incarnation: cell.Incarnation, Draining: cell.Draining, Telemetry: cell.Telemetry,
		Limits: cell.Limits, TelemetryStale: cell.TelemetryStale, Deleted: cell.Deleted,
		Reconciliation: cell.Reconciliation, Quarantine: cell.Quarantine,
		DuplicateAgent: cell.DuplicateAgent, ReplacedBootIds: cell.ReplacedBootIds,
	}
}
