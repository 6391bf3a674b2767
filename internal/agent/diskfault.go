package agent

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/filetree"
	"github.com/kobalt-orbital/umbra/internal/ledger"
)

// minFreeBytes is what a job needs beside its state, for its logs and outputs.
const minFreeBytes = 16 << 20

var errDiskShortage = errors.New("the cell's disk has no room")

// measureFreeSpace returns the free bytes of the directory's file system, or errDiskShortage if no job could use it.
func measureFreeSpace(directory string) (int64, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(directory, &status); err != nil {
		return 0, fmt.Errorf("%w: statfs: %w", errDiskShortage, err)
	}
	if status.Flags&unix.ST_RDONLY != 0 || status.Files > 0 && status.Ffree == 0 {
		return 0, fmt.Errorf("%w: it is read-only or has no free inode", errDiskShortage)
	}
	freeBytes := int64(status.Bavail) * status.Frsize
	if freeBytes < minFreeBytes {
		return 0, fmt.Errorf("%w: it has %d bytes free, and needs %d", errDiskShortage, freeBytes, minFreeBytes)
	}
	return freeBytes, nil
}

// findSpaceShortage describes why the job could not have written all that its task allows, or returns "". A
// program that meets a full disk just exits with an error, and it may have removed its partial files by then.
func (w *workspace) findSpaceShortage() (string, error) {
	freeBytes, err := measureFreeSpace(w.directory)
	neededBytes := minFreeBytes + ledger.GetCheckpointBytes(w.job.Task.Spec)
	if err != nil || freeBytes >= neededBytes {
		return "", err
	}
	neededBytes -= measureDiskUsage(w.job.StateDirectory)
	if freeBytes >= neededBytes {
		return "", nil
	}
	return fmt.Sprintf("the cell's disk has %d bytes free, and the job may write %d", freeBytes, neededBytes), nil
}

// measureDiskUsage returns the bytes allocated to the readable part of a directory tree.
func measureDiskUsage(directory string) (byteCount int64) {
	const blockBytes = 512
	_ = filetree.Walk(directory, func(entry *filetree.Entry, err error) error { // The callback never fails.
		if err == nil {
			byteCount += entry.Status.Blocks * blockBytes
		}
		return nil
	})
	return byteCount
}
