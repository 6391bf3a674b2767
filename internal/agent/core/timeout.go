package core

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// A timeout is provisional until the ledger commits it, because an update that raises the limit may be on its way.
// The instance stays suspended while its result is stored, and the planner refuses an exit at a limit that the task no longer has.

// enforceTimeLimit ends an instance that has no profile left, at its max_duration or its deadline. Before those it may get an extension.
func (c *Cell) enforceTimeLimit(j *job) {
	spec, ledgerTime := j.task.Spec, c.getLedgerTime()
	switch {
	case !ledger.IsAtTimeLimit(spec, j.workDone, ledgerTime):
		j.wakeBy(spec.Deadline - c.clockOffset)
	case !j.isPausedForMove() && ledger.SumWork(ledger.GetProfile(j.task), ledgerTime, Never) == 0:
		c.exitInstance(j, &ledgerpb.ExitReport{ExitCode: agentExitCode, Failure: ledger.DescribeTimeout(spec), IsTimedOut: true})
	}
}

// TimeLimiting is an [Effects] whose programs would run on while the agent is stalled.
type TimeLimiting interface {
	// SetTimeLimit sets the time, or Never, at which the cell will end a task's driver instance unless an input changes that.
	SetTimeLimit(taskID uint64, time int64)
}

// publishTimeLimit follows each change of the job's record or of its work rate.
func (c *Cell) publishTimeLimit(j *job) {
	limiter, canLimit := c.effects.(TimeLimiting)
	if !canLimit || j.task.GetSpec().GetExec() == nil {
		return
	}
	limit, spec := int64(Never), j.task.Spec
	// The driver might learn of a lifted limit before it learns of the suspension, and resume the job.
	if j.granted.power == 0 && ledger.IsAtTimeLimit(spec, j.workDone, c.getLedgerTime()) {
		return
	}
	if rate := j.getWorkRate(); rate > 0 {
		limit = spec.Deadline - c.clockOffset
		if !spec.MayOverrun {
			limit = min(limit, c.now+(getMaxWork(spec)-j.workDone)/rate)
		}
		for _, segment := range ledger.GetProfile(j.task) {
			limit = max(limit, segment.End-c.clockOffset)
		}
	}
	limiter.SetTimeLimit(j.id, limit)
}

// getMaxWork returns the most work that a job with a max_duration is granted.
func getMaxWork(spec *ledgerpb.Spec) int64 {
	return spec.Power * max(spec.Duration, spec.MaxDuration+ledger.OverrunGrace)
}

// reviewTimeout continues an instance that has timed out, once its record has a higher limit.
// If its job is gone, as after a restart of the agent, or the ledger has adopted it as ended, the timeout becomes an interruption.
func (c *Cell) reviewTimeout(j *job) {
	if j.claim != nil || !ledger.IsTimeoutRevoked(j.task.Spec, j.exit) {
		return
	}
	c.dropCommit(j)
	if !j.isLive() || ledger.HasJobExited(j.task) {
		c.abandonInstance(j, &ledgerpb.ExitReport{ExitCode: agentExitCode, Failure: j.exit.Failure, Interrupted: true, IsPlanned: true})
		return
	}
	j.phase, j.exit = phaseRunning, nil
	// The stored result repeats an earlier state, and a restore would take it for the job's end until a version follows it.
	j.checkpointAt, j.capturedWork = c.now, -1
	j.progressAt, j.progressSentAt = c.now, 0
	c.saveJobRecord(j)
}
