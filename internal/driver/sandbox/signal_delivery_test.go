package sandbox

import (
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestSignalDuringAPauseReachesTheMainThread(t *testing.T) {
	const signalCount = 10
	// The handler is the C library's pause, with which the thread that has taken the signal keeps it blocked.
	for range signalCount {
		p := startProgram(t, `
import signal
SLEEP_CALL = `+strconv.Itoa(unix.SYS_CLOCK_NANOSLEEP)+`
def is_in_handler(thread_id): return "SigBlk:\t0000000000004000" in open(f"/proc/self/task/{thread_id}/status").read()
def report_receiver():
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM, signal.SIGHUP])
    while not open("/proc/self/syscall").read().startswith(f"{SLEEP_CALL} "): time.sleep(0.001)
    print("ready")
    while not (receivers := list(filter(is_in_handler, os.listdir("/proc/self/task")))): time.sleep(0.001)
    os._exit(receivers != [str(os.getpid())])
libc.signal(signal.SIGTERM, libc.pause)
for _ in range(8): threading.Thread(target=time.sleep, args=(600,)).start()
threading.Thread(target=report_receiver).start()
libc.sleep(600)`, 1<<30, 1<<20)
		require.WaitUntil(t, "the threads have started", func() bool { return strings.Contains(p.readOutput(), "ready") || p.HasFailed() })
		p.pause()
		p.Signal(unix.SIGTERM)
		p.pause()
		p.Resume()
		p.requireSuccess()
	}
}

func TestStopSignalBeforeTheStartPreventsTheStart(t *testing.T) {
	p := createProgram(t, `print("started")`, 1<<30, 1<<20)
	p.Signal(unix.SIGTERM)
	p.SetShare(1)
	exit, expected := p.Wait(), Exit{Code: signalCodeBase + int(unix.SIGTERM)}
	if _, wasSignalled := p.GetCommandStatus(); exit != expected || !wasSignalled || p.readOutput() != "" {
		t.Errorf("exit = %+v, wasSignalled = %t, output = %q, expected %+v, true and no output", exit, wasSignalled, p.readOutput(), expected)
	}
}
