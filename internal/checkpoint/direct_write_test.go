package checkpoint

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
)

func TestCaptureDuringDirectWriteCachesNoStaleChunk(t *testing.T) {
	const fileBytes = 128 << 20
	store, source := NewStore(t.TempDir()), createSource(t, fileBytes)
	path := filepath.Join(source.directory, "state")
	file, err := os.OpenFile(path, os.O_WRONLY|unix.O_DIRECT, 0)
	if err != nil {
		sandboxtest.SkipIfUnavailable(t, fmt.Errorf("the file system lacks O_DIRECT: %w", err))
	}
	defer file.Close()
	aligned := require.Value(unix.Mmap(-1, 0, fileBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS))
	defer func() { require.NoError(t, unix.Munmap(aligned)) }()
	copy(aligned, generateBytes(2, fileBytes))
	initialTime := time.Unix(1, 0)
	require.NoError(t, os.Chtimes(path, initialTime, initialTime))
	require.NoError(t, file.Sync())
	captureState(t, store, source, 1)

	source.racyWindow = -time.Hour // The write counts as one that has outlasted the window.
	written := make(chan error, 1)
	go func() {
		_, err := file.WriteAt(aligned, 0)
		written <- err
	}()
	for len(written) == 0 && require.Value(file.Stat()).ModTime().Equal(initialTime) {
		time.Sleep(100 * time.Microsecond)
	}
	captureState(t, store, source, 2)
	require.NoError(t, <-written)

	requireRestores(t, store, captureState(t, store, source, 3).Version, source)
}
