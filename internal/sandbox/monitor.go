package sandbox

import (
	"fmt"
	"time"
)

const (
	memoryCheckInterval  = 50 * time.Millisecond
	storageCheckInterval = 200 * time.Millisecond
	// A check of very many processes or files is repeated less often, so that it
	// takes at most one part in its cost ratio of a core.
	memoryCheckCostRatio  = 3
	storageCheckCostRatio = 20
)

// inspection asks the supervisor to repeat a failed check while the job is stopped. A measurement
// of a running job is no snapshot: it counts twice what moves between two of its readings.
type inspection struct {
	check func() *Exit
	// passed is closed if check returns nil.
	passed chan struct{}
}

// enforceLimit returns once check has passed, with the time that its first call took.
func (s *supervisor) enforceLimit(check func() *Exit) time.Duration {
	startedAt := time.Now()
	violation := check()
	duration := time.Since(startedAt)
	if violation != nil {
		request := inspection{check, make(chan struct{})}
		s.inspections <- request
		<-request.passed
	}
	return duration
}

func (s *supervisor) monitorMemory() {
	for {
		time.Sleep(max(memoryCheckInterval, memoryCheckCostRatio*s.enforceLimit(s.checkMemory)))
	}
}

func (s *supervisor) monitorStorage() {
	for {
		freeBytes := measureFreeSpace()
		waitForStorageCheck(storageCheckCostRatio*s.enforceLimit(s.checkStorage), freeBytes, measureFreeSpace)
	}
}

// waitForStorageCheck waits for maxDelay, or until an eighth of freeBytes is gone: a
// job with very many files must not fill the disk of its neighbors between two checks.
func waitForStorageCheck(maxDelay time.Duration, freeBytes int64, measureFreeBytes func() int64) {
	for dueAt := time.Now().Add(maxDelay); ; {
		if time.Sleep(storageCheckInterval); time.Until(dueAt) <= 0 || measureFreeBytes() < freeBytes-freeBytes/8 {
			return
		}
	}
}

func (s *supervisor) checkMemory() *Exit {
	return compareUsage("memory_bytes", s.memory.measure(), s.setup.MemoryBytes)
}

func (s *supervisor) checkStorage() *Exit {
	return compareUsage("state_bytes", s.storage.measure(), s.setup.StorageBytes)
}

func compareUsage(name string, usedBytes, limitBytes int64) *Exit {
	if usedBytes <= limitBytes {
		return nil
	}
	return &Exit{Code: killedCode, Failure: fmt.Sprintf("the job used %d bytes, more than its %s=%d", usedBytes, name, limitBytes)}
}
