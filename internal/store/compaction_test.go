package store

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func (f *fixture) waitForCompactions() {
	for f.db.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(time.Millisecond)
	}
}

// Under a short retention, each flush of the expiry table overlaps only the one
// before it. Each then adds a sublevel, which every read pays for, although no key
// is covered often enough to reach a high L0CompactionThreshold.
func TestChainOfOverlappingFlushesIsCompacted(t *testing.T) {
	const flushCount, maxSublevels = 60, 40
	f := openFixture(t, Config{})
	for flushIndex := range uint64(flushCount) {
		err := errors.Join(
			f.db.Delete(makeNumberKey(tableExpiry, 2*flushIndex), pebble.NoSync),
			f.db.Set(makeNumberKey(tableExpiry, 2*flushIndex+3), nil, pebble.NoSync),
			f.db.Flush())
		if err != nil {
			t.Fatal(err)
		}
		f.waitForCompactions()
		if sublevelCount := f.db.Metrics().Levels[0].Sublevels; sublevelCount > maxSublevels {
			t.Fatalf("level 0 has %d sublevels after %d flushes, expected at most %d", sublevelCount, flushIndex+1, maxSublevels)
		}
	}
}

func TestDiscardedFeedLeavesTheFilesAfterAFlush(t *testing.T) {
	f := openFixture(t, Config{FeedBytes: feedSegments})
	for index := range 2 * feedSegments {
		f.putTask("a", fmt.Sprint(index), succeeded)
		if err := f.Flush(); err != nil {
			t.Fatal(err)
		}
	}
	f.waitForCompactions()
	require.Value(0, f.Flush())
	end := makeNumberKey(tableFeed, require.Value(f.readProgress()).FeedFloor)
	if byteCount := require.Value(f.db.EstimateDiskUsage(makeNumberKey(tableFeed), end)); f.countRows(tableFeed) != feedSegments-1 || byteCount != 0 {
		t.Errorf("the feed has %d rows and %d discarded bytes in files, expected %d and 0", f.countRows(tableFeed), byteCount, feedSegments-1)
	}
}

// pausingFS delays the output of compactions until resume is closed.
type pausingFS struct {
	vfs.FS
	paused chan struct{}
	resume chan struct{}
}

func (fs pausingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-compaction" {
		select {
		case fs.paused <- struct{}{}:
		case <-fs.resume:
		}
		<-fs.resume
	}
	return fs.FS.Create(name, category)
}

func TestDiscardingTheFeedCancelsNoLongCompaction(t *testing.T) {
	fs := pausingFS{vfs.NewMem(), make(chan struct{}), make(chan struct{})}
	f := openFixture(t, Config{FS: fs})
	flushTask := func() {
		f.putTask("a", fmt.Sprint(f.state.Sequence()), succeeded)
		require.Value(0, f.Flush())
	}
	for f.db.Metrics().Compact.NumInProgress == 0 {
		flushTask()
	}
	<-fs.paused
	f.writerMutex.Lock()
	f.writer.feedBytes = feedSegments
	f.writerMutex.Unlock()
	for range feedSegments + 1 {
		flushTask()
	}
	close(fs.resume)
	f.waitForCompactions()
	flushTask()
	if cancelledCount := f.db.Metrics().Compact.CancelledCount; cancelledCount != 0 || f.countRows(tableFeed) != feedSegments-1 {
		t.Errorf("%d compactions were cancelled and the feed has %d rows, expected 0 and %d", cancelledCount, f.countRows(tableFeed), feedSegments-1)
	}
}
