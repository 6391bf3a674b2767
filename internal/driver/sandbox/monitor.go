package sandbox

import (
	"context"
	"fmt"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/cpulimit"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

const (
	memoryCheckInterval = 50 * time.Millisecond
	// cgroupCheckInterval applies where the kernel enforces the memory limit.
	cgroupCheckInterval  = time.Second
	storageCheckInterval = 200 * time.Millisecond
	// A check of very many processes or files is repeated less often, so that it
	// takes at most one part in its cost ratio of a core.
	memoryCheckCostRatio  = 3
	storageCheckCostRatio = 20
	// routineStorageCheckCostRatio applies to all jobs together, for checks that nothing suggests will fail.
	routineStorageCheckCostRatio = 50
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

// startMonitors checks the job's limits whenever it has run, until its end.
func (j *job) startMonitors() {
	watcher, readCounter, memoryInterval := j.supervisor.polledWatcher, j.tree.readActivityCounter, memoryCheckInterval
	if j.group != nil {
		watcher, readCounter = j.supervisor.cgroupWatcher, j.group.ReadCPUTime
		if j.engine == nil {
			memoryInterval = cgroupCheckInterval
		}
	}
	memorySignal, storageSignal, diskSignal := wait.NewSignal(), wait.NewSignal(), wait.NewSignal()
	context.AfterFunc(j.ctx, watcher.watchCounter(readCounter, j.hasRun, memorySignal, storageSignal, diskSignal))
	go j.monitorLimit(memorySignal, j.checkMemory, func(cost time.Duration) {
		time.Sleep(memoryCheckCostRatio * cost)
		sleepUntilTick(memoryInterval)
	})
	go j.monitorLimit(storageSignal, j.checkStorage, func(cost time.Duration) {
		j.storageCheckCost.Store(int64(cost))
		mayHaveExceeded := func(freeBytes int64) bool { return j.storage.mayHaveExceeded(j.setup.StorageBytes, freeBytes) }
		waitForStorageCheck(cost, j.supervisor.countJobs(), j.storage.measureFreeSpace, mayHaveExceeded)
	})
	go j.monitorLimit(diskSignal, j.checkFullDisk, func(cost time.Duration) {
		// The end of a shortage must be seen even for an idle job, whose next write would otherwise count.
		if j.fullDisk.isDiskFull() {
			time.Sleep(storageCheckCostRatio * cost)
			sleepUntilTick(storageCheckInterval)
			diskSignal.Notify()
		}
	})
}

// monitorLimit runs check after each notification of hasRun. waitForNextCheck gets the CPU time that the last one took.
func (j *job) monitorLimit(hasRun wait.Signal, check func() *Exit, waitForNextCheck func(cost time.Duration)) {
	for {
		select {
		case <-hasRun:
		case <-j.ctx.Done():
			return
		}
		previousPeakBytes, previousStateBytes := j.memory.peakBytes.Load(), j.storage.usedBytes.Load()
		var violation *Exit
		cost := cpulimit.MeasureWork(func() { violation = check() })
		if j.memory.peakBytes.Load() != previousPeakBytes || j.storage.usedBytes.Load() != previousStateBytes {
			j.hasRun.Notify() // The job may be idle by now, and then would not be reported again.
		}
		if violation != nil {
			j.requestRecheck(recheck{check, make(chan struct{})})
		}
		waitForNextCheck(cost)
	}
}

// requestRecheck returns once request has passed, or the job has ended.
func (j *job) requestRecheck(request recheck) {
	select {
	case j.rechecks <- request:
	case <-j.ctx.Done():
	}
	select {
	case <-request.passed:
	case <-j.ctx.Done():
	}
}

// waitForStorageCheck follows a check that took cost. It returns early if the job may have exceeded its limit, or once an eighth
// of the free space is gone: a job with very many files must not fill the disk of its neighbors between two checks.
func waitForStorageCheck(cost time.Duration, jobCount int, measureFreeBytes func() int64, mayHaveExceeded func(freeBytes int64) bool) {
	startedAt, initialFreeBytes := time.Now(), measureFreeBytes()
	for {
		sleepUntilTick(storageCheckInterval)
		elapsed, freeBytes := time.Since(startedAt), measureFreeBytes()
		if elapsed >= routineStorageCheckCostRatio*time.Duration(jobCount)*cost || freeBytes < initialFreeBytes-initialFreeBytes/8 ||
			elapsed >= storageCheckCostRatio*cost && mayHaveExceeded(freeBytes) {
			return
		}
	}
}

func (j *job) checkMemory() *Exit {
	if exit := j.findMemoryKill(); exit != nil {
		return exit
	}
	var usedBytes int64
	switch {
	case j.engine != nil:
		var totalBytes int64
		totalBytes, usedBytes = j.engine.measureMemory()
		j.memory.recordPeak(totalBytes)
	case j.group != nil:
		usedBytes = j.memory.measureCgroup(j.group).HeldBytes
	default:
		usedBytes = j.memory.measureBytes()
	}
	return j.compareMemory(usedBytes)
}

func (j *job) compareMemory(usedBytes int64) *Exit {
	exit := compareUsage("memory_bytes", usedBytes, j.setup.MemoryBytes)
	if exit != nil {
		exit.IsOutOfMemory = true
	}
	return exit
}

func (j *job) checkStorage() *Exit {
	if j.engine != nil {
		var sum storageSum
		sum.addTree(getRootPath(j.tree.initID)+mailboxDirectory, nil)
		if exit := compareUsage("limit on outputs in transit", sum.getTotal(), j.setup.Engine.MaxBodyBytes+mailboxMarginBytes); exit != nil {
			return exit
		}
	}
	return compareUsage("state_bytes", j.storage.measureBytes(j.setup.ExemptsOverhead), j.setup.StorageBytes)
}

func compareUsage(name string, usedBytes, limitBytes int64) *Exit {
	if usedBytes <= limitBytes {
		return nil
	}
	return &Exit{Code: killedCode, Failure: fmt.Sprintf("the job used %d bytes, more than its %s=%d", usedBytes, name, limitBytes)}
}
