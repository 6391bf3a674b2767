package lifecycle

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// Cause is a reason code with its quantities, which are in the unit of resource.
type Cause struct {
	Reason               umbrav1.ReasonCode
	Resource             umbrav1.Resource
	Requested, Available int64
}

// NewCause returns a cause with quantities.
func NewCause(reason umbrav1.ReasonCode, resource umbrav1.Resource, requested, available int64) Cause {
	return Cause{reason, resource, requested, available}
}

// GetCause returns the cause of the task's present decision.
func GetCause(task *ledgerpb.Task) Cause {
	decision := task.Decision
	return Cause{decision.GetReason(), decision.GetResource(), decision.GetRequested(), decision.GetAvailable()}
}

// WithReason returns the same quantities under another code, or none if they would
// contradict it: every code but WITHIN_BUDGET states that its resource falls short.
func (c Cause) WithReason(reason umbrav1.ReasonCode) Cause {
	if isShortfall := c.Available < c.Requested; isShortfall == (reason == umbrav1.ReasonCode_REASON_CODE_WITHIN_BUDGET) {
		return Cause{Reason: reason}
	}
	c.Reason = reason
	return c
}

// OrElse returns c, or fallback if c names no obstacle.
func (c Cause) OrElse(fallback Cause) Cause {
	if c.Reason == umbrav1.ReasonCode_REASON_CODE_UNSPECIFIED || !ledger.NamesObstacle(c.Reason) {
		return fallback
	}
	return c
}

// SetCause replaces the cause of decision, which no record has yet.
func SetCause(decision *ledgerpb.Decision, cause Cause) {
	decision.Reason, decision.Resource = cause.Reason, cause.Resource
	decision.Requested, decision.Available = cause.Requested, cause.Available
}

// shortfallCauses has the reason code and the public name of each resource.
var shortfallCauses = [timeline.ResourceCount]Cause{
	timeline.Power:   {Reason: umbrav1.ReasonCode_REASON_CODE_INSUFFICIENT_POWER, Resource: umbrav1.Resource_RESOURCE_POWER},
	timeline.Heat:    {Reason: umbrav1.ReasonCode_REASON_CODE_INSUFFICIENT_HEAT, Resource: umbrav1.Resource_RESOURCE_HEAT},
	timeline.Memory:  {Reason: umbrav1.ReasonCode_REASON_CODE_INSUFFICIENT_MEMORY, Resource: umbrav1.Resource_RESOURCE_MEMORY},
	timeline.Storage: {Reason: umbrav1.ReasonCode_REASON_CODE_INSUFFICIENT_STORAGE, Resource: umbrav1.Resource_RESOURCE_STORAGE},
	timeline.Devices: {Reason: umbrav1.ReasonCode_REASON_CODE_INSUFFICIENT_DEVICES, Resource: umbrav1.Resource_RESOURCE_DEVICES},
	timeline.Slots:   {Reason: umbrav1.ReasonCode_REASON_CODE_INSUFFICIENT_JOB_SLOTS, Resource: umbrav1.Resource_RESOURCE_JOB_SLOTS},
}

// ToCause returns the cause that describes shortfall, and false if there is no shortfall.
func ToCause(shortfall timeline.Shortfall) (Cause, bool) {
	if !shortfall.IsFound() {
		return Cause{}, false
	}
	result := shortfallCauses[shortfall.Resource]
	result.Requested, result.Available = shortfall.Requested, max(0, shortfall.Available)
	return result, true
}

// DecideTask gives task, a new record, its next decision, derived from its status and reservation.
// A task without a reservation is waitlisted, and its window is the latest one that meets the deadline.
func DecideTask(now int64, task *ledgerpb.Task, cause Cause) {
	decision := AddDecision(now, task, umbrav1.Outcome_OUTCOME_DEFERRED, cause.OrElse(getDefaultObstacle(task)))
	decision.Cell = task.Cell
	if GetReservationEnd(task) <= now {
		decision.WindowStart, decision.WindowEnd = max(now, ComputeLatestStart(task)), task.Spec.Deadline
		return
	}
	start := ledger.GetProfile(task)[0].Start
	decision.WindowStart = start
	decision.WindowEnd = GetReservationEnd(task)
	decision.WindowReserved = !ledger.IsBorrowing(task)
	decision.Changes = listChanges(now, task)
	if !ledger.IsStarted(task) && start > task.Spec.EarliestStart {
		return
	}
	decision.Outcome = umbrav1.Outcome_OUTCOME_ACCEPTED
	SetCause(decision, cause)
	if len(decision.Changes) == 0 {
		return
	}
	decision.Outcome = umbrav1.Outcome_OUTCOME_ACCEPTED_WITH_CHANGES
	if change := decision.Changes[0]; change.Kind == umbrav1.ChangeKind_CHANGE_KIND_LONGER_CHECKPOINT_INTERVAL {
		availableRate := ComputePeriodicRate(task, change.Granted)
		// Both rates are rounded down, so those of two close intervals may be equal.
		requestedRate := max(ComputePeriodicRate(task, change.Requested), availableRate+1)
		SetCause(decision, cause.OrElse(NewCause(umbrav1.ReasonCode_REASON_CODE_INSUFFICIENT_BANDWIDTH, umbrav1.Resource_RESOURCE_BANDWIDTH, requestedRate, availableRate)))
	}
}

// getDefaultObstacle returns why a task waits although the budgets have room for it now: its instance was ended, or its next retry makes a new plan.
func getDefaultObstacle(task *ledgerpb.Task) Cause {
	if task.Cell == "" && task.Epoch > 0 || task.Spec.ForbidSuspension && ledger.IsStarted(task) {
		return Cause{Reason: umbrav1.ReasonCode_REASON_CODE_INSTANCE_RESTARTED}
	}
	return Cause{Reason: umbrav1.ReasonCode_REASON_CODE_REBALANCED}
}

// AddDecision gives task, a new record, its next decision, and returns that for the caller to complete.
func AddDecision(now int64, task *ledgerpb.Task, outcome umbrav1.Outcome, cause Cause) *ledgerpb.Decision {
	task.Decision = &ledgerpb.Decision{
		Version: task.Decision.GetVersion() + 1, Outcome: outcome, DecidedAt: now,
		Reason: cause.Reason, Resource: cause.Resource, Requested: cause.Requested, Available: cause.Available,
	}
	return task.Decision
}

// listChanges returns how the task's reservation, from now on, and its checkpoint interval differ from its request.
func listChanges(now int64, task *ledgerpb.Task) []*ledgerpb.DecisionChange {
	spec := task.Spec
	lowestPower, suspendedTime, previousEnd := spec.Power, int64(0), ledger.GetProfile(task)[0].Start
	var changes []*ledgerpb.DecisionChange
	if delay := previousEnd - max(now, spec.EarliestStart); ledger.AwaitsStart(task, now) {
		if delay > StartLead {
			changes = append(changes, &ledgerpb.DecisionChange{Kind: umbrav1.ChangeKind_CHANGE_KIND_LATER_START, Granted: delay})
		}
	} else if ledger.IsStarted(task) && previousEnd > now+StartLead {
		previousEnd = now
	}
	for _, segment := range ledger.GetProfile(task) {
		if segment.End > now {
			lowestPower = min(lowestPower, segment.Power)
			suspendedTime += max(0, segment.Start-max(now, previousEnd))
		}
		previousEnd = segment.End
	}
	if lowestPower < spec.Power {
		changes = append(changes, &ledgerpb.DecisionChange{
			Kind: umbrav1.ChangeKind_CHANGE_KIND_REDUCED_POWER, Requested: spec.Power, Granted: lowestPower,
		})
	}
	if suspendedTime > 0 {
		changes = append(changes, &ledgerpb.DecisionChange{Kind: umbrav1.ChangeKind_CHANGE_KIND_PLANNED_SUSPENSION, Granted: suspendedTime})
	}
	if ledger.IsBorrowing(task) {
		changes = append(changes, &ledgerpb.DecisionChange{Kind: umbrav1.ChangeKind_CHANGE_KIND_LEASED_POWER, Requested: spec.Power})
	}
	if reserved, isShort := ledger.ComputeReservedDuration(task); isShort || task.Prediction.GetInitialDuration() != 0 {
		granted := ledger.GetInitialDuration(task)
		if isShort {
			granted = min(granted, reserved)
		}
		changes = append(changes, &ledgerpb.DecisionChange{Kind: umbrav1.ChangeKind_CHANGE_KIND_SHORTER_DURATION, Requested: spec.Duration, Granted: granted})
	}
	if hasLongerInterval(task) {
		changes = append(changes, &ledgerpb.DecisionChange{
			Kind: umbrav1.ChangeKind_CHANGE_KIND_LONGER_CHECKPOINT_INTERVAL, Requested: GetDesiredInterval(spec), Granted: task.CheckpointInterval,
		})
	}
	return changes
}

// IsAwaitingApproval reports whether the task waits for an operator.
func IsAwaitingApproval(task *ledgerpb.Task) bool {
	return task.Decision.GetOutcome() == umbrav1.Outcome_OUTCOME_NEEDS_APPROVAL
}
