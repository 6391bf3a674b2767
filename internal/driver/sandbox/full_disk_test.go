package sandbox

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// fullDiskPrelude opens two files, and continues once the test has filled the disk.
const fullDiskPrelude = `
def ignore_error(function):
    try: function()
    except OSError as error: print(error)
file, unlinked = os.open("data", os.O_CREAT | os.O_WRONLY), create_unlinked_file(0)
time.sleep(0.05) # This exceeds a tick of the clock of file times.
print("ready")
while os.statvfs(".").f_bavail > 0: time.sleep(0.01)
`

// startOnFullDisk runs source on a file system of its own, which the file at fillerPath has filled by then.
func startOnFullDisk(t *testing.T, source, mountOptions string, limiter option) (p testProgram, fillerPath string) {
	disk := t.TempDir()
	if err := unix.Mount("tmpfs", disk, "tmpfs", 0, "size=16m"+mountOptions); errors.Is(err, unix.EPERM) {
		t.Skip("only root can mount a file system")
	} else {
		require.NoError(t, err)
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(disk, unix.MNT_DETACH)) })
	p = startUntilReady(t, fullDiskPrelude+source, limiter, func(t *testing.T, config *testConfig) {
		config.StateDirectory = filepath.Join(disk, "state")
		require.NoError(t, os.Mkdir(config.StateDirectory, 0o700))
	})
	p.pause() // Its check separates the writes of the prelude from the shortage.
	fillerPath = filepath.Join(disk, "filler")
	if err := os.WriteFile(fillerPath, make([]byte, 16<<20+1), 0o600); !errors.Is(err, unix.ENOSPC) {
		t.Fatalf("error = %v, expected ENOSPC", err)
	}
	p.Resume()
	return p, fillerPath
}

func TestJobThatIgnoresAFullDiskIsInterrupted(t *testing.T) {
	for name, source := range map[string]string{
		"success":       `ignore_error(lambda: os.write(file, b"x"))`,
		"running job":   `ignore_error(lambda: os.write(file, b"x")); time.sleep(600)`,
		"removed file":  `ignore_error(lambda: os.write(file, b"x")); os.close(file); os.remove("data")`,
		"unlinked file": `ignore_error(lambda: os.write(unlinked, b"x")); time.sleep(600)`,
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachLimiter(t, func(t *testing.T, limiter option) {
				p, _ := startOnFullDisk(t, source, "", limiter)
				if exit := p.Wait(); exit != fullDiskExit {
					t.Errorf("exit = %+v, output = %q, expected %+v", exit, p.readOutput(), fullDiskExit)
				}
			})
		})
	}
}

func TestJobThatWritesOnlyBeforeAndAfterAFullDiskContinues(t *testing.T) {
	runWithEachLimiter(t, func(t *testing.T, limiter option) {
		p, fillerPath := startOnFullDisk(t, `
print("full")
while not os.path.exists("/tmp/proceed"): time.sleep(0.01)
os.write(file, b"x")`, "", limiter)
		require.WaitUntil(t, "the job has seen the full disk", func() bool { return strings.Contains(p.readOutput(), "full") })
		p.pause()
		p.Resume()
		require.NoError(t, os.Remove(fillerPath))
		p.pause()
		require.NoError(t, os.WriteFile(getRootPath(p.initID)+"/tmp/proceed", nil, 0o644))
		p.Resume()
		p.requireSuccess()
	})
}

func TestJobThatIgnoresAFailedCreationIsInterrupted(t *testing.T) {
	p, fillerPath := startOnFullDisk(t, `
while os.statvfs(".").f_ffree > 0: time.sleep(0.01)
ignore_error(lambda: os.mkdir("tiles"))`, ",nr_inodes=16", func(*testing.T, *testConfig) {})
	for index := 0; os.WriteFile(fmt.Sprint(fillerPath, index), nil, 0o600) == nil; index++ {
	}
	var violation error
	if exit := p.Wait(); exit != fullDiskExit {
		violation = fmt.Errorf("exit = %+v, output = %q, expected %+v", exit, p.readOutput(), fullDiskExit)
	}
	require.ExpectedFailure(t, "full-disk-damages-state", violation)
}
