package ledger

import (
	"cmp"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// legacyEvictionCauses maps the reasons that stood for an eviction before release 0.3.0.
var legacyEvictionCauses = map[umbrav1.ReasonCode]ledgerpb.EvictionCause{
	umbrav1.ReasonCode_REASON_CODE_LIMIT_REDUCED:  ledgerpb.EvictionCause_EVICTION_CAUSE_LIMIT,
	umbrav1.ReasonCode_REASON_CODE_PREEMPTED:      ledgerpb.EvictionCause_EVICTION_CAUSE_PREEMPTION,
	umbrav1.ReasonCode_REASON_CODE_QUOTA_EXCEEDED: ledgerpb.EvictionCause_EVICTION_CAUSE_QUOTA,
}

// upgradeLifecycle converts the legacy fields of an unfinished task that a release before 0.3.0 wrote. It keeps the
// reservation and the footprint, so the log replays under the same checks. The planner later gives an overrun its lease.
func upgradeLifecycle(task *ledgerpb.Task) {
	if task.Phase != ledgerpb.Phase_PHASE_UNSPECIFIED || IsFinished(task) {
		return
	}
	decision := task.Decision
	cause := legacyEvictionCauses[decision.GetReason()]
	yieldsFootprint := len(task.LegacyEvictorIds) > 0 || cause == ledgerpb.EvictionCause_EVICTION_CAUSE_PREEMPTION &&
		(decision.Resource == umbrav1.Resource_RESOURCE_MEMORY || decision.Resource == umbrav1.Resource_RESOURCE_JOB_SLOTS)
	switch stop := task.LegacyPendingStop; {
	case task.LegacyHasJobEnded:
		task.Phase = PhaseExited
	case stop != nil:
		task.Phase = PhaseStopping
		task.Eviction = newLegacyEviction(task, stop, cmp.Or(legacyEvictionCauses[stop.Reason], ledgerpb.EvictionCause_EVICTION_CAUSE_EXPIRY))
		task.Eviction.TakesFootprint = stop.Cell == ""
	case yieldsFootprint && IsStarted(task):
		task.Eviction = newLegacyEviction(task, decision, ledgerpb.EvictionCause_EVICTION_CAUSE_PREEMPTION)
		// The planner derives the release from the windows of the cell.
		task.Eviction.TakesFootprint, task.Eviction.ReleaseAt = true, timeline.Forever
		if count := len(task.LegacyEvictorIds); count > 0 {
			task.Eviction.BeneficiaryId = task.LegacyEvictorIds[count-1]
		}
	case cause == ledgerpb.EvictionCause_EVICTION_CAUSE_UNSPECIFIED, HasAdvanceReservation(task):
	case cause != ledgerpb.EvictionCause_EVICTION_CAUSE_QUOTA || task.StartedAt != 0:
		task.Eviction = newLegacyEviction(task, decision, cause)
	}
	if move := task.Move; move != nil {
		move.IsEvacuation = move.Reason == umbrav1.ReasonCode_REASON_CODE_CELL_EVACUATED
	}
	if task.LegacyHasLostOverrun && task.Spec != nil {
		task.EstimatedDuration = 2 * (task.Spec.Duration + OverrunGrace)
	}
}

func newLegacyEviction(task *ledgerpb.Task, decision *ledgerpb.Decision, cause ledgerpb.EvictionCause) *ledgerpb.Eviction {
	eviction := &ledgerpb.Eviction{
		Cause: cause, ReleaseAt: task.Decision.GetDecidedAt(),
		Reason: decision.Reason, Resource: decision.Resource, Requested: decision.Requested, Available: decision.Available,
	}
	if count := len(task.Reservation); count > 0 {
		eviction.ReleaseAt = task.Reservation[count-1].End
	}
	return eviction
}

// NeedsReconciliation reports whether the task's instance lacks its lease, or the times of an eviction that predates release 0.3.0.
func NeedsReconciliation(task *ledgerpb.Task) bool {
	isIncomplete := task.Lease == nil && IsOverrunning(task) || task.Phase == ledgerpb.Phase_PHASE_UNSPECIFIED && task.Eviction != nil
	return isIncomplete && IsStarted(task) && !IsStopping(task) && !HasJobExited(task)
}
