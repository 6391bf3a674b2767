package core

import (
	"fmt"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

const (
	// maxConcurrentHandoffs keeps the backplane busy while some jobs are captured, and lets the most important ones finish first.
	maxConcurrentHandoffs = 4
	// firstHandoffAttempt exceeds every Move.Attempt of the ledger.
	firstHandoffAttempt  = 1 << 55
	handoffPollInterval  = 20
	maxHandoffRetryDelay = 30_000
	// restartMargin is the milliseconds allowed for a handoff and the start of a program. A save may omit as much run time.
	restartMargin = 1_000
)

// handoffs moves the jobs of a degraded cell to their partners while it is out of contact. A handoff is an ordinary move up to
// the partner's receipt. The source then releases its epoch durably, and only afterwards offers the job, which the partner claims.
type handoffs struct {
	attemptCount uint64
	// accepted holds the epochs that this process has claimed as a partner, so that a repeated offer starts nothing.
	accepted map[instanceKey]bool
}

type instanceKey struct{ taskID, epoch uint64 }

// beginHandoffs begins the next handoffs that are due, and returns when it must be called again.
func (c *Cell) beginHandoffs() (wakeAt int64) {
	if !c.budget.reading.IsDegraded || c.isSynchronized || c.stored.isRestored {
		return Never
	}
	if dueAt := c.sessionEndedAt + maxDisconnectedPause; c.now < dueAt {
		return dueAt // After a failover, the planner has better targets.
	}
	var candidates []*job
	activeCount := 0
	wakeAt = Never
	for _, j := range c.jobs.all {
		switch {
		case j.handoff != nil && j.phase == phaseRunning && j.move.isPastGracePeriod():
			activeCount++
		case (j.operation != nil || !c.hasUnofferedResult(j)) && (j.handoff != nil || !c.mayHandOff(j)):
		case j.handoffRetry.retryAt > c.now:
			wakeAt = min(wakeAt, j.handoffRetry.retryAt)
		default:
			candidates = append(candidates, j)
		}
	}
	slices.SortStableFunc(candidates, func(a, b *job) int { return b.getSheddingKey().Compare(a.getSheddingKey()) })
	for _, j := range candidates {
		switch {
		case j.phase == phaseExited:
			c.offerResult(c.wakeJob(j.id))
		case j.phase == phaseAbsent:
			c.releaseJob(c.wakeJob(j.id), &ledgerpb.CheckpointReport{Checkpoint: ledger.GetResumePoint(j.task)})
		case activeCount < maxConcurrentHandoffs:
			activeCount++
			c.handoffs.attemptCount++
			partner := ledger.GetPartner(j.task)
			j.handoff = &ledgerpb.Move{Attempt: firstHandoffAttempt + c.handoffs.attemptCount, Target: partner, Chain: []string{partner}, SkipsStaging: true}
			c.deriveTask(c.wakeJob(j.id))
		default:
			wakeAt = min(wakeAt, c.now+handoffPollInterval)
		}
	}
	return wakeAt
}

// isPastGracePeriod reports whether m, which may be nil, uses the link or is about to.
func (m *move) isPastGracePeriod() bool { return m == nil || m.state != moveInGrace }

// mayHandOff reports whether the job has a partner, and either runs or has neither begun nor any state.
// The ledger may have committed a move that was reported.
func (c *Cell) mayHandOff(j *job) bool {
	if j.claim != nil || !c.isOwner(j) || !hasPartner(j.task) || j.task.Phase != ledger.PhaseActive && j.task.Phase != ledger.PhaseSaving {
		return false
	}
	if j.phase == phaseAbsent {
		return j.operation == nil && !ledger.HasData(ledger.GetResumePoint(j.task).GetContent())
	}
	return j.phase == phaseRunning && c.isCurrent(j) && !j.hasEnded && (j.move == nil || j.move.state != moveReported) &&
		(j.savesOnRequest() || !c.isRestartLate(j, j.getSavedWork()))
}

// savesOnRequest reports whether a move is expected to keep all of the job's work.
func (j *job) savesOnRequest() bool {
	return j.task.Spec.Exec == nil || ledger.CanSaveAtAnyTime(j.task) || j.task.Spec.StopSignal != "" && j.granted.power > 0
}

// getSavedWork returns the work in the newest version of the job that is known to be stored.
func (j *job) getSavedWork() int64 {
	return max(ledger.GetResumePoint(j.task).GetWorkDone(), j.savedPoint.GetCheckpoint().GetWorkDone())
}

// isRestartLate reports whether a restart from savedWork would repeat work and miss the job's deadline. Such a job can finish only on this cell.
func (c *Cell) isRestartLate(j *job, savedWork int64) bool {
	c.visitJob(j)
	spec := j.task.Spec
	return j.workDone-savedWork > spec.Power*restartMargin && c.getLedgerTime()+restartMargin+(ledger.ComputeTotalWork(j.task)-savedWork)/spec.Power > spec.Deadline
}

// hasPartner reports whether the task's dispatch names a partner that the ledger has not revoked.
func hasPartner(task *ledgerpb.Task) bool {
	return ledger.GetPartner(task) != "" && task.Dispatch.PartnerRevokedAt == 0
}

// abortHandoff lets the job continue on this cell after a failure of its handoff.
func (c *Cell) abortHandoff(j *job) {
	j.handoff = nil
	j.handoffRetry.failureCount = max(j.handoffRetry.failureCount, 4)
	j.handoffRetry.recordFailureWithLimit(c.now, maxHandoffRetryDelay)
	c.deriveTask(j)
	j.wakeBy(c.now + 1)
}

// isHandoffVerified reports whether the job is paused, and its partner has verified its last state.
func (j *job) isHandoffVerified() bool {
	pending := j.commit
	return j.handoff != nil && j.operation == nil && pending != nil && pending.purpose == PurposeHandoff && pending.isCaptured &&
		(!ledger.HasData(pending.content) || pending.replicas != nil)
}

// releaseJob ends the job's dispatched epoch on this cell, so that its partner may continue from resumePoint.
func (c *Cell) releaseJob(j *job, resumePoint *ledgerpb.CheckpointReport) {
	j.claim = &claim{Claim: &ledgerpb.Claim{Dispatched: &ledgerpb.Instance{TaskId: j.id, Epoch: j.record.Epoch}, ResumePoint: resumePoint}, offered: j.record}
	if j.savedPoint = nil; j.phase != phaseAbsent {
		c.removeInstance(j)
	}
	c.deriveTask(j)
	c.saveClaim(j)
}

// advanceRelease offers a durably released job to its partner until that answers or contact returns, and removes its directories.
func (c *Cell) advanceRelease(j *job) {
	switch cl := j.claim; {
	case j.operation != nil:
	case cl.offered != nil && !c.isSynchronized && c.isDue(j, cl.retry.retryAt):
		c.startJobOperation(j, &Operation{Kind: OperationOffer, Task: cl.offered, Claim: cl.Claim, Offer: &ledgerpb.HandoffOffer{Task: cl.offered, ResumePoint: cl.ResumePoint}})
	case j.directoryOwner != nil:
		c.stopInstance(j)
	}
}

// AcceptHandoff claims the job that peerCell has released. It returns an error unless the offer names this cell as the
// partner, and the schedule shares the job's data with peerCell. It ignores an offer that is repeated or out of date.
// For an inquiry, it changes nothing, and returns an error unless the cell has claimed that job.
func (c *Cell) AcceptHandoff(peerCell string, offer *ledgerpb.HandoffOffer) error {
	if inquiry := offer.GetInquiry(); inquiry != nil {
		if j := c.findJob(inquiry.TaskId); j == nil || j.claim == nil || j.claim.Epoch == 0 || j.claim.Dispatched.Epoch != inquiry.Epoch {
			return fmt.Errorf("cell %s has no claim for epoch=%d of task %d", c.config.Name, inquiry.Epoch, inquiry.TaskId)
		}
		return nil
	}
	task := offer.GetTask()
	epoch := ledger.GetGrantedEpoch(task, c.config.Name)
	if epoch == 0 || task.Cell != peerCell || peerCell == c.config.Name || task.Spec.GetPower() <= 0 || !c.hasSchedule {
		return fmt.Errorf("cell %s is not the partner of task %d on cell %q, or has no schedule", c.config.Name, task.GetId(), peerCell)
	}
	if ledger.NeedsObject(task.Spec) && (!c.MayRead(task.Id, peerCell) || !c.MayRead(task.Id, c.config.Name)) {
		return fmt.Errorf("the schedule of cell %s does not share object %d with %q", c.config.Name, task.Id, peerCell)
	}
	key, j := instanceKey{task.Id, epoch}, c.getJob(task.Id)
	c.discardObsoleteRecord(j, task)
	if c.wakeJob(task.Id); c.handoffs.accepted[key] || j.claim != nil || j.phase != phaseAbsent || offer.Exit != nil && j.operation != nil || j.record.GetEpoch() > task.Epoch || c.isOwner(j) {
		return nil
	}
	if c.handoffs.accepted == nil {
		c.handoffs.accepted = map[instanceKey]bool{}
	}
	c.handoffs.accepted[key] = true
	dispatched := &ledgerpb.Instance{TaskId: task.Id, Epoch: task.Epoch}
	j.claim = &claim{Claim: &ledgerpb.Claim{Dispatched: dispatched, Epoch: epoch, ResumePoint: offer.ResumePoint}, mayRun: true, offered: task}
	c.deriveTask(j)
	if offer.Exit != nil {
		j.claim.HasResult, j.claim.isSaved = true, true // The exit's record has the claim.
		j.restoreExit(&ledgerpb.ExitReport{Instance: dispatched, Result: offer.Exit.Result})
		j.exit = offer.Exit
		c.adoptResult(j)
	}
	return nil
}

// hasCapacityForHandoff reports whether the job's memory and unpacked inputs fit beside the cell's own jobs, begun or not, and the instances that it has claimed.
func (c *Cell) hasCapacityForHandoff(arriving *job) bool {
	freeBytes := ledger.GetCapacity(&ledgerpb.Cell{Agent: c.recordedAgent}).Get(timeline.Memory)
	for _, j := range c.jobs.all {
		isReserved := j.record != nil && !ledger.HasJobExited(j.record)
		if j != arriving && j.task != nil && !j.hasEnded && (isReserved || j.phase != phaseAbsent) {
			freeBytes -= j.task.Spec.MemoryBytes
		}
	}
	return arriving.task.Spec.MemoryBytes <= freeBytes && (arriving.task.Spec.UnpackedBytes == 0 || c.SumReservedBytes() <= c.recordedAgent.GetStorageBytes())
}
