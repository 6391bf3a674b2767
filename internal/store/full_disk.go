package store

import (
	"errors"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// retryingFS makes the writes of Pebble's metadata wait for disk space, because Pebble
// panics if it cannot write its MANIFEST. It repeats a failed write of a table by itself.
type retryingFS struct {
	vfs.FS
	store *Store
}

type retryingFile struct {
	vfs.File
	store *Store
}

func (r retryingFS) Unwrap() vfs.FS { return r.FS }

func (r retryingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := r.FS.Create(path, category)
	if strings.HasSuffix(path, ".sst") {
		return file, err
	}
	for r.store.waitForRetry(err) {
		file, err = r.FS.Create(path, category)
	}
	if err != nil {
		return nil, err
	}
	return retryingFile{file, r.store}, nil
}

func (f retryingFile) Write(data []byte) (byteCount int, err error) {
	for {
		count, err := f.File.Write(data[byteCount:])
		byteCount += count
		if !f.store.waitForRetry(err) {
			return byteCount, err
		}
	}
}

// waitForRetry reports, after a delay, whether a write that returned err must be repeated.
func (s *Store) waitForRetry(err error) bool {
	if !errors.Is(err, syscall.ENOSPC) {
		return false
	}
	s.reportBackgroundError(err)
	return s.Err() == nil
}
