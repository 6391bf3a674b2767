package shard

import (
	"time"
)

// maxLedgerLead is the milliseconds by which ledger time may be ahead of the servers' clocks, and wait for them.
// It exceeds the difference between two leaders whose clocks agree.
const maxLedgerLead = 3_000

// handleClockRewind restarts the timers if the clock has stepped back past them, or none would expire until it reached them again.
func (c *Core) handleClockRewind() {
	isRewound := c.isLeader() && c.rewindLedger()
	if !isRewound && max(c.lastMaintenanceTime, c.firstTickTime)-c.getTime() <= maxLedgerLead {
		return
	}
	c.resetPlanner()
	c.pipeline.lastProposalTime = 0
	c.cutStartTime = 0
	c.firstTickTime = 0
	if c.isLeader() {
		c.startPlanner()
		// Agents take the time from a new session at once, and from an open one only after a while.
		c.addPublisherJob(0, (*publisher).closeSessions)
	}
}

// rewindLedger sets ledger time back if it is far ahead of the clock, and reports whether it has.
func (c *Core) rewindLedger() bool {
	now := c.log.Now().UnixMilli()
	lead := c.state.Time() - now
	if lead <= maxLedgerLead {
		return false
	}
	c.logger.Warn("ledger time is ahead of the servers' clocks, and is set back", "lead", time.Duration(lead)*time.Millisecond)
	defer c.collectChanges()
	return c.planner.RewindTime(now)
}

// startPlanner makes the planner that of a leader.
func (c *Core) startPlanner() {
	c.recordedStep = nil
	c.planner.BecomeLeader(c.getTime())
	c.firstTickTime = c.getTime() + firstTickDelay
}
