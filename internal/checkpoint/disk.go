package checkpoint

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/durable"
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
	path := directory + "/" + strconv.FormatUint(rand.Uint64(), 10) + temporarySuffix
	file, err := durable.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if !errors.Is(err, fs.ErrNotExist) {
		return file, err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	return durable.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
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
	directory, err := durable.OpenFile(path, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer directory.Close()
	names, err := directory.Readdirnames(0)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	slices.Sort(names)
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
