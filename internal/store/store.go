// Package store keeps a shard's committed records and history in Pebble.
//
// Pebble runs without its write-ahead log, because the Raft log is one. Each
// Pebble batch includes the log position that it reflects, so a crash leaves
// the state of some earlier position, and the log replays the rest.
//
// A transaction passes three stages. It is appended when Append returns, and
// visible in the change feed. It is written when a background goroutine has
// applied it to Pebble, and visible to every read. It is durable after a flush.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/kobalt-orbital/umbra/internal/base/raftlog"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/ledger"
)

// FormatVersion is the version of the key layout and of the snapshot stream. See also InlineFormatVersion.
const FormatVersion = 2

// DefaultFeedBytes is the default size of the change feed.
const DefaultFeedBytes = 512 << 20

const (
	memTableBytes = 64 << 20
	maxMemTables  = 4
	// Pebble charges memtables to the cache. If they displaced the Bloom filters, a lookup would take 20 times as long.
	cacheBytes = 128<<20 + maxMemTables*memTableBytes
	// backgroundRetryDelay is short because Pebble holds its mutex meanwhile.
	backgroundRetryDelay = 100 * time.Millisecond
	// corruptionMarker is a file whose presence makes Open set the store aside.
	corruptionMarker = "CORRUPT"
)

var (
	// ErrCorrupt means that stored data is damaged. The next Open starts empty.
	ErrCorrupt = errors.New("store is corrupt")
	// ErrUnsupportedFormat means that another release wrote the data.
	ErrUnsupportedFormat = errors.New("unsupported format version")
	// ErrClosed means that the store was closed.
	ErrClosed = errors.New("store is closed")
)

// Config configures a Store.
type Config struct {
	FS        vfs.FS
	Directory string
	// FeedBytes bounds the change feed. The default is DefaultFeedBytes.
	FeedBytes int64
	Logger    *slog.Logger
}

// Commit is one committed log entry and its effect.
type Commit struct {
	Position raftlog.Position
	// Data is the encoded storepb.Batch whose transactions caused Changes. It
	// is not used without them.
	Data    []byte
	Changes []*ledger.Change
}

// Store is safe for concurrent use, except that Append, Load, InstallSnapshot
// and Close must not overlap each other.
type Store struct {
	config  Config
	options *pebble.Options
	db      *pebble.DB
	// users counts the reads and snapshots in progress, which Close waits for.
	users sync.WaitGroup

	writerMutex sync.Mutex
	writer      *writer
	wakeWriter  wait.Signal
	writerDone  chan struct{}
	// outgoingCount numbers the file snapshots.
	outgoingCount int

	mutex   sync.Mutex
	pending []Commit
	// pendingCount is the number of transactions in pending.
	pendingCount int
	recent       recentCommits
	// stopped is closed when err is set.
	stopped chan struct{}
	err     error

	unflushed    unflushedTasks
	appended     watermark
	written      watermark
	durableIndex atomic.Uint64
	outcomes     Outcomes
	cutoffs      atomic.Pointer[ledger.Cutoffs]
	fullTenants  atomic.Pointer[map[string]bool]
	// lastUnindexedID is the writer's Progress.LastUnindexedTaskId, for readers.
	lastUnindexedID atomic.Uint64
	// baseCompactionJob is the running compaction out of level 0, or 0.
	baseCompactionJob atomic.Int64
	// filter is the writer's, for readers.
	filter atomic.Pointer[requestFilter]
	staged atomic.Pointer[stagedSnapshot]
	// isInstalling keeps new users from the database. It is set under mutex.
	isInstalling atomic.Bool
	isClosing    atomic.Bool
}

// Open opens or creates a store. It renames a damaged one to Directory +
// ".damaged" and starts empty, as if the disk had been lost.
func Open(config Config) (*Store, error) {
	if config.FeedBytes == 0 {
		config.FeedBytes = DefaultFeedBytes
	}
	s, err := openExisting(config)
	if !isDamage(err) {
		return s, err
	}
	damagedDirectory := config.Directory + ".damaged"
	config.Logger.Error("store is damaged; starting empty", "error", err, "moved_to", damagedDirectory)
	if err := config.FS.RemoveAll(damagedDirectory); err != nil {
		return nil, err
	}
	if err := config.FS.Rename(config.Directory, damagedDirectory); err != nil {
		return nil, err
	}
	return openExisting(config)
}

// isDamage distinguishes bad or missing content, for which Pebble has no single
// error, from a refusal by the operating system and from a newer format.
func isDamage(err error) bool {
	if err == nil || errors.Is(err, ErrUnsupportedFormat) || errors.Is(err, errLocked) {
		return false
	}
	errno, isSystemError := errors.AsType[syscall.Errno](err)
	return !isSystemError || errno == syscall.ENOENT
}

var errLocked = errors.New("store is in use")

func openExisting(config Config) (*Store, error) {
	s := &Store{
		config:     config,
		wakeWriter: wait.NewSignal(),
		writerDone: make(chan struct{}),
		stopped:    make(chan struct{}),
		unflushed:  unflushedTasks{mutex: &sync.RWMutex{}},
	}
	if err := s.openDatabase(); err != nil {
		return nil, err
	}
	outgoing := config.FS.PathJoin(config.Directory, outgoingDirectory)
	if err := errors.Join(s.discardStaged(), config.FS.RemoveAll(outgoing), s.resetWriter()); err != nil {
		return nil, errors.Join(err, s.closeDatabase())
	}
	go s.runWriter()
	return s, nil
}

func (s *Store) openDatabase() error {
	fs, directory := s.config.FS, s.config.Directory
	if err := cmp.Or(completeInstallation(fs, directory), fs.MkdirAll(directory, 0o700)); err != nil {
		return err
	}
	lock, err := pebble.LockDirectory(directory, fs)
	if err != nil {
		return fmt.Errorf("%w: directory=%s: %w", errLocked, directory, err)
	}
	s.options = s.makeOptions(lock)
	if _, err := fs.Stat(fs.PathJoin(directory, corruptionMarker)); err == nil {
		return errors.Join(ErrCorrupt, lock.Close())
	}
	if err := checkPebbleFormat(fs, directory); err != nil {
		return errors.Join(err, lock.Close())
	}
	if s.db, err = pebble.Open(directory, s.options); err != nil {
		return errors.Join(fmt.Errorf("open %s: %w", directory, err), lock.Close())
	}
	if err := checkSequenceNumbers(s.db); err != nil {
		return errors.Join(err, s.closeDatabase())
	}
	return nil
}

// checkSequenceNumbers detects a MANIFEST that has lost its last sequence number, since Pebble takes a damaged
// record for the end of that file. The rows of the tables would be invisible at first, and shadow newer ones later.
func checkSequenceNumbers(db *pebble.DB) error {
	levels, err := db.SSTables()
	snapshot := db.NewSnapshot()
	nextNumber := db.Metrics().Snapshots.EarliestSeqNum
	for _, table := range slices.Concat(levels...) {
		if table.LargestSeqNum >= nextNumber {
			err = fmt.Errorf("%w: table %s has sequence number %d, and the MANIFEST ends before %d", ErrCorrupt, table.FileNum, table.LargestSeqNum, nextNumber)
		}
	}
	return errors.Join(err, snapshot.Close())
}

// closeDatabase does nothing if a failed installation has closed it already.
func (s *Store) closeDatabase() error {
	db := s.db
	if db == nil {
		return nil
	}
	s.db = nil
	return errors.Join(db.Close(), s.options.Lock.Close())
}

// checkPebbleFormat refuses the store of a later Pebble, for which pebble.Open returns an error that looks like damage.
func checkPebbleFormat(fs vfs.FS, directory string) error {
	marker, err := atomicfs.ReadMarker(fs, directory, "format-version")
	if version, _ := strconv.ParseUint(marker, 10, 64); version > uint64(pebble.FormatNewest) {
		return fmt.Errorf("%w: directory=%s has Pebble format %d, and this release reads at most %d", ErrUnsupportedFormat, directory, version, pebble.FormatNewest)
	}
	return err
}

// makeOptions lets level 0 grow deep, since requestFilter answers most lookups and each
// compaction rewrites what it overlaps. A flush is one file, so that every file adds to
// that depth and none is left behind (journal/store-writes.md).
func (s *Store) makeOptions(lock *pebble.Lock) *pebble.Options {
	options := &pebble.Options{
		FS:                          retryingFS{s.config.FS, s},
		Lock:                        lock,
		Comparer:                    newComparer(),
		FormatMajorVersion:          pebble.FormatValueSeparation,
		DisableWAL:                  true,
		CacheSize:                   cacheBytes,
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: maxMemTables,
		L0CompactionThreshold:       32,
		FlushSplitBytes:             1 << 40,
		L0CompactionFileThreshold:   36,
		L0StopWritesThreshold:       64,
		LBaseMaxBytes:               4 * memTableBytes,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
		Logger:                      pebbleLogger{s.config.Logger},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				if s.isClosing.Load() {
					s.stop(err) // Pebble would repeat the flush without end, and the log still has its commits.
				}
				s.reportBackgroundError(err)
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) { _ = s.reportCorruption(info.Details) },
			CompactionBegin: func(info pebble.CompactionInfo) {
				if len(info.Input) > 1 && info.Input[0].Level == 0 && info.Output.Level > 0 {
					s.baseCompactionJob.CompareAndSwap(0, int64(info.JobID))
				}
			},
			CompactionEnd: func(info pebble.CompactionInfo) { s.baseCompactionJob.CompareAndSwap(int64(info.JobID), 0) },
		},
	}
	// Without a WAL, an ingestion that is queued behind a memtable would not be durable.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	// A tail then reaches the last level although a file there has keys on both sides of it.
	options.Experimental.IngestSplit = func() bool { return true }
	options.TargetFileSizes[0], options.TargetFileSizes[1] = 1<<30, 16<<20
	for level := range options.Levels {
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
		options.Levels[level].BlockSize = 16 << 10
		options.Levels[level].IndexBlockSize = 256 << 10
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	options.EnsureDefaults()
	return options
}

// Stopped is closed when the store has failed or was closed; Err says which.
func (s *Store) Stopped() <-chan struct{} { return s.stopped }

// Err returns why the store has stopped, or nil.
func (s *Store) Err() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.err
}

// Close makes everything that was appended durable, unless the store has failed or its disk refuses that.
func (s *Store) Close() error {
	s.isClosing.Store(true)
	var err error
	if s.Err() == nil {
		err = s.Flush()
	}
	s.stop(ErrClosed)
	<-s.writerDone
	s.users.Wait()
	return errors.Join(err, s.closeDatabase())
}

// DiskBytes returns the size of the store's files.
func (s *Store) DiskBytes() uint64 {
	if s.acquireDatabase() != nil {
		return 0
	}
	defer s.users.Done()
	return s.db.Metrics().DiskSpaceUsage()
}

func (s *Store) stop(cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err == nil {
		s.err = cause
		close(s.stopped)
	}
}

// acquireDatabase keeps the database open until users.Done.
func (s *Store) acquireDatabase() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err == nil && s.isInstalling.Load() {
		return errInstalling
	}
	if s.err == nil {
		s.users.Add(1)
	}
	return s.err
}

// checkInterruption returns why a long use of the database must end, or nil.
func (s *Store) checkInterruption() error {
	select {
	case <-s.stopped:
		return s.Err()
	default:
	}
	if s.isInstalling.Load() {
		return errInstalling
	}
	return nil
}

// reportBackgroundError logs a failed flush or compaction, and delays the retry,
// which Pebble would otherwise repeat at once for as long as the disk is full.
func (s *Store) reportBackgroundError(err error) {
	s.config.Logger.Error("a background write of the store failed", "error", err)
	select {
	case <-time.After(backgroundRetryDelay):
	case <-s.stopped:
	}
}

// checkReadError stops the store if err, which a read of Pebble returned, is a fault of the disk that Pebble does not report as corruption.
func (s *Store) checkReadError(err error) error {
	switch {
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		return s.reportCorruption(fmt.Errorf("a table is truncated: %w", err))
	case errors.Is(err, syscall.EIO):
		// This may pass, so the store is not set aside. Its replica restarts, and so gives up its leadership.
		s.stop(err)
	}
	return err
}

// reportCorruption stops the store and marks it as damaged.
func (s *Store) reportCorruption(cause error) error {
	fs := s.config.FS
	marker, err := fs.Create(fs.PathJoin(s.config.Directory, corruptionMarker), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = marker.Close()
	}
	err = errors.Join(fmt.Errorf("%w: %w", ErrCorrupt, cause), err)
	s.stop(err)
	return err
}

// pebbleLogger sends Pebble's messages to a structured logger.
type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	panic(fmt.Sprintf(format, arguments...))
}
