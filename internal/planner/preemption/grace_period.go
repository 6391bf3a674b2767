package preemption

import (
	"cmp"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// ReserveGracePeriod adds to the profile of task, a new record of an instance on cell, the power that its job lacks to handle a stop signal
// from now on. It returns the next revisions of the tasks that it postpones for that, which exclude those of newRecords.
// If the other tasks cannot yield enough, the job gets half of its grace period, and so on.
func ReserveGracePeriod(state *ledger.State, host Host, now int64, cell *ledger.Cell, task *ledgerpb.Task, newRecords []*ledgerpb.Task) []*ledgerpb.Task {
	present, isRunning := lifecycle.AppendGrants(nil, ledger.GetProfile(task), now), lifecycle.GetGracePeriod(now, task) > 0
	duration := task.Spec.StopGracePeriod
	if !isRunning {
		duration += lifecycle.ProfilePadding
	}
	duration = min(duration, min(GetReleaseTime(task), task.Spec.Deadline)-now)
	// An overrun that restarts without its whole grace period would do so again in the time that it gains, and postpone the same window again.
	mayPostpone := !task.Lease.GetIsInitial() || ComputeInitialSaveTime(task.Spec, task.Spec.Deadline-now) >= task.Spec.StopGracePeriod ||
		lifecycle.EstimateLostWork(now, task, lifecycle.InterruptionFence) >= task.Spec.Power*task.Spec.StopGracePeriod
	for ; duration > lifecycle.StartLead; duration /= 2 {
		gaps := listGaps(present, timeline.Grant{Start: now, End: now + duration, Load: lifecycle.GetMinLoad(task.Spec)})
		if len(gaps) == 0 {
			break
		}
		postponed, isFound := makeRoom(state, host, now, cell, gaps, append(slices.Clip(newRecords), task))
		if isFound && (mayPostpone || len(postponed) == 0) {
			profile := slices.SortedFunc(slices.Values(append(present, gaps...)), func(a, b timeline.Grant) int { return cmp.Compare(a.Start, b.Start) })
			if lifecycle.ReplaceProfile(now, task, profile); task.Lease != nil {
				task.Lease.ExpiresAt = task.Spec.Deadline
			} else if !isRunning {
				lifecycle.DecideTask(now, task, lifecycle.GetCause(task))
			}
			return postponed
		}
	}
	return nil
}

// listGaps returns the parts of grant during which profile has no power.
func listGaps(profile []timeline.Grant, grant timeline.Grant) (gaps []timeline.Grant) {
	for _, next := range append(TruncateProfile(profile, grant.End), timeline.Grant{Start: grant.End}) {
		if next.Start > grant.Start {
			gaps = append(gaps, timeline.Grant{Start: grant.Start, End: next.Start, Load: grant.Load})
		}
		grant.Start = next.End
	}
	return gaps
}

// makeRoom returns the next revisions of the tasks that it postpones so that the power of grants is free on cell, and whether it then is.
// The firm leases keep their least power meanwhile.
func makeRoom(state *ledger.State, host Host, now int64, cell *ledger.Cell, grants []timeline.Grant, newRecords []*ledgerpb.Task) ([]*ledgerpb.Task, bool) {
	var budget timeline.Timeline
	budget.CopyFrom(&cell.Timeline, now)
	for task := range cell.StartedTasks {
		switch occupation := ledger.GetOccupation(task, cell.Name); {
		case task.Cell != cell.Name:
			continue
		case ledger.HasScheduledEviction(task):
			budget.Remove(task.Eviction.ReleaseAt, occupation.End, occupation.Load)
		case occupation.End == timeline.Forever:
			budget.Remove(getEnd(grants), timeline.Forever, ledger.GetExclusiveFootprint(occupation.Load)) // A window that waits for such a job may still be shifted.
		}
		if HasFirmLease(task) {
			budget.AddProfile(TruncateProfile(listMinGrants(now, task, task.Lease.Segments), getEnd(grants)))
		}
	}
	budget.AddProfile(grants)
	revisions := shiftReservations(host, now, cell, &budget, newRecords)
	for _, task := range revisions {
		ledger.AddReservations(&budget, state.Task(task.Id), cell.Name, -1)
		ledger.AddReservations(&budget, task, cell.Name, 1)
	}
	return revisions, !slices.ContainsFunc(grants, func(grant timeline.Grant) bool {
		shortfall, _ := budget.FindConflict(grant)
		return shortfall.IsFound()
	})
}

// listMinGrants returns segments from now on, each with the least load at which the task's job runs.
func listMinGrants(now int64, task *ledgerpb.Task, segments []*ledgerpb.Segment) []timeline.Grant {
	grants := lifecycle.AppendGrants(nil, segments, now)
	for index := range grants {
		grants[index].Load = lifecycle.GetMinLoad(task.Spec)
	}
	return grants
}
