package simulation

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/harness/simulation/world"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// The hardware of every cell, in the ledger's units.
const (
	ratedPower   = 1_000_000
	ratedHeat    = 950_000
	safetyShare  = 100_000
	transferHeat = 50_000
	memoryBytes  = 1 << 40

	publicationInterval = 10 * time.Second
	publicationValidity = 30 * time.Second
)

// cell is the hardware of one cell, its telemetry publisher, and its agent.
type cell struct {
	fleet    *fleetWorkload
	shard    *ledgerChecker
	name     string
	platform string
	disk     *cellDisk
	agent    *agent
	links    *platformLinks
	// releases holds the instances whose release has reached a disk of the cell.
	releases map[versionKey]bool

	// limitPercent is the true limit, as a share of the rated one.
	limitPercent   int64
	limitChangedAt time.Duration
	isDegraded     bool
	// These faults leave the heartbeats and the disk intact.
	cannotStartJobs, dropsPushes, corruptsPushes bool
	// The cell's link carries one version at a time, until linkBusyUntil.
	linkBusyUntil time.Duration
	bytesSent     int64
	// publishedSequence is the last publication, and acknowledgedSequence the last one committed.
	publishedSequence, acknowledgedSequence uint64
}

func (c *cell) replaceDisk() {
	c.disk = &cellDisk{id: c.fleet.Random.Uint64(), objects: map[uint64][]*storedVersion{}, exits: map[uint64]*ledgerpb.ExitReport{}}
}

func (c *cell) start() {
	if c.agent == nil || !c.agent.IsAlive() {
		c.agent = startAgent(c)
		c.agent.core.SetSensorLost(false)
	}
}

func (c *cell) crash() {
	if c.agent.IsAlive() && c.agent.session != nil && c.fleet.DrawPercent(50) {
		c.agent.session.close() // the kernel outlives the process
	}
	c.agent.Kill()
}

func (c *cell) getLimitStep(start time.Time, percent int64) *ledgerpb.LimitStep {
	return &ledgerpb.LimitStep{Start: start.UnixMilli(), Power: ratedPower * percent / 100, Heat: ratedHeat * percent / 100}
}

func (c *cell) getReading() core.Reading {
	return core.Reading{
		Power:    max(0, ratedPower*c.limitPercent/100-safetyShare),
		Heat:     max(0, ratedHeat*c.limitPercent/100-safetyShare),
		LinkRate: c.fleet.linkRate, TransferHeat: transferHeat, IsDegraded: c.isDegraded,
	}
}

// setLimit changes the true limit. The agent senses it at once, and the ledger by a publication.
func (c *cell) setLimit(percent int64, forecast ...*ledgerpb.LimitStep) {
	c.limitPercent, c.limitChangedAt = percent, c.fleet.Now()
	c.agent.Run(func() {})
	c.publish(forecast...)
}

// publish sends the present telemetry until it commits. Its retries can arrive after its successors.
func (c *cell) publish(forecast ...*ledgerpb.LimitStep) {
	now := c.fleet.getTrueTime()
	c.publishedSequence++
	limit := c.getLimitStep(now, c.limitPercent)
	telemetry := &ledgerpb.Telemetry{
		PublisherIncarnation: 1, Sequence: c.publishedSequence, ValidUntil: now.Add(publicationValidity).UnixMilli(),
		PowerLimit: limit.Power, HeatLimit: limit.Heat, SafetyPower: safetyShare, SafetyHeat: safetyShare,
		RatedPower: ratedPower, RatedHeat: ratedHeat, BackplaneBytesPerSecond: c.fleet.linkRate, TransferHeat: transferHeat, Degraded: c.isDegraded,
	}
	publications := []*ledgerpb.Publication{{Cell: c.name, Platform: c.platform, Telemetry: telemetry, Forecast: forecast}}
	c.shard.publishedLimits[c.name] = append(c.shard.publishedLimits[c.name], append([]*ledgerpb.LimitStep{limit}, forecast...))
	command := &ledgerpb.Command{Kind: &ledgerpb.Command_Publish{Publish: &ledgerpb.PublishCommand{Publications: publications}}}
	c.fleet.execute(c.name, c.shard, command, func(*ledgerpb.Result) {
		c.acknowledgedSequence = max(c.acknowledgedSequence, telemetry.Sequence)
		if committed := c.shard.cells[c.name].GetTelemetry().GetSequence(); committed < c.acknowledgedSequence {
			c.fleet.Failf("P2: %s has publication %d in the ledger after %d was acknowledged", c.name, committed, c.acknowledgedSequence)
		}
	})
}

// checkTrueLimit checks the reservations against the true limit, once that has been in
// force for the promised time and its publication has been acknowledged.
func (c *cell) checkTrueLimit() {
	if !c.fleet.mayTimeBeWrong() && c.acknowledgedSequence == c.publishedSequence && c.fleet.Now()-c.limitChangedAt >= decisionTimeout {
		now := c.fleet.getTrueTime()
		trueRecord := &ledgerpb.Cell{Name: c.name, Limits: []*ledgerpb.LimitStep{c.getLimitStep(now, c.limitPercent)}}
		reserved, needed := c.shard.listSegments(c.name)
		if err := errors.Join(checkBudgetAt(trueRecord, reserved, now.UnixMilli()), checkBudgetAt(trueRecord, needed, now.UnixMilli())); err != nil {
			c.shard.cluster.Failf("P2: %v", err)
		}
	}
}

func (w *fleetWorkload) listCellFaults() []fault {
	onCell := func(inject func(c *cell, duration time.Duration) func()) func(time.Duration) func() {
		return func(duration time.Duration) func() {
			victim := world.DrawOne(w.World, w.cells...)
			w.Logf("victim %s", victim.name)
			w.lastFaultyCell = victim.name
			return inject(victim, duration)
		}
	}
	return []fault{
		{name: "cell crash", inject: onCell((*cell).injectCrash), isOnCells: true},
		{name: "cell wipe", inject: onCell((*cell).injectWipe), isOnCells: true},
		{name: "cell pause", inject: onCell((*cell).injectPause), isOnCells: true},
		{name: "cell isolation", inject: onCell((*cell).injectIsolation), isOnCells: true},
		{name: "platform link outage", inject: onCell((*cell).injectLinkOutage), isOnCells: true},
		{name: "slow ground link", inject: onCell((*cell).injectSlowGroundLink), isOnCells: true},
		{name: "slow crosslink", inject: onCell((*cell).injectSlowCrosslink), isOnCells: true},
		{name: "ground gap", inject: onCell((*cell).injectGroundGap), isOnCells: true},
		{name: "announced gap", inject: onCell((*cell).injectAnnouncedGap), isOnCells: true},
		{name: "failure in a gap", inject: onCell((*cell).injectFailureInGap), isOnCells: true},
		{name: "pipeline in a gap", inject: onCell((*cell).injectPipelineInGap), isOnCells: true},
		{name: "crosslink gap", inject: onCell((*cell).injectCrosslinkGap), isOnCells: true},
		{name: "cell disk full", inject: onCell((*cell).injectFullDisk), isOnCells: true},
		{name: "cell disk stall", inject: onCell((*cell).injectDiskStall), isOnCells: true},
		{name: "cell low on space", inject: onCell((*cell).injectLowSpace), isOnCells: true},
		{name: "failing starts", inject: onCell((*cell).injectFailingStarts), isOnCells: true},
		{name: "failing pushes", inject: onCell((*cell).injectFailingPushes), isOnCells: true},
		{name: "corrupt pushes", inject: onCell((*cell).injectCorruptPushes), isOnCells: true},
		{name: "duplicate agent", inject: onCell((*cell).injectDuplicateAgent), isOnCells: true},
		{name: "all clocks step", inject: w.stepAllClocks},
		{name: "corrupt chunk", inject: onCell((*cell).injectCorruption), isOnCells: true},
		{name: "degraded cell", inject: onCell((*cell).injectDegradation), isOnCells: true},
		{name: "drained cell", inject: onCell((*cell).injectDrain), isOnCells: true},
		{name: "limit cut", inject: onCell((*cell).injectCut), isOnCells: true},
		{name: "limit oscillation", inject: onCell((*cell).injectOscillation), isOnCells: true},
		{name: "limit forecast", inject: onCell((*cell).injectForecast), isOnCells: true},
	}
}

func (c *cell) injectCrash(time.Duration) func() {
	c.crash()
	return c.start
}

func (c *cell) injectWipe(time.Duration) func() {
	c.crash()
	c.replaceDisk()
	return c.start
}

func (c *cell) injectPause(duration time.Duration) func() {
	c.agent.Pause(duration)
	return func() {}
}

// injectIsolation cuts the cell off from the servers, or from everything.
func (c *cell) injectIsolation(time.Duration) func() {
	isTotal := c.fleet.DrawPercent(50)
	isCut := func(host, other string) bool { return host == c.name && (isTotal || c.fleet.findCell(other) == nil) }
	return c.fleet.blockLinks(func(from, to string) bool { return isCut(from, to) || isCut(to, from) })
}

func (c *cell) injectLinkOutage(time.Duration) func() {
	isOnPlatform := func(host string) bool {
		other := c.fleet.findCell(host)
		return other != nil && other.platform == c.platform
	}
	return c.fleet.blockLinks(func(from, to string) bool { return isOnPlatform(from) != isOnPlatform(to) })
}

func (c *cell) injectFullDisk(time.Duration) func() {
	disk := c.disk
	disk.isFull = true
	return func() { disk.isFull = false }
}

func (c *cell) injectCorruption(time.Duration) func() {
	if len(c.disk.objects) == 0 {
		return nil
	}
	id := world.DrawOne(c.fleet.World, slices.Sorted(maps.Keys(c.disk.objects))...)
	for _, version := range c.disk.objects[id] {
		version.isCorrupt = true
	}
	return func() {}
}

func (c *cell) injectDegradation(time.Duration) func() {
	setDegraded := func(isDegraded bool) {
		c.isDegraded = isDegraded
		c.agent.Run(func() {})
		c.publish()
	}
	setDegraded(true)
	return func() { setDegraded(false) }
}

func (c *cell) injectDrain(time.Duration) func() {
	setDraining := func(isDraining bool) {
		audit := &ledgerpb.AuditRecord{CallId: c.fleet.Random.Uint64()}
		command := &ledgerpb.Command{Audit: audit, Kind: &ledgerpb.Command_Drain{Drain: &ledgerpb.DrainCommand{Cell: c.name, Draining: isDraining}}}
		c.fleet.execute(clientHost, c.shard, command, func(*ledgerpb.Result) {})
	}
	setDraining(true)
	return func() { setDraining(false) }
}

// injectCut lowers the limit without notice, sometimes below the safety share.
func (c *cell) injectCut(time.Duration) func() {
	c.setLimit(world.DrawOne[int64](c.fleet.World, 65, 40, 5))
	return func() { c.setLimit(100) }
}

// injectOscillation steps the limit at random. The planner keeps state about that outside the ledger, so the leader changes too.
func (c *cell) injectOscillation(time.Duration) func() {
	w, oscillator := c.fleet, c.fleet.StartProcess(func() {})
	oscillator.Repeat(w.DrawDuration(100*time.Millisecond, time.Second), func() {
		c.setLimit(world.DrawOne[int64](w.World, 100, 100, 65, 40))
		if w.DrawPercent(10) {
			w.transferLeadership(0)
		}
	})
	return func() {
		oscillator.Kill()
		c.setLimit(100)
	}
}

// injectForecast announces a cut, which then comes as announced, deeper, or not at all.
func (c *cell) injectForecast(duration time.Duration) func() {
	start := c.fleet.getTrueTime().Add(duration)
	forecast := []*ledgerpb.LimitStep{c.getLimitStep(start, 65), c.getLimitStep(start.Add(3*time.Second), 100)}
	c.publish(forecast...)
	return func() {
		c.setLimit(world.DrawOne[int64](c.fleet.World, 65, 65, 30, 100), forecast[1])
		c.fleet.Schedule(3*time.Second, func() { c.setLimit(100) })
	}
}
