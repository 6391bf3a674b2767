package planner

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// A job that may not be suspended must leave its cell once its overrun finds no free load, and it needs power to handle
// its stop signal. An overrun shows only after the duration, so its profile ends with a stop reserve for that.

// maxRequiredStopReserve bounds, in milliseconds, the part of a stop reserve that a new instance needs while it has slack.
const maxRequiredStopReserve = 15_000

// computeRequiredStopReserve returns the milliseconds of its stop reserve that demand, of a new instance of task on cell, must include.
// It is 0 if a limit of the cell falls below the job's load, so the reserve makes a task wait only for other reservations.
func computeRequiredStopReserve(task *ledgerpb.Task, cell *cellEntry, demand *timeline.Demand) int64 {
	if !ledger.HasStopReserve(task.Spec) || !ledger.SavesOnStopSignal(task) || ledger.IsOverrunning(task) ||
		slices.ContainsFunc(cell.Timeline.Steps(demand.Start), func(step timeline.Step) bool { return step.Start < demand.End && !demand.Load.FitsIn(step.Limit) }) {
		return 0
	}
	return min(lifecycle.GetStopReserve(task.Spec), maxRequiredStopReserve, max(0, demand.End-demand.Start-demand.Work/task.Spec.Power)/2)
}

// computeExpectedEnd returns when the task frees its reservation if its job exits after its duration: at the start of its stop reserve.
func computeExpectedEnd(task *ledgerpb.Task) int64 {
	end, reserve := lifecycle.GetReservationEnd(task), lifecycle.GetStopReserve(task.Spec)
	if reserve == 0 || len(task.Reservation) == 0 || ledger.IsOverrunning(task) {
		return end
	}
	last, start := task.Reservation[len(task.Reservation)-1], task.Reservation[0].Start
	if ledger.IsStarted(task) {
		start = task.WorkTime
	}
	neededWork := ledger.ComputeTotalWork(task) - task.WorkDone + task.Spec.Power*lifecycle.GetPaddingTime(task)
	spareTime := (ledger.SumWork(task.Reservation, start, Never) - neededWork) / max(1, last.Power)
	return end - max(0, min(spareTime, reserve*task.Spec.Power/max(1, last.Power), last.End-last.Start))
}

// addStopReserve lengthens profile, a fit of demand, by as much of the task's stop reserve as is free in budget before the deadline.
func (p *Planner) addStopReserve(now int64, task *ledgerpb.Task, cell *cellEntry, budget *timeline.Timeline, demand *timeline.Demand, profile []timeline.Grant) {
	last := &profile[len(profile)-1]
	includedTime := max(0, min(maxRequiredStopReserve, (demand.Work-lifecycle.ComputeRemainingWork(now, task))/task.Spec.Power-lifecycle.GetPaddingTime(task)))
	reserve := timeline.Grant{Start: last.End, End: min(last.End+lifecycle.GetStopReserve(task.Spec)-includedTime, task.Spec.Deadline)}
	if reserve.End <= reserve.Start {
		return
	}
	reserve.Load = last.Load.Plus(demand.Footprint.Max(ledger.GetInstanceFootprint(task.Spec)))
	_, shortfallTime := budget.FindShortfall(reserve)
	last.End = max(reserve.Start, min(reserve.End, shortfallTime))
	if demand.Footprint.Get(timeline.Slots) > 0 {
		if _, isOccupied := p.checkOccupancy(now, task, cell, demand.GetOccupation(profile)); isOccupied {
			last.End = reserve.Start
		}
	}
}

// isExtended reports whether the job has asked for more run time than it was planned for.
func isExtended(task *ledgerpb.Task) bool {
	return ledger.ComputeTotalWork(task) > task.Spec.Power*max(ledger.GetInitialDuration(task), task.EstimatedDuration)
}

// keepStopReserve shortens the extension of task, a new record, so that its job asks for the next one a grace period before profile ends.
// It returns false if that leaves no extension, and the job still has the power to save now. A job at its time limit or its deadline will ask for none.
func keepStopReserve(now int64, task *ledgerpb.Task, profile []timeline.Grant) bool {
	spec, totalWork := task.Spec, ledger.ComputeTotalWork(task)
	if !isExtended(task) || !ledger.HasStopReserve(spec) || !ledger.SavesOnStopSignal(task) || ledger.IsAtTimeLimit(spec, totalWork, getEnd(profile)) {
		return true
	}
	availableWork := ledger.SumWork(lifecycle.ToSegments(profile), now, getEnd(profile)-spec.StopGracePeriod-lifecycle.ProfilePadding)
	if availableWork < spec.Power*lifecycle.ProfilePadding {
		return lifecycle.GetReservationEnd(task) < now+spec.StopGracePeriod
	}
	task.ExtraWork -= max(0, lifecycle.ComputeRemainingWork(now, task)-availableWork)
	return true
}
