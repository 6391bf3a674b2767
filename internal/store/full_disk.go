package store

import (
	"errors"
	"slices"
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
	// unsynced has the bytes that follow the first syncedCount.
	unsynced    []byte
	syncedCount int64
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
	return &retryingFile{File: file, store: r.store}, nil
}

func (r retryingFS) OpenDir(path string) (vfs.File, error) {
	directory, err := r.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return retryingDirectory{directory, r.store}, nil
}

// retryingDirectory repeats a bare sync. A file system keeps a directory's changes until they are durable, unlike a file's pages.
type retryingDirectory struct {
	vfs.File
	store *Store
}

func (d retryingDirectory) Sync() error {
	err := d.File.Sync()
	for d.store.waitForRetry(err) {
		err = d.File.Sync()
	}
	return err
}

func (f *retryingFile) Write(data []byte) (byteCount int, err error) {
	f.unsynced = append(f.unsynced, data...)
	for {
		count, err := f.File.Write(data[byteCount:])
		byteCount += count
		if !f.store.waitForRetry(err) {
			return byteCount, err
		}
	}
}

func (f *retryingFile) Sync() error     { return f.syncWithRetries(f.File.Sync) }
func (f *retryingFile) SyncData() error { return f.syncWithRetries(f.File.SyncData) }

// syncWithRetries is for file systems that allocate space only at a sync. Linux marks the pages
// of a failed one as clean, so a bare repetition would succeed without them: they are written again first.
func (f *retryingFile) syncWithRetries(sync func() error) error {
	err := sync()
	for f.store.waitForRetry(err) {
		if _, err = f.WriteAt(slices.Clone(f.unsynced), f.syncedCount); err == nil {
			err = sync()
		}
	}
	if err == nil {
		f.unsynced, f.syncedCount = nil, f.syncedCount+int64(len(f.unsynced))
	}
	return err
}

// waitForRetry reports, after a delay, whether a write that returned err must be repeated.
func (s *Store) waitForRetry(err error) bool {
	if !errors.Is(err, syscall.ENOSPC) {
		return false
	}
	s.reportBackgroundError(err)
	return s.Err() == nil
}
