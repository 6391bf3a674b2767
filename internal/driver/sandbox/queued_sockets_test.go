package sandbox

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

const socketQueuePrelude = `
def queue_sockets(count):
    carrier = socket.socketpair()
    for _ in range(count):
        writer, reader = socket.socketpair()
        writer.send(bytes(100_000))
        keep_queued(reader.detach(), carrier)
    return carrier[1].detach()
`

func TestMemoryLimitCountsQueuedSockets(t *testing.T) {
	expectViolations(t, "memory_bytes=16777216", 16<<20, 1<<20, map[string]string{
		"in an open socket":  socketQueuePrelude + "for _ in range(4): queue_sockets(50)",
		"in a queued socket": socketQueuePrelude + "for _ in range(4): keep_queued(queue_sockets(50))",
	})
	startProgram(t, socketQueuePrelude+"queue_sockets(100); time.sleep(0.3)", 32<<20, 1<<20).requireSuccess()
}

const queuePipes = `
for _ in range(20):
    reader, writer = os.pipe2(os.O_NONBLOCK)
    libc.fcntl(writer, 1031, MIB) # F_SETPIPE_SZ
    os.close(create_file(writer, MIB))
    keep_queued(reader)
`

func TestCgroupCountsQueuedPipes(t *testing.T) {
	t.Parallel()
	if exit := startProgram(t, queuePipes, 16<<20, 1<<20, useCgroup).Wait(); !strings.Contains(exit.Failure, "memory_bytes") {
		t.Errorf("exit = %+v, expected a failure that names memory_bytes", exit)
	}
}

func TestMemoryLimitCountsQueuedPipes(t *testing.T) {
	p := startProgram(t, queuePipes+`time.sleep(0.5)`, 16<<20, 1<<20)
	var violation error
	if exit := p.Wait(); exit == (Exit{}) {
		violation = fmt.Errorf("exit = %+v, expected a failure that names memory_bytes", exit)
	} else if !strings.Contains(exit.Failure, "memory_bytes") {
		t.Fatalf("exit = %+v, output = %q", exit, p.readOutput())
	}
	require.ExpectedFailure(t, "queued-descriptors-unmetered", violation)
}
