package store

import (
	"io"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestStalledReaderOfASnapshotDoesNotBlockTheStore(t *testing.T) {
	f := openFixture(t, Config{FS: vfs.NewMem()})
	f.putTask("a", "task", succeeded)
	snapshot, result := require.Value(f.OpenSnapshot()), make(chan error, 1)
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() {
		_, err := snapshot.WriteTo(writer)
		writer.CloseWithError(snapshot.Close())
		result <- err
	}()
	require.Value(reader.Read(make([]byte, 1)))

	var isClosed atomic.Bool
	go func() {
		f.close()
		isClosed.Store(true)
	}()

	require.WaitUntil(t, "the store is closed", isClosed.Load)
	require.Value(io.ReadAll(reader))
	if <-result == nil {
		t.Error("the interrupted snapshot has no error")
	}
}
