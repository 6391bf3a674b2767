package core

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// A schedule omits a task that has finished, and also one that was fenced and waits. So the cell keeps the result of an
// instance that its schedule no longer shows, and offers it. The planner answers with a collecting instance, or declines.

// holdsSuccess reports whether the job has succeeded as far as the cell knows, and its result is or can be stored.
func (j *job) holdsSuccess() bool {
	return j.holdsExit() && (j.phase != phaseExited || j.exit.ExitCode == 0 && j.exit.Failure == "")
}

// holdsExit is holdsSuccess for any exit code. It excludes an interruption, which uses no attempt, and a timeout, which may be revoked.
func (j *job) holdsExit() bool {
	if j.phase != phaseExited {
		return j.phase == phaseRunning && j.hasEnded
	}
	return !j.exit.IsTimedOut && !j.exit.Interrupted && (j.commit.isCaptured || j.retry.failureCount < maxCommitFailures)
}

// holdsResult reports whether the job has an exit to offer after a fence. A restore decides a failure from the inventory instead.
func (c *Cell) holdsResult(j *job) bool {
	return j.holdsSuccess() || j.holdsExit() && !c.isReconciling()
}

// keepsResult reports whether the job's instance is fenced, and its task may yet collect its result.
func (c *Cell) keepsResult(j *job) bool {
	switch {
	case !c.holdsResult(j) || j.claim != nil || c.isCurrent(j):
		return false
	case c.isOwner(j):
		return ledger.MayCollect(j.task, c.config.Name, j.epoch)
	}
	return j.task == nil && !j.isResultSettled && !c.hasCommittedResult(j)
}

// isOfferUnanswered reports whether the job keeps a result, and the planner has not answered its last offer.
func (c *Cell) isOfferUnanswered(j *job) bool {
	return j.task == nil && c.keepsResult(j) && (j.report.number == 0 || c.reporters[j.report.number] != nil)
}

// hasCommittedResult reports whether the schedule shows the job's result as acknowledged.
func (c *Cell) hasCommittedResult(j *job) bool {
	return j.commit != nil && j.commit.purpose == PurposeResult && j.commit.content != nil &&
		ledger.CompareVersions(c.findObject(j.id).getRecord().GetContent(), j.commit.content) == 0
}

// advanceKeptResult offers the result of a job for which keepsResult holds, or passes it to the collecting instance.
func (c *Cell) advanceKeptResult(j *job) {
	c.setDemand(j, load{})
	c.grantPower(j, load{})
	c.dropMove(j)
	if j.phase == phaseRunning {
		c.dropCommit(j)
	} else if j.isReplicating() {
		c.cancelOperation(j)
	}
	switch {
	case c.isOwner(j):
		if j.phase == phaseExited && j.commit.isCaptured && j.operation == nil {
			c.adoptResult(j)
		}
	case c.isSynchronized && c.isDue(j, j.report.expiresAt):
		c.sendPendingReport(j, &ledgerpb.Report{Kind: &ledgerpb.Report_JobEnd{JobEnd: &ledgerpb.JobEndReport{Instance: j.getInstance()}}}, nil)
	}
}

// adoptResult turns the job's fenced instance into the collecting one, which stores the result again under its own epoch.
func (c *Cell) adoptResult(j *job) {
	original := j.commit.content
	delete(c.reporters, j.report.number)
	j.instance = instance{
		phase: phaseExited, epoch: j.task.Epoch, origin: j.task, exit: ledger.CopyMessage(j.exit), hasEnded: true,
		lastSequence: original.GetSequence(), outputs: j.outputs, outputCount: j.outputCount,
		unannouncedOutputCount: max(0, min(len(j.outputs), int(j.outputCount-ledger.GetResumePoint(j.task).GetOutputCount()))),
		commit:                 &commit{purpose: PurposeResult, original: original, ancestry: j.commit.ancestry},
	}
	j.exit.Instance = j.getInstance()
	if original == nil {
		c.sealExit(j)
	}
}

// reportMissingResult answers a collecting instance for which the cell has no result.
func (c *Cell) reportMissingResult(j *job) {
	if !c.isSynchronized || !c.isDue(j, j.endReportAt) {
		return
	}
	c.sendReport(&ledgerpb.Report{Kind: &ledgerpb.Report_MissingResult{MissingResult: &ledgerpb.MissingResultReport{TaskId: j.id, Epoch: j.task.Epoch}}})
	j.endReportAt = c.now + progressInterval
	j.wakeBy(j.endReportAt)
}
