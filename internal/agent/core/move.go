package core

import (
	"cmp"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	// maxPrecopyRounds bounds the copies made while the job runs.
	maxPrecopyRounds = 5
	// A round that took up to handoffBudget, from its capture to its receipts, predicts a short pause.
	handoffBudget = 300
	// A state that takes smallStateLinkTime on the link is also hashed and restored within handoffBudget.
	smallStateLinkTime = 40
	// A job resumes, up to maxResumptions times, if its last delta is not verified within handoffTimeout.
	handoffTimeout = 500
	maxResumptions = 2
	// Receivers sync what the source has synced. So a replication within storeTimeFactor
	// times the round's storeTime has not stalled, and would take as long again.
	storeTimeFactor = 3
	// Nor has one within replicationTimeFactor times the instance's last. That may have been
	// a whole state, so it extends the wait to at most maxSlowReceiverWait.
	replicationTimeFactor = 2
	maxSlowReceiverWait   = 5_000
	// A large pre-copy is sent and restored in parts, while the later ones are captured.
	minPartBytes = 32 << 20
	maxPartCount = 16
	// maxDisconnectedPause outlasts a failover.
	maxDisconnectedPause = 3_000
	moveProgressInterval = 5_000
	// unknownLinkRate leaves the pace to the receivers until the first reading, which a failed sensor may never give.
	unknownLinkRate = 1 << 40
)

// moveState is the progress of a move on its source.
type moveState uint8

const (
	// movePending: the move has not begun, for example because its chain is fetching an earlier version.
	movePending moveState = iota
	// moveInGrace: the job responds to its stop signal.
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
// The planner queues the moves, and the disk and the link serve those that it has begun in
// order of attempt. A move copies the state while the job runs, pauses the job, and commits the
// last delta. The job stays paused until the record changes: a transfer of the
// epoch removes the instance, and an abort removes only the move.
type move struct {
	attempt uint64
	state   moveState
	staging stagingWait
	// beganWithoutPower is set if the job had no grant when the move began.
	beganWithoutPower bool
	// crossesTwice is set if the chain crosses this platform's backplane twice.
	crossesTwice                bool
	roundCount, resumptionCount int
	roundStartedAt              int64
	// storeTime is what the present round took until its replication, less the capture's own pause. It is 0 for a capture that sends its parts.
	storeTime int64
	// unsentBytes estimates what the present round must send, and lastSentBytes is what the previous one sent.
	unsentBytes, lastSentBytes int64
	// mayResume is set if the handoff is expected to be short, so that a long one is better repeated.
	mayResume bool
	// resumeAt is when that is decided, or 0 before the handoff's replication.
	resumeAt int64
	// progressAt is the earliest time of the next MoveProgressReport.
	progressAt int64
	// missingSaveReportAt is the earliest time of the next Cell.reportMissingSave.
	missingSaveReportAt int64
}

// hasBegun reports whether the move has replaced the job's other commits.
func (m *move) hasBegun() bool { return m.state >= movePrecopying }

func (j *job) isPausedForMove() bool { return j.move != nil && j.move.state >= movePaused }

// countParts returns the number of parts in which the job's commit is captured.
func (j *job) countParts() int {
	if j.commit.purpose != PurposePrecopy {
		return 1
	}
	return int(min(max(j.move.unsentBytes/minPartBytes, 1), maxPartCount))
}

// followMove makes the job's move that of its record, unless the job has ended.
func (c *Cell) followMove(j *job) {
	attempt := j.task.Move.GetAttempt()
	if j.hasEnded {
		attempt = 0
	}
	// A move that was never reported cannot commit, so it begins again at contact, and the job goes on meanwhile.
	isInterrupted := j.move != nil && j.move.hasBegun() && j.move.state != moveReported && j.handoff == nil &&
		!c.isSynchronized && c.isDue(j, c.sessionEndedAt+maxDisconnectedPause)
	if j.move != nil && j.move.attempt != attempt || isInterrupted {
		if j.isPausedForMove() {
			c.recordEvent(j, &umbrav1.JobEvent{Kind: umbrav1.JobEventKind_JOB_EVENT_KIND_RESUMED, ForMove: true})
		}
		if j.move.hasBegun() {
			c.dropCommit(j)
		}
		c.dropMove(j)
	}
	if j.move == nil && attempt != 0 && j.phase == phaseRunning {
		j.move = &move{attempt: attempt, progressAt: c.now + moveProgressInterval, crossesTwice: len(j.task.Spec.Platforms) == 1 && len(j.task.Move.Chain) > 1}
		c.countMove(j, 1)
	}
}

func (c *Cell) dropMove(j *job) {
	if j.move != nil {
		c.cancelStagingWait(j.move)
		c.countMove(j, -1)
		j.move = nil
	}
}

func (c *Cell) countMove(j *job, delta int) {
	c.moveCount += delta
	if j.move.crossesTwice {
		c.twiceCrossingCount += delta
	}
}

// computeSendRate keeps the queue in the send limiter, which knows the order of
// the transfers, and out of the backplane, where a handoff would wait behind
// pre-copies.
func (c *Cell) computeSendRate() int64 {
	if c.moveCount > 0 && c.moveCount == c.twiceCrossingCount {
		return c.budget.reading.LinkRate / 2
	}
	return cmp.Or(c.budget.reading.LinkRate, unknownLinkRate)
}

// advanceMove begins the job's move, or ends a pause that has become too long.
func (c *Cell) advanceMove(j *job) {
	switch m := j.move; {
	case m == nil:
	case m.state == movePending && (j.handoff != nil || c.isSynchronized && !j.awaitsStaging() && !isAnyFetching(c.findObject(j.id).getRecord(), j.task.Move.Chain)):
		c.dropCommit(j)
		m.beganWithoutPower = j.granted.power == 0
		m.unsentBytes = c.estimateUnsentBytes(j)
		stateBytes := ledger.GetCheckpointBytes(j.task.Spec)
		isSmallAndReplicated := stateBytes <= c.countLinkBytes(smallStateLinkTime) && 4*m.unsentBytes <= stateBytes
		m.mayResume = isSmallAndReplicated
		c.beginRound(j, ledger.NeedsObject(j.task.Spec) && !isSmallAndReplicated && c.isConverging(j))
	case m.state == movePaused && m.resumeAt != 0 && j.operation != nil && c.isDue(j, m.resumeAt):
		// The receiver has stalled or lacks heat. The transfer continues as a pre-copy, which is never reported.
		m.state, j.commit.purpose = movePrecopying, PurposePrecopy
		m.resumptionCount++
		c.recordEvent(j, &umbrav1.JobEvent{Kind: umbrav1.JobEventKind_JOB_EVENT_KIND_RESUMED, ForMove: true})
	}
}

// reportMoveProgress keeps the planner from aborting a move whose staging, capture or transfer is only slow. A transfer that stalls fails by itself.
func (c *Cell) reportMoveProgress(j *job) {
	m := j.move
	if m == nil {
		return
	}
	isTransferring := m.hasBegun() && j.operation != nil && (len(j.operation.Cells) > 0 || j.operation.Kind == OperationCapture)
	if !isTransferring && m.staging.operation == nil || !c.isDue(j, m.progressAt) {
		return
	}
	c.sendReport(&ledgerpb.Report{Kind: &ledgerpb.Report_MoveProgress{MoveProgress: &ledgerpb.MoveProgressReport{Instance: j.getInstance(), MoveAttempt: m.attempt}}})
	m.progressAt = c.now + moveProgressInterval
	j.wakeBy(m.progressAt)
}

// limitHandoff measures a round's storeTime as its replication begins, and for a handoff sets the time at which the job resumes.
func (c *Cell) limitHandoff(j *job) {
	m := j.move
	if j.commit.isPartOfMove() && j.countParts() == 1 && j.retry.failureCount == 0 {
		m.storeTime = c.now - m.roundStartedAt - j.commit.pausedTime
	}
	if j.commit.purpose == PurposeHandoff && m.mayResume && m.resumptionCount < maxResumptions && j.grace == nil {
		m.resumeAt = c.now + max(handoffTimeout, storeTimeFactor*m.storeTime, min(replicationTimeFactor*j.lastReplicationTime, maxSlowReceiverWait))
		j.wakeBy(m.resumeAt)
	}
}

// isConverging reports whether the job, by its declaration, rewrites at most half of the unsent bytes while the link carries them.
func (c *Cell) isConverging(j *job) bool {
	unsentBytes := j.move.unsentBytes
	linkTime := unsentBytes * 1000 / max(1, c.budget.reading.LinkRate)
	return 2*estimateDirtyBytes(j, j.granted.power*linkTime) <= unsentBytes
}

// completePrecopy begins another round while the last was long and the rounds shrink. It goes by
// measurements, since neither a program's writes nor a receiver's rate are known in advance.
func (c *Cell) completePrecopy(j *job) {
	m, previous := j.move, j.commit
	c.visitJob(j)
	m.unsentBytes = estimateDirtyBytes(j, j.workDone-previous.workDone)
	roundTime := c.now - m.roundStartedAt - previous.pausedTime
	// Another round pauses the job as long again, for its image, and can save only the rest of this one's time.
	isShort := roundTime <= max(handoffBudget, previous.pausedTime)
	isShrinking := m.roundCount == 1 && c.isConverging(j) || m.roundCount > 1 && 2*previous.bytesSent <= m.lastSentBytes
	m.lastSentBytes = previous.bytesSent
	m.mayResume = isShort || previous.bytesSent <= c.countLinkBytes(handoffBudget)
	isDiskBound := m.mayResume && roundTime-m.storeTime <= storeTimeFactor*m.storeTime
	c.beginRound(j, !isShort && !isDiskBound && isShrinking && m.roundCount < maxPrecopyRounds)
	j.commit.priorBytes = previous.priorBytes + previous.bytesSent
}

func (c *Cell) beginRound(j *job, isPrecopy bool) {
	m := j.move
	j.retry = backoff{}
	m.roundStartedAt, m.storeTime, m.resumeAt = c.now, 0, 0
	if isPrecopy {
		m.state = movePrecopying
		m.roundCount++
		j.commit = &commit{purpose: PurposePrecopy}
		return
	}
	m.state = movePaused
	j.commit = &commit{purpose: PurposeHandoff}
	c.recordEvent(j, &umbrav1.JobEvent{Kind: umbrav1.JobEventKind_JOB_EVENT_KIND_PAUSED, ForMove: true})
}

// estimateUnsentBytes returns the bytes that the least current member of the move's chain lacks.
func (c *Cell) estimateUnsentBytes(j *job) int64 {
	c.visitJob(j)
	var unsentBytes int64
	for _, name := range j.task.Move.Chain {
		held := ledger.FindHeldCheckpoint(j.task, c.findObject(j.id).getRecord(), name)
		if !ledger.HasData(held.GetContent()) {
			return ledger.GetCheckpointBytes(j.task.Spec)
		}
		unsentBytes = max(unsentBytes, estimateDirtyBytes(j, j.workDone-held.WorkDone))
	}
	return unsentBytes
}

// estimateDirtyBytes returns how much of its state the job rewrites while it does work.
func estimateDirtyBytes(j *job, work int64) int64 {
	return int64(min(1, driver.ComputeDirtyShare(j.task, work)) * float64(ledger.GetCheckpointBytes(j.task.Spec)))
}

// countLinkBytes returns what the link carries in duration.
func (c *Cell) countLinkBytes(duration int64) int64 {
	return c.budget.reading.LinkRate * duration / 1000
}
