package consensus

import (
	"testing"
	"time"
)

// runWithWitnesses is runFor while the leader gets, each second, readings of clocks with the given errors.
func (g *manualGroup) runWithWitnesses(duration time.Duration, clockErrors ...time.Duration) {
	for range duration / time.Second {
		g.runFor(time.Second, allowEveryMessage)
		for name, node := range g.nodes {
			for witness := 0; node.isLeader() && witness < len(clockErrors); witness++ {
				node.RecordWitness(witness, time.Unix(0, node.config.Clock().WallUnixNanoseconds).Add(clockErrors[witness]-g.wallOffsets[name]))
			}
		}
	}
}

func TestStepOfAllVotersWaitsWhileMostWitnessesShowTheOldTime(t *testing.T) {
	const step, unrelated = 3 * time.Minute, -time.Hour
	for name, test := range map[string]struct {
		clockErrors   []time.Duration
		duration      time.Duration
		expectedError time.Duration
	}{
		"most contradict it":          {[]time.Duration{0, -time.Second, step}, time.Minute, 0},
		"others show neither time":    {[]time.Duration{0, unrelated, unrelated}, time.Minute, 0},
		"half confirm it":             {[]time.Duration{0, step}, time.Minute, step},
		"none shows either time":      {[]time.Duration{unrelated}, time.Minute, step},
		"it lasts for its whole size": {[]time.Duration{0}, step + 2*time.Second, step},
	} {
		t.Run(name, func(t *testing.T) {
			g := newManualGroup(t, "a", "b", "c")
			g.wallOffsets["a"], g.wallOffsets["b"], g.wallOffsets["c"] = step, step, step

			g.runWithWitnesses(test.duration, test.clockErrors...)

			if g.expectLeaderClockError(test.expectedError); test.expectedError == 0 {
				g.expectStepHeld()
			}
			g.runWithWitnesses(maxStepDelay+3*time.Second, step, step, step)
			g.expectLeaderClockError(step)
		})
	}
}
