// Package lifecycle has the transitions of a task's record, and the quantities that
// follow from that record alone. The planner and its subpackages change a task only through it.
//
// A function that takes "a new record" modifies a result of CopyTask, which the ledger does not have yet.
package lifecycle

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// CopyTask returns the next revision of task. It shares nested messages and
// slices with task, so a caller replaces those instead of modifying them.
func CopyTask(task *ledgerpb.Task) *ledgerpb.Task {
	return CopyTaskTo(&ledgerpb.Task{}, task)
}

// CopyTaskTo is CopyTask into next, which is zero.
func CopyTaskTo(next, task *ledgerpb.Task) *ledgerpb.Task {
	next.Id = task.Id
	next.Tenant = task.Tenant
	next.RequestId = task.RequestId
	next.Spec = task.Spec
	next.Revision = task.Revision + 1
	next.Status = task.Status
	next.Decision = task.Decision
	next.Cell = task.Cell
	next.Epoch = task.Epoch
	next.Reservation = task.Reservation
	next.WorkDone = task.WorkDone
	next.WorkTime = task.WorkTime
	next.ExtraWork, next.Prediction, next.NeededPower = task.ExtraWork, task.Prediction, task.NeededPower
	next.CheckpointInterval, next.Checkpoint = task.CheckpointInterval, task.Checkpoint
	next.Move = task.Move
	next.MoveCount = task.MoveCount
	next.FailedAttempts = task.FailedAttempts
	next.Approved = task.Approved
	next.SubmittedAt = task.SubmittedAt
	next.StartedAt = task.StartedAt
	next.FinishedAt = task.FinishedAt
	next.FinishDelay = task.FinishDelay
	next.Ownership = task.Ownership
	next.ExitCode = task.ExitCode
	next.Failure = task.Failure
	next.Usage, next.MeasuredStateBytes, next.Verdict = task.Usage, task.MeasuredStateBytes, task.Verdict
	next.DiscardedWork, next.TransferredBytes = task.DiscardedWork, task.TransferredBytes
	next.OwnerShard, next.Restart = task.OwnerShard, task.Restart
	next.StorageCells, next.Dispatch, next.GrantedEpoch = task.StorageCells, task.Dispatch, task.GrantedEpoch
	next.EngineFault = task.EngineFault
	next.DeviceMask, next.PreparingEpoch = task.DeviceMask, task.PreparingEpoch
	next.Recovery, next.FencedInstance = task.Recovery, task.FencedInstance
	next.NeededBy, next.PipelineState = task.NeededBy, task.PipelineState
	next.RequeueCount = task.RequeueCount
	next.RequeuedAt = task.RequeuedAt
	next.Phase, next.Eviction, next.Rank, next.Lease = task.Phase, task.Eviction, task.Rank, task.Lease
	next.EstimatedDuration, next.ExtendedAt = task.EstimatedDuration, task.ExtendedAt
	next.RejectionHeldUntil = task.RejectionHeldUntil
	return next
}

// CopyCell returns a shallow copy of cell.
func CopyCell(cell *ledgerpb.Cell) *ledgerpb.Cell {
	return &ledgerpb.Cell{
		Name: cell.Name, Platform: cell.Platform, Agent: cell.Agent, Liveness: cell.Liveness, AreCopiesExpired: cell.AreCopiesExpired,
		Incarnation: cell.Incarnation, Draining: cell.Draining, Telemetry: cell.Telemetry,
		Limits: cell.Limits, TelemetryStale: cell.TelemetryStale, Deleted: cell.Deleted,
		Reconciliation: cell.Reconciliation, Quarantine: cell.Quarantine,
		Cordoned: cell.Cordoned, MaintenanceWindows: cell.MaintenanceWindows, DrainsForMaintenance: cell.DrainsForMaintenance,
		DuplicateAgent: cell.DuplicateAgent, ReplacedBootIds: cell.ReplacedBootIds, NextContactAt: cell.NextContactAt,
		IsSilentSinceGap: cell.IsSilentSinceGap, LostAt: cell.LostAt, WindowsBeforeStep: cell.WindowsBeforeStep,
	}
}

// IsConnected reports whether the named cell, which exists, sends heartbeats.
func IsConnected(state *ledger.State, cellName string) bool {
	return state.Cell(cellName).Record.Liveness == ledgerpb.Liveness_LIVENESS_CONNECTED
}

// HasAvailabilityChanged reports whether cell differs from old, which may be nil, in what it can run or store.
func HasAvailabilityChanged(old, cell *ledgerpb.Cell) bool {
	return ledger.MustMoveJobs(cell) != ledger.MustMoveJobs(old) || ledger.IsEvacuating(cell) != ledger.IsEvacuating(old) ||
		ledger.IsQuarantined(cell) != ledger.IsQuarantined(old) || cell.Liveness != old.GetLiveness() ||
		cell.AreCopiesExpired != old.GetAreCopiesExpired() || cell.Incarnation != old.GetIncarnation()
}

// CompareBools orders false before true.
func CompareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}
