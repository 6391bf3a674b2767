// Package inputs gives jobs their inputs and images. A cell fetches and unpacks each
// one once, keeps it while its storage allows, and serves it to the cells of its platform.
package inputs

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/singleflight"

	"github.com/kobalt-orbital/umbra/internal/base/filetree"
)

const (
	// maxIdleTime also bounds how long a deleted artifact stays on a cell.
	maxIdleTime = 30 * time.Minute
	// trimInterval is how soon unused entries yield their storage to a new reservation.
	trimInterval = time.Second
	// blockBytes is what each file and directory takes at least.
	blockBytes = 4096
)

// Budget is the storage of a cell.
type Budget interface {
	// GetUnreservedBytes returns the storage that the cell's schedule leaves unreserved.
	GetUnreservedBytes() int64
}

// Cache holds immutable directories by key. It keeps an entry that no job
// uses only in storage that the ledger has not reserved. Nothing in it is durable.
type Cache struct {
	directory       string
	budget          Budget
	verifications   singleflight.Group
	mutex           sync.Mutex
	entries         map[string]*entry
	createdCount    int
	isTrimScheduled bool
}

type entry struct {
	cache     *Cache
	directory string
	// checksum is that of the content, from before isComplete is set.
	checksum xxh3.Uint128
	// unpackedBytes is the only content of an entry that holds the measured size of an archive.
	unpackedBytes atomic.Int64
	// copiedPaths describes the files that an incomplete fetch has written. Only the attempt that fills the entry uses it.
	copiedPaths map[string]copiedFile

	// Guarded by the cache's mutex.
	userCount  int
	releasedAt time.Time
	byteCount  int64
	isComplete bool
	// lastVerification is the last pass over the content, or the first that has found damage.
	lastVerification verification
	// filled is not nil during an attempt to fill the entry, whose end closes it.
	filled chan struct{}
	// dependsOnPeer is set while that attempt waits for another cell's cache.
	dependsOnPeer bool
}

// NewCache returns an empty cache in directory, which it creates when needed.
func NewCache(directory string, budget Budget) *Cache {
	return &Cache{directory: directory, budget: budget, entries: map[string]*entry{}}
}

// acquire returns the complete and intact entry of key, which the caller must release. One caller at
// a time runs fill, which finds what the failed attempts have left in the entry's directory.
func (c *Cache) acquire(ctx context.Context, key string, fill func(*entry) error) (*entry, error) {
	c.mutex.Lock()
	e := c.entries[key]
	if e == nil {
		// A new name, because an evicted entry of the same key may still be being removed.
		c.createdCount++
		e = &entry{cache: c, directory: filepath.Join(c.directory, fmt.Sprint(c.createdCount))}
		c.entries[key] = e
	}
	e.userCount++
	var err error
	wasComplete := e.isComplete
	for err == nil && !e.isComplete {
		if e.filled == nil {
			err = e.runFill(ctx, fill)
		} else {
			err = e.awaitFill(ctx)
		}
	}
	c.mutex.Unlock()
	if wasComplete {
		err = e.verifyContent(ctx).err
	}
	if err == nil {
		return e, nil
	}
	e.release()
	if errors.Is(err, ErrDamaged) {
		return c.acquire(ctx, key, fill)
	}
	return nil, err
}

// runFill requires the cache's mutex, which it releases meanwhile.
func (e *entry) runFill(ctx context.Context, fill func(*entry) error) error {
	e.filled = make(chan struct{})
	e.cache.mutex.Unlock()
	err := os.MkdirAll(e.directory, 0o700)
	if err == nil {
		err = fill(e)
	}
	if err == nil {
		err = setFixedTimes(e.directory)
	}
	var pass verification
	if err == nil {
		e.checksum, pass = readTree(ctx, e.directory)
		err = pass.err
	}
	if err == nil {
		err = e.verifyCopiedFiles(ctx)
	}
	byteCount := measureTree(e.directory)
	e.cache.mutex.Lock()
	close(e.filled)
	e.filled = nil
	e.byteCount, e.lastVerification = byteCount, pass
	e.isComplete = err == nil
	return err
}

// awaitFill requires the cache's mutex, which it releases meanwhile.
func (e *entry) awaitFill(ctx context.Context) error {
	filled := e.filled
	e.cache.mutex.Unlock()
	defer e.cache.mutex.Lock()
	select {
	case <-filled:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (e *entry) setDependsOnPeer(dependsOnPeer bool) {
	e.cache.mutex.Lock()
	defer e.cache.mutex.Unlock()
	e.dependsOnPeer = dependsOnPeer
}

// acquireForPeer returns the entry of key if it is complete, or once the attempt in progress
// completes it. It does not wait for an attempt that depends on a peer, so no waits form a cycle.
func (c *Cache) acquireForPeer(ctx context.Context, key string) (e *entry, isKnown bool) {
	c.mutex.Lock()
	e = c.entries[key]
	if e == nil {
		c.mutex.Unlock()
		return nil, false
	}
	e.userCount++
	if e.filled != nil && !e.dependsOnPeer {
		_ = e.awaitFill(ctx) // isComplete tells the outcome.
	}
	isComplete := e.isComplete
	c.mutex.Unlock()
	if !isComplete || e.verifyContent(ctx).err != nil {
		e.release()
		return nil, true
	}
	return e, true
}

func (e *entry) release() {
	c := e.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	e.userCount--
	e.releasedAt = time.Now()
	c.scheduleTrim()
}

// scheduleTrim requires the mutex.
func (c *Cache) scheduleTrim() {
	if !c.isTrimScheduled && len(c.entries) > 0 {
		c.isTrimScheduled = true
		time.AfterFunc(trimInterval, c.trim)
	}
}

// trim evicts the unused entries that have expired or no longer fit, the least recently used first.
func (c *Cache) trim() {
	freeBytes := c.budget.GetUnreservedBytes()
	var evicted []*entry
	c.mutex.Lock()
	newestFirst := slices.SortedFunc(maps.Keys(c.entries), func(a, b string) int { return c.entries[b].releasedAt.Compare(c.entries[a].releasedAt) })
	for _, key := range newestFirst {
		switch e := c.entries[key]; {
		case e.userCount > 0:
		case e.byteCount <= freeBytes && time.Since(e.releasedAt) < maxIdleTime:
			freeBytes -= e.byteCount
		default:
			delete(c.entries, key)
			evicted = append(evicted, e)
		}
	}
	c.isTrimScheduled = false
	c.scheduleTrim()
	c.mutex.Unlock()
	for _, e := range evicted {
		_ = filetree.Remove(e.directory) // The agent's next start removes what is left.
	}
}

// Clear removes every entry, also those of an earlier process. No entry may be in use.
func (c *Cache) Clear() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	clear(c.entries)
	return filetree.Remove(c.directory)
}

// measureTree counts a file with several hard links once.
func measureTree(directory string) (byteCount int64) {
	isCounted := map[uint64]bool{}
	_ = filetree.Walk(directory, func(file *filetree.Entry, err error) error { // The callback returns no error.
		if err == nil && !isCounted[file.Status.Ino] {
			isCounted[file.Status.Ino] = true
			byteCount += max(blockBytes, file.Status.Size)
		}
		return nil
	})
	return byteCount
}
