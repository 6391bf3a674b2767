package shard

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
	"github.com/kobalt-orbital/umbra/internal/store"
)

// changeFeed is the part of the store that a watchIndex reads.
type changeFeed interface {
	AppendedSequence() uint64
	WaitUntilAppended(ctx context.Context, sequence uint64) error
	ReadFeed(ctx context.Context, after uint64) ([]*ledgerpb.Transaction, error)
}

// watchIndex keeps the cost of idle watchers independent of the shard's traffic.
// One goroutine, which runs while any watcher waits, reads the feed and wakes
// only the watchers of each changed task and of its tenant. It delivers nothing:
// it tells a watcher how far it may skip, and the watcher reads on from there.
// The zero value is valid.
type watchIndex struct {
	mutex sync.Mutex
	// waiters is nil unless the goroutine runs. A key without a request ID stands for a whole tenant.
	waiters map[store.RequestKey]map[*watchWaiter]struct{}
	// scanned is the last sequence that the goroutine has read.
	scanned uint64
}

type watchWaiter struct {
	// after is the watcher's cursor.
	after uint64
	// woken gets the cursor from which it is to read.
	woken chan uint64
}

// findWatchKey returns the key that every record that request selects has, if there is one.
func findWatchKey(request *shardpb.WatchRequest) (key store.RequestKey, found bool) {
	key.Tenant = request.Tasks.GetTenant()
	if requestIDs := request.Tasks.GetRequestIds(); len(requestIDs) == 1 {
		key.RequestID = requestIDs[0]
	}
	return key, key.Tenant != "" && !request.Cells && !request.Settings
}

// skipOtherChanges waits until the feed may have a task of key, or ctx ends. It
// returns a cursor, at least after, up to which the feed has no such task.
func (x *watchIndex) skipOtherChanges(ctx context.Context, feed changeFeed, key store.RequestKey, after uint64) uint64 {
	waiter := &watchWaiter{after, make(chan uint64, 1)}
	if !x.addWaiter(feed, key, waiter) {
		return after
	}
	select {
	case cursor := <-waiter.woken:
		return cursor
	case <-ctx.Done():
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if _, isWaiting := x.waiters[key][waiter]; isWaiting {
		x.wakeWaiter(key, waiter, x.scanned)
	}
	return <-waiter.woken
}

// addWaiter returns false if the goroutine has already passed the waiter's cursor.
func (x *watchIndex) addWaiter(feed changeFeed, key store.RequestKey, waiter *watchWaiter) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.waiters == nil {
		// It starts at the present, so that a watcher far behind delays no other.
		x.waiters, x.scanned = map[store.RequestKey]map[*watchWaiter]struct{}{}, feed.AppendedSequence()
		go x.followFeed(feed, x.scanned)
	}
	if x.scanned > waiter.after {
		return false
	}
	if x.waiters[key] == nil {
		x.waiters[key] = map[*watchWaiter]struct{}{}
	}
	x.waiters[key][waiter] = struct{}{}
	return true
}

// wakeWaiter requires the mutex.
func (x *watchIndex) wakeWaiter(key store.RequestKey, waiter *watchWaiter, cursor uint64) {
	waiter.woken <- max(waiter.after, cursor)
	delete(x.waiters[key], waiter)
	if len(x.waiters[key]) == 0 {
		delete(x.waiters, key)
	}
}

func (x *watchIndex) followFeed(feed changeFeed, after uint64) {
	for isNeeded := true; isNeeded; time.Sleep(pollDelay) {
		ctx, cancel := context.WithTimeout(context.Background(), pollTimeout)
		var transactions []*ledgerpb.Transaction
		err := feed.WaitUntilAppended(ctx, after+1)
		if err == nil {
			transactions, err = feed.ReadFeed(ctx, after)
		}
		cancel()
		after, isNeeded = x.scanTransactions(transactions, err != nil && !errors.Is(err, context.DeadlineExceeded))
	}
}

// scanTransactions wakes the waiters that transactions concern. After a failure
// it wakes them all, so that each meets the error in its own read.
func (x *watchIndex) scanTransactions(transactions []*ledgerpb.Transaction, hasFailed bool) (scanned uint64, isNeeded bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, transaction := range transactions {
		for _, task := range transaction.Tasks {
			for _, key := range [...]store.RequestKey{{Tenant: task.Tenant}, {Tenant: task.Tenant, RequestID: task.RequestId}} {
				for waiter := range x.waiters[key] {
					if transaction.Sequence > waiter.after {
						x.wakeWaiter(key, waiter, x.scanned)
					}
				}
			}
		}
		x.scanned = transaction.Sequence
	}
	if hasFailed {
		for key, waiters := range x.waiters {
			for waiter := range waiters {
				x.wakeWaiter(key, waiter, x.scanned)
			}
		}
	}
	if len(x.waiters) == 0 {
		x.waiters = nil
	}
	return x.scanned, x.waiters != nil
}
