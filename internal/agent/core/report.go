package core

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	// reportTimeout is how long a report may lack a result before it is sent again.
	reportTimeout = 10_000
	// The planner has firstProgressDelay to follow a change before a job reports its progress.
	firstProgressDelay    = 100
	progressInterval      = 1_000
	restoreReportInterval = 500
)

// pendingReport is a checkpoint or exit report, or without a commit the offer of a result, that awaits its answer. A job has
// at most one, because the outputs in a report extend the last accepted one.
type pendingReport struct {
	number    uint64
	expiresAt int64
	commit    *commit
}

// sendReport sends report if a session exists, and returns its number.
func (c *Cell) sendReport(report *ledgerpb.Report) uint64 {
	c.lastReportNumber++
	if c.isSynchronized {
		report.Cell = c.config.Name
		c.effects.SendReport(c.lastReportNumber, report)
	}
	return c.lastReportNumber
}

// ApplyResult records that the planner has answered a report. The updates that
// precede the result show its effect: a commit that they do not cover is
// replicated and reported again. It returns false if nothing awaited the result.
func (c *Cell) ApplyResult(now int64, number uint64) bool {
	c.now = max(c.now, now)
	if number == c.inventory.reportNumber {
		c.completeInventoryPart(true)
		return true
	}
	return c.completeReport(number, ledgerpb.Refusal_REFUSAL_NONE)
}

// completeReport ends the pendingReport with the given number, and reports whether there is one.
func (c *Cell) completeReport(number uint64, refusal ledgerpb.Refusal) bool {
	if c.contact.isPending && number == c.contact.number {
		c.completeContactReport(refusal)
		return true
	}
	j := c.reporters[number]
	if j == nil {
		return false
	}
	delete(c.reporters, number)
	if j.claim != nil && j.claim.reportNumber == number {
		c.completeClaimReport(j, refusal)
		return true
	}
	pending := j.report.commit
	if pending == nil && refusal != ledgerpb.Refusal_REFUSAL_NONE && refusal != ledgerpb.Refusal_REFUSAL_STALE_EPOCH {
		return true // The planner has not seen the offer, which is repeated when it expires.
	}
	j.isResultSettled = j.task == nil && (pending == nil || pending.purpose == PurposeResult && refusal == ledgerpb.Refusal_REFUSAL_NONE)
	if pending != nil && pending == j.commit {
		pending.replicas = nil
		j.retry.recordFailure(c.now)
	}
	j.report = pendingReport{}
	c.wakeJob(j.id)
	return true
}

// ApplyRefusal is ApplyResult for a report that the planner has refused.
func (c *Cell) ApplyRefusal(now int64, number uint64, refusal ledgerpb.Refusal) bool {
	c.now = max(c.now, now)
	if number != c.inventory.reportNumber {
		return c.completeReport(number, refusal) || c.applyUnpackingRefusal(number, refusal)
	}
	c.completeInventoryPart(false)
	return true
}

func (c *Cell) reportCommit(j *job) {
	if !c.isSynchronized || j.claim != nil || !c.isDue(j, j.report.expiresAt) {
		return
	}
	pending := j.commit
	pending.wasReported = true
	var checkpoint *ledgerpb.Checkpoint
	if pending.content != nil && (j.exit == nil || j.exit.Result != nil) {
		checkpoint = j.describeCommit()
	}
	report := &ledgerpb.Report{}
	if exit := j.exit; exit != nil {
		report.Kind = &ledgerpb.Report_Exit{Exit: &ledgerpb.ExitReport{
			Instance: exit.Instance, ExitCode: exit.ExitCode, Failure: exit.Failure, WorkDone: exit.WorkDone,
			ExitedAt: exit.ExitedAt, Interrupted: exit.Interrupted, Result: checkpoint, Receipts: pending.receipts,
			SuspectedCellFault: exit.SuspectedCellFault, EngineFault: exit.EngineFault, Usage: exit.Usage, IsPlanned: exit.IsPlanned,
			CountsOutputsAhead: exit.CountsOutputsAhead, IsOutOfMemory: exit.IsOutOfMemory, IsTimedOut: exit.IsTimedOut, LastPoint: j.findUnrecordedPoint(),
		}}
	} else {
		request := &ledgerpb.CheckpointReport{Instance: j.getInstance(), Checkpoint: checkpoint, Receipts: pending.receipts, TransferredBytes: pending.priorBytes + pending.bytesSent}
		request.IsRecoveryPoint, request.PausedTime = pending.level != levelAcknowledged, pending.pausedTime
		if pending.purpose == PurposeHandoff {
			request.MoveAttempt = j.move.attempt
			j.move.state = moveReported
		}
		report.Kind = &ledgerpb.Report_Checkpoint{Checkpoint: request}
	}
	c.sendPendingReport(j, report, pending)
}

// sendPendingReport sends report, for the commit pending, as the job's pendingReport.
func (c *Cell) sendPendingReport(j *job, report *ledgerpb.Report, pending *commit) {
	delete(c.reporters, j.report.number)
	j.report = pendingReport{number: c.sendReport(report), expiresAt: c.now + reportTimeout, commit: pending}
	c.reporters[j.report.number] = j
	j.wakeBy(j.report.expiresAt)
}

// reportFailedCell tells the planner that a cell did not store the job's commit.
// The report needs no result, because a retry that fails repeats it. Outside a
// move, the first failure is only retried.
func (c *Cell) reportFailedCell(j *job, name string, isCongested bool) {
	if j.handoff != nil {
		c.abortHandoff(j)
	} else if j.commit != nil && j.commit.isPartOfMove() {
		c.sendReport(&ledgerpb.Report{Kind: &ledgerpb.Report_MoveFailure{MoveFailure: &ledgerpb.MoveFailureReport{
			Instance: j.getInstance(), MoveAttempt: j.move.attempt, FailedCell: name,
		}}})
	} else if j.retry.failureCount > 0 {
		c.sendReport(&ledgerpb.Report{Kind: &ledgerpb.Report_ReplicaFailure{
			ReplicaFailure: &ledgerpb.ReplicaFailureReport{ObjectId: j.id, FailedCell: name, IsCongested: isCongested},
		}})
	}
}

func (c *Cell) reportReplicaFailure(objectID uint64, failedCell string) {
	c.sendReport(&ledgerpb.Report{Kind: &ledgerpb.Report_ReplicaFailure{
		ReplicaFailure: &ledgerpb.ReplicaFailureReport{ObjectId: objectID, FailedCell: failedCell},
	}})
}

// reportRestoreWait tells the planner that the instance has not started, unless it is to stay and its fetch is admitted.
func (c *Cell) reportRestoreWait(j *job) {
	if j.task.Move == nil && isAnyFetching(c.findObject(j.id).getRecord(), []string{c.config.Name}) || !c.isDue(j, j.restoreReportAt) {
		return
	}
	c.sendReport(&ledgerpb.Report{Kind: &ledgerpb.Report_RestoreWait{RestoreWait: &ledgerpb.RestoreWaitReport{Instance: j.getInstance()}}})
	j.restoreReportAt = c.now + restoreReportInterval
	j.wakeBy(j.restoreReportAt)
}

// scheduleWorkWake makes the job due when its work ends, and reports its
// progress if the reservation will end first. It follows the grant of power.
func (c *Cell) scheduleWorkWake(j *job) {
	if j.phase != phaseStarting && j.phase != phaseRunning || j.isPausedForMove() || j.hasEnded {
		return
	}
	remainingWork := getRequestedWork(j.task) - j.workDone
	if !endsAsDeclared(j.task.Spec) {
		remainingWork += j.task.ExtraWork
	}
	for _, work := range [...]int64{remainingWork, getExitWork(j.task.Spec) - j.workDone, j.getMeteredWork() - j.workDone} {
		if power := j.getWorkRate(); power > 0 && work > 0 && work < Never/2 {
			j.wakeBy(c.now + (work+power-1)/power)
		}
	}
	isUnderpowered := j.phase == phaseStarting || j.getWorkRate() < j.demand.power
	if !c.isSynchronized || !c.needsProgressReport(j, remainingWork) {
		if isUnderpowered && c.isSynchronized {
			j.wakeBy(c.now + firstProgressDelay*5)
		}
		return
	}
	if c.isDue(j, c.computeProgressTime(j)) {
		c.sendReport(&ledgerpb.Report{Kind: &ledgerpb.Report_Progress{Progress: &ledgerpb.ProgressReport{
			Instance: j.getInstance(), WorkDone: j.workDone, Time: c.getLedgerTime(),
		}}})
		j.progressSentAt, j.progressAt, j.hasUnreportedWork = c.now, c.now+progressInterval, false
		j.wakeBy(j.progressAt)
	}
}

// computeProgressTime returns when the job may next report its progress. Each
// report can cost a decision, so a job that keeps falling behind waits until half
// of what was left of its reservation has passed.
func (c *Cell) computeProgressTime(j *job) int64 {
	segments := ledger.GetProfile(j.task)
	// The rest of such a reservation is for the grace period, which must begin now unless the job gets an extension.
	isInStopReserve := ledger.HasStopReserve(j.task.Spec) && j.workDone >= ledger.ComputeTotalWork(j.task)
	if j.progressSentAt == 0 || len(segments) == 0 || isInStopReserve {
		return j.progressAt
	}
	return max(j.progressAt, (j.progressSentAt+segments[len(segments)-1].End-c.clockOffset)/2)
}

// needsProgressReport reports whether the reservation is too short and the
// planner does not know it, or not by how much.
func (c *Cell) needsProgressReport(j *job, remainingWork int64) bool {
	if remainingWork <= 0 || j.hasUnreportedWork {
		return true // An exec job overruns, or backfill has put the job ahead.
	}
	ledgerTime := c.getLedgerTime()
	shortfall := remainingWork - ledger.SumWork(ledger.GetProfile(j.task), ledgerTime, Never)
	overestimate := ledger.EstimateWorkDone(j.task, ledgerTime) - j.workDone
	return shortfall > 0 && (overestimate >= shortfall || overestimate > j.task.Spec.Power*progressInterval)
}

const sensorReportInterval = 1_000

// sensorStatus makes the cell's record show whether the cell has lost its sensor.
type sensorStatus struct {
	// isKnown is unset at the start of a process, when only the record has the status.
	isKnown, isLost  bool
	isRecordedAsLost bool
	reportAt         int64
}

// SetSensorLost states whether the cell has been without readings for so long that its jobs should move.
func (c *Cell) SetSensorLost(isLost bool) { c.sensor.isKnown, c.sensor.isLost = true, isLost }

// reportSensorStatus reports a status that the record lacks, and returns when to do so again.
func (c *Cell) reportSensorStatus() int64 {
	s := &c.sensor
	if !s.isKnown || s.isLost == s.isRecordedAsLost || !c.isSynchronized {
		return Never
	}
	if c.now >= s.reportAt {
		c.sendReport(&ledgerpb.Report{Kind: &ledgerpb.Report_Sensor{Sensor: &ledgerpb.SensorReport{Lost: s.isLost}}})
		s.reportAt = c.now + sensorReportInterval
	}
	return s.reportAt
}
