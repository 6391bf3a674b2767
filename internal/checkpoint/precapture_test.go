package checkpoint

import (
	"path/filepath"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestCaptureAfterPrecaptureWritesOnlyChangedChunks(t *testing.T) {
	store, source := NewStore(t.TempDir()), createSource(t, maxAlwaysCheckedBytes+1<<20)
	release, err := store.Precapture(t.Context(), testObject, source, 0, false)
	require.NoError(t, err)
	// A release in between must not sweep the chunks, although no version has them.
	require.NoError(t, store.ReleaseAllButLogs(testObject))
	storedBytes := sumPackBytes(t, store)
	writeFileAt(t, filepath.Join(source.directory, "state"), 5_000_000, []byte{1, 2, 3})
	version := captureState(t, store, source, 1).Version
	if addedBytes := sumPackBytes(t, store) - storedBytes; addedBytes == 0 || addedBytes > 64<<10 {
		t.Errorf("the capture added %d bytes to %d, expected one chunk", addedBytes, storedBytes)
	}
	release()
	requireRestores(t, store, version, source)
}

func TestPrecaptureSkipsSmallState(t *testing.T) {
	store := NewStore(t.TempDir())
	release, err := store.Precapture(t.Context(), testObject, createSource(t, 1<<20), 0, false)
	defer release()
	if storedBytes := sumPackBytes(t, store); err != nil || storedBytes != 0 {
		t.Errorf("stored %d bytes with the error %v, expected none", storedBytes, err)
	}
}

func TestDigestCacheDetectsEachChangedByteAndStaysBounded(t *testing.T) {
	cache, data := newDigestCache(), generateBytes(1, minChunkSize)
	var last chunk
	for offset := range data {
		data[offset]++
		last = cache.identifyChunk(data)
		require.NoError(t, last.verify(data))
	}
	cache.evictObsolete(&manifest{entries: []*entry{{fileContent: fileContent{extents: []extent{{chunk: last}}}}}}, 1)
	if len(cache.digests) != 1 || cache.identifyChunk(data) != last {
		t.Errorf("the cache has %d digests, expected only that of the live chunk", len(cache.digests))
	}
}
