package core

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// Effects receives a cell's outputs. No method blocks or calls back into the cell.
type Effects interface {
	// StartOperation begins slow work, whose end is passed to Cell.CompleteOperation.
	StartOperation(operation *Operation)
	// CancelOperation asks for an early end. The operation must still be completed.
	CancelOperation(operation *Operation)
	// SendReport sends a report on the current session, or drops it if that has ended.
	SendReport(number uint64, report *ledgerpb.Report)
	// SetPowerShare sets the fraction of Spec.Power that a task's driver instance may draw.
	SetPowerShare(taskID uint64, share float64)
	// SendStopSignal sends Spec.StopSignal to a task's driver instance, at most once.
	SendStopSignal(taskID uint64)
	// SetDraw states the cell's new draw.
	SetDraw(draw Draw)
	// RecordEvent states what an instance did. The event's time is not set.
	RecordEvent(event *umbrav1.JobEvent)
	// AcknowledgeRequests answers the checkpoint requests of a task up to and including requestID.
	AcknowledgeRequests(taskID, requestID uint64)
	// SaveExit replaces a task's record in the background, for Config.Exits after a restart.
	SaveExit(exit *ledgerpb.ExitReport)
	// ForgetExit states that a task's record is no longer needed. A restart may still find it.
	ForgetExit(taskID uint64)
}

// Draw is what a cell's jobs and transfers may consume.
type Draw struct {
	// Power and Heat are the totals of the jobs, in milliwatts.
	Power, Heat int64
	// ReceiveRate is the rate, in bytes per second, whose heat fits beside the jobs.
	ReceiveRate int64
	// SendRate is the rate at which sending fills the backplane.
	SendRate int64
}

// OperationKind names a type of slow work.
type OperationKind int

// A task has at most one operation in progress, apart from OperationAwaitStaging, and so has an object.
const (
	// OperationPrepare writes Content, unless it is nil, to the directories of Task ahead of its arrival, and stages its inputs.
	OperationPrepare OperationKind = iota + 1
	// OperationStart restores the resume point of Task and starts a driver instance with a power share of zero.
	OperationStart
	// OperationCapture stores the directories of Task as the version that Content names.
	OperationCapture
	// OperationReplicate copies Content along the chain Cells.
	OperationReplicate
	// OperationStop stops the driver instance of Task, if there is one, and removes its directories.
	OperationStop
	// OperationCheck checks that Content is stored and, if so, deletes the older versions.
	OperationCheck
	// OperationFetch copies Content from the first of Cells that serves it.
	OperationFetch
	// OperationDelete deletes the object.
	OperationDelete
	// OperationList lists the stored versions of all objects.
	OperationList
	// OperationProbe writes and syncs a small file, and checks that the disk has free space.
	OperationProbe
	// OperationAwaitStaging waits until the target of the move of Task has staged its inputs. StatusLost means that no cell could.
	OperationAwaitStaging
	// OperationSync waits until every earlier call of Effects.SaveExit is durable.
	OperationSync
	// OperationOffer passes Offer to Cell.AcceptHandoff on the partner of Task.
	OperationOffer
	// OperationStoreSchedule durably replaces the Config.Schedule of the next process with Schedule, which may be nil.
	OperationStoreSchedule
)

// Purpose is the reason for a capture or a transfer. A lower value has precedence on the link.
type Purpose int

const (
	// PurposeHandoff is the final checkpoint of a move. The job is paused for it.
	PurposeHandoff Purpose = iota
	// PurposeResult is the outputs and logs of an instance that has exited. Only that of a failed program has a state tree.
	PurposeResult
	// PurposePrecopy shrinks the handoff. It need not be consistent, and is never reported.
	PurposePrecopy
	// PurposeRequested is a checkpoint for which the job waits.
	PurposeRequested
	// PurposeFetch is a copy that the planner has admitted.
	PurposeFetch
	// PurposePeriodic is a checkpoint that is due by the interval. It yields to an evacuation.
	PurposePeriodic
)

// Operation describes slow work. It is immutable.
type Operation struct {
	Kind OperationKind
	// ID is the task's or the object's id.
	ID uint64
	// Task is the task's record when the operation began; nil for an operation on an object.
	Task    *ledgerpb.Task
	Content *ledgerpb.Content
	Purpose Purpose
	Cells   []string
	// Object is the object's record in the replication of a result, for Cell.ApplyPeerRecord on each of Cells.
	Object *ledgerpb.Object
	// DataBytes bounds the data that the operation reads or writes, as far as the schedule knows.
	DataBytes int64
	// WorkDone is the job's total work at a capture, in microjoules.
	WorkDone int64
	// OutputCount is the number of outputs that the task had staged before a capture.
	OutputCount uint64
	// UnacknowledgedOutputs are the last of those, which no acknowledged checkpoint has.
	UnacknowledgedOutputs []*umbrav1.Output
	// Ancestry is the Checkpoint.Ancestry of a capture.
	Ancestry *ledgerpb.Ancestry
	// PartCount, if it exceeds 1, has a capture copy its state along Cells in that many
	// parts as it goes. All but the last use the sequences before that of Content.
	PartCount int
	// Original, if set, is a stored version that a capture copies in place of the directories.
	Original *ledgerpb.Content
	// Obsolete, if set, is a version that a capture deletes first. No report has named it.
	Obsolete *ledgerpb.Content
	// HasFailed tells the capture of a result that the job's exit was a failure.
	HasFailed bool
	// Exit is how the job has ended, in the capture of a result.
	Exit *ledgerpb.StoredExit
	// ExitedProgram, if set, is saved before that capture. The operation owns it.
	ExitedProgram *ExitedProgram
	// KeepsLogs tells a stop that the instance has ended without a final checkpoint or result, so that
	// its logs stay with the object. It tells a deletion to leave those logs.
	KeepsLogs bool
	// Scrub makes a check read every chunk of Content.
	Scrub bool
	// SavesScrubPosition tells such a check to store ID as the Config.ScrubbedID of the next process.
	SavesScrubPosition bool
	// IsSalvage tells a fetch that the copies on Cells are damaged too, so that it must combine their chunks.
	IsSalvage bool
	// IsCounted tells a check that the ledger counts this copy, so that its absence is a loss.
	IsCounted bool
	// IsFinal tells a check or a fetch that no job will resume from Content.
	IsFinal bool
	// IsPoint tells that Content is a recovery point. A fetch then deletes nothing, and a capture or a replication verifies only new chunks.
	// The capture of a point that the job has requested does not have it.
	IsPoint bool
	// MinimizesBytes tells a replication that bandwidth has a price, and that no job waits for it.
	MinimizesBytes bool
	// Retained, if set, is an older version that a check does not delete.
	Retained *ledgerpb.Content
	// ProducerResults holds, by task id, the stored results that a start uses as inputs, although the ledger lacks them.
	ProducerResults map[uint64]*ledgerpb.Content
	// Claim is what a sync makes durable, or the release that an offer follows.
	Claim    *ledgerpb.Claim
	Offer    *ledgerpb.HandoffOffer
	Schedule *agentpb.ScheduleUpdate
	// LedgerTime is when Schedule was stored.
	LedgerTime int64
	// KeepsVersions forbids a check or a fetch to delete anything.
	KeepsVersions bool
}

// Status classifies the end of an operation.
type Status int

const (
	// StatusOK is success.
	StatusOK Status = iota
	// StatusFailed is a cancellation, or a fault of the disk or the network. A retry may succeed.
	StatusFailed
	// StatusLost means that the local copy of the version is missing or corrupt.
	StatusLost
	// StatusJobFailed means that the job cannot start, or exceeds its storage.
	StatusJobFailed
	// StatusDiskAtFault means that the job has failed on a disk that cannot store its result, or that the disk has damaged its outputs.
	StatusDiskAtFault
)

// Result is the end of an operation.
type Result struct {
	Status Status
	// Message explains a status other than StatusOK.
	Message string
	// Content describes the version that was captured, or that a start restored.
	Content *ledgerpb.Content
	// Outputs lists the outputs that a captured version adds to those of the last. A pre-copy adds none.
	Outputs []*umbrav1.Output
	// Failure, after the capture of a result, says why a job that exited with status 0 has failed nevertheless.
	Failure string
	// OutputsAheadCount is the Checkpoint.OutputsAheadCount of that result.
	OutputsAheadCount uint64
	// UnsavedWork is the part of a capture's WorkDone that its state does not cover,
	// because the job has chosen an earlier point to resume from.
	UnsavedWork int64
	// PausedTime is for how long a capture kept a program from running.
	PausedTime int64
	// SuspectedCellFault, after the capture of a failed job's result, says why the cell may have caused the failure.
	SuspectedCellFault string
	// Receipts holds one entry for each member of a chain that verified the version.
	Receipts []*ledgerpb.Receipt
	// CongestedCells lists the other members that a congested link may have kept from it.
	CongestedCells []string
	// BytesSent counts the bytes that a replication, or a capture in parts, sent to its first hop.
	BytesSent int64
	// Versions is the result of a listing.
	Versions []*ledgerpb.StoredVersion
}
