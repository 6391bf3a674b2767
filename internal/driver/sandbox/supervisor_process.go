package sandbox

import (
	"os"
	"os/exec"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/cpulimit"
)

// maxStallCount is how many lease renewals in a row a supervisor may miss. It leaves time for its jobs to end within 5 s of a cut.
const maxStallCount = 6

// supervisorProcess is the caller's view of its supervisor.
type supervisorProcess struct {
	*os.Process
	// unchargedTime is the last event.SupervisorTime.
	unchargedTime atomic.Int64
	// The connection's mutex guards the rest. checkedTime is the supervisor's CPU time at the last checkProgress.
	checkedTime time.Duration
	stallCount  int
}

// monitorSupervisor counts the CPU time of command, which has started, as that of this process.
func monitorSupervisor(command *exec.Cmd) *supervisorProcess {
	p := &supervisorProcess{Process: command.Process}
	removeClock := cpulimit.Process.AddClock(func() time.Duration { return time.Duration(p.unchargedTime.Load()) })
	go func() {
		defer removeClock()
		_ = command.Wait() // Each sandbox reports its own end.
	}()
	return p
}

// checkProgress precedes each renewal of the leases, which wakes a working supervisor. Only the supervisor applies
// limits, so one that is stopped is continued, or else killed with its jobs. One that only waits for a CPU is left alone.
func (p *supervisorProcess) checkProgress() {
	usedTime, err := readProcessClock(p.Pid)
	if err != nil || usedTime != p.checkedTime || hasRunningThread(p.Pid) {
		p.checkedTime, p.stallCount = usedTime, 0
		return
	}
	signal := unix.SIGCONT
	if p.stallCount++; p.stallCount >= maxStallCount {
		signal = unix.SIGKILL
	}
	_ = p.Signal(signal) // fails only if it has exited
}
