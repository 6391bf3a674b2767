package sandbox

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// Each call stores its remaining time, which the pause must have reduced, and by no more than the time that has passed.
func TestTimeoutOfSelectCountsAPause(t *testing.T) {
	for name, source := range map[string]string{
		"select":   `UNIT, arguments = 1e-6, (23, reader + 1, descriptors, None, None, timeout)`,
		"pselect6": `UNIT, arguments = 1e-9, (270, reader + 1, descriptors, None, None, timeout, None)`,
		"ppoll":    `UNIT, arguments = 1e-9, (271, (ctypes.c_int * 2)(reader, select.POLLIN), 1, timeout, None, 8)`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startProgram(t, blockingPrelude+`
timeout, descriptors, started_at = (ctypes.c_long * 2)(600, 0), (ctypes.c_long * 1)(1 << reader), time.monotonic()
`+source+`
check_call(lambda: libc.syscall(*arguments), 1, lambda: os.write(writer, b"x"))
counted = 600 - timeout[0] - timeout[1] * UNIT
assert 0.9 < counted < time.monotonic() - started_at, counted`, 1<<30, 1<<20)
			require.WaitUntil(t, "the call blocks", func() bool { return strings.Contains(p.readOutput(), "blocked") || p.HasFailed() })
			p.pause()
			time.Sleep(time.Second)
			require.NoError(t, os.WriteFile(filepath.Join(p.directory, "go"), nil, 0o644))
			p.Resume()
			p.requireSuccess()
		})
	}
}
