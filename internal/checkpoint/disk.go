package checkpoint

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const temporarySuffix = ".tmp"

// DiskFaults makes a store's disk full or slow in fault tests.
type DiskFaults interface {
	// CheckWrite is called before each write, which fails with its error.
	CheckWrite() error
	// DelaySync is called before each sync of a file.
	DelaySync()
}

type noFaults struct{}

func (noFaults) CheckWrite() error { return nil }
func (noFaults) DelaySync()        {}

// createTemporaryFile creates a file in directory, and directory if necessary.
func createTemporaryFile(directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	return os.CreateTemp(directory, "*"+temporarySuffix)
}

// syncAndEvict makes file durable and drops it from the page cache, so that the
// next read shows what the disk holds.
func syncAndEvict(file *os.File) error {
	if err := file.Sync(); err != nil {
		return err
	}
	return evictFromCache(file)
}

func evictFromCache(file *os.File) error {
	return os.NewSyscallError("fadvise", unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}

// listDirectory returns the sorted names in path. A missing directory is empty.
func listDirectory(path string) ([]string, error) {
	entries, err := os.ReadDir(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, nil
}

// classifyReadError marks a truncated or unreadable stored file as corrupt.
func classifyReadError(err error) error {
	if isEndOfFile(err) || errors.Is(err, unix.EIO) {
		return fmt.Errorf("%w: %w", err, ErrCorrupt)
	}
	return err
}

func classifyMissingFile(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return ErrNotFound
	}
	return err
}

// RemoveTree is [os.RemoveAll] for a tree that a job has written, whose
// directories may deny their owner access.
func RemoveTree(path string) error {
	if err := os.RemoveAll(path); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	root, err := os.OpenRoot(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer root.Close()
	if err := grantOwnerAccess(root, filepath.Base(path)); err != nil {
		return err
	}
	return os.RemoveAll(path)
}

func grantOwnerAccess(parent *os.Root, name string) error {
	if err := parent.Chmod(name, 0o700); err != nil {
		return err
	}
	root, err := parent.OpenRoot(name)
	if err != nil {
		return err
	}
	defer root.Close()
	entries, err := fs.ReadDir(root.FS(), ".")
	for _, entry := range entries {
		if err == nil && entry.IsDir() {
			err = grantOwnerAccess(root, entry.Name())
		}
	}
	return err
}
