package checkpoint

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestRecoveryPointSkipsStoredChunksAndCheckpointReadsThem(t *testing.T) {
	t.Parallel()
	const stateBytes = maxAlwaysCheckedBytes + 1<<20
	origin, partner, source := startCell(t, "origin", nil), startCell(t, "partner", nil), createSource(t, stateBytes)
	var readBytes [2]atomic.Int64
	for index, cell := range []*testCell{origin, partner} {
		cell.store.readAt = func(file *os.File, data []byte, offset int64) (int, error) {
			readBytes[index].Add(int64(len(data)))
			return file.ReadAt(data, offset)
		}
	}
	for sequence, isPoint := range []bool{true, true, false} {
		version := Version{1, uint64(sequence + 1)}
		writeFileAt(t, filepath.Join(source.directory, "state"), 0, generateBytes(byte(sequence+2), minChunkSize))

		require.Value(origin.store.Capture(t.Context(), CaptureRequest{Object: testObject, Version: version, State: source, Metadata: []byte("label"), IsRecoveryPoint: isPoint}))
		require.NoError(t, require.Value(origin.ReplicateWithOptions(t.Context(), testObject, version, []Peer{partner.peer}, 0, PushOptions{IsRecoveryPoint: isPoint}))[0].Err)

		for index := range readBytes {
			byteCount := readBytes[index].Swap(0)
			t.Logf("version %s: cell %d read %d stored bytes", version, index, byteCount)
			if sequence == 1 && byteCount > stateBytes/50 || !isPoint && byteCount < stateBytes-maxChunkSize {
				t.Errorf("isPoint=%t: cell %d read %d of %d stored bytes", isPoint, index, byteCount, stateBytes)
			}
		}
	}
	requireRestores(t, partner.store, Version{1, 3}, source)
}

func TestPeriodicPointReplacesSharedChunkThatIsCorrupt(t *testing.T) {
	t.Parallel()
	store, source := NewStore(t.TempDir()), createSource(t, maxAlwaysCheckedBytes+1)
	capturePoint := func(sequence uint64) {
		require.Value(store.Capture(t.Context(), CaptureRequest{Object: testObject, Version: Version{1, sequence}, State: source, Metadata: []byte("label"), IsRecoveryPoint: true}))
	}
	capturePoint(1)
	corruptChunk(t, store, 0)

	capturePoint(2)

	require.ExpectedFailure(t, "periodic-point-skips-old-chunks", store.ScrubVersions(t.Context(), testObject, Version{1, 2}))
}
