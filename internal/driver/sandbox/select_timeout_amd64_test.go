package sandbox

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestTimeoutOfSelectCountsAPause(t *testing.T) {
	p := startProgram(t, blockingPrelude+`
timeout, descriptors, started_at = (ctypes.c_long * 2)(600, 0), ctypes.c_long(1 << reader), time.monotonic()
check_call(lambda: libc.select(reader + 1, ctypes.byref(descriptors), None, None, timeout), 1, lambda: os.write(writer, b"x"))
print("is late:", time.monotonic() - started_at + timeout[0] + timeout[1] / 1e6 > 600.4)`, 1<<30, 1<<20)
	require.WaitUntil(t, "the call blocks", func() bool { return strings.Contains(p.readOutput(), "blocked") || p.HasFailed() })
	p.pause()
	time.Sleep(500 * time.Millisecond)
	require.NoError(t, os.WriteFile(filepath.Join(p.directory, "go"), nil, 0o644))
	p.Resume()
	p.requireSuccess()
	var violation error
	if output := p.readOutput(); strings.Contains(output, "is late: True") {
		violation = fmt.Errorf("output = %q, expected an unchanged deadline", output)
	}
	require.ExpectedFailure(t, "pause-prolongs-select", violation)
}
