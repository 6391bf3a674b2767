package sandbox

import (
	"cmp"
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// maxPauseStorageCheckCost bounds the CPU time of a measurement of the state that every pause repeats. A job with more files is measured
// only if the disk's counters suggest an excess. They can miss one, but that makes no write fail, and the next periodic check finds it.
const maxPauseStorageCheckCost = 20 * time.Millisecond

// hostMemoryExit is that of a job of which the kernel has killed a process, because the host or an ancestor cgroup lacked memory.
var hostMemoryExit = Exit{Code: killedCode, Failure: "the host ran out of memory, and its kernel killed the job", IsHostFault: true}

// findDamage returns the exit of a job that has broken a limit, lost a process to the kernel or met a full disk, or nil. The
// supervisor calls it before it reports a pause or an exit, and one of the two precedes every capture.
// commandExit is nil for a job that is stopped.
func (j *job) findDamage(commandExit *Exit) *Exit {
	if j.commandPID == 0 {
		return nil
	}
	if commandExit != nil {
		exit := cmp.Or(j.findMemoryKill(), j.checkPolledExit(), j.checkStorage())
		// A failure commits nothing and keeps its own status, unless it answers the stop signal. On a full disk the
		// engine records no exit, so its end during a pause looks like a fault.
		isEngineEnd := commandExit.IsEngineFault && !commandExit.IsLaunchFault
		if exit == nil && (*commandExit == Exit{} || j.directive.Signal != 0 || isEngineEnd) {
			return j.fullDisk.checkWrites()
		}
		return cmp.Or(exit, j.findRefusedMemory(commandExit))
	}
	exit := j.checkMemory()
	isCheap := time.Duration(j.storageCheckCost.Load()) <= maxPauseStorageCheckCost
	if exit == nil && (isCheap || j.storage.mayHaveExceeded(j.setup.StorageBytes, j.storage.measureFreeSpace())) {
		exit = j.checkStorage()
	}
	if exit == nil {
		return j.checkFullDisk()
	}
	return exit
}

// checkFullDisk blames the job, and not the host, if the job is over its own limit.
func (j *job) checkFullDisk() *Exit {
	if exit := j.fullDisk.checkWrites(); exit != nil {
		return cmp.Or(j.checkStorage(), exit)
	}
	return nil
}

// findMemoryKill returns the exit of a job of which the kernel has killed a process, or nil. Only cgroup version 2 kills the others too.
func (j *job) findMemoryKill() *Exit {
	switch {
	case j.group == nil:
		return j.hostKills.checkKills(j.tree)
	case j.group.CountMemoryKills() == 0:
		return nil
	case j.group.HasReachedMemoryLimit():
		return &Exit{Code: killedCode, Failure: fmt.Sprintf("the kernel killed the job for exceeding its memory_bytes=%d", j.setup.MemoryBytes), IsOutOfMemory: true}
	}
	return new(hostMemoryExit)
}

// findRefusedMemory returns the exit of a job that has failed with exit after the refusal of an allocation above its memory, or nil.
func (j *job) findRefusedMemory(exit *Exit) *Exit {
	if j.interceptor == nil || j.interceptor.refusedMemoryBytes.Load() == 0 {
		return nil
	}
	return &Exit{Code: exit.Code, IsOutOfMemory: true, Failure: fmt.Sprintf("the job failed after it was refused %d bytes, more than its memory_bytes=%d",
		j.interceptor.refusedMemoryBytes.Load(), j.setup.MemoryBytes)}
}

// checkPolledExit checks the memory of a job without a cgroup whose command has ended.
func (j *job) checkPolledExit() *Exit {
	if j.group != nil || j.engine != nil {
		return nil
	}
	var usedBytes int64
	j.memory.runInside(func() { usedBytes = measureKernelObjects() })
	return j.compareMemory(usedBytes)
}

// maxScratchExcess is more than a job writes between two checks of its memory.
const maxScratchExcess = 4 << 30

// computeScratchCapacity returns the size of the file system of /tmp and /dev/shm. A job is killed for its memory before it
// fills that, since it might ignore a failed write. Unless the kernel enforces the limit, a job can pass it between two checks.
func computeScratchCapacity(spec Spec) int64 {
	if spec.Cgroup != nil && spec.Engine == nil {
		return spec.computeKernelMemoryLimit(false)
	}
	return spec.MemoryBytes + min(maxScratchExcess, readHostMemoryBytes())
}

func readHostMemoryBytes() int64 {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info) // fails only for an invalid address
	return int64(info.Totalram) * int64(info.Unit)
}
