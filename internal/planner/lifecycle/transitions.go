package lifecycle

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// MinOverrunStep is the least run time, in milliseconds, that a job accepts beyond its planned duration. It is all
// the work that the job has while it waits, so it is rejected only shortly before its deadline.
const MinOverrunStep = 1_000

// ReplaceProfile replaces the segments of the reservation or the lease of task, a new
// record of a started task, from now on. profile may be empty.
func ReplaceProfile(now int64, task *ledgerpb.Task, profile []timeline.Grant) {
	running, segments := ledger.FindSegment(ledger.GetProfile(task), now), ToSegments(profile)
	task.WorkDone = max(task.WorkDone, min(ledger.EstimateWorkDone(task, now), ledger.ComputeTotalWork(task)))
	task.WorkTime = max(task.WorkTime, now)
	// An unchanged grant keeps its start, so an agent whose clock is behind sees no gap.
	if running != nil && len(profile) > 0 && profile[0].Start == now && profile[0].Load.Power == running.Power {
		segments[0].Start = running.Start
	}
	if lease := task.Lease; lease != nil {
		task.Lease = &ledgerpb.Lease{Segments: segments, GrantedAt: lease.GrantedAt, ExpiresAt: lease.ExpiresAt, IsInitial: lease.IsInitial, IsBorrowed: lease.IsBorrowed}
		if !lease.IsBorrowed {
			GrantLeasedWork(task)
		}
	} else {
		task.Reservation = segments
		if len(segments) == 0 {
			LimitExtension(task, task.WorkDone, MinOverrunStep)
		}
	}
}

// LimitExtension lowers the total work of task, a new record, to runTime beyond workDone, but not below what it was first planned for.
// An extension is a guess at what the job needs, so the part that the job has not used must never cost it its deadline.
func LimitExtension(task *ledgerpb.Task, workDone, runTime int64) {
	spec := task.Spec
	plannedTime := max(ledger.GetInitialDuration(task), task.EstimatedDuration) + ledger.OverrunGrace
	task.ExtraWork = min(task.ExtraWork, max(spec.Power*plannedTime, workDone+spec.Power*runTime)-spec.Power*spec.Duration)
}

// EndLease leaves task, a new record with a lease, without a profile from now on.
func EndLease(now int64, task *ledgerpb.Task) {
	ReplaceProfile(now, task, nil)
	task.Lease = nil
}

// GrantLeasedWork sets the total work of task, a new record with a lease, to what the job has done at the end of that lease.
// A lease that ends before the deadline leaves MinOverrunStep uncovered, so the task waits for another.
func GrantLeasedWork(task *ledgerpb.Task) {
	spec, uncoveredTime := task.Spec, int64(MinOverrunStep)
	if GetReservationEnd(task) >= spec.Deadline {
		uncoveredTime = -ProfilePadding
	}
	task.ExtraWork = ledger.EstimateWorkDone(task, timeline.Forever) + spec.Power*(uncoveredTime-spec.Duration)
}

// TrimOverrun lowers the total work of task, a new record that may overrun, to its planned duration or to MinOverrunStep beyond workDone.
func TrimOverrun(task *ledgerpb.Task, workDone int64) {
	if spec := task.Spec; spec.MayOverrun {
		totalWork := max(spec.Power*(ledger.GetPlannedDuration(task)+ledger.OverrunGrace), workDone+spec.Power*MinOverrunStep)
		task.ExtraWork = min(task.ExtraWork, totalWork-spec.Power*spec.Duration)
	}
}

// EvictFromCell is ReleaseCell for a task that yields its resources. If that discards an overrun, or ends an extension of a job that cannot
// wait for it in place, the task is next planned for twice the run time that it has had, so its restarts are logarithmic. That estimate takes at most half of its slack.
func EvictFromCell(now int64, task *ledgerpb.Task) {
	spec, wasOverrunning := task.Spec, ledger.IsOverrunning(task)
	runTime, plannedTime := ledger.EstimateWorkDone(task, now)/spec.Power, max(ledger.GetInitialDuration(task), task.EstimatedDuration)
	wasExtended := spec.ForbidSuspension && runTime >= plannedTime && ledger.ComputeTotalWork(task) > spec.Power*plannedTime
	ReleaseCell(now, task)
	if wasOverrunning && !ledger.IsOverrunning(task) || wasExtended && (!spec.MayOverrun || task.WorkDone < spec.Power*plannedTime) {
		runTime = max(runTime, plannedTime+ledger.OverrunGrace)
		task.ExtraWork = spec.Power * (runTime - spec.Duration)
		task.EstimatedDuration = runTime + min(runTime, max(0, ComputeExpiry(task)-now)/2)
		if !spec.MayOverrun {
			task.EstimatedDuration = min(task.EstimatedDuration, spec.MaxDuration)
		}
		task.ExtraWork = spec.Power * (task.EstimatedDuration - spec.Duration)
	}
}

// ReleaseCell makes task, a new record, pending without a cell, and fences its instance if it has one.
func ReleaseCell(now int64, task *ledgerpb.Task) {
	if ledger.IsStarted(task) {
		task.FencedInstance = DescribeFence(now, task)
		FenceInstance(now, task)
	}
	task.Status = ledgerpb.Status_STATUS_PENDING
	task.Cell, task.Reservation = "", nil
}

// FenceInstance ends the epoch of task, a new record, and returns its progress to its
// resume point. The work since then is neither billed nor counted against max_duration.
func FenceInstance(now int64, task *ledgerpb.Task) {
	LimitExtension(task, ledger.EstimateWorkDone(task, now), MinOverrunStep)
	RewindProgress(now, task)
	task.Epoch = ledger.GetSuccessorEpoch(task)
	task.Phase, task.Move, task.Lease, task.NeededPower = ledger.PhaseActive, nil, nil, 0
}

// RecordJobEnd moves task, a new record of a started task, to PHASE_EXITED, and ends its move, its eviction, its lease and its deferral.
func RecordJobEnd(now int64, task *ledgerpb.Task) {
	if task.Lease != nil {
		ReplaceProfile(now, task, nil)
	}
	task.Phase, task.Move, task.Eviction, task.Lease = ledger.PhaseExited, nil, nil, nil
	if !ledger.IsAccepting(task.Decision.Outcome) {
		AddDecision(now, task, umbrav1.Outcome_OUTCOME_ACCEPTED, Cause{Reason: umbrav1.ReasonCode_REASON_CODE_WITHIN_BUDGET}).Cell = task.Cell
	}
}

// WithoutMove returns the next revision of old, with its move aborted.
func WithoutMove(old *ledgerpb.Task) *ledgerpb.Task {
	task := CopyTask(old)
	task.Move = nil
	return task
}

// DeferOrReject gives task, a new record, its next decision: a rejection if it has no reservation and has expired.
// A task whose job has ended needs no reservation, and keeps its decision.
func DeferOrReject(now int64, task *ledgerpb.Task, cause Cause) {
	if ledger.HasJobExited(task) {
		return
	}
	if len(task.Reservation) == 0 && now >= ComputeExpiry(task) {
		RejectTask(now, task, cause)
	} else {
		DecideTask(now, task, cause)
	}
}

// FinishTask gives task, a new record, a final status and releases what it holds.
func FinishTask(now int64, task *ledgerpb.Task, status ledgerpb.Status) {
	task.WorkDone, task.WorkTime = max(task.WorkDone, min(ledger.EstimateWorkDone(task, now), ledger.ComputeTotalWork(task))), now
	task.Status = status
	task.FinishedAt = now
	task.Reservation = nil
	task.Phase, task.Move, task.Eviction, task.Lease = ledger.PhaseFinished, nil, nil, nil
	if task.StartedAt == 0 {
		task.Cell = ""
	}
}

// RejectTask finishes task, a new record, and returns its rejection for the caller to add suggestions.
// The work after its checkpoint is discarded, and so is not billed.
func RejectTask(now int64, task *ledgerpb.Task, cause Cause) *ledgerpb.Decision {
	// If no budget has kept the task waiting, only its time has run out.
	cause = cause.OrElse(Cause{Reason: umbrav1.ReasonCode_REASON_CODE_DEADLINE_UNREACHABLE})
	FinishTask(now, task, ledgerpb.Status_STATUS_REJECTED)
	task.WorkDone = task.Checkpoint.GetWorkDone()
	return AddDecision(now, task, umbrav1.Outcome_OUTCOME_REJECTED, cause)
}

// ReopenTask returns the next revision of finished: pending at its checkpoint, with all of its attempts, and without a new decision.
// It counts as not started, because a started task takes precedence over waiting ones and needs no admission.
func ReopenTask(now int64, finished *ledgerpb.Task) *ledgerpb.Task {
	task := CopyTask(finished)
	task.Status = ledgerpb.Status_STATUS_PENDING
	task.RequeueCount++
	task.Cell, task.StorageCells = "", nil
	task.StartedAt, task.FinishedAt, task.RejectionHeldUntil = 0, 0, 0
	task.NeededBy, task.EstimatedDuration, task.PipelineState = 0, 0, 0
	task.ExitCode, task.Failure, task.NeededPower = nil, "", 0
	task.FailedAttempts, task.Restart = 0, nil
	if content := task.Checkpoint.GetContent(); ledger.HasData(content) && len(content.StateTree) == 0 {
		// An earlier release gave a result without a state the work of its attempt.
		task.Checkpoint = ledger.CopyMessage(task.Checkpoint)
		task.Checkpoint.WorkDone = 0
	}
	task.DiscardedWork += max(0, task.WorkDone-task.Checkpoint.GetWorkDone())
	task.WorkDone, task.WorkTime = task.Checkpoint.GetWorkDone(), now
	TrimOverrun(task, task.WorkDone)
	return task
}
