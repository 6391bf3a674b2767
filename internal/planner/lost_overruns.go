package planner

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// A stop that discards an overrun returns the job to its class. Two such jobs would stop each other
// in turn until their deadlines, so a job with Task.HasLostOverrun stops no other overrun.

// markLostOverruns sets HasLostOverrun in the tasks whose overruns the transaction discards, except through a failure of the job or its cell.
func (p *Planner) markLostOverruns(transaction *ledgerpb.Transaction) {
	for _, task := range transaction.Tasks {
		if task.Status != ledgerpb.Status_STATUS_PENDING || task.StartedAt == 0 || !task.Spec.GetMayOverrun() || ledger.IsOverrunning(task) {
			continue
		}
		if old := p.state.Task(task.Id); ledger.IsStarted(old) && ledger.IsOverrunning(old) &&
			task.FailedAttempts == old.FailedAttempts && proto.Equal(task.Restart, old.Restart) {
			task.HasLostOverrun = true
		}
	}
}

// nominateOtherCell proposes a placement outside excludedCell for which mayStopOverrun is false. The nomination has no cell if it finds none.
func (p *Planner) nominateOtherCell(now int64, task *ledgerpb.Task, excludedCell *cellEntry) nomination {
	excludedNames := []string{excludedCell.name}
	for range preemptionProbeCount {
		search := p.newSearch(now, task)
		search.isExcluded = func(cell *ledger.Cell) bool { return slices.Contains(excludedNames, cell.Name) }
		search.searchCells(p.listPreferredCells(task))
		if search.best == nil {
			break
		}
		if nominee := search.nominateBest(); !p.mayStopOverrun(now, task.Id, &nominee) {
			return nominee
		}
		excludedNames = append(excludedNames, search.best.name)
	}
	// A victim reclaims its load from the next overrun, so the job preempts only when it would otherwise expire.
	if !isLastWindow(task, now) {
		return nomination{}
	}
	return p.nominateOtherPreemption(now, task, excludedNames)
}

// nominateOtherPreemption is nominateOtherCell for load that other tasks hold outside excludedNames.
// It evicts nothing, since the last window is shorter than the run time that the job has already needed.
func (p *Planner) nominateOtherPreemption(now int64, task *ledgerpb.Task, excludedNames []string) nomination {
	rank := p.classifyTask(task, p.getTenant(task.Tenant))
	for range preemptionProbeCount {
		plan := p.findPreemptionPlan(now, task, now, rank, preemptByDelay, excludedNames...)
		if plan == nil {
			break
		}
		if nominee := plan.nominateIncoming(task); !p.mayStopOverrun(now, task.Id, &nominee) {
			return nominee
		}
		excludedNames = append(excludedNames, plan.cell.name)
	}
	return nomination{}
}

// mayStopOverrun reports whether nominee, a placement of task taskID, stops or evicts an overrunning job, or has a window that would stop a job once it overruns.
func (p *Planner) mayStopOverrun(now int64, taskID uint64, nominee *nomination) bool {
	isStopped := func(victim *ledgerpb.Task) bool {
		isSuspended := ledger.IsStarted(victim) && !victim.Spec.ForbidSuspension && !ledger.IsEvicted(victim) && !hasScheduledEviction(victim)
		return !isSuspended && ledger.IsOverrunning(p.state.Task(victim.Id))
	}
	if slices.ContainsFunc(nominee.victims, isStopped) {
		return true
	}
	start := nominee.profile[0].Start
	p.committer.AddCost(1 + int64(nominee.cell.TaskCount()/4))
	for task := range nominee.cell.Tasks() {
		if lifecycle.IsImmediate(now, start) && !mayRequestExtension(task) {
			continue
		}
		isDisplaced := slices.ContainsFunc(nominee.victims, func(victim *ledgerpb.Task) bool { return victim.Id == task.Id })
		if task.Spec.MayOverrun && task.Spec.ForbidSuspension && !isDisplaced && lifecycle.GetReservationEnd(task) <= start && task.Id != taskID {
			return true
		}
	}
	return false
}

// mayRequestExtension reports whether the task's job runs, and is neither stopping nor leaving its cell.
func mayRequestExtension(task *ledgerpb.Task) bool {
	return ledger.IsStarted(task) && holdsReservation(task) && !task.HasJobEnded && task.PendingStop == nil && task.Move == nil
}
