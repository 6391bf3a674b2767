// Package durable changes directory entries so that the change survives a power loss.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
)

// Syncer is the fsync of a file or a directory: (*os.File).Sync, or in tests a [powerloss.Disk].
type Syncer func(*os.File) error

// WriteFile is [Syncer.WriteFile] with the operating system's fsync.
func WriteFile(path string, data []byte, mode fs.FileMode) error {
	return Syncer((*os.File).Sync).WriteFile(path, data, mode)
}

// SyncDirectory is [Syncer.SyncDirectory] with the operating system's fsync.
func SyncDirectory(path string) error { return Syncer((*os.File).Sync).SyncDirectory(path) }

// WriteFile atomically replaces the file at path, with exactly the permissions mode.
func (sync Syncer) WriteFile(path string, data []byte, mode fs.FileMode) error {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithStaticPermissions(mode))
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil {
		err = sync(file.File)
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return sync.SyncDirectory(filepath.Dir(path))
}

// CreateDirectory creates path and its missing parents, with mode 0700.
func CreateDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return CreateDirectoryIn(hostFileSystem{}, filepath.Clean(path))
}

// OpenFile is [os.OpenFile] for a regular file or a directory. It omits the five system calls with which that tries to poll the file.
func OpenFile(path string, flags int, mode fs.FileMode) (*os.File, error) {
	for {
		descriptor, err := syscall.Open(path, flags|syscall.O_CLOEXEC, uint32(mode.Perm()))
		if err == nil {
			return os.NewFile(uintptr(descriptor), path), nil
		} else if !errors.Is(err, syscall.EINTR) {
			return nil, &fs.PathError{Op: "open", Path: path, Err: err}
		}
	}
}

// SyncDirectory makes the entries of the directory at path durable.
func (sync Syncer) SyncDirectory(path string) error {
	directory, err := OpenFile(path, os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(sync(directory), directory.Close())
}

// FileSystem is the part of Pebble's vfs.FS that directories need. Importing that would add Pebble to the public packages.
type FileSystem[F File, Info any] interface {
	Stat(path string) (Info, error)
	MkdirAll(path string, mode fs.FileMode) error
	OpenDir(path string) (F, error)
}

// File is an open directory.
type File interface {
	Sync() error
	Close() error
}

type hostFileSystem struct{}

func (hostFileSystem) Stat(path string) (fs.FileInfo, error)        { return os.Stat(path) }
func (hostFileSystem) MkdirAll(path string, mode fs.FileMode) error { return os.MkdirAll(path, mode) }
func (hostFileSystem) OpenDir(path string) (*os.File, error)        { return os.Open(path) }

// CreateDirectoryIn is CreateDirectory in files. It also syncs the entry of a directory that exists.
func CreateDirectoryIn[F File, Info any](files FileSystem[F, Info], path string) error {
	parent := filepath.Dir(path)
	if parent == path {
		return nil
	}
	if _, err := files.Stat(parent); err != nil {
		if err := CreateDirectoryIn(files, parent); err != nil {
			return err
		}
	}
	if err := files.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncDirectoryIn(files, parent)
}

// SyncDirectoryIn is SyncDirectory in files.
func SyncDirectoryIn[F File, Info any](files FileSystem[F, Info], path string) error {
	directory, err := files.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
