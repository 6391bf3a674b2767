package sandbox

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// keepSharedPages holds 64 MiB, of which one page in each 2 MiB stays mapped.
const keepSharedPages = `
libc.mmap.restype = ctypes.c_void_p
for _ in range(32):
    address = libc.mmap(None, ctypes.c_size_t(2 * MIB), mmap.PROT_WRITE, mmap.MAP_SHARED | mmap.MAP_ANONYMOUS, -1, ctypes.c_long(0))
    ctypes.memset(address, 1, 2 * MIB)
    libc.munmap(ctypes.c_void_p(address + mmap.PAGESIZE), ctypes.c_size_t(2 * MIB - mmap.PAGESIZE))
time.sleep(0.3)
`

func TestMemoryLimitCountsUnmappedSharedPages(t *testing.T) {
	t.Parallel()
	p := startProgram(t, keepSharedPages, 32<<20, 1<<20)
	var violation error
	if exit := p.Wait(); exit == (Exit{}) {
		violation = fmt.Errorf("exit = %+v, expected a failure that names memory_bytes", exit)
	} else if !exit.IsOutOfMemory {
		t.Fatalf("exit = %+v, output = %q", exit, p.readOutput())
	}
	require.ExpectedFailure(t, "job-hides-memory", violation)

	if exit := startProgram(t, keepSharedPages, 32<<20, 1<<20, useCgroup).Wait(); !exit.IsOutOfMemory {
		t.Errorf("with a cgroup, exit = %+v, expected IsOutOfMemory", exit)
	}
}

func TestJobWithANetworkCannotReachItsHostsLoopback(t *testing.T) {
	t.Parallel()
	listener := require.Value(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	source := fmt.Sprintf(`print("result", socket.socket().connect_ex(("127.0.0.1", %d)))`, listener.Addr().(*net.TCPAddr).Port)
	p := startProgram(t, source, 64<<20, 1<<20, func(_ *testing.T, config *testConfig) { config.AllowNetwork = true })

	p.requireSuccess()

	var violation error
	if strings.Contains(p.readOutput(), "result 0") {
		violation = fmt.Errorf("the job has connected to %s", listener.Addr())
	}
	require.ExpectedFailure(t, "network-jobs-share-host", violation)
}
