package planner

import (
	"math/bits"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/estimates"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// queueCursor is a position in one queue during a fill.
type queueCursor struct {
	list *waiterList
	// waiter is nil at the end. entry is its entry, or nil once the cursor goes by order.
	waiter    *waiter
	entry     *listEntry
	score     int64
	missCount int
	// skipCount counts the waiters that lack another resource than power. The queues are by power, so those say nothing about the next.
	// order is the resource that the last one lacked.
	skipCount int
	order     sizeOrder
	// lateCount counts the waiters for which fill.isTooLateFor holds.
	lateCount int
}

// skipRanksBefore moves the cursor, whose waiter's rank precedes rank, to the last such waiter. It reports whether another follows.
func (c *queueCursor) skipRanksBefore(rank int64) bool {
	next := c.list.findFirstAfter(rank - 1)
	if next != nil {
		c.entry = next.previous
	}
	return next != nil
}

// advanceWaiter moves the cursor to the next waiter: by rank, or after maxBackfillCount skipped ones from the least need of the lacking resource on.
func (c *queueCursor) advanceWaiter() {
	switch {
	case c.entry == nil:
		c.waiter = c.list.findNextBySize(c.order, c.waiter)
	case c.entry.next == nil:
		c.waiter = nil
	case c.skipCount >= maxBackfillCount:
		c.entry, c.waiter = nil, c.list.findNextBySize(c.order, nil)
	default:
		c.entry, c.waiter = c.entry.next, c.entry.next.waiter
	}
}

// skipSimilarRanks moves the cursor, which has passed missed, further the more misses it has had. The waiters that cannot
// borrow on a cell stay at the head of their queue while the others leave, so a long queue has hundreds of them in a row.
func (c *queueCursor) skipSimilarRanks(missed *waiter) {
	if c.entry == nil || c.waiter == nil {
		return
	}
	c.waiter = nil
	if c.entry = c.list.findFirstAfter(missed.rank + missed.work/missed.power/skippedRankDivisor<<c.missCount); c.entry != nil {
		c.waiter = c.entry.waiter
	}
}

// fill gives the free load of one cell to waiters.
type fill struct {
	planner *Planner
	// The waiters begin at start, which is after now only for a gap.
	now, start int64
	cell       *cellEntry
	// free is the load that is free at start, less headroom.
	free, headroom timeline.Load
	// vacancy is the cell's admissible footprint, and held the result of findHeldLoad.
	vacancy, held timeline.Load
	// devices is the use of the cell's devices at start, if hasConstrained.
	devices ledger.DeviceTable
	// pinnedSizes and sharedSizes are the size classes of the platform's and the fleet's queues that free reaches.
	pinnedSizes, sharedSizes uint64
	changeCount, missCount   int
	// A pass takes the waiters up to maxRank, and sets hasSkipped if it meets a later one.
	maxRank    int64
	hasSkipped bool
	// hasConstrained is set if a constrainedPool has waiters for the cell.
	hasConstrained bool
	// isLending makes free the load that is spare for leases, on which the waiters then start.
	isLending bool
}

// fillCellFrom starts waiters on the cell while they fit, row by row of the queues: first the urgent ones, and then any.
// It examines a bounded number of waiters beyond those that it starts or demotes.
// It returns false if it has stopped at maxChangesPerPass.
func (p *Planner) fillCellFrom(now, start int64, cell *cellEntry) bool {
	return p.runFill(fill{now: now, start: start, cell: cell})
}

// runFill is fillCellFrom for f, which has its times, its cell and isLending.
func (p *Planner) runFill(f fill) bool {
	now, cell := f.now, f.cell
	shared, pinned := &p.fleet.all.queues, &cell.platform.queues
	hasConstrained := p.fleet.hasConstrainedWaiters(cell)
	if cell.isCordoned || !shared.hasWaiters() && !pinned.hasWaiters() && !hasConstrained {
		return true
	}
	f.planner, f.hasConstrained, f.headroom = p, hasConstrained, cell.trend.PredictRamp(now, estimates.MinRampLookahead)
	f.updateFreeLoad()
	if f.pinnedSizes|f.sharedSizes == 0 && !hasConstrained {
		return true
	}
	f.maxRank = p.fleet.all.getUrgency(now).horizon
	if shared.standardCount+pinned.standardCount == shared.count+pinned.count {
		f.maxRank = Never
	}
	if !f.fillFromRows() {
		return false
	}
	f.maxRank = Never
	return !f.hasSkipped || f.fillFromRows()
}

// fillFromRows returns false if it has stopped at maxChangesPerPass.
func (f *fill) fillFromRows() bool {
	fleet := &f.planner.fleet
	for row, occupied := range fleet.all.queues.occupied {
		if !f.hasConstrained && occupied&f.sharedSizes == 0 && (f.pinnedSizes == 0 || f.cell.platform.queues.occupied[row]&f.pinnedSizes == 0) {
			continue
		}
		if f.cell.gapFill.isLending {
			if !f.fillGapFromRow(row) {
				return false
			}
			continue
		}
		if f.missCount >= maxMissesPerFill || row >= 2*int(tierBatch) && fleet.isHeldForStandard(f.now, f.cell, f.isLending) {
			break
		}
		if !f.fillFromRow(row) {
			return false
		}
	}
	return true
}

// fillGapFromRow is fillFromRow for the lent load of a gap, which no waiter can claim later. A row
// of tasks that need contact must not hide the next rows, so each has its own misses, once in a pass.
func (f *fill) fillGapFromRow(row int) bool {
	isExhausted := &f.cell.gapFill.isRowExhausted[row]
	if *isExhausted {
		return true
	}
	f.missCount = 0
	isComplete := f.fillFromRow(row)
	*isExhausted = f.missCount >= maxMissesPerFill
	return isComplete
}

func (f *fill) updateFreeLoad() {
	f.free = f.cell.Timeline.At(f.start).Free().Minus(f.headroom)
	if f.isLending {
		f.free = f.cell.GetSpareLoad(f.start).Minus(f.headroom)
	}
	f.vacancy = f.cell.GetAdmissibleFootprint()
	if f.hasConstrained && !f.isLending {
		f.devices, f.held = lifecycle.PredictDeviceUse(f.now, f.cell.Cell, f.start, nil), f.planner.fleet.findHeldLoad(f.now, f.cell)
	}
	f.pinnedSizes = f.cell.platform.queues.findFittingSizes(f.free)
	f.sharedSizes = f.planner.fleet.all.queues.findFittingSizes(f.free)
}

// appendCursors appends a cursor for each queue in one row that has one of sizes, and a waiter that fits.
func (f *fill) appendCursors(cursors []queueCursor, queues *waitQueues, row int, sizes uint64) []queueCursor {
	for mask := queues.occupied[row] & sizes; mask != 0; mask &= mask - 1 {
		list := &queues.rows[row][bits.TrailingZeros64(mask)]
		if list.first == nil {
			continue
		}
		if cursor := (queueCursor{list: list, waiter: list.first.waiter, entry: list.first}); f.seekFittingWaiter(&cursor) {
			cursors = append(cursors, cursor)
		}
	}
	return cursors
}

// fillFromRow merges the queues of one row by score. It returns false if it has stopped early, and needs another pass.
func (f *fill) fillFromRow(row int) bool {
	p := f.planner
	cursors := f.appendCursors(p.scratch.cursors[:0], &f.cell.platform.queues, row, f.pinnedSizes)
	cursors = f.appendCursors(cursors, &p.fleet.all.queues, row, f.sharedSizes)
	for _, constrained := range f.listConstrainedPools() {
		// A task with a device never borrows.
		if constrained.queues.occupied[row] != 0 && (!f.isLending || constrained.minDevices == 0) && constrained.hasWaitersFor(f.cell) {
			cursors = f.appendCursors(cursors, &constrained.queues, row, constrained.queues.findFittingSizes(f.free))
		}
	}
	p.scratch.cursors = cursors
	p.committer.AddCost(int64(len(cursors) / 4))
	for len(cursors) > 0 && f.missCount < maxMissesPerFill {
		if f.changeCount == maxChangesPerPass {
			return false
		}
		first := 0
		for index := range cursors {
			if cursors[index].score < cursors[first].score {
				first = index
			}
		}
		cursor := &cursors[first]
		w := cursor.waiter
		cursor.advanceWaiter()
		if _, isLacking := f.findLackingResource(w); !isLacking && !f.offerLoad(w) {
			cursor.missCount++
			f.missCount++
			if f.isLending {
				cursor.skipSimilarRanks(w)
			}
		} else if slices.ContainsFunc(cursors, func(other queueCursor) bool { return other.waiter != nil && other.waiter.tier == tierUnqueued }) {
			return false // The start has postponed the window of another waiter, which has left its queue.
		}
		if !f.seekFittingWaiter(cursor) {
			cursors = slices.Delete(cursors, first, first+1)
		}
	}
	return true
}

func (f *fill) listConstrainedPools() []*constrainedPool {
	if !f.hasConstrained {
		return nil
	}
	return f.cell.group.pools
}

// findLackingResource returns a resource of which the waiter needs more than the cell has free for it, and false if there is none.
func (f *fill) findLackingResource(w *waiter) (sizeOrder, bool) {
	power, heat := w.minPower, w.minHeat
	if f.held.Power > 0 && w.devices == 0 && w.tier >= tierStandard {
		power, heat = w.power+f.held.Power, w.heat+f.held.Heat
	}
	switch {
	case power > f.free.Power:
		return byPower, true
	case heat > max(0, f.free.Heat):
		return byHeat, true
	case w.memoryBytes > max(0, f.vacancy.Get(timeline.Memory)):
		return byMemory, true
	case w.storageBytes > max(0, f.vacancy.Get(timeline.Storage)):
		return byStorage, true
	}
	return byDevices, w.devices > 0 && w.devices > f.devices.GetAvailable(w.owner.name)
}

// isTooLateFor reports whether the fill is for a time in a gap that follows the waiter's target start. That is its rank, unless its pipeline has begun.
func (f *fill) isTooLateFor(w *waiter) bool {
	if f.start == f.now || w.rank >= f.start {
		return false
	}
	if w.isStarted || w.end-w.work/w.power < f.start {
		return true
	}
	task := f.planner.state.Task(w.id)
	return !ledger.ContinuesPipeline(task) || lifecycle.ComputeTargetStart(task) < f.start
}

// seekFittingWaiter moves the cursor to the next waiter whose lowest load is free, and reports whether one is near.
//
// Its score is its slack for each unit of power; the lowest starts first. Dividing by power gives a large free load to a large
// task, because small ones find capacity anywhere.
func (f *fill) seekFittingWaiter(cursor *queueCursor) bool {
	for ; cursor.waiter != nil && cursor.missCount < maxMissesPerQueue; cursor.advanceWaiter() {
		w := cursor.waiter
		if w.rank > f.maxRank && w.tier != tierUrgent {
			f.hasSkipped = true
			return false
		}
		if cursor.entry != nil && f.isTooLateFor(w) {
			if cursor.lateCount++; cursor.lateCount >= maxMissesPerQueue && !cursor.skipRanksBefore(f.start) {
				return false
			}
			continue
		}
		switch resource, isLacking := f.findLackingResource(w); {
		case !isLacking:
		case cursor.entry == nil && resource == cursor.order:
			return false
		case cursor.entry == nil || resource == byPower:
			cursor.missCount++
			continue
		default:
			cursor.order = resource
			if cursor.skipCount++; cursor.skipCount%(maxBackfillCount/maxMissesPerQueue) == 0 {
				f.planner.committer.AddCost(1)
			}
			continue
		}
		cursor.score = w.rank - f.start
		if cursor.score > 0 {
			cursor.score = timeline.MulDiv(cursor.score, 1<<20, w.power)
		}
		return true
	}
	return false
}

// offerLoad starts the waiter on the cell, or demotes it if its tenant's usage has grown. It reports whether it has done either.
func (f *fill) offerLoad(w *waiter) bool {
	p := f.planner
	p.committer.AddCost(1)
	if f.isLending && w.isStarted || w.reservedCell != f.cell && !f.isLending && !f.canFinish(w) {
		return false
	}
	task := p.state.Task(w.id)
	if target := p.findDemotion(task, w); target > w.tier {
		p.setTier(w, task, target, w.isSelected)
	} else if level := w.tier; f.isLending && p.startBorrower(f.now, f.start, task, f.cell) || !f.isLending && p.startWaiter(f.now, f.start, task, f.cell) {
		p.fleet.countStart(f.now, level, w, f.cell)
		f.updateFreeLoad()
	} else {
		return false
	}
	f.changeCount++
	return true
}

// canFinish reports whether the waiter could finish on the cell with the least margins. It spares most misses the reading of a record.
func (f *fill) canFinish(w *waiter) bool {
	demand := timeline.Demand{
		Load: timeline.Load{Power: w.power, Heat: w.heat}, MinPower: w.minPower, Work: max(1, w.work),
		Start: f.start, LatestStart: f.start, End: w.end, MinRun: int64(w.minRun), Headroom: f.headroom,
	}
	if w.isRetryOptional && f.cell.trend.IsInRamp(f.now) {
		f.cell.avoidWholeRamp(f.now, &demand)
	}
	demand.Headroom.Heat += f.cell.getTransferHeadroom(w.heat)
	profile, found := f.cell.Timeline.Fit(&demand, f.planner.scratch.profile)
	f.planner.scratch.profile = profile
	return found
}

// findDemotion returns the tier that the running tasks of its tenant impose on the waiter of task, or its present one.
func (p *Planner) findDemotion(task *ledgerpb.Task, w *waiter) tier {
	if _, isExceeded := p.checkQuota(task, w.owner); isExceeded {
		return tierOverQuota
	}
	if target := getTier(p.classifyTask(task, w.owner)); target.isDemoted() && !ledger.IsStarted(task) && (w.tier != tierUrgent || target != tierExcess) {
		return max(w.tier, min(target, p.findStageTier(task, w.owner)))
	}
	return w.tier
}

// startWaiter starts a pending task on the cell if it can run there from start on, and reports whether it has.
func (p *Planner) startWaiter(now, start int64, old *ledgerpb.Task, cell *cellEntry) bool {
	if ledger.IsStarted(old) {
		return start == now && p.pullTask(now, old, cell)
	}
	if p.isAdmissionPaused(old) || p.fleet.isHeldFromTask(now, old, cell, false) || p.fleet.isHeldFromReservation(now, old, cell) {
		return false
	}
	if _, isBlocked := p.replicas.CheckLinks(now, old, cell.Cell); isBlocked {
		return false
	}
	demand := p.newCellDemand(now, old, cell)
	demand.Start, demand.LatestStart = max(demand.Start, start), start
	if ledger.HasAdvanceReservation(old) {
		demand.End = min(demand.End, lifecycle.GetReservationEnd(old))
	}
	profile, found := p.fitProfile(now, old, cell, &demand)
	if !found || p.yieldsToOverrun(now, old, cell, &demand, profile) {
		return false
	}
	if _, isBlocked := p.checkHost(old, cell); isBlocked || start > now && !p.canDispatch(now, old, cell, start) {
		return false
	}
	profile, found = p.delayProfileForSaves(now, old, cell, demand, profile)
	if !found || ledger.HasAdvanceReservation(old) && (profile[0].Start > start || p.discardsLeasedWork(now, old, cell, profile)) {
		return false
	}
	task := lifecycle.CopyTask(old)
	cause := p.findBlockingCause(now, old, cell, isAsRequested(now, old, profile))
	p.assignProfile(now, task, cell, profile)
	lifecycle.DecideTask(now, task, cause)
	return p.committer.CommitTasks(now, task) == nil
}
