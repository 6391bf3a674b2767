// Package preemption takes resources from the tasks of a cell, and alone writes their evictions.
//
// Only a higher rank takes anything from a job. A Plan resolves the conflicts among a cell's reservations that a lower
// limit or an incoming task causes. ReconcileCell then completes every transaction that changes the cell: it gives the
// leases what the reservations leave, and sets when each evicted instance saves its state and when it is released.
//
// The package keeps no state but buffers. Cells can be planned concurrently, each with its own Plan and Host.
package preemption

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// The causes of an eviction.
const (
	CauseLimit      = ledgerpb.EvictionCause_EVICTION_CAUSE_LIMIT
	CausePreemption = ledgerpb.EvictionCause_EVICTION_CAUSE_PREEMPTION
	CauseQuota      = ledgerpb.EvictionCause_EVICTION_CAUSE_QUOTA
	CauseExpiry     = ledgerpb.EvictionCause_EVICTION_CAUSE_EXPIRY
)

// reasonCodes has the code with which a decision reports each cause.
var reasonCodes = [...]umbrav1.ReasonCode{
	CauseLimit:      umbrav1.ReasonCode_REASON_CODE_LIMIT_REDUCED,
	CausePreemption: umbrav1.ReasonCode_REASON_CODE_PREEMPTED,
	CauseQuota:      umbrav1.ReasonCode_REASON_CODE_QUOTA_EXCEEDED,
}

// maxReportDelay is the milliseconds within which a connected cell reports the exit of a job. A longer delay makes it unreachable.
const maxReportDelay = 3_000

// Claim is why a task must give up resources.
type Claim struct {
	Cause         ledgerpb.EvictionCause
	BeneficiaryID uint64
	// Report is what the task's decision tells its tenant.
	Report lifecycle.Cause
	// RevokesLoan is that of ledgerpb.Eviction.
	RevokesLoan bool
}

// GetClaim returns the claim of the task's eviction, which is not nil.
func GetClaim(task *ledgerpb.Task) Claim {
	eviction := task.Eviction
	return Claim{eviction.Cause, eviction.BeneficiaryId, lifecycle.NewCause(eviction.Reason, eviction.Resource, eviction.Requested, eviction.Available), eviction.RevokesLoan}
}

func (c Claim) newEviction(releaseAt int64, takesFootprint bool) *ledgerpb.Eviction {
	return &ledgerpb.Eviction{
		Cause: c.Cause, BeneficiaryId: c.BeneficiaryID, ReleaseAt: releaseAt, TakesFootprint: takesFootprint, RevokesLoan: c.RevokesLoan && takesFootprint,
		Reason: c.Report.Reason, Resource: c.Report.Resource, Requested: c.Report.Requested, Available: c.Report.Available,
	}
}

// newClaim returns the claim that takes the resource of shortfall.
func newClaim(cause ledgerpb.EvictionCause, beneficiaryID uint64, shortfall timeline.Shortfall) Claim {
	report, _ := lifecycle.ToCause(shortfall)
	return Claim{Cause: cause, BeneficiaryID: beneficiaryID, Report: report.WithReason(reasonCodes[cause])}
}

// IsDisplaced reports whether the task has lost its reservation to another task or a lower limit, and has none that covers it.
func IsDisplaced(task *ledgerpb.Task) bool {
	cause := task.Eviction.GetCause()
	return (cause == CauseLimit || cause == CausePreemption) && !ledger.IsOverrunning(task) && task.EstimatedDuration == 0
}

// GetReleaseTime returns when a reserved window takes the footprint of the task's instance, or timeline.Forever.
func GetReleaseTime(task *ledgerpb.Task) int64 {
	if !ledger.HasScheduledEviction(task) {
		return timeline.Forever
	}
	return task.Eviction.ReleaseAt
}

// RecordClaim notes in task, a new record, that claim takes its power. An eviction that takes its footprint stays.
func RecordClaim(now int64, task *ledgerpb.Task, claim Claim) {
	if !ledger.HasScheduledEviction(task) {
		task.Eviction = claim.newEviction(max(now, lifecycle.GetReservationEnd(task)), false)
	}
}

// ScheduleEviction notes in task, a new record of an instance, that its footprint goes to the window of the claim's beneficiary. ReconcileCell sets the times.
func ScheduleEviction(task *ledgerpb.Task, claim Claim) {
	task.Eviction = claim.newEviction(GetReleaseTime(task), true)
}

// WithdrawPower takes the whole profile from task, a new record, and decides it. An instance stays on its cell if it may be suspended, or until it has saved.
func WithdrawPower(now int64, task *ledgerpb.Task, claim Claim) {
	if !ledger.IsStarted(task) || isFencedWithoutPower(now, task) {
		Evict(now, task, claim)
		return
	}
	lifecycle.ReplaceProfile(now, task, nil)
	RecordClaim(now, task, claim)
	DeferOrStop(now, task, claim)
}

// isFencedWithoutPower reports whether the task's instance ends as soon as it loses its profile: its job may not be suspended, and cannot save while it is frozen.
func isFencedWithoutPower(now int64, task *ledgerpb.Task) bool {
	return task.Spec.ForbidSuspension && !ledger.HasJobExited(task) && (!CanSave(now, task) || !ledger.CanSaveAtAnyTime(task))
}

// IsFrozenForSave reports whether the job of task, which may be nil, has lost its profile although it may not be suspended. It never resumes in that instance.
func IsFrozenForSave(task *ledgerpb.Task) bool {
	return ledger.IsStarted(task) && task.Spec.ForbidSuspension && len(ledger.GetProfile(task)) == 0 && task.Eviction != nil && ledger.CanSaveAtAnyTime(task)
}

// Evict takes the profile and the footprint from task, a new record, and decides it. An instance is fenced, through a stop if possible.
func Evict(now int64, task *ledgerpb.Task, claim Claim) {
	task.StorageCells = nil
	if !RequestStop(now, task, claim, true) {
		lifecycle.EvictFromCell(now, task)
		task.Eviction = claim.newEviction(now, true)
		lifecycle.DeferOrReject(now, task, claim.Report)
	}
}

// RequestStop moves task, a new record, to PHASE_STOPPING. It returns false, and changes nothing, if the caller must decide at once.
//
// A fence or a rejection would discard the result of a job whose JobEndReport is still in transit. So a job is
// stopped in two transactions. The first takes its profile, and its footprint if takesFootprint, which is all that the
// claim needs. The second follows the cell's answer: a JobEndReport keeps the instance, and a StopReport commits the decision.
func RequestStop(now int64, task *ledgerpb.Task, claim Claim, takesFootprint bool) bool {
	if !ledger.IsStarted(task) || ledger.HasJobExited(task) {
		return false
	}
	if !ledger.IsAccepting(task.Decision.Outcome) && now >= task.Spec.Deadline-lifecycle.RejectionMargin {
		return false
	}
	lifecycle.ReplaceProfile(now, task, nil)
	task.Eviction = claim.newEviction(now, takesFootprint || ledger.IsEvicted(task) || ledger.HasScheduledEviction(task) && task.Lease == nil)
	task.Phase, task.Move = ledger.PhaseStopping, nil
	return true
}

// RequestSuspension is RequestStop for an instance without a profile that stays on its cell. It needs the cell's
// answer only if it is rejected now, or if a deferral would end in a rejection within maxReportDelay.
func RequestSuspension(now int64, task *ledgerpb.Task, claim Claim) bool {
	isDeferralShort := ledger.IsAccepting(task.Decision.Outcome) && now+maxReportDelay >= task.Spec.Deadline-lifecycle.RejectionMargin
	return len(ledger.GetProfile(task)) == 0 && (isDeferralShort || now >= lifecycle.ComputeExpiry(task)) && RequestStop(now, task, claim, false)
}

// DeferOrStop is lifecycle.DeferOrReject, but rejects an instance only through a stop.
func DeferOrStop(now int64, task *ledgerpb.Task, claim Claim) {
	if !ledger.IsStopping(task) && !RequestSuspension(now, task, claim) {
		lifecycle.DeferOrReject(now, task, claim.Report)
	}
}
