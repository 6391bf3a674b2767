package core

import (
	"cmp"
	"encoding/hex"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// commit is a version on its way into the ledger. Checkpoints, the rounds of a
// move and results all take the same three steps: capture, replicate, report.
// An instance has at most one commit, which bounds its unacknowledged data.
type commit struct {
	purpose    Purpose
	level      level
	isCaptured bool
	// isExtra is set for a local point ahead of the interval, which it does not restart.
	isExtra     bool
	wasReported bool
	// content is nil for an exit without a result.
	content *ledgerpb.Content
	// original is the version of a fenced epoch that a collecting instance stores again.
	original *ledgerpb.Content

	workDone                       int64
	outputCount, outputsAheadCount uint64
	ancestry                       *ledgerpb.Ancestry
	// requestID is the last checkpoint request that the version answers.
	requestID uint64

	// replicas is the object's replicas when replication began; nil before that,
	// and when it must be repeated.
	replicas             []*ledgerpb.Replica
	replicationStartedAt int64
	// omitsGround is set if that replication has left out the ground cells or all but the partner, so that it must be repeated in contact.
	omitsGround bool
	// probeAt is when the planner is next told that replication is slow.
	probeAt  int64
	receipts []*ledgerpb.Receipt
	// bytesSent is what this version cost the source, and priorBytes what the earlier rounds of its move did.
	bytesSent, priorBytes int64
	// pausedTime is for how long its capture stopped the job.
	pausedTime int64
	// pacedUntil is when a periodic transfer stops holding back the cell's next one.
	pacedUntil int64
}

// RequestCheckpoint asks for a checkpoint on behalf of a job, and returns the
// request id that Effects.AcknowledgeRequests will name, or 0 if the instance is gone.
func (c *Cell) RequestCheckpoint(taskID, epoch uint64) (requestID uint64) {
	if requestID = c.RequestLocalPoint(taskID, epoch); requestID != 0 {
		c.findJob(taskID).onboard.lastCommitRequestID = requestID
	}
	return requestID
}

// scheduleNextCheckpoint schedules a periodic checkpoint after the instance's first.
func (j *job) scheduleNextCheckpoint(now int64) {
	j.scheduleCheckpoint(now, j.getPeriod(), 8)
}

// scheduleCheckpoint sets the next periodic checkpoint early by a pseudorandom
// part of the interval, up to 1/jitterDivisor.
func (j *job) scheduleCheckpoint(now, interval, jitterDivisor int64) {
	const goldenRatio = 0x9e3779b97f4a7c15
	fraction := int64((j.id*goldenRatio + j.lastSequence) * goldenRatio >> 54)
	j.checkpointAt = now + interval - interval/jitterDivisor*fraction>>10
}

func (c *Cell) advanceCommit(j *job) {
	c.observeAcknowledgement(j)
	c.advanceMove(j)
	if j.phase == phaseRunning {
		c.chooseCommit(j)
	}
	pending := j.commit
	if pending == nil {
		return
	}
	c.advancePacing(j)
	if j.operation != nil {
		c.superviseReplication(j)
		return
	}
	if !c.isDue(j, j.retry.retryAt) {
		return
	}
	if !pending.isCaptured {
		c.startCapture(j)
	}
	switch {
	case !pending.isCaptured || ledger.IsBlocked(j.task):
	case pending.level == levelLocal:
		pending.receipts = []*ledgerpb.Receipt{c.makeOwnReceipt(c.findObject(j.id).getRecord().GetReplicas())}
		c.reportCommit(j)
	case ledger.HasData(pending.content) && (pending.replicas == nil || pending.omitsGround && c.isSynchronized):
		c.startReplication(j)
	default:
		c.reportCommit(j)
	}
}

// observeAcknowledgement drops what the task's checkpoint and recovery points cover. Only the checkpoint answers a request.
func (c *Cell) observeAcknowledgement(j *job) {
	acknowledged := j.task.Checkpoint
	if stagedCount := j.outputCount - acknowledged.GetOutputCount(); stagedCount < uint64(len(j.outputs)) {
		j.outputs = j.outputs[uint64(len(j.outputs))-stagedCount:]
	}
	pending := j.commit
	if pending == nil || pending.purpose <= PurposePrecopy || !pending.isCaptured || ledger.CompareVersions(ledger.GetLastVersion(j.task), pending.content) < 0 {
		return
	}
	if pending.requestID > j.answeredRequestID && ledger.CompareVersions(acknowledged.GetContent(), pending.content) >= 0 {
		j.answeredRequestID = pending.requestID
		c.effects.AcknowledgeRequests(j.id, pending.requestID)
	}
	c.dropCommit(j)
}

// chooseCommit begins a checkpoint if one is due and no move is using the link for the job.
func (c *Cell) chooseCommit(j *job) {
	isRequested := j.lastRequestID > j.answeredRequestID
	switch {
	case j.move != nil && (j.move.hasBegun() || j.hasFinalRequest()):
	case c.chooseOnboardPoint(j):
	case isRequested && j.commit == nil:
		c.beginCheckpoint(j, PurposeRequested)
	case isRequested && j.commit.purpose == PurposePeriodic && (c.IsPlatformEvacuating() || j.isReplicating()):
		// An evacuation of this platform or of a receiver's holds the periodic transfer back, and the job must not wait behind it.
		c.dropCommit(j)
		j.commit = &commit{purpose: PurposeRequested}
	case j.commit != nil || j.move != nil || j.task.CheckpointInterval == 0 || !c.isSynchronized:
	case c.isResumePointLost(j):
		c.beginCheckpoint(j, PurposePeriodic)
	case c.IsPlatformEvacuating() && ledger.NeedsObject(j.task.Spec) && !j.takesPoints() || !c.isDue(j, j.checkpointAt):
	case c.hasUncapturedWork(j):
		c.beginCheckpoint(j, PurposePeriodic)
	}
}

// isResumePointLost reports whether no replica has the version from which the job would resume, so that its state is only in the instance.
func (c *Cell) isResumePointLost(j *job) bool {
	content, record := ledger.GetResumePoint(j.task).GetContent(), c.findObject(j.id).getRecord()
	if record == nil || !ledger.HasData(content) || content.Epoch == j.epoch && len(ledger.GetPoints(j.task)) > 0 {
		return false // The ledger forgets a lost point of the present instance.
	}
	return !c.findObject(j.id).mayRestore(content) && !slices.ContainsFunc(record.Replicas, func(replica *ledgerpb.Replica) bool {
		return ledger.CompareVersions(replica.Point, content) == 0 || replica.Verified && ledger.CompareVersions(record.Content, content) == 0
	})
}

func (j *job) isReplicating() bool {
	return j.operation != nil && j.operation.Kind == OperationReplicate
}

func (c *Cell) dropCommit(j *job) {
	if j.commit != nil {
		c.cancelOperation(j)
	}
	j.commit, j.retry = nil, backoff{}
}

func (c *Cell) startCapture(j *job) {
	pending := j.commit
	o := c.findObject(j.id)
	record := o.getRecord()
	if ledger.NeedsObject(j.task.Spec) && (record == nil || o.isDeleting()) {
		return
	}
	partCount := j.countParts()
	j.lastSequence += uint64(partCount)
	pending.content = &ledgerpb.Content{Epoch: j.epoch, Sequence: j.lastSequence}
	pending.workDone, pending.requestID = j.workDone, j.lastRequestID
	j.capturedWork = j.workDone
	if j.exit != nil {
		pending.workDone = j.exit.WorkDone
	}
	if !pending.isExtra {
		j.scheduleNextCheckpoint(c.now)
	}
	if record == nil {
		c.completeCapture(j, Result{Content: pending.content})
		return
	}
	o.markStored()
	operation := j.describeCapture()
	operation.Obsolete, j.onboard.obsolete = j.onboard.obsolete, nil
	if partCount > 1 {
		operation.PartCount, operation.Cells = partCount, c.listChain(j, record)
	}
	c.startJobOperation(j, operation)
}

// describeCapture returns the operation that captures the job's commit.
func (j *job) describeCapture() *Operation {
	pending := j.commit
	if pending.original == nil {
		pending.ancestry = j.describeAncestry(pending.content.Sequence)
	}
	operation := &Operation{
		Kind: OperationCapture, Content: pending.content, Purpose: pending.purpose, WorkDone: pending.workDone, OutputCount: j.outputCount,
		HasFailed: j.exit.GetExitCode() != 0 || j.exit.GetFailure() != "", Ancestry: pending.ancestry, UnacknowledgedOutputs: getListedOutputs(j.outputs),
		// A version that answers a call of the job is verified whole, whatever its level.
		IsPoint: pending.level != levelAcknowledged && pending.requestID <= j.answeredRequestID,
	}
	if operation.Original = pending.original; pending.purpose == PurposeResult && pending.original == nil {
		operation.Exit = &ledgerpb.StoredExit{
			ExitCode: j.exit.ExitCode, Failure: j.exit.Failure, ExitedAt: j.exit.ExitedAt, IsTimedOut: j.exit.IsTimedOut, IsOutOfMemory: j.exit.IsOutOfMemory,
			WorkDone: j.exit.WorkDone, AttemptNumber: j.origin.FailedAttempts + 1, SuspectedRestartCount: j.origin.Restart.GetSuspectedCount(),
		}
		operation.ExitedProgram = j.describeExitedProgram()
	}
	return operation
}

func (c *Cell) completeCapture(j *job, result Result) {
	pending := j.commit
	pending.bytesSent += result.BytesSent
	pending.pausedTime = result.PausedTime
	if rate := j.getWorkRate(); rate > 0 {
		c.visitJob(j)
		j.workDone = max(pending.workDone, j.workDone-rate*result.PausedTime)
	}
	switch result.Status {
	case StatusOK:
		pending.content = result.Content
		pending.outputCount, pending.outputsAheadCount = j.outputCount, result.OutputsAheadCount
		pending.isCaptured = true
		pending.workDone -= result.UnsavedWork
		if pending.purpose == PurposeResult {
			j.exit.SuspectedCellFault = SanitizeMessage(result.SuspectedCellFault)
			j.exit.Failure = cmp.Or(j.exit.Failure, SanitizeMessage(result.Failure))
			c.sealExit(j)
		} else if pending.purpose != PurposePrecopy {
			c.recordCapture(j)
			c.saveOnboardPoint(j)
		}
	case StatusJobFailed:
		exit := &ledgerpb.ExitReport{ExitCode: agentExitCode, Failure: result.Message}
		// The result of a failure omits the present state, so it can still hold the program's logs and failure files.
		if j.phase == phaseRunning && j.origin.Spec.Exec != nil {
			c.exitInstance(j, exit)
		} else {
			c.abandonInstance(j, exit)
		}
	case StatusDiskAtFault:
		c.reportReplicaFailure(j.id, c.config.Name)
		c.abandonInstance(j, &ledgerpb.ExitReport{ExitCode: agentExitCode, Failure: result.Message, Interrupted: true})
	case StatusLost:
		c.suspectObject(c.getObject(j.id))
		fallthrough
	default:
		c.recordLocalFailure(j, result.Message)
	}
}

// recordCapture records the job event of the captured commit.
func (c *Cell) recordCapture(j *job) {
	c.recordEvent(j, &umbrav1.JobEvent{
		Kind:              umbrav1.JobEventKind_JOB_EVENT_KIND_CHECKPOINT_CAPTURED,
		CheckpointVersion: j.commit.content.Sequence, StateDigest: j.commit.content.StateTree, Outputs: j.announceOutputs(),
	})
}

// listChain returns the cells to which the job's commit is copied, in order.
func (c *Cell) listChain(j *job, record *ledgerpb.Object) []string {
	if !j.commit.isPartOfMove() {
		return c.listReplicas(record, j.commit.level)
	}
	return slices.DeleteFunc(slices.Clone(j.task.Move.GetChain()), func(name string) bool { return name == c.config.Name })
}

func (pending *commit) isPartOfMove() bool {
	return pending.purpose == PurposeHandoff || pending.purpose == PurposePrecopy
}

func (c *Cell) startReplication(j *job) {
	pending, record := j.commit, c.findObject(j.id).getRecord()
	chain := c.listChain(j, record)
	if pending.omitsGround = pending.purpose == PurposeResult && c.awaitsGroundLink(record, chain); pending.omitsGround {
		if chain = omitGroundCells(record, chain); len(chain) == 0 {
			return
		}
	}
	if record == nil || pending.purpose != PurposeResult && j.handoff == nil && isAnyFetching(record, chain) || c.awaitsGroundLink(record, chain) {
		return
	}
	pending.replicas, pending.replicationStartedAt = record.Replicas, c.now
	j.scheduleProbe(c.now)
	c.limitHandoff(j)
	operation := &Operation{
		Kind: OperationReplicate, Content: pending.content, Purpose: pending.purpose, Cells: chain,
		IsPoint: pending.level != levelAcknowledged, MinimizesBytes: pending.purpose == PurposePeriodic && j.takesPoints(),
	}
	if pending.purpose == PurposeResult {
		operation.Object = record
	}
	c.startJobOperation(j, operation)
}

// scheduleProbe sets the commit's probeAt. The interval is short if a job or a result waits
// for the commit, and grows with that wait, since every commit behind a slow link reports.
func (j *job) scheduleProbe(now int64) {
	const minInterval, maxInterval, waitDivisor = 500, 5_000, 8
	pending, interval := j.commit, int64(maxInterval)
	if pending.purpose != PurposePeriodic {
		interval = min(interval, max(minInterval*int64(1+j.retry.failureCount), (now-pending.replicationStartedAt)/waitDivisor))
	}
	pending.probeAt = now + interval
	j.wakeBy(pending.probeAt)
}

// superviseReplication stops waiting for a cell that has left the chain. The
// planner learns of a silent cell sooner than a transfer times out, so a slow
// replication asks it to replace any that it knows of. It watches moves unasked.
func (c *Cell) superviseReplication(j *job) {
	if j.operation.Kind != OperationReplicate || j.isCancelled {
		return
	}
	chain := c.listChain(j, c.findObject(j.id).getRecord())
	if slices.ContainsFunc(j.operation.Cells, func(name string) bool { return !slices.Contains(chain, name) }) {
		c.cancelOperation(j)
		j.commit.replicas = nil
	} else if pending := j.commit; !pending.isPartOfMove() && c.isDue(j, pending.probeAt) {
		c.reportReplicaFailure(j.id, "")
		j.scheduleProbe(c.now)
	}
}

func (c *Cell) completeReplication(j *job, operation *Operation, result Result) {
	pending := j.commit
	pending.bytesSent += result.BytesSent
	if result.Status != StatusOK {
		pending.replicas = nil
		c.handleUnreadableVersion(j, result)
		return
	}
	pending.receipts = append([]*ledgerpb.Receipt{c.makeOwnReceipt(pending.replicas)}, result.Receipts...)
	for _, name := range operation.Cells {
		if !slices.ContainsFunc(result.Receipts, func(receipt *ledgerpb.Receipt) bool { return receipt.Cell == name }) {
			c.reportFailedCell(j, name, slices.Contains(result.CongestedCells, name))
			// The ledger would take a point without its partner's receipt, and out of contact nothing would refuse a result, so the retry is made here.
			if pending.isPartOfMove() || pending.purpose == PurposeResult && !c.isSynchronized || pending.level == levelPartner && j.retry.failureCount == 0 {
				pending.replicas = nil
				j.retry.recordFailure(c.now)
				return
			}
		}
	}
	if len(result.Receipts) == len(operation.Cells) {
		j.lastReplicationTime = c.now - pending.replicationStartedAt
	}
	if pending.purpose == PurposePrecopy {
		c.completePrecopy(j)
	}
}

func (c *Cell) makeOwnReceipt(replicas []*ledgerpb.Replica) *ledgerpb.Receipt {
	return &ledgerpb.Receipt{Cell: c.config.Name, Grant: ledger.FindReplica(&ledgerpb.Object{Replicas: replicas}, c.config.Name).GetGrant()}
}

// handleUnreadableVersion captures again if the captured version is lost.
func (c *Cell) handleUnreadableVersion(j *job, result Result) {
	if result.Status == StatusLost {
		c.suspectObject(c.getObject(j.id))
		if j.phase == phaseExited {
			c.abandonInstance(j, &ledgerpb.ExitReport{ExitCode: agentExitCode, Failure: result.Message, Interrupted: true})
			return
		}
		j.commit.isCaptured = false
	}
	c.recordLocalFailure(j, result.Message)
}

func (j *job) stageOutputs(outputs []*umbrav1.Output) {
	j.outputs = append(j.outputs, outputs...)
	j.outputCount += uint64(len(outputs))
	j.unannouncedOutputCount += len(outputs)
}

// describeCommit returns the record that a report has for the job's captured commit.
func (j *job) describeCommit() *ledgerpb.Checkpoint {
	pending := j.commit
	return &ledgerpb.Checkpoint{
		Content: pending.content, WorkDone: pending.workDone, OutputCount: pending.outputCount, OutputsAheadCount: pending.outputsAheadCount,
		NewOutputs: getListedOutputs(j.outputs), Ancestry: pending.ancestry,
	}
}

// getListedOutputs returns the last of outputs, as many as a version lists.
func getListedOutputs(outputs []*umbrav1.Output) []*umbrav1.Output {
	return slices.Clip(outputs[max(0, len(outputs)-ledger.MaxListedOutputs):])
}

// ListLabelOutputs returns the Checkpoint.NewOutputs for the label of a capture that has staged added. A result is never a recovery point, and has none.
func (o *Operation) ListLabelOutputs(added []*umbrav1.Output) []*umbrav1.Output {
	if o.Purpose == PurposeResult {
		return nil
	}
	return getListedOutputs(slices.Concat(o.UnacknowledgedOutputs, added))
}

// announceOutputs returns the staged outputs that no job event has named.
func (j *job) announceOutputs() []*umbrav1.JobEventOutput {
	var announced []*umbrav1.JobEventOutput
	firstSequence := j.outputCount - uint64(j.unannouncedOutputCount)
	for index, output := range j.outputs[len(j.outputs)-j.unannouncedOutputCount:] {
		digest, _ := hex.DecodeString(output.Digest) // Drivers return hexadecimal digests.
		announced = append(announced, &umbrav1.JobEventOutput{Sequence: firstSequence + uint64(index), Name: output.Name, Digest: digest})
	}
	j.unannouncedOutputCount = 0
	return announced
}
