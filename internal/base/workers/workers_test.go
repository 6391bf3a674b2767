package workers

import (
	"runtime"
	"sync"
	"testing"
	"time"
)

func TestFunctionsRunConcurrentlyAndLeaveFewGoroutines(t *testing.T) {
	const functionCount = 4 * maxIdleWorkers
	maxGoroutines := runtime.NumGoroutine() + maxIdleWorkers
	for range 3 {
		var started sync.WaitGroup
		started.Add(functionCount)
		for range functionCount {
			Go(func() {
				started.Done()
				started.Wait()
			})
		}
		started.Wait()
	}
	for deadline := time.Now().Add(time.Minute); runtime.NumGoroutine() > maxGoroutines; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d goroutines remain, expected at most %d", runtime.NumGoroutine(), maxGoroutines)
		}
	}
}
