package exec

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver"
)

func readOwnCPUTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // fails only for an unknown clock
	return time.Duration(used.Nano())
}

// It is not parallel, since it measures the CPU time of this process.
func TestWorkOnLogsAndOutputsIsChargedToTheJob(t *testing.T) {
	for name, consumer := range map[string]string{"logs": "", "outputs": "| umbra stage part"} {
		t.Run(name, func(t *testing.T) {
			j := startScript(t, "head -c 300M /dev/zero "+consumer+"; sleep 0.1; cut -d ' ' -f 14-17 /proc/$$/stat > ticks")
			initialTime := readOwnCPUTime()

			j.requireSuccess()

			agentTime := readOwnCPUTime() - initialTime
			var ticks [4]time.Duration
			require.Value(fmt.Sscan(j.readState("ticks"), &ticks[0], &ticks[1], &ticks[2], &ticks[3]))
			jobTime := (ticks[0] + ticks[1] + ticks[2] + ticks[3]) * 10 * time.Millisecond
			if usage, _ := j.Instance.(driver.Metered).GetUsage(); usage.CPUTime < jobTime+agentTime/4 {
				t.Errorf("CPUTime = %v, expected the job's own %v and much of the agent's %v", usage.CPUTime, jobTime, agentTime)
			}
		})
	}
}
