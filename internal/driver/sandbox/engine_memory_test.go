package sandbox

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestTouchPagesAllocatesOnlyItsRangeOfAMemoryFileAndKeepsItsContent(t *testing.T) {
	const size = 8 << 20
	descriptor := require.Value(unix.MemfdCreate("runsc-memory", 0))
	defer unix.Close(descriptor)
	require.NoError(t, unix.Ftruncate(descriptor, size))
	memory := require.Value(unix.Mmap(descriptor, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
	defer func() { require.NoError(t, unix.Munmap(memory)) }()
	memory[size/2] = 7
	var status unix.Stat_t
	require.NoError(t, unix.Fstat(descriptor, &status))

	touchPages(os.Getpid(), findMapping(readText("/proc/self/maps"), status.Ino)+size/2, size/4)

	require.NoError(t, unix.Fstat(descriptor, &status))
	if allocatedBytes := status.Blocks * sectorBytes; allocatedBytes != size/4 || memory[size/2] != 7 {
		t.Errorf("allocated bytes = %d, first byte = %d, expected %d and 7", allocatedBytes, memory[size/2], size/4)
	}
}
