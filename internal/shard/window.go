package shard

import (
	"cmp"
	"time"
)

const (
	// The window has commandsPerMillisecond for each millisecond of the base latency after the first, and at
	// least minWindowCommands. Across a network, a typical commit under load takes three times the shortest.
	commandsPerMillisecond = 512
	minWindowCommands      = 512
	// It is sharedWindowFactor times that unless one tenant floods. The usual commit takes several times the
	// base latency, so the narrow window would cap many tenants' load below the loop's rate.
	sharedWindowFactor = 4
	// The base latency is the shortest of the present latencyPeriod and the one before it.
	latencyPeriod = 2 * time.Second
)

// commitWindow bounds the tenants' commands that have been executed and not yet answered.
//
// The log is first in, first out, so whatever waits in it delays every later command and cut. A backlog
// therefore stays in the commandQueue, where others can pass it, and the log gets only enough to stay
// busy. That depends on the latency of a commit without a backlog. The zero value is valid.
type commitWindow struct {
	// commandCount includes the openCount of the open stage.
	commandCount, openCount int
	periodStart             time.Time
	// minLatency and previousMinLatency are 0 for a period without a commit.
	minLatency, previousMinLatency time.Duration
}

func (w *commitWindow) isFull(isFlooded bool) bool {
	baseLatency := min(w.minLatency, cmp.Or(w.previousMinLatency, w.minLatency))
	size := max(minWindowCommands, int(commandsPerMillisecond*(baseLatency-time.Millisecond)/time.Millisecond))
	if !isFlooded {
		size *= sharedWindowFactor
	}
	return w.commandCount >= size
}

func (w *commitWindow) addCommands(count int) {
	w.commandCount += count
	w.openCount += count
}

func (w *commitWindow) recordLatency(now time.Time, latency time.Duration) {
	if now.Sub(w.periodStart).Abs() >= latencyPeriod {
		w.periodStart = now
		w.previousMinLatency, w.minLatency = w.minLatency, 0
	}
	w.minLatency = min(latency, cmp.Or(w.minLatency, latency))
}

// releaseWindowWithStage makes the release of the open stage free its commands.
func (c *Core) releaseWindowWithStage() {
	p := &c.pipeline
	commandCount, hasChanges := p.window.openCount, p.openCount > 0
	if commandCount == 0 {
		return
	}
	startTime := c.log.Now()
	p.window.openCount = 0
	p.openEffects = append(p.openEffects, func(err error) {
		// After an error the pipeline is a new one.
		if err != nil {
			return
		}
		p.window.commandCount -= commandCount
		// A stage without changes waits for no disk.
		if now := c.log.Now(); hasChanges {
			p.window.recordLatency(now, max(time.Microsecond, now.Sub(startTime)))
		}
	})
}
