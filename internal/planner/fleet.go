package planner

import (
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/hashindex"
	"github.com/kobalt-orbital/umbra/internal/base/prefetch"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/estimates"
	"github.com/kobalt-orbital/umbra/internal/planner/fluid"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/placement"
	"github.com/kobalt-orbital/umbra/internal/planner/telemetry"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// rankedSteps is about how many steps of a busy cell lie within freeWindow.
const rankedSteps = 24

// maxCountedBytes bounds the memory and the storage that one cell adds to the fleet's, so that the sums cannot overflow.
const maxCountedBytes = 1 << 46

// fleet indexes the cells by free load and by the time of their next visit.
//
// Observing a change only marks its cells, which is all that a follower ever
// does. The leader re-ranks the marked cells before it searches, and visits
// them in Tick to hand their free load to waiting tasks.
type fleet struct {
	// lenderCount counts the tasks for which ledger.IsLending holds.
	lenderCount int64
	cells       hashindex.Names[cellEntry]
	all         *pool
	platforms   map[string]*pool
	// addedPlatforms lists the new platforms whose queues may lack waiters that name them.
	addedPlatforms []string
	// unranked and changed list the cells with isUnranked and isChanged.
	unranked, changed []*cellEntry
	visits            visitHeap
	// capacity sums the customers' present limits on the schedulable cells.
	capacity timeline.Load
	// minShare is less than any tenant's share of capacity.
	minShare timeline.Load
	// requestedLoad sums the live tasks. pinnedPowers divides the power of the pinned ones among their platforms, existing or not.
	requestedLoad    timeline.Load
	pinnedPowers     map[string]int64
	totalPinnedPower int64
	// liveRequests sums the same tasks in the units of the plan, which gives their mean duration.
	liveRequests fluid.Amount
	// queuedWatts sums the power of the queued waiters, selected or not.
	queuedWatts int64
	// liveBySize counts the live tasks by the size class of their power.
	liveBySize     [estimates.SizeClassCount]int
	placementBatch placementBatch
	// sampleCount numbers the calls of sampleCells.
	sampleCount uint64
	engines     engineIndex
	pressure    cachedPressure
	// selections and cellClasses are caches; see resetSelections.
	selections       map[string]*selection
	cellClasses      []*ledgerpb.CellClass
	cellGroups       map[string]*cellGroup
	constrainedPools map[constrainedPoolKey]*constrainedPool
	// hasStalePools is set if the constrainedPools of some waiters may lack a cell group.
	hasStalePools bool
}

// pool is the fleet or one platform: the cells that a task may use, and the tasks that wait for them.
type pool struct {
	members []*cellEntry
	// byFreeLoad holds the schedulable members.
	byFreeLoad loadIndex
	ratings    telemetry.RatingSet
	queues     waitQueues
	plan       poolPlan
	// power and pinnedPower are a platform's terms of the fleet's power and of fleet.pinnedPowers.
	power, pinnedPower int64
	searchLimiters     searchLimiters
}

// cellEntry is a cell with what the planner derives for it.
type cellEntry struct {
	*ledger.Cell
	taskFields
	// The fields up to isCordoned repeat the record, which is rarely in the CPU's cache.
	heatLimit, transferHeat int64
	// validUntil is Never unless stale telemetry would lower the limits.
	name          string
	validUntil    int64
	isSchedulable bool
	gapFill       gapFill
	isCordoned    bool
	positions     placement.Positions
	// nextVisitAt is the time of the cell's entry in fleet.visits, or Never.
	nextVisitAt int64
	isRemoved   bool
	// countedLimit is the cell's term of fleet.capacity.
	countedLimit  timeline.Load
	criticalPower int64
	// borrowers is in ascending order of id.
	borrowers []borrower
	// shortenedIDs holds the jobs with a reservation for less than their declaration, by a prediction.
	shortenedIDs ledger.IDSet
	// saverIDs holds the programs that are moving, or save only on their stop signal.
	saverIDs ledger.IDSet
	// overrunIDs holds the jobs that have outlasted their planned duration.
	overrunIDs ledger.IDSet
	// unobservedRiseAt is the result of telemetry.FindUnobservedRise.
	unobservedRiseAt int64
	// nextLimitAt is when the limits next change, if it is in the future.
	nextLimitAt int64
	// nextLargeReservationAt is the earliest time of the next pass of reserveLargeTasks.
	nextLargeReservationAt int64
	// nextFillAt is the earliest time at which the cell next offers its free load.
	nextFillAt int64
	// isFillOwed is set if a visit came before that.
	isFillOwed  bool
	connectedAt int64
	// sweptAt is when the cell's tasks were last checked for a missing exit.
	sweptAt int64
	// sampledAt is the last call of sampleCells that visited the cell.
	sampledAt uint64
	trend     estimates.LimitTrend
	rating    timeline.Load
	group     *cellGroup
}

// GetPositions implements placement.Member.
func (c *cellEntry) GetPositions() *placement.Positions { return &c.positions }

type loadIndex = placement.LoadIndex[*cellEntry]

// taskFields are the fields of a cellEntry that each start and exit uses. They fit in one cache line.
type taskFields struct {
	platform              *pool
	isUnranked, isChanged bool
	slowed                slowedTasks
	// rankTolerance is how much more load exits may free before the cell is ranked again.
	rankTolerance int64
	obligations   *obligationIndex
}

func newFleet() fleet {
	return fleet{
		all:              &pool{byFreeLoad: loadIndex{Level: placement.FleetLevel}, plan: poolPlan{supply: &fluid.Supply{}}},
		platforms:        map[string]*pool{},
		pinnedPowers:     map[string]int64{},
		cellGroups:       map[string]*cellGroup{},
		constrainedPools: map[constrainedPoolKey]*constrainedPool{},
	}
}

func (f *fleet) getOrAddPlatform(name string) *pool {
	platform := f.platforms[name]
	if platform == nil {
		platform = &pool{byFreeLoad: loadIndex{Level: placement.PlatformLevel}, pinnedPower: f.pinnedPowers[name]}
		f.platforms[name] = platform
		if platform.pinnedPower > 0 {
			f.addedPlatforms = append(f.addedPlatforms, name)
		}
	}
	return platform
}

// putCell observes the replacement of old, which may be nil, by the cell's present record.
func (f *fleet) putCell(now int64, old *ledgerpb.Cell, cell *ledger.Cell) {
	record := cell.Record
	entry := f.cells.Get(record.Name)
	if entry == nil {
		entry = &cellEntry{Cell: cell, name: cell.Name, taskFields: taskFields{platform: f.getOrAddPlatform(record.Platform)}, nextVisitAt: Never}
		f.cells.Put(cell.Name, entry)
		f.all.members = append(f.all.members, entry)
		entry.platform.members = append(entry.platform.members, entry)
	}
	if record.Liveness != old.GetLiveness() {
		entry.connectedAt = now
	}
	if record.Agent.GetBootId() != old.GetAgent().GetBootId() || lifecycle.HasAvailabilityChanged(old, record) {
		f.engines.expiresAt = 0
	}
	if old == nil || record.Agent.GetBootId() != old.Agent.GetBootId() {
		f.resetSelections()
		f.assignCellGroup(entry)
	}
	f.setRating(entry, telemetry.ComputeRating(record))
	if old == nil {
		f.all.ratings.LastAddedAt, entry.platform.ratings.LastAddedAt = now, now
	}
	entry.nextFillAt = 0
	entry.isCordoned = record.Cordoned
	entry.isSchedulable = ledger.IsSchedulable(record)
	entry.validUntil = telemetry.GetValidity(record)
	entry.heatLimit, entry.transferHeat = record.Telemetry.GetHeatLimit(), record.Telemetry.GetTransferHeat()
	entry.nextLimitAt = 0
	entry.unobservedRiseAt = telemetry.FindUnobservedRise(record)
	entry.trend.ObserveCell(now, old, record)
	estimates.ReplaceSupplyLimits(old, record, f.all.plan.supply, entry.platform.plan.supply)
	if entry.isSchedulable && !entry.isCordoned {
		f.countLimit(entry, cell.Timeline.GetLimit(now))
	}
	f.markChanged(entry)
}

func (f *fleet) removeCell(old *ledgerpb.Cell) {
	name := old.Name
	entry := f.cells.Get(name)
	f.cells.Delete(name)
	f.engines.expiresAt = 0
	estimates.ReplaceSupplyLimits(old, nil, f.all.plan.supply, entry.platform.plan.supply)
	entry.isRemoved, entry.isSchedulable = true, false
	f.countLimit(entry, timeline.Load{})
	entry.nextVisitAt = Never
	entry.leaveGroup()
	for _, pool := range []*pool{f.all, entry.platform} {
		pool.members = slices.DeleteFunc(pool.members, func(member *cellEntry) bool { return member == entry })
		pool.byFreeLoad.Remove(entry)
	}
	f.setRating(entry, timeline.Load{})
}

// replaceTask observes the replacement of old by task. Either may be nil.
func (f *fleet) replaceTask(old, task *ledgerpb.Task) {
	if old == nil {
		f.countRequest(task.Spec, 1)
	} else if task == nil {
		f.countRequest(old.Spec, -1)
	}
	f.countTask(old, -1)
	f.countTask(task, 1)
	if task != nil || !f.skipRankUpdate(old) {
		f.markCellsOf(old)
		f.markCellsOf(task)
	}
}

// skipRankUpdate reports whether the end of task needs neither a visit nor a new rank of its cell: in a
// large fleet, the cell is busy, nothing waits for it, and its rank is still about a bucket from exact.
func (f *fleet) skipRankUpdate(task *ledgerpb.Task) bool {
	if len(f.all.members) < minBatchingCellCount || !ledger.IsStarted(task) || task.Move != nil || f.all.queues.hasWaiters() {
		return false
	}
	cell := f.cells.Get(task.Cell)
	cell.rankTolerance -= max(task.Spec.Power, task.Spec.Heat)
	return cell.rankTolerance > 0 && cell.TaskCount() >= minBusyTasks && !cell.slowed.mayBeFaster() && !cell.platform.queues.hasWaiters() && !f.hasConstrainedWaiters(cell)
}

// markCellsOf marks the cell and the move target of task, which may be nil.
func (f *fleet) markCellsOf(task *ledgerpb.Task) {
	if name := task.GetCell(); name != "" {
		f.markChanged(f.cells.Get(name))
	}
	if name := task.GetMove().GetTarget(); name != "" {
		f.markChanged(f.cells.Get(name))
	}
}

func (f *fleet) countTask(task *ledgerpb.Task, sign int64) {
	if task == nil {
		return
	}
	f.liveBySize[estimates.GetSizeClass(task.Spec.Power)] += int(sign)
	if task.Cell == "" {
		return
	}
	cell := f.cells.Get(task.Cell)
	estimates.AddReservation(f.all.plan.supply, task, computeExpectedEnd(task), sign)
	estimates.AddReservation(cell.platform.plan.supply, task, computeExpectedEnd(task), sign)
	cell.obligations.countTask(task, sign)
	if task.Spec.Priority == umbrav1.Priority_PRIORITY_CRITICAL {
		cell.criticalPower += sign * task.Spec.Power
	}
	if !ledger.IsStarted(task) {
		return
	}
	f.countLoan(cell, task, sign)
	cell.countShortenedJob(task, sign)
	cell.countSavingJob(task, sign)
	cell.countOverrun(task, sign)
	if sign < 0 {
		cell.slowed.removeTask(task.Id)
	} else if !ledger.HasJobExited(task) && !ledger.IsBorrowing(task) && !ledger.IsStopping(task) && isSlowed(task) {
		cell.slowed.addTask(task)
	}
}

func (f *fleet) markChanged(cell *cellEntry) {
	if !cell.isUnranked {
		cell.isUnranked = true
		f.unranked = append(f.unranked, cell)
	}
	if !cell.isChanged {
		cell.isChanged = true
		f.changed = append(f.changed, cell)
	}
}

// prefetchCells loads the next cells, and stepCount steps of their timelines,
// whenever a loop over cells reaches an index that begins a chunk.
func (f *fleet) prefetchCells(cells []*cellEntry, index, stepCount int) {
	if index%ledger.PrefetchCount != 0 || len(cells) == index+1 {
		return
	}
	cells = cells[index:min(index+ledger.PrefetchCount, len(cells))]
	for _, cell := range cells {
		prefetch.Struct(cell)
	}
	for _, cell := range cells {
		prefetch.Struct(cell.Cell)
		prefetch.Struct(&cell.platform.byFreeLoad.Level)
		prefetch.Struct(&cell.platform.queues.count)
	}
	for _, cell := range cells {
		cell.Timeline.Prefetch(stepCount)
	}
}

// rankCells brings the pools' indexes up to date with the changes observed so far.
func (f *fleet) rankCells(now int64) {
	for index, cell := range f.unranked {
		f.prefetchCells(f.unranked, index, rankedSteps)
		cell.isUnranked = false
		if !cell.isRemoved {
			f.rankCell(now, cell)
		}
	}
	f.unranked = f.unranked[:0]
}

func (f *fleet) rankCell(now int64, cell *cellEntry) {
	if !cell.isSchedulable || cell.isCordoned {
		f.countLimit(cell, timeline.Load{})
		cell.rankTolerance = 0
		f.all.byFreeLoad.Remove(cell)
		cell.platform.byFreeLoad.Remove(cell)
		return
	}
	f.countLimit(cell, cell.Timeline.GetLimit(now))
	free := cell.Timeline.MinimumFreeDraw(now, now+freeWindow).Minus(cell.trend.PredictRamp(now, estimates.RampLookahead))
	key := min(free.Power, free.Heat)
	if vacancy := cell.GetVacancy(); vacancy.Get(timeline.Slots) <= 0 {
		key = 0
	}
	cell.rankTolerance = key / placement.BucketsPerOctave
	f.all.byFreeLoad.Put(cell, key)
	cell.platform.byFreeLoad.Put(cell, key)
}

// countLimit makes limit the cell's term of the totals.
func (f *fleet) countLimit(cell *cellEntry, limit timeline.Load) {
	for resource := range timeline.FootprintCount {
		limit.Set(resource, min(limit.Get(resource), maxCountedBytes))
	}
	if limit == cell.countedLimit {
		return
	}
	f.capacity = f.capacity.Plus(limit).Minus(cell.countedLimit)
	const minShareDivisor = 100/minSharePercent + 1
	f.minShare = f.capacity.DividedBy(minShareDivisor)
	cell.platform.power += limit.Power - cell.countedLimit.Power
	cell.countedLimit = limit
}

// getLargeSizeClass returns the lowest size class whose tasks need more than a quarter of the median cell.
func (f *fleet) getLargeSizeClass() int {
	return min(estimates.GetSizeClass(f.all.ratings.GetMedianPower()/4)+1, estimates.SizeClassCount)
}

func (f *fleet) isLarge(spec *ledgerpb.Spec) bool {
	return estimates.GetSizeClass(spec.Power) >= f.getLargeSizeClass()
}

// hasLargeTasks reports whether large tasks request about minLargePercent or more of the live tasks' power.
func (f *fleet) hasLargeTasks() bool {
	largeSizeClass := f.getLargeSizeClass()
	var total, large int
	for size, count := range f.liveBySize {
		total += count << size
		if size >= largeSizeClass {
			large += count << size
		}
	}
	return 100*large > minLargePercent*total
}

// listPools appends the pools that spec allows to pools.
func (f *fleet) listPools(spec *ledgerpb.Spec, pools []*pool) []*pool {
	if len(spec.Platforms) == 0 {
		return append(pools, f.all)
	}
	for _, name := range spec.Platforms {
		if platform := f.platforms[name]; platform != nil && !slices.Contains(pools, platform) {
			pools = append(pools, platform)
		}
	}
	return pools
}

func (f *fleet) setRating(cell *cellEntry, rating timeline.Load) {
	if rating == cell.rating {
		return
	}
	for _, pool := range []*pool{f.all, cell.platform} {
		pool.ratings.Add(cell.rating, -1)
		pool.ratings.Add(rating, 1)
	}
	cell.rating = rating
	f.resetSelections()
}

// getBestRating returns the most that any one cell which spec allows can provide of each resource, or zero if there is no such cell.
func (f *fleet) getBestRating(now int64, spec *ledgerpb.Spec) (best timeline.Load) {
	if selected := f.findSelection(spec); selected != nil {
		return selected.getBestRating(now, f.all.ratings.LastAddedAt)
	}
	if len(spec.Platforms) == 0 {
		return f.all.ratings.GetBest(now)
	}
	var buffer [4]*pool
	for _, pool := range f.listPools(spec, buffer[:0]) {
		best = best.Max(pool.ratings.GetBest(now))
	}
	return best
}
