package lifecycle

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// Margins, in milliseconds.
const (
	// ProfilePadding lengthens a profile, because an agent starts a job a little
	// after the decision. The exit report releases what is left of it.
	ProfilePadding = 100
	// dataPadding is added for a job with data, whose directories must first be created.
	dataPadding = 100
	// MinFinishMargin is the least time between the end of a first profile and the deadline.
	MinFinishMargin = 100
	// RejectionMargin is the least time between the end of a deferral and the
	// deadline. It exceeds two failovers, so a new leader still decides in time.
	RejectionMargin = 3_000
	// StartLead is how long before its reservation a deferred start is committed.
	StartLead = 100
)

// restoreBytesPerMillisecond is the rate at which an agent is expected to create or restore state.
const restoreBytesPerMillisecond = 100_000

// MaxWorkError is by how many milliseconds the ledger may underestimate a job's progress.
const MaxWorkError = 500

// ComputeRemainingWork returns the work that the task has left at now.
func ComputeRemainingWork(now int64, task *ledgerpb.Task) int64 {
	if ledger.HasJobExited(task) {
		return 0
	}
	return max(0, ledger.ComputeTotalWork(task)-ledger.EstimateWorkDone(task, now))
}

// ComputeUncoveredWork returns the work that remains for a started task after its reservation.
func ComputeUncoveredWork(task *ledgerpb.Task) int64 {
	return ComputeRemainingWork(timeline.Forever, task)
}

// GetDataClass returns 1 for a job whose state or result is replicated, and otherwise 0.
func GetDataClass(spec *ledgerpb.Spec) int {
	if ledger.NeedsObject(spec) {
		return 1
	}
	return 0
}

// GetPaddingTime returns the time that a new instance needs before it works, without transfers. A synthetic
// job creates its whole state. A program starts with an empty directory, or with what its checkpoint has.
func GetPaddingTime(task *ledgerpb.Task) int64 {
	spec := task.Spec
	stateBytes := ledger.GetCheckpointBytes(spec)
	if spec.Exec != nil {
		stateBytes = ledger.GetResumePoint(task).GetContent().GetStateBytes()
	}
	return ProfilePadding + int64(GetDataClass(spec))*dataPadding + stateBytes/restoreBytesPerMillisecond
}

// GetStopReserve returns the milliseconds that the job's profile should last beyond its work.
func GetStopReserve(spec *ledgerpb.Spec) int64 {
	if !ledger.HasStopReserve(spec) {
		return 0
	}
	return ledger.OverrunGrace + spec.StopGracePeriod
}

// ComputeLatestStart returns the last time at which a task without a covering
// reservation can be given one.
func ComputeLatestStart(task *ledgerpb.Task) int64 {
	spec := task.Spec
	latest := spec.Deadline - timeline.DivideUp(ComputeUncoveredWork(task), spec.Power)
	if !ledger.IsStarted(task) {
		latest -= GetPaddingTime(task) + MinFinishMargin
	}
	return latest
}

// ComputeExpiry returns when a task without a covering reservation is rejected.
func ComputeExpiry(task *ledgerpb.Task) int64 {
	return max(GetReservationEnd(task), min(ComputeLatestStart(task), task.Spec.Deadline-RejectionMargin), GetRejectionHold(task))
}

// GetRejectionHold returns until when a step of the clocks keeps the task from being rejected for lack of time, or 0.
func GetRejectionHold(task *ledgerpb.Task) int64 {
	if task.Status != ledgerpb.Status_STATUS_PENDING {
		return 0
	}
	return task.RejectionHeldUntil
}

// IsImmediate reports whether a job that occupies a cell from start on gets its instance or its move at once.
func IsImmediate(now, start int64) bool { return start <= now+StartLead }

// IsHeld reports whether the task may not be placed until an approver or another task acts.
func IsHeld(task *ledgerpb.Task) bool { return IsAwaitingApproval(task) || ledger.IsBlocked(task) }

// ComputeTargetStart is ComputeLatestStart less ledger.GetTargetLead. It is the measure of a task's urgency.
func ComputeTargetStart(task *ledgerpb.Task) int64 {
	return ComputeLatestStart(task) - ledger.GetTargetLead(task)
}
