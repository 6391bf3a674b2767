package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

const (
	// recentCapacity is how many transactions a watcher may lag before it reads from Pebble.
	recentCapacity = 8192
	// maxRecentSpecBytes bounds the encoded size of the large specs that written commits keep in memory.
	maxRecentSpecBytes = 16 << 20
	// feedSegments is the number of parts in which the feed is discarded.
	feedSegments = 8
	// feedReadBytes ends one read of the feed from Pebble.
	feedReadBytes = 1 << 20
	// feedBatchesBytes bounds a result of ReadFeedBatches that has several batches.
	feedBatchesBytes = 4 << 20
)

// ErrCursorExpired means that the change feed no longer holds the requested transactions.
var ErrCursorExpired = errors.New("cursor has expired")

// recentCommits holds the transactions with a sequence in (floor, last]:
// all that are not yet written, and the last recentCapacity within maxRecentSpecBytes.
type recentCommits struct {
	commits     []recentCommit
	floor, last uint64
	specBytes   int
}

type recentCommit struct {
	lastSequence uint64
	changes      []*ledger.Change
	// specBytes is 0 until the commit is written.
	specBytes int
}

func (r *recentCommits) add(changes []*ledger.Change) {
	r.last = changes[len(changes)-1].Transaction.Sequence
	r.commits = append(r.commits, recentCommit{lastSequence: r.last, changes: changes})
}

// findCommit returns the index of the first commit that has a transaction after the given sequence.
func (r *recentCommits) findCommit(after uint64) int {
	return sort.Search(len(r.commits), func(index int) bool { return r.commits[index].lastSequence > after })
}

// measureSpecs returns the size of the specs of each commit that has a large one, by its first sequence.
func measureSpecs(commits []Commit) map[uint64]int {
	sizes := map[uint64]int{}
	for _, commit := range commits {
		if !MayOmitSpecs(commit.Data) {
			continue
		}
		for _, change := range commit.Changes {
			for _, task := range change.Transaction.Tasks {
				sizes[commit.Changes[0].Transaction.Sequence] += task.Spec.SizeVT()
			}
		}
	}
	return sizes
}

// trim takes the result of measureSpecs for the commits of the last write.
func (r *recentCommits) trim(writtenSequence uint64, specSizes map[uint64]int) {
	for sequence, byteCount := range specSizes {
		r.commits[r.findCommit(sequence-1)].specBytes = byteCount
		r.specBytes += byteCount
	}
	count, minCount := 0, r.findCommit(min(writtenSequence, r.last-min(r.last, recentCapacity)))
	for ; count < minCount || r.specBytes > maxRecentSpecBytes; count++ {
		r.floor = r.commits[count].lastSequence
		r.specBytes -= r.commits[count].specBytes
	}
	r.commits = slices.Delete(r.commits, 0, count)
}

// ReadFeed returns consecutive transactions from sequence after+1, and none if
// that one has not been appended. A reader has its own cursor, so a slow one
// delays nothing; its cursor expires instead. A task may lack its spec until RestoreSpec.
func (s *Store) ReadFeed(ctx context.Context, after uint64) ([]*ledgerpb.Transaction, error) {
	if commits, isRecent := s.listRecentCommits(after); isRecent {
		var transactions []*ledgerpb.Transaction
		for _, commit := range commits {
			changeCount := uint64(len(commit.changes))
			for _, change := range commit.changes[changeCount-min(changeCount, commit.lastSequence-after):] {
				transactions = append(transactions, change.Transaction)
			}
		}
		return transactions, nil
	}
	return s.ReadWrittenFeed(ctx, after, math.MaxUint64)
}

// IsFeedInMemory reports whether ReadFeed would decode nothing.
func (s *Store) IsFeedInMemory(after uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return after >= s.recent.floor
}

// ReadWrittenFeed is ReadFeed for a cursor that is not in memory. It ends at the latest with the log entry that has sequence last.
func (s *Store) ReadWrittenFeed(ctx context.Context, after, last uint64) (transactions []*ledgerpb.Transaction, _ error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	errExpired := fmt.Errorf("transaction %d was discarded: %w", after+1, ErrCursorExpired)
	if progress, err := s.readProgress(); err != nil || after < progress.FeedFloor {
		return nil, cmp.Or(err, errExpired)
	}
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
		return byteCount < feedReadBytes && batch.Transactions[len(batch.Transactions)-1].Sequence < last, nil
	})
	if err == nil && (len(transactions) == 0 || transactions[0].Sequence != after+1) {
		return nil, errExpired
	}
	return transactions, err
}

// ReadFeedBatches returns the written log entries from the one with sequence after+1 on, as the leader
// encoded them, and their last sequence. It ends before a gap, which a restore leaves in the sequences.
func (s *Store) ReadFeedBatches(after uint64) (batches [][]byte, lastSequence uint64, err error) {
	if after == s.WrittenSequence() {
		return nil, after, nil
	}
	lastSequence, byteCount := after, 0
	err = s.scanRows(makeNumberKey(tableFeed), makeNumberKey(tableFeed, after+1), func(_, value []byte) (bool, error) {
		transactions, err := ledger.DecodeExcept(&storepb.Batch{}, value, ledger.BatchTransactionsField, nil)
		if err != nil {
			return false, err
		}
		first := &ledgerpb.Transaction{}
		byteCount += len(value)
		if err := first.UnmarshalVT(transactions[0]); err != nil || first.Sequence > lastSequence+1 || len(batches) > 0 && byteCount > feedBatchesBytes {
			return false, err
		}
		batches, lastSequence = append(batches, slices.Clone(value)), first.Sequence+uint64(len(transactions))-1
		return true, nil
	})
	if err == nil && len(batches) == 0 {
		err = fmt.Errorf("the feed has no transaction %d: %w", after+1, ErrCursorExpired)
	}
	return batches, lastSequence, err
}

// listRecentCommits returns the commits with about recentCapacity transactions from sequence after+1.
func (s *Store) listRecentCommits(after uint64) (_ []recentCommit, isRecent bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if after < s.recent.floor {
		return nil, false
	}
	start := s.recent.findCommit(after)
	end := min(s.recent.findCommit(after+recentCapacity)+1, len(s.recent.commits))
	return slices.Clone(s.recent.commits[start:max(start, end)]), true
}

func (w *writer) addToFeed(commits []Commit) {
	for _, commit := range commits {
		if count := len(commit.Changes); count > 0 {
			w.feed.addRow(commit.Changes[count-1].Transaction.Sequence, commit.Data)
		}
	}
	w.progress.FeedSegmentBytes += int64(w.feed.byteCount)
	w.unflushedLogBytes += w.feed.byteCount
}

// getNextFeedFloor returns the last sequence that the next trimFeed may discard.
func (w *writer) getNextFeedFloor() uint64 {
	if ends := w.progress.FeedSegmentEnds; len(ends) >= feedSegments-1 {
		return ends[0]
	}
	return 0
}

// trimFeed closes a full segment, and raises the floor past the oldest one. A segment ends
// with a write, so the discarded rows are those of earlier writes.
func (w *writer) trimFeed() {
	progress := w.progress
	if progress.FeedSegmentBytes < w.feedBytes/feedSegments {
		return
	}
	progress.FeedSegmentEnds = append(progress.FeedSegmentEnds, progress.Sequence)
	progress.FeedSegmentBytes = 0
	if len(progress.FeedSegmentEnds) >= feedSegments {
		progress.FeedFloor, progress.FeedSegmentEnds = progress.FeedSegmentEnds[0], progress.FeedSegmentEnds[1:]
	}
}

// exciseFeed removes the rows up to floor, which must be durable because the removal is.
// A range tombstone would free their files only once compactions had carried it to them.
//
// Pebble cancels a compaction that overlaps the range. One of level 0 can outlast several
// flushes and would never end, so the removal waits for it, but not for the next one.
func (s *Store) exciseFeed(floor uint64) error {
	w := s.writer
	if floor == w.excisedFeedFloor {
		return nil
	}
	if job := s.baseCompactionJob.Load(); job != 0 && job == cmp.Or(w.awaitedCompactionJob, job) {
		w.awaitedCompactionJob = job
		return nil
	}
	w.awaitedCompactionJob = 0
	w.excisedFeedFloor = floor
	return w.db.Excise(context.Background(), pebble.KeyRange{Start: makeNumberKey(tableFeed), End: makeNumberKey(tableFeed, floor+1)})
}
