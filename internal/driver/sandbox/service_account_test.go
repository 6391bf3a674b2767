package sandbox

import (
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestJobAndItsInterceptedCallsShareTheCoreLimit(t *testing.T) {
	// checkCoreCount is for the checks of the job's limits, which the agent pays for.
	const coreLimit, checkCoreCount, toleratedTime = 0.2, 0.1, 250 * time.Millisecond
	runWithEachLimiter(t, func(t *testing.T, limiter option) {
		t.Parallel()
		var own connection
		p := createProgram(t, "descriptor = os.open('/usr', os.O_RDONLY)\nwhile True: libc.flock(descriptor, 2)", 1<<30, 1<<20, limiter, useConnection(&own))
		startedAt, initialTime := time.Now(), require.Value(readProcessClock(own.supervisor.Pid))
		p.SetCoreLimit(coreLimit)
		p.SetShare(1)
		require.WaitUntil(t, "the command has started", func() bool { return len(listChildren(p.initID)) > 0 })

		var usedTime time.Duration
		require.WaitUntil(t, "the job and its supervisor have used 0.8 s", func() bool {
			usedTime = require.Value(readProcessClock(own.supervisor.Pid)) - initialTime + require.Value(readProcessClock(p.findCommandID()))
			return usedTime > 800*time.Millisecond
		})

		if elapsed := time.Since(startedAt); usedTime > scaleDuration(elapsed, coreLimit+checkCoreCount)+toleratedTime {
			t.Errorf("the job and its calls used %v in %v, expected at most %g cores", usedTime, elapsed, coreLimit)
		}
		if unchargedTime := time.Duration(own.supervisor.unchargedTime.Load()); unchargedTime == 0 {
			t.Error("unchargedTime = 0, expected the supervisor's own CPU time")
		}
	})
}

func TestJobRepaysItsServiceTime(t *testing.T) {
	t.Parallel()
	p := startUntilReady(t, "print('ready')\nwhile True: pass", useCgroup)
	p.SetCoreLimit(0.2)
	p.waitForQuota(19_000)

	p.spec.ServiceAccount.usedTime.Add(int64(time.Hour))
	p.spec.ServiceAccount.hasGrown.Notify()

	p.waitForQuota(1000)
}
