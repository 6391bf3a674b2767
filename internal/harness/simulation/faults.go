package simulation

import (
	"slices"
	"time"

	"github.com/kobalt-orbital/umbra/internal/harness/simulation/world"
)

// fault is a kind of failure. Its inject function returns the repair, or nil if the
// failure is not possible at present. duration is the time until the repair.
type fault struct {
	name   string
	inject func(duration time.Duration) (repair func())
	// isOnCells marks a fault that leaves the ledger available. It may last longer,
	// because the planner waits several seconds before it fences a cell.
	isOnCells bool
}

// injector starts faults at random times. Each run enables a random subset of them,
// since a rare combination is more likely when the other kinds are absent.
//
// Crashes, pauses and partitions are unlimited. Loss of stored data stays within
// what Umbra promises to survive, in one of two modes: one damaged server at a time
// among any other faults, or all faults confined to a fixed minority of the servers.
type injector struct {
	*cluster
	// minority, if not nil, holds the only servers that may fail.
	minority  []*server
	repairs   []*func()
	isStopped bool
}

func startInjector(c *cluster, workloadFaults []fault) *injector {
	i := &injector{cluster: c}
	faults := []fault{
		{name: "crash", inject: i.crashServer}, {name: "power loss", inject: i.cutServerPower}, {name: "pause", inject: i.pauseServer}, {name: "isolation", inject: i.isolateServer},
		{name: "empty disk", inject: i.eraseDisk}, {name: "rolled-back disk", inject: i.rollBackDisk}, {name: "corrupt disk", inject: i.corruptDisk},
		{name: "stalled disk", inject: i.stallDisk}, {name: "full disk", inject: i.fillDisk}, {name: "clock jump", inject: i.jumpClock}, {name: "false reset", inject: i.resetConnection},
	}
	if c.voterCount == 5 && len(c.servers) == 5 && c.DrawPercent(30) {
		i.minority = []*server{c.servers[0], c.servers[1+c.Random.IntN(4)]}
	} else {
		faults = append(faults, fault{name: "cluster power loss", inject: i.cutClusterPower}, fault{name: "partition", inject: i.partitionHosts}, fault{name: "bad network", inject: i.degradeNetwork},
			fault{name: "starvation", inject: i.starveServers})
	}
	enabledPercent := world.DrawOne(c.World, 25, 50, 100)
	faults = slices.DeleteFunc(append(faults, workloadFaults...), func(f fault) bool {
		return !c.DrawPercent(enabledPercent) || slices.Contains(c.excludedFaults, f.name)
	})
	cellFaults := slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return !f.isOnCells })
	serverFaults := slices.DeleteFunc(faults, func(f fault) bool { return f.isOnCells })
	intervals := []time.Duration{300 * time.Millisecond, time.Second, 3 * time.Second}
	if len(cellFaults) > 0 {
		i.scheduleFault(cellFaults, world.DrawOne(c.World, intervals...))
		// Jobs get far only while the ledger is mostly available.
		intervals = append(intervals[1:], 10*time.Second, time.Minute)
	}
	if len(serverFaults) > 0 {
		i.scheduleFault(serverFaults, world.DrawOne(c.World, intervals...))
	}
	i.scheduleBackup()
	return i
}

func (i *injector) scheduleFault(faults []fault, meanInterval time.Duration) {
	// Faults come in bursts, so that one often strikes during the recovery from another.
	interval := world.DrawOne(i.World, 4*(i.network.Latency+i.syncLatency), 3*meanInterval, 3*meanInterval)
	i.Schedule(i.DrawDuration(0, interval), func() {
		if !i.isStopped {
			i.injectFault(world.DrawOne(i.World, faults...))
			i.scheduleFault(faults, meanInterval)
		}
	})
}

func (i *injector) injectFault(f fault) {
	duration := i.DrawDuration(0, world.DrawOne(i.World, 10*time.Millisecond, 300*time.Millisecond, 2*time.Second, 6*time.Second))
	if f.isOnCells && i.DrawPercent(30) {
		duration = i.DrawDuration(3*time.Second, 14*time.Second)
	}
	repair := f.inject(duration)
	if repair == nil {
		return
	}
	if repairServers := repair; !f.isOnCells {
		i.activeFaultCount++
		repair = func() {
			repairServers()
			i.activeFaultCount--
			i.disturbedAt = i.Now()
		}
	}
	i.counters["fault: "+f.name]++
	i.Logf("FAULT %s for %v", f.name, duration)
	i.repairs = append(i.repairs, &repair)
	i.Schedule(duration, func() {
		i.Logf("REPAIR %s", f.name)
		runOnce(&repair)
	})
}

func runOnce(action *func()) {
	if pending := *action; pending != nil {
		*action = nil
		pending()
	}
}

func (i *injector) repairAll() {
	i.Logf("REPAIR all")
	i.isStopped = true
	for _, repair := range i.repairs {
		runOnce(repair)
	}
}

// scheduleBackup saves the states that a disk can later be rolled back to.
func (i *injector) scheduleBackup() {
	i.Schedule(i.DrawDuration(0, time.Second), func() {
		if server := world.DrawOne(i.World, i.servers...); !i.isStopped {
			server.backups = append(server.backups, server.storage.clone())
			i.scheduleBackup()
		}
	})
}

// drawVictim prefers a leader, whose failure is the most revealing.
func (i *injector) drawVictim() *server {
	candidates := i.servers
	if i.minority != nil {
		candidates = i.minority
	}
	victim := world.DrawOne(i.World, candidates...)
	if leader := i.findLeader(world.DrawOne(i.World, i.groups...).id); leader != nil && slices.Contains(candidates, leader.server) && i.DrawPercent(35) {
		victim = leader.server
	}
	i.Logf("victim %s", victim.name)
	return victim
}

func (i *injector) crashServer(time.Duration) func() {
	victim := i.drawVictim()
	victim.crash(false)
	return victim.start
}

func (i *injector) cutServerPower(time.Duration) func() {
	victim := i.drawVictim()
	victim.crash(true)
	return victim.start
}

func (i *injector) cutClusterPower(time.Duration) func() {
	for _, server := range i.servers {
		server.crash(true)
	}
	return func() {
		for _, server := range i.servers {
			i.Schedule(i.DrawDuration(0, 300*time.Millisecond), server.start)
		}
	}
}

func (i *injector) pauseServer(duration time.Duration) func() {
	i.drawVictim().process.Pause(duration)
	return func() {}
}

// starveServers lets each server run only in short turns, and slows its syncs, as an overloaded host does.
func (c *cluster) starveServers(duration time.Duration) func() {
	end, maxDelay := c.Now()+duration, world.DrawOne(c.World, 200*time.Millisecond, 2*time.Second)
	for _, s := range c.servers {
		var delayServer func()
		delayServer = func() {
			delay := min(c.DrawDuration(0, maxDelay), end-c.Now())
			if delay < 0 {
				return
			}
			s.diskStalledUntil = max(s.diskStalledUntil, c.Now()+delay)
			if c.DrawPercent(70) {
				s.process.Pause(delay)
			}
			c.Schedule(delay+c.DrawDuration(time.Millisecond, maxDelay/4), delayServer)
		}
		delayServer()
	}
	return func() {}
}

// damageStorage crashes a server and applies damage, if the limit on data loss allows it.
func (i *injector) damageStorage(damage func(victim *server)) func() {
	victim := i.drawVictim()
	if i.minority == nil && slices.ContainsFunc(i.servers, func(s *server) bool { return s != victim && s.hasUnrepairedDamage() }) {
		return nil
	}
	victim.crash(i.DrawPercent(50))
	victim.isDamaged = true
	damage(victim)
	return victim.start
}

func (i *injector) eraseDisk(time.Duration) func() {
	return i.damageStorage(func(victim *server) { i.replaceStorage(victim, newStorage(i.World)) })
}

func (i *injector) rollBackDisk(time.Duration) func() {
	return i.damageStorage(func(victim *server) {
		if count := len(victim.backups); count > 0 {
			i.replaceStorage(victim, victim.backups[world.DrawOne(i.World, count-1, i.Random.IntN(count))].clone())
		}
	})
}

// replaceStorage replaces the log, the state machines, or usually both.
func (i *injector) replaceStorage(victim *server, replacement storage) {
	part := i.Random.IntN(6)
	if part != 0 {
		victim.storage.disk = replacement.disk
	}
	if part != 1 {
		victim.storage.images = replacement.images
	}
}

func (i *injector) corruptDisk(time.Duration) func() {
	return i.damageStorage(func(victim *server) { victim.storage.disk.CorruptFile() })
}

func (i *injector) stallDisk(duration time.Duration) func() {
	victim := i.drawVictim()
	victim.diskStalledUntil = max(victim.diskStalledUntil, i.Now()+duration)
	return func() {}
}

func (i *injector) fillDisk(time.Duration) func() {
	disk := i.drawVictim().storage.disk
	disk.IsFull = true
	return func() { disk.IsFull = false }
}

// jumpClock sets a wall clock wrong. No two wrong clocks agree, since a majority
// with the same wrong time is, for Umbra, the right time.
func (i *injector) jumpClock(duration time.Duration) func() {
	victim := i.drawVictim()
	victim.clockOffset = world.DrawOne(i.World, time.Hour, -time.Hour, 5*time.Second) * time.Duration(1+slices.Index(i.servers, victim))
	// A clock that shows the wrong time again restarts the delay of a correction forward.
	if i.mayTimeBeWrong() && victim.clockOffset < 0 && victim.clockOffset == i.lastClockStep {
		i.wrongTimeUntil = max(i.wrongTimeUntil, i.Now()+duration+clockRecoveryTimeout)
	}
	return func() { victim.clockOffset = i.DrawDuration(-100*time.Millisecond, 100*time.Millisecond) }
}

func (i *injector) resetConnection(time.Duration) func() {
	world.DrawOne(i.World, i.servers...).reportPeerDown(i.drawVictim().name)
	return func() {}
}

func (c *cluster) listHosts() []string {
	hosts := slices.Clone(c.otherHosts)
	for _, server := range c.servers {
		hosts = append(hosts, server.name)
	}
	return hosts
}

// blockLinks cuts every direction for which isCut holds, and returns the repair.
func (c *cluster) blockLinks(isCut func(from, to string) bool) func() {
	var repairs []func()
	hosts := c.listHosts()
	for _, from := range hosts {
		for _, to := range hosts {
			if from != to && isCut(from, to) {
				repairs = append(repairs, c.network.Block(from, to))
			}
		}
	}
	return func() {
		for _, repair := range repairs {
			repair()
		}
	}
}

// isolateServer cuts what a server sends, what it receives, or both.
func (i *injector) isolateServer(time.Duration) func() {
	name, direction := i.drawVictim().name, i.Random.IntN(4)
	return i.blockLinks(func(from, to string) bool { return from == name && direction != 0 || to == name && direction != 1 })
}

// partitionHosts splits the hosts in two, or cuts random directions.
func (i *injector) partitionHosts(time.Duration) func() {
	if i.DrawPercent(50) {
		return i.blockLinks(func(_, _ string) bool { return i.DrawPercent(30) })
	}
	firstSide := slices.DeleteFunc(i.listHosts(), func(string) bool { return i.DrawPercent(50) })
	i.Logf("first side %v", firstSide)
	return i.blockLinks(func(from, to string) bool { return slices.Contains(firstSide, from) != slices.Contains(firstSide, to) })
}

func (i *injector) degradeNetwork(time.Duration) func() {
	i.network.Conditions = world.Conditions{
		LossPercent:      world.DrawOne(i.World, 0, 5, 30),
		DuplicatePercent: world.DrawOne(i.World, 0, 5, 30),
		DelayPercent:     world.DrawOne(i.World, 0, 10, 60),
		MaxDelay:         world.DrawOne(i.World, 20*time.Millisecond, 500*time.Millisecond, 4*time.Second),
	}
	return func() { i.network.Conditions = world.Conditions{} }
}
