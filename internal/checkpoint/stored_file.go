package checkpoint

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/cpulimit"
	"github.com/kobalt-orbital/umbra/internal/base/durable"
)

// EIO may come from a bad sector, but also from a reset controller or a path that is failing
// over. Data counts as corrupt only once minFailedReadCount reads of it, with no success
// between them, have failed over minUnreadableTime. Until then the caller retries.
const (
	minFailedReadCount = 3
	minUnreadableTime  = time.Minute
)

// readRange is what a read covers. Opening a file is an empty range.
type readRange struct {
	path   string
	offset int64
	size   int
}

type readFailures struct {
	firstAt time.Time
	count   int
}

// storedFile is a pack or a version file that is open for reading.
type storedFile struct {
	*os.File
	store *Store
}

func (s *Store) openStoredFile(path string) (storedFile, error) {
	file, err := durable.OpenFile(path, os.O_RDONLY, 0)
	return storedFile{file, s}, s.recordRead(readRange{path: path}, err)
}

func (s *Store) readStoredFile(path string) ([]byte, error) {
	file, err := s.openStoredFile(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content := make([]byte, min(info.Size(), int64(maxRecordBytes)))
	_, err = file.ReadAt(content, 0)
	return content, err
}

// ReadAt implements io.ReaderAt. Its error is [ErrCorrupt] if the data has long been unreadable.
func (f storedFile) ReadAt(data []byte, offset int64) (int, error) {
	cpulimit.Process.Wait(len(data))
	count, err := f.store.readAt(f.File, data, offset)
	return count, f.store.recordRead(readRange{f.Name(), offset, len(data)}, err)
}

// recordRead returns err, the result of a read at position, and marks it as corruption if it has persisted.
func (s *Store) recordRead(position readRange, err error) error {
	if !errors.Is(err, unix.EIO) {
		if err == nil || isEndOfFile(err) {
			s.failedReads.Delete(position)
		}
		return err
	}
	value, _ := s.failedReads.LoadOrStore(position, readFailures{firstAt: time.Now()})
	failures := value.(readFailures)
	failures.count++
	s.failedReads.Store(position, failures)
	if duration := time.Since(failures.firstAt); failures.count >= minFailedReadCount && duration >= minUnreadableTime {
		return fmt.Errorf("%w for %v: %w", err, duration.Round(time.Second), ErrCorrupt)
	}
	return err
}
