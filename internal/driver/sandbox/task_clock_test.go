package sandbox

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
)

const ignoreChildren = "signal.signal(signal.SIGCHLD, signal.SIG_IGN)"

func TestCPUTimeIncludesChildrenThatNobodyReaps(t *testing.T) {
	clock, err := openTaskClock(0)
	sandboxtest.SkipIfUnavailable(t, err)
	clock.file.Close()
	require.NoError(t, checkUnreapedChildTime(t, ignoreChildren))
	// In the C library's struct sigaction, the flags follow a handler and a mask of 128 bytes. SA_NOCLDWAIT is 2.
	require.NoError(t, checkUnreapedChildTime(t, `assert libc.sigaction(signal.SIGCHLD, bytes(136) + b"\2" + bytes(15), None) == 0`))
}

func TestCgroupMetersChildrenThatNobodyReaps(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkUnreapedChildTime(t, ignoreChildren, useCgroup))
}

func TestCPUTimeIncludesUnreapedChildrenWithoutATaskClock(t *testing.T) {
	// The filter cannot be removed, so the test runs in a process of its own.
	const childVariable = "TEST_FORBIDS_TASK_CLOCK"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	instructions := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: numberOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_PERF_EVENT_OPEN, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EACCES)},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
	runtime.LockOSThread()
	require.NoError(t, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	program := &unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_TSYNC, uintptr(unsafe.Pointer(program))); errno != 0 {
		t.Fatal(errno)
	}
	require.ExpectedFailure(t, "unreaped-children-unmetered", checkUnreapedChildTime(t, ignoreChildren))
}

func TestTaskClockDeductsTheRecentOverheadOfTheHost(t *testing.T) {
	var clock taskClock
	for _, step := range []struct {
		stat     string
		expected float64
	}{{"cpu  700 100 100 5000 50 10 10 80 0 0", 0.1}, {"cpu  700 100 100 9000 50 10 10 81 0 0", 0.1}, {"cpu  1000 100 100 9000 50 10 10 180 0 0", maxOverheadShare}} {
		if clock.recordHostTimes(step.stat); clock.overheadShare != step.expected {
			t.Errorf("overheadShare = %v after %q, expected %v", clock.overheadShare, step.stat, step.expected)
		}
	}
}

// checkUnreapedChildTime compares the metered CPU time with that of the children of a program that begins with setup.
func checkUnreapedChildTime(t *testing.T, setup string, options ...option) error {
	p := startProgram(t, `
import signal
`+setup+`
reader, writer = os.pipe()
total, started_at = 0, time.monotonic()
while total < 1e9 or time.monotonic() < started_at + 3:
    if os.fork() == 0:
        while time.process_time() < 0.005: pass
        os.write(writer, b"%20d" % time.process_time_ns())
        os._exit(0)
    total += int(os.read(reader, 20))
print(total)`, 1<<30, 1<<20, options...)
	p.requireSuccess()
	usage, _ := p.GetUsage()
	if childTime := time.Duration(parseInteger(strings.TrimSpace(p.readOutput()))); usage.CPUTime < childTime*9/10 {
		return fmt.Errorf("CPU time = %v, expected at least that of the children, %v", usage.CPUTime, childTime)
	}
	return nil
}
