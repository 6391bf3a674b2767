package planner

import (
	"cmp"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/gaps"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/profiles"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// Out of contact, no exit brings a cell new work. So before a gap, Task.NeededPower becomes a job's expected mean over the rest of its profile, and
// leases overbook the difference. The agent serves reservations first and starts the next job whenever one ends. At contact it reports each need again.

// journal/mission-losses.md measures these.
const (
	// A job is expected to run for expectedTimePercent of the time that its prediction, a median, leaves.
	expectedTimePercent = 125
	// That time is at least its elapsed time over elapsedTimeDivisor.
	elapsedTimeDivisor = 3
	// A predicted need is at least the least measured one over minNeedDivisor.
	minNeedDivisor = 6
	// A need is lowered only to at most maxDiscountedPercent of the recorded one.
	maxDiscountedPercent = 90
)

func (p *Planner) isFillingGap(now int64, cell *cellEntry) bool {
	return p.state.HasLinkPlans() && p.findHorizon(now, cell).IsFilling(now)
}

// predictNeededPower returns the expected mean draw of the task over the work that it has left, or 0 if it would lend nothing.
func (p *Planner) predictNeededPower(now int64, task *ledgerpb.Task) int64 {
	spec := task.Spec
	elapsedTime, remainingTime := ledger.EstimateWorkDone(task, now)/spec.Power, max(1, lifecycle.ComputeRemainingWork(now, task)/spec.Power)
	refreshed := lifecycle.CopyTask(task)
	profiles.RefreshPrediction(p.state, refreshed)
	expectedPower, duration, _ := p.usagePrior.EstimateUse(refreshed)
	expectedTime := max(duration-elapsedTime, elapsedTime/elapsedTimeDivisor) * expectedTimePercent / 100
	meanPower := timeline.MulDiv(expectedPower, min(expectedTime, remainingTime), remainingTime)
	if power := max(meanPower, timeline.DivideUp(ledger.GetMinNeededPower(spec, nil), minNeedDivisor)); power < spec.Power {
		return power
	}
	return 0
}

// discountNeededPower returns the Task.NeededPower of an instance before a gap. That is its present one, unless its job is predicted to end early.
func (p *Planner) discountNeededPower(now int64, task *ledgerpb.Task) int64 {
	if _, _, isMeasured := p.usagePrior.EstimateUse(task); !isMeasured || ledger.IsOverrunning(task) {
		return task.NeededPower
	}
	if power := p.predictNeededPower(now, task); power != 0 && 100*power <= maxDiscountedPercent*cmp.Or(task.NeededPower, task.Spec.Power) {
		return power
	}
	return task.NeededPower
}

// discountRunningJobs commits discountNeededPower for the cell's running jobs.
func (p *Planner) discountRunningJobs(now int64, cell *cellEntry) {
	var tasks []*ledgerpb.Task
	for old := range cell.StartedTasks {
		if old.Phase != ledger.PhaseActive || old.Cell != cell.name || old.Move != nil || ledger.HasJobExited(old) || ledger.AwaitsStart(old, now) {
			continue
		}
		if power := p.discountNeededPower(now, old); power != old.NeededPower {
			task := lifecycle.CopyTask(old)
			task.NeededPower = power
			tasks = append(tasks, task)
		}
	}
	if len(tasks) > 0 {
		_ = p.committer.CommitTasks(now, tasks...)
	}
}

// lendGap dispatches waiters into the load that is spare until the cell's next contact. It returns false if it must continue in the next Tick.
func (p *Planner) lendGap(now int64, cell *cellEntry, horizon gaps.Horizon) bool {
	progress := &cell.gapFill
	if now < horizon.FillsAt {
		return true
	}
	if progress.lentUntil == 0 {
		p.discountRunningJobs(now, cell)
	}
	progress.isLending = true
	defer func() { progress.isLending = false }()
	for cell.HasLenders() {
		start := cell.FindNextSpareChange(max(now, progress.lentUntil))
		if start >= horizon.End {
			break
		}
		if p.committer.AddCost(1); !p.runFill(fill{now: now, start: start, cell: cell, isLending: true}) {
			return false
		}
		if progress.lentUntil = start; !p.committer.IsWithinCostLimit() {
			return false
		}
	}
	return true
}
