package exec

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/driver/joblog"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestCallOfAJobOverItsMemoryCommitsNothing(t *testing.T) {
	for name, test := range map[string]struct {
		config Config
		script string
	}{
		"killed child": {Config{}, "umbra allocate | umbra stage frame; umbra checkpoint"},
		"polled /tmp":  {Config{DisableCgroups: true}, "head -c 101M /dev/zero > /tmp/frame || true; echo | umbra stage frame; umbra checkpoint"},
	} {
		t.Run(name, func(t *testing.T) {
			d, err := New(test.config)
			sandboxtest.SkipIfUnavailable(t, err)
			j := newTestJob(t, &ledgerpb.Task{Epoch: 3, Spec: newLedgerSpec(test.script, func(spec *ledgerpb.Spec) {
				spec.MemoryBytes, spec.CheckpointMode = 100<<20, umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT
			})})
			j.allowsInconsistentCalls.Store(true)
			j.onCheckpoint = func() {
				if j.isConsistent() {
					t.Error("IsStateConsistent() = true during the call, expected false")
				}
			}

			j.start(d)

			if exit := <-j.exits; !exit.IsOutOfMemory {
				t.Errorf("exit = %+v, expected IsOutOfMemory", exit)
			}
		})
	}
}

func TestFullScratchDirectoryInProcessModeIsAMemoryKill(t *testing.T) {
	for _, directory := range []string{"/tmp", "/dev/shm"} {
		j := startProcessScript(t, "cat /dev/zero > "+directory+"/file || true", func(spec *ledgerpb.Spec) { spec.MemoryBytes = 64 << 20 })
		if exit := <-j.exits; !exit.IsOutOfMemory || j.readLog(joblog.Stderr) != "" {
			t.Errorf("%s: exit = %+v, stderr = %q, expected IsOutOfMemory and no failed write", directory, exit, j.readLog(joblog.Stderr))
		}
	}
}

func TestFailureFilesOfASuspendedJobAreCopies(t *testing.T) {
	j := startScript(t, `umask 022; echo first > tool; chmod 755 tool; echo > started; until test -e proceed; do sleep 0.01; done; echo second >> tool; stat -c '%a %h' tool`,
		func(spec *ledgerpb.Spec) { spec.FailurePaths = []string{"tool"} })
	require.WaitUntil(t, "the job has started", func() bool { return j.readState("started") != "" })

	j.Instance.(driver.FailureKeeping).KeepFailureFiles(t.Context())
	require.NoError(t, os.WriteFile(filepath.Join(j.StateDirectory, "proceed"), nil, 0o644))

	j.requireSuccess()
	if kept := require.Value(os.ReadFile(filepath.Join(locateFailureDirectory(j.Job), "tool"))); string(kept) != "first\n" || j.readLog(joblog.Stdout) != "755 1\n" {
		t.Errorf("kept content = %q, mode and link count = %q, expected the first line, 755 and 1", kept, j.readLog(joblog.Stdout))
	}
}

// mountSmallDisk returns the root of a new file system, and a function that fills it with the file "filler".
func mountSmallDisk(t *testing.T) (directory string, fillDisk func()) {
	directory = t.TempDir()
	if err := unix.Mount("tmpfs", directory, "tmpfs", 0, "size=16m"); errors.Is(err, unix.EPERM) {
		t.Skip("only root can mount a file system")
	} else {
		require.NoError(t, err)
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	return directory, func() {
		if err := os.WriteFile(filepath.Join(directory, "filler"), make([]byte, 16<<20+1), 0o600); !errors.Is(err, unix.ENOSPC) {
			t.Fatalf("error = %v, expected ENOSPC", err)
		}
	}
}

func TestJobNeverContinuesWithoutAnOutputThatAFullDiskRefused(t *testing.T) {
	d, err := New(Config{})
	sandboxtest.SkipIfUnavailable(t, err)
	scratchDirectory, fillDisk := mountSmallDisk(t)
	j := newTestJob(t, &ledgerpb.Task{Epoch: 3, Spec: newLedgerSpec("echo content | umbra stage frame || true; echo > continued")})
	j.ScratchDirectory = scratchDirectory
	fillDisk()

	j.start(d)

	if exit := <-j.exits; exit != (driver.Exit{Interrupted: true}) || j.readState("continued") != "" {
		t.Errorf("exit = %+v, continued = %q, expected an interruption within the call", exit, j.readState("continued"))
	}
}

func TestJobInProcessModeThatIgnoresAFullDiskIsInterrupted(t *testing.T) {
	// The supervisor kills an engine that does not answer a pause, as one does that is exiting.
	for name, ending := range map[string]string{"job succeeds": "", "engine ends": "; kill -KILL 1; sleep 600"} {
		t.Run(name, func(t *testing.T) {
			stateDirectory, fillDisk := mountSmallDisk(t)
			j := newTestJob(t, &ledgerpb.Task{Epoch: 3, Spec: newLedgerSpec(
				"touch data; echo ready; until test $(stat -f -c %a .) = 0; do sleep 0.01; done; echo row >> data || true"+ending,
				func(spec *ledgerpb.Spec) { spec.CheckpointMode = umbrav1.CheckpointMode_CHECKPOINT_MODE_PROCESS })})
			j.StateDirectory = stateDirectory
			j.startWithEngine()
			j.waitForOutput("ready")

			fillDisk()

			if exit := <-j.exits; !exit.Interrupted || !strings.Contains(exit.Failure, "disk was full") {
				t.Errorf("exit = %+v, expected an interruption for the full disk", exit)
			}
		})
	}
}
