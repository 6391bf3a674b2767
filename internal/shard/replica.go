package shard

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"golang.org/x/sync/semaphore"

	"github.com/kobalt-orbital/umbra/internal/base/admission"
	"github.com/kobalt-orbital/umbra/internal/base/raftlog"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/base/workers"
	"github.com/kobalt-orbital/umbra/internal/consensus"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store"
)

const (
	logDirectoryName   = "log"
	storeDirectoryName = "store"
	inboxCapacity      = 4096
	statsInterval      = 100 * time.Millisecond
)

// Config configures one replica of a shard.
type Config struct {
	ID uint32
	// Directory holds the replica's log and store.
	Directory string
	Host      *consensus.Host
	// ForceRecovery is passed to consensus.GroupConfig.
	ForceRecovery bool
	// FeedBytes is passed to store.Config.
	FeedBytes int64
	// FS holds the store. The default is vfs.Default.
	FS vfs.FS
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Bootstrap creates a replica of a new shard in directory. Call it once for
// each of voters, with the same voters.
func Bootstrap(fs vfs.FS, directory string, voters []string) error {
	return consensus.Bootstrap(fs, fs.PathJoin(directory, logDirectoryName), voters)
}

// Replica runs a Core on its own goroutine. Its methods are safe for concurrent
// use. Those of a stopped replica return ErrNotLeader.
type Replica struct {
	config Config
	core   *Core
	group  *consensus.Group
	store  *store.Store

	// inbox holds functions to run on the core's goroutine.
	inbox      chan func()
	heartbeats heartbeatQueue
	wake       wait.Signal
	stop       context.CancelFunc
	stopped    chan struct{}
	// err is why the replica stopped by itself. It is set before stopped is closed.
	err error

	view  atomic.Pointer[LeaderView]
	stats atomic.Pointer[Stats]

	watchIndex       watchIndex
	feedIndex        feedIndex
	feedScans        *admission.Pool[string]
	writtenFeedScans *semaphore.Weighted
}

// LeaderView is a Leadership, with a channel that is closed when it is outdated.
type LeaderView struct {
	Leadership
	Changed chan struct{}
}

// Open starts a replica. If its directory is empty or its store is damaged, it catches up from its peers.
func Open(config Config) (*Replica, error) {
	config.FS = cmp.Or(config.FS, vfs.Default)
	config.Logger = cmp.Or(config.Logger, slog.Default()).With("shard", config.ID)
	r := &Replica{config: config, inbox: make(chan func(), inboxCapacity), wake: wait.NewSignal(), stopped: make(chan struct{})}
	r.writtenFeedScans = semaphore.NewWeighted(maxWrittenFeedScans)
	r.feedScans = admission.NewPool[string](admission.Limits{MinShare: maxTenantFeedScans, MaxShare: maxTenantFeedScans})
	err := r.openParts()
	if errors.Is(err, store.ErrCorrupt) {
		err = r.openParts()
	}
	if err != nil {
		return nil, err
	}
	r.core.SetLog(r.group)
	r.view.Store(&LeaderView{Changed: make(chan struct{})})
	r.stats.Store(new(r.core.Stats()))
	ctx, stop := context.WithCancel(context.Background())
	r.stop = stop
	go func() {
		r.err = r.run(ctx)
		r.core.Stop()
		r.publishLeadership(Leadership{})
		close(r.stopped)
	}()
	return r, nil
}

// snapshotStore sends a store's files as a replica's snapshot.
type snapshotStore struct {
	*store.Store
}

func (s snapshotStore) OpenSnapshot() (raftlog.Snapshot, error) {
	return s.OpenFileSnapshot()
}

// openParts opens the store, and then reads the log while the core loads the live records.
func (r *Replica) openParts() (err error) {
	startedAt := time.Now()
	r.store, err = store.Open(store.Config{
		FS:        r.config.FS,
		Directory: r.config.FS.PathJoin(r.config.Directory, storeDirectoryName),
		FeedBytes: r.config.FeedBytes,
		Logger:    r.config.Logger,
	})
	if err != nil {
		return err
	}
	storeTime := time.Since(startedAt)
	var logOpening errgroup.Group
	logOpening.Go(r.openGroup)
	r.core, err = NewCore(r.store, r.config.Logger)
	logErr := logOpening.Wait()
	if err == nil && logErr == nil {
		r.config.Logger.Info("replica opened", "live_tasks", r.core.state.TaskCount(), "store_time", storeTime, "load_time", time.Since(startedAt)-storeTime)
		return nil
	}
	if logErr == nil {
		logErr = r.group.Close()
	}
	return errors.Join(err, logErr, r.store.Err(), r.store.Close())
}

func (r *Replica) openGroup() error {
	durable, err := r.store.ReadPosition()
	if err != nil {
		return err
	}
	r.group, err = r.config.Host.OpenGroup(consensus.GroupConfig{
		ID:            consensus.GroupID(r.config.ID),
		Directory:     r.config.FS.PathJoin(r.config.Directory, logDirectoryName),
		Durable:       durable,
		Snapshots:     snapshotStore{r.store},
		ForceRecovery: r.config.ForceRecovery,
	})
	return err
}

// Group returns the replica's Raft group, for status and membership changes.
func (r *Replica) Group() *consensus.Group { return r.group }

// Store returns the replica's store, for reading only.
func (r *Replica) Store() *store.Store { return r.store }

// LeaderView returns what the replica knows about the leader.
func (r *Replica) LeaderView() *LeaderView { return r.view.Load() }

// Stats returns figures that are at most a fraction of a second old.
func (r *Replica) Stats() Stats { return *r.stats.Load() }

// Stopped is closed when the replica has failed or was closed.
func (r *Replica) Stopped() <-chan struct{} { return r.stopped }

// Close stops the replica. Its error includes the failure that stopped it earlier, if any.
func (r *Replica) Close() error {
	r.stop()
	<-r.stopped
	return errors.Join(r.err, r.group.Close(), r.store.Close())
}

func (r *Replica) run(ctx context.Context) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var running sync.WaitGroup
	defer running.Wait()
	r.core.runInBackground = func(run func()) {
		running.Add(1)
		workers.Go(func() {
			defer running.Done()
			run()
		})
	}
	var statsTime time.Time
	var heartbeats []*Session
	for ctx.Err() == nil {
		for range len(r.inbox) {
			(<-r.inbox)()
		}
		heartbeats = r.heartbeats.takeAll(heartbeats)
		for _, session := range heartbeats {
			r.core.recordHeartbeat(session)
		}
		if err := r.core.Step(); err != nil {
			return err
		}
		r.publishLeadership(r.core.Leadership())
		if time.Since(statsTime) >= statsInterval {
			statsTime = time.Now()
			r.stats.Store(new(r.core.Stats()))
		}
		wakeTime := r.core.NextWakeTime()
		if wakeTime == 0 {
			continue
		}
		timer.Reset(min(time.UnixMilli(wakeTime).Sub(r.group.Now()), maintenanceInterval*time.Millisecond))
		select {
		case input := <-r.inbox:
			input()
		case <-r.group.EventsReady():
		case <-r.wake:
		case <-timer.C:
		case <-r.store.Stopped():
			return r.store.Err()
		case <-ctx.Done():
		}
	}
	return nil
}

func (r *Replica) publishLeadership(leadership Leadership) {
	if view := r.view.Load(); view.Leadership != leadership {
		r.view.Store(&LeaderView{leadership, make(chan struct{})})
		close(view.Changed)
	}
}

// post runs input on the core's goroutine, unless the replica stops first.
func (r *Replica) post(ctx context.Context, input func()) error {
	select {
	case r.inbox <- input:
		return nil
	default:
	}
	select {
	case r.inbox <- input:
		return nil
	case <-r.stopped:
		return ErrNotLeader
	case <-ctx.Done():
		return ctx.Err()
	}
}

// postAndWait posts input, and returns the error that it sends to done.
func (r *Replica) postAndWait(ctx context.Context, input func(), done <-chan error) error {
	if err := r.post(ctx, input); err != nil {
		return err
	}
	select {
	case err := <-done:
		return err
	case <-r.stopped:
		return ErrNotLeader
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Execute returns the committed result of each command; see Core.Submit.
func (r *Replica) Execute(ctx context.Context, commands []*ledgerpb.Command) ([]*ledgerpb.Result, error) {
	if r.LeaderView().Term == 0 {
		return nil, ErrNotLeader
	}
	hold := &floorHold{}
	defer hold.isReleased.Store(true)
	lookup, err := r.lookUpCommands(ctx, commands, hold)
	if err != nil {
		return nil, r.convertStoreError(err)
	}
	var results []*ledgerpb.Result
	done := make(chan error, 1)
	call := newCall(commands, lookup, func(committed []*ledgerpb.Result, err error) {
		results = committed
		done <- err
	})
	if err := r.postAndWait(ctx, func() { r.core.enqueueCall(call) }, done); err != nil {
		return nil, err
	}
	return results, nil
}

// convertStoreError turns the failure of this replica's store into a reason to try another replica.
func (r *Replica) convertStoreError(err error) error {
	if err != nil && r.store.Err() != nil {
		return ErrNotLeader
	}
	return err
}
