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

const (
	// maxVisitDelay is the most milliseconds between two visits of a cell.
	maxVisitDelay = 10_000
	// maxMissesPerQueue bounds the waiters of one queue that a visit tries without success.
	maxMissesPerQueue = 8
	// maxChangesPerPass bounds the tasks that a visit speeds up, starts or demotes before the Tick may end.
	maxChangesPerPass = 64
	// maxDueVisits bounds the cells that one Tick ranks again because time has passed.
	maxDueVisits = 256
	// While the planner's cost is at busyCostRate, each unit that a fill spends in vain
	// delays the cell's next fill by a millisecond. An idle planner so tries at every change, and a busy one seldom.
	maxFillDelay = 500
	// usefulCost is how much cost each transaction of a fill justifies.
	usefulCost = 4 * commit.RecordCost
	// minSpeedup is the least milliseconds by which a new profile must finish earlier.
	minSpeedup = 400
	// heatDelayFactor times its duration is how much less urgent each heat class makes a task on a hot cell.
	heatDelayFactor = 2
)

// visitCells visits the cells that have changed, and those whose free load has changed with time.
func (p *Planner) visitCells(now int64) {
	fleet := &p.fleet
	fleet.markDueCells(now)
	fleet.rankCells(now)
	visitedCount := 0
	for ; visitedCount < len(fleet.changed) && p.committer.IsWithinCostLimit(); visitedCount++ {
		fleet.prefetchCells(fleet.changed, visitedCount, 0)
		if cell := fleet.changed[visitedCount]; !cell.isRemoved {
			if !p.visitCell(now, cell) {
				break
			}
			// The visit's own transactions need no further visit.
			cell.isChanged = false
			fleet.scheduleVisit(cell, p.findNextVisitTime(now, cell))
		}
	}
	fleet.changed = slices.Delete(fleet.changed, 0, visitedCount)
}

// visitCell returns false if the visit must continue in the next Tick.
func (p *Planner) visitCell(now int64, cell *cellEntry) bool {
	p.committer.AddCost(1)
	if now >= p.findStalenessTime(cell) {
		p.fallBackToSafeLimits(now, cell)
	}
	if now >= cell.cut.oscillation.getReleaseTime() {
		p.releaseLimits(now, cell)
	}
	if now >= p.findRiseExpiry(cell) {
		p.withdrawRises(now, cell)
	}
	if now >= cell.sweptAt+exitTimeout/2 {
		cell.sweptAt = now
		p.failUnreportedTasks(now, cell)
	}
	if !cell.isSchedulable {
		p.revokeAdvanceReservations(now, cell)
		p.relocateStorageReservations(now, cell)
		return true
	}
	if now < cell.nextFillAt {
		p.fleet.scheduleVisit(cell, cell.nextFillAt)
		return true
	}
	cost, sequence := p.committer.GetCost(), p.state.Sequence()
	if !p.speedUpTasks(now, cell) || !p.fillCell(now, cell, tierWithinShare) || !p.fillCell(now, cell, tierOverShare) {
		return false
	}
	if len(cell.slowedIDs) > 0 {
		p.resumeOverruns(now, cell)
	}
	wastedCost := p.committer.GetCost() - cost - usefulCost*int64(p.state.Sequence()-sequence)
	cell.nextFillAt = now + min(wastedCost*p.costRate.perMillisecond/busyCostRate, maxFillDelay)
	return true
}

// findNextVisitTime returns when the cell's limits, headroom or telemetry next
// change by themselves. The end of a grant counts only if a task could use the
// load, because an exit usually precedes it.
func (p *Planner) findNextVisitTime(now int64, cell *cellEntry) int64 {
	if cell.nextLimitAt <= now {
		cell.nextLimitAt = Never
		if limits := cell.Record.Limits; len(limits) > 0 && findLimitIndex(limits, now)+1 < len(limits) {
			cell.nextLimitAt = limits[findLimitIndex(limits, now)+1].Start
		}
	}
	next := min(now+maxVisitDelay, p.findStalenessTime(cell), p.findRiseExpiry(cell), cell.nextLimitAt, cell.cut.oscillation.getReleaseTime())
	if len(cell.slowedIDs) > 0 || p.fleet.all.queues.hasWaiters() || cell.platform.queues.hasWaiters() {
		if steps := cell.Timeline.Steps(now); len(steps) > 1 {
			next = min(next, steps[1].Start)
		}
	}
	if expiry := cell.cut.headroomExpiry; expiry > now {
		next = min(next, expiry)
	}
	return max(next, now+1)
}

// revokeAdvanceReservations returns the future reservations on a cell that can start nothing to the waitlist.
func (p *Planner) revokeAdvanceReservations(now int64, cell *cellEntry) {
	if cell.TaskCount() == cell.JobCount {
		return
	}
	for _, old := range slices.Collect(cell.Tasks()) {
		if ledger.HasAdvanceReservation(old) {
			task := lifecycle.CopyTask(old)
			p.revokeReservation(now, task, lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_NO_ELIGIBLE_CELL})
			_ = p.committer.CommitTasks(now, task)
		}
	}
}

// speedUpTasks gives free load to the cell's throttled, suspended and uncovered tasks.
// It returns false if it has stopped at maxChangesPerPass.
func (p *Planner) speedUpTasks(now int64, cell *cellEntry) bool {
	changeCount := 0
	var slowed []*ledgerpb.Task
	for _, id := range cell.slowedIDs {
		if task := p.state.Task(id); task.Move == nil && lifecycle.ComputeRemainingWork(now, task) > 0 && !ledger.IsOverrunning(task) {
			slowed = append(slowed, task)
		}
	}
	for _, old := range slowed {
		isCovered := lifecycle.ComputeUncoveredWork(old) == 0
		end := int64(Never)
		if isCovered {
			var power int64
			if segment := ledger.FindSegment(old.Reservation, now); segment != nil {
				power = segment.Power
			}
			if power == old.Spec.Power || power+cell.Timeline.At(now).Free().Power < max(old.Spec.MinPower, power+old.Spec.Power/8) {
				continue
			}
			end = lifecycle.GetReservationEnd(old) - minSpeedup
		} else if _, isBlocked := p.checkQuota(old, p.getTenant(old.Tenant)); isBlocked {
			continue
		}
		demand := p.newCellDemand(now, old, cell)
		demand.End = min(demand.End, end)
		profile, found := p.fitProfile(now, old, cell, &demand)
		if !found {
			continue
		}
		task := lifecycle.CopyTask(old)
		lifecycle.ReplaceProfile(now, task, profile)
		// A profile that only finishes earlier keeps the decision, until no change is left to report.
		if isAsRequested := isAsRequested(now, task, profile); isAsRequested || !isCovered {
			lifecycle.DecideTask(now, task, p.findBlockingCause(now, old, cell, isAsRequested))
		}
		if p.committer.CommitTasks(now, task) == nil {
			changeCount++
			if changeCount == maxChangesPerPass {
				return false
			}
		}
	}
	return true
}

// queueCursor is a position in one queue during a fill.
type queueCursor struct {
	queue     *btree.BTreeG[queueItem]
	head      queueItem
	missCount int
}

// advanceToFit moves the cursor to the next waiter whose lowest load fits in free, and reports whether one is near.
func (c *queueCursor) advanceToFit(free timeline.Load) bool {
	found, skipCount := false, 0
	c.queue.Ascend(queueItem{key: c.head.key, id: c.head.id + 1}, func(item queueItem) bool {
		c.head, found = item, item.waiter.minLoad.FitsIn(free)
		skipCount++
		return !found && skipCount < maxMissesPerQueue
	})
	return found
}

// computeScore returns the slack of the cursor's waiter for each unit of power;
// the lowest score starts first. Dividing by power gives a large free load to a
// large task, because small ones find capacity anywhere. Where heat is scarcer than
// power, a task with more heat counts as less urgent.
func (c *queueCursor) computeScore(now int64, free timeline.Load) int64 {
	w, slack := c.head.waiter, c.head.key-now
	if free.Heat < free.Power {
		slack += heatDelayFactor * w.duration * int64(w.heatClass)
	}
	if slack < 0 {
		return slack
	}
	return timeline.MulDiv(slack, 1<<20, w.power)
}

// fillCell starts waiters of one tier on the cell while they fit. It merges the
// queues of the size classes that the free load allows, and examines a bounded
// number of waiters beyond those that it starts or demotes. It returns false if
// it has stopped at maxChangesPerPass.
func (p *Planner) fillCell(now int64, cell *cellEntry, source tier) bool {
	getFree := func() timeline.Load {
		return cell.Timeline.At(now).Free().Minus(cell.cut.predictFall(now, minRampLookahead))
	}
	if p.fleet.all.queues.counts[source]+cell.platform.queues.counts[source] == 0 {
		return true
	}
	free, cursors := getFree(), p.scratch.cursors[:0]
	for _, pool := range []*pool{cell.platform, p.fleet.all} {
		for size := 0; free.Power > 0 && size <= getSizeClass(free.Power); size++ {
			for _, queue := range pool.queues.byClass[source][size] {
				if cursor := (queueCursor{queue: queue, head: queueItem{key: -Never}}); queue != nil && cursor.advanceToFit(free) {
					cursors = append(cursors, cursor)
				}
			}
		}
	}
	p.scratch.cursors = cursors
	p.committer.AddCost(int64(len(cursors)))
	for changeCount := 0; len(cursors) > 0; p.committer.AddCost(1) {
		if changeCount == maxChangesPerPass {
			return false
		}
		first, firstScore := 0, int64(Never)
		for index := range cursors {
			if score := cursors[index].computeScore(now, free); score < firstScore {
				first, firstScore = index, score
			}
		}
		cursor := &cursors[first]
		if w := cursor.head.waiter; w.tier == source && w.minLoad.FitsIn(free) {
			if task := p.state.Task(w.id); p.demoteWaiter(w, task) || p.startWaiter(now, task, cell) {
				free, changeCount = getFree(), changeCount+1
			} else {
				cursor.missCount++
			}
		}
		if cursor.missCount == maxMissesPerQueue || !cursor.advanceToFit(free) {
			cursors = slices.Delete(cursors, first, first+1)
		}
	}
	return true
}

// demoteWaiter moves the waiter to a worse tier if its tenant's usage has grown, and reports whether it has.
func (p *Planner) demoteWaiter(w *waiter, task *ledgerpb.Task) bool {
	target := p.findTier(task, w.owner)
	if target <= w.tier {
		return false
	}
	p.committer.AddCost(1)
	p.setTier(w, task, target)
	return true
}

// startWaiter starts a pending task on the cell if it can run there now, and reports whether it has.
func (p *Planner) startWaiter(now int64, old *ledgerpb.Task, cell *cellEntry) bool {
	if ledger.IsStarted(old) {
		return p.pullTask(now, old, cell)
	}
	if p.state.Policy().AdmissionPaused && old.StartedAt == 0 || p.mustAvoid(now, old, cell) {
		return false
	}
	demand := p.newCellDemand(now, old, cell)
	demand.LatestStart = now
	if ledger.HasAdvanceReservation(old) {
		demand.End = min(demand.End, lifecycle.GetReservationEnd(old))
	}
	profile, found := p.fitProfile(now, old, cell, &demand)
	if !found {
		return false
	}
	if _, isBlocked := p.checkHost(old, cell); isBlocked {
		return false
	}
	task := lifecycle.CopyTask(old)
	cause := p.findBlockingCause(now, old, cell, isAsRequested(now, old, profile))
	p.assignProfile(now, task, cell, profile)
	lifecycle.DecideTask(now, task, cause)
	return p.committer.CommitTasks(now, task) == nil
}
