package preemption

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// Drains holds the load that a cell withholds from any increase, after it has suspended jobs with devices. No timeline has it.
type Drains []timeline.Grant

// ListDrains returns the drains that the present profiles of the cell's jobs imply from now on, except for those of task.
func ListDrains(now int64, cell *ledger.Cell, task *ledgerpb.Task) (drains Drains) {
	for job := range cell.DeviceTasks() {
		if job.Id != task.Id {
			drains = drains.addJob(now, cell, job, lifecycle.AppendGrants(nil, ledger.GetProfile(job), now), lifecycle.ComputeUncoveredWork(job) == 0)
		}
	}
	return drains
}

// addJob adds the drains of job if it has profile from now on. With isCovered, the job exits at the end of that.
func (d Drains) addJob(now int64, cell *ledger.Cell, job *ledgerpb.Task, profile []timeline.Grant, isCovered bool) Drains {
	if !ledger.IsStarted(job) || job.Cell != cell.Name || ledger.HasJobExited(job) {
		return d
	}
	power := ledger.GetDevicePower(cell.Record.Agent.GetDevices(), job.Spec)
	load, suspendedAt := timeline.Load{Power: power, Heat: timeline.MulDiv(power, job.Spec.Heat, job.Spec.Power)}, findLastPowerTime(now, job)
	for index := 0; index < len(profile) || index == len(profile) && !isCovered; index++ {
		end := suspendedAt + ledger.MaxDeviceDrainTime
		drain := timeline.Grant{Start: max(now, suspendedAt), End: end, Load: load}
		if index < len(profile) {
			drain.End, suspendedAt = min(end, profile[index].Start), profile[index].End
		}
		if drain.Start < drain.End {
			d = append(d, drain)
		}
	}
	return d
}

// findLastPowerTime returns the latest time up to now at which the job may have had power, or 0.
func findLastPowerTime(now int64, job *ledgerpb.Task) (time int64) {
	if job.WorkDone > 0 {
		time = min(now, job.WorkTime) // A new profile omits the past segments.
	}
	for _, segment := range ledger.GetProfile(job) {
		if segment.Start <= now {
			time = max(time, min(now, segment.End))
		}
	}
	return time
}

// EstimateLoss returns the work that the drains take from profile, which task has on cell from now on.
// budget contains that profile if isInBudget.
func (d Drains) EstimateLoss(now int64, cell *ledger.Cell, task *ledgerpb.Task, profile []timeline.Grant, budget *timeline.Timeline, isInBudget bool) (work int64) {
	if len(d) == 0 {
		return 0
	}
	previous := timeline.Grant{End: now}
	if ledger.IsStarted(task) && task.Cell == cell.Name {
		previous.Load.Power = ledger.FindSegment(ledger.GetProfile(task), now).GetPower()
	}
	for _, grant := range profile {
		var keptPower int64
		if previous.End == grant.Start {
			keptPower = previous.Load.Power
		}
		previous = grant
		withheld, end := d.SumLoad(grant.Start)
		if withheld.Power == 0 || keptPower >= grant.Load.Power {
			continue
		}
		lacking := withheld.Minus(budget.At(grant.Start).Free())
		if !isInBudget {
			lacking = lacking.Plus(grant.Load)
		}
		lostPower := max(0, lacking.Power, timeline.MulDiv(max(0, lacking.Heat), grant.Load.Power, max(1, grant.Load.Heat)))
		if lostPower > 0 && grant.Load.Power-lostPower < task.Spec.MinPower {
			lostPower = grant.Load.Power
		}
		work += min(lostPower, grant.Load.Power-keptPower) * (end - grant.Start)
	}
	return work
}

// SumLoad returns the load of the drains that are under way at time, and when the last of them ends.
func (d Drains) SumLoad(time int64) (load timeline.Load, end int64) {
	for _, drain := range d {
		if drain.Start <= time && time < drain.End {
			load, end = load.Plus(drain.Load), max(end, drain.End)
		}
	}
	return load, end
}

// listDrains is ListDrains for the plan's profiles, once it contains the incoming task.
func (c *Plan) listDrains() (drains Drains) {
	if c.Cell.ReservedDevices == 0 {
		return nil
	}
	for job := range c.Cell.DeviceTasks() {
		switch index := slices.IndexFunc(c.candidates, func(candidate candidateTask) bool { return candidate.task.Id == job.Id }); {
		case job.Id == c.incomingID:
		case index < 0:
			drains = drains.addJob(c.now, c.Cell, job, lifecycle.AppendGrants(nil, ledger.GetProfile(job), c.now), lifecycle.ComputeUncoveredWork(job) == 0)
		case c.candidates[index].eviction == nil:
			candidate := &c.candidates[index]
			drains = drains.addJob(c.now, c.Cell, job, candidate.profile, !candidate.isDropped && lifecycle.ComputeUncoveredWork(job) == 0)
		}
	}
	return drains
}

// delaysOthersByDrains reports whether drains, those of the plan, would make another task miss its deadline
// that the incoming one may not drop, and that the present drains leave enough time.
func (c *Plan) delaysOthersByDrains(drains Drains) bool {
	return len(drains) > 0 && slices.ContainsFunc(c.candidates, func(candidate candidateTask) bool {
		task, profile := candidate.task, candidate.profile
		if candidate.canLoseProfile || len(profile) == 0 || task.Cell != c.Cell.Name {
			return false
		}
		loss := drains.EstimateLoss(c.now, c.Cell, task, profile, &c.budget, true)
		return loss > 0 && loss/task.Spec.Power > task.Spec.Deadline-getEnd(profile) &&
			loss > ListDrains(c.now, c.Cell, task).EstimateLoss(c.now, c.Cell, task, candidate.original, &c.Cell.Timeline, true)
	})
}
