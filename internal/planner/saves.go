package planner

import (
	"cmp"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// EstimateSaveTransfer implements preemption.Link.
func (p *Planner) EstimateSaveTransfer(task *ledgerpb.Task, byteCount int64) int64 {
	now := p.state.Time()
	return p.replicas.PlanTransfer(now, task, byteCount, now).End - now
}

func (p *Planner) estimateSaveTime(task *ledgerpb.Task) int64 {
	return preemption.ComputeSaveTime(p, task, ledger.EstimateStateBytes(task))
}

// listVictims returns the instances that lose their profile if task gets profile on cell, and displaced replace their tasks.
func (p *Planner) listVictims(now int64, task *ledgerpb.Task, cell *ledger.Cell, profile []timeline.Grant, displaced []*ledgerpb.Task) (victims []preemption.Victim) {
	for _, revision := range displaced {
		if old := p.state.Task(revision.Id); ledger.IsStarted(old) && revision.Eviction != old.Eviction {
			victim := preemption.Victim{Task: old, ReleaseAt: lifecycle.GetReservationEnd(revision), IsFenced: old.Spec.ForbidSuspension || revision.Eviction.GetTakesFootprint()}
			if ledger.HasScheduledEviction(revision) {
				victim.ReleaseAt = profile[0].Start
			}
			victims = append(victims, victim)
		}
	}
	owner := p.getTenant(task.Tenant)
	if !cell.HasLeases() && owner.leasedPower == 0 {
		return victims
	}
	placed := lifecycle.CopyTask(task)
	switch segments := lifecycle.ToSegments(profile); {
	case !ledger.IsStarted(task) && lifecycle.IsImmediate(now, profile[0].Start):
		// An instance needs its footprint at once, also from a job that has outlasted its reservation.
		placed.Status, placed.Phase, placed.WorkTime = ledgerpb.Status_STATUS_STARTED, ledger.PhaseActive, now
		placed.Cell, placed.Reservation, placed.StorageCells, placed.Eviction = cell.Name, segments, nil, nil
	case !ledger.IsStarted(task):
		placed.Cell, placed.Reservation, placed.StorageCells, placed.Eviction = cell.Name, segments, []string{cell.Name}, nil
	case task.Cell == cell.Name:
		lifecycle.ReplaceProfile(now, placed, profile)
	default:
		placed.Move = &ledgerpb.Move{Target: cell.Name, Reservation: segments}
	}
	transaction := &ledgerpb.Transaction{Time: now, Tasks: append(slices.Clip(displaced), placed)}
	for lessee, expiresAt := range p.listQuotaExpiries(transaction, owner) {
		if lessee.Spec.ForbidSuspension || ledger.SavesOnStopSignal(lessee) {
			victim := preemption.Victim{Task: lessee, ReleaseAt: expiresAt, IsFenced: lessee.Spec.ForbidSuspension}
			gapStart, gapEnd, hasGap := p.state.GetNextGap(p.state.Cell(lessee.Cell).Record.Platform, now)
			if hasGap && gapEnd != Never && gapStart < now+p.estimateSaveTime(lessee) {
				victim.ContactAt = gapEnd + gapReportDelay
			}
			victims = append(victims, victim)
		}
	}
	if cell.HasLeases() {
		victims = append(victims, p.reconciler.ListLeaseVictims(cell, transaction)...)
	}
	return victims
}

// delayPlanForSaves returns plan, which has added task, or one on the same cell in which task waits for the saves of its victims.
// It returns nil if a pending task that is not critical fits only without any wait, and has the slack to try again after those saves.
func (p *Planner) delayPlanForSaves(now int64, plan *preemption.Plan, task *ledgerpb.Task, level preemption.Level) *preemption.Plan {
	cell, rank := p.fleet.cells.Get(plan.Cell.Name), plan.Rank
	var displaced []*ledgerpb.Task
	if plan.DroppedWork > 0 || cell.HasLeases() {
		displaced = plan.ListRevisions()
	}
	victims := slices.DeleteFunc(p.listVictims(now, task, cell.Cell, plan.Incoming, displaced), func(victim preemption.Victim) bool {
		return p.takesQuotaOfSuspendedJob(now, task, victim.Task)
	})
	saveEnd := preemption.FindSaveEnd(p, now, task, victims)
	preemption.DelayForSaves(now, task, saveEnd, func(start int64) bool {
		delayed := p.newCellPlan(now, cell)
		delayed.MayAwaitSlot = true
		if isUninterruptibleOn(task, cell) {
			delayed.KeptGrants = preemption.ListVictimGrants(now, victims, start)
			start = now
		}
		isFound := delayed.AddTask(task, start, rank, level)
		if isFound {
			plan = delayed
			p.scratch.retainLastPlan()
		}
		return isFound
	})
	isNewInstance := !ledger.IsStarted(task) && lifecycle.IsImmediate(now, plan.Incoming[0].Start)
	if saveEnd != 0 && isNewInstance && rank != ledger.RankCritical && now+preemption.ComputeMaxDelay(now, task) >= saveEnd {
		return nil
	}
	return plan
}

// isUninterruptibleOn reports whether the task's job runs on cell and may not be suspended. It can wait for a save only at a lower power.
func isUninterruptibleOn(task *ledgerpb.Task, cell *cellEntry) bool {
	return task.Spec.ForbidSuspension && ledger.IsStarted(task) && task.Cell == cell.name
}

// discardsLeasedWork reports whether profile, a fit for task on cell, cuts the save of a lease short, or fences one that lacks the power for its stop signal. No mere gain in time is worth that.
func (p *Planner) discardsLeasedWork(now int64, task *ledgerpb.Task, cell *cellEntry, profile []timeline.Grant) bool {
	if p.revocableCount == 0 {
		return false
	}
	victims := p.listVictims(now, task, cell.Cell, profile, nil)
	return slices.ContainsFunc(victims, func(victim preemption.Victim) bool {
		return victim.IsFenced && ledger.SavesOnStopSignal(victim.Task) && preemption.FindSaveStart(now, victim.Task) == Never
	}) || preemption.FindSaveEnd(p, now, task, victims) != 0
}

// fitAfterSaves is fitProfile, followed by delayProfileForSaves.
func (p *Planner) fitAfterSaves(now int64, task *ledgerpb.Task, cell *cellEntry, demand timeline.Demand) ([]timeline.Grant, bool) {
	profile, found := p.fitProfile(now, task, cell, &demand)
	if !found {
		return nil, false
	}
	return p.delayProfileForSaves(now, task, cell, demand, profile)
}

// delayProfileForSaves returns profile, a fit of demand on cell, or a later one that gives the leases that it ends their save time.
// It returns false if the task fits only by shortening a save that has begun or is about to, or without any wait, and has the slack to try again after that save.
func (p *Planner) delayProfileForSaves(now int64, task *ledgerpb.Task, cell *cellEntry, demand timeline.Demand, profile []timeline.Grant) ([]timeline.Grant, bool) {
	if p.revocableCount == 0 {
		return profile, true
	}
	victims := p.listVictims(now, task, cell.Cell, profile, nil)
	saveEnd := preemption.FindSaveEnd(p, now, task, victims)
	if saveEnd == 0 {
		return profile, true
	}
	profile = slices.Clone(profile)
	preemption.DelayForSaves(now, task, saveEnd, func(start int64) bool {
		var delayed []timeline.Grant
		var isFound bool
		if isUninterruptibleOn(task, cell) {
			budget := p.getBudget(now, task, cell).Clone()
			budget.AddProfile(preemption.ListVictimGrants(now, victims, start))
			delayed, isFound = p.fitAroundDrains(cell, &budget, &demand, nil)
		} else {
			demand.Start, demand.LatestStart = max(start, profile[0].Start), task.Spec.Deadline-lifecycle.RejectionMargin
			delayed, isFound = p.fitProfile(now, task, cell, &demand)
		}
		if isFound {
			profile = slices.Clone(delayed)
		}
		return isFound
	})
	if isUninterruptibleOn(task, cell) {
		return profile, true
	}
	dueSaveEnd := preemption.FindSaveEnd(p, now, task, slices.DeleteFunc(victims, func(victim preemption.Victim) bool { return !hasSignalDue(saveEnd, victim.Task) }))
	if lifecycle.IsImmediate(now, profile[0].Start) {
		dueSaveEnd = saveEnd // Unlike a window, an instance cannot be postponed for the save later.
	}
	return profile, profile[0].Start >= dueSaveEnd || now+preemption.ComputeMaxDelay(now, task) < dueSaveEnd
}

// hasSignalDue reports whether the instance of task, which may be nil, is saving, or begins to by time.
func hasSignalDue(time int64, task *ledgerpb.Task) bool {
	signalAt := task.GetEviction().GetSignalAt()
	return task.GetMove() != nil || signalAt != 0 && signalAt <= time
}

// takesQuotaOfSuspendedJob reports whether job is suspended, saves only on its stop signal, and lacks the power quota to resume beside a reservation of task.
func (p *Planner) takesQuotaOfSuspendedJob(now int64, task, job *ledgerpb.Task) bool {
	return job.Tenant == task.Tenant && job.Phase == ledger.PhaseActive && job.Lease == nil && ledger.SavesOnStopSignal(job) && preemption.FindSaveStart(now, job) == Never &&
		job.Spec.Power+task.Spec.Power > p.getTenant(task.Tenant).getPowerLimit(umbrav1.Priority_PRIORITY_CRITICAL)
}

// MustSaveBeforeMove reports whether a started task saves its state and waits as a pending one, instead of moving to target.
// A move occupies its target from its beginning, so it leaves an evicted job no save time. A window does, if the task has the slack.
func (p *Planner) MustSaveBeforeMove(now int64, task *ledgerpb.Task, target lifecycle.Placement, displaced []*ledgerpb.Task) bool {
	profile := lifecycle.AppendGrants(nil, target.Profile, now)
	victims := slices.DeleteFunc(p.listVictims(now, task, target.Cell, profile, displaced), func(victim preemption.Victim) bool { return !victim.IsFenced || victim.ReleaseAt > now })
	if preemption.FindSaveEnd(p, now, task, victims) == 0 {
		return false
	}
	// The profile may already wait for those saves, and a part of their time is better than none.
	delay := max(0, now+p.estimateSaveTime(task)+minRetryDelay+preemption.ReservedSlack-profile[0].Start)
	for _, grant := range profile {
		for _, step := range target.Cell.Timeline.Steps(grant.Start + delay) {
			if step.Start < grant.End+delay && !grant.Load.FitsIn(step.Limit) {
				return false
			}
		}
	}
	return getEnd(profile)+delay < task.Spec.Deadline || preemption.ComputeMaxDelay(now, task) >= p.estimateSaveTime(task)+preemption.ReservedSlack
}

// startSave begins a move without a target that saves the job of old before it yields to claim, and reports whether it has.
func (p *Planner) startSave(now int64, old *ledgerpb.Task, claim preemption.Claim) bool {
	evicted := ledger.CopyMessage(old)
	preemption.RecordClaim(now, evicted, claim)
	return p.migrations.StartMove(now, evicted, lifecycle.Placement{}, claim.Report.Reason)
}

// followEviction handles a started task that no cell can cover. At Eviction.SignalAt, a move without a
// target saves its state, so that it can continue on any cell. It reports whether it has replaced the record.
func (p *Planner) followEviction(now int64, task *ledgerpb.Task) bool {
	signalAt := cmp.Or(task.Eviction.GetSignalAt(), Never)
	isAwaited := ledger.HasScheduledEviction(task) && len(getProfileUntilRelease(now, task)) == 0 && p.isAwaitedToSave(now, task)
	if isAwaited {
		signalAt = now
	}
	retry := max(signalAt, p.migrations.GetRetryTime(task.Id))
	if retry <= now {
		if (isAwaited || preemption.CanSave(now, task)) && p.migrations.StartMove(now, task, lifecycle.Placement{}, task.Eviction.Reason) {
			return true
		}
		retry = now + minRetryDelay
	}
	if end := lifecycle.GetReservationEnd(task); end > now && (task.Spec.Exec != nil || task.Eviction != nil || task.Spec.ForbidSuspension) {
		retry = min(retry, end)
	}
	if w := p.backlog.waiters[task.Id]; retry < w.retry.getKey() {
		p.setRetry(w, retry)
	}
	return false
}

// continueUntilEviction gives task, a new record of a started task that cannot finish before its scheduled eviction,
// one uninterrupted run that ends by that eviction. It does so, and returns true, only if that extends the reservation.
func (p *Planner) continueUntilEviction(now int64, task *ledgerpb.Task) bool {
	releaseAt, cell := preemption.GetReleaseTime(task), p.fleet.cells.Get(task.Cell)
	if releaseAt == Never {
		return false
	}
	present, presentEnd := getProfileUntilRelease(now, task), now
	if len(present) > 0 {
		presentEnd = getEnd(present)
	}
	if releaseAt >= task.Spec.Deadline || lifecycle.IsImmediate(presentEnd, releaseAt) || task.Move != nil {
		return false
	}
	if _, isBlocked := p.checkQuota(task, p.getTenant(task.Tenant)); isBlocked {
		return false
	}
	demand := p.newCellDemand(now, task, cell)
	demand.End, demand.Work = task.Spec.Deadline, min(demand.Work, computeWork(task.Spec, releaseAt-now))
	if p.isAwaitedToSave(now, task) {
		if presentEnd >= now+task.Spec.StopGracePeriod {
			return false
		}
		demand.Work = min(demand.Work, computeWork(task.Spec, task.Spec.StopGracePeriod+lifecycle.ProfilePadding))
	}
	profile, found := p.fitAfterSaves(now, task, cell, demand)
	if !found || profile[0].Start >= releaseAt || len(present) > 0 && profile[0].Start > present[0].Start {
		return false
	}
	// The stop signal precedes the end of the reservation, so that must be its first suspension.
	runEnd := profile[0].Start
	for _, grant := range profile {
		if grant.Start == runEnd {
			runEnd = grant.End
		}
	}
	if runEnd <= presentEnd {
		return false
	}
	lifecycle.ReplaceProfile(now, task, preemption.TruncateProfile(profile, min(runEnd, releaseAt)))
	lifecycle.DecideTask(now, task, preemption.GetClaim(task).Report)
	return true
}

// getProfileUntilRelease returns the part of the task's reservation that its scheduled eviction leaves it from now on. An earlier window can advance that eviction.
func getProfileUntilRelease(now int64, task *ledgerpb.Task) []timeline.Grant {
	return preemption.TruncateProfile(lifecycle.AppendGrants(nil, ledger.GetProfile(task), now), preemption.GetReleaseTime(task))
}

// isAwaitedToSave reports whether the beneficiary of the task's scheduled eviction may be waiting only for its job to handle
// its stop signal. The job then uses any power only for that, and its handoff lets the window begin early.
func (p *Planner) isAwaitedToSave(now int64, task *ledgerpb.Task) bool {
	beneficiary := p.state.Task(task.Eviction.BeneficiaryId)
	return ledger.SavesOnStopSignal(task) && beneficiary != nil && beneficiary.Spec.EarliestStart <= now &&
		task.Eviction.ReleaseAt <= now+preemption.MinPowerWait+p.estimateSaveTime(task)
}

// ReserveGracePeriod is preemption.ReserveGracePeriod for task, a new record, if that keeps work of its job and its tenant's quota allows it.
func (p *Planner) ReserveGracePeriod(now int64, task *ledgerpb.Task, newRecords []*ledgerpb.Task) []*ledgerpb.Task {
	if !ledger.SavesOnStopSignal(task) || task.Phase != ledger.PhaseActive && task.Move == nil || ledger.IsInterrupted(now, task, task) {
		return nil
	}
	if lifecycle.GetGracePeriod(now, task) == 0 {
		// A task that waits for the same quota may be waiting for this save.
		owner := p.getTenant(task.Tenant)
		if _, isExceeded := owner.quota.FindExcess(task, umbrav1.Priority_PRIORITY_CRITICAL, owner.getLeasedQuota()); isExceeded && !ledger.HoldsQuota(task) || !preemption.HasUnsavedWork(now, task) {
			return nil
		}
	}
	cell := p.state.Cell(task.Cell)
	return preemption.ReserveGracePeriod(p.state, p.NewHost(cell), now, cell, task, newRecords)
}
