package simulation

import (
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/harness/simulation/world"
)

// This is TestSlowDisksOnEveryServerCauseNoElectionAndPreventNone with seeds in which a
// voter with a longer log refuses its vote, and must not campaign while the others sync theirs.
func TestSlowDisksDelayNoElectionBeyondFiveSyncs(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{193, 595} {
		c := scriptedCluster{newCluster(world.New(seed, nil), Counters{}, 5), t, seed}
		c.network.Latency, c.syncLatency, c.workload = loopbackLatency, 500*time.Microsecond, &logWorkload{cluster: c.cluster}
		c.start()
		c.waitUntil(5*time.Second, "the group is healthy", func() bool { return c.findUnhealthyReplica() == "" })
		c.runFor(time.Second)
		leader := c.findLeader(0)
		c.syncLatency = time.Second
		c.runFor(20 * time.Second)

		leader.server.crash(true)

		c.waitForSuccessor(11*time.Second, leader)
	}
}
