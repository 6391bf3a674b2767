package simulation

import (
	"testing"
	"time"
)

// After a restart of all servers an election needs nearly every vote, so any two campaigns within a round trip split it.
func TestSplitVotesOnSlowNetworkDoNotRepeat(t *testing.T) {
	runScript(t, 40*time.Millisecond, func(c scriptedCluster, _ *replica) {
		for range 30 {
			for _, server := range c.servers {
				server.crash(true)
			}
			for _, server := range c.servers {
				server.start()
			}
			// The partition follows the restart rule's first step, and leaves every replica campaigning.
			c.runFor(150 * time.Millisecond)
			repair := c.blockLinks(func(_, _ string) bool { return true })
			c.runFor(2 * time.Second)
			repair()
			c.waitUntil(3*time.Second, "a leader is ready", func() bool { return c.findLeader(0) != nil })
		}
	})
}
