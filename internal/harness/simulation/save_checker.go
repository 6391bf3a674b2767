package simulation

import (
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// saveMargin is the milliseconds, besides a grace period, for which a save may delay a task: the capture, the transfer and the slack that the task keeps.
const saveMargin = 5_000

// observeSave is the part of observeTask that follows the saves of the task's instance.
func (c *contentionChecker) observeSave(history *taskHistory, old, task *ledgerpb.Task) {
	if !occupiesMemory(old) {
		return
	}
	isEnded := getStop(old) == nil && (getStop(task) != nil || task.Epoch != old.Epoch)
	hasNewClaim := task.Eviction != nil && (old.Eviction == nil || task.Eviction.ReleaseAt < old.Eviction.ReleaseAt || task.Eviction.TakesFootprint && !old.Eviction.TakesFootprint)
	switch {
	case isEnded || hasNewClaim || task.Move != nil && (old.Move == nil || task.Move.DiscardsWork && !old.Move.DiscardsWork):
		history.losingRecord, history.lostProfileAt = old, c.shard.cluster.Now()
	case task.Epoch == old.Epoch && task.Eviction == nil && task.Move == nil && ledger.FindSegment(ledger.GetProfile(task), c.shard.time) != nil:
		delete(history.shortenedEpochs, task.Epoch)
	}
}

// judgeLoss notes whether the present transaction has an excuse for what it takes from the instance of history.
// The cell stops the job later, when its evictor may have finished or been updated.
func (c *contentionChecker) judgeLoss(history *taskHistory) {
	old, instance := history.losingRecord, history.instance
	if history.losingRecord = nil; old == nil {
		return
	}
	if instance == nil || instance.task.Epoch != old.Epoch {
		instance = &job{task: old} // The cell may yet start it before the stop arrives.
	}
	if c.hasUrgentHigherRank(instance) {
		history.shortenedEpochs[old.Epoch] = true
	}
}

// isSaveDisturbed reports whether the servers or the job's cell have a fault. With countsCuts, so does a cut of its own cell.
func (c *contentionChecker) isSaveDisturbed(stopped *job, countsCuts bool) bool {
	now, own := c.shard.cluster.Now(), c.cellDisturbances[stopped.task.Cell]
	return countsCuts && now < own.until || now < max(own.faultyUntil, c.cellDisturbances[""].faultyUntil)
}

// checkSaveTime checks that a program which can save its state loses no work when it is stopped,
// unless a fault, a cut, its own deadline or a higher-ranked task leaves no time for the save.
func (c *contentionChecker) checkSaveTime(stopped *job) {
	task, cluster := c.shard.findTask(stopped.task.RequestId), c.shard.cluster
	isAutomatic := stopped.task.Spec.CheckpointMode == umbrav1.CheckpointMode_CHECKPOINT_MODE_AUTOMATIC
	hasEnded := stopped.hasExited || !isLive(task) || task.FailedAttempts != stopped.task.FailedAttempts || task.RequeueCount != stopped.task.RequeueCount
	if hasEnded || !isAutomatic && task.Spec.StopSignal == "" {
		return
	}
	if c.isSaveDisturbed(stopped, true) {
		cluster.counters["saves during a fault or a cut"]++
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
	lostTime := expectedRunTime - c.savedRunTimes[getVersionKey(task.Id, ledger.GetResumePoint(task).GetContent())]
	if lostTime <= 0 {
		return
	}
	remainingTime := max(rejectionMargin, task.Spec.Duration-stopped.runTime.Milliseconds())
	if task.Spec.Deadline-c.shard.time < min(maxSaveTime, remainingTime+task.Spec.StopGracePeriod+saveMargin) {
		cluster.counters["saves shortened by their deadline"]++
		return
	}
	if c.histories[task.Id].shortenedEpochs[stopped.task.Epoch] {
		cluster.counters["saves shortened by a higher rank"]++
		return
	}
	cluster.Failf("save time: epoch %d on %s lost %v of work without a fault, a cut or an urgent higher rank (signalled=%t, powered for %v since): %v",
		stopped.task.Epoch, stopped.task.Cell, lostTime, stopped.isSignalled, stopped.poweredGraceTime, taskSummary{task})
}

// hasUrgentHigherRank reports whether a task that may outrank the job has taken its resources, and could not wait for its save.
// An eviction that names its beneficiary also needs that task to outrank the job. A later start of it would delay the other reservations of the cell, so one of those may be the urgent one.
func (c *contentionChecker) hasUrgentHigherRank(stopped *job) bool {
	evictorID := c.histories[stopped.task.Id].evictorID
	evictor := c.shard.liveTasks[evictorID]
	for _, other := range c.shard.liveTasks {
		isPlaced := other.Id == evictorID || other.Lease == nil && !ledger.HasJobExited(other) && (c.shard.hasReservation(other) || other.Move.GetTarget() != "")
		if other.Id == stopped.task.Id || !isPlaced || !c.sharesBudget(other, stopped.task) && other.Id != evictorID || !c.isUrgent(other, stopped) {
			continue
		}
		if c.mayOutrank(other, stopped) && (evictor == nil || c.mayOutrank(evictor, stopped)) {
			return true
		}
	}
	return false
}

func (c *contentionChecker) isOverrunning(instance *job) bool {
	spec := c.shard.liveTasks[instance.task.Id].Spec
	return spec.MayOverrun && instance.runTime+programInterval >= time.Duration(spec.Duration)*time.Millisecond
}

// hasStartedEarlier reports whether the first instance of other has preceded that of the job's task.
func (c *contentionChecker) hasStartedEarlier(other *ledgerpb.Task, stopped *job) bool {
	history, own := c.histories[other.Id], c.histories[stopped.task.Id]
	if history.instance == nil && !ledger.NeedsObject(other.Spec) { // The cell runs such a job without a driver, so it has no instance here.
		return other.StartedAt != 0 && other.StartedAt < c.shard.liveTasks[stopped.task.Id].StartedAt
	}
	return history.instance != nil && (own.instance == nil || history.firstStartedAt < own.firstStartedAt)
}

// mayOutrank reports whether other may have a higher rank than the job.
// The checker does not compute shares, so either of two tenants' tasks, or of two critical ones, may have the higher class.
func (c *contentionChecker) mayOutrank(other *ledgerpb.Task, stopped *job) bool {
	task, own := c.shard.liveTasks[stopped.task.Id], c.histories[stopped.task.Id]
	hasLeaseRank := c.isOverrunning(stopped) || task.Lease != nil || own.leasedEpoch == stopped.task.Epoch && own.leaseEvictorID == other.Id
	return hasLeaseRank || other.Tenant != task.Tenant || isCritical(other) || other.Spec.Priority > task.Spec.Priority ||
		other.Spec.Priority == task.Spec.Priority && c.hasStartedEarlier(other, stopped)
}

// isUrgent reports whether other cannot wait for the save of the job.
func (c *contentionChecker) isUrgent(other *ledgerpb.Task, stopped *job) bool {
	task, own, history := c.shard.liveTasks[stopped.task.Id], c.histories[stopped.task.Id], c.histories[other.Id]
	end := other.Spec.Deadline
	if windows := c.shard.cells[other.Cell].GetMaintenanceWindows(); len(windows) > 0 {
		end = min(end, windows[0].Start)
	}
	// A running job that forbids suspension would lose its own work in a wait.
	isRunning := history.instance != nil && history.instance.task.Epoch == other.Epoch && history.startedAt <= own.lostProfileAt
	isUninterruptible := other.Spec.ForbidSuspension && (c.hasStartedEarlier(other, stopped) || isRunning && other.Spec.Priority > task.Spec.Priority) && occupiesMemory(other) && own.evictorID == other.Id
	// A restarted task repeats the extensions that it has needed.
	work := other.Spec.Duration * other.Spec.Power
	if other.Lease == nil {
		work += max(0, other.ExtraWork-other.WorkDone)
	}
	delay := task.Spec.StopGracePeriod + saveMargin
	// A move occupies its target at once, so it could wait only after a save of its own. A late reservation may have no later one to take.
	if count := len(other.Reservation); other.Move != nil || count > 0 && end-other.Reservation[count-1].End < delay {
		delay = maxSaveTime
	}
	return isUninterruptible || end-c.shard.time < work/other.Spec.MinPower+delay+rejectionMargin
}
