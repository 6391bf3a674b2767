package core

import (
	"math"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// level says where a periodic version is copied.
type level uint8

const (
	// levelAcknowledged: to all replicas, so that it commits the job's outputs.
	levelAcknowledged level = iota
	// levelPartner: to the partner replica, as a recovery point.
	levelPartner
	// levelLocal: nowhere. It is a recovery point on the job's own disk.
	levelLocal
)

// A cell paces the copies of its jobs that take recovery points. The next copy begins when the last has been committed, or
// has had the time that its bytes take at the rate that the planner has granted the cell. The latency of captures, syncs
// and commits thus leaves the link full. The other jobs take local points meanwhile.
//
// maxPeriodicTransfers bounds the versions that age in the queue of a congested link.
const maxPeriodicTransfers = 8

// getPeriod returns the time between two periodic versions of the job, of any level.
func (j *job) getPeriod() int64 {
	if interval := j.task.Recovery.GetLocalInterval(); interval > 0 {
		return max(interval, ledger.MinCheckpointPeriod)
	}
	return ledger.GetCheckpointPeriod(j.task)
}

func (j *job) takesPoints() bool { return j.task.GetRecovery().GetLocalInterval() > 0 }

// chooseLevel returns the level of the periodic version that the job begins now.
func (c *Cell) chooseLevel(j *job) level {
	if !j.takesPoints() {
		return levelAcknowledged
	}
	c.isCopyQueueStale = true
	if next, chosen := c.findNextCopy(j); next == j {
		return chosen
	}
	return levelLocal
}

// beginNextCopy begins the most valuable copy after a transfer has ended or a job has saved, so that the link does not idle while one is due.
func (c *Cell) beginNextCopy() {
	if !c.isCopyQueueStale {
		return
	}
	if j, _ := c.findNextCopy(nil); j != nil {
		j.checkpointAt = c.now
		c.advanceJob(j)
	}
	c.isCopyQueueStale = false
}

// findNextCopy returns the job whose version should leave the cell now, or nil, and its level. savingJob, which may
// be nil, is about to save anyway, so its copy is due half a period early.
func (c *Cell) findNextCopy(savingJob *job) (next *job, nextLevel level) {
	if c.IsPlatformEvacuating() || !c.mayBeginCopy() {
		return nil, levelLocal
	}
	maxValue := 0.0
	for _, j := range c.jobs.all {
		if j.phase != phaseRunning || !j.takesPoints() || j.commit != nil || j.move != nil {
			continue
		}
		workDone, leadTime := j.workDone+j.getWorkRate()*(c.now-j.workTime), int64(0)
		if j == savingJob {
			leadTime = j.getPeriod() / 2
		} else if workDone == j.capturedWork {
			continue
		}
		chosen, value := j.findDueCopy(workDone, leadTime)
		if record := c.findObject(j.id).getRecord(); value > maxValue && !isAnyFetching(record, c.listReplicas(record, chosen)) {
			next, nextLevel, maxValue = j, chosen, value
		}
	}
	return next, nextLevel
}

// findDueCopy returns the highest level that is due, and the run time that a copy would save for each byte, which is 0
// if none is due. It compares workDone with what the ledger has saved, so a copy that fails or is lost is soon repeated.
func (j *job) findDueCopy(workDone, leadTime int64) (chosen level, value float64) {
	if j.hasUncommittedRequest() {
		return levelAcknowledged, math.Inf(1)
	}
	partnerValue := j.computeCopyValue(workDone, leadTime, ledger.FindOffCellCheckpoint(j.task), j.task.Recovery.PartnerInterval)
	value = j.computeCopyValue(workDone, leadTime, j.task.Checkpoint, j.task.CheckpointInterval)
	if value > 0 {
		return levelAcknowledged, max(value, partnerValue)
	}
	return levelPartner, partnerValue
}

// computeCopyValue returns the run time since saved, which may be nil, for each byte to send, or 0 if that time
// is less than interval. A copy in the job's last half interval would save less than it costs.
func (j *job) computeCopyValue(workDone, leadTime int64, saved *ledgerpb.Checkpoint, interval int64) float64 {
	power := j.task.Spec.Power
	unsavedTime, remainingTime := (workDone-saved.GetWorkDone())/power+leadTime, (getRequestedWork(j.task)-workDone)/power
	isNearEnd := remainingTime > 0 && remainingTime < interval/2
	if interval == 0 || interval >= 2*j.task.Spec.Duration || unsavedTime < max(interval, ledger.MinCheckpointPeriod) || isNearEnd {
		return 0
	}
	return float64(unsavedTime) / float64(1+j.estimateCopyBytes(saved, interval))
}

// estimateCopyBytes returns the size of a copy, made once in interval, to a holder of saved, which may be nil.
func (j *job) estimateCopyBytes(saved *ledgerpb.Checkpoint, interval int64) int64 {
	if saved == nil {
		return ledger.EstimateFullCopyBytes(j.task)
	}
	deltaBytes, deltaCount := ledger.EstimateDeltaBytes(j.task), float64(interval)/float64(max(1, ledger.GetReplicationInterval(j.task)))
	return int64(min(float64(deltaBytes)*deltaCount, float64(max(deltaBytes, ledger.EstimateFullCopyBytes(j.task)))))
}

// computePacingDelay returns the time that the job's next copy takes at the sum of the planned rates of the cell's jobs.
func (c *Cell) computePacingDelay(j *job) int64 {
	var bytesPerSecond int64
	for _, other := range c.jobs.all {
		if other.phase != phaseRunning || other.task == nil {
			continue
		}
		if interval := ledger.GetReplicationInterval(other.task); interval > 0 && interval < 2*other.task.Spec.Duration {
			bytesPerSecond += ledger.EstimateFullCopyBytes(other.task)*1000/other.task.Spec.Duration + ledger.EstimateDeltaBytes(other.task)*1000/interval
		}
	}
	return j.estimateCopyBytes(ledger.FindOffCellCheckpoint(j.task), ledger.GetReplicationInterval(j.task)) * 1000 / max(1, bytesPerSecond)
}

// hasUncommittedRequest reports whether the instance has resumed from a point with outputs that its program asked to commit.
func (j *job) hasUncommittedRequest() bool {
	return j.task.Spec.Exec != nil && ledger.GetResumePoint(j.origin).GetOutputCount() > j.task.Checkpoint.GetOutputCount()
}

// mayBeginCopy reports whether the cell's pacing admits another periodic transfer.
func (c *Cell) mayBeginCopy() bool {
	transferCount := 0
	for _, j := range c.jobs.all {
		if j.commit.isPeriodicTransfer() {
			if transferCount++; c.now < j.commit.pacedUntil {
				return false
			}
		}
	}
	return transferCount < maxPeriodicTransfers
}

// advancePacing lets the next copy begin once the job's commit has had its share of the link.
func (c *Cell) advancePacing(j *job) {
	if pending := j.commit; pending.pacedUntil != 0 && c.isDue(j, pending.pacedUntil) {
		pending.pacedUntil, c.isCopyQueueStale = 0, true
	}
}

// isPeriodicTransfer reports whether pending, which may be nil, is a periodic version that leaves the cell.
func (pending *commit) isPeriodicTransfer() bool {
	return pending != nil && pending.purpose == PurposePeriodic && pending.level != levelLocal
}

// listReplicas returns the other cells to which a version of the given level is copied, in order.
func (c *Cell) listReplicas(record *ledgerpb.Object, chosen level) (cells []string) {
	for _, replica := range record.GetReplicas() {
		if !replica.Retiring && replica.Cell != c.config.Name && (chosen == levelAcknowledged || chosen == levelPartner && replica.IsPartner) {
			cells = append(cells, replica.Cell)
		}
	}
	return cells
}

// advancePoint takes the next step for the recovery point that the replica holds or fetches. It reports whether there was one.
func (c *Cell) advancePoint(o *object) bool {
	held, requested := o.replica.Point, o.replica.FetchingPoint
	switch {
	case requested != nil && !isSameContent(o.fetchedPoint, requested):
		o.markStored()
		c.startObjectOperation(o, &Operation{
			Kind: OperationFetch, Content: requested, IsPoint: true, Purpose: PurposeFetch,
			Cells: c.listHolders(o, func(replica *ledgerpb.Replica) bool { return isSameContent(replica.Point, requested) }),
		})
	case requested != nil:
		c.reportCopy(o, requested, true)
	case held == nil:
		return false
	case !isSameContent(o.point.content, held):
		c.startObjectOperation(o, &Operation{
			Kind: OperationCheck, Content: held, IsPoint: true, Retained: o.record.Content, Scrub: o.isSuspect, IsCounted: true,
		})
	case !o.point.isPresent:
		c.reportCopy(o, held, false)
	default:
		return false
	}
	return true
}

// isAnyFetching reports whether one of cells is already receiving the object from elsewhere.
func isAnyFetching(record *ledgerpb.Object, cells []string) bool {
	return slices.ContainsFunc(cells, func(name string) bool {
		replica := ledger.FindReplica(record, name)
		return replica.GetFetching() || replica.GetFetchingPoint() != nil
	})
}
