package pagestore

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

const noLimit = 1 << 40

// listSegments returns the size of each segment by its name.
func listSegments(directory string) map[string]int64 {
	sizes := map[string]int64{}
	for _, entry := range require.Value(os.ReadDir(directory)) {
		sizes[entry.Name()] = require.Value(entry.Info()).Size()
	}
	delete(sizes, indexFileName)
	return sizes
}

// reopenStore checks that directory holds expected. It assembles that in the file of the previous call.
func reopenStore(t *testing.T, directory string, expected []byte) *Store {
	t.Helper()
	file := require.Value(os.OpenFile(directory+".img", os.O_RDWR|os.O_CREATE, 0o600))
	defer file.Close()
	require.NoError(t, New(directory).Assemble(file))
	if actual := require.Value(os.ReadFile(file.Name())); !bytes.Equal(actual, expected) {
		t.Fatalf("the image of %d bytes differs from the %d bytes stored", len(actual), len(expected))
	}
	return New(directory)
}

func TestUpdateStoresOnlyNewPagesAndBoundsItsGarbage(t *testing.T) {
	const pageCount, changeCount = 5000, 500
	source := rand.NewChaCha8([32]byte{})
	random, directory := rand.New(source), t.TempDir()
	image := make([]byte, pageCount*pageBytes)
	_, _ = source.Read(image[100*pageBytes:])
	store := New(directory)
	var writtenBytes int64
	const roundCount = 16
	for round := range roundCount {
		previous := listSegments(directory)
		for range changeCount {
			_, _ = source.Read(image[random.IntN(pageCount)*pageBytes:][:8])
		}
		// A copy of a page shifts all the others.
		image = slices.Insert(image, 0, slices.Clone(image[len(image)-pageBytes:])...)

		require.NoError(t, store.Update(bytes.NewReader(image), noLimit))

		var totalBytes, newBytes int64
		for name, size := range listSegments(directory) {
			totalBytes += size
			newBytes += size - previous[name]
		}
		if round == 1 && newBytes > changeCount*pageBytes || totalBytes > 2*int64(len(image)) {
			t.Fatalf("round %d wrote %d bytes, and keeps %d for an image of %d", round, newBytes, totalBytes, len(image))
		}
		writtenBytes += newBytes
		if reopened := reopenStore(t, directory, image); round%3 == 0 {
			store = reopened
		}
	}
	if limit := int64(pageCount+2*roundCount*changeCount) * pageBytes; writtenBytes > limit {
		t.Errorf("wrote %d bytes, expected at most the image and twice its changes, %d", writtenBytes, limit)
	}
}

func TestUpdateRecoversFromAFailedOne(t *testing.T) {
	directory, source := t.TempDir(), rand.NewChaCha8([32]byte{})
	store := New(directory)
	first, second := make([]byte, 3*blockBytes), make([]byte, 20*blockBytes)
	_, _ = source.Read(first)
	_, _ = source.Read(second)
	require.NoError(t, store.Update(bytes.NewReader(first), noLimit))
	for name, err := range map[string]error{
		"a read error":   store.Update(io.MultiReader(bytes.NewReader(second), iotest.ErrReader(errors.ErrUnsupported)), noLimit),
		"a partial page": store.Update(bytes.NewReader(second[1:]), noLimit),
		"too many pages": store.Update(bytes.NewReader(second), 2*blockBytes),
	} {
		if err == nil {
			t.Errorf("%s gave no error", name)
		}
	}
	image := slices.Concat(second, first)
	require.NoError(t, store.Update(bytes.NewReader(image), noLimit))
	reopenStore(t, directory, image)
}

func TestAssembleReplacesALongerImageWithZerosAndData(t *testing.T) {
	directory, image := t.TempDir(), make([]byte, 5*blockBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(image)
	require.NoError(t, New(directory).Update(bytes.NewReader(image), noLimit))
	store := reopenStore(t, directory, image)
	stored := listSegments(directory)

	image = image[:4*blockBytes+pageBytes]
	clear(image[blockBytes/2:][:blockBytes])
	require.NoError(t, store.Update(bytes.NewReader(image), noLimit))

	reopenStore(t, directory, image)
	if segments := listSegments(directory); !maps.Equal(segments, stored) {
		t.Errorf("segments = %v, expected a reopened store to add nothing to %v", segments, stored)
	}
}

func FuzzParseIndex(f *testing.F) {
	f.Add([]byte{0, 5, 0x80, 0x20, 1})
	f.Add([]byte{0xff, 0x3f, 2})
	f.Fuzz(func(t *testing.T, index []byte) {
		runs, _ := parseIndex(index)
		for _, r := range runs {
			if r.pageCount == 0 || (r.start+location(r.pageCount-1)).getSegment() != r.start.getSegment() {
				t.Fatalf("run %+v leaves its segment", r)
			}
		}
	})
}

func TestDamagedPageIsStoredAgain(t *testing.T) {
	directory, image := t.TempDir(), make([]byte, 10*pageBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(image)
	store := New(directory)
	require.NoError(t, store.Update(bytes.NewReader(image), noLimit))
	segment := require.Value(os.ReadFile(getSegmentPath(directory, 1)))
	segment[3*pageBytes]++
	require.NoError(t, os.WriteFile(getSegmentPath(directory, 1), segment, 0o600))

	require.NoError(t, store.LoadKeys())
	require.NoError(t, store.Update(bytes.NewReader(image), noLimit))

	reopenStore(t, directory, image)
}
