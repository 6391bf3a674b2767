package sandbox

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestStopDoesNotEndAWait(t *testing.T) {
	p := startProgram(t, `print("result", libc.epoll_wait(libc.epoll_create1(0), ctypes.create_string_buffer(16), 1, 10_000))`, 1<<30, 1<<20)
	p.stopPeriodically()
	p.requireSuccess()
	var violation error
	if output := p.readOutput(); !strings.Contains(output, "result 0") {
		violation = fmt.Errorf("output = %q, expected a timeout", output)
	}
	require.ExpectedFailure(t, "pause-interrupts-calls-on-arm64", violation)
}
