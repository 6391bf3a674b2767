package planner

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// A job that may not be suspended is fenced once its overrun finds no free load, and it needs power to handle
// its stop signal. An overrun shows only after the duration, so its profile ends with a stop reserve for that.

// getStopReserve returns the milliseconds that the job's profile should last beyond its work.
func getStopReserve(spec *ledgerpb.Spec) int64 {
	if !spec.ForbidSuspension || !spec.MayOverrun || spec.StopGracePeriod == 0 {
		return 0
	}
	return ledger.OverrunGrace + spec.StopGracePeriod
}

// addStopReserve lengthens profile, a fit of demand, by as much of the task's stop reserve as is free in budget before the deadline.
func (p *Planner) addStopReserve(now int64, task *ledgerpb.Task, cell *cellEntry, budget *timeline.Timeline, demand *timeline.Demand, profile []timeline.Grant) {
	last := &profile[len(profile)-1]
	reserve := timeline.Grant{Start: last.End, End: min(last.End+getStopReserve(task.Spec), task.Spec.Deadline)}
	if reserve.End <= reserve.Start {
		return
	}
	reserve.Load = last.Load.Plus(demand.Footprint.Max(ledger.GetInstanceFootprint(task.Spec)))
	_, shortfallTime := budget.FindShortfall(reserve)
	last.End = max(reserve.Start, min(reserve.End, shortfallTime))
	if demand.Footprint.Slots > 0 {
		if _, isOccupied := p.checkOccupancy(now, task, cell, demand.GetOccupation(profile)); isOccupied {
			last.End = reserve.Start
		}
	}
}
