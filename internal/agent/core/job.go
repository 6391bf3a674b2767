package core

import (
	"cmp"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// phase is the lifecycle state of an instance.
type phase uint8

const (
	// phaseAbsent: the task has no instance on this cell.
	phaseAbsent phase = iota
	// phaseStarting: the instance waits for its checkpoint or its driver.
	phaseStarting
	// phaseRunning: the instance follows its profile, which may suspend it.
	phaseRunning
	// phaseExited: the instance has ended, and the ledger does not show it yet.
	phaseExited
)

// job is everything that the cell has for one task.
type job struct {
	id uint64
	// wakeAt is computed by each advance of the job. Inputs use Cell.wakeJob instead.
	wakeAt int64
	// record is nil if the schedule omits the task. task is the record that the job follows; see Cell.deriveTask.
	record, task *ledgerpb.Task
	instance
	// claim is set from the end of a dispatched instance out of contact until the planner has decided what follows it.
	claim *claim
	// savedPoint is the last point that saveJobRecord has got, or nil. hasRecord is set while Effects.SaveExit keeps a record of the job.
	savedPoint *ledgerpb.CheckpointReport
	hasRecord  bool

	operation *Operation
	// isCancelled is set once the result of operation is no longer of use.
	isCancelled bool
	// directoryOwner is the record for which the task's directories were created; nil if it has none.
	directoryOwner *ledgerpb.Task
	// prepared is the newest version written to those directories ahead of a move to this cell. It is empty if only the inputs are staged.
	prepared *ledgerpb.Content
	// preparedProducerCount counts the producers whose results the last staging has left out.
	preparedProducerCount int
	// isUnpackingArrival is set while operation unpacks inputs in the storage of a version in transit; see AdmitArrivalUnpacking.
	isUnpackingArrival bool

	// earlyEpoch is the last epoch that backfill has started before its reservation.
	earlyEpoch uint64

	// hasUnsavedLogs is set if those directories hold logs that no result has committed.
	hasUnsavedLogs bool

	isVisited  bool
	isObsolete bool
}

// instance is one execution of a task, under one epoch.
type instance struct {
	phase phase
	epoch uint64
	// origin is the record that created the instance; nil after a restart of the agent.
	origin *ledgerpb.Task

	// demand is what the profile grants now, and granted is what the sensed limits leave of it.
	demand, granted load
	isSuspended     bool
	// suspendedAt is when isSuspended was set, and isHalted is set once enforceContinuity has halted the job.
	suspendedAt int64
	isHalted    bool
	// isGrantDelayed is set while the limits have power for the job, which gets none until earlier heat or draw has decayed.
	isGrantDelayed bool
	// hasBackfill is set while demand includes a lease of spare power, and hasUnreportedWork until the planner is told of such work.
	hasBackfill, hasUnreportedWork bool
	// workDone is the total work at workTime.
	workDone, workTime int64
	// progressAt is the earliest time of the next progress report.
	progressAt int64
	// restoreReportAt is the earliest time of the next report that the instance waits for its resume point.
	restoreReportAt int64
	// progressSentAt is the time of the last progress report, or 0.
	progressSentAt int64

	// lastSequence numbers the versions. It continues from the restored checkpoint.
	lastSequence uint64
	// ancestry is that of the execution, from its start on. It is nil for a job without data.
	ancestry *ledgerpb.Ancestry
	// outputs lists the outputs that are staged and not committed. outputCount
	// includes them and the committed ones. The last unannouncedOutputCount of
	// them are in no job event yet.
	outputs                []*umbrav1.Output
	outputCount            uint64
	unannouncedOutputCount int
	// capturedWork is the work at the last capture.
	capturedWork                     int64
	checkpointAt                     int64
	lastRequestID, answeredRequestID uint64
	// isWaiting tells whether a checkpoint request has been unanswered since workTime.
	isWaiting bool
	// If hasCommitSlot, the next checkpoint may begin at commitSlotAt.
	commitSlotAt                      int64
	hasCommitSlot, hasBegunCheckpoint bool

	// lastReplicationTime is what the last replication took in which every receiver verified the version.
	lastReplicationTime int64

	unpacking unpackingRequest
	loan      loan
	onboard   onboardPoints

	commit *commit
	report pendingReport
	retry  backoff
	move   *move
	// handoff is the move to the task's partner that the cell has begun by itself, or nil.
	handoff      *ledgerpb.Move
	handoffRetry backoff
	// isResultOffered is set once the partner has taken the offer of the job's result.
	isResultOffered bool
	// contactOfferStepCount counts the operations of offerLateResult.
	contactOfferStepCount int
	// grace is nil until the job has got its stop signal.
	grace *gracePeriod
	// hasEnded is set once the job has ended by itself, which may precede phaseExited.
	hasEnded bool
	// endReportAt is the earliest time of the next report of that.
	endReportAt int64
	// preparationReportAt is the earliest time of the next PreparationReport, or 0.
	preparationReportAt int64
	// stopReportAt is the time of the next answer to PHASE_STOPPING, or 0 in any other phase.
	stopReportAt int64
	// exit is set in phaseExited.
	exit *ledgerpb.ExitReport
	// isResultSettled is set once the planner has committed or declined the result of an instance that the schedule omits.
	isResultSettled bool
}

func (j *job) getInstance() *ledgerpb.Instance {
	return &ledgerpb.Instance{TaskId: j.id, Epoch: j.epoch}
}

// isLive reports whether the instance can use power again: it follows its profile, or only a timeout suspends it.
func (j *job) isLive() bool {
	return j.phase == phaseRunning || j.phase == phaseExited && j.exit.IsTimedOut && !j.hasEnded
}

// wakeBy makes the job due at time, or earlier.
func (j *job) wakeBy(time int64) { j.wakeAt = min(j.wakeAt, time) }

// isDue reports whether time has come, and otherwise makes the job due then.
func (c *Cell) isDue(j *job, time int64) bool {
	if time > c.now {
		j.wakeBy(time)
	}
	return time <= c.now
}

// isOwner reports whether the schedule gives this cell the task's current epoch.
func (c *Cell) isOwner(j *job) bool { return ledger.IsStarted(j.task) && j.task.Cell == c.config.Name }

// isCurrent reports whether the schedule shows the job's instance.
func (c *Cell) isCurrent(j *job) bool { return c.isOwner(j) && j.task.Epoch == j.epoch }

// getWorkRate returns the power that counts toward the job's run time. The time
// that the job waits for a checkpoint is the cluster's, and does not.
func (j *job) getWorkRate() int64 {
	if j.isWaiting || j.hasEnded {
		return 0
	}
	if j.isCapped() {
		return computeWorkRate(j.origin.GetSpec(), j.loan.entitled.power)
	}
	return computeWorkRate(j.origin.GetSpec(), j.granted.power)
}

// visitJob brings the job's work up to date. It precedes every change of its power.
func (c *Cell) visitJob(j *job) {
	j.workDone += j.getWorkRate() * (c.now - j.workTime)
	j.workTime = c.now
	if !j.isVisited {
		j.isVisited = true
		c.visitedJobs = append(c.visitedJobs, j)
	}
}

func (c *Cell) advanceJob(j *job) {
	j.wakeAt = Never
	c.visitJob(j)
	if !c.hasSchedule {
		return // Only a schedule tells whether a saved exit is obsolete.
	}
	if j.claim != nil && !c.advanceClaim(j) || c.stored.isRestored && j.claim == nil && (j.phase != phaseExited || !c.isCurrent(j)) {
		return
	}
	if c.releaseLostInstance(j) {
		return
	}
	if c.keepsResult(j) {
		c.advanceKeptResult(j)
	}
	if c.hasFencedResult(j) {
		c.captureFencedResult(j)
		return
	} else if c.keepsResult(j) {
		return
	}
	wasSending := j.takesPoints() && j.commit.isPeriodicTransfer()
	if j.phase != phaseAbsent && !c.isCurrent(j) {
		c.reportFencedPoint(j)
		c.removeInstance(j)
	}
	if j.phase == phaseAbsent {
		c.advanceAbsentJob(j)
	}
	if j.phase == phaseStarting {
		c.startInstance(j)
		c.reportUnpacking(j)
	}
	c.reportPreparation(j)
	if j.phase == phaseStarting && j.task.Move != nil {
		c.reportRestoreWait(j)
	}
	if j.phase == phaseExited && j.exit.IsTimedOut {
		c.reviewTimeout(j)
	}
	c.enforceContinuity(j)
	if j.phase == phaseRunning && !j.hasEnded && j.workDone >= min(getRequestedWork(j.task)+min(0, j.task.ExtraWork), getExitWork(j.task.Spec)) {
		c.endCompletedWork(j)
	}
	if j.phase >= phaseRunning {
		c.followMove(j)
		c.followStaging(j)
		c.followGracePeriod(j)
		if !c.offerLateResult(j) {
			c.advanceCommit(j)
		}
		c.reportMoveProgress(j)
		c.reportEnd(j)
	}
	if j.isHandoffVerified() && c.isRestartLate(j, j.commit.workDone) {
		c.abortHandoff(j)
	} else if j.isHandoffVerified() {
		c.releaseJob(j, &ledgerpb.CheckpointReport{Checkpoint: j.describeCommit(), Receipts: j.commit.receipts})
		return
	}
	c.isCopyQueueStale = c.isCopyQueueStale || wasSending && !j.commit.isPeriodicTransfer()
	j.isWaiting = j.lastRequestID > j.answeredRequestID
	c.confirmStop(j)
	c.advanceLoan(j)
	c.updateDemand(j)
}

func getRequestedWork(task *ledgerpb.Task) int64 { return task.Spec.Power * task.Spec.Duration }

// removeInstance ends an instance that the schedule no longer shows, and discards its staged outputs.
func (c *Cell) removeInstance(j *job) {
	if j.isLive() {
		c.recordEvent(j, &umbrav1.JobEvent{Kind: umbrav1.JobEventKind_JOB_EVENT_KIND_STOPPED})
	}
	j.hasUnsavedLogs = j.phase >= phaseRunning && j.origin.GetSpec().GetExec() != nil && !c.hasCommittedResult(j)
	j.phase = phaseAbsent
	c.setLessee(j, false)
	c.setDemand(j, load{})
	c.grantPower(j, load{})
	c.cancelOperation(j)
	c.dropMove(j)
	delete(c.reporters, j.report.number)
	j.instance, j.prepared = instance{}, nil
	c.trimJobRecord(j)
	if o := c.findObject(j.id); o != nil {
		c.queueObject(o)
	}
}

// advanceAbsentJob cleans up after a predecessor, and then creates the instance
// or prepares for its arrival.
func (c *Cell) advanceAbsentJob(j *job) {
	if j.hasRecord && c.isSynchronized {
		c.trimJobRecord(j)
	}
	switch {
	case j.operation != nil:
		if j.task == nil && j.operation.Kind == OperationPrepare || j.isUnpackingArrival && j.task.GetMove().GetSkipsStaging() {
			c.cancelOperation(j)
		}
	case j.directoryOwner != nil && (j.task == nil || j.prepared == nil):
		c.stopInstance(j)
	case j.task == nil:
		j.isObsolete = !j.hasRecord
	case ledger.IsEvicted(j.task):
	case c.isOwner(j) && ledger.HasJobExited(j.task): // A delayed report of an earlier process may have ended the job.
		c.reportMissingResult(j)
	case c.isOwner(j) && !c.isStartDue(j):
		c.stageInputs(j)
	case c.isOwner(j):
		j.instance = instance{
			phase: phaseStarting, epoch: j.task.Epoch, origin: j.task, workTime: c.now, lastSequence: c.chooseBaseSequence(j, ledger.GetResumePoint(j.task).GetContent()),
			progressAt: c.now + firstProgressDelay, restoreReportAt: c.now + restoreReportInterval,
		}
		j.continueResumePoint(j.task)
	default:
		if newest := c.findObject(j.id).findNewestVersion(); ledger.CompareVersions(newest, j.prepared) > 0 {
			j.prepared, j.directoryOwner = newest, j.task
			c.startJobOperation(j, &Operation{Kind: OperationPrepare, Content: newest})
		} else if j.prepared == nil && ledger.RequiresStaging(j.task) && j.task.Move.Target == c.config.Name {
			j.prepared, j.directoryOwner = &ledgerpb.Content{}, j.task
			c.startJobOperation(j, &Operation{Kind: OperationPrepare})
		}
	}
}

func (c *Cell) stopInstance(j *job) {
	o := c.findObject(j.id)
	// A leader of 0.1.0 names no unsaved logs, and expects those of a finished task to be kept.
	// Those of an evicted instance are named with its fence, and those of a released or a claimed one at the next contact.
	isNamed := ledger.HasUnsavedLogs(o.getRecord(), c.config.Name) || o.getRecord().GetExpiresAt() != 0 || o != nil && (ledger.IsEvicted(j.task) || j.claim != nil || c.contact.isPending)
	if j.hasUnsavedLogs && c.isReconciling() {
		// A restored ledger may not know the instance, and learns of it from the inventory.
		o, isNamed = c.getObject(j.id), true
		c.listFencedInstance(j.directoryOwner)
	}
	keepsLogs := j.hasUnsavedLogs && isNamed && !o.isDeleting()
	j.hasUnsavedLogs = false
	if keepsLogs {
		o.markStored()
	}
	c.startJobOperation(j, &Operation{Kind: OperationStop, Task: j.directoryOwner, KeepsLogs: keepsLogs})
}

func (c *Cell) startInstance(j *job) {
	content := ledger.GetResumePoint(j.task).GetContent()
	switch {
	case j.claim != nil && j.claim.needsInquiry && !c.isSynchronized:
		c.startInquiry(j)
	case j.claim != nil && !j.claim.isSaved:
		c.saveClaim(j)
	case !ledger.NeedsObject(j.task.Spec):
		c.runInstance(j, content)
	case j.operation != nil:
	case j.claim == nil && ledger.HasData(content) && !c.findObject(j.id).mayRestore(content):
		c.reportRestoreWait(j)
	case c.isDue(j, j.retry.retryAt):
		j.directoryOwner = j.task
		results, _ := c.findProducerResults(j)
		c.startJobOperation(j, &Operation{Kind: OperationStart, ProducerResults: results})
	}
}

func (c *Cell) runInstance(j *job, restored *ledgerpb.Content) {
	j.phase, j.retry = phaseRunning, backoff{}
	// The delay of the start is now known. Until it is reported, an outage would leave the job short of its end.
	j.progressSentAt, j.progressAt = 0, min(j.progressAt, c.now+firstProgressDelay)
	// The first checkpoints of jobs that start together are spread over half an interval.
	j.scheduleCheckpoint(c.now, cmp.Or(j.task.Recovery.GetLocalInterval(), j.task.CheckpointInterval), 2)
	if j.hasUncommittedRequest() {
		j.checkpointAt, j.capturedWork = c.now, -1
	}
	c.recordEvent(j, &umbrav1.JobEvent{
		Kind: umbrav1.JobEventKind_JOB_EVENT_KIND_STARTED, CheckpointVersion: restored.GetSequence(), StateDigest: restored.GetStateTree(),
	})
}

func (c *Cell) startJobOperation(j *job, operation *Operation) {
	operation.ID, operation.DataBytes = j.id, c.GetDataBytes(j.id)
	if operation.Task == nil {
		operation.Task = j.task
	}
	j.operation, j.isCancelled = operation, false
	c.countStaging(operation, 1)
	c.startOperation(operation)
}

// countStaging counts an operation that copies a task's inputs as a reception.
func (c *Cell) countStaging(operation *Operation, delta int) {
	if stagesInputs(operation) {
		c.store.receptionCount += delta
	}
}

func stagesInputs(operation *Operation) bool {
	return (operation.Kind == OperationStart || operation.Kind == OperationPrepare) && len(operation.Task.Spec.Inputs) > 0
}

func (c *Cell) cancelOperation(j *job) {
	if j.operation != nil && !j.isCancelled {
		j.isCancelled = true
		c.effects.CancelOperation(j.operation)
	}
}

func (c *Cell) completeJobOperation(j *job, result Result) {
	operation := j.operation
	j.operation, j.isUnpackingArrival = nil, false
	c.countStaging(operation, -1)
	if o := c.findObject(j.id); o != nil {
		c.queueObject(o)
	}
	if operation.Kind == OperationStop {
		j.directoryOwner, j.prepared = nil, nil
	}
	if operation.Claim != nil {
		c.completeClaimOperation(j, operation, result)
		return
	}
	if j.phase == phaseAbsent {
		return
	}
	j.stageOutputs(result.Outputs)
	if !j.isCancelled && c.hasFencedResult(j) {
		c.completeFencedCapture(j, result)
	}
	if j.isCancelled || !c.isCurrent(j) {
		return
	}
	switch operation.Kind {
	case OperationStart:
		c.completeStart(j, operation, result)
	case OperationCapture:
		c.completeCapture(j, result)
	case OperationReplicate:
		c.completeReplication(j, operation, result)
	case OperationOffer:
		j.isResultOffered = result.Status == StatusOK
	}
}

func (c *Cell) completeStart(j *job, operation *Operation, result Result) {
	switch result.Status {
	case StatusOK:
		j.continueResumePoint(operation.Task)
		j.ancestry = c.newAncestry(j, operation)
		c.runInstance(j, result.Content)
		if j.exit != nil { // The job ended before its start was reported.
			c.applyDriverExit(j, j.exit)
		}
	case StatusLost:
		c.markLost(c.getObject(j.id), ledger.GetResumePoint(operation.Task).GetContent())
		j.retry.recordFailure(c.now)
	case StatusJobFailed:
		c.abandonInstance(j, &ledgerpb.ExitReport{ExitCode: agentExitCode, Failure: result.Message})
	case StatusFailed:
		c.recordLocalFailure(j, result.Message)
	}
}

func (c *Cell) recordEvent(j *job, event *umbrav1.JobEvent) {
	event.Cell = c.config.Name
	event.Tenant = j.origin.Tenant
	event.RequestId = j.origin.RequestId
	event.Epoch = j.epoch
	c.effects.RecordEvent(event)
}
