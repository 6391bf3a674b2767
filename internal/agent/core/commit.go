package core

import (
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
	isCaptured bool
	// content is nil for an exit without a result.
	content *ledgerpb.Content

	workDone    int64
	outputCount uint64
	// ticket is the last checkpoint request that the version answers.
	ticket uint64

	// replicas is the object's replicas when replication began; nil before that,
	// and when it must be repeated.
	replicas []*ledgerpb.Replica
	// probeAt is when the planner is next told that replication is slow.
	probeAt  int64
	receipts []*ledgerpb.Receipt
	// bytesSent is what this version cost the source, and priorBytes what the earlier rounds of its move did.
	bytesSent, priorBytes int64
}

// RequestCheckpoint asks for a checkpoint on behalf of a job, and returns the
// ticket that Effects.AcknowledgeRequests will name, or 0 if the instance is gone.
func (c *Cell) RequestCheckpoint(taskID, epoch uint64) (ticket uint64) {
	j := c.wakeJob(taskID)
	if j == nil || j.epoch != epoch {
		return 0
	}
	j.requestTicket++
	return j.requestTicket
}

// scheduleNextCheckpoint schedules a periodic checkpoint after the instance's first.
func (j *job) scheduleNextCheckpoint(now int64) {
	j.scheduleCheckpoint(now, ledger.GetCheckpointPeriod(j.task), 8)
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
	if j.phase == phaseRunning {
		c.chooseCommit(j)
	}
	k := j.commit
	if k == nil {
		return
	}
	if j.operation != nil {
		c.superviseReplication(j)
		return
	}
	if !c.isDue(j, j.retry.retryAt) {
		return
	}
	if !k.isCaptured {
		c.startCapture(j)
	}
	switch {
	case !k.isCaptured:
	case ledger.HasData(k.content) && k.replicas == nil:
		c.startReplication(j)
	default:
		c.reportCommit(j)
	}
}

// observeAcknowledgement drops what Task.Checkpoint covers.
func (c *Cell) observeAcknowledgement(j *job) {
	acknowledged := j.task.Checkpoint
	if stagedCount := j.outputCount - acknowledged.GetOutputCount(); stagedCount < uint64(len(j.outputs)) {
		j.outputs = j.outputs[uint64(len(j.outputs))-stagedCount:]
	}
	k := j.commit
	if k != nil && k.purpose > PurposePrecopy && k.isCaptured && ledger.CompareVersions(acknowledged.GetContent(), k.content) >= 0 {
		if k.ticket > j.answeredTicket {
			j.answeredTicket = k.ticket
			c.effects.AcknowledgeRequests(j.id, k.ticket)
		}
		c.dropCommit(j)
	}
}

// chooseCommit begins a checkpoint if one is due and no move is using the link for the job.
func (c *Cell) chooseCommit(j *job) {
	isRequested := j.requestTicket > j.answeredTicket
	switch {
	case j.move != nil && (j.move.isAdmitted || j.hasMadeLastRequest()):
	case isRequested && j.commit == nil:
		c.beginCheckpoint(j, PurposeRequested)
	case isRequested && j.commit.purpose == PurposePeriodic && c.IsPlatformEvacuating():
		// The periodic transfer is held back, and the job must not wait behind it.
		c.dropCommit(j)
		j.commit = &commit{purpose: PurposeRequested}
	case j.commit != nil || j.move != nil || j.task.CheckpointInterval == 0 || !c.isSynchronized:
	case c.IsPlatformEvacuating() && ledger.NeedsObject(j.task.Spec) || !c.isDue(j, j.checkpointAt):
	case j.workDone == j.capturedWork:
		j.scheduleNextCheckpoint(c.now)
		j.wakeBy(j.checkpointAt)
	default:
		c.beginCheckpoint(j, PurposePeriodic)
	}
}

func (c *Cell) dropCommit(j *job) {
	if j.commit != nil {
		c.cancelOperation(j)
	}
	j.commit, j.retry = nil, backoff{}
}

func (c *Cell) startCapture(j *job) {
	k := j.commit
	o := c.findObject(j.id)
	record := o.getRecord()
	if ledger.NeedsObject(j.task.Spec) && (record == nil || o.isDeleting()) {
		return
	}
	partCount := j.countParts()
	j.lastSequence += uint64(partCount)
	k.content = &ledgerpb.Content{Epoch: j.epoch, Sequence: j.lastSequence}
	k.workDone, k.ticket = j.workDone, j.requestTicket
	j.capturedWork = j.workDone
	if j.exit != nil {
		k.workDone = j.exit.WorkDone
	}
	j.scheduleNextCheckpoint(c.now)
	if record == nil {
		c.completeCapture(j, Result{Content: k.content})
		return
	}
	o.markStored()
	operation := &Operation{
		Kind: OperationCapture, Content: k.content, Purpose: k.purpose, WorkDone: k.workDone, OutputCount: j.outputCount,
		HasFailed: j.exit.GetExitCode() != 0 || j.exit.GetFailure() != "",
	}
	if partCount > 1 {
		operation.PartCount, operation.Cells = partCount, c.listChain(j, record)
	}
	c.startJobOperation(j, operation)
}

func (c *Cell) completeCapture(j *job, result Result) {
	k := j.commit
	k.bytesSent += result.BytesSent
	if rate := j.getWorkRate(); rate > 0 {
		c.visitJob(j)
		j.workDone = max(k.workDone, j.workDone-rate*result.PausedTime)
	}
	switch result.Status {
	case StatusOK:
		k.content, k.outputCount, k.isCaptured = result.Content, j.outputCount, true
		k.workDone -= result.UnsavedWork
		if k.purpose == PurposeResult {
			j.exit.SuspectedCellFault = SanitizeMessage(result.SuspectedCellFault)
			c.sealExit(j)
		} else if k.purpose != PurposePrecopy {
			c.recordEvent(j, &umbrav1.JobEvent{
				Kind:              umbrav1.JobEventKind_JOB_EVENT_KIND_CHECKPOINT_CAPTURED,
				CheckpointVersion: k.content.Sequence, StateDigest: k.content.StateTree, Outputs: j.announceOutputs(),
			})
		}
	case StatusJobFailed:
		c.abandonInstance(j, &ledgerpb.ExitReport{ExitCode: agentExitCode, Failure: result.Message})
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

// listChain returns the cells to which the job's commit is copied, in order.
func (c *Cell) listChain(j *job, record *ledgerpb.Object) []string {
	var chain []string
	if j.commit.isPartOfMove() {
		chain = slices.Clone(j.task.Move.GetChain())
	} else {
		for _, replica := range record.GetReplicas() {
			if !replica.Retiring {
				chain = append(chain, replica.Cell)
			}
		}
	}
	return slices.DeleteFunc(chain, func(name string) bool { return name == c.config.Name })
}

func (k *commit) isPartOfMove() bool {
	return k.purpose == PurposeHandoff || k.purpose == PurposePrecopy
}

// isAnyFetching reports whether one of cells is already receiving the object from elsewhere.
func isAnyFetching(record *ledgerpb.Object, cells []string) bool {
	return slices.ContainsFunc(cells, func(name string) bool { return ledger.FindReplica(record, name).GetFetching() })
}

func (c *Cell) startReplication(j *job) {
	k, record := j.commit, c.findObject(j.id).getRecord()
	chain := c.listChain(j, record)
	if record == nil || k.purpose != PurposeResult && isAnyFetching(record, chain) {
		return
	}
	k.replicas, k.probeAt = record.Replicas, c.now+k.getProbeInterval()
	j.wakeBy(k.probeAt)
	c.startJobOperation(j, &Operation{Kind: OperationReplicate, Content: k.content, Purpose: k.purpose, Cells: chain})
}

// getProbeInterval is short if a job or a result waits for the commit.
func (k *commit) getProbeInterval() int64 {
	if k.purpose == PurposePeriodic {
		return 5_000
	}
	return 500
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
	} else if k := j.commit; !k.isPartOfMove() && c.isDue(j, k.probeAt) {
		c.reportReplicaFailure(j.id, "")
		k.probeAt = c.now + k.getProbeInterval()
		j.wakeBy(k.probeAt)
	}
}

func (c *Cell) completeReplication(j *job, operation *Operation, result Result) {
	k := j.commit
	k.bytesSent += result.BytesSent
	if result.Status != StatusOK {
		k.replicas = nil
		c.handleUnreadableVersion(j, result)
		return
	}
	own := ledger.FindReplica(&ledgerpb.Object{Replicas: k.replicas}, c.config.Name)
	k.receipts = append([]*ledgerpb.Receipt{{Cell: c.config.Name, Grant: own.GetGrant()}}, result.Receipts...)
	for _, name := range operation.Cells {
		if !slices.ContainsFunc(result.Receipts, func(receipt *ledgerpb.Receipt) bool { return receipt.Cell == name }) {
			c.reportFailedCell(j, name)
			if k.isPartOfMove() {
				k.replicas = nil
				j.retry.recordFailure(c.now)
				return
			}
		}
	}
	if k.purpose == PurposePrecopy {
		c.completePrecopy(j)
	}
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

// listNewOutputs returns the staged outputs that a report lists.
func (j *job) listNewOutputs() []*umbrav1.Output {
	return slices.Clip(j.outputs[max(0, len(j.outputs)-ledger.MaxListedOutputs):])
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
