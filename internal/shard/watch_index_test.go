package shard

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store"
)

// timedFeed appends one of its transactions each millisecond, and fails after the last.
type timedFeed struct {
	startTime    time.Time
	transactions []*ledgerpb.Transaction
}

func (f timedFeed) AppendedSequence() uint64 {
	return min(uint64(time.Since(f.startTime).Milliseconds()), uint64(len(f.transactions)))
}

func (f timedFeed) WaitUntilAppended(_ context.Context, sequence uint64) error {
	if sequence > uint64(len(f.transactions)) {
		return store.ErrCursorExpired
	}
	time.Sleep(time.Until(f.startTime.Add(time.Duration(sequence) * time.Millisecond)))
	return nil
}

func (f timedFeed) ReadFeed(_ context.Context, after uint64) ([]*ledgerpb.Transaction, error) {
	return f.transactions[after:f.AppendedSequence()], nil
}

func TestWatchIndexSkipsOnlyOtherTasksAndWakesWithoutDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random, feed := rand.New(rand.NewPCG(1, 2)), timedFeed{startTime: time.Now()}
		var keys []store.RequestKey
		for _, tenant := range []string{"a", "b", "c", "d", "e", "f", "g", "h"} {
			keys = append(keys, store.RequestKey{Tenant: tenant}, store.RequestKey{Tenant: tenant, RequestID: "0"})
		}
		for sequence := range uint64(3000) {
			task := &ledgerpb.Task{Tenant: keys[random.IntN(len(keys))].Tenant, RequestId: string(rune('0' + random.IntN(10)))}
			feed.transactions = append(feed.transactions, &ledgerpb.Transaction{Sequence: sequence + 1, Tasks: []*ledgerpb.Task{task}})
		}
		var index watchIndex
		var watchers sync.WaitGroup
		for position, key := range slices.Repeat(keys, 3) {
			isSelected := func(transaction *ledgerpb.Transaction) bool {
				return transaction.Tasks[0].Tenant == key.Tenant && (key.RequestID == "" || key.RequestID == transaction.Tasks[0].RequestId)
			}
			watchers.Go(func() {
				skippedCount := uint64(0)
				for after := uint64(0); after < uint64(len(feed.transactions)); after = feed.AppendedSequence() {
					ctx, cancel := context.WithTimeout(t.Context(), time.Duration(7+position*position)*time.Millisecond)
					cursor := index.skipOtherChanges(ctx, feed, key, after)
					cancel()
					if cursor < after || slices.ContainsFunc(feed.transactions[after:cursor], isSelected) {
						t.Errorf("%v: skipped from %d to %d, past a selected task", key, after, cursor)
					}
					if lag := feed.AppendedSequence() - cursor; lag > 2*uint64(pollDelay.Milliseconds()) {
						t.Errorf("%v: the cursor %d lags by %d transactions", key, cursor, lag)
					}
					skippedCount += cursor - after
				}
				if skippedCount == 0 {
					t.Errorf("%v: no transaction was skipped", key)
				}
			})
		}
		watchers.Wait()
		time.Sleep(2 * pollTimeout)
	})
}
