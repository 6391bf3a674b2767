package core

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
)

// gracePeriod is the time that a job has, after its stop signal, to save its state
// and request a checkpoint. An instance gets one, however many moves are attempted.
type gracePeriod struct {
	endsAt int64
	// requestID is the last checkpoint request before the signal.
	requestID uint64
	// poweredAt is the last time at which followGracePeriod found the job with power.
	poweredAt int64
}

// hasFinalRequest reports whether the job waits in a request that followed its
// stop signal. The final checkpoint of its move answers that request.
func (j *job) hasFinalRequest() bool {
	return j.grace != nil && j.lastRequestID > max(j.grace.requestID, j.answeredRequestID)
}

// followGracePeriod signals a job whose move is pending, and holds the move until
// the job has responded. A job without power cannot respond, so its move waits only for computePowerTimeout.
// The signal follows the staging on the target, unless that would shorten the grace period.
func (c *Cell) followGracePeriod(j *job) {
	m, spec := j.move, j.task.Spec
	if m == nil || spec.StopSignal == "" {
		return
	}
	deadline := int64(Never)
	if j.task.Move.GraceDeadline != 0 {
		deadline = j.task.Move.GraceDeadline - c.clockOffset
	}
	hasPower := j.granted.power > 0
	if j.isPrecopyAheadOfSave() && !c.isDue(j, min(j.grace.endsAt, deadline)) {
		j.wakeBy(c.now + gracePollInterval)
		if hasPower {
			c.dropCommit(j)
			m.state, m.roundCount = moveInGrace, 0
		}
	}
	if m.hasBegun() {
		return
	}
	if c.now < deadline && c.isResuming(j) {
		// The grant that follows this advance decides whether the job can respond.
		m.state = moveInGrace
		j.wakeBy(c.now + 1)
		return
	}
	if j.grace == nil && hasPower && c.now < deadline && (!j.awaitsStaging() || c.isDue(j, min(deadline, c.predictSuspension(j))-spec.StopGracePeriod)) {
		j.grace = &gracePeriod{endsAt: c.now + spec.StopGracePeriod, requestID: j.lastRequestID}
		c.effects.SendStopSignal(j.id)
	}
	m.state = movePending
	if j.grace == nil {
		return
	}
	if hasPower {
		j.grace.poweredAt = c.now
	}
	mayRespond := hasPower || c.now < j.grace.poweredAt+c.computePowerTimeout(j, deadline)
	if mayRespond && !j.hasFinalRequest() && !c.isDue(j, min(j.grace.endsAt, deadline)) {
		m.state = moveInGrace
		// Power is granted after the jobs have advanced, so its loss does not wake the job.
		j.wakeBy(c.now + gracePollInterval)
	}
}

const (
	// maxPowerTimeout bounds computePowerTimeout, because a waiting move can delay the other moves of its platform.
	maxPowerTimeout = 10_000
	// powerTimeoutDivisor leaves most of the slack to the errors of the declared duration and of the transfer's estimate.
	powerTimeoutDivisor = 10
)

// computePowerTimeout returns how long the move of a signalled job waits for the job's power to return. Only the drain of a
// healthy cell waits: any other move is due to a lack of capacity, or to a failure. The cut may last, so the timeout is a part of the
// slack of a restart from the job's last checkpoint. A job without such slack by its declaration may need less, and must not wait.
func (c *Cell) computePowerTimeout(j *job, graceDeadline int64) int64 {
	task, record := j.task, c.backfill.record
	isDrain := task.Move.IsEvacuation && task.Move.Target != "" && record.GetDraining()
	isHealthy := !record.GetTelemetry().GetDegraded() && !record.GetAgent().GetSensorLost() && !ledger.IsQuarantined(record)
	if !isDrain || !isHealthy || task.Spec.ForbidSuspension || !ledger.SavesOnStopSignal(task) || ledger.IsOverrunning(task) {
		return 0
	}
	savedWork := ledger.GetResumePoint(task).GetWorkDone()
	// graceDeadline has the time for the transfer, but assumes the save, and ignores an update of the task's deadline.
	latestRestart := min(graceDeadline-(j.workDone-savedWork)/task.Spec.Power, task.Spec.Deadline-c.clockOffset-(ledger.ComputeTotalWork(task)-savedWork)/task.Spec.Power)
	if windows := record.GetMaintenanceWindows(); len(windows) > 0 {
		latestRestart = min(latestRestart, windows[0].Start-c.clockOffset)
	}
	return min(maxPowerTimeout, (latestRestart-j.grace.poweredAt)/powerTimeoutDivisor)
}

// isResuming reports whether the profile of a suspended job has power now, which updateDemand has yet to request, or which only a delay withholds.
func (c *Cell) isResuming(j *job) bool {
	ledgerTime := c.getLedgerTime()
	return j.isSuspended && (j.demand.power == 0 || j.isGrantDelayed) && ledger.SumWork(ledger.GetProfile(j.task), ledgerTime, ledgerTime+1) > 0
}

// isPrecopyAheadOfSave reports whether the job's pre-copy lacks its response to the stop signal, because the job had lost its power.
func (j *job) isPrecopyAheadOfSave() bool {
	return j.move.state == movePrecopying && j.move.beganWithoutPower && j.grace != nil && ledger.SavesOnStopSignal(j.task) &&
		j.commit.requestID <= j.grace.requestID
}

// gracePollInterval bounds the delay until a move in its grace period follows the loss or the return of its job's power.
const gracePollInterval = 100

// isHeldForMove reports whether the job's move has begun without its stop signal, because it had no power. The job could not save
// the work of a later grant. This includes an instance that starts while its move is pending, since its first grant follows.
func (j *job) isHeldForMove() bool {
	return j.move != nil && j.move.beganWithoutPower && j.grace == nil && ledger.SavesOnStopSignal(j.task)
}
