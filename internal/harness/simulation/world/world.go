// Package world is a deterministic discrete-event environment: virtual time,
// processes that crash and pause, a faulty network, and disks that lose unsynced
// writes. One seed decides everything. It knows nothing about Umbra.
package world

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/kobalt-orbital/umbra/internal/harness/eventqueue"
)

// maxPendingEvents turns a message storm into a violation before it exhausts memory.
const maxPendingEvents = 100_000

// World owns virtual time and the only source of randomness.
type World struct {
	Random *rand.Rand

	now         time.Duration
	events      *eventqueue.Queue[time.Duration]
	fingerprint uint64
	trace       io.Writer
	err         error
}

// New returns a world at time zero. If trace is not nil, it receives the log.
func New(seed uint64, trace io.Writer) *World {
	return &World{Random: rand.New(rand.NewPCG(seed, 0x9e3779b97f4a7c15)), events: eventqueue.New[time.Duration](), trace: trace}
}

// Now returns the true time since the start.
func (w *World) Now() time.Duration { return w.now }

// Schedule runs action after delay. Actions due at the same time keep their order.
func (w *World) Schedule(delay time.Duration, action func()) {
	if w.events.Len() > maxPendingEvents {
		w.Failf("more than %d events are pending: messages are multiplying", maxPendingEvents)
	}
	w.events.Push(w.now+max(delay, 0), action)
}

// RunUntil runs events until deadline, the first failure, or until isDone, which may
// be nil, returns true. It reports whether isDone did.
func (w *World) RunUntil(deadline time.Duration, isDone func() bool) bool {
	const checkInterval = 50 * time.Millisecond
	nextCheckAt := w.now
	for w.err == nil {
		next, isDue := w.events.PopDue(deadline)
		if !isDue {
			break
		}
		w.now = next.At
		w.Mix(uint64(next.At) ^ next.Sequence)
		next.Action()
		if isDone != nil && w.now >= nextCheckAt {
			nextCheckAt = w.now + checkInterval
			if isDone() {
				return true
			}
		}
	}
	return false
}

// Mix adds value to the fingerprint.
func (w *World) Mix(value uint64) { w.fingerprint = (w.fingerprint ^ value) * 0x100000001b3 }

// Fingerprint summarizes every event so far and every mixed value. Two runs of
// one seed have the same fingerprint.
func (w *World) Fingerprint() uint64 { return w.fingerprint }

// Failf records a violation. The first one ends the run.
func (w *World) Failf(format string, arguments ...any) {
	if w.err == nil {
		w.err = fmt.Errorf("at %v: %s", w.now, fmt.Sprintf(format, arguments...))
		w.Logf("VIOLATION: %v", w.err)
	}
}

// Err returns the first violation.
func (w *World) Err() error { return w.err }

// IsTracing reports whether Logf writes anything.
func (w *World) IsTracing() bool { return w.trace != nil }

// Logf writes a line to the trace.
func (w *World) Logf(format string, arguments ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%10.4f %s\n", w.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// DrawPercent returns true with the given probability in percent.
func (w *World) DrawPercent(percent int) bool { return percent > 0 && w.Random.IntN(100) < percent }

// DrawDuration returns a uniform duration from low to high.
func (w *World) DrawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(w.Random.Int64N(int64(high-low)+1))
}

// DrawOne returns one of choices.
func DrawOne[T any](w *World, choices ...T) T { return choices[w.Random.IntN(len(choices))] }
