package sandbox

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestPauseDoesNotShortenAMessageCall(t *testing.T) {
	for name, source := range map[string]string{
		"recvmsg with a control buffer": `left.send(b"ab")
check_call(lambda: print("complete", right.recvmsg(4, 64, socket.MSG_WAITALL)[0] == b"abcd"), None, lambda: left.send(b"cd"))`,
		"sendmmsg": `vector = (ctypes.c_size_t * 2)(ctypes.cast(DATA, ctypes.c_void_p).value, len(DATA))
message = (ctypes.c_size_t * 8)(0, 0, ctypes.addressof(vector), 1)
def send_message():
    assert libc.sendmmsg(left.fileno(), message, 1, 0) == 1
    print("complete", message[7] == len(DATA))
    left.close()
check_call(send_message, None, lambda: right.makefile("rb").read())`,
	} {
		t.Run(name, func(t *testing.T) {
			p := pauseBlockedProgram(t, source)
			p.requireSuccess()
			var violation error
			if output := p.readOutput(); !strings.Contains(output, "True") {
				violation = fmt.Errorf("output = %q, expected a complete transfer", output)
			}
			require.ExpectedFailure(t, "pause-shortens-message-calls", violation)
		})
	}
}
