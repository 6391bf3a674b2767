package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/consensus"
	"github.com/kobalt-orbital/umbra/internal/harness/simulation/world"
)

// These tests script one fault each. Their durations are virtual, so they do not
// depend on the speed of the machine.

const scriptedSeedCount = 10

// scriptedCluster runs the log workload without random faults.
type scriptedCluster struct {
	*cluster
	t    *testing.T
	seed uint64
}

// runScript calls script on settled groups of three and of five, for several seeds.
func runScript(t *testing.T, latency time.Duration, script func(c scriptedCluster, leader *replica)) {
	t.Parallel()
	for seed := range uint64(scriptedSeedCount) {
		c := scriptedCluster{newCluster(world.New(seed, nil), Counters{}, 3+2*int(seed%2)), t, seed}
		c.network.Latency, c.syncLatency, c.workload = latency, 500*time.Microsecond, &logWorkload{cluster: c.cluster}
		c.start()
		c.waitUntil(5*time.Second, "the group is healthy", func() bool { return c.findUnhealthyReplica() == "" })
		c.runFor(time.Second)
		script(c, c.findLeader(0))
	}
}

func (c scriptedCluster) require(condition bool, format string, arguments ...any) {
	c.t.Helper()
	if !condition {
		c.Failf(format, arguments...)
	}
	if err := c.Err(); err != nil {
		c.t.Fatalf("seed %d, %d voters: %v", c.seed, c.voterCount, err)
	}
}

func (c scriptedCluster) runFor(duration time.Duration) {
	c.t.Helper()
	c.RunUntil(c.Now()+duration, nil)
	c.require(true, "")
}

func (c scriptedCluster) waitUntil(timeout time.Duration, description string, condition func() bool) {
	c.t.Helper()
	c.RunUntil(c.Now()+timeout, condition)
	c.require(condition(), "timeout of %v waiting until %s", timeout, description)
}

func (c scriptedCluster) waitForSuccessor(timeout time.Duration, old *replica) {
	c.t.Helper()
	c.waitUntil(timeout, "another server is the ready leader", func() bool {
		leader := c.findLeader(0)
		return leader != nil && leader.server != old.server
	})
}

func (c scriptedCluster) listFollowers(leader *replica) []*server {
	return slices.DeleteFunc(slices.Clone(c.servers), func(s *server) bool { return s == leader.server })
}

const loopbackLatency = 100 * time.Microsecond

func TestLeaderCrashElectsSuccessorWithoutTimeout(t *testing.T) {
	runScript(t, loopbackLatency, func(c scriptedCluster, leader *replica) {
		leader.server.crash(false)
		c.waitForSuccessor(60*time.Millisecond, leader)
	})
}

func TestOneObservedResetElectsSuccessorWithoutTimeout(t *testing.T) {
	runScript(t, loopbackLatency, func(c scriptedCluster, leader *replica) {
		leader.server.crash(true)
		world.DrawOne(c.World, c.listFollowers(leader)...).reportPeerDown(leader.server.name)
		c.waitForSuccessor(60*time.Millisecond, leader)
	})
}

func TestSilentPartitionElectsSuccessorWithinOneSecond(t *testing.T) {
	runScript(t, loopbackLatency, func(c scriptedCluster, leader *replica) {
		c.blockLinks(func(from, to string) bool { return from == leader.server.name || to == leader.server.name })
		c.waitForSuccessor(900*time.Millisecond, leader)
		c.waitUntil(time.Second, "the isolated leader steps down", func() bool { return leader.readyTerm == 0 })
	})
}

func TestPausedLeaderOfQuietGroupIsReplacedWithin200Milliseconds(t *testing.T) {
	runScript(t, loopbackLatency, func(c scriptedCluster, leader *replica) {
		c.runFor(15 * time.Second)
		leader.server.process.Pause(time.Second)
		c.runFor(200 * time.Millisecond)
		hasSuccessor := slices.ContainsFunc(c.listFollowers(leader), func(s *server) bool { return s.replicas[0].readyTerm > leader.readyTerm })
		c.require(hasSuccessor, "no follower is the ready leader 200 ms after the pause")
	})
}

// Each pause is beyond the minimum timeout from the fourth on, and within what the earlier ones suggest.
func TestLeaderWithGrowingDelaysCausesNoElection(t *testing.T) {
	runScript(t, loopbackLatency, func(c scriptedCluster, leader *replica) {
		expectedTerm := leader.readyTerm
		c.runFor(15 * time.Second)
		for _, milliseconds := range []time.Duration{80, 100, 120, 200, 300, 600, 100, 400} {
			leader.server.process.Pause(milliseconds * time.Millisecond)
			c.runFor(time.Second)
		}
		c.require(leader.readyTerm == expectedTerm, "readyTerm = %d, expected %d", leader.readyTerm, expectedTerm)
	})
}

func TestSlowNetworkPausesAndRestartsCauseNoElection(t *testing.T) {
	runScript(t, 40*time.Millisecond, func(c scriptedCluster, leader *replica) {
		expectedTerm := leader.readyTerm
		c.network.Conditions = world.Conditions{LossPercent: 2, DelayPercent: 20, MaxDelay: 100 * time.Millisecond}
		for _, follower := range c.listFollowers(leader) {
			for _, server := range c.servers {
				server.process.Pause(3 * time.Second) // a starved machine stops them all
			}
			c.runFor(4 * time.Second)
			leader.server.process.Pause(300 * time.Millisecond)
			follower.reportPeerDown(leader.server.name)
			c.runFor(time.Second)
			follower.crash(true)
			follower.start()
			c.waitUntil(5*time.Second, "the follower is active", func() bool { return c.findUnhealthyReplica() == "" })
		}
		c.require(leader.readyTerm == expectedTerm, "readyTerm = %d, expected %d", leader.readyTerm, expectedTerm)
	})
}

func TestLeaderWithStalledDiskStepsDown(t *testing.T) {
	runScript(t, loopbackLatency, func(c scriptedCluster, leader *replica) {
		leader.server.diskStalledUntil = c.Now() + time.Hour
		leader.machine.(*logMachine).propose()
		c.waitForSuccessor(1400*time.Millisecond, leader)
	})
}

func TestStallOfSharedStorageCausesNoElection(t *testing.T) {
	runScript(t, loopbackLatency, func(c scriptedCluster, leader *replica) {
		expectedTerm := leader.readyTerm
		for _, server := range c.servers {
			server.diskStalledUntil = c.Now() + 5*time.Second
		}
		c.runFor(7 * time.Second)
		c.require(leader.readyTerm == expectedTerm, "readyTerm = %d, expected %d", leader.readyTerm, expectedTerm)
	})
}

func TestSlowDisksOnEveryServerCauseNoElectionAndPreventNone(t *testing.T) {
	runScript(t, loopbackLatency, func(c scriptedCluster, leader *replica) {
		expectedTerm := leader.readyTerm
		c.syncLatency = time.Second
		c.runFor(20 * time.Second)
		c.require(leader.readyTerm == expectedTerm, "readyTerm = %d, expected %d", leader.readyTerm, expectedTerm)
		leader.server.crash(true)
		// Two syncs may be pending, and an election adds three. Each takes up to 2 s.
		c.waitForSuccessor(11*time.Second, leader)
	})
}

func TestLeaderWithFullDiskStepsDownAndRecovers(t *testing.T) {
	runScript(t, loopbackLatency, func(c scriptedCluster, leader *replica) {
		leader.server.storage.disk.IsFull = true
		c.waitForSuccessor(2*time.Second, leader)
		leader.server.storage.disk.IsFull = false
		index := c.groups[0].getLastIndex()
		c.waitUntil(3*time.Second, "the old leader has caught up", func() bool { return leader.appliedIndex > index })
	})
}

func TestServerWithWrongClockDoesNotLead(t *testing.T) {
	runScript(t, loopbackLatency, func(c scriptedCluster, leader *replica) {
		wrong := leader.server
		wrong.clockOffset = world.DrawOne(c.World, time.Hour, -time.Hour)
		leader.Now() // checks that the jump is not visible
		c.waitForSuccessor(100*time.Millisecond, leader)
		for range 3 {
			for _, server := range c.servers {
				server.crash(true)
			}
			for _, server := range c.servers {
				server.start()
			}
			c.waitForSuccessor(5*time.Second, leader)
			c.runFor(time.Second)
		}
	})
}

// TestRolledBackReplicaCannotHideCommittedEntries commits on a bare majority, rolls one
// of its members back, and leaves that member with only the replicas that missed the entries.
func TestRolledBackReplicaCannotHideCommittedEntries(t *testing.T) {
	runScript(t, loopbackLatency, func(c scriptedCluster, leader *replica) {
		followers := c.listFollowers(leader)
		victim, lagging := followers[0], followers[c.voterCount/2:]
		isLagging := func(name string) bool { return slices.Contains(lagging, c.findServer(name)) }
		backup := victim.storage.clone()
		repair := c.blockLinks(func(from, to string) bool { return isLagging(from) != isLagging(to) })
		c.runFor(3 * time.Second)

		repair()
		isInformed := func(name string) bool { return !isLagging(name) && name != victim.name }
		repair = c.blockLinks(func(from, to string) bool { return isInformed(from) != isInformed(to) })
		victim.crash(true)
		victim.storage = backup
		victim.start()
		c.runFor(10 * time.Second)
		c.require(c.findLeader(0) == nil, "a leader was elected without any replica that holds the committed entries")
		recoveryState := victim.replicas[0].Status().RecoveryState
		c.require(recoveryState == consensus.RecoveryProbing, "recoveryState = %v, expected %v", recoveryState, consensus.RecoveryProbing)

		repair()
		c.waitUntil(5*time.Second, "the group is healthy", func() bool { return c.findUnhealthyReplica() == "" })
	})
}

// TestRecoveredReplicaSurvivesImmediatePowerLoss loses a second disk, and all power, in
// the instant in which the first replaced one is reported as active.
func TestRecoveredReplicaSurvivesImmediatePowerLoss(t *testing.T) {
	runScript(t, loopbackLatency, func(c scriptedCluster, _ *replica) {
		c.syncLatency = 200 * time.Millisecond
		for _, victim := range c.servers[:2] {
			victim.crash(true)
			victim.storage = newStorage(c.World)
			for _, server := range c.servers {
				server.start()
			}
			c.waitUntil(time.Minute, "the empty replica is active", func() bool { return victim.replicas[0].Status().RecoveryState == consensus.RecoveryActive })
			for _, server := range c.servers {
				server.crash(true)
			}
		}
	})
}

// TestPowerLossJustAfterPromotionElectsLeader leaves every replica knowing of a promotion that no disk records as committed.
func TestPowerLossJustAfterPromotionElectsLeader(t *testing.T) {
	runScript(t, loopbackLatency, func(c scriptedCluster, leader *replica) {
		promoted := c.listFollowers(leader)[0]
		changeMembership := func(change consensus.MembershipChange) (isDone bool) {
			leader.server.process.Run(func() { isDone, _ = leader.ChangeMembership(change, promoted.name, consensus.PingRound{}) })
			return isDone
		}
		c.waitUntil(5*time.Second, "the member is removed", func() bool { return changeMembership(consensus.RemoveMember) })
		c.waitUntil(5*time.Second, "the learner is added", func() bool { return changeMembership(consensus.AddLearner) })
		c.runFor(time.Second)
		c.syncLatency = 100 * time.Millisecond
		c.waitUntil(5*time.Second, "the leader has applied the promotion", func() bool {
			changeMembership(consensus.PromoteLearner)
			return !slices.ContainsFunc(leader.Status().Members, func(member consensus.MemberStatus) bool { return member.Learner })
		})
		for _, server := range c.servers {
			server.storage.disk.IsFull = true
		}
		c.runFor(time.Millisecond)
		restart := func(s *server) {
			s.crash(true)
			s.storage.disk.IsFull = false
			s.start()
		}
		for _, server := range c.servers {
			if server != promoted {
				restart(server)
			}
		}
		c.runFor(time.Second)
		restart(promoted)
		c.waitUntil(20*time.Second, "the group is healthy", func() bool { return c.findUnhealthyReplica() == "" })
	})
}

// The last two voters are a majority only of the membership whose commit they missed.
func TestLeaderFailureJustAfterRemovalElectsSuccessor(t *testing.T) {
	runScript(t, loopbackLatency, func(c scriptedCluster, leader *replica) {
		if c.voterCount != 5 {
			return
		}
		followers := c.listFollowers(leader)
		for _, removed := range followers[:2] {
			c.runFor(time.Second)
			lastIndex := leader.Status().LastIndex
			c.waitUntil(5*time.Second, "the leader has proposed the removal", func() bool {
				leader.server.process.Run(func() { _, _ = leader.ChangeMembership(consensus.RemoveMember, removed.name, consensus.PingRound{}) })
				return leader.Status().LastIndex > lastIndex
			})
		}
		for _, follower := range followers[2:] {
			c.network.Block(leader.server.name, follower.name)
		}
		c.runFor(500 * time.Millisecond)
		for _, stopped := range []*server{leader.server, followers[0], followers[1]} {
			stopped.crash(true)
		}
		c.waitUntil(10*time.Second, "a remaining voter is the ready leader", func() bool { return c.findLeader(0) != nil })
	})
}

func TestClusterPowerLossRecoversWithExtendedQuorum(t *testing.T) {
	runScript(t, loopbackLatency, func(c scriptedCluster, _ *replica) {
		lastIndex := c.voterCount - 1
		for _, server := range c.servers {
			server.crash(true)
		}
		c.servers[0].storage = newStorage(c.World)
		for _, server := range c.servers[:lastIndex] {
			server.start()
		}
		c.runFor(10 * time.Second)
		c.require(c.findLeader(0) == nil, "restarted replicas elected a leader without the last voter")

		c.servers[lastIndex].start()
		index := c.groups[0].getLastIndex()
		c.waitUntil(5*time.Second, "the empty replica has caught up", func() bool { return c.servers[0].replicas[0].appliedIndex > index })
	})
}
