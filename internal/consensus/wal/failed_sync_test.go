package wal

import (
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// cachingFS behaves as Linux does after a failed sync: the data stays readable, and no later sync writes it.
type cachingFS struct {
	vfs.FS
	isSyncFailing bool
	// cachedOnly holds the last write before each failed sync, until it is repeated.
	cachedOnly map[fileRange]bool
}

type fileRange struct {
	path   string
	offset int64
	length int
}

type cachingFile struct {
	vfs.File
	fs        *cachingFS
	lastWrite fileRange
}

func (c *cachingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := c.FS.Create(path, category)
	return &cachingFile{file, c, fileRange{path: path}}, err
}

func (c *cachingFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.OpenReadWrite(path, category, options...)
	return &cachingFile{file, c, fileRange{path: path}}, err
}

func (c *cachingFS) dropCache() {
	for lost := range c.cachedOnly {
		require.Value(require.Value(c.FS.OpenReadWrite(lost.path, vfs.WriteCategoryUnspecified)).WriteAt(make([]byte, lost.length), lost.offset))
	}
}

func (f *cachingFile) WriteAt(data []byte, offset int64) (int, error) {
	f.lastWrite.offset, f.lastWrite.length = offset, len(data)
	return f.File.WriteAt(data, offset)
}

func (f *cachingFile) SyncData() error {
	if f.fs.isSyncFailing {
		f.fs.cachedOnly[f.lastWrite] = true
		return syscall.EIO
	}
	delete(f.fs.cachedOnly, f.lastWrite)
	return nil
}

func TestFailedSyncBeforeARestartDamagesNothing(t *testing.T) {
	// The failed write is the segment's header, or its second frame.
	for valueCount := range 2 {
		fs := &cachingFS{FS: vfs.NewMem(), cachedOnly: map[fileRange]bool{}}
		log, _, _ := writeLog(t, fs, valueCount)
		fs.isSyncFailing = true
		if _, err := appendValues(log, "unsynced"); err == nil {
			t.Fatal("Append succeeded without a sync")
		}
		fs.isSyncFailing = false
		log, expected, err := openLog(fs)
		require.NoError(t, err)
		require.Value(appendValues(log, "acknowledged"))
		expected = append(expected, "acknowledged")

		fs.dropCache()
		if _, values, err := openLog(fs); err != nil || !slices.Equal(values, expected) {
			t.Errorf("Open = %q, %v; expected %q", values, err, expected)
		}
	}
}
