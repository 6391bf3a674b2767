package sandbox

import (
	"errors"
	"os/exec"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

var connectionFaults = map[string]func(*connection, testProgram) error{
	"agent dies":      func(c *connection, p testProgram) error { return errors.Join(c.socket.Close(), p.control.Close()) },
	"supervisor dies": func(c *connection, _ testProgram) error { return c.supervisor.Kill() },
}

func TestJobDiesWithItsAgentOrItsSupervisor(t *testing.T) {
	for name, end := range connectionFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var own connection
			p := startUntilReady(t, "print('ready'); time.sleep(600)", useConnection(&own))
			commandID := p.findCommandID()
			p.initHandle.Close() // The agent must not be what kills the job.

			require.NoError(t, end(&own, p))

			require.WaitUntil(t, "the command is gone", func() bool { return readThreadState(commandID) == "" })
			if exit := p.Wait(); exit != lostExit {
				t.Errorf("exit = %+v, expected %+v", exit, lostExit)
			}
		})
	}
}

func TestStoppedSupervisorIsContinued(t *testing.T) {
	t.Parallel()
	var own connection
	p := startUntilReady(t, "print('ready'); time.sleep(600)", useConnection(&own))
	t.Cleanup(func() { _ = own.supervisor.Signal(unix.SIGCONT) })
	require.NoError(t, own.supervisor.Signal(unix.SIGSTOP))

	p.SetShare(0)

	p.waitForCommandState("t")
}

func TestSupervisorThatStaysStoppedIsKilledWithItsJobs(t *testing.T) {
	t.Parallel()
	var own connection
	p := startUntilReady(t, "print('ready'); time.sleep(600)", useConnection(&own))
	// No SIGCONT ends the stop of a debugger.
	debugger := exec.CommandContext(t.Context(), pythonPath, "-c", prelude+`
import signal, sys
os.kill(int(sys.argv[1]), signal.SIGSTOP)
for thread in map(int, os.listdir(f"/proc/{sys.argv[1]}/task")): libc.ptrace(0x4206, thread, 0, 0), libc.ptrace(0x4207, thread, 0, 0) # PTRACE_SEIZE, PTRACE_INTERRUPT
while True: os.waitpid(-1, 0x40000000) # __WALL`, strconv.Itoa(own.supervisor.Pid))
	require.NoError(t, debugger.Start())
	go debugger.Wait() //nolint:errcheck // It fails once it has no tracee.

	require.WaitUntil(t, "the job has ended", p.HasFailed)

	if exit := p.Wait(); exit != lostExit {
		t.Errorf("exit = %+v, expected %+v", exit, lostExit)
	}
}

func TestStartReplacesASupervisorThatHasDied(t *testing.T) {
	t.Parallel()
	var own connection
	p := startUntilReady(t, "print('ready'); time.sleep(600)", useConnection(&own))
	if score := readText(getProcDirectory(own.supervisor.Pid) + "/oom_score_adj"); score != readText("/proc/self/oom_score_adj") {
		t.Errorf("oom_score_adj of the supervisor = %q, expected that of the agent", score)
	}
	require.NoError(t, own.supervisor.Kill())
	p.Wait()
	require.WaitUntil(t, "the supervisor is gone", func() bool { return readThreadState(own.supervisor.Pid) == "" })

	startProgram(t, "pass", 1<<30, 1<<20, useConnection(&own)).requireSuccess()
}

func TestExpiredLeaseStopsTheJobUntilItsRenewal(t *testing.T) {
	runWithEachLimiter(t, func(t *testing.T, limiter option) {
		t.Parallel()
		var isStalled atomic.Bool
		resumed := make(chan struct{})
		p := startUntilReady(t, "print('ready')\nwhile True: time.sleep(600)", limiter, useConnection(&connection{}), func(_ *testing.T, config *testConfig) {
			config.GetLeaseExpiry = func() time.Time {
				if isStalled.Load() {
					<-resumed
				}
				return time.Now().Add(2 * leaseRenewalInterval)
			}
		})
		isStalled.Store(true)
		p.waitForCommandState("t")
		close(resumed)
		p.waitForCommandState("S")
	})
}

func TestUsageOfAnIdleJobAgesWithoutReports(t *testing.T) {
	runWithEachLimiter(t, func(t *testing.T, limiter option) {
		t.Parallel()
		p := startUntilReady(t, "print('ready'); time.sleep(600)", limiter)
		p.SetCoreLimit(0.5)
		require.WaitUntil(t, "the usage is newer than the last report", func() bool {
			age := p.getUsage().Age
			p.mutex.Lock()
			defer p.mutex.Unlock()
			return age > p.measurement.Usage.Age
		})
	})
}

func TestOnlyAJobThatHasRunIsChecked(t *testing.T) {
	watcher, hasRun, usedTime := &activityWatcher{watches: map[*activityWatch]bool{}}, wait.NewSignal(), time.Duration(0)
	watcher.watchCounter(func() time.Duration { return usedTime }, hasRun)
	for expectedCount := range 2 {
		usedTime += time.Duration(expectedCount)
		if watcher.notifyActiveJobs(); len(hasRun) != expectedCount {
			t.Errorf("%d notifications after usedTime=%v, expected %d", len(hasRun), usedTime, expectedCount)
		}
	}
}

func TestOlderLeaseDoesNotReplaceANewerOne(t *testing.T) {
	w := newWatchdog()
	w.renewLease(lease{ReadAt: 2, ExpiresAt: 3})
	if w.renewLease(lease{ReadAt: 1, ExpiresAt: noTimeout}); w.isLeaseValid() {
		t.Error("the lease is valid, expected the expiry that was read last")
	}
}

func TestProcess1LeavesTheMemoryOfTheSupervisorAndReapsOrphans(t *testing.T) {
	t.Parallel()
	var own connection
	p := startUntilReady(t, `
orphan = int(subprocess.check_output("/bin/true & echo $!", shell=True))
while os.path.exists(f"/proc/{orphan}"): time.sleep(0.001)
print("ready"); time.sleep(600)`, useConnection(&own))
	if p.HasFailed() || sharesAddressSpace(p.initID, own.supervisor.Pid) {
		t.Errorf("output = %q, expected a running job whose process 1 has memory of its own", p.readOutput())
	}
}
