package exec

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/driver/joblog"
)

// checkLastLine waits for the job's success, and compares the last line of its stdout.
func (j *testJob) checkLastLine(expected string) error {
	j.t.Helper()
	j.requireSuccess()
	if stdout := j.readLog(joblog.Stdout); !strings.HasSuffix("\n"+stdout, "\n"+expected+"\n") {
		return fmt.Errorf("stdout = %q, stderr = %q, expected the last line %q", stdout, j.readLog(joblog.Stderr), expected)
	}
	return nil
}

func TestSaveDoesNotInterruptABlockedCall(t *testing.T) {
	t.Parallel()
	// The background process creates "ready" just before its call.
	const awaitBlockedCall = ` & until [ -e ready ] && grep -q '^State:.S' /proc/$!/status; do sleep 0.01; done` + awaitFileScript
	for name, script := range map[string]string{
		"write": `exec 3<> rows; python3 -c 'import os; os.mkdir("ready"); print(os.write(3, bytes(1000000)))'` + awaitBlockedCall + `id=$!; cat rows > /dev/null & wait $id`,
		"open":  `python3 -c 'import ctypes; c = ctypes.CDLL(None); c.mkdir(b"ready", 0o700); print(c.open(b"rows", 0) > 0 and 1000000)'` + awaitBlockedCall + `exec 3<> rows; wait`,
	} {
		t.Run(name, func(t *testing.T) {
			j := startProcessScript(t, "mkfifo rows; "+script)
			j.waitForOutput("waiting")
			j.pause()
			j.createFile("go")
			j.Resume()
			require.ExpectedFailure(t, "process-mode-interrupts-calls", j.checkLastLine("1000000"))
		})
	}
}

func TestEngineLocksAFileThroughEachOfItsLinks(t *testing.T) {
	t.Parallel()
	const script = `touch first; ln first second; flock first flock --nonblock second echo granted || echo refused`
	require.NoError(t, startScript(t, script).checkLastLine("refused"))
	require.ExpectedFailure(t, "process-mode-locks-by-name", startProcessScript(t, script).checkLastLine("refused"))
}

func TestEngineHasTheFileOperationsOfLinux(t *testing.T) {
	t.Parallel()
	for _, script := range []string{
		`truncate -s 1M file; [ $(stat -c %b file) = 0 ]`,
		`python3 -c 'import os; os.open(".", os.O_TMPFILE | os.O_RDWR)'`,
	} {
		script += " && echo supported || :"
		require.NoError(t, startScript(t, script).checkLastLine("supported"))
		require.ExpectedFailure(t, "process-mode-lacks-calls", startProcessScript(t, script).checkLastLine("supported"))
	}
}

func TestRestoredJobSeesItsFilesUnchanged(t *testing.T) {
	t.Parallel()
	first := startProcessScript(t, `touch file; before=$(stat -c '%i %z' file)`+awaitFileScript+`[ "$before" != "$(stat -c '%i %z' file)" ] || echo unchanged`)
	first.waitForOutput("waiting")
	second := first.saveAndStop()
	second.createFile("go")
	second.startWithEngine()
	require.ExpectedFailure(t, "process-mode-changes-inodes", second.checkLastLine("unchanged"))
}

// It is not parallel, since it measures the CPU time of this process.
func TestSaveStaysWithinThePowerOfItsJob(t *testing.T) {
	const coreLimit = 0.0001
	j := startProcessScript(t, "head -c 30M /dev/urandom > /tmp/data"+awaitFileScript)
	j.waitForOutput("waiting")
	j.Instance.(driver.Metered).SetCoreLimit(coreLimit)
	readCPUTime := func() time.Duration {
		var used unix.Timespec
		require.NoError(t, unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used))
		return time.Duration(used.Nano())
	}
	startedAt, initialTime := time.Now(), readCPUTime()

	j.pause()

	var violation error
	if coreCount := float64(readCPUTime()-initialTime) / float64(time.Since(startedAt)); coreCount > coreLimit {
		violation = fmt.Errorf("the save used %.3f cores, expected at most %v", coreCount, coreLimit)
	}
	require.ExpectedFailure(t, "saves-exceed-power", violation)
}
