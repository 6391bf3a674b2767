package core

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	// gracePollInterval bounds the delay until a move in its grace period follows the loss or the return of its job's power.
	gracePollInterval = 100
	// missingSaveReportInterval separates two reports that a move lacks its job's save.
	missingSaveReportInterval = 500
)

// gracePeriod is the time that a job has, after its stop signal, to save its state and request a checkpoint.
// An instance gets one, however many moves are attempted. It elapses only while the job has power and a move waits for it.
type gracePeriod struct {
	// remainingTime is what was left at countedAt. isElapsing tells whether the time since then counts.
	remainingTime, countedAt int64
	isElapsing               bool
	// requestID is the last checkpoint request before the signal.
	requestID uint64
	// isInCall is set while the job waits in that request, in which it may be unable to respond. The answer renews the grace period.
	isInCall bool
}

// stopCounting deducts the time that has elapsed until now. g may be nil.
func (g *gracePeriod) stopCounting(now int64) {
	if g != nil && g.isElapsing {
		g.remainingTime, g.isElapsing = g.remainingTime-(now-g.countedAt), false
	}
}

// hasFinalRequest reports whether the job waits in a request that followed its
// stop signal. The final checkpoint of its move answers that request.
func (j *job) hasFinalRequest() bool {
	return j.grace != nil && j.lastRequestID > max(j.grace.requestID, j.answeredRequestID)
}

// followGracePeriod signals a job whose move is pending, and holds the move until the job has responded.
// The signal follows the staging on the target, unless that would shorten the grace period.
func (c *Cell) followGracePeriod(j *job) {
	j.grace.stopCounting(c.now)
	m, spec := j.move, j.task.Spec
	if m == nil || spec.StopSignal == "" {
		return
	}
	if ledger.SavesOnStopSignal(j.task) && !j.hasFinalRequest() && j.handoff == nil && c.isDue(j, spec.Deadline-c.clockOffset) {
		c.reportMissingSave(j, false) // The planner lets this move outlast the deadline only for the sake of a save.
	}
	if m.hasBegun() {
		return
	}
	deadline := int64(Never)
	if j.task.Move.GraceDeadline != 0 {
		deadline = j.task.Move.GraceDeadline - c.clockOffset
	}
	if g := j.grace; g != nil && g.isInCall && j.answeredRequestID >= g.requestID {
		g.remainingTime, g.isInCall = spec.StopGracePeriod, false
	}
	m.state = movePending
	if c.isDue(j, deadline) || j.grace != nil && (j.grace.remainingTime <= 0 || j.hasFinalRequest()) {
		return
	}
	switch {
	case c.isResuming(j):
		j.wakeBy(c.now + 1) // The grant that follows this advance decides whether the job can respond.
	case j.granted.power == 0:
		if !c.mustAwaitPower(j) {
			return
		}
		c.reportMissingSave(j, true)
	case j.grace == nil && j.awaitsStaging() && !c.isDue(j, min(deadline, c.predictSuspension(j))-spec.StopGracePeriod):
		return
	default:
		if j.grace == nil {
			j.grace = &gracePeriod{remainingTime: spec.StopGracePeriod, requestID: j.lastRequestID, isInCall: j.lastRequestID > j.answeredRequestID}
			c.effects.SendStopSignal(j.id)
		}
		if c.isDue(j, c.now+j.grace.remainingTime) {
			return
		}
		j.grace.countedAt, j.grace.isElapsing = c.now, true
	}
	m.state = moveInGrace
	// Power is granted after the jobs have advanced, so a change of it does not wake the job.
	j.wakeBy(c.now + gracePollInterval)
}

// mustAwaitPower reports whether the move of a job without power would discard work that the planner expects it to save.
// A cell that is about to fail does not wait for the planner's decision.
func (c *Cell) mustAwaitPower(j *job) bool {
	return j.isSuspended && ledger.SavesOnStopSignal(j.task) && !j.task.Move.DiscardsWork && j.handoff == nil && !c.budget.reading.IsDegraded
}

// reportMissingSave asks the planner to abort the job's move. If lacksPower, the planner may let it discard the job's work instead.
func (c *Cell) reportMissingSave(j *job, lacksPower bool) {
	if m := j.move; c.isDue(j, m.missingSaveReportAt) {
		c.sendReport(&ledgerpb.Report{Kind: &ledgerpb.Report_MoveFailure{MoveFailure: &ledgerpb.MoveFailureReport{
			Instance: j.getInstance(), MoveAttempt: m.attempt, LacksPower: lacksPower,
		}}})
		m.missingSaveReportAt = c.now + missingSaveReportInterval
		j.wakeBy(m.missingSaveReportAt)
	}
}

// isResuming reports whether the profile of a suspended job has power now, which updateDemand has yet to request, or which only a delay withholds.
func (c *Cell) isResuming(j *job) bool {
	ledgerTime := c.getLedgerTime()
	return j.isSuspended && (j.demand.power == 0 || j.isGrantDelayed) && ledger.SumWork(ledger.GetProfile(j.task), ledgerTime, ledgerTime+1) > 0
}

// isHeldForMove reports whether the job's move has begun without its stop signal, because it had no power. The job could not save
// the work of a later grant. This includes an instance that starts while its move is pending, since its first grant follows.
func (j *job) isHeldForMove() bool {
	return j.move != nil && j.move.beganWithoutPower && j.grace == nil && ledger.SavesOnStopSignal(j.task)
}
