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
	// mailboxMarginBytes leaves it to the agent to refuse one request that is too large.
	mailboxMarginBytes = 1 << 20
)

// recheck asks the supervisor to repeat a failed check while the job is stopped. A measurement
// of a running job is no snapshot: it counts twice what moves between two of its readings.
type recheck struct {
	check func() *Exit
	// passed is closed if check returns nil.
	passed chan struct{}
}

// limitMonitor repeats the check of one limit.
type limitMonitor struct {
	supervisor *supervisor
	check      func() *Exit
	// checkedStop is supervisor.stopNumber at the start of the last check.
	checkedStop uint64
}

// enforceLimit returns once the job is within the limit, with the time that the check took while the job ran.
func (m *limitMonitor) enforceLimit() time.Duration {
	m.supervisor.awaitStopEnd(m.checkedStop)
	m.checkedStop = m.supervisor.stopNumber.Load()
	startedAt := time.Now()
	violation := m.check()
	duration := time.Since(startedAt)
	if violation != nil {
		request := recheck{m.check, make(chan struct{})}
		m.supervisor.rechecks <- request
		<-request.passed
	}
	return duration
}

func (s *supervisor) monitorMemory() {
	for monitor := (&limitMonitor{supervisor: s, check: s.checkMemory}); ; {
		time.Sleep(max(memoryCheckInterval, memoryCheckCostRatio*monitor.enforceLimit()))
	}
}

func (s *supervisor) monitorStorage() {
	for monitor := (&limitMonitor{supervisor: s, check: s.checkStorage}); ; {
		freeBytes := measureFreeSpace()
		waitForStorageCheck(storageCheckCostRatio*monitor.enforceLimit(), freeBytes, measureFreeSpace)
	}
}

// waitForStorageCheck waits for maxDelay, or until an eighth of freeBytes is gone: a
// job with very many files must not fill the disk of its neighbors between two checks.
func waitForStorageCheck(maxDelay time.Duration, freeBytes int64, measureFreeBytes func() int64) {
	for dueAt := time.Now().Add(maxDelay); ; {
		time.Sleep(storageCheckInterval)
		if time.Until(dueAt) <= 0 || measureFreeBytes() < freeBytes-freeBytes/8 {
			return
		}
	}
}

func (s *supervisor) checkMemory() *Exit {
	var usedBytes int64
	if s.engine != nil {
		var totalBytes int64
		totalBytes, usedBytes = s.engine.measureMemory()
		s.memory.recordPeak(totalBytes)
	} else {
		usedBytes = s.memory.measureBytes()
	}
	return compareUsage("memory_bytes", usedBytes, s.setup.MemoryBytes)
}

func (s *supervisor) checkStorage() *Exit {
	if s.engine != nil {
		var sum storageSum
		sum.addTree(mailboxDirectory, nil)
		if exit := compareUsage("limit on outputs in transit", sum.getTotal(), s.setup.Engine.MaxBodyBytes+mailboxMarginBytes); exit != nil {
			return exit
		}
	}
	return compareUsage("state_bytes", s.storage.measureBytes(s.setup.ExemptsOverhead), s.setup.StorageBytes)
}

func compareUsage(name string, usedBytes, limitBytes int64) *Exit {
	if usedBytes <= limitBytes {
		return nil
	}
	return &Exit{Code: killedCode, Failure: fmt.Sprintf("the job used %d bytes, more than its %s=%d", usedBytes, name, limitBytes)}
}
