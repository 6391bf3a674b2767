package sandbox

import (
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// blockingPrelude defines check_call, which runs call until it blocks, and unblock once the test has created the file "go".
// check_wait does the same with one thread, and a second process.
const blockingPrelude = `
import errno, fcntl, select, signal, struct
FUTEX, PID = "202", os.getpid()
DATA = bytes(range(251)) * 20000
reader, writer = os.pipe()
left, right = socket.socketpair()
def read_data(descriptor): assert open(descriptor, "rb").read(len(DATA)) == DATA
def set_timeouts(connection, seconds):
    for option in socket.SO_RCVTIMEO, socket.SO_SNDTIMEO: connection.setsockopt(socket.SOL_SOCKET, option, struct.pack("qq", seconds, 0))
def wait_until_blocked():
    while open(f"/proc/{PID}/stat").read().split()[2] != "S" or open(f"/proc/{PID}/syscall").read().split()[0] in (FUTEX, "running"): time.sleep(0.001)
def send_when_blocked(send, *arguments):
    """As after SIGCONT, a handler that runs before the call is entered again does not end it."""
    wait_until_blocked()
    send(*arguments)
def check_call(call, expected, unblock):
    def run_peer():
        wait_until_blocked()
        print("blocked")
        while not os.path.exists("go"): time.sleep(0.001)
        unblock()
    threading.excepthook = lambda arguments: (print(arguments), os._exit(1))
    peer = threading.Thread(target=run_peer, daemon=True)
    peer.start()
    actual = call()
    assert actual == expected, f"the call returned {actual!r:.50}"
    peer.join()
def check_wait(call, expected, unblock):
    if os.fork() == 0:
        wait_until_blocked()
        print("blocked")
        while not os.path.exists("go"): time.sleep(0.001)
        unblock()
        os._exit(0)
    actual = call()
    assert actual == expected, f"the call returned {actual!r:.50}"
    assert os.wait()[1] == 0
`

func TestPauseDoesNotShortenABlockedCall(t *testing.T) {
	for name, source := range map[string]string{
		"write":  `check_call(lambda: os.write(writer, DATA), len(DATA), lambda: read_data(reader))`,
		"writev": `check_call(lambda: os.writev(writer, [DATA[:9], DATA[9:MIB], b"", DATA[MIB:]]), len(DATA), lambda: read_data(reader))`,
		"send":   `check_call(lambda: left.send(DATA), len(DATA), lambda: read_data(right.detach()))`,
		"write of a process that is not dumpable": `def wait_until_blocked(): select.select([reader], [], [])
` + clearDumpable + `check_call(lambda: os.write(writer, DATA), len(DATA), lambda: read_data(reader))`,
		"sendmsg": `check_call(lambda: left.sendmsg([DATA[:MIB], DATA[MIB:]]), len(DATA), lambda: read_data(right.detach()))`,
		"sendfile": `source = os.memfd_create("source"); os.write(source, DATA)
check_call(lambda: os.sendfile(left.fileno(), source, 0, 2 * len(DATA)), len(DATA), lambda: read_data(right.detach()))`,
		"recv with MSG_WAITALL": `left.send(DATA[:9])
check_call(lambda: right.recv(len(DATA), socket.MSG_WAITALL), DATA, lambda: left.sendall(DATA[9:]))`,
		"epoll_wait without a timeout": `poller = select.epoll(); poller.register(reader, select.EPOLLIN)
check_call(lambda: libc.epoll_wait(poller.fileno(), ctypes.create_string_buffer(16), 1, -1), 1, lambda: os.write(writer, b"x"))`,
		"write and an ignored signal": `
check_call(lambda: os.write(writer, DATA), len(DATA), lambda: (signal.pthread_kill(threading.main_thread().ident, signal.SIGCHLD), read_data(reader)))`,
		"write that a handled signal ends": `signal.signal(signal.SIGUSR1, lambda *_: None)
check_call(lambda: os.write(writer, DATA), fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ), lambda: send_when_blocked(signal.pthread_kill, threading.main_thread().ident, signal.SIGUSR1))`,
		"write that its reader ends": `check_call(lambda: os.write(writer, DATA), fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ), lambda: os.close(reader))`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pauseBlockedProgram(t, source).requireSuccess()
		})
	}
}

// runWithAndWithoutThreads runs test with source, and again with a second thread, which blocks every signal.
func runWithAndWithoutThreads(t *testing.T, name, source string, test func(t *testing.T, source string)) {
	for suffix, prefix := range map[string]string{"": "", " with threads": `
mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
threading.Thread(target=threading.Event().wait, daemon=True).start()
signal.pthread_sigmask(signal.SIG_SETMASK, mask)
`} {
		t.Run(name+suffix, func(t *testing.T) {
			t.Parallel()
			test(t, prefix+source)
		})
	}
}

func TestPauseDoesNotEndAWaitWithATimeout(t *testing.T) {
	for name, source := range map[string]string{
		"epoll_wait": `poller = select.epoll(); poller.register(reader, select.EPOLLIN)
check_wait(lambda: libc.epoll_wait(poller.fileno(), ctypes.create_string_buffer(16), 1, 600_000), 1, lambda: os.write(writer, b"x"))`,
		"sigtimedwait": `signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP])
check_wait(lambda: libc.sigtimedwait(b"\1" + bytes(127), None, struct.pack("qq", 1 << 62, 0)), signal.SIGHUP, lambda: os.kill(PID, signal.SIGHUP))`,
		"semtimedop": `semaphore = libc.semget(0, 1, 0o600)
check_wait(lambda: libc.semtimedop(semaphore, struct.pack("hhh", 0, -1, 0), 1, struct.pack("qq", 600, 0)), 0, lambda: libc.semop(semaphore, struct.pack("hhh", 0, 1, 0), 1))`,
		"recv": `set_timeouts(right, 600)
check_wait(lambda: libc.recv(right.fileno(), ctypes.create_string_buffer(16), 16, 0), 2, lambda: left.send(b"ab"))`,
		"accept": `server = socket.create_server(("127.0.0.1", 0)); set_timeouts(server, 600)
check_wait(lambda: libc.accept(server.fileno(), None, None) > 0, True, lambda: socket.create_connection(server.getsockname()))`,
		"send": `set_timeouts(left, 600)
check_wait(lambda: left.send(DATA), len(DATA), lambda: read_data(right.detach()))`,
		"epoll_wait that a handled signal ends": `poller = select.epoll(); signal.signal(signal.SIGUSR1, lambda *_: None)
check_wait(lambda: (libc.epoll_wait(poller.fileno(), ctypes.create_string_buffer(16), 1, 600_000), ctypes.get_errno()), (-1, errno.EINTR),
    lambda: send_when_blocked(os.kill, PID, signal.SIGUSR1))`,
	} {
		runWithAndWithoutThreads(t, name, source, func(t *testing.T, source string) { pauseBlockedProgram(t, source).requireSuccess() })
	}
}

func TestContinuedTransferLeavesAConnectionResetToTheNextCall(t *testing.T) {
	const prelude = `server = socket.create_server(("127.0.0.1", 0))
left = socket.create_connection(server.getsockname()); right = server.accept()[0]
def reset_connection():
    right.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)); right.close()
def get_error(): return left.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
`
	for name, source := range map[string]string{
		"recv":                  `right.send(b"ab"); check_call(lambda: (left.recv(4, socket.MSG_WAITALL), get_error()), (b"ab", errno.ECONNRESET), reset_connection)`,
		"write":                 `check_call(lambda: (os.write(left.fileno(), 20 * DATA) > 0, get_error()), (True, errno.ECONNRESET), reset_connection)`,
		"recv without a reset":  `right.send(DATA[:9]); check_call(lambda: left.recv(len(DATA), socket.MSG_WAITALL), DATA, lambda: right.sendall(DATA[9:]))`,
		"write without a reset": `DATA *= 10; check_call(lambda: os.write(left.fileno(), DATA), len(DATA), lambda: read_data(right.detach()))`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pauseBlockedProgram(t, prelude+source).requireSuccess()
		})
	}
}

func TestExecCompletesWhileOtherThreadsContinueTheirCalls(t *testing.T) {
	p := startProgram(t, `
source = """
import os, random, sys, threading, time
for _ in range(16): threading.Thread(target=os.write, args=(os.pipe()[1], bytes(1 << 20)), daemon=True).start()
time.sleep(0.02 + random.random() / 100)
if int(sys.argv[2]) < 30: os.execv(sys.executable, [sys.executable, "-Sc", sys.argv[1], sys.argv[1], str(int(sys.argv[2]) + 1)])
"""
os.execv("/usr/bin/python3", ["/usr/bin/python3", "-Sc", source, source, "0"])`, 1<<30, 1<<20)
	for hasEnded := false; !hasEnded; _, hasEnded = p.GetUsage() {
		p.pauseAndResume()
	}
	p.requireSuccess()
}

func TestWaitTimesOutAlthoughItIsPausedRepeatedly(t *testing.T) {
	for name, assertion := range map[string]string{
		"epoll_wait":   `libc.epoll_wait(libc.epoll_create1(0), ctypes.create_string_buffer(16), 1, 1000) == 0`,
		"sigtimedwait": `(libc.sigtimedwait(bytes(128), None, struct.pack("qq", 1, 0)), ctypes.get_errno()) == (-1, errno.EAGAIN)`,
		"recv":         `(libc.recv(left.fileno(), ctypes.create_string_buffer(1), 1, 0), ctypes.get_errno()) == (-1, errno.EAGAIN)`,
		"send":         `0 < left.send(DATA) < len(DATA)`,
	} {
		runWithAndWithoutThreads(t, name, `set_timeouts(left, 1); signal.alarm(120); started_at = time.monotonic()
assert `+assertion+`
assert time.monotonic() - started_at > 0.9`, func(t *testing.T, source string) {
			p := startProgram(t, blockingPrelude+source, 1<<30, 1<<20)
			p.stopPeriodically()
			p.requireSuccess()
		})
	}
}

func TestSamplerBoundsTheStartOfABlockedCall(t *testing.T) {
	sleeper := exec.CommandContext(t.Context(), "sleep", "600")
	require.NoError(t, sleeper.Start())
	t.Cleanup(func() { _ = sleeper.Wait() })
	threadID := sleeper.Process.Pid
	// The kernel shows a thread's call only once the thread has left its CPU.
	isInState := func(state string) bool {
		thread, _ := parseProcess(threadID, readText(getThreadDirectory(threadID)+"/stat"))
		number, _, _ := strings.Cut(readText(getThreadDirectory(threadID)+"/syscall"), " ")
		return thread.state == state && slices.Contains([]int64{unix.SYS_CLOCK_NANOSLEEP, unix.SYS_RESTART_SYSCALL}, parseInteger(number))
	}
	signalAndWait := func(signal unix.Signal, state string) {
		require.NoError(t, unix.Kill(threadID, signal))
		require.WaitUntil(t, "the thread has state "+state, func() bool { return isInState(state) })
	}
	signalAndWait(0, "S")
	var sampler sleepSampler
	sampler.addSample([]int{threadID})
	firstSampleEnd := readMonotonicClock()
	sampler.addSample([]int{threadID})

	signalAndWait(unix.SIGSTOP, "T")
	if startedAt := sampler.findCallStart(threadID, math.MaxInt64); startedAt > firstSampleEnd {
		t.Errorf("start = %v, expected the first sample, before %v", startedAt, firstSampleEnd)
	}
	signalAndWait(unix.SIGCONT, "S")
	signalAndWait(unix.SIGSTOP, "T")
	if startedAt := sampler.findCallStart(threadID, math.MaxInt64); startedAt != math.MaxInt64 {
		t.Errorf("start of a later sleep = %v, expected the time of the stop", startedAt)
	}
}

// pauseBlockedProgram starts a program that uses check_call, pauses it while its call blocks, and lets it continue.
func pauseBlockedProgram(t *testing.T, source string) testProgram {
	p := startProgram(t, blockingPrelude+source, 1<<30, 1<<20)
	require.WaitUntil(t, "the call blocks", func() bool { return strings.Contains(p.readOutput(), "blocked") || p.HasFailed() })
	for range 3 {
		p.pauseAndResume()
	}
	require.NoError(t, os.WriteFile(filepath.Join(p.directory, "go"), nil, 0o644))
	return p
}

func TestPausesDoNotChangeTheDataOfABusyJob(t *testing.T) {
	p := startProgram(t, blockingPrelude+`
def read_all():
    with open(reader, "rb") as file:
        for _ in range(10): assert file.read(len(DATA)) == DATA
if os.fork() == 0:
    read_all()
    os._exit(0)
os.close(reader)
zeros = os.open("/dev/zero", os.O_RDONLY)
for _ in range(10):
    assert len(os.read(zeros, 16 * MIB)) == 16 * MIB
    assert len(os.getrandom(4 * MIB)) == 4 * MIB
    assert os.write(writer, DATA) == len(DATA)
assert os.wait()[1] == 0`, 1<<30, 1<<20)
	for hasEnded := false; !hasEnded; _, hasEnded = p.GetUsage() {
		p.pauseAndResume()
	}
	p.requireSuccess()
}
