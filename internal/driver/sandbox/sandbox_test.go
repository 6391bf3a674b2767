package sandbox

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/driver/cgroup"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
)

const (
	pythonPath = "/usr/bin/python3"
	// prelude precedes each program. hold ends a program that is expected to be killed.
	prelude = `
import ctypes, mmap, os, socket, subprocess, threading, time
MIB = 1 << 20
libc = ctypes.CDLL(None, use_errno=True)
def hold(): time.sleep(20)
def create_file(descriptor, size):
    os.write(descriptor, b"x" * size)
    return descriptor
def create_unlinked_file(size): return create_file(os.open(".", os.O_TMPFILE | os.O_RDWR), size)
def keep_mapped(descriptor):
    libc.mmap(None, ctypes.c_size_t(4096), mmap.PROT_READ, mmap.MAP_PRIVATE, descriptor, ctypes.c_long(0))
    os.close(descriptor)
def keep_queued(descriptor, pair=socket.socketpair()):
    socket.send_fds(pair[0], [b"x"], [descriptor])
    os.close(descriptor)
`
)

var probeHost = sync.OnceValue(func() error {
	_, _ = cgroup.Claim() // It must precede the supervisor. useCgroup reports a failure.
	_, err := os.Stat(pythonPath)
	return cmp.Or(err, Probe(false, nil))
})

type testProgram struct {
	*Sandbox
	t                     *testing.T
	directory, outputPath string
}

type testConfig struct {
	Spec
	connection *connection
}

// option changes a program's sandbox, whose limits are polled by default.
type option func(*testing.T, *testConfig)

func useCgroup(t *testing.T, config *testConfig) {
	var err error
	config.Cgroup, err = cgroup.Claim()
	sandboxtest.SkipIfUnavailable(t, err)
}

func useConnection(c *connection) option {
	return func(_ *testing.T, config *testConfig) { config.connection = c }
}

func runWithEachLimiter(t *testing.T, test func(t *testing.T, limiter option)) {
	t.Run("cgroup", func(t *testing.T) { test(t, useCgroup) })
	t.Run("polling", func(t *testing.T) { test(t, func(*testing.T, *testConfig) {}) })
}

// createProgram returns a sandbox for a Python program, with a share of zero.
func createProgram(t *testing.T, source string, memoryBytes, storageBytes int64, options ...option) testProgram {
	t.Helper()
	sandboxtest.SkipIfUnavailable(t, probeHost())
	p := testProgram{t: t, directory: t.TempDir(), outputPath: filepath.Join(t.TempDir(), "output")}
	output, err := os.Create(p.outputPath)
	require.NoError(t, err)
	defer output.Close()
	config := testConfig{connection: &sharedConnection, Spec: Spec{
		Command: []string{pythonPath, "-uc", prelude + source}, StateDirectory: p.directory, MemoryBytes: memoryBytes, StorageBytes: storageBytes,
		GetLeaseExpiry: func() time.Time { return time.Now().Add(time.Minute) },
	}}
	for _, apply := range options {
		apply(t, &config)
	}
	p.Sandbox, err = config.connection.startSandbox(t.Context(), config.Spec, output, output)
	require.NoError(t, err)
	t.Cleanup(p.Kill)
	return p
}

func startProgram(t *testing.T, source string, memoryBytes, storageBytes int64, options ...option) testProgram {
	t.Helper()
	p := createProgram(t, source, memoryBytes, storageBytes, options...)
	p.SetShare(1)
	return p
}

func (p testProgram) readOutput() string { return readText(p.outputPath) }

func (p testProgram) getUsage() driver.Usage {
	usage, _ := p.GetUsage()
	return usage
}

func (p testProgram) findCommandID() int { return listChildren(p.initID)[0] }

func (p testProgram) waitForCommandState(state string) {
	p.t.Helper()
	require.WaitUntil(p.t, "the command has state "+state, func() bool { return readThreadState(p.findCommandID()) == state })
}

// stopPeriodically stops the job for half of each throttlePeriod until it ends, as polling stops a busy job.
func (p testProgram) stopPeriodically() {
	go func() {
		for isHeld := true; ; isHeld = !isHeld {
			select {
			case <-time.After(throttlePeriod / 2):
				p.SetHeld(isHeld)
			case <-p.done:
				return
			}
		}
	}()
}

func (p testProgram) requireSuccess() {
	p.t.Helper()
	if exit := p.Wait(); exit != (Exit{}) {
		p.t.Fatalf("exit = %+v, output = %q, expected success", exit, p.readOutput())
	}
}

func (p testProgram) pause() {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.t.Context(), time.Minute)
	defer cancel()
	require.NoError(p.t, p.Pause(ctx))
}

// expectViolations runs each program, and expects a failure that names limitName.
func expectViolations(t *testing.T, limitName string, memoryBytes, storageBytes int64, programs map[string]string) {
	for name, source := range programs {
		t.Run(name, func(t *testing.T) {
			runWithEachLimiter(t, func(t *testing.T, limiter option) {
				p := startProgram(t, source+"\nhold()", memoryBytes, storageBytes, limiter)
				if exit := p.Wait(); !strings.Contains(exit.Failure, limitName) || exit.IsHostFault {
					t.Errorf("exit = %+v, output = %q, expected a failure that names %s", exit, p.readOutput(), limitName)
				}
			})
		})
	}
}

func TestMemoryLimitCountsEveryKindOfMemory(t *testing.T) {
	expectViolations(t, "memory_bytes=33554432", 32<<20, 1<<20, map[string]string{
		"mapped memfd": `for _ in range(7): keep_mapped(create_file(os.memfd_create("name"), 4 * MIB))` + "\nmemory = b'x' * (4 * MIB)",
		"queued memfd": `for _ in range(7): keep_queued(create_file(os.memfd_create("name"), 4 * MIB))` + "\nmemory = b'x' * (4 * MIB)",
		"shared mapping without page table entries": `
memory = mmap.mmap(-1, 64 * MIB)
for _ in range(64):
    memory.write(b"x" * MIB)
    memory.madvise(mmap.MADV_DONTNEED)`,
		"process without its first thread": `
def allocate():
    time.sleep(0.1)
    memory = b"x" * (64 * MIB)
    hold()
threading.Thread(target=allocate).start()
libc.pthread_exit(None)`,
		"socket buffers": `
receivers = []
for _ in range(600):
    sender, receiver = socket.socketpair()
    sender.send(b"x" * 100_000)
    receivers.append(receiver)`,
		"message queues": `
message = ctypes.create_string_buffer(b"\1", 8 + 8192)
for _ in range(3000):
    queue = libc.msgget(0, 0o600)
    for _ in range(2): assert libc.msgsnd(queue, message, ctypes.c_size_t(8192), 0) == 0`,
		"page tables": `
memory = mmap.mmap(-1, 1 << 36, mmap.MAP_PRIVATE, mmap.PROT_READ)
memory.madvise(mmap.MADV_NOHUGEPAGE)
for offset in range(0, len(memory), 4 * MIB): memory[offset]`,
	})
}

func TestStorageLimitCountsEveryKindOfFile(t *testing.T) {
	// The last two are estimated from the free space, which other programs change too, so they continue until they are killed.
	const repeat = "for _ in range(500):\n    time.sleep(0.01)\n    "
	expectViolations(t, "state_bytes=4194304", 256<<20, 4<<20, map[string]string{
		"path over 4096 bytes": `
for _ in range(20):
    os.mkdir("d" * 250)
    os.chdir("d" * 250)
create_file(os.open("file", os.O_CREAT | os.O_WRONLY), 5 * MIB)`,
		"files of one byte": `for index in range(2500): os.close(create_file(os.open(str(index), os.O_CREAT | os.O_WRONLY), 1))`,
		"holes filled through a mapping": `
descriptor = create_unlinked_file(0)
os.ftruncate(descriptor, 8 * MIB)
libc.mmap.restype = ctypes.c_void_p
address = libc.mmap(None, ctypes.c_size_t(8 * MIB), mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
os.close(descriptor)
ctypes.memset(address, 1, 8 * MIB)`,
		"unlinked and mapped": repeat + "keep_mapped(create_unlinked_file(MIB))",
		"unlinked and queued": repeat + "keep_queued(create_unlinked_file(MIB))",
	})
}

func TestJobWithinItsLimitsSucceeds(t *testing.T) {
	for name, source := range map[string]string{
		// The child shares its parent's memory while it waits to open the FIFO.
		"vfork child": `
memory = b"x" * (60 * MIB)
os.mkfifo("fifo")
subprocess.Popen(["/bin/sh", "-c", "/bin/sleep 0.5; : > fifo"])
os.posix_spawn("/bin/true", ["true"], {}, file_actions=[(os.POSIX_SPAWN_OPEN, 0, "fifo", os.O_RDONLY, 0)])`,
		"forks that share their pages": `
memory = b"x" * (60 * MIB)
for _ in range(100):
    if os.fork() == 0: os._exit(0)
    os.wait()`,
		"mapped file in memory": `
descriptor = os.memfd_create("name", os.MFD_CLOEXEC)
assert not os.get_inheritable(descriptor) and os.get_inheritable(os.memfd_create("name", 0))
os.ftruncate(descriptor, 60 * MIB)
memory = mmap.mmap(descriptor, 0)
for _ in range(60): memory.write(b"x" * MIB)
assert open(f"/proc/self/fd/{descriptor}").read(1) == "x"
time.sleep(0.2)`,
		"sparse file that is unlinked, open and mapped": `
descriptor = create_unlinked_file(3 * MIB)
os.ftruncate(descriptor, 1 << 30)
memory = mmap.mmap(descriptor, 0)
time.sleep(0.5)`,
		"file that is replaced": `
for index in range(200):
    os.close(create_file(os.open(str(index % 2), os.O_CREAT | os.O_WRONLY), 3 * MIB))
    os.unlink(str(index % 2))`,
		"preallocation": `
descriptor = os.open("file", os.O_CREAT | os.O_WRONLY)
for index in range(4): assert libc.fallocate(descriptor, 1, ctypes.c_long(index * 4 * MIB), ctypes.c_long(4 * MIB)) == 0
assert os.fstat(descriptor).st_blocks == 0`,
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachLimiter(t, func(t *testing.T, limiter option) {
				startProgram(t, source, 100<<20, 4<<20, limiter).requireSuccess()
			})
		})
	}
}

func TestPauseStopsChildOfForkInProgress(t *testing.T) {
	// Copying the page tables takes most of the parent's time.
	p := startProgram(t, `
memory = mmap.mmap(-1, 200 * MIB, mmap.MAP_PRIVATE)
memory.madvise(mmap.MADV_NOHUGEPAGE)
for _ in range(200): memory.write(b"x" * MIB)
def create_writer():
    if os.fork() == 0:
        for _ in range(10):
            os.write(1, b"x")
            time.sleep(0.002)
        os._exit(0)
create_writer()
while True:
    create_writer()
    os.wait()`, 1<<30, 1<<20)
	for index := range 60 {
		before := p.readOutput()
		require.WaitUntil(t, "the job writes", func() bool { return p.readOutput() != before })
		time.Sleep(time.Duration(index%20) * time.Millisecond)
		p.pause()
		before = p.readOutput()
		if time.Sleep(15 * time.Millisecond); p.readOutput() != before {
			t.Fatalf("the job wrote during pause %d", index)
		}
		p.Resume()
	}
}

func TestPauseCompletesWhileVforkChildIsBlocked(t *testing.T) {
	p := startProgram(t, `
os.mkfifo("fifo")
os.posix_spawn("/bin/true", ["true"], {}, file_actions=[
    (os.POSIX_SPAWN_OPEN, 3, "blocked", os.O_CREAT, 0o600), (os.POSIX_SPAWN_OPEN, 0, "fifo", os.O_RDONLY, 0)])`, 1<<30, 1<<20)
	require.WaitUntil(t, "the child is blocked", func() bool { _, err := os.Stat(p.directory + "/blocked"); return err == nil })
	p.pause()
}

func TestKillDoesNotResumeStoppedJob(t *testing.T) {
	for range 10 {
		p := startProgram(t, "os.fork(); os.fork()\nwhile True: os.write(1, b'x')", 1<<30, 1<<20)
		require.WaitUntil(t, "the job writes", func() bool { return p.readOutput() != "" })
		p.pause()
		before := len(p.readOutput())
		if p.Kill(); len(p.readOutput()) != before {
			t.Fatalf("the job wrote %d bytes after its pause", len(p.readOutput())-before)
		}
	}
}

func TestBusyJobIsHeldToItsCoreLimit(t *testing.T) {
	const coreLimit, toleratedTime = 0.2, 300 * time.Millisecond
	for name, work := range map[string]string{
		"four loops":           "os.fork(); os.fork()\nwhile True: pass",
		"short-lived children": "while True:\n    if os.fork() == 0: sum(range(100_000)); os._exit(0)\n    os.wait()",
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachLimiter(t, func(t *testing.T, limiter option) {
				p := createProgram(t, work, 1<<30, 1<<20, limiter)
				p.SetCoreLimit(coreLimit)
				p.SetShare(1)
				require.WaitUntil(t, "the job has used 0.5 s", func() bool { usage, _ := p.GetUsage(); return usage.CPUTime > 500*time.Millisecond })
				if usage, _ := p.GetUsage(); usage.CPUTime > scaleDuration(usage.Age, coreLimit)+toleratedTime {
					t.Errorf("usage = %+v, expected at most %g cores", usage, coreLimit)
				}
			})
		})
	}
}

func TestUsageIncludesExitedProcessesAndPeakMemory(t *testing.T) {
	runWithEachLimiter(t, checkFinalUsage)
}

func checkFinalUsage(t *testing.T, limiter option) {
	p := startProgram(t, `
memory = b"x" * (50 * MIB)
del memory
for _ in range(30):
    if os.fork() == 0:
        while time.process_time() < 0.01: pass
        os._exit(0)
    os.wait()
print(sum(os.times()[:4]))`, 1<<30, 1<<20, limiter)
	p.requireSuccess()
	var seconds float64
	_, err := fmt.Sscan(p.readOutput(), &seconds)
	require.NoError(t, err)
	usage, _ := p.GetUsage()
	if measured := usage.CPUTime.Seconds(); measured < seconds || measured > 1.2*seconds+0.1 || usage.PeakMemoryBytes < 50<<20 || usage.PeakMemoryBytes > 70<<20 {
		t.Errorf("usage = %+v, expected %g s and a little over 50 MiB", usage, seconds)
	}
}

func TestJobCannotOutweighItsAgent(t *testing.T) {
	startProgram(t, fmt.Sprintf(`
assert os.sched_getscheduler(0) == os.SCHED_IDLE and not os.path.exists("/proc/1/autogroup")
assert libc.sched_setscheduler(0, os.SCHED_OTHER, ctypes.byref(ctypes.c_int(0))) == -1
cpus, limit = os.sched_getaffinity(0), %d
for _ in range(2 * limit): subprocess.run(["/bin/true"], start_new_session=True, check=True)
assert os.sched_getaffinity(0) == cpus
path = "/proc/sys/kernel/sched_autogroup_enabled"
if len(cpus) > 1 and os.path.exists(path) and open(path).read() == "1\n":
    children = [subprocess.Popen(["/bin/sleep", "60"], start_new_session=True) for _ in range(limit)]
    os.sched_setaffinity(0, cpus)
    for pid in [0] + [child.pid for child in children]: assert os.sched_getaffinity(pid) == cpus - {min(cpus)}
    assert all(os.getsid(child.pid) == child.pid for child in children)`, maxUnconfinedSessions), 1<<30, 1<<20).requireSuccess()
}

func TestJobCannotRaiseItsProcessLimitOrExhaustAnothers(t *testing.T) {
	runWithEachLimiter(t, checkProcessLimit)
}

func checkProcessLimit(t *testing.T, limiter option) {
	p := startProgram(t, `
import resource
hard_limit = resource.getrlimit(resource.RLIMIT_NPROC)[1]
resource.setrlimit(resource.RLIMIT_NPROC, (hard_limit, hard_limit))
attributes, thread, count = ctypes.create_string_buffer(128), ctypes.c_ulong(), 1
libc.pthread_attr_init(attributes)
libc.pthread_attr_setstacksize(attributes, ctypes.c_size_t(1 << 17))
while count < 5000 and libc.pthread_create(ctypes.byref(thread), attributes, libc.pause, None) == 0: count += 1
print(count)
hold()`, 1<<30, 1<<20, limiter)
	require.WaitUntil(t, "the job is at its limit", func() bool { return strings.HasSuffix(p.readOutput(), "\n") })
	if count := parseInteger(strings.TrimSpace(p.readOutput())); count == 0 || count > MaxProcessCount {
		t.Errorf("the job has %q threads, expected at most %d", p.readOutput(), MaxProcessCount)
	}
	startProgram(t, "subprocess.run('/bin/true')", 1<<30, 1<<20, limiter).requireSuccess()
}

func TestJobCanResolveNamesAndUseLoopback(t *testing.T) {
	startProgram(t, `
assert socket.if_nameindex() and socket.getaddrinfo("localhost", 80)
server = socket.create_server(("127.0.0.1", 0))
socket.create_connection(server.getsockname())`, 1<<30, 1<<20).requireSuccess()
}
