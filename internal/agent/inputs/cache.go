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
	"syscall"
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

// Budget is the storage of a cell. A task reserves the size of its inputs as they are stored, but not as they are unpacked.
type Budget interface {
	// GetUnreservedBytes returns the storage that the cell's schedule leaves unreserved.
	GetUnreservedBytes() int64
	// GetTenantBytes returns the storage that it reserves for the unfinished tasks of tenant.
	GetTenantBytes(tenant string) int64
	// SetUnpackedBytes withholds byteCount from further reservations.
	SetUnpackedBytes(byteCount int64)
}

// Cache holds immutable directories by key. It keeps an entry that is unpacked, or that no job
// uses, only in storage that the ledger has not reserved. Nothing in it is durable.
type Cache struct {
	directory       string
	budget          Budget
	verifications   singleflight.Group
	mutex           sync.Mutex
	entries         map[string]*entry
	createdCount    int
	isTrimScheduled bool
	// unreservedBytes is the last value of budget.GetUnreservedBytes.
	unreservedBytes int64
	// unpackedBytes is what the unpacked entries in use take beyond the reservations of their users.
	unpackedBytes int64
}

type entry struct {
	cache     *Cache
	directory string
	// checksum is that of the content, from before isComplete is set.
	checksum xxh3.Uint128

	// Guarded by the cache's mutex.
	userCount  int
	releasedAt time.Time
	byteCount  int64
	isComplete bool
	isUnpacked bool
	// archiveBytes is what each user of an unpacked entry has reserved for it, and chargedBytes its part of unpackedBytes.
	archiveBytes, chargedBytes int64
	// tenantBytes is what the unpacking may borrow from the reservations of its own tenant, which could otherwise fill the cell.
	tenantBytes int64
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
	e.updateUse(e.userCount+1, e.byteCount)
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
		err = e.verifyContent(ctx, key)
	}
	if err == nil {
		return e, nil
	}
	e.release()
	if errors.Is(err, errDamagedEntry) {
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
	if err == nil {
		e.checksum, err = computeTreeChecksum(ctx, e.directory)
	}
	byteCount := measureTree(e.directory)
	e.cache.mutex.Lock()
	close(e.filled)
	e.filled = nil
	e.updateUse(e.userCount, byteCount)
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

// updateUse sets the entry's userCount and byteCount. It requires the cache's mutex.
func (e *entry) updateUse(userCount int, byteCount int64) {
	if e.isUnpacked {
		chargedBytes := e.computeCharge(userCount, byteCount)
		e.cache.unpackedBytes += chargedBytes - e.chargedBytes
		e.chargedBytes = chargedBytes
		e.cache.scheduleTrim()
	}
	e.userCount, e.byteCount = userCount, byteCount
}

// computeCharge returns the part of byteCount that the reservations of userCount users do not cover.
func (e *entry) computeCharge(userCount int, byteCount int64) int64 {
	if userCount == 0 {
		return 0
	}
	if e.filled != nil {
		userCount-- // One reservation holds the archive.
	}
	return max(0, byteCount-int64(userCount)*e.archiveBytes)
}

// beginUnpacking empties an entry that is being filled. Its content must then be paid for with chargeBytes.
func (e *entry) beginUnpacking(tenant string, archiveBytes int64) error {
	c := e.cache
	unreservedBytes, tenantBytes := c.budget.GetUnreservedBytes(), c.budget.GetTenantBytes(tenant)
	err := filetree.Remove(e.directory)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unreservedBytes = unreservedBytes
	e.updateUse(e.userCount, 0)
	e.isUnpacked, e.archiveBytes, e.tenantBytes = true, archiveBytes, tenantBytes
	return err
}

// chargeBytes takes byteCount more of the storage for the entry, or returns ENOSPC.
func (e *entry) chargeBytes(byteCount int64) error {
	c := e.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if addedBytes := e.computeCharge(e.userCount, e.byteCount+byteCount) - e.chargedBytes; addedBytes > 0 && c.unpackedBytes+addedBytes > c.unreservedBytes+e.tenantBytes {
		return fmt.Errorf("unpacked inputs need more than the %d bytes of the cell's storage that are not reserved: %w", c.unreservedBytes, syscall.ENOSPC)
	}
	e.updateUse(e.userCount, e.byteCount+byteCount)
	return nil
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
	e.updateUse(e.userCount+1, e.byteCount)
	if e.filled != nil && !e.dependsOnPeer {
		_ = e.awaitFill(ctx) // isComplete tells the outcome.
	}
	isComplete := e.isComplete
	c.mutex.Unlock()
	if !isComplete || e.verifyContent(ctx, key) != nil {
		e.release()
		return nil, true
	}
	return e, true
}

func (e *entry) release() {
	c := e.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	e.updateUse(e.userCount-1, e.byteCount)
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

// trim publishes unpackedBytes, and evicts the unused entries that have expired or no longer fit, the least recently used first.
func (c *Cache) trim() {
	unreservedBytes := c.budget.GetUnreservedBytes()
	var evicted []*entry
	c.mutex.Lock()
	c.unreservedBytes = unreservedBytes
	unpackedBytes := c.unpackedBytes
	freeBytes := unreservedBytes - unpackedBytes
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
	c.budget.SetUnpackedBytes(unpackedBytes)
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

func measureTree(directory string) (byteCount int64) {
	_ = filetree.Walk(directory, func(file *filetree.Entry, err error) error { // The callback returns no error.
		if err == nil {
			byteCount += max(blockBytes, file.Status.Size)
		}
		return nil
	})
	return byteCount
}
