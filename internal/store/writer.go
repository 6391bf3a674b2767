package store

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

const (
	// Commits accumulate for writeInterval, or up to writeTransactions, unless a
	// read waits for them. A larger write sorts better and repeats fewer rows.
	writeInterval     = 200 * time.Millisecond
	writeTransactions = 16384
	// A flush after flushInterval or flushLogBytes bounds the replay after a crash.
	flushInterval = 15 * time.Second
	flushLogBytes = 96 << 20
	// Fewer bytes suffice after minFlushInterval, so a moderate load replays less and flushes no more often than a high one.
	minFlushInterval = 2 * time.Second
	minFlushLogBytes = 24 << 20

	flushBytes = memTableBytes * 2 / 3
)

// writer turns commits into Pebble batches. Store.writerMutex guards it.
type writer struct {
	db                          *pebble.DB
	feedBytes                   int64
	rows                        rowBuffer
	unflushed                   *unflushedTasks
	outcomes                    *Outcomes
	feed, liveTasks, shortTasks tableTail
	// flushedTerms precedes rows in a batch, because those may delete them.
	flushedTerms rowBuffer

	progress      *storepb.Progress
	policy        *ledgerpb.Policy
	expirySetting *ledgerpb.Setting
	pointerCutoff ledger.PointerCutoff
	usage         usageTable
	expiry        expiryTable
	history       historyLimiter
	// liveSpecIDs holds unfinished tasks that are known to have a row in tableSpecs.
	liveSpecIDs map[uint64]bool

	// filter is nil until the first scan has ended, and nextFilter except during a scan.
	filter, nextFilter *requestFilter
	isRebuildingFilter bool

	unflushedBytes, unflushedLogBytes int
	lastFlushTime                     time.Time
	// flushDone is nil unless the flush that covers flushIndex and flushFeedFloor is in progress.
	flushDone                  <-chan struct{}
	flushIndex, flushFeedFloor uint64
	excisedFeedFloor           uint64
	// awaitedCompactionJob is the compaction that exciseFeed waits for, or 0.
	awaitedCompactionJob int64
}

// Append queues a commit for writing, and adds it to the change feed. It does not block.
func (s *Store) Append(commit Commit) {
	s.mutex.Lock()
	s.pending = append(s.pending, commit)
	if len(commit.Changes) > 0 {
		s.recent.add(commit.Changes)
	}
	s.pendingCount += len(commit.Changes)
	sequence, isWriteDue := s.recent.last, s.pendingCount >= writeTransactions
	s.mutex.Unlock()
	if len(commit.Changes) == 0 {
		return
	}
	s.appended.set(sequence)
	if isWriteDue {
		s.wakeWriter.Notify()
	}
}

// Flush makes everything that was appended durable.
func (s *Store) Flush() error {
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	return s.flushWriter()
}

func (s *Store) flushWriter() error {
	if err := s.writePending(); err != nil {
		return err
	}
	if err := s.startFlush(); err != nil {
		return err
	}
	select {
	case <-s.writer.flushDone:
		return s.finishFlush()
	case <-s.stopped:
		return s.Err()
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
		if err := s.finishFlush(); err != nil {
			return err
		}
	default:
	}
	age := time.Since(w.lastFlushTime)
	isDue := w.unflushedBytes >= flushBytes || w.unflushedLogBytes >= flushLogBytes ||
		w.unflushedLogBytes >= minFlushLogBytes && age >= minFlushInterval || w.unflushedBytes > 0 && age >= flushInterval
	if isDue && w.flushDone == nil {
		return s.startFlush()
	}
	return nil
}

func (s *Store) startFlush() (err error) {
	w := s.writer
	w.flushIndex = w.progress.Index
	w.unflushedBytes = 0
	w.unflushedLogBytes = 0
	w.lastFlushTime = time.Now()
	w.flushFeedFloor = w.progress.FeedFloor
	w.flushDone, err = s.db.AsyncFlush()
	return err
}

func (s *Store) finishFlush() error {
	s.writer.flushDone = nil
	s.durableIndex.Store(s.writer.flushIndex)
	return s.exciseFeed(s.writer.flushFeedFloor)
}

func (s *Store) writePending() error {
	s.mutex.Lock()
	commits, err := s.pending, s.err
	s.pending, s.pendingCount = nil, 0
	s.mutex.Unlock()
	if err != nil || len(commits) == 0 {
		return err
	}
	if err := s.writeCommits(s.writer, commits, s.writer.selectFlushedTaskID(commits)); err != nil {
		err = fmt.Errorf("write entries up to index=%d: %w", commits[len(commits)-1].Position.Index, err)
		s.stop(err)
		return err
	}
	s.fullTenants.Store(new(s.writer.history.fullTenants))
	s.written.set(s.writer.progress.Sequence)
	specSizes := measureSpecs(commits)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recent.trim(s.writer.progress.Sequence, specSizes)
	return nil
}

// resetWriter adopts the durable content of the database.
func (s *Store) resetWriter() error {
	w := &writer{
		db: s.db, unflushed: &s.unflushed, outcomes: &s.outcomes, feedBytes: s.config.FeedBytes, policy: &ledgerpb.Policy{}, lastFlushTime: time.Now(), liveSpecIDs: map[uint64]bool{},
		expirySetting: &ledgerpb.Setting{},
		expiry:        expiryTable{cursors: map[byte][]byte{}},
		history:       historyLimiter{liveTaskLimits: map[string]int64{}},
		feed:          tableTail{table: tableFeed, minIngestedBytes: minIngestedFeedBytes},
		liveTasks:     tableTail{table: tableLiveTasks, minIngestedBytes: minIngestedTaskBytes},
		shortTasks:    tableTail{table: tableShortTasks, minIngestedBytes: minIngestedTaskBytes},
	}
	var err error
	if w.progress, err = s.readProgress(); err != nil {
		return err
	}
	if _, err := s.readRecord(makeNumberKey(tablePolicy), w.policy); err != nil {
		return err
	}
	if _, err := s.readRecord(makeNameKey(tableSettings, ledger.ExpiryKey), w.expirySetting); err != nil {
		return err
	}
	s.cutoffs.Store(new(w.computeCutoffs()))
	cutoffSetting := &ledgerpb.Setting{}
	if _, err := s.readRecord(makeNameKey(tableSettings, ledger.PointerCutoffKey), cutoffSetting); err != nil {
		return err
	}
	w.pointerCutoff = ledger.DecodePointerCutoff(cutoffSetting.Value)
	if err := scanRecords(s, tableQuotas, w.history.recordQuota); err != nil {
		return err
	}
	if w.usage, err = s.loadUsage(); err != nil {
		return err
	}
	if w.expiry.postponedUntil, err = s.loadPostponements(); err != nil {
		return err
	}
	w.history.updateFullTenants(&w.usage, w.policy, w.progress.Time)
	s.fullTenants.Store(new(w.history.fullTenants))
	if err := s.recoverUnflushedTasks(w); err != nil {
		return err
	}
	if err := s.migrateAmendments(w); err != nil {
		return err
	}
	if w.progress.TermSequence != w.progress.Sequence {
		w.progress.LastUnindexedTaskId = w.progress.Sequence
	}
	s.lastUnindexedID.Store(w.progress.LastUnindexedTaskId)
	s.writer = w
	s.mutex.Lock()
	s.pending, s.pendingCount = nil, 0
	s.recent = recentCommits{floor: w.progress.Sequence, last: w.progress.Sequence}
	s.mutex.Unlock()
	s.durableIndex.Store(w.progress.Index)
	s.written.set(w.progress.Sequence)
	s.appended.set(w.progress.Sequence)
	return nil
}

func (w *writer) computeCutoffs() ledger.Cutoffs {
	return ledger.Retention{Policy: w.policy, Expiry: ledger.DecodeExpiry(w.expirySetting), Time: w.progress.Time}.ComputeCutoffs()
}

// selectFlushedTaskID returns the floor for a write of commits. A task must have
// its row before the feed loses its record, and before it expires.
func (w *writer) selectFlushedTaskID(commits []Commit) uint64 {
	now := w.progress.Time
	for _, commit := range commits {
		if count := len(commit.Changes); count > 0 {
			now = commit.Changes[count-1].Transaction.Time
		}
	}
	return w.unflushed.selectFloor(w.getNextFeedFloor(), now-min(maxUnflushedTaskAge, getRetention(w.policy)))
}

// writeCommits gives rows to the unflushed tasks up to flushedTaskID, and then applies commits, in one batch.
func (s *Store) writeCommits(w *writer, commits []Commit, flushedTaskID uint64) error {
	if err := s.writeSpecs(w, commits); err != nil {
		return err
	}
	w.progress.FlushedTaskId = flushedTaskID
	unflushed, oldRetention := s.unflushed.getView(), getRetention(w.policy)
	var staging sync.WaitGroup
	staging.Go(func() {
		unflushed.addRows(flushedTaskID, &w.liveTasks, &w.shortTasks)
		addUnfinishedTerms(&w.flushedTerms, &w.liveTasks)
		s.stageTail(&w.liveTasks)
		s.stageTail(&w.shortTasks)
	})
	w.addToFeed(commits)
	staging.Go(func() { s.stageTail(&w.feed) })
	for _, commit := range commits {
		w.addCommit(commit)
	}
	staging.Wait()
	// Pebble would otherwise discard a large buffer, and grow the next one step by step.
	batch := w.db.NewBatch(pebble.WithMaxRetainedSizeBytes(flushBytes))
	defer batch.Close()
	if err := moveTails(w.db, batch, &w.liveTasks, &w.shortTasks, &w.feed); err != nil {
		return err
	}
	w.trimFeed()
	// A task that was created after flushedTime may have no row to delete yet.
	cutoffs, flushedTime := w.computeCutoffs(), w.progress.Time-min(maxUnflushedTaskAge, oldRetention)
	w.expiry.feedFloor = w.progress.FeedFloor
	if err := errors.Join(
		w.expiry.deleteExpired(w.db, &w.rows, tableExpiry, min(cutoffs.Output, flushedTime, w.pointerCutoff.ComputeDeletionLimit(w.policy))),
		w.expiry.deleteExpired(w.db, &w.rows, tableTaskExpiry, min(cutoffs.Task, flushedTime)),
		w.expiry.deleteExpired(w.db, &w.rows, tableSpecExpiry, int64(w.progress.FeedFloor+1)),
	); err != nil {
		return err
	}
	w.expiry.addRows(&w.rows, w.progress.Sequence)
	w.history.updateFullTenants(&w.usage, w.policy, w.progress.Time)
	w.usage.addRows(&w.rows)
	w.progress.AmendmentSequence, w.progress.TermSequence = w.progress.Sequence, w.progress.Sequence
	w.rows.putRecord(makeNumberKey(tableProgress), w.progress)
	if err := errors.Join(w.flushedTerms.moveTo(batch), w.rows.moveTo(batch)); err != nil {
		return err
	}
	w.unflushedBytes += batch.Len()
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	w.unflushed.raiseFloor(flushedTaskID)
	s.cutoffs.Store(&cutoffs)
	return nil
}
