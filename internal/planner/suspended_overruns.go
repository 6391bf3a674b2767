package planner

import (
	"slices"

	"github.com/tidwall/btree"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// A suspended overrunning job holds no quota, and resumes as soon as its tenant's waiters have searched.

// countSuspendedOverrun observes that task is added or removed, as sign is 1 or -1.
func (t *tenant) countSuspendedOverrun(task *ledgerpb.Task, sign int64) {
	if !ledger.IsStarted(task) || holdsReservation(task) || !ledger.IsOverrunning(task) {
		return
	}
	if t.suspendedOverrunIDs == nil {
		t.suspendedOverrunIDs = &btree.Set[uint64]{}
	}
	if sign > 0 {
		t.suspendedOverrunIDs.Insert(task.Id)
	} else if t.suspendedOverrunIDs.Delete(task.Id); t.suspendedOverrunIDs.Len() == 0 {
		t.suspendedOverrunIDs = nil
	}
}

// listResumableOverruns returns the suspended overruns of owner for each of which the load and the quota are free.
// It examines at most maxBackfillCount jobs, and none of a tenant without a hard quota.
func (p *Planner) listResumableOverruns(now int64, owner *tenant) (tasks []*ledgerpb.Task) {
	if owner.suspendedOverrunIDs == nil || owner.quotaHolders == nil {
		return nil
	}
	examinedCount := 0
	owner.suspendedOverrunIDs.Scan(func(id uint64) bool {
		task := p.state.Task(id)
		if _, isExceeded := owner.quota.FindExcess(task, overrunPriority, ledger.QuotaAmount{}); !isExceeded && p.isSuspendedOverrun(task) && task.PendingStop == nil &&
			lifecycle.IsConnected(p.state, task.Cell) && getMinLoad(task.Spec).FitsIn(p.state.Cell(task.Cell).Timeline.At(now).Free()) {
			tasks = append(tasks, task)
		}
		examinedCount++
		return examinedCount < maxBackfillCount
	})
	p.committer.AddCost(int64(examinedCount / 4))
	return tasks
}

// scheduleOverrunResumption has resumeOverruns run on the cells of listResumableOverruns, unless a promoted waiter has yet to search.
func (p *Planner) scheduleOverrunResumption(now int64, owner *tenant) {
	if slices.Max(owner.promotedCounts[:]) > 0 {
		return
	}
	for _, task := range p.listResumableOverruns(now, owner) {
		p.fleet.markChanged(p.fleet.cells.Get(task.Cell))
	}
}
