package sandbox

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestJobHasWhatCommonProgramsNeed(t *testing.T) {
	for name, source := range map[string]string{
		"terminal": `
child, terminal = os.forkpty()
if child == 0: os.write(os.open("/dev/tty", os.O_RDWR), b"x"); hold()
assert os.read(terminal, 1) == b"x"`,
		"shared memory above the storage limit": `
import errno
for descriptor in os.open("/dev/shm/segment", os.O_CREAT | os.O_RDWR), os.memfd_create("segment"): os.posix_fallocate(descriptor, 0, 8 * MIB)
assert libc.posix_fallocate(os.open("file", os.O_CREAT | os.O_RDWR), ctypes.c_long(0), ctypes.c_long(8 * MIB)) == errno.EDQUOT`,
		"limits of its own processes": `
import resource
for process_id in os.getpid(), subprocess.Popen(["/bin/sleep", "60"]).pid: resource.prlimit(process_id, resource.RLIMIT_NOFILE, (100, 100))`,
		"configuration of Java": `
import glob
for path in glob.glob("/usr/lib/jvm/*/conf/security/java.securit[y]"): open(path)`,
		"limits in its cgroup": `
assert all(line.endswith(":/\n") for line in open("/proc/self/cgroup"))
mounts = [line.split() for line in open("/proc/self/mountinfo") if " - cgroup" in line]
def read_limit(*names):
    paths = [f"{mount[4]}/{name}" for mount in mounts if mount[3] == "/" for name in names]
    path, = filter(os.path.exists, paths)
    assert not os.access(path, os.W_OK)
    return int(open(path).read().split()[0])
assert read_limit("memory.max", "memory.limit_in_bytes") == 1 << 30 and read_limit("cpu.max", "cpu.cfs_quota_us") == 300_000`,
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachLimiter(t, func(t *testing.T, limiter option) {
				startProgram(t, source, 1<<30, 1<<20, limiter, func(_ *testing.T, config *testConfig) { config.CoreCount = 3 }).requireSuccess()
			})
		})
	}
}

func TestJobLeavesInotifyInstancesToOthers(t *testing.T) {
	t.Parallel()
	startProgram(t, `
host_limit = int(open("/proc/sys/fs/inotify/max_user_instances").read())
assert libc.inotify_init() >= 0 and any(libc.inotify_init() < 0 for _ in range(host_limit // 8))`, 1<<30, 1<<20).requireSuccess()
}

func TestLocksOnHostFilesApplyWithinOneJob(t *testing.T) {
	t.Parallel()
	const lockPrelude = `
import fcntl
def try_lock(path, operation=fcntl.LOCK_EX):
    descriptor = os.open(path, os.O_RDONLY)
    if libc.flock(descriptor, operation | fcntl.LOCK_NB) == 0: return descriptor
    os.close(descriptor)
open("own", "w").close()
PATHS = "/usr/bin/env", "/usr", "/dev/null", "/umbra/bin/umbra", "own"
`
	startUntilReady(t, lockPrelude+"assert all(map(try_lock, PATHS)); print('ready'); time.sleep(600)")
	startProgram(t, lockPrelude+`
for path in PATHS:
    descriptor = try_lock(path)
    assert descriptor and not try_lock(path) and not try_lock(path, fcntl.LOCK_SH)
    fcntl.flock(descriptor, fcntl.LOCK_SH)
    os.close(try_lock(path, fcntl.LOCK_SH))
    duplicate = os.dup(descriptor)
    os.close(descriptor)
    waiter = threading.Thread(target=fcntl.flock, args=(other := os.open(path, os.O_RDONLY), fcntl.LOCK_EX))
    waiter.start()
    waiter.join(0.05)
    assert waiter.is_alive()
    os.close(duplicate)
    waiter.join()
    fcntl.flock(other, fcntl.LOCK_UN)
    assert try_lock(path)`, 1<<30, 1<<20).requireSuccess()
}

func TestLockKeepsNoFileOpenThatItsJobHasClosed(t *testing.T) {
	t.Parallel()
	startProgram(t, `
import fcntl, select
for reader, writer in os.pipe(), [end.detach() for end in socket.socketpair()], os.openpty():
    fcntl.flock(writer, fcntl.LOCK_EX)
    os.close(writer)
    assert select.select([reader], [], [], 30)[0], os.readlink(f"/proc/self/fd/{reader}")`, 1<<30, 1<<20).requireSuccess()
}

func TestFailureAfterARefusedAllocationIsALackOfMemory(t *testing.T) {
	const allocate = `assert libc.posix_fallocate(os.open("/dev/shm/segment", os.O_CREAT | os.O_RDWR), ctypes.c_long(0), ctypes.c_long(100 * MIB)) != 0` + "\n"
	runWithEachLimiter(t, func(t *testing.T, limiter option) {
		t.Parallel()
		for _, storageBytes := range []int64{1 << 20, 1 << 30} {
			if exit := startProgram(t, allocate+"exit(3)", 64<<20, storageBytes, limiter).Wait(); exit.Code != 3 || !exit.IsOutOfMemory {
				t.Errorf("storageBytes=%d: exit = %+v, expected code 3 and a lack of memory", storageBytes, exit)
			}
		}
		startProgram(t, allocate, 64<<20, 1<<20, limiter).requireSuccess()
	})
}

func TestRecordLocksOnDevicesApplyWithinOneJob(t *testing.T) {
	t.Parallel()
	const tryLock = `result = libc.lockf(os.open("/dev/full", os.O_WRONLY), os.F_TLOCK, ctypes.c_long(0))` + "\n"
	startUntilReady(t, tryLock+"print('ready'); time.sleep(600)")
	p := startProgram(t, tryLock+"print(result)", 1<<30, 1<<20)
	p.requireSuccess()
	var violation error
	if p.readOutput() != "0\n" {
		violation = errors.New("a job saw another's lock on /dev/full")
	}
	require.ExpectedFailure(t, "record-locks-on-devices", violation)
}

func TestLimitsApplyToAProcessThatIsNotDumpable(t *testing.T) {
	expectViolations(t, "state_bytes=4194304", 256<<20, 4<<20, map[string]string{"unlinked file": clearDumpable + "create_unlinked_file(5 * MIB)"})
	expectViolations(t, "memory_bytes=16777216", 16<<20, 1<<20, map[string]string{
		"socket buffers": clearDumpable + "pairs = [socket.socketpair() for _ in range(300)]\nfor pair in pairs: pair[0].send(bytes(100_000))",
	})
}

const clearDumpable = "assert libc.prctl(4, 0, 0, 0, 0) == 0 # PR_SET_DUMPABLE\n"

func TestJobSeesAnUpgradeOfASystemDirectory(t *testing.T) {
	const directory, childVariable = "/etc/ssl/certs", "UMBRA_TEST_HAS_OWN_MOUNTS"
	if os.Getenv(childVariable) == "" {
		createProgram(t, "", 1<<30, 1<<20) // It skips the test on a host without sandboxes.
		child := exec.CommandContext(t.Context(), require.Value(os.Executable()), "-test.run=^"+t.Name()+"$")
		child.Env, child.SysProcAttr = append(os.Environ(), childVariable+"=1"), &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNS}
		if os.Geteuid() != 0 {
			child.SysProcAttr.Cloneflags, child.SysProcAttr.AmbientCaps = unix.CLONE_NEWUSER, []uintptr{unix.CAP_SYS_ADMIN}
			child.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{ContainerID: os.Geteuid(), HostID: os.Geteuid(), Size: 1}}
			child.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{ContainerID: os.Getegid(), HostID: os.Getegid(), Size: 1}}
		}
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	require.NoError(t, unix.Mount("tmpfs", directory, "tmpfs", 0, ""))
	installVersion := func(version string) {
		require.NoError(t, os.WriteFile(directory+"/new", []byte(version), 0o644))
		require.NoError(t, os.Rename(directory+"/new", directory+"/file"))
	}
	installVersion("1")
	p := startUntilReady(t, `
assert open("`+directory+`/file").read() == "1"
print("ready")
while not os.path.exists("upgraded"): time.sleep(0.001)
assert open("`+directory+`/file").read() == "2"`)

	installVersion("2")

	require.NoError(t, os.WriteFile(filepath.Join(p.directory, "upgraded"), nil, 0o644))
	p.requireSuccess()
}

func TestCgroupViewOfVersion1HasBothMemoryLimits(t *testing.T) {
	files := listCgroupFiles(Spec{MemoryBytes: 400e6}, false)
	for _, name := range []string{"memory.limit_in_bytes", "memory.soft_limit_in_bytes"} {
		if limit := files["memory/"+name]; limit != "400000000" {
			t.Errorf("%s = %q, expected 400000000", name, limit)
		}
	}
}
