package sandbox

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
)

func TestCPUTimeIncludesChildrenThatNobodyReaps(t *testing.T) {
	clock, err := openTaskClock()
	sandboxtest.SkipIfUnavailable(t, err)
	clock.file.Close()
	require.NoError(t, checkUnreapedChildTime(t, "signal.signal(signal.SIGCHLD, signal.SIG_IGN)"))
}

func TestCPUTimeIncludesChildrenOfAParentWithNoChildWait(t *testing.T) {
	// In the C library's struct sigaction, the flags follow a handler and a mask of 128 bytes. SA_NOCLDWAIT is 2.
	require.ExpectedFailure(t, "unreaped-children-unmetered", checkUnreapedChildTime(t, `assert libc.sigaction(signal.SIGCHLD, bytes(136) + b"\2" + bytes(15), None) == 0`))
}

// checkUnreapedChildTime compares the metered CPU time with that of the children of a program that begins with setup.
func checkUnreapedChildTime(t *testing.T, setup string) error {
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
print(total)`, 1<<30, 1<<20)
	p.requireSuccess()
	usage, _ := p.GetUsage()
	if childTime := time.Duration(parseInteger(strings.TrimSpace(p.readOutput()))); usage.CPUTime < childTime*9/10 {
		return fmt.Errorf("CPU time = %v, expected at least that of the children, %v", usage.CPUTime, childTime)
	}
	return nil
}
