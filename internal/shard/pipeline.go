package shard

import (
	"errors"

	"github.com/kobalt-orbital/umbra/internal/consensus"
	"github.com/kobalt-orbital/umbra/internal/ledger"
)

// An entry costs each replica an fsync and two messages, whatever its size. So
// while maxSmallEntries are uncommitted, fewer than minBatchChanges wait for
// one of those to commit, for at most maxHoldTime milliseconds. At a low load
// nothing waits.
const (
	maxSmallEntries = 2
	minBatchChanges = 1024
	maxHoldTime     = 3
)

// pipeline holds the leader's uncommitted changes, and the effects that must
// stay invisible until those commit.
//
// The effects of one Step form a stage, which is released once the state at the
// end of that Step has committed. If the Step changed the state, that commit
// also proves that this replica still led the shard after the commands arrived,
// so it covers the replies that wrote nothing. Otherwise the stage gets that
// proof from a confirmed read, or from the commit of any later transaction.
type pipeline struct {
	proposer *proposer
	// uncommitted holds the changes after the committed sequence. The last
	// heldCount are not yet with the proposer, and the last openCount are the open stage's.
	uncommitted          fifo[*ledger.Change]
	heldCount, openCount int
	lastProposalTime     int64
	openEffects          []func(error)
	// registered are the cells that have registered in the open stage.
	registered []*attachedCell
	stages     fifo[stage]
	// proposedBytes is the proposer's figure at the last Step.
	proposedBytes   int
	confirmedReadID uint64
	window          commitWindow
}

type stage struct {
	sequence uint64
	closedAt int64
	// readID is 0 in a stage with changes.
	readID uint64
	// effects run with nil on release, or with ErrNotLeader if the stage is discarded.
	effects []func(error)
}

func runEffects(effects []func(error), err error) {
	for _, effect := range effects {
		effect(err)
	}
}

func (p *pipeline) shouldHold() bool {
	return p.heldCount < minBatchChanges && p.proposer.countEntries() >= maxSmallEntries
}

// releaseBefore releases the stages that precede the committed transaction with the given sequence.
func (p *pipeline) releaseBefore(sequence uint64) {
	for p.stages.count() > 0 && p.stages.list()[0].sequence < sequence {
		runEffects(p.stages.pop().effects, nil)
	}
}

// releaseConfirmed releases the stages that have committed and need no further proof.
func (p *pipeline) releaseConfirmed(committedSequence uint64) {
	for p.stages.count() > 0 && p.stages.list()[0].sequence <= committedSequence && p.stages.list()[0].readID <= p.confirmedReadID {
		runEffects(p.stages.pop().effects, nil)
	}
}

// runWhenCommitted runs effect once the present state has committed. No stage may be open.
func (p *pipeline) runWhenCommitted(effect func(error)) {
	if p.uncommitted.count() == 0 {
		effect(nil)
		return
	}
	last := &p.stages.list()[p.stages.count()-1]
	last.effects = append(last.effects, effect)
}

// collectChanges moves the planner's new changes to the open stage.
func (c *Core) collectChanges() {
	for _, change := range c.planner.TakeChanges() {
		c.finished.add(change.Transaction)
		c.pipeline.uncommitted.push(change)
		c.pipeline.heldCount++
		c.pipeline.openCount++
	}
	for _, err := range c.planner.TakeErrors() {
		c.stats.PlannerErrors++
		c.logger.Error("the ledger refused a transaction of the planner", "error", err)
	}
}

// closeStage closes the open stage, and hands the changes that are due to the proposer.
func (c *Core) closeStage() (err error) {
	p, now := &c.pipeline, c.getTime()
	c.captureSchedules()
	c.releaseWindowWithStage()
	if p.openCount > 0 {
		p.stages.push(stage{sequence: c.state.Sequence(), closedAt: now, effects: p.openEffects})
	} else if len(p.openEffects) > 0 {
		p.stages.push(stage{sequence: c.state.Sequence(), closedAt: now, readID: c.log.RequestRead(), effects: p.openEffects})
	}
	p.openCount, p.openEffects = 0, nil
	if p.heldCount > 0 && (now >= p.lastProposalTime+maxHoldTime || !p.shouldHold()) {
		p.proposer.addChanges(p.uncommitted.list()[p.uncommitted.count()-p.heldCount:])
		c.encodingWorker.addJob(p.heldCount, p.proposer.proposeQueued)
		c.encodingWorker.flushJobs(c.runInBackground)
		p.heldCount, p.lastProposalTime = 0, now
	}
	p.proposedBytes, err = p.proposer.getStatus()
	if errors.Is(err, consensus.ErrNotLeader) {
		c.stepDown()
		return nil
	}
	return err
}

// releaseCommitted publishes the changes of a proposal that has committed, and
// runs the effects of each stage between its last change and the next one.
func (c *Core) releaseCommitted(committed proposal) {
	p := &c.pipeline
	p.uncommitted.discard(len(committed.changes))
	for changes := committed.changes; len(changes) > 0; {
		p.releaseBefore(c.committedSequence + 1)
		stageChanges := changes[:min(len(changes), int(p.stages.list()[0].sequence-c.committedSequence))]
		c.addPublisherJob(len(stageChanges), func(p *publisher) { p.publishChanges(stageChanges) })
		c.committedSequence += uint64(len(stageChanges))
		changes = changes[len(stageChanges):]
	}
	p.releaseConfirmed(c.committedSequence)
	c.state.Compact(committed.liveTasks)
}

// revertUncommitted restores the committed state. A proposal that commits after
// all is applied again like any other leader's.
func (c *Core) revertUncommitted() {
	discarded := c.pipeline
	c.pipeline = pipeline{}
	for discarded.uncommitted.count() > 0 {
		c.planner.Observe(c.state.Revert(discarded.uncommitted.popLast()))
	}
	c.finished.discardAfter(c.committedSequence)
	for _, stage := range discarded.stages.list() {
		runEffects(stage.effects, ErrNotLeader)
	}
	runEffects(discarded.openEffects, ErrNotLeader)
}
