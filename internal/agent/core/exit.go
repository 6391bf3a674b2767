package core

import (
	"cmp"
	"strings"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	// agentExitCode is the exit code of an instance that the agent ends.
	agentExitCode = -1
	// After this many consecutive disk faults, an instance that cannot start, or
	// cannot store a version that it waits for, is reported as interrupted.
	// They take about 1 s and 20 s.
	maxStartFailures  = 5
	maxCommitFailures = 11
	maxMessageBytes   = 1024
)

// SanitizeMessage returns text as short, valid UTF-8. An error may quote a job's
// file name, and protobuf refuses to encode any message with an invalid string.
func SanitizeMessage(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), maxMessageBytes)], "\uFFFD")
}

// NotifyEnd records that a job's command has ended. From then on it is neither moved nor timed out, and NotifyExit follows.
func (c *Cell) NotifyEnd(now int64, taskID, epoch uint64) {
	c.now = max(c.now, now)
	j := c.wakeJob(taskID)
	if j == nil || j.epoch != epoch || j.hasEnded {
		return
	}
	c.visitJob(j)
	if c.checkInterruption(j) {
		c.abandonInterruptedInstance(j)
	}
	j.hasEnded = true
	// The job has ended before its timeout could stop it.
	if j.phase == phaseExited && !j.commit.isCaptured {
		c.dropCommit(j)
		j.phase, j.exit = phaseRunning, nil
	}
}

// reportEnd tells the planner that the job needs no more power, unless the exit itself can be reported.
func (c *Cell) reportEnd(j *job) {
	isExitReported := j.phase == phaseExited && j.report.commit == j.commit
	if !j.hasEnded || ledger.HasJobExited(j.task) || isExitReported || !c.isSynchronized || j.claim != nil || !c.isDue(j, j.endReportAt) {
		return
	}
	c.sendReport(&ledgerpb.Report{Kind: &ledgerpb.Report_JobEnd{JobEnd: &ledgerpb.JobEndReport{Instance: j.getInstance()}}})
	j.endReportAt = c.now + progressInterval
	j.wakeBy(j.endReportAt)
}

// Halting is an [Effects] whose suspended jobs may still run a little, and so may exit.
type Halting interface {
	// HaltInstance stops a task's driver instance completely, if it has one, until its power share is positive again.
	HaltInstance(taskID uint64)
}

// confirmStop answers PHASE_STOPPING, unless the job has ended. The record grants
// no power, and the first answer waits until the driver has seen an exit that preceded the suspension.
// It also ends an evicted instance, since another task has its footprint whether or not the answer arrives.
func (c *Cell) confirmStop(j *job) {
	if !c.isOwner(j) || !ledger.IsStopping(j.task) || j.hasEnded {
		j.stopReportAt = 0
		return
	}
	if halting, canHalt := c.effects.(Halting); canHalt && j.stopReportAt == 0 {
		halting.HaltInstance(j.id)
	}
	j.stopReportAt = cmp.Or(j.stopReportAt, c.now+firstProgressDelay)
	if !c.isDue(j, j.stopReportAt) {
		return
	}
	if ledger.IsEvicted(j.task) && j.phase != phaseAbsent {
		if j.phase == phaseRunning {
			c.persistPendingCommit(j) // A version that still lacks its copies is a point all the same.
		}
		c.removeInstance(j)
		c.advanceAbsentJob(j)
	}
	if c.isSynchronized {
		report := &ledgerpb.StopReport{Instance: &ledgerpb.Instance{TaskId: j.id, Epoch: j.task.Epoch}, WorkDone: j.workDone}
		if j.phase == phaseAbsent {
			report.LastPoint = j.findUnrecordedPoint()
		}
		c.sendReport(&ledgerpb.Report{Kind: &ledgerpb.Report_Stop{Stop: report}})
		j.stopReportAt = c.now + progressInterval
		j.wakeBy(j.stopReportAt)
	}
}

// NotifyExit records how a driver instance has ended.
func (c *Cell) NotifyExit(now int64, taskID, epoch uint64, ended driver.Exit) {
	j := c.wakeJob(taskID)
	if j == nil || j.epoch != epoch {
		return
	}
	c.NotifyEnd(now, taskID, epoch)
	exit := &ledgerpb.ExitReport{ExitCode: ended.Code, Failure: ended.Failure, Interrupted: ended.Interrupted, IsPlanned: ended.IsPlanned, EngineFault: ended.EngineFault}
	exit.IsOutOfMemory = ended.IsOutOfMemory
	switch j.phase {
	case phaseStarting:
		j.exit = exit
	case phaseRunning:
		c.applyDriverExit(j, exit)
	}
}

func (c *Cell) applyDriverExit(j *job, exit *ledgerpb.ExitReport) {
	if exit.Interrupted {
		c.abandonInstance(j, exit)
	} else {
		c.exitInstance(j, exit)
	}
}

// endCompletedWork handles an instance that has done the work that its task requested, or that of getExitWork, with which it succeeds.
func (c *Cell) endCompletedWork(j *job) {
	spec := j.task.Spec
	if j.workDone < getExitWork(spec) {
		c.enforceTimeLimit(j)
		return
	}
	if j.hasEnded = true; endsAsDeclared(spec) {
		j.endReportAt = c.now + firstProgressDelay // The planner expects this end.
	}
	c.exitInstance(j, &ledgerpb.ExitReport{})
}

// exitInstance ends an instance, and begins to commit its result.
func (c *Cell) exitInstance(j *job, exit *ledgerpb.ExitReport) {
	c.visitJob(j)
	c.dropCommit(j)
	c.dropMove(j)
	exit.Failure = SanitizeMessage(exit.Failure)
	exit.Instance = j.getInstance()
	exit.ExitedAt = c.getLedgerTime()
	exit.WorkDone = min(j.workDone, getExitWork(j.origin.Spec))
	exit.Usage = measureSyntheticUsage(j.origin.Spec, exit.WorkDone)
	j.phase, j.exit = phaseExited, exit
	j.commit = &commit{purpose: PurposeResult}
	if !ledger.NeedsObject(j.origin.Spec) {
		c.sealExit(j)
	}
}

// abandonInstance ends an instance without a result.
func (c *Cell) abandonInstance(j *job, exit *ledgerpb.ExitReport) {
	if j.origin == nil {
		exit.Failure = SanitizeMessage(exit.Failure)
		exit.Instance = j.getInstance()
		exit.ExitedAt = j.exit.ExitedAt
		exit.WorkDone = j.exit.WorkDone
		j.exit, j.commit = exit, &commit{purpose: PurposeResult, isCaptured: true}
		return
	}
	c.exitInstance(j, exit)
	j.outputs, j.unannouncedOutputCount = nil, 0
	c.sealExit(j)
}

// sealExit fixes the content of the exit report, which from now on survives a restart.
func (c *Cell) sealExit(j *job) {
	j.commit.isCaptured = true
	if j.commit.content != nil {
		j.exit.Result, j.exit.CountsOutputsAhead = j.describeCommit(), true
	}
	c.saveJobRecord(j)
	c.wakeStages(j)
	if j.isLive() { // Its timeout may yet be revoked.
		if j.commit.content != nil {
			c.recordCapture(j)
		}
		return
	}
	kind := umbrav1.JobEventKind_JOB_EVENT_KIND_EXITED
	if j.exit.Interrupted {
		kind = umbrav1.JobEventKind_JOB_EVENT_KIND_STOPPED
	}
	c.recordEvent(j, &umbrav1.JobEvent{
		Kind: kind, ExitCode: j.exit.ExitCode, CheckpointVersion: j.commit.content.GetSequence(), Outputs: j.announceOutputs(),
	})
}

// restoreExit recreates an exited instance from what Effects.SaveExit saved.
func (j *job) restoreExit(exit *ledgerpb.ExitReport) {
	result := exit.Result
	j.instance = instance{
		phase: phaseExited, epoch: exit.Instance.Epoch, exit: exit, hasEnded: true,
		outputs: result.GetNewOutputs(), outputCount: result.GetOutputCount(),
		commit: &commit{
			purpose: PurposeResult, isCaptured: true, content: result.GetContent(),
			workDone: result.GetWorkDone(), outputCount: result.GetOutputCount(), outputsAheadCount: result.GetOutputsAheadCount(), ancestry: result.GetAncestry(),
		},
	}
}

// recordLocalFailure handles a fault of this cell's own disk. A running job
// carries on; one that depends on the disk to proceed is eventually reported as interrupted.
func (c *Cell) recordLocalFailure(j *job, message string) {
	j.retry.recordFailure(c.now)
	count, isBlocked := j.retry.failureCount, j.phase == phaseExited || j.isWaiting
	if j.phase == phaseStarting && count >= maxStartFailures || isBlocked && count >= maxCommitFailures {
		c.abandonInstance(j, &ledgerpb.ExitReport{ExitCode: agentExitCode, Failure: message, Interrupted: true})
	} else {
		c.reportFailedCell(j, c.config.Name, false)
	}
}
