package shard

import (
	"time"

	"github.com/kobalt-orbital/umbra/internal/planner"
)

// maxLedgerLead is the milliseconds by which ledger time may be ahead of the servers' clocks, and wait for them.
// It exceeds the difference between two leaders whose clocks agree.
const maxLedgerLead = 3_000

// rewindIfAhead sets ledger time back on a leader that finds it far ahead of its clock. It
// would otherwise stand still until the clock reached it, and no timeout would expire. A replica of
// 0.1.0 would stop at such a transaction, so a rolling upgrade must have ended.
func (c *Core) rewindIfAhead() {
	now := c.log.Now().UnixMilli()
	lead := c.state.Time() - now
	if lead <= maxLedgerLead || !c.isUpgraded() {
		return
	}
	isRewound := c.planner.RewindTime(now)
	c.collectChanges()
	if !isRewound {
		return
	}
	c.logger.Warn("ledger time was ahead of the servers' clocks, and is set back", "lead", time.Duration(lead)*time.Millisecond)
	c.planner = planner.New(c.state)
	c.pipeline.lastProposalTime, c.cutStartTime = 0, 0
	c.startPlanner()
	// Agents take the time from a new session at once, and from an open one only after a while.
	c.addPublisherJob(0, (*publisher).closeSessions)
}

// startPlanner makes the planner that of a leader.
func (c *Core) startPlanner() {
	c.planner.BecomeLeader(c.getTime())
	c.firstTickTime = c.getTime() + firstTickDelay
}
