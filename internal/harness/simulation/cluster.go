package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/kobalt-orbital/umbra/internal/consensus"
	"github.com/kobalt-orbital/umbra/internal/harness/simulation/world"
)

// cluster is the servers of a run. Every server has a replica of every group.
type cluster struct {
	*world.World
	network  *world.Network
	counters Counters
	workload workload

	// The first voterCount servers are bootstrapped. The workload may add spares.
	servers     []*server
	voterCount  int
	groups      []*group
	limits      consensus.Limits
	syncLatency time.Duration
	// otherHosts are the workload's hosts, which partitions affect too.
	otherHosts   []string
	tickInterval time.Duration
	// excludedFaults names the faults that the workload need not survive.
	excludedFaults []string
	// activeFaultCount counts the unrepaired faults that affect servers or their network.
	// disturbedAt is the last time at which the ledger was, or may have been, unavailable.
	activeFaultCount int
	disturbedAt      time.Duration
	// wrongTimeUntil is the time by which the ledger must have recovered from a step of all clocks, or 0.
	wrongTimeUntil time.Duration
	// lastClockStep is the last offset that all clocks had together.
	lastClockStep time.Duration
	// coroutineStops has the stop function of each call of runOnServer.
	coroutineStops []func()
}

func newCluster(w *world.World, counters Counters, voterCount int) *cluster {
	c := &cluster{
		World:        w,
		counters:     counters,
		tickInterval: consensus.TickInterval,
		network:      world.NewNetwork(w, world.DrawOne(w, 100*time.Microsecond, time.Millisecond, 10*time.Millisecond, 40*time.Millisecond)),
		voterCount:   voterCount,
		syncLatency:  world.DrawOne(w, 300*time.Microsecond, 3*time.Millisecond, 30*time.Millisecond),
		limits: consensus.Limits{
			SegmentBytes:     world.DrawOne[int64](w, 256, 1024, 8192),
			CachedBytes:      world.DrawOne[int64](w, 1, 1<<20),
			RetainedBytes:    world.DrawOne[int64](w, 1, 512, 1<<20),
			MaxRetainedBytes: world.DrawOne[int64](w, 1, 2048, 1<<20),
		},
	}
	for range c.voterCount {
		c.addServer()
	}
	c.addGroup()
	return c
}

func (c *cluster) addServer() {
	c.servers = append(c.servers, &server{cluster: c, name: fmt.Sprint("s", len(c.servers)), storage: newStorage(c.World)})
}

func (c *cluster) addGroup() {
	c.groups = append(c.groups, &group{cluster: c, id: consensus.GroupID(len(c.groups)), leaders: map[uint64]string{}})
}

func (c *cluster) start() {
	c.Logf("%d voters, %d groups, latency %v, sync %v, %+v", c.voterCount, len(c.groups), c.network.Latency, c.syncLatency, c.limits)
	var voters []string
	for _, server := range c.servers[:c.voterCount] {
		voters = append(voters, server.name)
	}
	for _, server := range c.servers[:c.voterCount] {
		for _, group := range c.groups {
			if err := consensus.Bootstrap(server.storage.disk, group.getDirectory(), voters); err != nil {
				c.Failf("bootstrap %s: %v", server.name, err)
			}
		}
	}
	for _, server := range c.servers {
		server.start()
	}
}

func (c *cluster) findServer(name string) *server {
	return c.servers[slices.IndexFunc(c.servers, func(s *server) bool { return s.name == name })]
}

// getTrueTime returns the wall time that a correct clock shows.
func (c *cluster) getTrueTime() time.Time { return time.Unix(0, epochUnixNanoseconds+int64(c.Now())) }

// findLeader returns the ready leader with the highest term, or nil.
func (c *cluster) findLeader(id consensus.GroupID) (leader *replica) {
	for _, server := range c.servers {
		if server.process.IsAlive() && server.replicas[id].readyTerm != 0 && (leader == nil || server.replicas[id].readyTerm > leader.readyTerm) {
			leader = server.replicas[id]
		}
	}
	return leader
}

// findUnhealthyReplica describes a group without a leader, or a member that is not active.
func (c *cluster) findUnhealthyReplica() string {
	for _, group := range c.groups {
		leader := c.findLeader(group.id)
		if leader == nil {
			return fmt.Sprintf("group %d has no ready leader", group.id)
		}
		for _, member := range leader.Status().Members {
			if server := c.findServer(member.Name); !server.process.IsAlive() || server.replicas[group.id].Status().RecoveryState != consensus.RecoveryActive {
				return fmt.Sprintf("%s is not active in group %d", member.Name, group.id)
			}
		}
	}
	return ""
}

func (c *cluster) logStatus() {
	for _, server := range c.servers {
		for _, replica := range server.replicas {
			c.Logf("%s: %+v", replica.name, replica.Status())
		}
	}
}
