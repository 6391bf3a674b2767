package exec

import (
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestTimeoutsInTheEngineCountAPause(t *testing.T) {
	t.Parallel()
	first := startProcessScript(t, `python3 -uc '
import ctypes, os, time
c, timeout = ctypes.CDLL(None), (ctypes.c_long * 2)(3600, 0)
checks = [lambda: c.poll(None, 0, 3600_000) == 0, lambda: c.ppoll(None, 0, timeout, None) == 0,
    lambda: c.select(0, None, None, None, timeout) == 0 and list(timeout) == [0, 0],
    lambda: c.syscall(`+strconv.Itoa(unix.SYS_FUTEX)+`, (ctypes.c_int * 1)(), 0, 0, timeout) == -1]
for check_timeout in checks:
    if (child := os.fork()) == 0: os._exit(not check_timeout())
    while ") S " not in open(f"/proc/{child}/stat").read(): time.sleep(0.01)
print("waiting")
print([os.wait()[1] for _ in checks])'`)
	first.waitForOutput("waiting")
	second := first.saveAndStop()
	second.backdateImage()
	second.startWithEngine()
	require.NoError(t, second.checkLastLine("[0, 0, 0, 0]"))
}

func TestEngineAppliesSocketTimeoutsToAcceptAndConnect(t *testing.T) {
	t.Parallel()
	const script = `python3 -uc '
import errno, signal, socket, struct
signal.alarm(50)
def create_socket(family):
    result = socket.socket(family)
    for option in socket.SO_RCVTIMEO, socket.SO_SNDTIMEO: result.setsockopt(socket.SOL_SOCKET, option, struct.pack("qq", 0, 50_000))
    return result
for family, address in (socket.AF_UNIX, "/tmp/server"), (socket.AF_INET, ("127.0.0.1", 0)):
    server, *clients = [create_socket(family) for _ in range(7)]
    server.bind(address); server.listen(1)
    try: server.accept()
    except OSError as error: print(errno.errorcode[error.errno], end=" ")
    print(errno.errorcode[max(client.connect_ex(server.getsockname()) for client in clients)], end=" ")
print("done")'`
	const expected = "EAGAIN EAGAIN EAGAIN EINPROGRESS done"
	require.NoError(t, startScript(t, script).checkLastLine(expected))
	require.NoError(t, startProcessScript(t, script).checkLastLine(expected))
}
