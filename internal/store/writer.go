package store

import (
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/prefetch"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

const (
	// Commits accumulate for writeInterval, or up to writeTransactions, unless a
	// read waits for them. A larger write sorts better and repeats fewer rows.
	writeInterval     = 200 * time.Millisecond
	writeTransactions = 16384
	// A flush after flushInterval or flushBytes bounds the replay after a crash.
	flushInterval = 15 * time.Second
	flushBytes    = memTableBytes * 2 / 3
)

// writer turns commits into Pebble batches. Store.writerMutex guards it.
type writer struct {
	db           *pebble.DB
	feedBytes    int64
	rows         rowBuffer
	prefetchSink prefetch.Sink

	progress *storepb.Progress
	policy   *ledgerpb.Policy
	usage    usageTable
	expiry   expiryTable
	history  historyLimiter

	// filter is nil until the first scan has ended, and nextFilter except during a scan.
	filter, nextFilter *requestFilter
	isRebuildingFilter bool

	unflushedBytes int
	lastFlushTime  time.Time
	// flushDone is nil unless the flush that covers flushIndex is in progress.
	flushDone  <-chan struct{}
	flushIndex uint64
}

// Append queues a commit for writing, and adds it to the change feed. It does not block.
func (s *Store) Append(commit Commit) {
	s.mutex.Lock()
	s.pending = append(s.pending, commit)
	for _, change := range commit.Changes {
		s.recent.add(change.Transaction)
	}
	sequence := s.recent.last
	s.mutex.Unlock()
	if len(commit.Changes) == 0 {
		return
	}
	s.appended.set(sequence)
	if sequence-s.WrittenSequence() >= writeTransactions {
		s.requestWrite()
	}
}

// Flush makes everything that was appended durable.
func (s *Store) Flush() error {
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	if err := s.writePending(); err != nil {
		return err
	}
	if err := s.startFlush(); err != nil {
		return err
	}
	select {
	case <-s.writer.flushDone:
		s.finishFlush()
		return nil
	case <-s.stopped:
		return s.Err()
	}
}

func (s *Store) requestWrite() {
	select {
	case s.wakeWriter <- struct{}{}:
	default:
	}
}

func (s *Store) runWriter() {
	defer close(s.writerDone)
	ticker := time.NewTicker(writeInterval)
	defer ticker.Stop()
	for {
		select {
		case <-s.wakeWriter:
		case <-ticker.C:
		case <-s.stopped:
			return
		}
		if err := s.writeAndFlush(); err != nil {
			s.stop(err)
			return
		}
	}
}

// writeAndFlush writes the pending commits, and starts a flush if one is due.
func (s *Store) writeAndFlush() error {
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	if err := s.writePending(); err != nil {
		return err
	}
	s.maintainFilter()
	w := s.writer
	select {
	case <-w.flushDone:
		s.finishFlush()
	default:
	}
	isDue := w.unflushedBytes >= flushBytes || w.unflushedBytes > 0 && time.Since(w.lastFlushTime) >= flushInterval
	if isDue && w.flushDone == nil {
		return s.startFlush()
	}
	return nil
}

func (s *Store) startFlush() (err error) {
	w := s.writer
	s.isBusy.Store(w.unflushedBytes >= flushBytes)
	w.flushIndex, w.unflushedBytes, w.lastFlushTime = w.progress.Index, 0, time.Now()
	w.flushDone, err = s.db.AsyncFlush()
	return err
}

func (s *Store) finishFlush() {
	s.writer.flushDone = nil
	s.durableIndex.Store(s.writer.flushIndex)
}

func (s *Store) writePending() error {
	s.mutex.Lock()
	commits, err := s.pending, s.err
	s.pending = nil
	s.mutex.Unlock()
	if err != nil || len(commits) == 0 {
		return err
	}
	if err := s.writer.write(commits); err != nil {
		err = fmt.Errorf("write entries up to index=%d: %w", commits[len(commits)-1].Position.Index, err)
		s.stop(err)
		return err
	}
	s.fullTenants.Store(new(s.writer.history.fullTenants))
	s.written.set(s.writer.progress.Sequence)
	return nil
}

// resetWriter adopts the durable content of the database.
func (s *Store) resetWriter() error {
	w := &writer{db: s.db, feedBytes: s.config.FeedBytes, policy: &ledgerpb.Policy{}, lastFlushTime: time.Now()}
	var err error
	if w.progress, err = s.readProgress(); err != nil {
		return err
	}
	if _, err := s.readRecord(makeNumberKey(tablePolicy), w.policy); err != nil {
		return err
	}
	if w.usage, err = s.loadUsage(); err != nil {
		return err
	}
	w.history.updateFullTenants(&w.usage, w.policy, w.progress.Time)
	s.fullTenants.Store(new(w.history.fullTenants))
	s.writer = w
	s.mutex.Lock()
	s.pending = nil
	s.recent = newRecentTransactions(w.progress.Sequence)
	s.mutex.Unlock()
	s.durableIndex.Store(w.progress.Index)
	s.written.set(w.progress.Sequence)
	s.appended.set(w.progress.Sequence)
	return nil
}

// write applies commits to Pebble in one batch.
func (w *writer) write(commits []Commit) error {
	// Pebble would otherwise discard a large buffer, and grow the next one step by step.
	batch := w.db.NewBatch(pebble.WithMaxRetainedSizeBytes(flushBytes))
	defer batch.Close()
	for _, commit := range commits {
		w.addCommit(commit)
	}
	if err := w.trimFeed(batch); err != nil {
		return err
	}
	if err := w.expiry.deleteExpired(w.db, &w.rows, w.progress.Time-getRetention(w.policy)); err != nil {
		return err
	}
	w.expiry.addRows(&w.rows, w.progress.Sequence)
	w.history.updateFullTenants(&w.usage, w.policy, w.progress.Time)
	w.usage.addRows(&w.rows)
	w.rows.putRecord(makeNumberKey(tableProgress), w.progress)
	if err := w.rows.moveTo(batch); err != nil {
		return err
	}
	w.unflushedBytes += batch.Len()
	return batch.Commit(pebble.NoSync)
}
