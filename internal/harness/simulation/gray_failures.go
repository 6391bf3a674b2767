package simulation

import (
	"time"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/harness/simulation/world"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// The faults in this file leave a node's heartbeats intact.

const (
	// stallPollInterval is how soon a blocked operation notices that its disk works again.
	stallPollInterval = 50 * time.Millisecond
	// clockRecoveryTimeout is how long after the clocks are right the ledger's time may be wrong.
	clockRecoveryTimeout = 20 * time.Second
)

// syncingOperations block while the disk is stalled.
var syncingOperations = []core.OperationKind{core.OperationCapture, core.OperationFetch, core.OperationProbe}

func (c *cell) isDiskStalled() bool { return c.fleet.Now() < c.disk.stalledUntil }

// scheduleAfterStall runs action after delay, and not while isStalled holds.
func (a *agent) scheduleAfterStall(delay time.Duration, isStalled func() bool, action func()) {
	a.Schedule(delay, func() {
		if isStalled() {
			a.scheduleAfterStall(stallPollInterval, isStalled, action)
		} else {
			action()
		}
	})
}

func (c *cell) injectDiskStall(duration time.Duration) func() {
	disk := c.disk
	disk.stalledUntil = c.fleet.Now() + duration
	return func() { disk.stalledUntil = 0 }
}

// setUntilRepair sets *flag, and returns the repair that clears it.
func setUntilRepair(flag *bool) func() {
	*flag = true
	return func() { *flag = false }
}

func (c *cell) injectLowSpace(time.Duration) func()      { return setUntilRepair(&c.disk.isLowOnSpace) }
func (c *cell) injectFailingStarts(time.Duration) func() { return setUntilRepair(&c.cannotStartJobs) }
func (c *cell) injectFailingPushes(time.Duration) func() { return setUntilRepair(&c.dropsPushes) }
func (c *cell) injectCorruptPushes(time.Duration) func() { return setUntilRepair(&c.corruptsPushes) }

// injectDuplicateAgent starts a second process with the cell's credentials, on an empty disk or a copied one.
func (c *cell) injectDuplicateAgent(time.Duration) func() {
	return c.startDuplicateAgent(world.DrawOne(c.fleet.World, c.fleet.Random.Uint64(), c.disk.id))
}

// startDuplicateAgent registers the cell again and again, until the returned function is called. It runs no job.
func (c *cell) startDuplicateAgent(diskID uint64) (stop func()) {
	w := c.fleet
	process, closeStream := w.StartProcess(func() {}), func() {}
	record := &ledgerpb.Agent{Address: c.name + "-duplicate", DiskId: diskID, BootId: w.drawBootID(), StorageBytes: 1 << 40, MemoryBytes: 1 << 40, IsGround: c.isGround()}
	process.Repeat(agentpb.HeartbeatInterval, func() {
		leader := w.findLeader(c.shard.id)
		closeStream()
		if leader == nil {
			return
		}
		var send func(*agentpb.SessionRequest)
		send, closeStream = w.connectSessionThrough(nil, c, leader.server, func(response *agentpb.SessionResponse) {
			w.counters["duplicate agents refused"] += len(response.Refusals)
		})
		send(&agentpb.SessionRequest{Shard: uint32(c.shard.id), Registrations: []*ledgerpb.Registration{{Cell: c.name, Platform: c.platform, Agent: record}}})
	})
	return func() {
		process.Kill()
		closeStream()
	}
}

// stepAllClocks sets every server's wall clock wrong by the same amount. It usually declines,
// because the checks against the true time are off until the ledger must have recovered.
func (c *cluster) stepAllClocks(duration time.Duration) func() {
	if !c.DrawPercent(20) {
		return nil
	}
	return c.stepClocks(world.DrawOne(c.World, 2*time.Minute, time.Hour, -time.Hour), duration)
}

func (c *cluster) stepClocks(step, duration time.Duration) (repair func()) {
	c.lastClockStep = step
	c.wrongTimeUntil = max(c.wrongTimeUntil, c.Now()+duration+clockRecoveryTimeout)
	for _, server := range c.servers {
		server.clockOffset = step
	}
	return func() {
		for _, server := range c.servers {
			server.clockOffset = 0
		}
	}
}

func (c *cluster) mayTimeBeWrong() bool { return c.Now() < c.wrongTimeUntil }
