package sandbox

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/cgroup"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
)

// limitAncestorMemory limits the cgroup that contains the groups of a supervisor, which must be the test's own.
func (p testProgram) limitAncestorMemory(limitBytes int) {
	fileName := "memory.limit_in_bytes"
	if p.spec.Cgroup.IsUnified() {
		fileName = "memory.max"
	}
	require.NoError(p.t, writeText(filepath.Join(filepath.Dir(p.findCgroupDirectory("memory")), fileName), fmt.Sprint(limitBytes)))
}

const allocateInChild = `
print("ready")
while not os.path.exists("proceed"): time.sleep(0.01)
if os.fork() == 0: memory = b"x" * (96 * MIB)
else: os.wait()
`

func TestKillForAnAncestorsMemoryIsAHostFault(t *testing.T) {
	for name, source := range map[string]string{
		"command succeeds":             allocateInChild,
		"command fails":                allocateInChild + "os._exit(1)",
		"command continues":            allocateInChild + "time.sleep(600)",
		"page cache reached the limit": "with open('file', 'wb') as file:\n    for _ in range(160): file.write(bytes(MIB))\nos.remove('file')" + allocateInChild,
	} {
		t.Run(name, func(t *testing.T) {
			if sumFields("/proc/meminfo", "SwapTotal") > 0 {
				t.Skip("the kernel would swap instead of killing")
			}
			var own connection
			p := startProgram(t, source, 128<<20, 1<<30, useCgroup, useConnection(&own))
			require.WaitUntil(t, "the program is ready", func() bool { return strings.Contains(p.readOutput(), "ready") })
			p.limitAncestorMemory(64 << 20)

			require.NoError(t, os.WriteFile(filepath.Join(p.directory, "proceed"), nil, 0o644))

			if exit := p.Wait(); exit != hostMemoryExit {
				t.Errorf("exit = %+v, expected %+v", exit, hostMemoryExit)
			}
		})
	}
}

func TestKillOfAPolledJobsChildIsAHostFault(t *testing.T) {
	delegated, err := cgroup.Claim()
	sandboxtest.SkipIfUnavailable(t, err)
	if delegated.IsUnified() || sumFields("/proc/meminfo", "SwapTotal") > 0 {
		t.Skip("memory.oom.group would kill the command too, or the kernel would swap")
	}
	// The supervisor and its jobs start in a group that stands for the host, so the test runs in a process of its own.
	const childVariable = "TEST_HOST_CGROUP"
	if os.Getenv(childVariable) == "" {
		parent := require.Value(cgroup.CreateParent(delegated))
		t.Cleanup(func() { require.NoError(t, parent.Remove()) })
		host := require.Value(parent.CreateGroup(256<<20, MaxProcessCount))
		t.Cleanup(func() { require.NoError(t, host.Remove()) })
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=2m")
		child.Env = append(os.Environ(), childVariable+"="+host.Paths["memory"])
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	require.NoError(t, writeText(os.Getenv(childVariable)+"/cgroup.procs", fmt.Sprint(os.Getpid())))
	neighbor := startProgram(t, `
if os.fork() == 0:
    print("ready")
    while not os.path.exists("proceed"): time.sleep(0.01)
else: os.wait()`, 1<<30, 1<<20)
	require.WaitUntil(t, "the neighbor is ready", func() bool { return strings.Contains(neighbor.readOutput(), "ready") })

	for _, ending := range []string{"", "os._exit(1)", "time.sleep(600)"} {
		p := startProgram(t, "if os.fork() == 0: memory = b'x' * (512 * MIB)\nelse: os.wait()\n"+ending, 1<<30, 1<<20)
		if exit := p.Wait(); exit != hostMemoryExit {
			t.Errorf("with the ending %q, exit = %+v, expected %+v", ending, exit, hostMemoryExit)
		}
	}

	neighbor.pause() // A pause checks for kills.
	neighbor.Resume()
	require.NoError(t, os.WriteFile(filepath.Join(neighbor.directory, "proceed"), nil, 0o644))
	neighbor.requireSuccess()
}

// suspectsKill reports what a check that follows previous concludes from a rise of the kernel's count.
func suspectsKill(tree *processTree, previous map[processKey]int64) bool {
	return (&hostKillDetector{killCount: -1, childFaults: previous}).checkKills(tree) != nil
}

func TestKilledChildIsNoticedBeforeItIsReaped(t *testing.T) {
	t.Parallel()
	p := startProgram(t, "if os.fork() == 0: print('ready')\nhold()", 64<<20, 1<<20)
	require.WaitUntil(t, "the program is ready", func() bool { return strings.Contains(p.readOutput(), "ready") })
	tree := &processTree{initID: p.initID}
	previous := readChildFaults(tree)
	if suspectsKill(tree, previous) {
		t.Error("suspectsKill() = true before the kill")
	}

	require.NoError(t, unix.Kill(listChildren(p.findCommandID())[0], unix.SIGKILL))

	if !suspectsKill(tree, previous) {
		t.Error("suspectsKill() = false after the kill")
	}
}

func TestKilledChildIsNoticedWhileItIsReaped(t *testing.T) {
	t.Parallel()
	p := startProgram(t, `
import signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
print("ready")
while signal.sigwait([signal.SIGUSR1]):
    if os.fork() == 0: signal.pause()
    os.wait()`, 64<<20, 1<<20)
	require.WaitUntil(t, "the program is ready", func() bool { return strings.Contains(p.readOutput(), "ready") })
	tree, commandID := &processTree{initID: p.initID}, p.findCommandID()
	for index := range 100 {
		previous := readChildFaults(tree)
		require.NoError(t, unix.Kill(commandID, unix.SIGUSR1))
		// A reaped child shows only by its page faults, and the kernel's victim has had some.
		require.WaitUntil(t, "the child sleeps", func() bool {
			childIDs := listChildren(commandID)
			return len(childIDs) == 1 && readThreadState(childIDs[0]) == "S"
		})

		require.NoError(t, unix.Kill(listChildren(commandID)[0], unix.SIGKILL))

		for isReaped := false; !isReaped; {
			isReaped = len(listChildren(commandID)) == 0
			if !suspectsKill(tree, previous) {
				t.Fatalf("suspectsKill() = false after kill %d", index)
			}
		}
	}
}

func TestCommandIsActivityAfterAListingWithoutIt(t *testing.T) {
	t.Parallel()
	p := createProgram(t, "print('ready')\nhold()", 64<<20, 1<<20)
	tree := &processTree{initID: p.initID}
	tree.listProcesses()
	previous := tree.readActivityCounter()

	p.SetShare(1)
	require.WaitUntil(t, "the program is ready", func() bool { return strings.Contains(p.readOutput(), "ready") })

	if tree.readActivityCounter() == previous {
		t.Errorf("readActivityCounter() = %v before and after the command's start", previous)
	}
}

func TestJobIsKilledBeforeAWriteToItsScratchDirectoryFails(t *testing.T) {
	for name, statement := range map[string]string{
		"blocks": `create_file(os.open("/tmp/data", os.O_CREAT | os.O_APPEND | os.O_WRONLY), MIB)`,
		"inodes": `os.mknod(f"/tmp/{index}")`,
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachLimiter(t, func(t *testing.T, limiter option) {
				p := startProgram(t, "for index in range(10**6): "+statement, 16<<20, 1<<20, limiter)
				if exit := p.Wait(); !exit.IsOutOfMemory || p.readOutput() != "" {
					t.Errorf("exit = %+v, output = %q, expected IsOutOfMemory and no error", exit, p.readOutput())
				}
			})
		})
	}
}

func TestPolledJobCannotPreallocateMoreThanItsMemory(t *testing.T) {
	startProgram(t, `
import errno
assert libc.posix_fallocate(os.open("/tmp/data", os.O_CREAT | os.O_RDWR), ctypes.c_long(0), ctypes.c_long(48 * MIB)) == errno.EDQUOT
os.posix_fallocate(os.open("data", os.O_CREAT | os.O_RDWR), 0, 48 * MIB)`, 32<<20, 64<<20).requireSuccess()
}

func TestPauseEndsAJobThatIsOverALimit(t *testing.T) {
	for limitName, path := range map[string]string{"memory_bytes": "/tmp/data", "state_bytes": "data"} {
		t.Run(limitName, func(t *testing.T) {
			// A periodic check that precedes the pause gives the same result.
			for range 3 {
				p := startProgram(t, fmt.Sprintf(`
file = os.open(%q, os.O_CREAT | os.O_WRONLY)
for _ in range(17): create_file(file, MIB)
print("ready")
hold()`, path), 16<<20, 16<<20)
				require.WaitUntil(t, "the program is ready", func() bool { return p.readOutput() != "" || p.HasFailed() })

				p.pause()

				if !p.HasFailed() || !strings.Contains(p.Wait().Failure, limitName) {
					t.Fatalf("HasFailed() = %t, expected a failure that names %s", p.HasFailed(), limitName)
				}
			}
		})
	}
}

func TestKillOfAnotherProcessSparesAPolledJobWhoseChildHasExited(t *testing.T) {
	t.Parallel()
	p := startProgram(t, `
print("ready")
while not os.path.exists("proceed"): time.sleep(0.01)
if os.fork() == 0: os._exit(0)
os.wait()
print("reaped")
hold()`, 64<<20, 1<<20)
	require.WaitUntil(t, "the program is ready", func() bool { return strings.Contains(p.readOutput(), "ready") })
	tree, detector := &processTree{initID: p.initID}, &hostKillDetector{}
	detector.checkKills(tree)
	require.NoError(t, os.WriteFile(filepath.Join(p.directory, "proceed"), nil, 0o644))
	require.WaitUntil(t, "the child has exited", func() bool { return strings.Contains(p.readOutput(), "reaped") })

	detector.killCount-- // As after the kill of a process outside the job.

	var violation error
	if exit := detector.checkKills(tree); exit != nil {
		violation = fmt.Errorf("exit = %+v, expected the job to go on", exit)
	}
	require.ExpectedFailure(t, "polled-job-takes-other-kill", violation)
}
