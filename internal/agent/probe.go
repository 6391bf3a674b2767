package agent

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/filetree"
	"github.com/kobalt-orbital/umbra/internal/ledger"
)

const (
	probeFileName = "probe"
	probeBytes    = 4096
	// A healthy disk writes at least minWriteRate bytes a second.
	minWriteRate = 20e6
	// maxWriteBacklog bounds the time that a probe gains from earlier writes.
	maxWriteBacklog = 30 * time.Second
)

// probeDisk writes and syncs a small file beside the cell's store.
func (c *cell) probeDisk() error {
	backlog := c.agent.writeBacklog.estimateDuration(time.Now(), readWrittenBytes())
	c.applyInput(func(int64) { c.core.ExtendProbe(backlog.Milliseconds()) })
	if err := errors.Join(c.agent.Disk.CheckWrite(), os.MkdirAll(c.directory, 0o700)); err != nil {
		return err
	}
	if _, err := measureFreeSpace(c.directory); err != nil {
		c.shortageCount.Add(1)
		return err
	}
	path := filepath.Join(c.directory, probeFileName)
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, probeBytes))
	c.agent.Disk.DelaySync()
	return errors.Join(err, file.Sync(), file.Close(), os.Remove(path))
}

// writeBacklog estimates how long a healthy disk may need for what the process has written.
// A sync can wait for all of that, so a large checkpoint must not make the disk look stalled.
type writeBacklog struct {
	mutex        sync.Mutex
	writtenBytes uint64
	sampledAt    time.Time
	duration     time.Duration
}

// estimateDuration takes the process's total of writtenBytes at now. It assumes that those since the last call are
// all recent, and so may overestimate by what a disk at minWriteRate writes in the time between two probes.
func (b *writeBacklog) estimateDuration(now time.Time, writtenBytes uint64) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	added := time.Duration(float64(max(writtenBytes, b.writtenBytes)-b.writtenBytes) / minWriteRate * float64(time.Second))
	b.duration = min(max(0, b.duration+added-now.Sub(b.sampledAt)), maxWriteBacklog)
	b.writtenBytes, b.sampledAt = max(writtenBytes, b.writtenBytes), now
	return b.duration
}

// readWrittenBytes returns the bytes that the process has written to storage, or 0 if the kernel does not count them.
func readWrittenBytes() uint64 {
	process, err := procfs.Self()
	if err != nil {
		return 0
	}
	counters, _ := process.IO()
	return counters.WriteBytes
}

// minFreeBytes is what a job needs beside its state, for its logs and outputs.
const minFreeBytes = 16 << 20

var errDiskShortage = errors.New("the cell's disk has no free space")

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
	if err == nil && w.cell.shortageCount.Load() > w.initialShortageCount {
		return "the cell's disk had no free space for a time while the job ran", nil
	}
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
