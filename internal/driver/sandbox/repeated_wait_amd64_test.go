package sandbox

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestPauseDoesNotEndATimedWaitOfOneOfSeveralThreads(t *testing.T) {
	pauseBlockedProgram(t, `poller = select.epoll(); poller.register(reader, select.EPOLLIN)
def unblock():
    wait_until_blocked()
    assert "TracerPid:\t0" in open(f"/proc/{PID}/status").read()
    os.write(writer, b"x")
check_call(lambda: libc.epoll_wait(poller.fileno(), ctypes.create_string_buffer(16), 1, 600_000), 1, unblock)`).requireSuccess()
}

// The deadline passes during the pause. If the restarted call ran for its whole timeout, it would outlast a sleep that began after the pause.
func TestRepeatedWaitKeepsItsDeadline(t *testing.T) {
	p := startProgram(t, blockingPrelude+`
def check_deadline():
    wait_until_blocked()
    print("blocked")
    while not os.path.exists("go"): time.sleep(0.001)
    time.sleep(4)
    os._exit(1)
threading.Thread(target=check_deadline, daemon=True).start()
assert libc.epoll_wait(libc.epoll_create1(0), ctypes.create_string_buffer(16), 1, 5000) == 0`, 1<<30, 1<<20)
	require.WaitUntil(t, "the call blocks", func() bool { return strings.Contains(p.readOutput(), "blocked") || p.HasFailed() })
	p.pause()
	time.Sleep(5 * time.Second)
	require.NoError(t, os.WriteFile(filepath.Join(p.directory, "go"), nil, 0o644))
	p.Resume()
	p.requireSuccess()
}

// Each wait has the same registers as the one before it, and must not inherit that one's deadline.
func TestThrottledWaitsNeverEndEarly(t *testing.T) {
	p := startProgram(t, blockingPrelude+`
poller = select.epoll(); poller.register(reader, select.EPOLLIN)
for index in range(6):
    if has_event := index % 2 == 0: threading.Timer(0.2, os.write, (writer, b"x")).start()
    else: threading.Timer(0.4, int).start()
    started_at = time.monotonic()
    while (count := libc.epoll_wait(poller.fileno(), ctypes.create_string_buffer(16), 1, 300)) != has_event:
        assert count == 0 and time.monotonic() - started_at >= 0.3, count
    if has_event: os.read(reader, 1)
    else: assert time.monotonic() - started_at >= 0.3`, 1<<30, 1<<20)
	p.stopPeriodically()
	p.requireSuccess()
}

// A repeated connect finds the first one's attempt, so its own timeout gives EALREADY.
func TestPausedConnectTimesOutWithEINPROGRESS(t *testing.T) {
	runWithAndWithoutThreads(t, "connect", `server = socket.create_server(("127.0.0.1", 0), backlog=0)
queued = socket.create_connection(server.getsockname()); select.select([server], [], [])
client = socket.socket(); set_timeouts(client, 2)
check_wait(lambda: client.connect_ex(server.getsockname()), errno.EINPROGRESS, int)`,
		func(t *testing.T, source string) { pauseBlockedProgram(t, source).requireSuccess() })
}
