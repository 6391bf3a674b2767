package planner

import (
	"cmp"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
)

// The plan counts the load of every running job as taken, and no estimate tells how many rounds the stages of a pipeline need.
// So a task that the plan has no start for, and a stage, take the load of jobs with far more slack at once, as if it were free.
// They reserve no later window that way, which would take the near future from more urgent tasks. See journal/bug-urgent-task-waits-behind-slack.md.

// isPipelineStage reports whether a consumer waits for the task, or the task continues a pipeline.
func isPipelineStage(task *ledgerpb.Task) bool {
	return task.NeededBy != 0 || ledger.ContinuesPipeline(task)
}

// mayStartOnSlack reports whether task, which is pending, may postpone jobs at preemption.LevelSlack. A busy planner
// allows that only for an urgent task that may have no other search for victims. A critical task has its own.
func (p *Planner) mayStartOnSlack(now int64, task *ledgerpb.Task, rank ledgerpb.Rank, isSelected bool) bool {
	if rank == ledger.RankCritical || task.StartedAt != 0 || task.Spec.EarliestStart > now || ledger.IsAbandoned(task) {
		return false
	}
	if p.costRate.isIdle() && (!isSelected || isPipelineStage(task)) {
		return true
	}
	return (!isSelected || rank < ledger.RankExcess) && !p.isBacklogShort() && now >= p.computeReservationTime(task, getTier(rank))
}

// planSlackStart returns a plan that starts task now at preemption.LevelSlack, or nil. start is its estimate.
// A task without one overtakes no selected waiter until it is urgent: a visit of the cell then serves them in order.
func (p *Planner) planSlackStart(now int64, task *ledgerpb.Task, rank ledgerpb.Rank, start estimate) *preemption.Plan {
	if !p.mayStartOnSlack(now, task, rank, start.isSelected()) {
		return nil
	}
	plan := p.findPreemptionPlan(now, task, now, rank, preemption.LevelSlack)
	if plan != nil && !start.isSelected() && now < p.computeReservationTime(task, getTier(rank)) && p.fleet.hasSelectedWaitersBy(computeUrgencyRank(task)) {
		p.fleet.markChanged(p.fleet.cells.Get(plan.Cell.Name))
		return nil
	}
	return plan
}

// hasSelectedWaitersBy reports whether the plan has a waiter of any tier whose key in the queues is at most rank.
func (f *fleet) hasSelectedWaitersBy(rank int64) bool {
	for level := range f.all.plan.queues {
		if f.all.plan.queues[level].SumThrough(rank).Power > 0 {
			return true
		}
	}
	return false
}

// estimateBacklogTime returns how long the standard waiters need to start.
func (f *fleet) estimateBacklogTime(now int64) int64 {
	return max(0, min(f.all.getUrgency(now).horizon-now, maxPlanHorizon))
}

func (f *fleet) newSlackFilter(now int64, task *ledgerpb.Task) preemption.SlackFilter {
	return preemption.NewSlackFilter(now, task, f.estimateBacklogTime(now))
}

// hasSlackFor reports whether the cell probably has the power to run task now, once jobs have yielded at preemption.LevelSlack.
func (f *fleet) hasSlackFor(now int64, task *ledgerpb.Task, cell *cellEntry) bool {
	filter, watts, hasMatch := f.newSlackFilter(now, task), cell.Timeline.GetLimit(now).Power/1000, false
	for _, job := range cell.getObligations(now) {
		switch {
		case job.id == task.Id:
		case filter.Matches(job.end, job.dueAt):
			hasMatch = true
		case job.start <= now && now < job.end:
			watts -= job.work / (job.end - job.start)
		}
	}
	return hasMatch && watts >= task.Spec.MinPower/1000
}

// offerSlack gives the load of the cell's jobs with ample slack to its suspended stages, and then to waiters. A busy planner does not.
// That load returns to those jobs with each exit, so the next round of a wide pipeline needs this visit.
// Waiters with an estimated start take it only before one that needs it, or from slowed jobs, since those take the load that they count on.
// slowedSlack is the result of slowedTasks.findMaxSlack before this visit has resumed any.
func (p *Planner) offerSlack(now int64, cell *cellEntry, slowedSlack int64) {
	if !p.costRate.isIdle() || cell.isCordoned || cell.trend.IsInRamp(now) {
		return
	}
	var producerIDs []uint64
	for _, entry := range cell.slowed {
		if entry.isCovered && entry.isProducer {
			producerIDs = append(producerIDs, entry.id)
		}
	}
	for _, id := range producerIDs {
		p.resumeOnSlack(now, p.state.Task(id), cell)
	}
	// Only a recent search for victims justifies the cost of reading every task of the cell.
	maxSlack := max(slowedSlack, cell.obligations.findMaxSlack())
	if maxSlack == 0 {
		return
	}
	waiters, missCount := p.listSlackWaiters(now, cell, maxSlack), 0
	if slowedSlack == 0 && !slices.ContainsFunc(waiters, func(w *waiter) bool { return w.isStage || !w.isSelected }) {
		return
	}
	for _, w := range waiters {
		if p.backlog.waiters[w.id] != w || !p.startOnSlack(now, w, cell) {
			if missCount++; missCount == maxMissesPerFill {
				return
			}
		}
	}
}

// findMaxSlack returns the most slack of a job that may be postponed. x may be nil.
func (x *obligationIndex) findMaxSlack() (slack int64) {
	if x != nil {
		for _, job := range x.obligations {
			slack = max(slack, job.dueAt-job.end)
		}
	}
	return slack
}

// findMaxSlack returns the most slack of a covered task that is slowed now or later.
func (s slowedTasks) findMaxSlack() (slack int64) {
	for index := range s {
		if entry := &s[index]; entry.checkAt != Never {
			slack = max(slack, int64(entry.slackSeconds)*1000)
		}
	}
	return slack
}

// listSlackWaiters returns the first waiters of the cell's queues that may be due soon enough to postpone a job with maxSlack, in order of tier and rank.
func (p *Planner) listSlackWaiters(now int64, cell *cellEntry, maxSlack int64) (waiters []*waiter) {
	backlogTime := p.fleet.estimateBacklogTime(now)
	for _, queues := range p.listCellQueues(cell) {
		for w := range queues.listFirstWaiters(len(queues.rows)) {
			if !w.isStarted && preemption.ComputeMinSlack(max(0, w.rank-now)+w.work/w.power, backlogTime) <= maxSlack {
				waiters = append(waiters, w)
			}
		}
	}
	p.committer.AddCost(int64(1 + len(waiters)/4))
	slices.SortStableFunc(waiters, func(a, b *waiter) int { return cmp.Or(cmp.Compare(a.tier, b.tier), cmp.Compare(a.rank, b.rank)) })
	return waiters
}

// startOnSlack starts the waiter on the cell if jobs there can yield at preemption.LevelSlack, and reports whether it has.
func (p *Planner) startOnSlack(now int64, w *waiter, cell *cellEntry) bool {
	p.committer.AddCost(1)
	old := p.state.Task(w.id)
	if !p.fleet.hasSlackFor(now, old, cell) || !p.mayStartOnSlack(now, old, p.classifyTask(old, w.owner), false) {
		return false
	}
	if _, lacksLinks := p.replicas.CheckLinks(now, old, cell.Cell); lacksLinks {
		return false
	}
	plan := p.planWaiter(now, now, old, cell, preemption.LevelSlack)
	return plan != nil && (!ledger.HasAdvanceReservation(old) || getEnd(plan.Incoming) < lifecycle.GetReservationEnd(old) && plan.Incoming[0].Start <= old.Reservation[0].Start) &&
		p.commitWaiterPlan(now, old, plan)
}

// resumeOnSlack lets old, a started task that its profile covers, run now if it is suspended and jobs can yield at preemption.LevelSlack.
// A task that has postponed it has left it behind those jobs.
func (p *Planner) resumeOnSlack(now int64, old *ledgerpb.Task, cell *cellEntry) {
	p.committer.AddCost(1)
	if old == nil || old.Phase != ledger.PhaseActive || old.Spec.ForbidSuspension || cell.HasRevocableInstances() || !isInGap(now, old) || !p.fleet.hasSlackFor(now, old, cell) {
		return
	}
	plan := p.newCellPlan(now, cell)
	if !plan.AddTask(old, now, p.classifyTask(old, p.getTenant(old.Tenant)), preemption.LevelSlack) || getEnd(plan.Incoming) > lifecycle.GetReservationEnd(old)-minSpeedup {
		return
	}
	task, displaced := lifecycle.CopyTask(old), plan.ListRevisions()
	lifecycle.ReplaceProfile(now, task, plan.Incoming)
	lifecycle.DecideTask(now, task, p.findIncomingCause(now, plan, old))
	if !p.delaysDependency(now, old, displaced) {
		_ = p.committer.CommitTasks(now, append(displaced, task)...)
	}
}
