package preemption

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// postponeTasks makes running candidates yield, in three steps that each end once the plan fits:
//
//  1. A candidate is refitted around the whole overcommit.
//  2. Candidates that lack the slack for that each yield a part of it to an incoming task.
//  3. One that would otherwise lose its work gives up its finish margin and its optional headroom.
func (c *Plan) postponeTasks(group []*candidateTask) {
	c.relieveOvercommit(group, func(candidate *candidateTask) bool { return candidate.isRunning },
		func(candidate *candidateTask) {
			c.refitCandidate(candidate, c.computeFinishMargin(candidate))
		})
	if len(c.Incoming) > 0 {
		c.relieveOvercommit(group, func(candidate *candidateTask) bool {
			return candidate.isRunning && !candidate.task.Spec.ForbidSuspension && candidate.task.Move == nil && len(candidate.profile) < maxInterruptedGrants
		}, c.interruptCandidate)
	}
	c.relieveOvercommit(group, func(candidate *candidateTask) bool {
		return candidate.isRunning && candidate.canLoseProfile && !candidate.isRelocatable
	},
		func(candidate *candidateTask) { c.refitCandidate(candidate, 0) })
}

// computeFinishMargin returns how long before its deadline the profile of a postponed candidate ends.
// The candidate gives up its target lead for a critical task, which would otherwise revoke windows and drop jobs.
func (c *Plan) computeFinishMargin(candidate *candidateTask) int64 {
	margin := c.host.ComputeFinishMargin(candidate.task)
	if c.Rank == ledger.RankCritical {
		return margin
	}
	return margin + ledger.GetTargetLead(candidate.task)
}

// newCandidateDemand returns the demand of a running candidate, which ends finishMargin before its deadline.
func (c *Plan) newCandidateDemand(candidate *candidateTask, finishMargin int64) timeline.Demand {
	demand := c.host.NewDemand(c.now, candidate.task)
	demand.End -= finishMargin
	if ledger.HasExclusiveFootprint(candidate.task.Spec) && len(c.Incoming) > 0 {
		demand.End = min(demand.End, findVacancyEnd(c.now, &c.budget, c.getOccupation(candidate)))
	}
	// A maintenance would move a job that now ends before it, and that job would lose work. Only a critical task is worth that.
	if windows, end := c.Cell.Record.MaintenanceWindows, getEnd(candidate.original); len(windows) > 0 && end <= windows[0].Start &&
		len(c.Incoming) > 0 && c.Rank != ledger.RankCritical && !candidate.canLoseProfile && !ledger.CanSaveAtAnyTime(candidate.task) {
		demand.End = min(demand.End, max(end, c.host.EstimateDrainStart(candidate.task, windows[0])))
	}
	return demand
}

// refitCandidate gives a running candidate a profile within the free load, if one ends finishMargin before its deadline.
func (c *Plan) refitCandidate(candidate *candidateTask, finishMargin int64) {
	if candidate.task.Move != nil && len(c.Incoming) > 0 {
		return
	}
	c.host.AddCost(2)
	demand := c.newCandidateDemand(candidate, finishMargin)
	if finishMargin == 0 {
		demand.Headroom = demand.Headroom.Minus(demand.OptionalHeadroom)
	} else {
		demand.Resolution = lifecycle.GetProfileResolution(candidate.task.Spec)
		if c.isCut {
			demand.Work += candidate.task.Spec.Power * min(c.host.ComputeCutPadding(candidate.task), candidate.slack/16)
		}
	}
	c.budget.RemoveProfile(candidate.profile)
	profile, found := c.budget.Fit(&demand, c.fit)
	c.fit = profile
	if found {
		candidate.profile = slices.Clone(profile)
		candidate.isChanged = true
		candidate.isDropped = false
	}
	c.budget.AddProfile(candidate.profile)
}

// interruptCandidate suspends a running candidate at the start of its first overcommit, for as long as it can make up after its end.
func (c *Plan) interruptCandidate(candidate *candidateTask) {
	demand := c.newCandidateDemand(candidate, c.computeFinishMargin(candidate))
	demand.Start = getEnd(candidate.profile)
	if demand.End-demand.Start < minInterruption {
		return
	}
	index, gap := c.findFirstOvercommit(candidate.profile)
	gap.End = min(gap.End, gap.Start+demand.End-demand.Start)
	for range maxInterruptionAttempts {
		c.host.AddCost(1)
		demand.Work = gap.Load.Power * (gap.End - gap.Start)
		extension, found := c.budget.Fit(&demand, c.fit)
		c.fit = extension
		if found && len(extension) < maxInterruptedGrants {
			rest := slices.Clone(candidate.profile[index:])
			rest[0].Start = gap.End
			if gap.End == rest[0].End {
				rest = rest[1:]
			}
			c.setProfile(candidate, slices.Concat(TruncateProfile(candidate.profile, gap.Start), rest, extension))
			return
		}
		gap.End -= (gap.End - gap.Start) / 2
		if gap.End-gap.Start < minInterruption {
			return
		}
	}
}

// findFirstOvercommit returns the index of the first grant of profile that is in an overcommit, and its first part that is. One must be.
func (c *Plan) findFirstOvercommit(profile []timeline.Grant) (int, timeline.Grant) {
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
