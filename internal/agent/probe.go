package agent

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/procfs"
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
