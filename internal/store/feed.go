package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

const (
	// recentCapacity is how many transactions a watcher may lag before it reads from Pebble.
	recentCapacity = 8192
	// feedSegments is the number of parts in which the feed is discarded.
	feedSegments = 8
	// feedReadBytes ends one read of the feed from Pebble.
	feedReadBytes = 1 << 20
)

// ErrCursorExpired means that the change feed no longer holds the requested transactions.
var ErrCursorExpired = errors.New("cursor has expired")

// recentTransactions is a ring of the transactions with a sequence in (floor, last].
type recentTransactions struct {
	ring        []*ledgerpb.Transaction
	floor, last uint64
}

func newRecentTransactions(sequence uint64) recentTransactions {
	return recentTransactions{ring: make([]*ledgerpb.Transaction, recentCapacity), floor: sequence, last: sequence}
}

func (r *recentTransactions) add(transaction *ledgerpb.Transaction) {
	r.last = transaction.Sequence
	r.ring[r.last%recentCapacity] = transaction
	if r.last-r.floor > recentCapacity {
		r.floor++
	}
}

// ReadFeed returns consecutive transactions from sequence after+1, and none if
// that one has not been appended. A reader has its own cursor, so a slow one
// delays nothing; its cursor expires instead.
func (s *Store) ReadFeed(ctx context.Context, after uint64) ([]*ledgerpb.Transaction, error) {
	if transactions, isRecent := s.readRecentFeed(after); isRecent {
		return transactions, nil
	}
	if err := s.WaitUntilWritten(ctx, after+1); err != nil {
		return nil, err
	}
	var transactions []*ledgerpb.Transaction
	byteCount := 0
	err := s.scanRows(makeNumberKey(tableFeed), makeNumberKey(tableFeed, after+1), func(key, value []byte) (bool, error) {
		batch := &storepb.Batch{}
		if err := s.decodeRecord(key, value, batch); err != nil {
			return false, err
		}
		for _, transaction := range batch.Transactions {
			if transaction.Sequence > after {
				transactions = append(transactions, transaction)
			}
		}
		byteCount += len(value)
		return byteCount < feedReadBytes, nil
	})
	if err == nil && (len(transactions) == 0 || transactions[0].Sequence != after+1) {
		return nil, fmt.Errorf("transaction %d was discarded: %w", after+1, ErrCursorExpired)
	}
	return transactions, err
}

func (s *Store) readRecentFeed(after uint64) ([]*ledgerpb.Transaction, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if after < s.recent.floor {
		return nil, false
	}
	transactions := make([]*ledgerpb.Transaction, s.recent.last-min(after, s.recent.last))
	for index := range transactions {
		transactions[index] = s.recent.ring[(after+1+uint64(index))%recentCapacity]
	}
	return transactions, true
}

// addToFeed stores the batch that ends with the progress's sequence.
func (w *writer) addToFeed(encodedBatch []byte) {
	progress := w.progress
	w.rows.put(makeNumberKey(tableFeed, progress.Sequence), encodedBatch)
	progress.FeedSegmentBytes += int64(len(encodedBatch))
}

// trimFeed closes a full segment, and discards the oldest one. A segment ends
// with a write, so the discarded rows are those of earlier writes.
func (w *writer) trimFeed(batch *pebble.Batch) error {
	progress := w.progress
	if progress.FeedSegmentBytes < w.feedBytes/feedSegments {
		return nil
	}
	progress.FeedSegmentEnds = append(progress.FeedSegmentEnds, progress.Sequence)
	progress.FeedSegmentBytes = 0
	if len(progress.FeedSegmentEnds) < feedSegments {
		return nil
	}
	start := makeNumberKey(tableFeed, progress.FeedFloor+1)
	progress.FeedFloor, progress.FeedSegmentEnds = progress.FeedSegmentEnds[0], progress.FeedSegmentEnds[1:]
	return batch.DeleteRange(start, makeNumberKey(tableFeed, progress.FeedFloor+1), nil)
}
