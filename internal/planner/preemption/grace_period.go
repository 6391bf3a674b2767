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
	duration := task.Spec.StopGracePeriod
	if lifecycle.GetGracePeriod(now, task) == 0 {
		duration += lifecycle.ProfilePadding
	}
	// An overrun that restarts without its whole grace period would do so again in the time that it gains, and postpone the same window again.
	// It postpones that only with ProlongSave, once it proves to need the time.
	mayPostpone := !task.Lease.GetIsInitial() || ComputeInitialSaveTime(task, task.Spec.Deadline-now) >= task.Spec.StopGracePeriod ||
		lifecycle.EstimateLostWork(now, task, lifecycle.InterruptionFence) >= task.Spec.Power*task.Spec.StopGracePeriod
	return reserveSaveTime(state, host, now, cell, task, newRecords, now+duration, now+duration, mayPostpone)
}

// ProlongSave is ReserveGracePeriod for a move that has begun. The job keeps its power until powerEnd, and its footprint until end.
func ProlongSave(state *ledger.State, host Host, now int64, cell *ledger.Cell, task *ledgerpb.Task, powerEnd, end int64) []*ledgerpb.Task {
	return reserveSaveTime(state, host, now, cell, task, nil, powerEnd, end, true)
}

// reserveSaveTime reserves the least power of the job until powerEnd, and its footprint from a scheduled eviction until end, or else for a part of that time.
func reserveSaveTime(state *ledger.State, host Host, now int64, cell *ledger.Cell, task *ledgerpb.Task, newRecords []*ledgerpb.Task, powerEnd, end int64, mayPostpone bool) []*ledgerpb.Task {
	present, isRunning, releaseAt := lifecycle.AppendGrants(nil, ledger.GetProfile(task), now), lifecycle.GetGracePeriod(now, task) > 0, GetReleaseTime(task)
	shorten := func(duration int64) int64 {
		if releaseAt < now+duration {
			return max(duration/2, releaseAt-now)
		}
		return duration / 2
	}
	for duration := min(end, task.Spec.Deadline) - now; duration > lifecycle.StartLead; duration = shorten(duration) {
		gaps := listGaps(present, timeline.Grant{Start: now, End: min(powerEnd, now+duration), Load: lifecycle.GetMinLoad(task.Spec)})
		grants := slices.Clip(gaps)
		if releaseAt < now+duration {
			grants = append(grants, timeline.Grant{Start: max(now, releaseAt), End: now + duration, Load: ledger.GetInstanceFootprint(task.Spec)})
		}
		if len(grants) == 0 {
			break
		}
		postponed, isFound := makeRoom(state, host, now, cell, grants, append(slices.Clip(newRecords), task))
		if isFound && (mayPostpone || len(postponed) == 0) {
			if len(gaps) == 0 {
				return postponed
			}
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

// makeRoom returns the next revisions of the tasks that it postpones so that grants are free on cell, and whether they then are.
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
	revisions := shiftReservations(host, now, cell, &budget, newRecords, ledger.HasAdvanceReservation)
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
