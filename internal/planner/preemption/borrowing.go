package preemption

import (
	"cmp"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// FitLease returns a profile for demand, which is that of task at its declared power, in which budget has only what the job needs. It may reuse buffer.
func FitLease(budget *timeline.Timeline, task *ledgerpb.Task, demand timeline.Demand, buffer []timeline.Grant) ([]timeline.Grant, bool) {
	declared, needed := demand.Load, ledger.GetNeededLoad(task, demand.Load)
	if needed != declared {
		demand.Load, demand.MinPower, demand.Work = needed, needed.Power, timeline.DivideUp(demand.Work, declared.Power)*needed.Power
	}
	profile, found := budget.Fit(&demand, buffer)
	for index := 0; found && needed != declared && index < len(profile); index++ {
		profile[index].Load = declared
	}
	return profile, found && len(profile) <= maxLeaseSegments
}

// NewLeaseDemand returns the demand of the work that a borrowing instance has left. Its padding covers the delay with which a slow link delivers the lease.
func NewLeaseDemand(now int64, task *ledgerpb.Task) timeline.Demand {
	spec := task.Spec
	start := max(now, spec.EarliestStart)
	runTime := timeline.DivideUp(lifecycle.ComputeRemainingWork(now, task), spec.Power) + max(0, task.WorkTime-start) + lifecycle.ProfilePadding
	slack := max(0, spec.Deadline-start-runTime)
	return timeline.Demand{
		Load: lifecycle.GetLoad(spec), MinPower: spec.MinPower, Work: spec.Power * (runTime + min(slack/4, maxReportDelay)),
		Start: start, LatestStart: timeline.Forever, End: min(spec.Deadline-min(slack/2, lifecycle.RejectionMargin), task.Lease.ExpiresAt), MinRun: min(runTime, lifecycle.MinOverrunStep),
	}
}

// ComputeSlack returns for how many milliseconds a started task could be suspended from now on, and still keep its target lead.
func ComputeSlack(now int64, task *ledgerpb.Task) int64 {
	summary := ledger.SummarizeInstance(now, task)
	return summary.ComputeSlack(now)
}

// rankedBorrower is the index of an occupant with its slack.
type rankedBorrower struct {
	index int
	slack int64
}

// listBorrowersBySlack returns the borrowing occupants in ascending order of slack, and then of index.
func (r *reconciliation) listBorrowersBySlack() []rankedBorrower {
	for index := range r.occupants {
		if o := &r.occupants[index]; o.isBorrowing {
			r.borrowers = append(r.borrowers, rankedBorrower{index, o.slack})
		}
	}
	slices.SortFunc(r.borrowers, func(a, b rankedBorrower) int { return cmp.Or(cmp.Compare(a.slack, b.slack), a.index-b.index) })
	return r.borrowers
}

// allotBorrowedPower sets the profile of a borrowing occupant: its present one if that still fits and covers its work, or else another, or none.
func (r *reconciliation) allotBorrowedPower(o *occupant) {
	task := o.task
	end := task.Lease.ExpiresAt
	if canAwaitProfile(r.now, task) {
		// Any other runs until its eviction, since the window may not begin.
		end = min(end, o.releaseAt)
	}
	first := len(r.grants)
	r.grants = lifecycle.AppendGrants(r.grants, task.Lease.Segments, r.now)
	o.profile = slices.Clip(r.grants[first:])
	for _, grant := range o.profile {
		grant.Load = ledger.GetNeededLoad(task, grant.Load)
		if shortfall, time := r.budget.FindShortfall(grant); shortfall.IsFound() {
			o.powerClaim = newClaim(r.findPowerCause(time), 0, shortfall)
			break
		}
	}
	switch {
	case lifecycle.GetReservationEnd(task) <= end:
	case end == o.releaseAt:
		o.powerClaim = o.footprintClaim
	default:
		o.powerClaim = newClaim(CauseQuota, 0, timeline.Shortfall{Resource: timeline.Power, Requested: task.Spec.Power})
	}
	if o.powerClaim != (Claim{}) || lifecycle.ComputeUncoveredWork(task) > 0 {
		demand := NewLeaseDemand(r.now, task)
		demand.End = min(demand.End, end)
		var found bool
		if o.profile, found = FitLease(&r.budget, task, demand, o.profile); !found {
			o.profile = nil
		}
		if !found || LowersPresentPower(r.now, task, o.profile) {
			o.powerClaim = cmp.Or(o.powerClaim, Claim{Cause: CauseExpiry, Report: lifecycle.FindShortfall(&r.budget, r.now, task)})
		}
	} else if !r.mayChangeFootprints {
		o.isUnchanged = true
	}
	if len(o.profile) > 0 && getEnd(o.profile) <= o.releaseAt && task.Move == nil {
		o.releaseAt = timeline.Forever // The job is planned to exit before any window needs its footprint.
	}
	r.addLease(o)
}

// LowersPresentPower reports whether profile, which is not empty, grants less at now than the task has. Its tenant must then get a new decision.
func LowersPresentPower(now int64, task *ledgerpb.Task, profile []timeline.Grant) bool {
	power := ledger.FindSegment(ledger.GetProfile(task), now).GetPower()
	return power > 0 && (profile[0].Start > now || profile[0].Load.Power < power)
}

// canAwaitProfile reports whether the task would be deferred, and not stopped, if it lost its profile at now.
func canAwaitProfile(now int64, task *ledgerpb.Task) bool {
	return now+max(lifecycle.ComputeRemainingWork(now, task)/task.Spec.Power, maxReportDelay+lifecycle.RejectionMargin) < task.Spec.Deadline
}

// addLease takes what the occupant needs of its profile from the budget.
func (r *reconciliation) addLease(o *occupant) {
	for _, grant := range o.profile {
		grant.Load = ledger.GetNeededLoad(o.task, grant.Load)
		r.budget.AddGrant(grant)
	}
}

// reviseBorrowedLease is reviseLease for a borrowing occupant. One without a profile loses its lease, and competes for a reservation with its own rank.
func (o *occupant) reviseBorrowedLease(now int64, old, task *ledgerpb.Task) bool {
	if slices.Equal(o.profile, lifecycle.AppendGrants(nil, task.Lease.Segments, now)) && o.powerClaim == (Claim{}) {
		return false
	}
	if len(o.profile) == 0 {
		lifecycle.EndLease(now, task)
		task.Decision = old.GetDecision()
		WithdrawPower(now, task, o.powerClaim)
		return true
	}
	lifecycle.ReplaceProfile(now, task, o.profile)
	// A lease promises no window, so a decision that still describes it stands.
	if o.powerClaim != (Claim{}) && (task.Decision != old.GetDecision() || LowersPresentPower(now, old, o.profile) || ledger.FindUnlistedChange(now, old, task) != 0) {
		task.Decision = old.GetDecision()
		lifecycle.DecideTask(now, task, o.powerClaim.Report)
	}
	return true
}
