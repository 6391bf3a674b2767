package sandbox

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// The main thread is traced while it continues its write, so the kernel queues the ignored signals, and wakes any thread for them.
func TestIgnoredSignalAfterAPauseDoesNotShortenASend(t *testing.T) {
	p := pauseBlockedProgram(t, `
IGNORED_SIGNALS = signal.SIGCHLD, signal.SIGURG, signal.SIGWINCH
def unblock():
    wait_until_blocked()
    sender = threading.Thread(target=left.send, args=(DATA,), daemon=True)
    sender.start()
    signal.pthread_sigmask(signal.SIG_BLOCK, IGNORED_SIGNALS)
    deadline = time.monotonic() + 20
    while sender.is_alive() and time.monotonic() < deadline:
        for number in IGNORED_SIGNALS: os.kill(PID, number)
    if not sender.is_alive(): print("shortened")
    os._exit(0)
check_call(lambda: os.write(writer, DATA), len(DATA), unblock)`)
	p.requireSuccess()
	var violation error
	if strings.Contains(p.readOutput(), "shortened") {
		violation = errors.New("send returned without a reader, expected it to block")
	}
	require.ExpectedFailure(t, "pause-queues-ignored-signals", violation)
}

// Each child but the first exits after a short sleep, and so at any instant of a freeze, or as soon as it is resumed.
// The idle threads lengthen the freeze and the thaw.
func TestChildExitAroundAPauseDoesNotEndAWait(t *testing.T) {
	const pauseCount = 200
	p := startUntilReady(t, `
import signal
def start_idle_threads():
    for _ in range(32): threading.Thread(target=wait_for_signal, daemon=True).start()
def wait_for_signal():
    libc.epoll_wait(libc.epoll_create1(0), ctypes.create_string_buffer(16), 1, -1)
    print("epoll_wait returned errno", ctypes.get_errno())
    os._exit(1)
def start_children():
    start_idle_threads()
    stack = ctypes.create_string_buffer(1 << 16)
    libc.clone(libc.pause, ctypes.byref(stack, 1 << 15), signal.SIGCHLD, None)
    print("ready")
    while not os.path.exists("end"): os.waitpid(libc.clone(libc.usleep, ctypes.byref(stack, 1 << 15), signal.SIGCHLD, 200), 0)
    os._exit(0)
start_idle_threads()
threading.Thread(target=start_children).start()
wait_for_signal()`)
	for range pauseCount {
		p.pauseAndResume()
		time.Sleep(5 * time.Millisecond)
	}
	require.NoError(t, os.WriteFile(filepath.Join(p.directory, "end"), nil, 0o644))
	p.requireSuccess()
}
