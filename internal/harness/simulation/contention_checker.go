package simulation

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	// disturbanceRecoveryTime is for how long after its repair a fault or a cut excuses a loss.
	disturbanceRecoveryTime = 10 * time.Second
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
	// disturbedUntil is when the last fault or cut ceases to excuse a loss, and faultyUntil when the last fault does.
	disturbedUntil, faultyUntil time.Duration
	histories                   map[uint64]*taskHistory
	// savedRunTimes holds the run time that each captured version includes.
	savedRunTimes map[versionKey]time.Duration
	// gainerIDs lists the tasks that had no reservation before the present transaction, and have one in it, or that begin to move to another cell.
	gainerIDs []uint64
}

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
	// losingRecord is its previous record during a transaction that stops or fences that instance, and shortenedEpoch is its epoch if its evictor was an urgent higher rank then.
	losingRecord   *ledgerpb.Task
	shortenedEpoch uint64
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
	return &contentionChecker{shard: shard, tenantCount: int64(tenantCount), histories: map[uint64]*taskHistory{}, savedRunTimes: map[versionKey]time.Duration{}}
}

// recordFault notes a fault that begins now, and lasts for duration.
func (c *contentionChecker) recordFault(duration time.Duration) {
	c.recordDisturbance(duration)
	c.faultyUntil = max(c.faultyUntil, c.shard.cluster.Now()+duration+disturbanceRecoveryTime)
}

// recordDisturbance notes a fault or a cut that begins now, and lasts for duration.
func (c *contentionChecker) recordDisturbance(duration time.Duration) {
	c.disturbedUntil = max(c.disturbedUntil, c.shard.cluster.Now()+duration+disturbanceRecoveryTime)
	for _, history := range c.histories {
		history.feasibleSince = 0
	}
}

func (c *contentionChecker) isDisturbed() bool { return c.shard.cluster.Now() < c.disturbedUntil }

// observeTask is called before task replaces old, which may be nil.
func (c *contentionChecker) observeTask(old, task *ledgerpb.Task) {
	if !isLive(old) {
		c.histories[task.Id] = &taskHistory{admittedAt: c.shard.time}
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
	if task.Lease != nil {
		history.leasedEpoch, history.leaseEvictorID = task.Epoch, task.Eviction.GetBeneficiaryId()
	}
	if occupiesMemory(old) && task.Eviction != nil {
		history.evictorID = task.Eviction.BeneficiaryId
	}
	if !c.shard.hasReservation(old) && c.shard.hasReservation(task) || old.GetMove() == nil && task.Move.GetTarget() != "" {
		c.gainerIDs = append(c.gainerIDs, task.Id)
	}
	if occupiesMemory(old) && getStop(old) == nil && (getStop(task) != nil || task.Epoch != old.Epoch) {
		history.losingRecord, history.lostProfileAt = old, c.shard.cluster.Now()
	}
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
		// The cell stops the job later, when its evictor may have finished or been updated.
		if old := history.losingRecord; old != nil {
			instance := history.instance
			if instance == nil || instance.task.Epoch != old.Epoch {
				instance = &job{task: old} // The cell may yet start it before the stop arrives.
			}
			if c.hasUrgentEvictor(history.evictorID, instance) {
				history.shortenedEpoch = old.Epoch
			}
		}
		history.losingRecord = nil
	}
	c.gainerIDs = nil
}

// hasUrgentEvictor reports whether the task that takes the profile of instance may shorten its save.
// An eviction that takes a lease's power names no task, so any competitor that gets a reservation in the same transaction counts.
func (c *contentionChecker) hasUrgentEvictor(evictorID uint64, instance *job) bool {
	if evictorID != 0 {
		evictor := c.shard.liveTasks[evictorID]
		return evictor != nil && c.mayShortenSave(evictor, instance)
	}
	return slices.ContainsFunc(c.gainerIDs, func(id uint64) bool {
		return c.sharesBudget(c.shard.liveTasks[id], instance.task) && c.mayShortenSave(c.shard.liveTasks[id], instance)
	})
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

// checkSaveTime checks that a program which can save its state loses no work when it is stopped,
// unless a fault, a cut, its own deadline or a higher-ranked task leaves no time for the save.
func (c *contentionChecker) checkSaveTime(stopped *job) {
	task, cluster := c.shard.findTask(stopped.task.RequestId), c.shard.cluster
	isAutomatic := stopped.task.Spec.CheckpointMode == umbrav1.CheckpointMode_CHECKPOINT_MODE_AUTOMATIC
	hasEnded := stopped.hasExited || !isLive(task) || task.FailedAttempts != stopped.task.FailedAttempts || task.RequeueCount != stopped.task.RequeueCount
	if c.isDisturbed() || hasEnded || !isAutomatic && task.Spec.StopSignal == "" {
		return
	}
	cluster.counters["saves checked"]++
	expectedRunTime := stopped.runTime
	switch {
	case isAutomatic:
	case stopped.runTimeAtResponse > 0:
		expectedRunTime = stopped.runTimeAtResponse
	case stopped.hasIgnoredSignal():
		return
	}
	resumePoint := task.Checkpoint
	if points := task.Recovery.GetPoints(); len(points) > 0 {
		resumePoint = points[len(points)-1]
	}
	lostTime := expectedRunTime - c.savedRunTimes[getVersionKey(task.Id, resumePoint.GetContent())]
	if lostTime <= 0 || task.Spec.Deadline-c.shard.time < maxSaveTime {
		return
	}
	if epoch := c.histories[task.Id].shortenedEpoch; epoch != 0 && epoch == stopped.task.Epoch || c.hasUrgentHigherRank(stopped) {
		cluster.counters["saves shortened by a higher rank"]++
		return
	}
	cluster.Failf("save time: epoch %d on %s lost %v of work without a fault, a cut or an urgent higher rank (signalled=%t, powered for %v since): %v",
		stopped.task.Epoch, stopped.task.Cell, lostTime, stopped.isSignalled, stopped.poweredGraceTime, taskSummary{task})
}

// hasUrgentHigherRank reports whether a competitor of the job may shorten its save.
func (c *contentionChecker) hasUrgentHigherRank(stopped *job) bool {
	for _, other := range c.shard.liveTasks {
		if other.Id != stopped.task.Id && c.sharesBudget(other, stopped.task) && c.mayShortenSave(other, stopped) {
			return true
		}
	}
	return false
}

func (c *contentionChecker) isOverrunning(instance *job) bool {
	spec := c.shard.liveTasks[instance.task.Id].Spec
	return spec.MayOverrun && instance.runTime+programInterval >= time.Duration(spec.Duration)*time.Millisecond
}

// mayShortenSave reports whether other may outrank the job, and cannot wait for its save.
// The checker does not compute shares, so either of two tenants' tasks, or of two critical ones, may have the higher class.
func (c *contentionChecker) mayShortenSave(other *ledgerpb.Task, stopped *job) bool {
	task, own := c.shard.liveTasks[stopped.task.Id], c.histories[stopped.task.Id]
	hasLeaseRank := c.isOverrunning(stopped) || task.Lease != nil || own.leasedEpoch == stopped.task.Epoch && own.leaseEvictorID == other.Id
	if hasLeaseRank && !c.shard.hasReservation(other) && other.Move.GetTarget() != stopped.task.Cell {
		return false
	}
	history := c.histories[other.Id]
	hasStartedEarlier := history.instance != nil && (own.instance == nil || history.firstStartedAt < own.firstStartedAt)
	if history.instance == nil && !ledger.NeedsObject(other.Spec) { // The cell runs such a job without a driver, so it has no instance here.
		hasStartedEarlier = other.StartedAt != 0 && other.StartedAt < task.StartedAt
	}
	mayOutrank := hasLeaseRank || other.Tenant != task.Tenant || isCritical(other) || other.Spec.Priority > task.Spec.Priority || other.Spec.Priority == task.Spec.Priority && hasStartedEarlier
	end := other.Spec.Deadline
	if windows := c.shard.cells[other.Cell].GetMaintenanceWindows(); len(windows) > 0 {
		end = min(end, windows[0].Start)
	}
	// A running job that forbids suspension would lose its own work in a wait.
	isRunning := history.instance != nil && history.instance.task.Epoch == other.Epoch && history.startedAt <= own.lostProfileAt
	isUninterruptible := other.Spec.ForbidSuspension && (hasStartedEarlier || isRunning && other.Spec.Priority > task.Spec.Priority) && occupiesMemory(other) && own.evictorID == other.Id
	// A restarted task repeats the extensions that it has needed.
	work := other.Spec.Duration * other.Spec.Power
	if other.Lease == nil {
		work += max(0, other.ExtraWork-other.WorkDone)
	}
	return mayOutrank && (isUninterruptible || end-c.shard.time < work/other.Spec.MinPower+maxSaveTime+rejectionMargin)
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
