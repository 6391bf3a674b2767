package sandbox

import (
	"errors"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// alarmProgram handles one alarm after another, and prints "misdirected" whenever one reaches another thread than the main one.
const alarmProgram = `
import signal
def report_signals():
    while libc.pause(): print("misdirected")
alarms = []
signal.signal(signal.SIGALRM, lambda *_: alarms.append(1))
for _ in range(32): threading.Thread(target=report_signals, daemon=True).start()
print("ready")
while True:
    signal.setitimer(signal.ITIMER_REAL, 0.0001)
    while not alarms: libc.usleep(1000)
    alarms.clear()
`

// pauseAndResume leaves the job time to run afterwards. The supervisor may merge a pause into one that directly precedes it.
func (p testProgram) pauseAndResume() {
	p.pause()
	p.Resume()
	time.Sleep(time.Millisecond)
}

func startUntilReady(t *testing.T, source string, options ...option) testProgram {
	p := startProgram(t, source, 1<<30, 1<<20, options...)
	require.WaitUntil(t, "the program is ready", func() bool { return strings.Contains(p.readOutput(), "ready") || p.HasFailed() })
	return p
}

func TestSignalAtTheEndOfAPauseReachesTheMainThread(t *testing.T) {
	const maxPauseCount = 3000
	p := startUntilReady(t, alarmProgram)
	var violation error
	for index := 0; index < maxPauseCount && violation == nil; index++ {
		p.pauseAndResume()
		time.Sleep(10 * time.Millisecond)
		if strings.Contains(p.readOutput(), "misdirected") {
			violation = errors.New("SIGALRM reached another thread, expected the main thread")
		}
	}
	require.ExpectedFailure(t, "pause-misdirects-signals", violation)
}

// The main thread waits in a vfork, and so cannot run first. A change of its mask makes another thread look for signals, as the end of a pause does.
func TestStopSignalWaitsForTheMainThread(t *testing.T) {
	p := startUntilReady(t, `
import select, signal
PID, CLONE_VFORK = os.getpid(), 0x4000
def has_signal(thread_id, field):
    return int(open(f"/proc/self/task/{thread_id}/status").read().split(field + ":")[1].split()[0], 16) >> signal.SIGTERM - 1 & 1
def change_mask():
    while True:
        for action in signal.SIG_BLOCK, signal.SIG_UNBLOCK: signal.pthread_sigmask(action, [signal.SIGUSR1])
        time.sleep(0.001)
def release_main_thread():
    while not (child := open(f"/proc/self/task/{PID}/children").read()): time.sleep(0.001)
    print("ready")
    while not has_signal(PID, "SigPnd"):
        if select.select([reader], [], [], 0.001)[0]: os._exit(1)
    os.kill(int(child), signal.SIGKILL)
reader, writer = os.pipe2(os.O_NONBLOCK)
signal.set_wakeup_fd(writer)
signal.signal(signal.SIGTERM, lambda *_: os._exit(0))
for function in change_mask, release_main_thread: threading.Thread(target=function).start()
stack = ctypes.create_string_buffer(1 << 16)
libc.clone(libc.pause, ctypes.byref(stack, 1 << 15), CLONE_VFORK, None)
os._exit(2)`)
	p.Signal(unix.SIGTERM)
	p.requireSuccess()
}

func TestSignalDoesNotInterruptANonblockingLock(t *testing.T) {
	t.Parallel()
	if !canListen() {
		t.Skip("the kernel answers flock where a filter cannot have a listener")
	}
	p := startProgram(t, `
import errno, fcntl, signal
descriptor = os.open("file", os.O_CREAT)
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
for _ in range(100_000):
    if libc.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB) != 0:
        print(errno.errorcode[ctypes.get_errno()])
        break
signal.setitimer(signal.ITIMER_REAL, 0)`, 64<<20, 1<<20)

	p.requireSuccess()

	var violation error
	if output := p.readOutput(); output == "EINTR\n" {
		violation = errors.New("flock with LOCK_NB failed with EINTR, expected success")
	} else if output != "" {
		t.Fatalf("output = %q", output)
	}
	require.ExpectedFailure(t, "flock-fails-with-eintr", violation)
}
