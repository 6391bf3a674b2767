package sandbox

import (
	"encoding/binary"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// taskClock is the kernel's count of the time for which a tree of processes has been on a CPU. It is the only record of
// a child that nobody reaps. It also counts interrupts and the time that a hypervisor takes, so it serves only for such a job.
type taskClock struct{ file *os.File }

// openTaskClock counts the future children of the calling thread, from their first exec.
func openTaskClock() (taskClock, error) {
	attributes := &unix.PerfEventAttr{
		Type: unix.PERF_TYPE_SOFTWARE, Config: unix.PERF_COUNT_SW_TASK_CLOCK,
		// Excluding the kernel makes the call need no privilege, and affects only the samples of this event.
		Bits: unix.PerfBitDisabled | unix.PerfBitInherit | unix.PerfBitEnableOnExec | unix.PerfBitExcludeKernel,
	}
	descriptor, err := unix.PerfEventOpen(attributes, 0, -1, -1, unix.PERF_FLAG_FD_CLOEXEC)
	return taskClock{os.NewFile(uintptr(descriptor), "task clock")}, os.NewSyscallError("perf_event_open", err)
}

// readTime returns 0 for a clock that could not be opened.
func (c taskClock) readTime() time.Duration {
	var count [8]byte
	_, _ = c.file.Read(count[:])
	return time.Duration(binary.NativeEndian.Uint64(count[:]))
}
