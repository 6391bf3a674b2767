package planner

import (
	"slices"

	"github.com/tidwall/btree"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

const (
	// maxVisitDelay is the most milliseconds between two visits of a cell.
	maxVisitDelay = 10_000
	// maxMissesPerQueue bounds the waiters of one queue that a visit tries without success.
	maxMissesPerQueue = 8
	// minSpeedup is the least milliseconds by which a new profile must finish earlier.
	minSpeedup = 1_000
)

// visitCells visits the cells that have changed, and those whose free load has changed with time.
func (p *Planner) visitCells(now int64) {
	fleet := &p.fleet
	for len(fleet.visits.items) > 0 && fleet.visits.items[0].key <= now {
		cell := fleet.visits.items[0].cell
		fleet.visits.remove(cell)
		fleet.markChanged(cell)
	}
	fleet.rankCells(now)
	visitedCount := 0
	for ; visitedCount < len(fleet.changed) && p.effort < tickEffort; visitedCount++ {
		if cell := fleet.changed[visitedCount]; !cell.isRemoved {
			p.visitCell(now, cell)
			// The visit's own transactions need no further visit.
			cell.isChanged = false
			fleet.visits.put(cell, p.findNextVisitTime(now, cell))
		}
	}
	fleet.changed = slices.Delete(fleet.changed, 0, visitedCount)
}

func (p *Planner) visitCell(now int64, cell *cellEntry) {
	p.effort++
	if now >= p.findStalenessTime(cell) {
		p.fallBackToSafeLimits(now, cell)
	}
	if now >= cell.sweptAt+maxVisitDelay {
		cell.sweptAt = now
		p.failSilentTasks(now, cell)
	}
	if !ledger.IsSchedulable(cell.Record) {
		p.revokeBookings(now, cell)
		return
	}
	if cell.slowedCount > 0 {
		p.speedUpTasks(now, cell)
	}
	if p.fleet.all.queues.count+cell.platform.queues.count > 0 {
		p.fillCell(now, cell, tierWithinShare)
		p.fillCell(now, cell, tierOverShare)
	}
}

// findNextVisitTime returns when the cell's free load, headroom or telemetry next changes by itself.
func (p *Planner) findNextVisitTime(now int64, cell *cellEntry) int64 {
	next := min(now+maxVisitDelay, p.findStalenessTime(cell))
	if steps := cell.Timeline.Steps(now); len(steps) > 1 {
		next = min(next, steps[1].Start)
	}
	if expiry := cell.cut.getHeadroomExpiry(); expiry > now {
		next = min(next, expiry)
	}
	return max(next, now+1)
}

// revokeBookings returns the future reservations on a cell that can start nothing to the waitlist.
func (p *Planner) revokeBookings(now int64, cell *cellEntry) {
	for _, old := range slices.Collect(cell.Tasks()) {
		if isBooked(old) {
			task := copyTask(old)
			p.revokeReservation(now, task, cause{reason: umbrav1.ReasonCode_REASON_CODE_NO_ELIGIBLE_CELL})
			_ = p.commit(p.newTransaction(now, task))
		}
	}
}

// speedUpTasks gives free load to the cell's throttled, suspended and uncovered tasks.
func (p *Planner) speedUpTasks(now int64, cell *cellEntry) {
	var slowed []*ledgerpb.Task
	for task := range cell.Tasks() {
		if ledger.IsStarted(task) && task.Move == nil && isSlowed(task) && computeRemainingWork(now, task) > 0 {
			slowed = append(slowed, task)
		}
	}
	for _, old := range slowed {
		isCovered := computeUncoveredWork(old) == 0
		demand := p.newCellDemand(now, old, cell)
		if isCovered {
			var power int64
			if segment := ledger.FindSegment(old.Reservation, now); segment != nil {
				power = segment.Power
			}
			if power == old.Spec.Power || power+cell.Timeline.At(now).Free().Power < max(old.Spec.MinPower, power+old.Spec.Power/8) {
				continue
			}
			demand.End = getReservationEnd(old) - minSpeedup
		} else if _, isBlocked := p.checkQuota(old, p.getTenant(old.Tenant)); isBlocked {
			continue
		}
		profile, found := p.fitProfile(now, old, cell, &demand)
		if !found {
			continue
		}
		task := copyTask(old)
		replaceProfile(now, task, profile)
		// A profile that only finishes earlier keeps the decision, until no change is left to report.
		if isAsRequested := isAsRequested(now, task, profile); isAsRequested || !isCovered {
			decideWithCause(now, task, p.findObstacle(now, old, cell, isAsRequested))
		}
		_ = p.commit(p.newTransaction(now, task))
	}
}

// queueCursor is a position in one queue during a fill.
type queueCursor struct {
	queue     *btree.BTreeG[queueItem]
	head      queueItem
	missCount int
}

// advance moves the cursor to the next waiter whose lowest load fits in free, and reports whether one is near.
func (c *queueCursor) advance(free timeline.Load) bool {
	found, skipCount := false, 0
	c.queue.Ascend(queueItem{key: c.head.key, id: c.head.id + 1}, func(item queueItem) bool {
		c.head, found = item, getMinLoad(item.waiter.task.Spec).FitsIn(free)
		skipCount++
		return !found && skipCount < maxMissesPerQueue
	})
	return found
}

// fillCell starts waiters of one tier on the cell, in order of rank, while they
// fit. It merges the queues of the size classes that the free load allows, and
// examines a bounded number of waiters beyond those that it starts.
func (p *Planner) fillCell(now int64, cell *cellEntry, source tier) {
	getFree := func() timeline.Load { return cell.Timeline.At(now).Free().Minus(cell.cut.getHeadroom(now)) }
	free := getFree()
	if free.Power <= 0 {
		return
	}
	var buffer [2 * sizeClassCount]queueCursor
	cursors := buffer[:0]
	for _, pool := range []*pool{cell.platform, p.fleet.all} {
		for _, queue := range pool.queues.bySize[source][:getSizeClass(free.Power)+1] {
			if cursor := (queueCursor{queue: queue, head: queueItem{key: -Never}}); queue != nil && cursor.advance(free) {
				cursors = append(cursors, cursor)
			}
		}
	}
	for len(cursors) > 0 {
		first := 0
		for index := range cursors {
			if cursors[index].head.precedes(cursors[first].head) {
				first = index
			}
		}
		cursor := &cursors[first]
		if p.startWaiter(now, cursor.head.waiter, cell, source) {
			free = getFree()
		} else {
			cursor.missCount++
		}
		if cursor.missCount == maxMissesPerQueue || !cursor.advance(free) {
			cursors = slices.Delete(cursors, first, first+1)
		}
	}
}

// startWaiter starts a waiter of the tier source on the cell if it can run
// there now. It reports whether the waiter has left its queue.
func (p *Planner) startWaiter(now int64, w *waiter, cell *cellEntry, source tier) bool {
	old := w.task
	if p.backlog.waiters[old.Id] != w || w.tier != source {
		return true
	}
	if actual := p.findTier(old, w.owner); actual > source {
		p.effort++
		p.setTier(w, actual)
		return p.effort < tickEffort
	}
	if p.state.Policy().AdmissionPaused && old.StartedAt == 0 {
		return false
	}
	demand := p.newCellDemand(now, old, cell)
	demand.LatestStart = now
	if isBooked(old) {
		demand.End = min(demand.End, getReservationEnd(old))
	}
	profile, found := p.fitProfile(now, old, cell, &demand)
	if !found {
		return false
	}
	if _, isBlocked := p.checkHost(old, cell); isBlocked {
		return false
	}
	task := copyTask(old)
	why := p.findObstacle(now, old, cell, isAsRequested(now, old, profile))
	p.assignProfile(now, task, cell, profile)
	decideWithCause(now, task, why)
	return p.commit(p.newTransaction(now, task)) == nil
}
