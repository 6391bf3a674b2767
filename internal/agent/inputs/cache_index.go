package inputs

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/filetree"
)

// firstTrimDelay lets the stored schedule claim the reopened entries for which it has reserved storage.
const firstTrimDelay = 30 * time.Second

// ListEntries returns the index with which Reopen finds the complete entries again.
func (c *Cache) ListEntries() (index []*agentpb.CachedInput) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for key, e := range c.entries {
		if number, err := strconv.ParseUint(filepath.Base(e.directory), 10, 31); err == nil && e.isComplete {
			index = append(index, &agentpb.CachedInput{
				Key: key, Number: number, ChecksumHigh: e.checksum.Hi, ChecksumLow: e.checksum.Lo, ByteCount: e.byteCount, UnpackedBytes: e.unpackedBytes.Load(),
			})
		}
	}
	return index
}

// Reopen keeps the entries of an earlier process that index lists, and removes the rest. It precedes any other use
// of the cache. Their files were not synced, but every use of an entry first compares it with its checksum.
func (c *Cache) Reopen(index []*agentpb.CachedInput) (err error) {
	if len(index) == 0 {
		return c.Clear()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isListed := map[string]bool{}
	for _, listed := range index {
		name := strconv.FormatUint(listed.Number, 10)
		e := &entry{
			cache: c, directory: filepath.Join(c.directory, name), checksum: xxh3.Uint128{Hi: listed.ChecksumHigh, Lo: listed.ChecksumLow},
			byteCount: listed.ByteCount, isComplete: true, releasedAt: time.Now(),
		}
		e.unpackedBytes.Store(listed.UnpackedBytes)
		c.entries[listed.Key], isListed[name], c.createdCount = e, true, max(c.createdCount, int(listed.Number))
	}
	c.isTrimScheduled = true
	time.AfterFunc(firstTrimDelay, c.trim)
	files, _ := os.ReadDir(c.directory) // Without the directory, each entry fails its checksum.
	for _, file := range files {
		if !isListed[file.Name()] {
			err = errors.Join(err, filetree.Remove(filepath.Join(c.directory, file.Name())))
		}
	}
	return err
}
