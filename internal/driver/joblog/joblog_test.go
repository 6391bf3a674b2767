package joblog

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestFailedWritesKeepEarlierLinesAndMarkTheirGap(t *testing.T) {
	directory := t.TempDir()
	w := require.Value(NewWriter(directory, Stdout, 1))
	defer w.Close()
	require.Value(w.Write([]byte("saved")))
	require.NoError(t, w.Close())
	const endOffset = 5 + 2*maxSegmentCount
	// As on a full disk, each further segment can be opened but not written.
	for offset := int64(5); offset < endOffset; offset++ {
		require.NoError(t, os.Symlink("/dev/full", filepath.Join(directory, Segment{Stream: Stdout, Start: Position{1, offset}}.FileName())))
	}

	for range endOffset - 5 {
		if _, err := w.Write([]byte("x")); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("error = %v, expected ENOSPC", err)
		}
	}

	expected := []string{"stdout.1.0", fmt.Sprint("stdout.1.", endOffset)}
	if actual := require.Value(fs.Glob(os.DirFS(directory), "*")); !slices.Equal(actual, expected) {
		t.Errorf("%d segments begin with %s, expected %v", len(actual), actual[0], expected)
	}
}

func TestRotationMarksTheLinesOfAnEarlierInstanceAsAGap(t *testing.T) {
	for name, sizes := range map[string][]int{"by size": {5, MaxStreamBytes - 1}, "by count": slices.Repeat([]int{5}, 2*maxSegmentCount)} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			for index, size := range sizes {
				w := require.Value(NewWriter(directory, Stdout, uint64(index+1)))
				require.Value(w.Write(make([]byte, size)))
				require.NoError(t, w.Close())
			}

			segments := require.Value(listSegments(directory, Stdout))
			if first := segments[0]; first.Start.Offset != 5 || first.Size != 0 || len(segments) > maxSegmentCount {
				t.Errorf("%d segments begin with %+v, expected a gap of 5 bytes", len(segments), first)
			}
		})
	}
}
