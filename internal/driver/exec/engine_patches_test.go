package exec

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/driver/gvisor"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// buildWriteScript returns commands that create a copy of a file of testdata.
func buildWriteScript(name string) string {
	return "cat > " + name + " <<'END'\n" + string(require.Value(os.ReadFile("testdata/"+name))) + "END\n"
}

func TestEngineKeepsTheFloatingPointRegistersOfAnInterruptedThread(t *testing.T) {
	t.Parallel()
	j := startProcessScript(t, buildWriteScript("floating_point.c")+"gcc -O2 -pthread floating_point.c; ./a.out")
	require.NoError(t, j.checkLastLine("equal"))
}

func TestBlockedCallsContinueAfterAMove(t *testing.T) {
	t.Parallel()
	first := startProcessScript(t, buildWriteScript("blocked_calls.py")+"python3 blocked_calls.py")
	first.waitForOutput("waiting")
	first.pause()
	first.Resume()
	require.NoError(t, first.moveAndRelease().checkLastLine("wrong: []"))
}

func TestTimeoutExpiresInAThrottledEngine(t *testing.T) {
	t.Parallel()
	j := startProcessScript(t, `python3 -uc '
import ctypes, os, time
c = ctypes.CDLL(None)
if os.fork() == 0:
    while True: pass
print("waiting")
start = time.monotonic()
print(c.epoll_wait(c.epoll_create1(0), bytes(16), 1, 3000), time.monotonic() - start > 2.9)
os._exit(0)'`)
	j.waitForOutput("waiting")
	j.Instance.(driver.Metered).SetCoreLimit(0.5)
	require.NoError(t, j.checkLastLine("0 True"))
}

// A restore advances the monotonic clock by the time since the save. With an earlier
// time in the image, the job therefore sees a wall clock that was set back by as much.
func TestSleepInTheEngineIgnoresAStepOfTheWallClock(t *testing.T) {
	t.Parallel()
	first := startProcessScript(t, `sleep 3600 & until grep -q '^[0-9]* (sleep) S' /proc/$!/stat; do sleep 0.01; done; echo waiting; wait; echo awake`)
	first.waitForOutput("waiting")
	second := first.saveAndStop()
	second.backdateImage()
	second.startWithEngine()
	second.waitForOutput("awake")
}

// backdateImage moves the wall-clock times in the image of an unstarted job two hours back.
func (j *testJob) backdateImage() {
	path := filepath.Join(j.StateDirectory, driver.ImageDirectoryName, gvisor.KernelFileName)
	kernel := require.Value(os.ReadFile(path))
	const stride, varintBytes = 5, 9 // Four bytes of framing precede each byte of a varint.
	for offset := range len(kernel) - stride*varintBytes {
		var varint [varintBytes]byte
		for index := range varint {
			varint[index] = kernel[offset+stride*index]
		}
		if nanoseconds, _ := binary.Varint(varint[:]); time.Since(time.Unix(0, nanoseconds)).Abs() < 10*time.Minute {
			for index, value := range binary.AppendVarint(nil, nanoseconds-int64(2*time.Hour)) {
				kernel[offset+stride*index] = value
			}
		}
	}
	require.NoError(j.t, os.WriteFile(path, kernel, 0o644))
}

// locateUnpatchedEngine returns the second target of deploy/install-runsc.
func locateUnpatchedEngine(t *testing.T) string {
	path := os.Getenv("UMBRA_UNPATCHED_RUNSC")
	if path == "" {
		sandboxtest.SkipIfUnavailable(t, errors.New("UMBRA_UNPATCHED_RUNSC is not set"))
	}
	return path
}

func TestUnpatchedEngineIsRefused(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Symlink(locateUnpatchedEngine(t), filepath.Join(directory, "runsc")))
	t.Setenv("PATH", directory)
	if _, err := gvisor.Find(); err == nil || !strings.Contains(err.Error(), "deploy/install-runsc") {
		t.Errorf("err = %v, expected one that names deploy/install-runsc", err)
	}
}

func TestImageOfTheUnpatchedEngineRestores(t *testing.T) {
	t.Parallel()
	patched, err := getEngineDriver()
	sandboxtest.SkipIfUnavailable(t, err)
	unpatched, e := &Driver{}, *patched.engine.Load()
	e.path = locateUnpatchedEngine(t)
	unpatched.engine.Store(&e)
	spec := newLedgerSpec(`exec 3> lock; flock 3; echo kept > /tmp/file; python3 -uc '
import os, socket, time
server = socket.create_server(("127.0.0.1", 0))
socket.create_connection(server.getsockname()).send(b"x")
print("waiting")
while not os.path.exists("go"): time.sleep(0.01)
assert server.accept()[0].recv(1) == b"x"'; rm go; echo restored` + awaitFileScript + `flock --nonblock lock true || cat /tmp/file`)
	spec.CheckpointMode = umbrav1.CheckpointMode_CHECKPOINT_MODE_PROCESS
	first := newTestJob(t, &ledgerpb.Task{Spec: spec, Epoch: 3})
	first.start(unpatched)
	first.waitForOutput("waiting")
	second := first.moveAndRelease()
	second.waitForOutput("restored")
	require.NoError(t, second.moveAndRelease().checkLastLine("kept"))
}
