package shard

// maxLeaderLag is the delay, in milliseconds, from which a leader counts as behind.
const maxLeaderLag = 1000

// reportLeaderLag tells the planner if this leader is behind with its loop, its registrations or its commits.
// Agents then wait for their schedules or reconnect, so a cell's silence is no evidence of a failure.
func (c *Core) reportLeaderLag() {
	now := c.getTime()
	lag := max(now-c.lastMaintenanceTime, c.queues[classRegistration].computeWaitTime(now))
	if c.pipeline.stages.count() > 0 {
		lag = max(lag, now-c.pipeline.stages.list()[0].closedAt)
	}
	if lag > maxLeaderLag {
		c.planner.RecordLeaderLag(now)
	}
}
