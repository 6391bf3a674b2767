package sandbox

import (
	"encoding/binary"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// hostWindowTicks is how many busy clock ticks of the host give one measurement of its overhead.
	hostWindowTicks = 200
	// maxOverheadShare bounds the error for a job whose CPUs have less overhead than the others.
	maxOverheadShare = 0.2
)

// taskClock is the kernel's count of the time for which a tree of processes has been on a CPU. It is the only record of
// a child that nobody reaps. It also counts interrupts and the time that a hypervisor takes, so their share of the host's time is deducted.
type taskClock struct {
	file *os.File
	// count is the kernel's last value, and netTime the same without the overhead.
	count, netTime time.Duration
	overheadShare  float64
	// busyTicks and overheadTicks are the host's totals when overheadShare was measured.
	busyTicks, overheadTicks int64
}

// openTaskClock counts a process from its next exec, and its future descendants.
func openTaskClock(processID int) (taskClock, error) {
	attributes := &unix.PerfEventAttr{
		Type: unix.PERF_TYPE_SOFTWARE, Config: unix.PERF_COUNT_SW_TASK_CLOCK,
		// Excluding the kernel makes the call need no privilege, and affects only the samples of this event.
		Bits: unix.PerfBitDisabled | unix.PerfBitInherit | unix.PerfBitEnableOnExec | unix.PerfBitExcludeKernel,
	}
	descriptor, err := unix.PerfEventOpen(attributes, processID, -1, -1, unix.PERF_FLAG_FD_CLOEXEC)
	return taskClock{file: os.NewFile(uintptr(descriptor), "task clock")}, os.NewSyscallError("perf_event_open", err)
}

// readTime returns 0 for a clock that could not be opened.
func (c *taskClock) readTime() time.Duration {
	var encoded [8]byte
	if _, err := c.file.Read(encoded[:]); err != nil {
		return 0
	}
	count := time.Duration(binary.NativeEndian.Uint64(encoded[:]))
	if c.busyTicks == 0 || count/throttlePeriod != c.count/throttlePeriod {
		c.recordHostTimes(readText("/proc/stat"))
	}
	c.netTime += scaleDuration(count-c.count, 1-c.overheadShare)
	c.count = count
	return c.netTime
}

// recordHostTimes takes the content of /proc/stat.
func (c *taskClock) recordHostTimes(stat string) {
	var user, nice, system, idle, ioWait, interrupts, softInterrupts, steal int64
	_, _ = fmt.Sscanf(stat, "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &ioWait, &interrupts, &softInterrupts, &steal) // A failure leaves zeros.
	overheadTicks := interrupts + softInterrupts + steal
	if busyTicks := user + nice + system + overheadTicks; busyTicks >= c.busyTicks+hostWindowTicks {
		c.overheadShare = min(maxOverheadShare, float64(overheadTicks-c.overheadTicks)/float64(busyTicks-c.busyTicks))
		c.busyTicks, c.overheadTicks = busyTicks, overheadTicks
	}
}
