package shard

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// maxExecutorGoroutines is where the planner's serial part outweighs a further one's gain.
const maxExecutorGoroutines = 8

// runConcurrently is a planner.Executor. The calling goroutine takes part, and
// waits only for calls that have started, so a busy machine makes it no slower than a loop.
func runConcurrently(count int, run func(index int)) {
	var takenCount atomic.Int64
	var unfinished sync.WaitGroup
	unfinished.Add(count)
	runRemaining := func() {
		for index := int(takenCount.Add(1)) - 1; index < count; index = int(takenCount.Add(1)) - 1 {
			run(index)
			unfinished.Done()
		}
	}
	for range min(count, runtime.GOMAXPROCS(0), maxExecutorGoroutines) - 1 {
		go runRemaining()
	}
	runRemaining()
	unfinished.Wait()
}
