package exec

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/cpulimit"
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
			require.NoError(t, j.checkLastLine("1000000"))
		})
	}
}

func TestEngineLocksAFileThroughEachOfItsLinks(t *testing.T) {
	t.Parallel()
	const script = `touch first; ln first second; flock first flock --nonblock second echo granted || echo refused`
	require.NoError(t, startScript(t, script).checkLastLine("refused"))
	require.NoError(t, startProcessScript(t, script).checkLastLine("refused"))
}

func TestEngineHasTheFileOperationsOfLinux(t *testing.T) {
	t.Parallel()
	for _, script := range []string{
		`truncate -s 1M file; [ $(stat -c %b file) = 0 ]`,
		`truncate -s 200M file; echo x >> file; cp file copy; cmp file copy; [ $(stat -c %b copy) -lt 1000 ]`,
		`seq 10000 > file; fallocate --punch-hole --length 8192 file; cmp -n 8192 file /dev/zero; [ $(tail -1 file) = 10000 ]`,
		`python3 -c 'import os; f = os.open("/tmp", os.O_TMPFILE | os.O_RDWR); os.write(f, b"x"); os.link(f"/proc/self/fd/{f}", "/tmp/file", src_dir_fd=f)'; [ $(cat /tmp/file) = x ]`,
		`mkdir -p a/child b; touch b/file; python3 -c 'import ctypes; ctypes.CDLL(None).renameat2(-100, b"a", -100, b"b/file", 2)'; [ -f a -a -d b/file/child ]`,
		`python3 -c '
import socket, threading
server, *clients = [socket.socket(socket.AF_UNIX) for _ in range(5)]
server.bind("/tmp/server"); server.listen(1)
threading.Timer(0.5, lambda: [server.accept() for _ in range(2)]).start()
for client in clients: client.connect("/tmp/server")'`,
	} {
		script += " && echo supported || :"
		require.NoError(t, startScript(t, script).checkLastLine("supported"))
		require.NoError(t, startProcessScript(t, script).checkLastLine("supported"))
	}
}

func TestEngineCreatesAnUnnamedFileInTheStateDirectory(t *testing.T) {
	t.Parallel()
	const script = `python3 -c 'import os; os.open(".", os.O_TMPFILE | os.O_RDWR)' && echo supported || :`
	require.NoError(t, startScript(t, script).checkLastLine("supported"))
	require.ExpectedFailure(t, "process-mode-lacks-calls", startProcessScript(t, script).checkLastLine("supported"))
}

func TestRestoredLockCoversEachLink(t *testing.T) {
	t.Parallel()
	first := startProcessScript(t, `exec 3> first; ln first second; flock 3`+awaitFileScript+`flock --nonblock second echo granted || echo refused`)
	first.waitForOutput("waiting")
	require.NoError(t, first.moveAndRelease().checkLastLine("refused"))
}

// moveAndRelease restores an image of j as a job for which the file of awaitFileScript exists.
func (j *testJob) moveAndRelease() *testJob {
	j.t.Helper()
	next := j.saveAndStop()
	next.createFile("go")
	next.startWithEngine()
	return next
}

func TestRestoredJobSeesItsFilesUnchanged(t *testing.T) {
	t.Parallel()
	const status = `"$(stat -c '%i %z' file a/b a/b/link /etc/passwd)"`
	first := startProcessScript(t, `touch file; mkdir -p a/b; ln file a/b/link; before=`+status+awaitFileScript+
		`touch new; [ "$before" = `+status+` ]; chmod 600 file; [ "$before" != `+status+` ]; echo unchanged`)
	first.waitForOutput("waiting")
	require.NoError(t, first.moveAndRelease().checkLastLine("unchanged"))
}

// It is not parallel, since it limits the CPU time of this process.
func TestSaveStaysWithinTheAgentsCPULimit(t *testing.T) {
	if testing.Short() {
		t.Skip("the saves take several seconds")
	}
	const coreLimit, burstTime = 0.2, 150 * time.Millisecond
	j := startProcessScript(t, "head -c 30M /dev/urandom > /tmp/data"+awaitFileScript)
	j.waitForOutput("waiting")
	cpulimit.Process.SetRate(func() float64 { return coreLimit })
	defer cpulimit.Process.SetRate(func() float64 { return float64(runtime.NumCPU()) })
	startedAt, initialTime := time.Now(), cpulimit.Process.MeasureUsedTime()

	var usedTime time.Duration
	for usedTime < 4*burstTime {
		j.pause()
		j.Resume()
		usedTime = cpulimit.Process.MeasureUsedTime() - initialTime
	}

	if coreCount := float64(usedTime-burstTime) / float64(time.Since(startedAt)); coreCount > coreLimit {
		t.Errorf("the saves used %.3f cores, expected at most %v", coreCount, coreLimit)
	}
}
