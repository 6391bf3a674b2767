package sandbox

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// batchPrelude defines create_batch, which returns an array of struct mmsghdr with one message for each buffer.
const batchPrelude = `
vectors = []
def create_batch(*buffers):
    vectors.extend((ctypes.c_size_t * 2)(ctypes.cast(buffer, ctypes.c_void_p).value, len(buffer)) for buffer in buffers)
    return (ctypes.c_size_t * 8 * len(buffers))(*((0, 0, ctypes.addressof(vector), 1) for vector in vectors))
`

func TestPauseDoesNotShortenAMessageCall(t *testing.T) {
	for name, source := range map[string]string{
		"recvmsg with a control buffer": `left.send(DATA[:9])
check_call(lambda: right.recvmsg(len(DATA), 64, socket.MSG_WAITALL)[0], DATA, lambda: left.sendall(DATA[9:]))`,
		"sendmmsg": `parts = DATA[:MIB], DATA[MIB:]; batch = create_batch(*parts)
check_call(lambda: (libc.sendmmsg(left.fileno(), batch, 2, 0), batch[0][7], batch[1][7]), (2, MIB, len(DATA) - MIB), lambda: read_data(right.detach()))`,
		"recvmmsg": `left, right = socket.socketpair(type=socket.SOCK_DGRAM); left.send(b"a")
parts = [ctypes.create_string_buffer(8) for _ in range(2)]; batch = create_batch(*parts)
check_call(lambda: (libc.recvmmsg(right.fileno(), batch, 2, 0, None), parts[0].value, parts[1].value), (2, b"a", b"b"), lambda: left.send(b"b"))`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pauseBlockedProgram(t, batchPrelude+source).requireSuccess()
		})
	}
}

func TestPauseDoesNotSplitAMessageWithDescriptors(t *testing.T) {
	p := pauseBlockedProgram(t, `left.send(b"ab")
def receive_message():
    data, control, _, _ = right.recvmsg(4, 64, socket.MSG_WAITALL)
    print("first call", data.decode())
    if len(data) < 4:
        rest, control, _, _ = right.recvmsg(2, 64, socket.MSG_WAITALL)
        data += rest
    return data, len(control)
check_call(receive_message, (b"abcd", 1), lambda: socket.send_fds(left, [b"cd"], [reader]))`)
	p.requireSuccess()
	var violation error
	if output := p.readOutput(); !strings.Contains(output, "abcd") {
		violation = fmt.Errorf("output = %q, expected a complete transfer", output)
	}
	require.ExpectedFailure(t, "pause-shortens-message-calls", violation)
}

func TestPauseDoesNotShortenAPeekWithAnOffsetOrInABatch(t *testing.T) {
	const prelude = batchPrelude + tcpPrelude + `
SO_PEEK_OFF, FLAGS = 42, int(socket.MSG_PEEK | socket.MSG_WAITALL)
def set_offset():
    try: right.setsockopt(socket.SOL_SOCKET, SO_PEEK_OFF, 1)
    except OSError: print("blocked, unsupported"); os._exit(0)
def get_offset(): return right.getsockopt(socket.SOL_SOCKET, SO_PEEK_OFF)
parts = [ctypes.create_string_buffer(3) for _ in range(2)]; batch = create_batch(*parts)
def peek_batch(): return libc.recvmmsg(right.fileno(), batch, 2, FLAGS, None), parts[0].raw, parts[1].raw
def send_rest(): left.send(b"cdefgh")
left.send(b"ab")
`
	for name, source := range map[string]string{
		"offset":           `set_offset(); check_call(lambda: (right.recv(4, FLAGS), get_offset()), (b"bcde", 5), send_rest)`,
		"batch":            `check_call(peek_batch, (2, b"abc", b"abc"), send_rest)`,
		"batch and offset": `set_offset(); check_call(lambda: (peek_batch(), get_offset()), ((2, b"bcd", b"efg"), 7), send_rest)`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := pauseBlockedProgram(t, prelude+source+`
assert right.recv(8, socket.MSG_WAITALL) == b"abcdefgh"`)
			p.requireSuccess()
			if strings.Contains(p.readOutput(), "unsupported") {
				t.Skip("TCP has SO_PEEK_OFF only since Linux 6.9")
			}
		})
	}
}

func TestPauseDoesNotDropTheCredentialsOfAMessage(t *testing.T) {
	p := pauseBlockedProgram(t, `right.setsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED, 1); left.send(b"ab")
def receive_message():
    data, control, _, _ = right.recvmsg(4, 64, socket.MSG_WAITALL)
    print("received", data.decode(), len(control))
check_wait(receive_message, None, lambda: left.send(b"cd"))`)
	p.requireSuccess()
	var violation error
	if output := p.readOutput(); !strings.Contains(output, "received ab 1") {
		violation = fmt.Errorf("output = %q, expected the first sender's data and credentials", output)
	}
	require.ExpectedFailure(t, "pause-shortens-message-calls", violation)
}
