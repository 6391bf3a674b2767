package shard

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/consensus"
	"github.com/kobalt-orbital/umbra/internal/ledger"
)

// pipeline holds the leader's uncommitted changes, and the effects that must
// stay invisible until those commit.
//
// Each Step ends by closing the open stage. A stage with changes becomes a log
// entry, and is released when that commits. The commit also proves that this
// replica still led the shard after the stage's commands arrived, so it covers
// the replies that wrote nothing. A stage without changes gets that proof from
// a read ticket, or from a later entry. Stages are released in order, so a
// reply never precedes the commit of anything that it read.
type pipeline struct {
	open   stage
	closed []stage
	// proposedBytes sums the entries of closed.
	proposedBytes   int
	confirmedTicket uint64
}

type stage struct {
	changes []*ledger.Change
	// entry is nil in a stage without changes, which has a ticket instead.
	entry  []byte
	ticket uint64
	// effects run with nil on release, or with ErrNotLeader if the stage is discarded.
	effects []func(error)
}

func (s *stage) runEffects(err error) {
	for _, effect := range s.effects {
		effect(err)
	}
}

// isNextEntry reports whether data is the oldest uncommitted proposal.
func (p *pipeline) isNextEntry(data []byte) bool {
	index := slices.IndexFunc(p.closed, func(s stage) bool { return s.entry != nil })
	return index >= 0 && bytes.Equal(p.closed[index].entry, data)
}

// releaseNextEntry releases the oldest uncommitted proposal and the stages around it that it unblocks.
func (p *pipeline) releaseNextEntry(commit func(entry []byte, changes []*ledger.Change)) {
	for p.closed[0].entry == nil {
		p.releaseFirst()
	}
	commit(p.closed[0].entry, p.closed[0].changes)
	p.releaseFirst()
	p.confirmTicket(p.confirmedTicket)
}

func (p *pipeline) confirmTicket(ticket uint64) {
	p.confirmedTicket = ticket
	for len(p.closed) > 0 && p.closed[0].entry == nil && p.closed[0].ticket <= ticket {
		p.releaseFirst()
	}
}

func (p *pipeline) releaseFirst() {
	p.proposedBytes -= len(p.closed[0].entry)
	p.closed[0].runEffects(nil)
	p.closed[0] = stage{}
	p.closed = p.closed[1:]
}

// runWhenCommitted runs effect once the present state has committed. The open stage must be empty.
func (p *pipeline) runWhenCommitted(effect func(error)) {
	if p.proposedBytes == 0 {
		effect(nil)
		return
	}
	last := &p.closed[len(p.closed)-1]
	last.effects = append(last.effects, effect)
}

// collectChanges moves the planner's new changes to the open stage.
func (c *Core) collectChanges() {
	changes := c.planner.TakeChanges()
	for _, change := range changes {
		c.finished.add(change.Transaction)
	}
	c.pipeline.open.changes = append(c.pipeline.open.changes, changes...)
	for _, err := range c.planner.TakeErrors() {
		c.stats.PlannerErrors++
		c.logger.Error("the ledger refused a transaction of the planner", "error", err)
	}
}

// proposeChanges closes the open stage. It never waits for more work: batches
// grow by themselves when commands arrive faster than steps end.
func (c *Core) proposeChanges() error {
	p := &c.pipeline
	c.captureSchedules()
	if len(p.open.changes) == 0 && len(p.open.effects) > 0 {
		p.closed = append(p.closed, stage{ticket: c.log.RequestRead(), effects: p.open.effects})
	}
	for len(p.open.changes) > 0 {
		entry, changeCount, err := encodeBatch(c.leadership.Term, p.open.changes)
		if err == nil {
			err = c.log.Propose(c.leadership.Term, entry)
		}
		if errors.Is(err, consensus.ErrNotLeader) {
			c.stepDown()
			return nil
		} else if err != nil {
			return fmt.Errorf("propose transactions from sequence=%d: %w", p.open.changes[0].Transaction.Sequence, err)
		}
		proposed := stage{changes: p.open.changes[:changeCount], entry: entry}
		if p.open.changes = p.open.changes[changeCount:]; len(p.open.changes) == 0 {
			proposed.effects = p.open.effects
		}
		p.closed = append(p.closed, proposed)
		p.proposedBytes += len(entry)
	}
	p.open = stage{}
	return nil
}

// revertUncommitted restores the committed state. A proposal that commits after
// all is applied again like any other leader's.
func (c *Core) revertUncommitted() {
	stages := append(c.pipeline.closed, c.pipeline.open)
	c.pipeline = pipeline{}
	for _, stage := range slices.Backward(stages) {
		for _, change := range slices.Backward(stage.changes) {
			c.planner.Observe(c.state.Revert(change))
		}
	}
	c.finished.discardAfter(c.committedSequence)
	for _, stage := range stages {
		stage.runEffects(ErrNotLeader)
	}
}
