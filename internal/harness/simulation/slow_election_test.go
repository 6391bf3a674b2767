package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/simulation/world"
)

// This is TestSlowDisksOnEveryServerCauseNoElectionAndPreventNone with the one seed below 200 that misses its timeout.
func TestSlowDisksDelayNoElectionBeyondFiveSyncs(t *testing.T) {
	t.Parallel()
	const seed = 193
	c := scriptedCluster{newCluster(world.New(seed, nil), Counters{}, 5), t, seed}
	c.network.Latency, c.syncLatency, c.workload = loopbackLatency, 500*time.Microsecond, &logWorkload{cluster: c.cluster}
	c.start()
	c.waitUntil(5*time.Second, "the group is healthy", func() bool { return c.findUnhealthyReplica() == "" })
	c.runFor(time.Second)
	crashed := c.findLeader(0).server
	c.syncLatency = time.Second
	c.runFor(20 * time.Second)
	crashed.crash(true)
	hasSuccessor := func() bool {
		leader := c.findLeader(0)
		return leader != nil && leader.server != crashed
	}

	c.RunUntil(c.Now()+11*time.Second, hasSuccessor)

	require.NoError(t, c.Err())
	var violation error
	if !hasSuccessor() {
		violation = errors.New("the group has no ready leader 11 s after the crash")
	}
	require.ExpectedFailure(t, "slow-disks-delay-election", violation)
	c.waitUntil(time.Minute, "another server is the ready leader", hasSuccessor)
}
