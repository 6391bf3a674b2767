package core

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// unreservedVersionCount is how many versions a job may store beyond its reservation: its last point and the capture
// of the next. The version in transit that the reservation covers stays if it was reported.
const unreservedVersionCount = 2

// onboardPoints tracks the recovery points that an instance takes without the servers. Each replaces the
// commit that awaits contact, so the ledger learns only of the last, whose outputs include those of the others.
type onboardPoints struct {
	// lastCommitRequestID is the last request that only an acknowledgement answers.
	lastCommitRequestID uint64
	// replaced and obsolete are the last two versions that were replaced before any report named them.
	// The next capture deletes obsolete. replaced stays, in case that capture fails.
	replaced, obsolete *ledgerpb.Content
	// usesUnreservedStorage is set once the instance has replaced a version.
	usesUnreservedStorage bool
}

// RequestLocalPoint is RequestCheckpoint for a request that is answered once its version is on the cell's own disk.
func (c *Cell) RequestLocalPoint(taskID, epoch uint64) (requestID uint64) {
	j := c.wakeJob(taskID)
	if j == nil || j.epoch != epoch {
		return 0
	}
	j.lastRequestID++
	return j.lastRequestID
}

// hasOnlyLocalRequests reports whether the job waits, and a version on its own disk would answer it.
func (j *job) hasOnlyLocalRequests() bool {
	return j.lastRequestID > j.answeredRequestID && j.onboard.lastCommitRequestID <= j.answeredRequestID && !j.hasFinalRequest()
}

// chooseOnboardPoint begins a version that needs no contact, if one is due. It returns false if chooseCommit has the choice.
func (c *Cell) chooseOnboardPoint(j *job) bool {
	pending, isRequested := j.commit, j.hasOnlyLocalRequests()
	if isNeeded, _ := c.needsStoredSchedule(); isNeeded {
		c.persistPendingCommit(j) // The ledger may have recorded this version, and then adopts no resumption from an earlier one.
	}
	if !isRequested && !c.isOnboardPointDue(j) {
		return false
	}
	if pending != nil {
		// A copy that makes progress is not abandoned, or frequent calls would keep every version from leaving the cell.
		isProgressing := c.isSynchronized && j.retry.failureCount == 0 && !c.IsPlatformEvacuating()
		if !pending.isCaptured || pending.purpose != PurposePeriodic || isProgressing || !c.hasStorageForOnboardPoints(j) {
			return true
		}
		j.onboard.usesUnreservedStorage = true
		if !pending.wasReported {
			j.onboard.obsolete, j.onboard.replaced = j.onboard.replaced, pending.content
		}
		c.dropCommit(j)
	}
	c.beginCheckpoint(j, PurposePeriodic)
	if isEarly := c.now < j.checkpointAt || j.task.CheckpointInterval == 0; j.commit != nil && (isEarly || !c.isSynchronized) {
		j.commit.level, j.commit.isExtra = levelLocal, isEarly
	}
	return true
}

// keepReportedPoint keeps later points from deleting content, which may be nil, since the ledger may record it.
func (j *job) keepReportedPoint(content *ledgerpb.Content) {
	if content != nil && j.commit != nil && j.commit.content == content {
		j.commit.wasReported = true
	}
	if j.onboard.replaced == content {
		j.onboard.replaced = nil
	}
}

// hasStorageForOnboardPoints reports whether the storage that nothing has reserved holds the points of candidate, besides those of the jobs that use it already.
func (c *Cell) hasStorageForOnboardPoints(candidate *job) bool {
	capacity := c.recordedAgent.GetStorageBytes()
	if capacity == 0 || candidate.onboard.usesUnreservedStorage {
		return true
	}
	freeBytes := capacity - c.SumReservedBytes()
	for _, j := range c.jobs.all {
		if j == candidate || j.onboard.usesUnreservedStorage {
			freeBytes -= unreservedVersionCount * ledger.GetCheckpointBytes(j.origin.GetSpec())
		}
	}
	return freeBytes >= 0
}

// isOnboardPointDue reports whether the job is out of contact, and has worked for a checkpoint interval since its last version.
func (c *Cell) isOnboardPointDue(j *job) bool {
	return !c.isSynchronized && ledger.NeedsObject(j.task.Spec) && j.task.CheckpointInterval != 0 && j.lastRequestID == j.answeredRequestID &&
		c.isDue(j, max(j.checkpointAt, c.sessionEndedAt+maxDisconnectedPause)) && c.hasUncapturedWork(j)
}

// hasUncapturedWork reports whether the job has worked since its last capture, and otherwise schedules the next.
func (c *Cell) hasUncapturedWork(j *job) bool {
	if j.workDone == j.capturedWork {
		j.scheduleNextCheckpoint(c.now)
		j.wakeBy(j.checkpointAt)
	}
	return j.workDone != j.capturedWork
}

// saveOnboardPoint lets the job's captured commit survive a restart of the agent, and answers the local requests that it covers.
func (c *Cell) saveOnboardPoint(j *job) {
	pending := j.commit
	answersRequest := j.hasOnlyLocalRequests() && pending.requestID > j.answeredRequestID
	if pending.purpose != PurposePeriodic || c.isSynchronized && !answersRequest {
		return
	}
	c.persistPoint(j)
	if answersRequest {
		j.answeredRequestID = pending.requestID
		c.effects.AcknowledgeRequests(j.id, pending.requestID)
	}
}

// persistPendingCommit is persistPoint if the job has captured a version outside a move, which its record lacks.
func (c *Cell) persistPendingCommit(j *job) {
	if pending := j.commit; pending != nil && pending.isCaptured && !pending.isPartOfMove() && j.savedPoint.GetCheckpoint().GetContent() != pending.content {
		c.persistPoint(j)
	}
}

// persistPoint makes the job's captured commit the point of its record.
func (c *Cell) persistPoint(j *job) {
	j.savedPoint = &ledgerpb.CheckpointReport{
		Instance: j.getInstance(), Checkpoint: j.describeCommit(), IsRecoveryPoint: ledger.NeedsObject(j.task.Spec),
		Receipts: []*ledgerpb.Receipt{c.makeOwnReceipt(c.findObject(j.id).getRecord().GetReplicas())},
	}
	c.saveJobRecord(j)
}
