package checkpoint

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestEditsThatShiftAFileCostOnlyTheirChunks(t *testing.T) {
	const stateBytes, chunkSize = 9_000_001, 16 << 10
	insert := func(data []byte, offset, size int) []byte {
		return slices.Insert(data, offset, generateBytes(9, size)...)
	}
	for name, test := range map[string]struct {
		edit      func([]byte) []byte
		editCount int64
	}{
		"insertion at the start": {func(data []byte) []byte { return insert(data, 0, 1000) }, 1},
		"deletion at the start":  {func(data []byte) []byte { return data[3*chunkSize+1:] }, 1},
		"deletion of megabytes":  {func(data []byte) []byte { return slices.Delete(data, 1_000_000, 3_000_000) }, 1},
		"append":                 {func(data []byte) []byte { return insert(data, len(data), 1000) }, 1},
		"scattered edits": {func(data []byte) []byte {
			for offset := 100_000; offset < len(data)-1_000_000; offset += 1_700_000 {
				data = slices.Delete(insert(data, offset, 777), offset+900_000, offset+900_100)
			}
			return data
		}, 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			origin, holder, directory := startCell(t, "origin", nil), startCell(t, "holder", nil), createDirectory(t)
			data := generateBytes(1, stateBytes)
			for sequence := uint64(1); sequence <= 3; sequence++ {
				require.NoError(t, os.WriteFile(filepath.Join(directory, "state"), data, 0o644))
				source := NewSource(directory) // As after a move, only the store knows the previous version.
				previousBytes := sumPackBytes(t, holder.store)
				version := captureState(t, origin.store, source, sequence).Version

				require.NoError(t, replicate(t, origin, version, holder)[0].Err)

				if addedBytes, expected := sumPackBytes(t, holder.store)-previousBytes, 3*chunkSize*test.editCount; sequence > 1 && addedBytes > expected {
					t.Errorf("version %s added %d bytes, expected at most %d", version, addedBytes, expected)
				}
				requireRestores(t, holder.store, version, source)
				data = test.edit(data)
			}
		})
	}
}

// editRandomly inserts, deletes or overwrites a range of data. What it writes is random, constant or zero.
func editRandomly(random *rand.Rand, data []byte) []byte {
	offset, size := random.IntN(len(data)+1), 1+random.IntN(1<<random.IntN(20))
	written := generateBytes(byte(random.IntN(200)), size)
	if value := random.IntN(4); value < 2 {
		written = bytes.Repeat([]byte{byte(value)}, size)
	}
	switch end := min(len(data), offset+size); random.IntN(3) {
	case 0:
		return slices.Insert(data, offset, written...)
	case 1:
		return slices.Delete(data, offset, end)
	default:
		return slices.Replace(data, offset, end, written...)
	}
}

// Each version is captured again under another path, which takes its chunks from the cache, and patches its predecessor.
func TestRestoreOfShiftedFileIsIdenticalToItsSource(t *testing.T) {
	t.Parallel()
	anchoredCount := 0
	for seed := range uint64(4) {
		random, data := rand.New(rand.NewPCG(seed, 2)), generateBytes(255, 2*segmentSize+100_000)
		source, store, restored := NewSource(createDirectory(t)), NewStore(t.TempDir()), createDirectory(t)
		store.sync, source.racyWindow, source.maxUncachedFileCount = func(*os.File) error { return nil }, 0, 0
		source.setCache(&fileCache{chunkSize: minChunkSize << (2 * (seed + 1))})
		restorer, present, renamed := store.NewRestorer(testObject, StateTree, restored), filepath.Join(source.directory, "a"), filepath.Join(source.directory, "b")
		require.NoError(t, os.Mkdir(present, 0o755))
		for sequence := uint64(1); sequence < 16; sequence++ {
			file := require.Value(os.Create(filepath.Join(present, "state")))
			require.NoError(t, errors.Join(file.Truncate(int64(len(data))), writeBlock(file, data, 0), file.Close()))
			versions := []Version{captureState(t, store, source, 2*sequence).Version}
			if sequence%5 == 0 {
				require.NoError(t, os.Rename(present, renamed))
				present, renamed = renamed, present
				versions = append(versions, captureState(t, store, source, 2*sequence+1).Version)
			}
			for _, version := range versions {
				require.NoError(t, restorer.Prepare(t.Context(), version))
				if actual := require.Value(os.ReadFile(filepath.Join(restored, restorer.prepared.entries[1].getPath()))); !bytes.Equal(actual, data) {
					t.Fatalf("seed %d: version %s restores %d bytes that differ from the %d captured ones", seed, version, len(actual), len(data))
				}
				if restorer.prepared.format == anchoredFormat {
					anchoredCount++
				}
			}
			for range 1 + random.IntN(4) {
				data = editRandomly(random, data)
			}
		}
	}
	if anchoredCount < 30 {
		t.Errorf("%d versions have anchors, expected at least 30", anchoredCount)
	}
}

func TestAnchorsNeverLeaveTwoAdjacentChunksThatFitInOne(t *testing.T) {
	random, g := rand.New(rand.NewPCG(1, 2)), grid{chunkSize: minChunkSize}
	var size int64
	for range 1000 {
		size += 1 + random.Int64N(1<<random.IntN(15))
		g.addAnchor(size)
		if g.findChunkStart(size) != size || !g.isValid(size+1) {
			t.Fatalf("anchors = %v, expected valid ones and a chunk at offset %d", g.anchors, size)
		}
	}
	for _, anchor := range g.anchors[:len(g.anchors)-1] {
		if _, end := g.findChunk(anchor); end-g.findChunkStart(anchor-1) <= g.chunkSize {
			t.Errorf("the chunks around anchor %d end at %d and start at %d, expected more than %d bytes", anchor, end, g.findChunkStart(anchor-1), g.chunkSize)
		}
	}
}

func TestManifestWithInvalidAnchorsIsCorrupt(t *testing.T) {
	for _, anchors := range [][]int64{{0}, {-5}, {200, 100}, {100, 100}, {5000}, {50}} {
		t.Run(fmt.Sprint(anchors), func(t *testing.T) {
			content := fileContent{size: 5000, extents: []extent{{0, chunk{Digest{1}, 100}}}, anchors: anchors}
			m := &manifest{chunkSize: minChunkSize, entries: []*entry{{entryKey: entryKey{name: "state"}, fileContent: content}}}
			require.NoError(t, m.encode())

			_, err := decodeManifest(m.encoded)

			requireErrorIs(t, err, ErrCorrupt)
		})
	}
}
