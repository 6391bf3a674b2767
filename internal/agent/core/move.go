package core

import (
	"cmp"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger"
)

const (
	// maxPrecopyRounds bounds the copies made while the job runs.
	maxPrecopyRounds = 3
	// handoffBudget is the link time that the last delta should take at most.
	handoffBudget = 200
	// A state that takes smallStateLinkTime on the link is also hashed and restored within handoffBudget.
	smallStateLinkTime = 40
	// Up to maxAdmittedMoves transfer at once. The send limiter serves them in order,
	// so the later ones only use the link while an earlier one's receiver cannot.
	// A small move waits longer for disks than for the link, so more are admitted
	// while their data takes less than admittedLinkTime.
	maxAdmittedMoves = 16
	admittedLinkTime = 600
	// Captures that share the disk equally all end late, and the link idles until then.
	maxConcurrentCaptures = 4
	// A pre-copy ages while it waits. So beyond minAdmittedMoves, a job must
	// rewrite at most 1/staleShareDivisor of its state before its turn.
	minAdmittedMoves  = 3
	staleShareDivisor = 32
	// A job that is paused without a pre-copy would wait behind the others that are.
	// So beyond minPausedMoves of them, their data must fit in pausedLinkTime.
	minPausedMoves = 2
	pausedLinkTime = 500
	// A large pre-copy is sent and restored in parts, while the later ones are captured.
	minPartBytes = 128 << 20
	maxPartCount = 16
	// maxDisconnectedPause outlasts a failover.
	maxDisconnectedPause = 3_000
)

// moveState is the progress of a move on its source. It only increases, except between the first two states.
type moveState uint8

const (
	// moveQueued: the move waits for the link.
	moveQueued moveState = iota
	// moveInGrace: the move is out of the queue while the job responds to its stop signal.
	moveInGrace
	// movePrecopying: the state is copied while the job runs.
	movePrecopying
	// movePaused: the job is paused for the last delta.
	movePaused
	// moveReported: the handoff has been reported, and so may commit.
	moveReported
)

// move is the source's side of one move attempt.
//
// A move waits in a queue, ordered by attempt, until the link has capacity for it.
// It then copies the state while the job runs, pauses the job, and commits the
// last delta. The job stays paused until the record changes: a transfer of the
// epoch removes the instance, and an abort removes only the move.
type move struct {
	attempt    uint64
	state      moveState
	roundCount int
	// unsentBytes estimates what the next round must send.
	unsentBytes int64
}

// isAdmitted reports whether the move has left the queue for the link.
func (m *move) isAdmitted() bool { return m.state >= movePrecopying }

func (j *job) isPausedForMove() bool { return j.move != nil && j.move.state >= movePaused }

// countParts returns the number of parts in which the job's commit is captured.
func (j *job) countParts() int {
	if j.commit.purpose != PurposePrecopy {
		return 1
	}
	return int(min(max(j.move.unsentBytes/minPartBytes, 1), maxPartCount))
}

// followMove makes the job's move that of its record.
func (c *Cell) followMove(j *job) {
	attempt := j.task.Move.GetAttempt()
	// A handoff that was never reported cannot commit, so a job without a session may resume.
	isPauseExpired := j.move != nil && j.move.state == movePaused && !c.isSynchronized && c.isDue(j, c.sessionEndedAt+maxDisconnectedPause)
	if j.move != nil && j.move.attempt != attempt || isPauseExpired {
		if j.isPausedForMove() {
			c.recordEvent(j, &umbrav1.JobEvent{Kind: umbrav1.JobEventKind_JOB_EVENT_KIND_RESUMED, ForMove: true})
		}
		if j.move.isAdmitted() {
			c.dropCommit(j)
		}
		c.dropMove(j)
	}
	if j.move == nil && attempt != 0 && j.phase == phaseRunning {
		j.move = &move{attempt: attempt}
		c.countMove(j, 1)
	}
}

func (c *Cell) dropMove(j *job) {
	if j.move != nil {
		c.countMove(j, -1)
		j.move = nil
	}
}

func (c *Cell) countMove(j *job, delta int) {
	c.moveCount += delta
	if !j.move.isAdmitted() {
		c.queuedMoveCount += delta
	}
	if len(j.origin.Spec.Platforms) == 1 {
		c.pinnedMoveCount += delta
	}
}

// computeSendRate keeps the queue in the send limiter, which knows the order of
// the transfers, and out of the backplane, where a handoff would wait behind
// pre-copies. The chain of a pinned job crosses this backplane twice.
func (c *Cell) computeSendRate() int64 {
	if c.moveCount > 0 && c.moveCount == c.pinnedMoveCount {
		return c.budget.reading.LinkRate / 2
	}
	return c.budget.reading.LinkRate
}

// admitMoves starts queued moves while the link has capacity.
func (c *Cell) admitMoves() {
	if c.queuedMoveCount == 0 || !c.isSynchronized {
		return
	}
	var queued []*job
	var link linkUsage
	for _, j := range c.jobs.all {
		switch m := j.move; {
		case m == nil || m.state == moveInGrace:
		case !m.isAdmitted():
			queued = append(queued, j)
		case j.operation != nil && j.retry.failureCount == 0:
			link.addMove(j)
		}
	}
	slices.SortStableFunc(queued, func(a, b *job) int { return cmp.Compare(a.move.attempt, b.move.attempt) })
	for _, j := range queued {
		m := j.move
		if !ledger.NeedsObject(j.task.Spec) {
			c.admitMove(j, false)
		} else if !c.isLinkFull(link) && !isAnyFetching(c.findObject(j.id).getRecord(), j.task.Move.Chain) {
			m.unsentBytes = c.estimateUnsentBytes(j)
			if isPrecopy := c.needsPrecopy(j); c.hasLinkCapacity(link, j, isPrecopy) {
				// A job that reached its max_duration while paused exits here, and then has no move.
				c.admitMove(j, isPrecopy)
				if j.move != nil {
					link.addMove(j)
				}
			}
		}
	}
}

// needsPrecopy reports whether a pre-copy would shorten the pause much. It would not
// for a job that rewrites its state about as fast as the link carries it, nor for a
// small state of which the chain has most.
func (c *Cell) needsPrecopy(j *job) bool {
	unsentBytes, stateBytes := j.move.unsentBytes, ledger.GetCheckpointBytes(j.task.Spec)
	isSmallAndReplicated := stateBytes <= c.countLinkBytes(smallStateLinkTime) && 4*unsentBytes <= stateBytes
	return !isSmallAndReplicated && 2*c.estimateRewrite(j, unsentBytes) <= unsentBytes
}

// linkUsage sums the moves that are capturing or sending.
type linkUsage struct {
	moveCount, pausedCount, captureCount int
	unsentBytes, pausedBytes             int64
}

func (u *linkUsage) addMove(j *job) {
	m := j.move
	if operation := j.operation; operation != nil && operation.Kind == OperationCapture && operation.PartCount <= 1 && (!j.isPausedForMove() || m.roundCount == 0) {
		u.captureCount++
	}
	u.moveCount++
	u.unsentBytes += m.unsentBytes
	if j.isPausedForMove() {
		u.pausedCount++
		u.pausedBytes += m.unsentBytes
	}
}

func (c *Cell) isLinkFull(link linkUsage) bool {
	return link.captureCount >= maxConcurrentCaptures || link.moveCount >= maxAdmittedMoves && link.unsentBytes >= c.countLinkBytes(admittedLinkTime)
}

// hasLinkCapacity reports whether the job would lose little by waiting on the link rather than in the queue.
func (c *Cell) hasLinkCapacity(link linkUsage, j *job, isPrecopy bool) bool {
	if isPrecopy {
		return link.moveCount < minAdmittedMoves || c.estimateRewrite(j, link.unsentBytes) <= ledger.GetCheckpointBytes(j.task.Spec)/staleShareDivisor
	}
	return link.pausedCount < minPausedMoves || link.pausedBytes < c.countLinkBytes(pausedLinkTime)
}

// estimateRewrite returns how much of its state the job rewrites while the link carries byteCount.
func (c *Cell) estimateRewrite(j *job, byteCount int64) int64 {
	return estimateDirtyBytes(j, j.granted.power*(byteCount*1000/max(1, c.budget.reading.LinkRate)))
}

func (c *Cell) admitMove(j *job, isPrecopy bool) {
	c.visitJob(j)
	c.dropCommit(j)
	c.queuedMoveCount--
	j.move.state = movePrecopying
	c.beginRound(j, isPrecopy)
	c.advanceJob(j)
}

// completePrecopy begins another round while that is likely to shorten the pause much.
func (c *Cell) completePrecopy(j *job) {
	c.visitJob(j)
	m, previous := j.move, j.commit
	m.unsentBytes = estimateDirtyBytes(j, j.workDone-previous.workDone)
	c.beginRound(j, m.roundCount < maxPrecopyRounds && m.unsentBytes > c.countLinkBytes(handoffBudget) && 2*m.unsentBytes <= previous.bytesSent)
	j.commit.priorBytes = previous.priorBytes + previous.bytesSent
}

func (c *Cell) beginRound(j *job, isPrecopy bool) {
	j.retry = backoff{}
	if isPrecopy {
		j.move.roundCount++
		j.commit = &commit{purpose: PurposePrecopy}
		return
	}
	j.move.state = movePaused
	j.commit = &commit{purpose: PurposeHandoff}
	c.recordEvent(j, &umbrav1.JobEvent{Kind: umbrav1.JobEventKind_JOB_EVENT_KIND_PAUSED, ForMove: true})
}

// estimateUnsentBytes returns the bytes that the least current member of the move's chain lacks.
func (c *Cell) estimateUnsentBytes(j *job) int64 {
	record := c.findObject(j.id).getRecord()
	for _, name := range j.task.Move.Chain {
		if !ledger.HasData(record.GetContent()) || !ledger.FindReplica(record, name).GetVerified() {
			return ledger.GetCheckpointBytes(j.task.Spec)
		}
	}
	c.visitJob(j)
	return estimateDirtyBytes(j, j.workDone-j.task.Checkpoint.GetWorkDone())
}

// estimateDirtyBytes returns how much of its state the job rewrites while it does work.
func estimateDirtyBytes(j *job, work int64) int64 {
	return int64(min(1, driver.ComputeDirtyShare(j.task, work)) * float64(ledger.GetCheckpointBytes(j.task.Spec)))
}

// countLinkBytes returns what the link carries in duration.
func (c *Cell) countLinkBytes(duration int64) int64 {
	return c.budget.reading.LinkRate * duration / 1000
}
