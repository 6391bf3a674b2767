package main

import (
	"runtime"
	"sync"
	"time"
)

const (
	// An agent with up to maxSingleThreadCells needs one thread for everything but bulk data.
	maxSingleThreadCells = 16
	cellsPerThread       = 2000
	// minBulkBytes takes a thread a few milliseconds to hash and copy.
	minBulkBytes = 2 << 20
	// maxProcsHoldTime spans the steps of a checkpoint or a move, since a change of GOMAXPROCS stops the world.
	maxProcsHoldTime = time.Second
)

// maxProcsController keeps GOMAXPROCS low except during work on bulk data. Otherwise
// each message wakes another thread that finds nothing to do, and that is
// a quarter of an agent's CPU time.
type maxProcsController struct {
	maxThreadCount int

	mutex      sync.Mutex
	bulkCount  int
	lowerTimer *time.Timer
}

func newMaxProcsController(cellCount int) *maxProcsController {
	c := &maxProcsController{maxThreadCount: runtime.GOMAXPROCS(0)}
	baseCount := 1
	if cellCount > maxSingleThreadCells {
		baseCount = min(c.maxThreadCount, 2+cellCount/cellsPerThread)
	}
	c.lowerTimer = time.AfterFunc(0, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.bulkCount == 0 {
			runtime.GOMAXPROCS(baseCount)
		}
	})
	return c
}

// beginWork precedes work on byteCount of data. The caller calls endWork after it.
func (c *maxProcsController) beginWork(byteCount int64) (endWork func()) {
	if byteCount < minBulkBytes {
		return func() {}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.bulkCount++
	runtime.GOMAXPROCS(c.maxThreadCount)
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.bulkCount--
		if c.bulkCount == 0 {
			c.lowerTimer.Reset(maxProcsHoldTime)
		}
	}
}
