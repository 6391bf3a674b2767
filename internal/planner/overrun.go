package planner

import (
	"slices"

	"github.com/tidwall/btree"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// Times, in milliseconds.
const (
	// minExtension is the least run time that a job asks for when it has done its
	// work without exiting. A job that has run longer asks for half of its run time.
	minExtension = 5_000
	// minQuotaExtension is the least run time to which an energy quota shortens an extension.
	minQuotaExtension = 100
	// overrunMoveDelay is how long an overrunning job waits on its cell before it looks for another.
	overrunMoveDelay = 5_000
)

// computeExtension returns the run time that a job asks for after runTime, which its deadline may leave at 0 or less.
func computeExtension(now int64, spec *ledgerpb.Spec, runTime int64) int64 {
	return min(max(minExtension, runTime/2), spec.Deadline-now-lifecycle.ProfilePadding)
}

// extendWork grants task, a new record that has done all its work without
// exiting, more. It reports whether max_duration and the deadline allow any.
func extendWork(now int64, task *ledgerpb.Task) bool {
	spec := task.Spec
	runTime := task.WorkDone / spec.Power
	limit := spec.MaxDuration + ledger.OverrunGrace - runTime
	if ledger.IsOverrunning(task) {
		limit = lifecycle.MinOverrunStep
	}
	extension := min(computeExtension(now, spec, runTime), limit)
	if extension <= 0 {
		return false
	}
	if ledger.IsOverrunning(task) && getStopReserve(spec) > 0 {
		// Work beyond the reservation makes the planner either renew the stop reserve or send the signal.
		extension = min(extension+max(0, lifecycle.GetReservationEnd(task)-task.WorkTime), spec.Deadline-now-lifecycle.ProfilePadding)
	}
	task.ExtraWork = spec.Power * (runTime + extension - spec.Duration)
	return true
}

// mayExtendReservation reports whether a started task may get more of its cell's load. Unless it was deferred, a job runs
// on during its move to another cell, and during a save for quota or for an evacuation that needs its stop signal.
func mayExtendReservation(task *ledgerpb.Task) bool {
	isEvacuating := task.Move.GetReason() == umbrav1.ReasonCode_REASON_CODE_CELL_EVACUATED
	needsPower := task.Move.GetTarget() != "" || (isSavingForQuota(task) || isEvacuating) && task.Spec.StopGracePeriod > 0
	return task.Move == nil || needsPower && ledger.IsAccepting(task.Decision.Outcome)
}

// limitExtension shortens the extension after runTime of task, a new record, to its tenant's free energy quota.
// If that is less than minQuotaExtension, it returns false and leaves an extension for which the task must wait.
func (p *Planner) limitExtension(task *ledgerpb.Task, runTime int64) bool {
	owner, spec := p.getTenant(task.Tenant), task.Spec
	limit := owner.quota.Total[ledger.QuotaWork]
	if limit == ledger.UnlimitedQuota {
		return true
	}
	// Within the total, the job may reuse what it holds, also beyond the share.
	freeWork := max(owner.quota.GetFree(getQuotaPriority(task))[ledger.QuotaWork], min(0, limit-owner.quota.GetHeld()[ledger.QuotaWork]))
	freeWork += ledger.GetReservedQuota(p.state.Task(task.Id))[ledger.QuotaWork]
	extension, maxTime := ledger.ComputeTotalWork(task)/spec.Power-runTime, 1000*max(0, freeWork)/spec.Power
	minTime := min(extension, minQuotaExtension, max(1, 1000*limit/spec.Power))
	if maxTime < extension {
		task.ExtraWork = spec.Power * (runTime + max(minTime, maxTime) - spec.Duration)
	}
	return maxTime >= minTime
}

// trimExtension drops the unused extension of task, a new record of a job that yielded
// its quota, if the job is stopped and would otherwise exceed the energy quota by itself.
func (p *Planner) trimExtension(task *ledgerpb.Task) {
	if _, isExceeded := p.checkQuotaSize(task); isExceeded && !ledger.IsStarted(task) {
		task.ExtraWork = min(task.ExtraWork, max(0, task.WorkDone+task.Spec.Power*(minQuotaExtension-task.Spec.Duration)))
	}
}

// suspendForQuota commits task, a new record whose extension exceeds the free energy quota, and takes its quota.
// It changes nothing while the job moves, or may still exit in the padding of its profile.
func (p *Planner) suspendForQuota(now int64, task *ledgerpb.Task) *ledgerpb.Result {
	if task.Move != nil || task.WorkTime < lifecycle.GetReservationEnd(task) {
		return commit.EmptyResult
	}
	if spec := task.Spec; spec.ForbidSuspension && spec.StopGracePeriod > 0 && !ledger.IsOverrunning(task) {
		// The job needs power to handle its stop signal.
		extraWork := task.ExtraWork
		task.ExtraWork = max(extraWork, min(extraWork+spec.Power*spec.StopGracePeriod, spec.Power*(spec.MaxDuration-spec.Duration)))
		if _, isContinued := p.continueTask(now, task, preemptNone); !isContinued {
			task.ExtraWork = extraWork
		}
	}
	result := p.committer.CommitResult(p.committer.NewTransaction(now, task), commit.EmptyResult)
	if holder := p.state.Task(task.Id); holdsReservation(holder) {
		p.takeQuota(now, []*ledgerpb.Task{holder}, Never, lifecycle.NewCause(umbrav1.ReasonCode_REASON_CODE_QUOTA_EXCEEDED, umbrav1.Resource_RESOURCE_ENERGY, 1000*ledger.GetQuotaDemand(holder)[ledger.QuotaWork], 0))
	}
	return result
}

// computeRunTime returns the milliseconds at full power that a started task has used of its work by now.
func computeRunTime(now int64, task *ledgerpb.Task) int64 {
	return (ledger.ComputeTotalWork(task) - lifecycle.ComputeRemainingWork(now, task)) / task.Spec.Power
}

// extendOverrun gives task, a new record of an overrunning job, the longest of several
// extensions that the free load of its cell allows from now on. It reports whether any fits.
func (p *Planner) extendOverrun(now int64, task *ledgerpb.Task) bool {
	if p.findEvictionTime(now, task) != Never {
		return false
	}
	spec, cell, extraWork := task.Spec, p.fleet.cells.Get(task.Cell), task.ExtraWork
	runTime := computeRunTime(now, task)
	maxExtension := computeExtension(now, spec, runTime)
	if booking, _ := p.findOverrunEvictor(now, task); booking != nil && task.Move == nil {
		// Only the progress report at the end of an extension schedules the eviction, and must precede the save time.
		maxExtension = min(maxExtension, lifecycle.MinOverrunStep)
	}
	for extension := maxExtension; extension > 0; extension = max(extension/2, lifecycle.MinOverrunStep) {
		task.ExtraWork = spec.Power * (runTime + extension - spec.Duration)
		if !p.limitExtension(task, runTime) {
			break
		}
		demand := p.newCellDemand(now, task, cell)
		demand.LatestStart, demand.IsContinuous = demand.Start, true
		p.trimPadding(now, task, &demand)
		demand.Work += spec.Power * max(0, min(getStopReserve(spec), spec.Deadline-now-timeline.DivideUp(demand.Work, spec.Power)))
		if profile, found := p.fitDemand(now, task, cell, &demand); found {
			lifecycle.ReplaceProfile(now, task, profile)
			lifecycle.DecideTask(now, task, lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_RESERVATION_EXTENDED})
			return true
		}
		if extension <= lifecycle.MinOverrunStep {
			break
		}
	}
	task.ExtraWork = extraWork
	lifecycle.TrimOverrun(task, ledger.EstimateWorkDone(task, Never))
	return false
}

// trimPadding leaves the usual padding in the demand of a task whose last extension has ended as planned.
func (p *Planner) trimPadding(now int64, task *ledgerpb.Task, demand *timeline.Demand) {
	demand.Work = min(demand.Work, computeContinuationWork(now, task)+task.Spec.Power*(lifecycle.ProfilePadding+p.margins.getExtraPadding(task.Spec)))
}

// mustAwaitFill reports whether an overrunning job lets its reservation end, so
// that the waiters of its cell are offered the load first, and those of its tenant the quota. See resumeOverruns.
// A moving job does not: its target holds the quota, and nothing would resume it.
func (p *Planner) mustAwaitFill(task *ledgerpb.Task) bool {
	cell := p.fleet.cells.Get(task.Cell)
	mayStartWaiter := cell.isSchedulable && !cell.isCordoned && p.fleet.all.queues.count+cell.platform.queues.count > 0
	return (mayStartWaiter || p.mustOfferQuota(task)) && !task.Spec.ForbidSuspension && task.Move == nil
}

// mustOfferQuota reports whether tasks wait for the quota of an overrunning job, and have not yet been offered its part.
func (p *Planner) mustOfferQuota(task *ledgerpb.Task) bool {
	owner := p.getTenant(task.Tenant)
	if holdsReservation(task) {
		// A ceiling below the held power means that a task of another shard waits.
		isWithheld := p.state.Policy().ShardCount > 1 && owner.quota.IsLimited() && owner.quota.GetFree(overrunPriority)[ledger.QuotaPower] < 0
		return owner.hasQuotaWaiters() || isWithheld
	}
	// A promoted waiter has yet to search for a cell.
	promotedCounts := owner.promotedCounts
	if w := p.backlog.waiters[task.Id]; w != nil && w.promotedPriority != 0 {
		clear(promotedCounts[:w.promotedPriority+1])
	}
	return owner.hasQuotaWaiters() && owner.isUnderShare || slices.Max(promotedCounts[:]) > 0
}

// resumeOverruns gives the load that a fill of the cell has left to its overrunning jobs whose reservations are over, or have a gap of at least minSpeedup from now on.
func (p *Planner) resumeOverruns(now int64, cell *cellEntry) {
	var ids []uint64
	for _, entry := range cell.slowed {
		if entry.isOverrunning {
			ids = append(ids, entry.id)
		}
	}
	for _, id := range ids {
		if old := p.state.Task(id); old.Move == nil && ledger.SumWork(old.Reservation, now, now+minSpeedup) == 0 && !p.mustOfferQuota(old) {
			p.resumeOverrun(now, old)
		}
	}
}

// resumeOverrun commits a reservation for old, an overrunning job, if its quota and its cell's free load allow one.
func (p *Planner) resumeOverrun(now int64, old *ledgerpb.Task) {
	task := lifecycle.CopyTask(old)
	_, isBlocked := p.checkQuota(old, p.getTenant(old.Tenant))
	if !isBlocked && (p.extendOverrun(now, task) || p.continueUntilEviction(now, task)) {
		_ = p.committer.CommitTasks(now, task)
	}
}

// countOverrun adds task, which may be nil, to overrunCounts, multiplied by sign.
func (p *Planner) countOverrun(task *ledgerpb.Task, sign int) {
	if !ledger.IsStarted(task) || !ledger.IsOverrunning(task) || len(task.Reservation) == 0 {
		return
	}
	addToCellTotal(&p.overrunCounts, task.Cell, sign)
}

// addToCellTotal adds delta to the named cell's entry of totals, which has no entries of 0.
func addToCellTotal[T int | int64](totals *btree.Map[string, T], cellName string, delta T) {
	if total, _ := totals.Get(cellName); total+delta == 0 {
		totals.Delete(cellName)
	} else {
		totals.Set(cellName, total+delta)
	}
}

// reclaimOverruns returns a plan that starts the task by latestStart on another cell
// than its own, in the load that is free or that overrunning jobs hold, or nil.
func (p *Planner) reclaimOverruns(now int64, task *ledgerpb.Task, latestStart int64) *cellPlan {
	cellCount, remainingAttempts := p.overrunCounts.Len(), preemptionProbeCount
	for offset := 0; offset < min(cellCount, maxPreemptionCost) && remainingAttempts > 0; offset++ {
		// Each attempt begins at another cell.
		name, _, _ := p.overrunCounts.GetAt(int((task.Id + uint64(now) + uint64(offset)) % uint64(cellCount)))
		cell := p.fleet.cells.Get(name)
		if name == task.Cell || len(task.Spec.Platforms) > 0 && !slices.Contains(task.Spec.Platforms, cell.Record.Platform) {
			continue
		}
		remainingAttempts--
		if _, isBlocked := p.checkHost(task, cell); isBlocked {
			continue
		}
		plan := p.newCellPlan(now, cell)
		plan.evictsOverruns = latestStart == Never
		if plan.planPreemption(task, now, p.classifyTask(task, p.getTenant(task.Tenant)), preemptNone) && plan.incoming[0].Start <= max(latestStart, plan.graceEnd) {
			return plan
		}
	}
	return nil
}

// FindOverrunPlacement returns a placement in the load of overrunning jobs, and their next revisions. See nominateMove.
func (p *Planner) FindOverrunPlacement(now int64, task *ledgerpb.Task) (lifecycle.Placement, []*ledgerpb.Task, bool) {
	if _, isBlocked := p.checkQuota(task, p.getTenant(task.Tenant)); isBlocked {
		return lifecycle.Placement{}, nil, false
	}
	plan := p.reclaimOverruns(now, task, Never)
	if plan == nil {
		return lifecycle.Placement{}, nil, false
	}
	target, displaced := plan.nominateMove(task)
	return target, displaced, true
}
