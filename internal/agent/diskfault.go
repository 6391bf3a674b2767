package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// minFreeBytes is what a job needs beside its state, for its logs and outputs.
const minFreeBytes = 16 << 20

var errDiskShortage = errors.New("the cell's disk may have made the job fail")

// checkFreeSpace returns errDiskShortage unless the job could still write all
// that its task allows. A program that meets a full disk just exits with an
// error, and it may have removed its partial files by then.
func (w *workspace) checkFreeSpace() error {
	var status unix.Statfs_t
	if err := unix.Statfs(w.directory, &status); err != nil {
		return fmt.Errorf("%w: statfs: %w", errDiskShortage, err)
	}
	if status.Flags&unix.ST_RDONLY != 0 || status.Files > 0 && status.Ffree == 0 {
		return fmt.Errorf("%w: it is read-only or has no free inode", errDiskShortage)
	}
	freeBytes, neededBytes := int64(status.Bavail)*status.Frsize, minFreeBytes+w.job.Task.Spec.StateBytes
	if freeBytes < neededBytes {
		neededBytes = max(minFreeBytes, neededBytes-measureDiskUsage(w.job.StateDirectory))
	}
	if freeBytes < neededBytes {
		return fmt.Errorf("%w: it has %d bytes free, and the job may write %d", errDiskShortage, freeBytes, neededBytes)
	}
	return nil
}

// measureDiskUsage returns the bytes allocated to the readable part of a directory tree.
func measureDiskUsage(directory string) (byteCount int64) {
	const blockBytes = 512
	_ = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error { // The callback never fails.
		if err == nil {
			if info, err := entry.Info(); err == nil {
				byteCount += info.Sys().(*syscall.Stat_t).Blocks * blockBytes
			}
		}
		return nil
	})
	return byteCount
}
