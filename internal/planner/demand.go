package planner

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// Margins, in milliseconds.
const (
	// profilePadding lengthens a profile, because an agent starts a job a little
	// after the decision. The exit report releases what is left of it.
	profilePadding = 100
	// dataPadding is added for a job with data, whose directories must first be created.
	dataPadding = 100
	maxPadding  = 5_000
	// minFinishMargin is the least time between the end of a first profile and the deadline.
	minFinishMargin = 100
	// In a long backlog it is contendedStartMargin, or the duration over contendedStartDivisor if that is less.
	contendedStartMargin  = 700
	contendedStartDivisor = 32
	// RejectionMargin is the least time between the end of a deferral and the
	// deadline. It exceeds two failovers, so a new leader still decides in time.
	RejectionMargin = 3_000
	// startLead is how long before its reservation a deferred start is committed.
	startLead = 100
	// minRun is the shortest run that is planned before a suspension, or the duration over minRunDivisor if that is less.
	minRun        = 500
	minRunDivisor = 16
)

// For how many milliseconds of a ramp a profile leaves room, in place of rampLookahead.
const (
	// minRampLookahead reaches the next publication. It suffices for a job with the slack to yield then.
	minRampLookahead = 1_000
	// largeRampLookahead is for a new instance of a large task, which cannot yield in small steps.
	largeRampLookahead = 20_000
)

// A job with yieldingSlackFactor times its run time as slack uses minRampLookahead. A lower factor costs more decisions.
const yieldingSlackFactor = 3

// moveAllowanceFactor times the wire time of its state lets a move wait for others on the backplane.
const moveAllowanceFactor = 4

// restoreBytesPerMillisecond is the rate at which an agent is expected to create or restore state.
const restoreBytesPerMillisecond = 100_000

// transferHeadroomDivisor selects the part of the full-rate transfer heat that
// stays free on a cell with replicas. A platform's cells together can then
// receive at the full rate of their backplane.
const transferHeadroomDivisor = 16

func getLoad(spec *ledgerpb.Spec) timeline.Load {
	return timeline.Load{Power: spec.Power, Heat: spec.Heat}
}

// getMinLoad returns the load of the job at its lowest power.
func getMinLoad(spec *ledgerpb.Spec) timeline.Load {
	demand := timeline.Demand{Load: getLoad(spec)}
	return demand.ScaleLoad(spec.MinPower)
}

func computeRemainingWork(now int64, task *ledgerpb.Task) int64 {
	return max(0, ledger.ComputeTotalWork(task)-ledger.EstimateWorkDone(task, now))
}

// computeUncoveredWork returns the work that remains for a started task after its reservation.
func computeUncoveredWork(task *ledgerpb.Task) int64 { return computeRemainingWork(Never, task) }

// isSlowed reports whether more free load on its cell could make a started task finish earlier.
func isSlowed(task *ledgerpb.Task) bool {
	segments := task.Reservation
	return len(segments) != 1 || segments[0].Power < task.Spec.Power ||
		segments[0].Start > task.WorkTime || computeUncoveredWork(task) > 0
}

func computeMinRun(spec *ledgerpb.Spec) int64 { return min(minRun, spec.Duration/minRunDivisor) }

// getPaddingTime returns the time that a new instance needs before it works, without transfers. A synthetic
// job creates its whole state. A program starts with an empty directory, or with what its checkpoint has.
func getPaddingTime(task *ledgerpb.Task) int64 {
	spec := task.Spec
	stateBytes := spec.StateBytes
	if spec.Exec != nil {
		stateBytes = task.Checkpoint.GetContent().GetStateBytes()
	}
	return profilePadding + int64(getDataClass(spec))*dataPadding + stateBytes/restoreBytesPerMillisecond
}

// computeLatestStart returns the last time at which a task without a covering
// reservation can be given one.
func computeLatestStart(task *ledgerpb.Task) int64 {
	spec := task.Spec
	latest := spec.Deadline - timeline.DivideUp(computeUncoveredWork(task), spec.Power)
	if !ledger.IsStarted(task) {
		latest -= getPaddingTime(task) + minFinishMargin
	}
	return latest
}

// newDemand returns the demand of remainingWork of the task, for a new instance.
// The margins of a task with work to lose take at most half of its slack.
func (p *Planner) newDemand(now int64, task *ledgerpb.Task, remainingWork int64) timeline.Demand {
	spec, padding := task.Spec, getPaddingTime(task)
	slack := max(0, spec.Deadline-now-remainingWork/spec.Power)
	if ledger.IsStarted(task) {
		padding -= max(0, profilePadding-slack/2)
	}
	margin := p.computeStartMargin(task)
	if task.StartedAt != 0 {
		margin = min(p.margins.computeFinishMargin(task), max(0, slack-padding)/2)
	}
	padding += min(p.margins.getExtraPadding(spec), max(0, slack-margin-padding)/2)
	return timeline.Demand{
		Load: getLoad(spec), MinPower: spec.MinPower, Work: remainingWork + spec.Power*padding,
		Start: max(now, spec.EarliestStart), LatestStart: max(now, spec.Deadline-RejectionMargin), End: spec.Deadline - margin,
		MinRun: computeMinRun(spec), IsContinuous: spec.ForbidSuspension,
	}
}

// computeStartMargin returns how long before the deadline the first profile of a task ends at the latest.
// While others wait for the same load, it leaves the slack that a move away from a cut needs.
func (p *Planner) computeStartMargin(task *ledgerpb.Task) int64 {
	margin := p.margins.computeFinishMargin(task)
	if p.isBacklogShort() {
		return margin
	}
	return max(margin, min(contendedStartMargin, task.Spec.Duration/contendedStartDivisor, computeInitialSlack(task)/2))
}

// newContinuationDemand returns the demand of a started task on its own cell.
// Near the deadline, its padding gives way.
func (p *Planner) newContinuationDemand(now int64, task *ledgerpb.Task) timeline.Demand {
	spec := task.Spec
	// What the profile grants while the job is still staged does none of its work.
	work := computeRemainingWork(now, task) + spec.Power*max(0, task.WorkTime-max(now, spec.EarliestStart))
	slack := spec.Deadline - now - timeline.DivideUp(work, spec.Power)
	padding := profilePadding + p.margins.getExtraPadding(spec)
	if decision := task.Decision; decision.Reason == umbrav1.ReasonCode_REASON_CODE_RESERVATION_EXTENDED && computeUncoveredWork(task) > 0 {
		// The last extension was too short, so its round trip exceeds the usual padding.
		padding = min(max(padding, 2*(now-decision.DecidedAt)), maxPadding)
	}
	demand := timeline.Demand{
		Load: getLoad(spec), MinPower: spec.MinPower, Work: max(1, work+spec.Power*min(max(0, slack/2), padding)),
		Start: max(now, spec.EarliestStart), LatestStart: Never, End: spec.Deadline, MinRun: computeMinRun(spec), IsContinuous: spec.ForbidSuspension,
	}
	if spec.ForbidSuspension {
		demand.LatestStart = demand.Start
	}
	return demand
}

// newCellDemand returns the demand of the task's remaining work on cell.
func (p *Planner) newCellDemand(now int64, task *ledgerpb.Task, cell *cellEntry) timeline.Demand {
	if ledger.IsStarted(task) && task.Cell == cell.name {
		demand := p.newContinuationDemand(now, task)
		demand.Headroom = computeHeadroom(now, &demand, cell, false)
		return demand
	}
	demand := p.newDemand(now, task, computeNewInstanceWork(now, task))
	p.adaptDemand(now, task, &demand, cell)
	return demand
}

// adaptDemand adds to the demand of a new instance what it needs on cell in particular.
func (p *Planner) adaptDemand(now int64, task *ledgerpb.Task, demand *timeline.Demand, cell *cellEntry) {
	if ledger.NeedsObject(task.Spec) {
		stagingTime := p.custodian.estimateStagingTime(task, cell.Cell)
		demand.Work += task.Spec.Power * min(stagingTime, max(0, task.Spec.Deadline-now))
		demand.End -= p.computeMoveAllowance(task, cell)
	}
	demand.Footprint = p.computeFootprint(task, cell)
	if ledger.IsStarted(task) {
		// A move occupies its target from its beginning.
		demand.OccupiedFrom = now
	}
	if now < cell.cut.headroomExpiry {
		demand.Headroom = computeHeadroom(now, demand, cell, p.fleet.isLarge(task.Spec))
	}
	if cell.ObjectCount() > 0 && 2*task.Spec.Heat < cell.Record.Telemetry.GetHeatLimit() {
		demand.Headroom.Heat += cell.Record.Telemetry.GetTransferHeat() / transferHeadroomDivisor
	}
}

// computeHeadroom returns the load that a profile for demand leaves free for the rest of a ramp, up to its own end.
func computeHeadroom(now int64, demand *timeline.Demand, cell *cellEntry, isLargeInstance bool) timeline.Load {
	lookahead, runTime := int64(rampLookahead), demand.Work/demand.Load.Power
	if isLargeInstance {
		lookahead = largeRampLookahead
	} else if demand.End-now-runTime > yieldingSlackFactor*runTime {
		lookahead = minRampLookahead
	}
	return cell.cut.predictFall(now, min(lookahead, demand.Start-now+runTime+minRampInterval))
}

// computeMoveAllowance returns the slack that the first profile of a task with
// state must leave. A large task survives a cut only by moving, so while others
// wait it starts only with time for that.
func (p *Planner) computeMoveAllowance(task *ledgerpb.Task, cell *cellEntry) int64 {
	spec := task.Spec
	if task.StartedAt != 0 || spec.Priority == umbrav1.Priority_PRIORITY_CRITICAL || p.isBacklogShort() || !p.fleet.isLarge(spec) {
		return 0
	}
	return min(moveAllowanceFactor*p.custodian.estimateTransferTime(cell.name, spec.StateBytes), computeInitialSlack(task)/2)
}

// checkHost returns why cell cannot have an instance of the task, whatever is free there.
func (p *Planner) checkHost(task *ledgerpb.Task, cell *cellEntry) (cause, bool) {
	isEligible := cell.isSchedulable && (task.Spec.Exec == nil || cell.Record.Agent.GetExecUnavailable() == "") &&
		!p.isAvoided(task, cell) && p.custodian.canRestore(task, cell.Cell)
	return cause{reason: umbrav1.ReasonCode_REASON_CODE_NO_ELIGIBLE_CELL}, !isEligible
}

// appendGrants appends the parts of segments from now on to profile.
func appendGrants(profile []timeline.Grant, segments []*ledgerpb.Segment, now int64) []timeline.Grant {
	for _, segment := range segments {
		if segment.End > now {
			profile = append(profile, timeline.Grant{
				Start: max(now, segment.Start), End: segment.End, Load: timeline.Load{Power: segment.Power, Heat: segment.Heat},
			})
		}
	}
	return profile
}

// toSegments converts a profile to its stored form.
func toSegments(profile []timeline.Grant) []*ledgerpb.Segment {
	var segments []*ledgerpb.Segment
	var storage []ledgerpb.Segment
	if len(profile) == 1 {
		// The usual profile takes one allocation, and one cache miss to read.
		block := new(struct {
			segments [1]*ledgerpb.Segment
			storage  [1]ledgerpb.Segment
		})
		segments, storage = block.segments[:], block.storage[:]
	} else if len(profile) > 1 {
		segments, storage = make([]*ledgerpb.Segment, len(profile)), make([]ledgerpb.Segment, len(profile))
	}
	for index, grant := range profile {
		segment := &storage[index]
		segment.Start, segment.End, segment.Power, segment.Heat = grant.Start, grant.End, grant.Load.Power, grant.Load.Heat
		segments[index] = segment
	}
	return segments
}

func getEnd(profile []timeline.Grant) int64 { return profile[len(profile)-1].End }

// getReservationEnd returns the end of the task's reservation, or 0 if it has none.
func getReservationEnd(task *ledgerpb.Task) int64 {
	if len(task.Reservation) == 0 {
		return 0
	}
	return task.Reservation[len(task.Reservation)-1].End
}
