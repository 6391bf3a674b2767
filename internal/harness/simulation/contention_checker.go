package simulation

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	// disturbanceRecoveryTime is for how long after its repair a fault or a cut excuses a restart or a rejection.
	disturbanceRecoveryTime = 10 * time.Second
	// saveRecoveryTime is the same for a loss of work.
	saveRecoveryTime = 3 * time.Second
	// maxSaveTime bounds, in milliseconds, the save time of any job of the contention workload.
	maxSaveTime = 12_000
	// rejectionMargin is the milliseconds before its deadline at which a task stops waiting.
	rejectionMargin = 3_000
	// startMargin bounds, in milliseconds, the padding of a profile and the stop of the jobs that it displaces.
	startMargin = 2_000
)

// contentionChecker checks who loses what to whom. It compares what happens to the jobs
// on the cells with the specs, statuses and reservations, and reads no other state of the planner.
type contentionChecker struct {
	shard       *ledgerChecker
	tenantCount int64
	// disturbedUntil is when the last fault or cut ceases to excuse a restart or a rejection.
	disturbedUntil time.Duration
	// cellDisturbances is by cell, and has those of the servers under "".
	cellDisturbances map[string]disturbance
	histories        map[uint64]*taskHistory
	// savedRunTimes holds the run time that each captured version includes.
	savedRunTimes map[versionKey]time.Duration
}

// disturbance is until when the cuts and faults of a cell excuse a loss, and until when its faults do.
type disturbance struct{ until, faultyUntil time.Duration }

// taskHistory is what has happened to a task since its submission or its last requeue.
type taskHistory struct {
	// admittedAt is the ledger time of that submission or requeue.
	admittedAt int64
	// instance is the last one that a cell has started, at startedAt, or nil.
	instance                  *job
	firstStartedAt, startedAt time.Duration
	// reclaimedAt is when it last took back power that it had lent, which displaces the leases on its cell as a start does.
	reclaimedAt time.Duration
	// leasedEpoch is the last epoch in which it had a lease, or 0.
	leasedEpoch uint64
	// leaseEvictorID is the beneficiary of the eviction that its last record with a lease had, or 0. That eviction outlasts an update which ends the lease.
	leaseEvictorID uint64
	// evictorID is the last task that an eviction of that instance has named, or 0.
	evictorID uint64
	// losingRecord is its previous record during a transaction that takes power or time from that instance.
	// shortenedEpochs has the epochs in which an urgent higher rank has done so, unless a profile has covered the job since.
	losingRecord    *ledgerpb.Task
	shortenedEpochs map[uint64]bool
	// lostProfileAt is when the last such transaction committed.
	lostProfileAt time.Duration
	// wasDrained is set if its cell has been draining since then.
	wasDrained bool
	// displacerIDs lists the tasks that have each explained one restart.
	displacerIDs            []uint64
	unexplainedRestartCount int
	// feasibleSince is the ledger time since which only lower ranks have been in the way of the critical task, or 0.
	feasibleSince int64
}

func newContentionChecker(shard *ledgerChecker, tenantCount int) *contentionChecker {
	return &contentionChecker{shard: shard, tenantCount: int64(tenantCount), histories: map[uint64]*taskHistory{}, savedRunTimes: map[versionKey]time.Duration{},
		cellDisturbances: map[string]disturbance{}}
}

// recordFault notes a fault of the servers that begins now and lasts for duration.
func (c *contentionChecker) recordFault(duration time.Duration) { c.recordCellFault("", duration) }

// recordCellFault is recordFault for the named cell.
func (c *contentionChecker) recordCellFault(cellName string, duration time.Duration) {
	c.recordDisturbance(cellName, duration)
	end := c.shard.cluster.Now() + duration + saveRecoveryTime
	c.cellDisturbances[cellName] = disturbance{c.cellDisturbances[cellName].until, max(c.cellDisturbances[cellName].faultyUntil, end)}
}

// recordDisturbance is recordCellFault for a fault or a cut. With an empty cellName, it excuses no loss of work.
func (c *contentionChecker) recordDisturbance(cellName string, duration time.Duration) {
	end := c.shard.cluster.Now() + duration
	c.disturbedUntil = max(c.disturbedUntil, end+disturbanceRecoveryTime)
	c.cellDisturbances[cellName] = disturbance{max(c.cellDisturbances[cellName].until, end+saveRecoveryTime), c.cellDisturbances[cellName].faultyUntil}
	for _, history := range c.histories {
		history.feasibleSince = 0
	}
}

func (c *contentionChecker) isDisturbed() bool { return c.shard.cluster.Now() < c.disturbedUntil }

// observeTask is called before task replaces old, which may be nil.
func (c *contentionChecker) observeTask(old, task *ledgerpb.Task) {
	if !isLive(old) {
		c.histories[task.Id] = &taskHistory{admittedAt: c.shard.time, shortenedEpochs: map[uint64]bool{}}
	}
	if !isLive(old) || old.Spec.Revision != task.Spec.Revision {
		c.histories[task.Id].feasibleSince = 0
		c.updateFeasibility(task)
		// An updated task competes anew.
		for _, other := range c.histories {
			other.displacerIDs = slices.DeleteFunc(other.displacerIDs, func(id uint64) bool { return id == task.Id })
		}
	}
	if lent := old.GetNeededPower(); lent != 0 && occupiesMemory(task) && task.Epoch == old.Epoch && (task.NeededPower == 0 || task.NeededPower > lent) {
		c.histories[task.Id].reclaimedAt = c.shard.cluster.Now()
	}
	history := c.histories[task.Id]
	if task.Lease != nil || old.GetLease() != nil && old.Epoch == task.Epoch {
		history.leasedEpoch, history.leaseEvictorID = task.Epoch, task.Eviction.GetBeneficiaryId()
	}
	if occupiesMemory(old) && task.Eviction != nil {
		history.evictorID = task.Eviction.BeneficiaryId
	}
	c.observeSave(history, old, task)
	if task.Status == ledgerpb.Status_STATUS_REJECTED {
		c.checkRejection(task)
	}
}

// observeTransaction is called after all records of a transaction have been replaced.
func (c *contentionChecker) observeTransaction() {
	for _, task := range c.shard.liveTasks {
		c.updateFeasibility(task)
		history := c.histories[task.Id]
		if c.shard.cells[task.Cell].GetDraining() {
			history.wasDrained = true
		}
		c.judgeLoss(history)
	}
}

// checkRestart checks that the restarts of a task are bounded. Faults and drains explain any number, and every other task explains one.
// Beyond those and its attempts, a task restarts at most once for each doubling of its duration that its deadline allows.
func (c *contentionChecker) checkRestart(started *job) {
	task, history, cluster := started.task, c.histories[started.task.Id], c.shard.cluster
	previous, previousStart, wasDrained, evictorID := history.instance, history.startedAt, history.wasDrained, history.evictorID
	history.instance, history.startedAt, history.wasDrained, history.evictorID = started, cluster.Now(), false, 0
	if previous == nil {
		history.firstStartedAt = cluster.Now()
		return
	}
	if previousStart < c.disturbedUntil || wasDrained {
		return
	}
	cluster.counters["restarts checked"]++
	for _, other := range listByKey(c.histories) {
		if other == history || other.instance == nil {
			continue
		}
		hasStarted := other.startedAt > previousStart && c.sharesBudget(other.instance.task, previous.task)
		hasReclaimed := other.reclaimedAt > previousStart && other.instance.task.Cell == previous.task.Cell && history.leasedEpoch >= previous.task.Epoch
		if (hasStarted || hasReclaimed) && !slices.Contains(history.displacerIDs, other.instance.task.Id) {
			history.displacerIDs = append(history.displacerIDs, other.instance.task.Id)
			return
		}
	}
	// The job may have been evicted for the extension of an earlier one.
	if evictor := c.histories[evictorID]; evictor != nil && evictor != history && evictor.instance != nil && c.sharesBudget(evictor.instance.task, previous.task) && !slices.Contains(history.displacerIDs, evictorID) {
		history.displacerIDs = append(history.displacerIDs, evictorID)
		return
	}
	// A job that has saved for a reserved window can restart elsewhere before that window begins.
	if evictor := c.shard.liveTasks[evictorID]; evictor.GetPhase() == ledgerpb.Phase_PHASE_RESERVED && c.sharesBudget(evictor, previous.task) {
		// An overrun may use the rest of the time before that window too, if each further instance uses half of it.
		hasUsedHalf := history.leasedEpoch == previous.task.Epoch && len(evictor.Reservation) > 0 && (cluster.Now()-previousStart).Milliseconds() >= evictor.Reservation[0].Start-c.shard.time
		if hasUsedHalf || !slices.Contains(history.displacerIDs, evictorID) {
			history.displacerIDs = append(history.displacerIDs, evictorID)
			return
		}
	}
	history.unexplainedRestartCount++
	doublingCount := bits.Len64(uint64((task.Spec.Deadline - history.admittedAt) / task.Spec.Duration))
	if limit := int(task.Spec.MaxAttempts) - 1 + doublingCount; history.unexplainedRestartCount > limit {
		cluster.Failf("restarts: %v has restarted %d times without a fault, a drain or a new competitor, expected at most %d", taskSummary{task}, history.unexplainedRestartCount, limit)
	}
}

// sharesBudget reports whether other competes with task for its cell or for a quota.
func (c *contentionChecker) sharesBudget(other, task *ledgerpb.Task) bool {
	power, work := c.shard.getQuota(task.Tenant)
	return other.Cell == task.Cell || other.Move.GetTarget() == task.Cell || other.Tenant == task.Tenant && power+work > 0
}

func isCritical(task *ledgerpb.Task) bool {
	return task.Spec.Priority == umbrav1.Priority_PRIORITY_CRITICAL
}

// checkRejection checks that no critical task is rejected before its first start while lower ranks hold what it needs.
func (c *contentionChecker) checkRejection(task *ledgerpb.Task) {
	history := c.histories[task.Id]
	if !isCritical(task) || history.instance != nil {
		return
	}
	c.shard.cluster.counters["critical rejections checked"]++
	latestStart := task.Spec.Deadline - max(rejectionMargin, task.Spec.Duration)
	if slack := latestStart - max(history.feasibleSince, task.Spec.EarliestStart); history.feasibleSince != 0 && slack >= startMargin {
		c.shard.cluster.Failf("rank: only lower ranks held what a critical task needed from %d ms before its latest start: %v", slack, taskSummary{task})
	}
}

func (c *contentionChecker) updateFeasibility(task *ledgerpb.Task) {
	// A task that is requeued with all of its duration done has the lowest rank, like any overrun.
	isOverrunning := task.Spec.MayOverrun && task.WorkDone > task.Spec.Power*task.Spec.Duration
	if history := c.histories[task.Id]; isCritical(task) && !isOverrunning && !c.isDisturbed() && c.fitsBesideCriticalTasks(task) {
		history.feasibleSince = cmp.Or(history.feasibleSince, c.shard.time)
	} else {
		history.feasibleSince = 0
	}
}

// demand is what tasks have requested together. Their heat is proportional to their power, and never binds first.
type demand struct{ power, memoryBytes, work int64 }

// sumCriticalDemand sums the critical tasks other than task that have a cell, do not overrun, and satisfy isIncluded.
func (c *contentionChecker) sumCriticalDemand(task *ledgerpb.Task, isIncluded func(*ledgerpb.Task) bool) (sum demand) {
	for _, other := range c.shard.liveTasks {
		spec, instance := other.Spec, c.histories[other.Id].instance
		// Only a first instance is certain to have no more than its declared duration reserved.
		isOverrunning := spec.MayOverrun && other.Epoch == 1 && instance != nil && !instance.hasExited && instance.runTime.Milliseconds() > spec.Duration+maxSaveTime
		if other.Id != task.Id && isCritical(other) && other.Cell != "" && !isOverrunning && isIncluded(other) {
			sum = demand{sum.power + spec.Power, sum.memoryBytes + spec.MemoryBytes, sum.work + spec.Power*max(spec.MaxDuration, spec.Deadline-c.shard.time)}
		}
	}
	return sum
}

// fitsBesideCriticalTasks reports whether task is certain to have the critical class, and fits its quota and a cell once all lower classes have yielded.
func (c *contentionChecker) fitsBesideCriticalTasks(task *ledgerpb.Task) bool {
	const cellPower, maxCriticalPercent = ratedPower - safetyShare, 60
	cells := slices.DeleteFunc(listByKey(c.shard.cells), func(cell *ledgerpb.Cell) bool {
		return cell.Draining || len(cell.MaintenanceWindows) > 0 || cell.Quarantine != nil
	})
	// While most cells are in maintenance, too few remain for the copies of a task with data.
	if 2*len(cells) < len(c.shard.cells) && (task.Spec.Exec != nil || task.Spec.StateBytes > 0) {
		return false
	}
	spec, all := task.Spec, c.sumCriticalDemand(task, func(*ledgerpb.Task) bool { return true })
	sharePercent := int64(len(cells)) * min(maxCriticalPercent, 100/c.tenantCount)
	if all.power >= cellPower/100*sharePercent || all.memoryBytes >= memoryBytes/100*sharePercent {
		return false
	}
	own := c.sumCriticalDemand(task, func(other *ledgerpb.Task) bool { return other.Tenant == task.Tenant })
	if power, work := c.shard.getQuota(task.Tenant); power > 0 && own.power+spec.Power > power || work > 0 && own.work+spec.Power*(spec.Duration+maxSaveTime) > work {
		return false
	}
	return slices.ContainsFunc(cells, func(cell *ledgerpb.Cell) bool {
		held := c.sumCriticalDemand(task, func(other *ledgerpb.Task) bool { return other.Cell == cell.Name || other.Move.GetTarget() == cell.Name })
		return (len(spec.Platforms) == 0 || slices.Contains(spec.Platforms, cell.Platform)) && held.power+spec.Power < cellPower && held.memoryBytes+spec.MemoryBytes <= memoryBytes
	})
}
