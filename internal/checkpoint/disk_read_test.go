package checkpoint

import (
	"bytes"
	"os"
	"sync"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// isPageCached reports whether the page cache has the byte of file at offset.
func isPageCached(file *os.File, offset int64) bool {
	page := require.Value(unix.Mmap(int(file.Fd()), offset&^int64(os.Getpagesize()-1), 1, unix.PROT_READ, unix.MAP_SHARED))
	defer unix.Munmap(page) //nolint:errcheck // The mapping is valid.
	var residency byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&page[0])), 1, uintptr(unsafe.Pointer(&residency)))
	return errno == 0 && residency&1 != 0
}

// damageBeneathCache makes the first chunk of the store's only pack read as damaged from the disk, and as intact from the page cache.
func damageBeneathCache(t *testing.T, store *Store) {
	path := listFilesWithSuffix(t, store, packSuffix)[0]
	file := require.Value(os.Open(path))
	defer file.Close()
	if require.NoError(t, evictFromCache(file)); isPageCached(file, 0) {
		t.Skip("the temporary directory has no disk beneath its page cache")
	}
	require.Value(os.ReadFile(path))
	var mutex sync.Mutex
	isDamageCached := false
	store.readAt = func(file *os.File, data []byte, offset int64) (int, error) {
		mutex.Lock()
		defer mutex.Unlock()
		isDamagedRange := file.Name() == path && offset == 0
		isDamageCached = isDamageCached || isDamagedRange && !isPageCached(file, 0)
		count, err := file.ReadAt(data, offset)
		if isDamagedRange && isDamageCached {
			copy(data, bytes.Repeat([]byte("damage"), 4))
		}
		return count, err
	}
}

func TestCheckpointReplacesSharedChunkThatIsDamagedBeneathTheCache(t *testing.T) {
	origin, target, source := startCell(t, "origin", nil), startCell(t, "target", nil), createSource(t, minChunkSize)
	replicate(t, origin, captureState(t, origin.store, source, 1).Version, target)
	damageBeneathCache(t, origin.store)
	damageBeneathCache(t, target.store)

	version := captureState(t, origin.store, source, 2).Version
	require.NoError(t, replicate(t, origin, version, target)[0].Err)

	for _, store := range []*Store{origin.store, target.store} {
		for _, path := range listFilesWithSuffix(t, store, packSuffix) {
			file := require.Value(os.Open(path))
			require.NoError(t, evictFromCache(file))
			file.Close()
		}
		requireRestores(t, store, version, source)
	}
}
