package consensus

import (
	"maps"
	"time"
)

// witnessTolerance bounds the difference between a witness's reading and a time that it shows. It includes the delay of the reading.
const witnessTolerance = 5 * time.Second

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
	if clock.step <= 0 || showsTrustedTime == showsStep {
		return
	}
	if clock.witnesses == nil {
		clock.witnesses = clockWitnesses{}
	}
	clock.witnesses[witness] = witnessReading{now.Monotonic, showsTrustedTime}
}

// RecordWitness is [Node.RecordWitness]. Without a step forward, it takes no lock.
func (g *Group) RecordWitness(witness any, reading time.Time) {
	if g.hasStepForward.Load() {
		g.updateNode(func(node *Node) { node.RecordWitness(witness, reading) })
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
