package checkpoint

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// Each read of each operation in turn fails once, with EIO or with wrong bytes.
func TestTransientReadErrorNeverDeletesOrLosesACopy(t *testing.T) {
	source, template := createSource(t, 3*minChunkSize), NewStore(t.TempDir())
	captureState(t, template, source, 1)
	writeFileAt(t, filepath.Join(source.directory, "state"), 0, generateBytes(2, minChunkSize))
	version := captureState(t, template, source, 2).Version
	operations := map[string]func(*Store) error{
		"release": func(store *Store) error { return store.ReleaseBefore(t.Context(), testObject, version) },
		"scrub":   func(store *Store) error { return store.Scrub(t.Context(), testObject) },
		"restore": func(store *Store) error {
			return store.NewRestorer(testObject, StateTree, createDirectory(t)).Restore(t.Context(), version)
		},
		"list": func(store *Store) error {
			snapshots, err := store.ListSnapshots(testObject)
			if err == nil && len(snapshots) != 2 {
				return ErrNotFound
			}
			return err
		},
	}
	for name, operation := range operations {
		for _, isEIO := range []bool{true, false} {
			for failingNumber := int64(1); ; failingNumber++ {
				store := NewStore(t.TempDir())
				require.NoError(t, os.CopyFS(store.directory, os.DirFS(template.directory)))
				var readCount atomic.Int64
				store.readAt = func(file *os.File, data []byte, offset int64) (int, error) {
					if readCount.Add(1) != failingNumber {
						return file.ReadAt(data, offset)
					} else if isEIO {
						return 0, syscall.EIO
					}
					return copy(data, bytes.Repeat([]byte{0xff}, len(data))), nil
				}
				if err := operation(store); isEIO && isLost(err) {
					t.Errorf("%s with EIO in read %d: error = %v, expected one that is retried", name, failingNumber, err)
				}
				hasFailed := readCount.Add(1<<32)-1<<32 >= failingNumber
				if !isEIO { // A chunk that failed its digest stays marked until a repair or a restart.
					store = NewStore(store.directory)
				}
				requireRestores(t, store, version, source)
				if !hasFailed {
					break
				}
			}
		}
	}
}

func TestLastingReadErrorCountsAsCorruptionAndIsRepaired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, store := createSource(t, 3*minChunkSize), NewStore(t.TempDir())
		version, badPath := captureState(t, store, source, 1).Version, listFilesWithSuffix(t, store, packSuffix)[0]
		isFailing := true
		store.readAt = func(file *os.File, data []byte, offset int64) (int, error) {
			if isFailing && file.Name() == badPath {
				return 0, syscall.EIO
			}
			return file.ReadAt(data, offset)
		}
		scrubRepeatedly := func(expectsCorruption bool) {
			t.Helper()
			var err error
			for range minFailedReadCount {
				err = store.Scrub(t.Context(), testObject)
			}
			if err == nil || errors.Is(err, ErrCorrupt) != expectsCorruption {
				t.Fatalf("error = %v, expected corruption = %t", err, expectsCorruption)
			}
		}

		scrubRepeatedly(false)
		isFailing = false
		require.NoError(t, store.Scrub(t.Context(), testObject))
		isFailing = true
		time.Sleep(minUnreadableTime)
		scrubRepeatedly(false)
		time.Sleep(minUnreadableTime)
		scrubRepeatedly(true)

		captureState(t, store, source, version.Sequence)
		requireRestores(t, store, version, source)
	})
}

func TestRecordOfLaterFormatIsRefusedAndKept(t *testing.T) {
	source, store := createSource(t, 1000), NewStore(t.TempDir())
	captureState(t, store, source, 1)
	version := captureState(t, store, source, 2).Version
	path := store.getVersionPath(testObject, version)
	encoded, err := os.ReadFile(path)
	require.NoError(t, err)
	header, err := readRecordHeader(bytes.NewReader(encoded), testObject, version)
	require.NoError(t, err)
	bodyOffset := recordPrefixSize + proto.Size(header)
	header.Format = anchoredFormat + 1
	later, err := encodeRecord(header, encoded[bodyOffset:])
	require.NoError(t, errors.Join(err, os.WriteFile(path, later, 0o600)))

	err = store.ReleaseBefore(t.Context(), testObject, version)

	if !errors.Is(err, errors.ErrUnsupported) || isLost(err) || !strings.Contains(err.Error(), "format=4") {
		t.Errorf("error = %v, expected a refusal of format=4", err)
	}
	require.NoError(t, os.WriteFile(path, encoded, 0o600))
	requireRestores(t, store, version, source)
}
