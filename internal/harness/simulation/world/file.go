package world

import (
	"io"
	"maps"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// file is an open file or directory of a Disk.
type file struct {
	vfs.File
	disk       *Disk
	node       *inode
	readOffset int64
}

type fileInfo struct {
	vfs.FileInfo
	node *inode
}

func (i fileInfo) Size() int64 { return int64(len(i.node.data)) }

func (f *file) Stat() (vfs.FileInfo, error) { return fileInfo{node: f.node}, nil }

func (f *file) Close() error { return nil }

func (f *file) Read(buffer []byte) (int, error) {
	count, err := f.ReadAt(buffer, f.readOffset)
	f.readOffset += int64(count)
	return count, err
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	count := copy(buffer, f.node.data[min(int(offset), len(f.node.data)):])
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

func (f *file) WriteAt(data []byte, offset int64) (count int, err error) {
	if err := f.disk.beginChange(); err != nil {
		return 0, err
	}
	if f.disk.IsFull {
		data, err = data[:f.disk.world.Random.IntN(len(data)+1)], syscall.ENOSPC
	}
	node, start := f.node, int(offset)
	oldLength, end := len(node.data), start+len(data)
	oldData := slices.Clone(node.data[min(start, oldLength):min(end, oldLength)])
	node.undoLog = append(node.undoLog, undoRecord{offset: start, oldLength: oldLength, length: len(data), oldData: oldData})
	node.data = append(node.data, make([]byte, max(0, end-oldLength))...)
	return copy(node.data[start:], data), err
}

func (f *file) Sync() error {
	if err := f.disk.beginChange(); err != nil {
		return err
	}
	f.node.undoLog, f.node.syncedChildren = nil, maps.Clone(f.node.children)
	return nil
}

func (f *file) SyncData() error { return f.Sync() }
