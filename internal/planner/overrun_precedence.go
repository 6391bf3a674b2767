package planner

import (
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// In a long backlog, a waiter takes any free load at once, so a job that needs more than it declared would never finish, and all of its work
// would be lost. There an overrun has precedence over new work of its priority, though never over a reservation that exists.
// An overrun that its tenant's history predicts precedes only that tenant's work.

// maxOverrunFactor times its duration is the run time at which that precedence ends. It bounds what a short declaration gains.
const maxOverrunFactor = 4

// countOverrun observes that task, which has started on the cell, is added or removed, as sign is 1 or -1.
func (c *cellEntry) countOverrun(task *ledgerpb.Task, sign int64) {
	switch {
	case !ledger.IsOverrunning(task) || ledger.HasJobExited(task) || ledger.IsBorrowing(task) || ledger.IsStopping(task):
	case sign > 0:
		c.overrunIDs.Add(task.Id)
	default:
		c.overrunIDs.Remove(task.Id)
	}
}

// listFavoredOverruns returns the overrunning instances of the cell that have precedence over new tasks of the given priority.
func (p *Planner) listFavoredOverruns(now int64, cell *cellEntry, priority umbrav1.Priority) (tasks []*ledgerpb.Task) {
	if !cell.HasLeases() || priority == umbrav1.Priority_PRIORITY_CRITICAL || p.isBacklogShort() {
		return nil
	}
	for _, id := range cell.overrunIDs {
		tasks = append(tasks, p.state.Task(id))
	}
	return slices.DeleteFunc(tasks, func(task *ledgerpb.Task) bool {
		return task.Spec.Priority < priority || ledger.EstimateWorkDone(task, now)/task.Spec.Power >= maxOverrunFactor*task.Spec.Duration
	})
}

// yieldsToOverrun reports whether task may not have profile, a fit of demand on cell, because a favored overrun needs that load.
func (p *Planner) yieldsToOverrun(now int64, task *ledgerpb.Task, cell *cellEntry, demand *timeline.Demand, profile []timeline.Grant) bool {
	precedesTask := func(overrun *ledgerpb.Task) bool {
		return overrun.Tenant == task.Tenant || !ledger.IsExpectedToOverrun(overrun)
	}
	return task.StartedAt == 0 && !ledger.HasAdvanceReservation(task) &&
		slices.ContainsFunc(p.listFavoredOverruns(now, cell, task.Spec.Priority), precedesTask) && p.displacesLease(now, cell, demand, profile)
}
