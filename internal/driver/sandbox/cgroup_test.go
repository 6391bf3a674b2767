package sandbox

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/opencontainers/cgroups"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/cgroup"
)

// findCgroupDirectory returns the cgroup of a running command for controller.
func (p testProgram) findCgroupDirectory(controller string) string {
	if p.spec.Cgroup.IsUnified() {
		controller = cgroup.Unified
	}
	path := require.Value(cgroups.ParseCgroupFile(getProcDirectory(p.findCommandID()) + "/cgroup"))[controller]
	directory := filepath.Join(p.spec.Cgroup[controller], filepath.Base(filepath.Dir(path)), filepath.Base(path))
	if !cgroups.PathExists(directory) {
		p.t.Fatalf("the command is in cgroup %s, expected one two levels below %s", path, p.spec.Cgroup[controller])
	}
	return directory
}

func (p testProgram) waitForQuota(microseconds int) {
	directory := p.findCgroupDirectory("cpu")
	require.WaitUntil(p.t, fmt.Sprint("the quota is ", microseconds), func() bool {
		return strings.Fields(readText(directory+"/cpu.max") + readText(directory+"/cpu.cfs_quota_us"))[0] == fmt.Sprint(microseconds)
	})
}

func TestChangeOfPowerWakesNoBlockedThread(t *testing.T) {
	t.Parallel()
	p := startUntilReady(t, `print("ready"); libc.epoll_wait(libc.epoll_create1(0), ctypes.create_string_buffer(16), 1, -1)`, useCgroup)
	commandID := p.findCommandID()
	require.WaitUntil(t, "the command blocks", func() bool { return strings.Contains(readText(getProcDirectory(commandID)+"/wchan"), "poll") })
	initialCount, _ := readSwitchCount(commandID)

	p.SetCoreLimit(0.2)
	for range 2 {
		p.SetShare(0)
		p.waitForQuota(1000)
		p.SetShare(0.5)
		p.waitForQuota(19_000)
	}

	if switchCount, isSleeping := readSwitchCount(commandID); switchCount != initialCount || !isSleeping {
		t.Errorf("switchCount = %d, isSleeping = %t, expected the sleep with switchCount=%d", switchCount, isSleeping, initialCount)
	}
}

func TestSuspendedJobCanBePausedHaltedAndKilled(t *testing.T) {
	t.Parallel()
	p := startUntilReady(t, "os.fork(); os.fork(); print('ready')\nwhile True: pass", useCgroup)
	directory := p.findCgroupDirectory("cpu")
	for _, stop := range []func(){p.pause, p.Halt} {
		p.SetShare(0)
		p.waitForQuota(1000)
		stop()
		p.waitForCommandState("t")
		p.Resume()
		p.SetShare(1)
		p.waitForCommandState("R")
	}
	p.SetShare(0)
	p.waitForQuota(1000)
	p.Kill()
	require.WaitUntil(t, "the cgroup is removed", func() bool { return !cgroups.PathExists(directory) })
}

func TestFrequentChangesOfTheQuotaGainNoCPUTime(t *testing.T) {
	t.Parallel()
	const coreLimit, toleratedTime = 0.2, 300 * time.Millisecond
	p := createProgram(t, "while True: pass", 1<<30, 1<<20, useCgroup)
	for index := 0; p.getUsage().CPUTime < 600*time.Millisecond && !p.HasFailed(); index++ {
		p.SetCoreLimit(coreLimit - float64(index%2)/100)
		p.SetShare(1)
		time.Sleep(5 * time.Millisecond)
	}
	if usage := p.getUsage(); usage.CPUTime > scaleDuration(usage.Age, coreLimit)+toleratedTime || p.HasFailed() {
		t.Errorf("usage = %+v, output = %q, expected at most %g cores", usage, p.readOutput(), coreLimit)
	}
}

func TestJobFailsIfTheKernelKillsOnlyItsChild(t *testing.T) {
	t.Parallel()
	p := startProgram(t, "if os.fork() == 0: memory = b'x' * (64 * MIB)\nelse: os.wait()", 32<<20, 1<<20, useCgroup)
	if exit := p.Wait(); !strings.Contains(exit.Failure, "memory_bytes=33554432") || exit.IsHostFault {
		t.Errorf("exit = %+v, expected a failure that names memory_bytes", exit)
	}
}

func TestPageCacheDoesNotExceedTheMemoryLimit(t *testing.T) {
	t.Parallel()
	p := startProgram(t, "with open('file', 'wb') as file:\n    for _ in range(128): file.write(bytes(MIB))", 32<<20, 1<<30, useCgroup)
	p.requireSuccess()
	if usage := p.getUsage(); usage.PeakMemoryBytes > 24<<20 {
		t.Errorf("usage = %+v, expected a peak without the page cache", usage)
	}
}

func TestCgroupsAreRemovedWhenTheAgentOrTheSupervisorDies(t *testing.T) {
	for name, end := range connectionFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var own connection
			p := startUntilReady(t, "print('ready')\nwhile True: pass", useCgroup, useConnection(&own))
			parents := []string{filepath.Dir(p.findCgroupDirectory("cpu")), filepath.Dir(p.findCgroupDirectory("memory"))}
			p.SetShare(0)
			p.waitForQuota(1000)
			cgroup.RemoveAbandoned(p.spec.Cgroup)
			p.waitForQuota(1000)

			require.NoError(t, end(&own, p))

			p.Wait()
			require.WaitUntil(t, "the cgroups are removed", func() bool { return !cgroups.PathExists(parents[0]) && !cgroups.PathExists(parents[1]) })
		})
	}
}
