package planner

import "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"

// copyTask returns the next revision of task. It shares nested messages and
// slices with task, so a caller replaces those instead of modifying them.
func copyTask(task *ledgerpb.Task) *ledgerpb.Task {
	return &ledgerpb.Task{
		Id: task.Id, Tenant: task.Tenant, RequestId: task.RequestId, Spec: task.Spec,
		Revision: task.Revision + 1, Status: task.Status, Decision: task.Decision,
		Cell: task.Cell, Epoch: task.Epoch, Reservation: task.Reservation,
		WorkDone: task.WorkDone, WorkTime: task.WorkTime, ExtraWork: task.ExtraWork,
		CheckpointInterval: task.CheckpointInterval, Checkpoint: task.Checkpoint,
		Move: task.Move, MoveCount: task.MoveCount, FailedAttempts: task.FailedAttempts,
		Approved: task.Approved, SubmittedAt: task.SubmittedAt, StartedAt: task.StartedAt,
		FinishedAt: task.FinishedAt, ExitCode: task.ExitCode, Failure: task.Failure,
		DiscardedWork: task.DiscardedWork, TransferredBytes: task.TransferredBytes,
		OwnerShard: task.OwnerShard,
	}
}

// copyCell returns a shallow copy of cell.
func copyCell(cell *ledgerpb.Cell) *ledgerpb.Cell {
	return &ledgerpb.Cell{
		Name: cell.Name, Platform: cell.Platform, Agent: cell.Agent, Liveness: cell.Liveness,
		Incarnation: cell.Incarnation, Draining: cell.Draining, Telemetry: cell.Telemetry,
		Limits: cell.Limits, TelemetryStale: cell.TelemetryStale, Deleted: cell.Deleted,
		Reconciliation: cell.Reconciliation,
	}
}
