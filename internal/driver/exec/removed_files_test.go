package exec

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/driver/gvisor"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
)

// removedFilesProgram uses removed files of each kind, and checks after each of three waits that they are unchanged and still work.
const removedFilesProgram = `
import mmap, os, shutil, socket, subprocess, time
root = os.open(".", os.O_RDONLY)
def create_file(name):
    descriptor = os.open(name, os.O_CREAT | os.O_RDWR, 0o640)
    os.write(descriptor, name.encode())
    return descriptor
os.makedirs("parent/directory")
files = {name: create_file(name) for name in ("sparse", "replaced", "linked", "twice", "mapped", "parent/child")}
os.pwrite(files["sparse"], b"x" * 5_000_000, 1 << 30), os.ftruncate(files["sparse"], 1 << 31)
os.close(create_file("new")), os.rename("new", "replaced")
os.mkdir("kept"), os.link("linked", "kept/link"), os.link("twice", "second")
second = os.open("second", os.O_RDONLY)
memory = mmap.mmap(files["mapped"], 6)
os.mkfifo("fifo")
fifo = os.open("fifo", os.O_RDWR)
listener, sender = socket.socket(socket.AF_UNIX), socket.socket(socket.AF_UNIX)
listener.bind("socket"), listener.listen(), sender.connect("socket")
receiver = listener.accept()[0]
shutil.copy("/bin/cat", "program")
child = subprocess.Popen("./program", stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
for name in "sparse", "linked", "twice", "second", "mapped", "parent/child", "fifo", "socket", "program": os.unlink(name)
os.chdir("parent/directory"), os.rmdir("directory", dir_fd=os.open("..", os.O_RDONLY)), os.rmdir("parent", dir_fd=root)
def describe_files():
    return [(s.st_ino, s.st_mode, s.st_uid, s.st_nlink, s.st_size, s.st_mtime_ns, s.st_ctime_ns) for s in map(os.stat, [*files.values(), second, "."])]
for index in range(3):
    before, value = describe_files(), b"%d" % index
    os.write(fifo, value), sender.send(value)
    print("waiting", index)
    while "go" not in os.listdir(root): time.sleep(0.01)
    os.unlink("go", dir_fd=root)
    assert sorted(os.listdir(root)) == ["kept", "replaced"], os.listdir(root)
    assert describe_files() == before, (describe_files(), before)
    for name, descriptor in files.items():
        assert os.pread(descriptor, len(name) + index, 0) == name.encode() + b"012"[:index], name
        os.write(descriptor, value)
    assert os.pread(files["sparse"], 5_000_002, (1 << 30) - 1) == b"\0" + b"x" * 5_000_000 + b"\0"
    for name, descriptor in ("twice", second), ("linked", os.open("kept/link", os.O_RDONLY, dir_fd=root)):
        assert os.pread(descriptor, 99, 0) == os.pread(files[name], 99, 0), name
    memory[:1] = value
    assert os.pread(files["mapped"], 1, 0) == value
    memory[:1] = b"m"
    child.stdin.write(value)
    assert os.read(fifo, 9) == receiver.recv(9) == child.stdout.read(1) == value
print("unchanged")
`

func TestJobKeepsTheFilesThatItHasRemoved(t *testing.T) {
	t.Parallel()
	if installed, err := gvisor.Find(); err == nil && !slices.Contains(installed.PatchLevels, gvisor.RemovedFilesPatchLevel) {
		sandboxtest.SkipIfUnavailable(t, fmt.Errorf("%s lacks %s: run deploy/install-runsc", installed.Path, gvisor.RemovedFilesPatchLevel))
	}
	j := startProcessScript(t, "python3 -u - <<'END'"+removedFilesProgram+"END")
	j.waitForOutput("waiting 0")

	j.pause()
	j.Resume()
	j.Instance.(driver.Imaging).TrimImage()
	if _, err := os.Stat(filepath.Join(j.StateDirectory, driver.ImageDirectoryName, removedDirectoryName)); !j.isConsistent() || err == nil {
		_, failure := j.describeImage()
		t.Fatalf("failure = %q, error = %v, expected an image, and no copies after its capture", failure, err)
	}
	j.createFile("go")
	j.waitForOutput("waiting 1")
	j = j.moveAndRelease()
	j.waitForOutput("waiting 2")

	require.NoError(t, j.moveAndRelease().checkLastLine("unchanged"))
}

// Only a user other than root needs the permission.
func TestRemovedFilesAreStagedInAReadOnlyDirectory(t *testing.T) {
	i, workingDirectory := &image{directory: t.TempDir()}, t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(i.directory, removedDirectoryName), 0o700))
	require.NoError(t, os.Chmod(workingDirectory, 0o555))
	defer func() { require.NoError(t, os.Chmod(workingDirectory, 0o700)) }()

	require.NoError(t, i.stageRemovedFiles(workingDirectory))

	require.Value(os.Stat(filepath.Join(workingDirectory, gvisor.RemovedFilesDirectoryName)))
	if mode := require.Value(os.Stat(workingDirectory)).Mode().Perm(); mode != 0o555 {
		t.Errorf("mode = %o, expected the job's 555", mode)
	}
}
