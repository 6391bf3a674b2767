package lifecycle

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// FindShortfall returns the first resource that budget lacks to run the task at
// full power from start, or the power that is free if it lacks none.
func FindShortfall(budget *timeline.Timeline, start int64, task *ledgerpb.Task) Cause {
	return FindShortfallOf(budget, GetRequestedGrant(start, task, timeline.Load{}))
}

// GetRequestedGrant returns the task's full load and footprint, for as long as it needs them from start.
func GetRequestedGrant(start int64, task *ledgerpb.Task, footprint timeline.Load) timeline.Grant {
	end := start + timeline.DivideUp(ComputeRemainingWork(start, task), task.Spec.Power) + GetPaddingTime(task)
	return timeline.Grant{Start: start, End: end, Load: GetLoad(task.Spec).Plus(footprint)}
}

// FindShortfallOf is FindShortfall for any grant.
func FindShortfallOf(budget *timeline.Timeline, grant timeline.Grant) Cause {
	shortfall, freePower := budget.MeasureGrant(grant)
	if !shortfall.IsFound() {
		return NewCause(umbrav1.ReasonCode_REASON_CODE_WITHIN_BUDGET, umbrav1.Resource_RESOURCE_POWER, grant.Load.Power, freePower)
	}
	cause, _ := ToCause(shortfall)
	return cause
}

// GetImmediateFootprint returns the part of occupation that must be vacant on cell now.
// An advance reservation needs only its slot, since the slots bound the records of a cell.
func GetImmediateFootprint(now int64, task *ledgerpb.Task, cell *ledger.Cell, occupation timeline.Grant) timeline.Load {
	footprint := occupation.Load
	if !IsImmediate(now, occupation.Start) {
		footprint = timeline.NewLoad(timeline.Slots, footprint.Get(timeline.Slots))
	}
	if task.Cell == cell.Name {
		footprint.Set(timeline.Slots, 0)
	}
	return footprint
}
