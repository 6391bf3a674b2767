package sandbox

import (
	"errors"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/filetree"
)

// minWritableBytes is the free space below which a file system may refuse a write. Most keep some for their metadata.
const minWritableBytes = 4 << 20

// fullDiskExit is that of a job of which a write may have failed. The job may have ignored that.
var fullDiskExit = Exit{Code: killedCode, Failure: "the cell's disk was full while the job wrote to it", IsHostFault: true}

// fullDiskDetector finds a job that has written to its state directory while the disk was full. No unprivileged
// counter shows ENOSPC, but the kernel sets a file's change time before it allocates, and so also for a write that fails.
// It is safe for concurrent use.
type fullDiskDetector struct {
	tree *processTree

	mutex sync.Mutex
	// checkedAt is the start of the last check, by the clock of file times. wasFull is what that check found.
	checkedAt time.Duration
	wasFull   bool
	// hasWritten stays set, since space that returns repairs nothing.
	hasWritten bool
}

// checkWrites returns fullDiskExit if the job has changed a file between two checks of which one found the disk full, and otherwise nil.
func (d *fullDiskDetector) checkWrites() *Exit {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now, directory := readClock(unix.CLOCK_REALTIME_COARSE), getRootPath(d.tree.initID)+WorkingDirectory
	status := readFileSystemStatus(directory)
	isFull := status.Blocks > 0 && int64(status.Bavail)*status.Frsize < minWritableBytes || status.Files > 0 && status.Ffree == 0
	if d.checkedAt != 0 && (isFull || d.wasFull) {
		d.hasWritten = d.hasWritten || d.hasChangedFile(directory)
	}
	d.checkedAt, d.wasFull = now, isFull
	if d.hasWritten {
		return new(fullDiskExit)
	}
	return nil
}

// isDiskFull returns what the last check found.
func (d *fullDiskDetector) isDiskFull() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.wasFull
}

// hasChangedFile reports whether a file of directory, or one that the job holds open without a name, has changed since checkedAt.
func (d *fullDiskDetector) hasChangedFile(directory string) bool {
	isChanged := func(status *unix.Stat_t) bool { return time.Duration(status.Ctim.Nano()) >= d.checkedAt }
	var root, status unix.Stat_t
	_ = unix.Stat(directory, &root) // A failure matches no file.
	for file := range iterateOpenFiles(d.tree.listProcesses()) {
		if file.status.Nlink == 0 && unix.Stat(file.getLink(), &status) == nil && status.Dev == root.Dev && isChanged(&status) {
			return true
		}
	}
	errChanged := errors.New("a file has changed")
	return errors.Is(filetree.Walk(directory, func(entry *filetree.Entry, err error) error {
		if err == nil && isChanged(&entry.Status) {
			return errChanged
		}
		return nil
	}), errChanged)
}
