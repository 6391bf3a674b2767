package checkpoint

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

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
func (s *Store) syncAndEvict(file *os.File) error {
	if err := s.sync(file); err != nil {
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

// classifyReadError marks a truncated stored file as corrupt.
func classifyReadError(err error) error {
	if isEndOfFile(err) {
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
