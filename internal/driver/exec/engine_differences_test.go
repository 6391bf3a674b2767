package exec

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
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
