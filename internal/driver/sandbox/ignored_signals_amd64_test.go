package sandbox

import (
	"errors"
	"strings"
	"testing"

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
