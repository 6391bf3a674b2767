package planner

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// postponeTasks makes running candidates yield, in three steps that each end once the plan fits:
//
//  1. A candidate is refitted around the whole overcommit.
//  2. Candidates that lack the slack for that each yield a part of it to an incoming task.
//  3. One that would otherwise lose its work gives up its finish margin.
func (c *cellPlan) postponeTasks(group []*preemptionCandidate) {
	c.relieveOvercommit(group, func(candidate *preemptionCandidate) bool { return candidate.isRunning },
		func(candidate *preemptionCandidate) {
			c.refitCandidate(candidate, c.planner.margins.ComputeFinishMargin(candidate.task))
		})
	if len(c.incoming) > 0 {
		c.relieveOvercommit(group, func(candidate *preemptionCandidate) bool {
			return candidate.isRunning && !candidate.task.Spec.ForbidSuspension && candidate.task.Move == nil && len(candidate.profile) < maxInterruptedGrants
		}, c.interruptCandidate)
	}
	c.relieveOvercommit(group, func(candidate *preemptionCandidate) bool {
		return candidate.isRunning && candidate.canLoseProfile && !candidate.isRelocatable
	},
		func(candidate *preemptionCandidate) { c.refitCandidate(candidate, 0) })
}

// newCandidateDemand returns the demand of a running candidate, which ends finishMargin before its deadline.
func (c *cellPlan) newCandidateDemand(candidate *preemptionCandidate, finishMargin int64) timeline.Demand {
	demand := c.planner.newCellDemand(c.now, candidate.task, c.cell)
	demand.End -= finishMargin
	if candidate.task.Spec.MemoryBytes > 0 && len(c.incoming) > 0 {
		demand.End = min(demand.End, c.findVacancyEnd(candidate))
	}
	return demand
}

// refitCandidate gives a running candidate a profile within the free load, if one ends finishMargin before its deadline.
func (c *cellPlan) refitCandidate(candidate *preemptionCandidate, finishMargin int64) {
	if candidate.task.Move != nil && len(c.incoming) > 0 {
		return
	}
	p := c.planner
	p.committer.AddCost(2)
	demand := c.newCandidateDemand(candidate, finishMargin)
	if finishMargin > 0 {
		demand.Work += candidate.task.Spec.Power * min(c.extraPadding, candidate.slack/16)
	}
	c.budget.RemoveProfile(candidate.profile)
	profile, found := c.budget.Fit(&demand, p.scratch.profile)
	p.scratch.profile = profile
	if found {
		candidate.profile = slices.Clone(profile)
		candidate.isChanged = true
		candidate.isDropped = false
	}
	c.budget.AddProfile(candidate.profile)
}

// interruptCandidate suspends a running candidate at the start of its first overcommit, for as long as it can make up after its end.
func (c *cellPlan) interruptCandidate(candidate *preemptionCandidate) {
	p := c.planner
	demand := c.newCandidateDemand(candidate, p.margins.ComputeFinishMargin(candidate.task))
	demand.Start = getEnd(candidate.profile)
	if demand.End-demand.Start < minRun {
		return
	}
	index, gap := c.findFirstOvercommit(candidate.profile)
	gap.End = min(gap.End, gap.Start+demand.End-demand.Start)
	for range maxInterruptionAttempts {
		p.committer.AddCost(1)
		demand.Work = gap.Load.Power * (gap.End - gap.Start)
		extension, found := c.budget.Fit(&demand, p.scratch.profile)
		p.scratch.profile = extension
		if found && len(extension) < maxInterruptedGrants {
			rest := slices.Clone(candidate.profile[index:])
			rest[0].Start = gap.End
			if gap.End == rest[0].End {
				rest = rest[1:]
			}
			c.setProfile(candidate, slices.Concat(preemption.TruncateProfile(candidate.profile, gap.Start), rest, extension))
			return
		}
		gap.End -= (gap.End - gap.Start) / 2
		if gap.End-gap.Start < minRun {
			return
		}
	}
}

// findFirstOvercommit returns the index of the first grant of profile that is in an overcommit, and its first part that is. One must be.
func (c *cellPlan) findFirstOvercommit(profile []timeline.Grant) (int, timeline.Grant) {
	index := slices.IndexFunc(profile, c.hasConflict)
	part := profile[index]
	_, part.Start = c.budget.FindConflict(part)
	for _, step := range c.budget.Steps(part.Start)[1:] {
		if free := step.Free(); step.Start >= part.End || free.Power >= 0 && free.Heat >= 0 {
			part.End = min(part.End, step.Start)
			break
		}
	}
	return index, part
}
