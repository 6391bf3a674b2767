package client

import (
	"io/fs"
	"slices"
)

// archivableTree lists no FIFO, socket or device. A cell omits those from any archive, and tar.Writer.AddFS refuses them.
type archivableTree struct{ fs.FS }

func (t archivableTree) ReadDir(name string) ([]fs.DirEntry, error) {
	entries, err := fs.ReadDir(t.FS, name)
	isSpecial := func(entry fs.DirEntry) bool { return entry.Type()&(fs.ModeNamedPipe|fs.ModeSocket|fs.ModeDevice) != 0 }
	return slices.DeleteFunc(entries, isSpecial), err
}

func (t archivableTree) ReadLink(name string) (string, error) { return fs.ReadLink(t.FS, name) }

func (t archivableTree) Lstat(name string) (fs.FileInfo, error) { return fs.Lstat(t.FS, name) }
