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
			measureFreeBytes := func() int64 { return int64(freeBytes - bytesPerSecond*time.Since(startedAt).Seconds()) }
			waitForStorageCheck(time.Minute/routineStorageCheckCostRatio, 1, measureFreeBytes, func(int64) bool { return false })
			if delay := time.Since(startedAt); delay != expected {
				t.Errorf("delay at %g bytes a second = %v, expected %v", bytesPerSecond, delay, expected)
			}
		})
	}
}

func TestJobsShareTheTimeOfRoutineStorageChecks(t *testing.T) {
	const cost, jobCount = time.Millisecond, 60
	for mayHaveExceeded, expected := range map[bool]time.Duration{false: 3 * time.Second, true: storageCheckInterval} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			waitForStorageCheck(cost, jobCount, func() int64 { return 1 << 40 }, func(int64) bool { return mayHaveExceeded })
			if delay := time.Since(startedAt); delay != expected {
				t.Errorf("delay with mayHaveExceeded=%t = %v, expected %v", mayHaveExceeded, delay, expected)
			}
		})
	}
}
