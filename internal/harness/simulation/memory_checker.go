package simulation

import (
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// occupiesMemory reports whether the task, which may be nil, has an instance that can still run.
func occupiesMemory(task *ledgerpb.Task) bool {
	return task.GetStatus() == ledgerpb.Status_STATUS_STARTED && task.Phase != ledgerpb.Phase_PHASE_EXITED && !getStop(task).GetTakesFootprint()
}

// getStop returns the eviction for which task, which may be nil, is stopping, or nil.
func getStop(task *ledgerpb.Task) *ledgerpb.Eviction {
	if task.GetPhase() != ledgerpb.Phase_PHASE_STOPPING {
		return nil
	}
	return task.Eviction
}

// explanation is a decision or an eviction.
type explanation interface {
	GetReason() umbrav1.ReasonCode
	GetResource() umbrav1.Resource
}

// yieldsMemory also holds for devices, which a job likewise keeps until its processes end.
func yieldsMemory(decision explanation) bool {
	resource := decision.GetResource()
	return decision.GetReason() == umbrav1.ReasonCode_REASON_CODE_PREEMPTED && (resource == umbrav1.Resource_RESOURCE_MEMORY || resource == umbrav1.Resource_RESOURCE_DEVICES)
}

// isMemoryEviction reports whether task ends the instance of old for the memory of another.
// A job that forbids suspension ends with its reservation or its lease in any case.
func (l *ledgerChecker) isMemoryEviction(old, task *ledgerpb.Task, hadReservation bool) bool {
	if task.Spec.GetForbidSuspension() && (!hadReservation || task.Lease != nil) {
		return false
	}
	if getStop(task).GetCause() == ledgerpb.EvictionCause_EVICTION_CAUSE_EXPIRY && old.Eviction.GetTakesFootprint() && l.isDeadlineOutOfReach(task) {
		return false // The task ends for its own deadline, before its scheduled eviction.
	}
	isFenced := task.Epoch > old.GetEpoch() && task.Decision.GetVersion() != old.GetDecision().GetVersion()
	return occupiesMemory(old) && !occupiesMemory(task) && (yieldsMemory(getStop(task)) || isFenced && yieldsMemory(task.Decision))
}

// isDeadlineOutOfReach reports whether task could not wait for the answer to a stop, and then do its remaining work before it is rejected.
func (l *ledgerChecker) isDeadlineOutOfReach(task *ledgerpb.Task) bool {
	const maxAnswerDelay = 3_000
	remainingTime := max(task.Spec.Duration, task.EstimatedDuration) - task.WorkDone/task.Spec.Power
	return task.Spec.Deadline-l.time <= max(remainingTime+startMargin, rejectionMargin+maxAnswerDelay)
}

// restatesEviction reports whether old has a scheduled eviction, whose reason task repeats.
func restatesEviction(old, task *ledgerpb.Task) bool {
	const preempted = umbrav1.ReasonCode_REASON_CODE_PREEMPTED
	return old.GetEviction().GetTakesFootprint() && task.Decision.Reason == preempted && task.Cell == old.Cell
}

// isExtendedUntilEviction reports whether task only restates that it was preempted, with at least the power of old at every future time before its release.
func (l *ledgerChecker) isExtendedUntilEviction(old, task *ledgerpb.Task) bool {
	if !restatesEviction(old, task) {
		return false
	}
	for _, segment := range old.Reservation {
		coveredUntil := max(l.time, segment.Start)
		for _, successor := range task.Reservation {
			if successor.Start <= coveredUntil && successor.Power >= segment.Power {
				coveredUntil = max(coveredUntil, successor.End)
			}
		}
		if coveredUntil < min(segment.End, old.Eviction.ReleaseAt) {
			return false
		}
	}
	return true
}

// checkEvictorStart checks that transaction starts, on the cell of each of l.evictedForWindow, a task that had a reservation there.
// That reservation precedes the eviction, in whose transaction no task gained one on the cell.
func (l *ledgerChecker) checkEvictorStart(transaction *ledgerpb.Transaction) {
	for _, victim := range l.evictedForWindow {
		l.cluster.counters["evictions at a window's start"]++
		if !slices.ContainsFunc(transaction.Tasks, func(task *ledgerpb.Task) bool {
			old := l.findTask(task.RequestId)
			return task.Cell == victim.Cell && occupiesMemory(task) && !occupiesMemory(old) && old.GetCell() == victim.Cell && l.hasReservation(old)
		}) {
			l.cluster.Failf("transaction %d evicts task %d on %s, but the next starts no task that had a reservation there", l.sequence-1, victim.Id, victim.Cell)
		}
	}
}

// checkMemory checks that the instances on the named cell, and those that move to it, fit its memory.
func (l *ledgerChecker) checkMemory(cellName string) {
	var occupiedBytes int64
	for _, task := range l.liveTasks {
		if occupiesMemory(task) && (task.Cell == cellName || cellName != "" && task.Move.GetTarget() == cellName) {
			occupiedBytes += task.Spec.MemoryBytes
		}
	}
	if occupiedBytes > memoryBytes {
		l.cluster.Failf("the jobs of %s occupy memory_bytes=%d, expected at most %d", cellName, occupiedBytes, memoryBytes)
	}
}
