package checkpoint

import (
	"bytes"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// corruptChunk damages the stored chunk that holds the bytes at offset of a source from createSource.
func corruptChunk(t *testing.T, store *Store, offset int) {
	t.Helper()
	marker := generateBytes(1, offset+32)[offset:]
	for _, path := range listFilesWithSuffix(t, store, packSuffix) {
		if index := bytes.Index(require.Value(os.ReadFile(path)), marker); index >= 0 {
			writeFileAt(t, path, int64(index), []byte("damage"))
			return
		}
	}
	t.Fatalf("no pack holds offset=%d", offset)
}

func TestLargeCheckpointReplacesSharedChunkThatIsCorrupt(t *testing.T) {
	origin, target, source := startCell(t, "origin", nil), startCell(t, "target", nil), createSource(t, maxAlwaysCheckedBytes+1)
	saveCheckpoint := func(sequence uint64) {
		_, err := origin.store.Capture(t.Context(), CaptureRequest{Object: testObject, Version: Version{1, sequence}, State: source, Metadata: []byte("label")})
		require.NoError(t, err)
		require.NoError(t, replicate(t, origin, Version{1, sequence}, target)[0].Err)
	}
	saveCheckpoint(1)
	corruptChunk(t, origin.store, 0)
	corruptChunk(t, target.store, 1<<20)

	saveCheckpoint(2)

	requireRestores(t, origin.store, Version{1, 2}, source)
	requireRestores(t, target.store, Version{1, 2}, source)
}

func TestHandoffDoesNotRereadWhatItsPrecopyHasChecked(t *testing.T) {
	store, source := NewStore(t.TempDir()), createSource(t, maxAlwaysCheckedBytes+1)
	captureState(t, store, source, 1)
	var readBytes atomic.Int64
	store.readAt = func(file *os.File, data []byte, offset int64) (int, error) {
		readBytes.Add(int64(len(data)))
		return file.ReadAt(data, offset)
	}

	_, err := store.Capture(t.Context(), CaptureRequest{Object: testObject, Version: Version{1, 2}, State: source, Metadata: []byte("label")})

	if err != nil || readBytes.Load() > maxAlwaysCheckedBytes/10 {
		t.Errorf("the capture read %d stored bytes with error=%v, expected only the indexes", readBytes.Load(), err)
	}
}

func TestReaderThatMeetsDamageReportsItOnHolder(t *testing.T) {
	var damagedID atomic.Uint64
	reader, holder := startCell(t, "reader", nil), startCell(t, "holder", nil, func(config *TransportConfig) {
		config.Store.OnDamage = func(id ObjectID) { damagedID.Store(uint64(id)) }
	})
	version := captureState(t, holder.store, createSource(t, 100_000), 1).Version
	corruptChunk(t, holder.store, 0)
	tree := require.Value(reader.OpenTree(t.Context(), holder.peer, testObject, version, StateTree, 0))
	defer tree.Close()

	requireErrorIs(t, tree.ReadFile("state", 0, func([]byte) error { return nil }), ErrCorrupt)

	if actual := ObjectID(damagedID.Load()); actual != testObject {
		t.Errorf("OnDamage got id=%d, expected %d", actual, testObject)
	}
}

func TestDamageOfOneVersionLeavesAnotherIntact(t *testing.T) {
	store, source := NewStore(t.TempDir()), createSource(t, 100_000)
	damaged := captureState(t, store, source, 1).Version
	writeFileAt(t, filepath.Join(source.directory, "state"), 0, []byte("rewritten"))
	intact := captureState(t, store, source, 2).Version
	corruptChunk(t, store, 0)

	require.NoError(t, store.ScrubVersions(t.Context(), testObject, intact))
	requireErrorIs(t, store.ScrubVersions(t.Context(), testObject, damaged), ErrCorrupt)
}

func TestSalvageCombinesCopiesThatEachLackSeveralChunks(t *testing.T) {
	cells, source := []*testCell{startCell(t, "a", nil), startCell(t, "b", nil), startCell(t, "c", nil)}, createSource(t, 100_000)
	version := captureState(t, cells[0].store, source, 1).Version
	replicate(t, cells[0], version, cells[1:]...)
	for index, cell := range cells { // Each of three chunks stays intact on one cell.
		corruptChunk(t, cell.store, index*32768)
		corruptChunk(t, cell.store, (index+1)%3*32768)
	}

	_, err := cells[0].Salvage(t.Context(), []Peer{cells[2].peer}, testObject, version, 0)
	requireErrorIs(t, err, ErrNotFound)
	_, err = cells[0].Salvage(t.Context(), []Peer{cells[1].peer}, testObject, version, 0)
	require.NoError(t, err)

	requireRestores(t, NewStore(cells[0].store.directory), version, source)
}

// requestCorruptingConn changes a digest in every request that it sends.
type requestCorruptingConn struct{ net.Conn }

func (c requestCorruptingConn) Write(frame []byte) (int, error) {
	if frameType(frame[0]) == frameRequest {
		frame = bytes.Clone(frame)
		frame[len(frame)-1]++
	}
	return c.Conn.Write(frame)
}

func TestCorruptRequestIsFailureOfItsReceiver(t *testing.T) {
	origin, faulty := startCell(t, "origin", nil), startCell(t, "faulty", func(conn net.Conn) net.Conn { return requestCorruptingConn{conn} })
	version := captureState(t, origin.store, createSource(t, 100_000), 1).Version

	receipts := replicate(t, origin, version, faulty, startCell(t, "healthy", nil))

	if receipts[0].Err == nil || receipts[1].Err != nil {
		t.Errorf("receipts = %+v, expected only the first to fail", receipts)
	}
}
