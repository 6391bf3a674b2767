package agent

import (
	"runtime"
	"sync"
	"time"
)

const (
	// A process with up to maxSingleThreadCells needs one thread for everything but bulk data.
	maxSingleThreadCells = 16
	cellsPerThread       = 2000
	// minBulkBytes takes a thread a few milliseconds to hash and copy.
	minBulkBytes = 2 << 20
	// bulkLinger bridges the steps of a checkpoint or a move, since a change of GOMAXPROCS stops the world.
	bulkLinger = time.Second
)

// threadGovernor keeps GOMAXPROCS low except during work on bulk data. Otherwise
// each message wakes another thread that finds nothing to do, and that is
// a quarter of an agent's CPU time.
type threadGovernor struct {
	maxThreadCount int

	mutex     sync.Mutex
	bulkCount int
	lowering  *time.Timer
}

func newThreadGovernor(cellCount int) *threadGovernor {
	g := &threadGovernor{maxThreadCount: runtime.GOMAXPROCS(0)}
	baseCount := 1
	if cellCount > maxSingleThreadCells {
		baseCount = min(g.maxThreadCount, 2+cellCount/cellsPerThread)
	}
	g.lowering = time.AfterFunc(0, func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if g.bulkCount == 0 {
			runtime.GOMAXPROCS(baseCount)
		}
	})
	return g
}

// beginWork precedes work on byteCount of data. The caller calls endWork after it.
func (g *threadGovernor) beginWork(byteCount int64) (endWork func()) {
	if byteCount < minBulkBytes {
		return func() {}
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.bulkCount++
	runtime.GOMAXPROCS(g.maxThreadCount)
	return func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if g.bulkCount--; g.bulkCount == 0 {
			g.lowering.Reset(bulkLinger)
		}
	}
}
