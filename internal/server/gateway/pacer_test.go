package gateway

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

func TestPacerBoundsRunnableGoroutines(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const limit = 8 * callsPerRound
	var handlers sync.WaitGroup
	var runnableCount atomic.Int64
	var maxRunnableCount int64
	p := newPacer(callsPerRound)
	for range 20 * limit {
		p.waitForTurn(nil)
		maxRunnableCount = max(maxRunnableCount, runnableCount.Add(1))
		handlers.Go(func() { runnableCount.Add(-1) })
	}
	handlers.Wait()
	if maxRunnableCount > limit {
		t.Errorf("maxRunnableCount = %d, expected at most %d", maxRunnableCount, limit)
	}
}
