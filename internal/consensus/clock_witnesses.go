package consensus

import (
	"maps"
	"time"
)

// witnessTolerance bounds the difference between a witness's reading and a time that it shows. It includes the delay of the reading.
const witnessTolerance = 5 * time.Second

const (
	// Without a step, one reading of any witness counts in each supportInterval, and clockMonitor.support has about the last maxSupport of them.
	supportInterval = time.Second
	maxSupport      = 60
)

// The servers often share a time source, so all of their clocks can step together. Witnesses are clocks outside
// the group, such as those of cells. Like a voter, most of them can delay a step forward, but none can set the time.
type clockWitnesses map[any]witnessReading

type witnessReading struct {
	takenAt          time.Duration
	showsTrustedTime bool
}

// RecordWitness takes a recent reading of a witness's wall clock. witness is any comparable value that identifies it.
func (n *Node) RecordWitness(witness any, reading time.Time) {
	clock, now := &n.clock, n.config.Clock()
	offset := reading.Sub(computeTime(clock.origin, now))
	showsTrustedTime, showsStep := offset.Abs() <= witnessTolerance, (offset-clock.step).Abs() <= witnessTolerance
	if clock.step == 0 && clock.origin != 0 {
		clock.recordSupport(showsTrustedTime)
	}
	if clock.step <= 0 || showsTrustedTime == showsStep {
		return
	}
	if clock.witnesses == nil {
		clock.witnesses = clockWitnesses{}
	}
	clock.witnesses[witness] = witnessReading{now.Monotonic, showsTrustedTime}
}

// RecordWitness is [Node.RecordWitness]. Without a step forward, it takes the lock once in each supportInterval.
func (g *Group) RecordWitness(witness any, reading time.Time) {
	now, sampledAt := int64(time.Since(g.host.startedAt)), g.witnessSampledAt.Load()
	if g.hasStepForward.Load() || now-sampledAt >= int64(supportInterval) && g.witnessSampledAt.CompareAndSwap(sampledAt, now) {
		g.updateNode(func(node *Node) { node.RecordWitness(witness, reading) })
	}
}

func (c *clockMonitor) recordSupport(showsTrustedTime bool) {
	if showsTrustedTime {
		c.support = min(c.support+1, maxSupport)
	} else {
		c.support = max(c.support-1, -maxSupport)
	}
}

// adoptLeaderSupport copies the support of a leader with the same time. Only leaders hear witnesses, and a step often changes the leader.
func (n *Node) adoptLeaderSupport() {
	if n.leader == "" || n.isLeader() || n.clock.step != 0 {
		return
	}
	if leader := n.peers.getPeer(n.leader); leader.pong.GetClockStepNanoseconds() == 0 && !leader.clock.refutes(n.clock.origin) {
		n.clock.support = leader.pong.GetClockSupport()
	}
}

// countWitnesses extends the hold of a step forward while more witnesses show trusted time than the step.
func (c *clockMonitor) countWitnesses(now Instant) {
	maps.DeleteFunc(c.witnesses, func(_ any, reading witnessReading) bool {
		return c.step <= 0 || now.Monotonic-reading.takenAt > witnessTolerance
	})
	contradictingCount := 0
	for _, reading := range c.witnesses {
		if reading.showsTrustedTime {
			contradictingCount++
		}
	}
	if contradictingCount >= computeMajority(len(c.witnesses)) {
		c.heldUntil = now.Monotonic + maxStepDelay
	}
}
