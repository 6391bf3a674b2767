package sandbox

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// Each call stores its remaining time in a mapped file, at the stop and at its return. Its descriptor is ready when the pause
// ends, so only the pause can reduce that time in between. The call must count no more than the time that has passed.
func TestTimeoutOfSelectCountsAPause(t *testing.T) {
	const pauseDuration = time.Second
	for name, test := range map[string]struct {
		unit   time.Duration
		source string
	}{
		"select":   {time.Microsecond, `UNIT, arguments = 1e-6, (23, reader + 1, descriptors, None, None, timeout)`},
		"pselect6": {time.Nanosecond, `UNIT, arguments = 1e-9, (270, reader + 1, descriptors, None, None, timeout, None)`},
		"ppoll":    {time.Nanosecond, `UNIT, arguments = 1e-9, (271, (ctypes.c_int * 2)(reader, select.POLLIN), 1, timeout, None, 8)`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startProgram(t, blockingPrelude+`
os.mkfifo("go.fifo"); reader = os.open("go.fifo", os.O_RDWR)
timeout = (ctypes.c_long * 2).from_buffer(mmap.mmap(create_file(os.open("timeout", os.O_CREAT | os.O_RDWR, 0o644), 16), 16))
timeout[:], descriptors, started_at = (600, 0), (ctypes.c_long * 1)(1 << reader), time.monotonic()
`+test.source+`
check_call(lambda: libc.syscall(*arguments), 1, lambda: None)
counted = 600 - timeout[0] - timeout[1] * UNIT
assert counted < time.monotonic() - started_at, counted`, 1<<30, 1<<20)
			readRemainingTime := func() time.Duration {
				data, err := os.ReadFile(filepath.Join(p.directory, "timeout"))
				require.NoError(t, err)
				return time.Duration(binary.NativeEndian.Uint64(data))*time.Second + time.Duration(binary.NativeEndian.Uint64(data[wordBytes:]))*test.unit
			}
			require.WaitUntil(t, "the call blocks", func() bool { return strings.Contains(p.readOutput(), "blocked") || p.HasFailed() })
			p.pause()
			remainingAtStop := readRemainingTime()
			time.Sleep(pauseDuration)
			for _, fileName := range []string{"go", "go.fifo"} {
				require.NoError(t, os.WriteFile(filepath.Join(p.directory, fileName), []byte("x"), 0o644))
			}
			p.Resume()
			p.requireSuccess()
			if counted := remainingAtStop - readRemainingTime(); counted < pauseDuration {
				t.Errorf("the call counted %v of the pause, expected at least %v", counted, pauseDuration)
			}
		})
	}
}
