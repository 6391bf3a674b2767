package consensus

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/durable"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

// GroupConfig configures one replica.
type GroupConfig struct {
	ID GroupID
	// Directory holds the log. If it is missing or empty, the replica waits for
	// its peers and receives a snapshot.
	Directory string
	// Durable is the last entry that the state machine holds durably.
	Durable   Position
	Snapshots SnapshotStore
	// ForceRecovery makes this replica the only voter and commits its whole log.
	// Entries that it lacks are lost. Former members that are added again
	// discard their state. Set it for one start only.
	ForceRecovery bool
	Limits        Limits
}

// Group is a running replica. Its methods are safe for concurrent use.
//
// There is no event loop: the goroutine that has an input runs the Node under a
// mutex, which saves a goroutine switch at every hop of a commit. Only the blocking
// work (the disk, each connection, snapshots) has goroutines of its own.
type Group struct {
	host          *Host
	config        GroupConfig
	directoryLock io.Closer
	ctx           context.Context
	cancel        context.CancelFunc
	workers       sync.WaitGroup
	close         func() error

	eventsReady wait.Signal
	writeReady  wait.Signal
	// compactions passes successful writes that make segments obsolete to runSegmentRemover.
	compactions chan *Write
	// stagingMutex admits one incoming snapshot at a time.
	stagingMutex sync.Mutex
	// clockOrigin repeats the node's, so that a reader of the clock never waits for mutex.
	clockOrigin atomic.Int64
	// lastClockStep is stored before clockOrigin, so whoever has read a time after a step also finds the step.
	lastClockStep atomic.Pointer[ClockStep]
	// hasStepForward likewise says that the node's wall clock is ahead of its trusted time.
	hasStepForward atomic.Bool
	// witnessSampledAt is the monotonic time of the last reading of a witness that has reached the node without a step.
	witnessSampledAt atomic.Int64

	mutex    sync.Mutex
	node     *Node
	isClosed bool
	// snapshotSenders cancels the latest transfer to each member.
	snapshotSenders map[string]context.CancelFunc
}

func openGroup(host *Host, config GroupConfig) (*Group, error) {
	fs := host.config.FS
	if err := durable.CreateDirectoryIn(fs, config.Directory); err != nil {
		return nil, err
	}
	directoryLock, err := fs.Lock(fs.PathJoin(config.Directory, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("lock %s: %w", config.Directory, err)
	}
	node, err := OpenNode(NodeConfig{
		Name:          host.config.Name,
		Group:         config.ID,
		FS:            fs,
		Directory:     config.Directory,
		Durable:       config.Durable,
		ForceRecovery: config.ForceRecovery,
		Limits:        config.Limits,
		Clock:         host.readClock,
		IsLoading:     host.config.IsLoading,
		GetAssignment: host.config.GetAssignment,
		Seed:          rand.Uint64(),
		Logger:        host.config.Logger.With("group", config.ID),
	})
	if err != nil {
		return nil, errors.Join(err, directoryLock.Close())
	}
	g := &Group{
		host:            host,
		config:          config,
		directoryLock:   directoryLock,
		eventsReady:     wait.NewSignal(),
		writeReady:      wait.NewSignal(),
		compactions:     make(chan *Write, 1),
		node:            node,
		snapshotSenders: map[string]context.CancelFunc{},
	}
	g.ctx, g.cancel = context.WithCancel(host.ctx)
	g.close = sync.OnceValue(g.stop)
	return g, nil
}

// updateNode runs change on the node, unless the group is closed, and dispatches its output.
func (g *Group) updateNode(change func(*Node)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isClosed {
		return
	}
	change(g.node)
	g.lastClockStep.Store(g.node.clock.lastStep)
	g.clockOrigin.Store(g.node.clock.origin)
	g.hasStepForward.Store(g.node.clock.step > 0)
	// The goroutine that is woken last runs next on this thread, without waiting for
	// another. A follower's sync ends after the leader's, so the messages are dispatched after the write.
	if g.node.HasWrite() {
		g.writeReady.Notify()
	}
	for _, message := range g.node.takeUnloadedMessages() {
		g.host.sendMessage(message)
	}
	if g.node.HasEvents() {
		g.eventsReady.Notify()
	}
	for _, name := range g.node.TakeSnapshotRequests() {
		g.startSnapshotSender(name)
	}
}

// inspectNode returns the result of a query that does not change the node.
func inspectNode[T any](g *Group, query func(*Node) T) T {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return query(g.node)
}

func (g *Group) runTicker() {
	ticker := time.NewTicker(TickInterval)
	defer ticker.Stop()
	for {
		g.updateNode((*Node).Tick)
		select {
		case <-g.ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

func (g *Group) runWriter() {
	var write *Write
	for g.ctx.Err() == nil {
		g.updateNode(func(node *Node) {
			if write != nil {
				node.CompleteWrite(write)
			}
			write = node.TakeWrite()
		})
		if write != nil {
			write.Execute()
			if write.err == nil && write.firstSegment != 0 {
				// A compaction that still waits is superseded by this one.
				select {
				case <-g.compactions:
				default:
				}
				g.compactions <- write
			}
			continue
		}
		select {
		case <-g.ctx.Done():
		case <-g.writeReady:
		}
	}
}

// runSegmentRemover keeps the deletion of large files from delaying a commit.
func (g *Group) runSegmentRemover() {
	for {
		select {
		case <-g.ctx.Done():
			return
		case write := <-g.compactions:
			if err := write.RemoveObsoleteSegments(); err != nil {
				g.node.logger.Error("cannot remove a segment of the log", "error", err)
			}
		}
	}
}

// Propose is [Node.Propose]. It does not block.
func (g *Group) Propose(term uint64, data []byte) error {
	err := ErrClosed
	g.updateNode(func(node *Node) { err = node.Propose(term, data) })
	return err
}

// EventsReady receives a value when TakeEvents may have something to return.
func (g *Group) EventsReady() <-chan struct{} { return g.eventsReady }

// TakeEvents returns the pending events, in order.
func (g *Group) TakeEvents() (events []Event) {
	g.updateNode(func(node *Node) { events = node.TakeEvents() })
	return events
}

// RequestRead is [Node.RequestRead].
func (g *Group) RequestRead() (readID uint64) {
	g.updateNode(func(node *Node) { readID = node.RequestRead() })
	return readID
}

// ReportDurable allows compaction up to index.
func (g *Group) ReportDurable(index uint64) {
	g.updateNode(func(node *Node) { node.ReportDurable(index) })
}

// ReportSnapshotInstalled answers an EventSnapshot.
func (g *Group) ReportSnapshotInstalled() { g.updateNode((*Node).ReportSnapshotInstalled) }

// Now is [Node.Now].
func (g *Group) Now() time.Time {
	if origin := g.clockOrigin.Load(); origin != 0 {
		return computeTime(origin, Instant{Monotonic: time.Since(g.host.startedAt)})
	}
	return computeTime(0, g.host.readClock())
}

// LastClockStep is [Node.LastClockStep].
func (g *Group) LastClockStep() *ClockStep { return g.lastClockStep.Load() }

// Status returns this replica's view of the group.
func (g *Group) Status() Status { return inspectNode(g, (*Node).Status) }

// Leader returns the known leader, or an empty string.
func (g *Group) Leader() string { return inspectNode(g, (*Node).Leader) }

// CheckRestart returns an error that wraps ErrUnsafe if the group needs the named
// server for its quorum. It asks the members, and may wait half a second for an unresponsive one.
func (g *Group) CheckRestart(name string) error {
	round := g.beginPingRound()
	return g.pollUntilDone(context.Background(), func(node *Node) (bool, error) { return node.CheckRestart(name, round) })
}

func (g *Group) beginPingRound() (round PingRound) {
	g.updateNode(func(node *Node) { round = node.BeginPingRound() })
	return round
}

// pollUntilDone calls attempt once a tick until it is done or fails.
func (g *Group) pollUntilDone(ctx context.Context, attempt func(*Node) (isDone bool, err error)) error {
	for {
		isDone, err := false, ErrClosed
		g.updateNode(func(node *Node) { isDone, err = attempt(node) })
		if isDone || err != nil {
			return err
		}
		if !wait.Sleep(ctx, TickInterval) {
			return ctx.Err()
		}
	}
}

// TransferLeadership hands leadership to target, or to the best voter if target is
// empty, and waits for the next leader. It works on the leader only.
func (g *Group) TransferLeadership(ctx context.Context, target string) error {
	var oldTerm uint64
	err := ErrClosed
	g.updateNode(func(node *Node) { oldTerm, err = node.state.Term, node.TransferLeadership(target) })
	if err != nil || target == g.host.config.Name {
		return err
	}
	return g.pollUntilDone(ctx, func(node *Node) (bool, error) {
		if node.state.Term == oldTerm || node.leader == "" {
			return false, nil
		}
		if node.isLeader() || target != "" && node.leader != target {
			return false, fmt.Errorf("transfer leadership to target=%q: %s was elected instead", target, node.leader)
		}
		return true, nil
	})
}

// ChangeMembership repeats [Node.ChangeMembership] until the change is in force. It works on the leader only.
func (g *Group) ChangeMembership(ctx context.Context, change MembershipChange, name string) error {
	round := g.beginPingRound()
	return g.pollUntilDone(ctx, func(node *Node) (bool, error) { return node.ChangeMembership(change, name, round) })
}

// Close stops the replica and keeps its log. The SnapshotStore is not used afterwards.
func (g *Group) Close() error { return g.close() }

func (g *Group) stop() error {
	g.updateNode(func(node *Node) {
		node.StepDown()
		g.isClosed = true
		g.cancel()
	})
	g.workers.Wait()
	defer g.host.removeGroup(g.config.ID)
	return errors.Join(g.node.Close(), g.directoryLock.Close())
}
