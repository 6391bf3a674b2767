package sandbox

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestCostlyStorageCheckIsRepeatedEarlyWhileDiskFills(t *testing.T) {
	const freeBytes = 79e9
	for bytesPerSecond, expected := range map[float64]time.Duration{0: time.Minute, 1e9: 10 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			waitForStorageCheck(time.Minute, freeBytes, func() int64 { return int64(freeBytes - bytesPerSecond*time.Since(startedAt).Seconds()) })
			if delay := time.Since(startedAt); delay != expected {
				t.Errorf("delay at %g bytes a second = %v, expected %v", bytesPerSecond, delay, expected)
			}
		})
	}
}
