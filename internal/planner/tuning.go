package planner

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
)

// This file has the constants of the scheduling policy. Each group names the journal
// entry with its measurements. Times are milliseconds.

// The fluid plan: journal/fluid-plan.md.
const (
	// maxPlanHorizon bounds the waits and the durations that a plan considers.
	maxPlanHorizon = 30 * 24 * 3_600_000
	// A latest start is rounded by the duration over rankPrecisionDivisor, so that a plan has few distinct times.
	rankPrecisionDivisor = 16
	// Arrivals count as inflowPercent of their rate, because cells cannot be filled completely.
	inflowPercent = 120
	// A waiter leaves the plan when its start is late by a quarter of its wait, and by minWindowTolerance.
	minWindowTolerance = 1_000
)

// Estimated windows: journal/honest-windows.md.
const (
	// A short wait is estimated from recent starts. It is at most the live tasks' mean duration over shortWaitDivisor, but within minShortWait
	// and maxShortWait. Only blockingPercent of the power ahead then counts, since most of it waits for larger pieces.
	shortWaitDivisor = 16
	minShortWait     = 4_000
	maxShortWait     = 1_800_000
	blockingPercent  = 30
	// If at most maxPromptWaiters of a task's size are ahead, and they take at most promptWaitPercent of a
	// short wait, no other waiter counts. The stated wait is then at least promptWait.
	maxPromptWaiters  = 8
	promptWaitPercent = 75
	promptWait        = 1_000
	// A task that arrivals keep overtaking starts when it has lateStartPercent of its slack left.
	lateStartPercent = 15
	// overtakingSampleCount is about how many arrivals the measure of overtaking averages.
	overtakingSampleCount = 16
)

// Advance reservations: journal/booking.md.
const (
	// minShortBacklog waiters are a short backlog in any fleet, and so is one for each cell.
	minShortBacklog = 16
	// In a long backlog a task is urgent, and reserves, from reservationLeadPercent of its duration before its expiry.
	// An earlier reservation would take the near future from more urgent tasks. A cell must drain for a large task.
	reservationLeadPercent = 5
	largeLeadPercent       = 80
	// An urgent standard task that the plan has not selected reserves too, while fewer than entitledBacklogFactor
	// short backlogs of standard tasks wait. A batch task does so while the fleet holds no load for those.
	entitledBacklogFactor = 2
	// maxTasksForAdvanceReservation on a cell end its advance reservations, which leaves slots for tasks that start now.
	maxTasksForAdvanceReservation = ledger.MaxTasksPerCell * 3 / 4
)

// Priorities and shares: journal/fairness.md and journal/fluid-plan.md.
const (
	// A tenant's share of each resource is its weight over the weights of all tenants with live tasks. Among
	// thousands of tenants that would be less than one job, so each unit of weight is worth at least a minimum share.
	minSharePercent         = 1
	minCriticalSharePercent = 5
	// minStageSharePercent replaces minSharePercent for an urgent stage of a pipeline that has begun; see journal/pipeline-admission.md.
	minStageSharePercent = 5
	// A tenant's standard tasks yield to others' batch tasks only beyond a share with the minimum minDominantPercent.
	minDominantPercent = 25
	// maxCriticalPercent of the fleet can have the critical class, and maxCriticalCellPercent
	// of a cell goes to critical tasks while others have capacity. A 35% cut spares both.
	maxCriticalPercent     = 60
	maxCriticalCellPercent = 55
	// While more than holdWaiterPercent urgent standard tasks wait for each 100 cells, a
	// batch task takes only a cell that has 1/heldLoadDivisor of its limit free.
	holdWaiterPercent = 5
	heldLoadDivisor   = 4
	// Such a task is urgent if its latest start is at most urgencyMargin after the
	// start of the last standard waiter. That is estimated again after urgencyInterval.
	urgencyMargin   = 1_000
	urgencyInterval = 250
	// No load is held unless minUrgentPercent of the waiting standard work is urgent.
	minUrgentPercent = 50
	// A surplus is measured over surplusHorizonPercent of the live tasks' mean duration. The arrivals in
	// that time are expected to do surplusArrivalPercent of their work in it. See journal/goodput-losses.md.
	surplusHorizonPercent = 70
	surplusArrivalPercent = 70
)

// The search for a cell: journal/planner-cost.md and journal/weak-workloads.md.
const (
	// probeCount bounds the cells that one search tries. A pool of at most that many is searched exhaustively.
	probeCount = 32
	// backlogProbeCount replaces it for load that is free now, in a long backlog; see journal/full-fleet-speed.md.
	backlogProbeCount = 8
	// freeWindow is for how long a load must be free to count in a cell's rank.
	freeWindow = 1_000
	// Best fit applies while large tasks request minLargePercent of the live power, and to cells with fewer than maxPackedTasks.
	minLargePercent = 2
	maxPackedTasks  = 128
	// In a fleet of minBatchingCellCount cells or more, a cell is rarely in the CPU's cache. Up to maxPlacementBatchLength
	// tasks of one millisecond then share a cell, and an exit from a cell with minBusyTasks may leave its rank unchanged.
	minBatchingCellCount    = 1024
	maxPlacementBatchLength = 16
	minBusyTasks            = 16
)

// The search for a waiter: journal/planner-cost.md.
const (
	// A fill tries at most maxMissesPerQueue waiters of one queue without success, and maxMissesPerFill in all.
	maxMissesPerQueue = 8
	maxMissesPerFill  = 32
	// After a miss, a fill with lent power skips the ranks within that waiter's duration over skippedRankDivisor,
	// doubled for each miss in the queue; see journal/mission-at-full-size-goodput.md.
	skippedRankDivisor = 32
	// displacedRankLead is how much earlier than others a task ranks that has work or a reserved window to lose.
	displacedRankLead = 24 * 3_600_000
	// minSpeedup is the least time by which a new profile must finish earlier.
	minSpeedup = 400
)

// Preemption: journal/making-room.md and journal/relocation.md.
const (
	// preemptionProbeCount bounds the cells on which one attempt tries to preempt, except for a large task that is
	// critical, has work to lose or relocates others. maxPreemptionCost ends it among cells with very many tasks.
	preemptionProbeCount = 16
	maxPreemptionCost    = 3 * commit.TickCost
	// A planner whose rate of cost is below idleCostRate has the time for idleProbeCount cells instead; see journal/goodput-losses.md.
	idleProbeCount = 64
	idleCostRate   = busyCostRate / 4
	// In a long backlog, a plan is made only on a cell that can spare the task's work and unusablePercent
	// of its limits; see journal/full-fleet-speed.md. The index for that lasts for obligationLifetime.
	unusablePercent    = 8
	obligationLifetime = 10_000
	// An urgent task may postpone others if it is at most preemptingSizeClasses below a large one, or if the planner is idle.
	preemptingSizeClasses = 4
	// A task with precedence preempts others only to gain more than its duration over minGainDivisor.
	minGainDivisor = 20
	// A job is relocated for a task with minRelocationRatio times its power, if it
	// has minRelocationSlack and its data crosses the backplane in maxRelocationWireTime.
	minRelocationRatio    = 3
	minRelocationSlack    = 1_000
	maxRelocationWireTime = 100
)

// Moves away from a cut: journal/making-room.md and journal/transfer-heat.md.
const (
	// A job without a reservation waits moveDelayFactor times the wire time of its
	// state before it moves, or its slack over moveDelayDivisor if that is less.
	moveDelayFactor  = 10
	moveDelayDivisor = 8
	// moveConfirmationDelay is for how long a target must stay available before a move that
	// loses work begins. It exceeds the time by which the cells of one cut regain their limits apart.
	moveConfirmationDelay = 5_000
	// moveAllowanceFactor times the wire time of its state lets a move wait for others on the backplane.
	moveAllowanceFactor = 4
	// 1/transferHeadroomDivisor of the full-rate transfer heat stays free on a cell with
	// replicas. A platform's cells together can then receive at the full rate of their backplane.
	transferHeadroomDivisor = 16
)

// The shape of a profile: journal/margins.md and journal/weak-workloads.md.
const (
	// maxPadding bounds the padding of an extension.
	maxPadding = 5_000
	// A job that a cut postpones gets minCutPadding, or its duration over cutPaddingDivisor up to maxPadding; see journal/scale-10x.md.
	minCutPadding     = 300
	cutPaddingDivisor = 1_000
	// In a long backlog the finish margin is contendedStartMargin, or the duration over contendedStartDivisor if that is less.
	contendedStartMargin  = 700
	contendedStartDivisor = 32
	// minRun is the shortest run that is planned before a suspension, or the duration over minRunDivisor if that is less.
	minRun        = 500
	minRunDivisor = 16
	// A job with yieldingSlackFactor times its run time as slack leaves the least headroom for a ramp.
	yieldingSlackFactor = 3
	// A job that outlasts a ramp leaves headroom for all of it if its slack exceeds minRampSlack; see journal/ramp-of-long-jobs.md.
	minRampSlack = 600_000
	// An oscillation keeps no task waiting for a cell that has 1/unboundLoadDivisor of its limit free.
	unboundLoadDivisor = 2
)

// Timers: journal/planner-cost.md and journal/bounded-ticks.md.
const (
	// The delay between two searches for one waiter is firstRetryDelay plus retryGrowthFactor times its age, and at
	// least minRetryDelay. A started large task retries about interruptedRetryDivisor times as often.
	minRetryDelay           = 500
	firstRetryDelay         = 2_000
	retryGrowthFactor       = 3
	interruptedRetryDivisor = 8
	// Rejections are planned at rejectionsPerMillisecond, a fraction of what a shard
	// sustains. One that is due maxSpread before its deadline has time to spare.
	rejectionsPerMillisecond = 20
	maxSpread                = 120_000
	// maxVisitDelay is the longest time between two visits of a cell.
	maxVisitDelay = 10_000
)

// The cost of background work: journal/bounded-ticks.md and journal/starvation.md.
const (
	// minPhaseCost is what each phase of a Tick gets even beyond commit.TickCost, so that none starves.
	minPhaseCost = 100
	// postponedTickCost replaces commit.TickCost while requests wait; see journal/full-fleet-speed.md.
	postponedTickCost = 200
	// maxChangesPerPass bounds the tasks that a visit speeds up, starts or demotes
	// before the Tick may end, and maxDueVisits the cells that it ranks again because time has passed.
	maxChangesPerPass = 64
	maxDueVisits      = 256
	// The rate of cost for each millisecond is measured over costWindow. busyCostRate
	// takes about half of a core, and optional retries get only busyRetryCostRate beyond it.
	costWindow        = 250
	busyCostRate      = 1_000
	busyRetryCostRate = 20
	// At busyCostRate, each unit that a fill spends beyond usefulCost for each of its transactions
	// delays the cell's next fill by a millisecond, up to maxFillDelay.
	usefulCost   = 4 * commit.RecordCost
	maxFillDelay = 500
	// A planner is late once its ticks have been behind for maxLateness.
	maxLateness = 1_000
)

// The searches for preemption of one kind of task that is pinned to a platform may cost pinnedSearchBurst
// at once, and pinnedSearchCostRate in each millisecond. See journal/full-load.md.
const (
	pinnedSearchBurst    = 10 * commit.TickCost
	pinnedSearchCostRate = 8
)
