package cpulimit

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestWorkersShareTheRateOfAllClocks(t *testing.T) {
	for _, coreCount := range []float64{0.2, 2} {
		synctest.Test(t, func(t *testing.T) {
			var ownTime, otherTime atomic.Int64
			limiter := NewLimiter(func() time.Duration { return time.Duration(ownTime.Load()) })
			defer limiter.AddClock(func() time.Duration { return time.Duration(otherTime.Load()) })()
			limiter.SetRate(func() float64 { return coreCount })
			time.Sleep(time.Hour)
			startedAt := time.Now()

			var workers sync.WaitGroup
			for range 32 {
				workers.Go(func() {
					for range 200 {
						limiter.Wait(batchBytes)
						time.Sleep(2 * time.Millisecond)
						ownTime.Add(int64(2 * time.Millisecond))
						otherTime.Add(int64(time.Millisecond))
					}
				})
			}
			workers.Wait()

			if actual := float64(ownTime.Load()+otherTime.Load()) / float64(time.Since(startedAt)); actual < 0.95*coreCount || actual > 1.05*coreCount {
				t.Errorf("the workers used %.3f cores, expected %v", actual, coreCount)
			}
		})
	}
}

func TestWorkProceedsAlthoughOtherWorkTakesTheWholeRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		limiter := NewLimiter(func() time.Duration { return time.Since(startedAt) })
		limiter.SetRate(func() float64 { return 0.5 })
		time.Sleep(time.Second)

		limiter.Wait(batchBytes)

		if delay := time.Since(startedAt) - time.Second; delay != maxDelay {
			t.Errorf("delay = %v, expected %v", delay, maxDelay)
		}
	})
}
