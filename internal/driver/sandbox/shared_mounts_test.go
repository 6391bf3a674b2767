package sandbox

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
)

func TestSharedMountsMayOutnumberTheDescriptors(t *testing.T) {
	const descriptorLimit, childVariable = 200, "UMBRA_TEST_LOWERS_DESCRIPTOR_LIMIT"
	sandboxtest.SkipIfUnavailable(t, probeHost())
	if os.Getenv(childVariable) == "" { // A hard limit cannot be raised again.
		child := exec.CommandContext(t.Context(), require.Value(os.Executable()), "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}))
	spec := Spec{
		Command: []string{"/bin/sh", "-c", "for path in /inputs/*; do [ -s $path ] || exit 1; done"}, StateDirectory: t.TempDir(), MemoryBytes: 64 << 20, StorageBytes: 1 << 20,
		SharedDirectory: t.TempDir(), ReadOnlyMounts: map[string]string{}, GetLeaseExpiry: func() time.Time { return time.Now().Add(time.Minute) },
	}
	source := filepath.Join(spec.SharedDirectory, "file")
	require.NoError(t, os.WriteFile(source, []byte("content"), 0o644))
	for index := range 2 * descriptorLimit {
		spec.ReadOnlyMounts[fmt.Sprint("/inputs/", index)] = source
	}

	job, err := Start(t.Context(), spec, os.Stderr, os.Stderr)

	require.NoError(t, err)
	job.SetShare(1)
	testProgram{Sandbox: job, t: t}.requireSuccess()
}
