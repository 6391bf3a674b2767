package simulation

import (
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/harness/simulation/world"
)

const slowElectionTimeout = 11 * time.Second

func crashLeaderOnSlowDisks(t *testing.T, seed uint64, voterCount int) (scriptedCluster, *replica) {
	c := scriptedCluster{newCluster(world.New(seed, nil), Counters{}, voterCount), t, seed}
	c.network.Latency, c.syncLatency, c.workload = loopbackLatency, 500*time.Microsecond, &logWorkload{cluster: c.cluster}
	c.start()
	c.waitUntil(5*time.Second, "the group is healthy", func() bool { return c.findUnhealthyReplica() == "" })
	c.runFor(time.Second)
	leader := c.findLeader(0)
	c.syncLatency = time.Second
	c.runFor(20 * time.Second)
	leader.server.crash(true)
	return c, leader
}

// This is TestSlowDisksOnEveryServerCauseNoElectionAndPreventNone with seeds in which a
// voter with a longer log refuses its vote, and must not campaign while the others sync theirs.
func TestSlowDisksDelayNoElectionBeyondFiveSyncs(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{193, 595} {
		c, leader := crashLeaderOnSlowDisks(t, seed, 5)

		c.waitForSuccessor(slowElectionTimeout, leader)
	}
}
