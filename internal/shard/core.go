package shard

import (
	"errors"
	"log/slog"
	"time"

	"github.com/kobalt-orbital/umbra/internal/consensus"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner"
	"github.com/kobalt-orbital/umbra/internal/store"
)

const (
	// maintenanceInterval paces timeouts, heartbeats to agents and trimming, in milliseconds.
	maintenanceInterval = 100
	// A replica whose store lags by this many transactions takes no more events
	// from the log. At half of it, a leader takes no more submissions.
	maxUnwrittenTransactions = 1 << 18
)

var (
	// ErrNotLeader means that the replica does not lead the shard, or ceased to
	// during the call. Commands may have taken effect, and are safe to repeat.
	ErrNotLeader = errors.New("replica is not the leader")
	// ErrOverloaded means that a read was refused because too many are waiting.
	ErrOverloaded = errors.New("shard is overloaded")
)

// Log is the part of consensus that a Core uses. Both consensus.Group and consensus.Node implement it.
type Log interface {
	Propose(term uint64, data []byte) error
	RequestRead() uint64
	TakeEvents() []consensus.Event
	ReportDurable(index uint64)
	ReportSnapshotInstalled()
	Now() time.Time
	LastClockStep() *consensus.ClockStep
}

// Store is the part of store.Store that a Core uses.
type Store interface {
	Load(visit func(ledger.StoredRecords)) (consensus.Position, error)
	Append(store.Commit)
	WrittenSequence() uint64
	DurableIndex() uint64
	ListFullTenants() map[string]bool
	FindFinishedTasks(keys []store.RequestKey) (*store.Lookup, error)
	FindDependencies(keys []store.RequestKey) ([]*ledgerpb.Task, error)
	InstallSnapshot(consensus.Position) error
}

// Leadership is what a replica knows about the shard's leader.
type Leadership struct {
	// Leader is empty if no leader is known.
	Leader string
	// Term is nonzero only while this replica is the leader and takes commands.
	Term uint64
}

// Stats describes a Core. The counts run from its creation.
type Stats struct {
	CommittedSequence       uint64
	UncommittedTransactions int
	UnwrittenTransactions   int
	LiveTasks               int
	Cells                   int
	QueuedCommands          int
	AgentSessions           int
	ExecutedCommands        uint64
	OverloadRefusals        uint64
	RefusedBatches          uint64
	PlannerErrors           uint64
	// SlowCuts counts the times that due publications have waited for half of telemetry.LimitPromiseTime without a break.
	SlowCuts uint64
}

// Core is one replica of a shard. It has no goroutine, clock or socket, and is
// not safe for concurrent use. Callbacks run inside its methods, and must not
// call back into it.
type Core struct {
	log     Log
	store   Store
	logger  *slog.Logger
	state   *ledger.State
	planner *planner.Planner
	// runInBackground, if set, calls its argument on another goroutine. The workers use it.
	runInBackground                  func(func())
	encodingWorker, publishingWorker worker

	applied           consensus.Position
	committedSequence uint64
	durableIndex      uint64
	leadership        Leadership

	queues       [classCount]commandQueue
	publications publicationQueue
	preparedCuts [maxPreparedCuts]planner.PreparedCut
	// preparedChanges is parallel to the chunk of transactions that a follower applies.
	preparedChanges [ledger.PrefetchCount]ledger.PreparedChange
	finished        finishedTasks
	pipeline        pipeline
	reads           readQueue
	publisher       *publisher
	// cellSessions holds the session in which each cell last registered.
	cellSessions map[string]*Session

	lastMaintenanceTime int64
	// cutStartTime is since when due publications have been left after their turn, or 0.
	cutStartTime       int64
	isCutSlow          bool
	publicationTurnEnd time.Time
	lastReportTurnTime int64
	// firstTickTime is firstTickDelay after the replica became the leader.
	firstTickTime int64
	// hasJustTicked is set if the last Step ran a tick of the planner.
	hasJustTicked bool
	stats         Stats
	prefetchKeys  ledger.PrefetchKeys
	// recordedStep is the step of the clock that this leadership has passed to the planner, or nil.
	recordedStep *consensus.ClockStep
}

// NewCore loads the live records from records. Call SetLog before any other method.
func NewCore(records Store, logger *slog.Logger) (*Core, error) {
	c := &Core{store: records, logger: logger}
	c.cellSessions = map[string]*Session{}
	c.publications = newPublicationQueue()
	for class := range c.queues {
		c.queues[class].capacity = limitsByClass[class].capacity
	}
	return c, c.loadState()
}

// SetLog connects the core to its log.
func (c *Core) SetLog(log Log) { c.log = log }

// Leadership returns the leader as of the last Step.
func (c *Core) Leadership() Leadership { return c.leadership }

// State returns the live records, which on the leader include uncommitted ones.
func (c *Core) State() *ledger.State { return c.state }

// Stats returns the present figures.
func (c *Core) Stats() Stats {
	stats := c.stats
	stats.CommittedSequence = c.committedSequence
	stats.UncommittedTransactions = c.countUncommitted()
	stats.UnwrittenTransactions = c.countUnwritten()
	stats.LiveTasks, stats.Cells = c.state.TaskCount(), c.state.CellCount()
	stats.AgentSessions = int(c.publisher.sessionCount.Load())
	stats.QueuedCommands = c.publications.commandCount
	for class := range c.queues {
		stats.QueuedCommands += c.queues[class].length
	}
	return stats
}

// Step handles the log's events and does a few milliseconds of queued work.
// Call it after each input, when the log has events, and at NextWakeTime.
// After an error, only Stop may be called.
func (c *Core) Step() error {
	if c.countUnwritten() < maxUnwrittenTransactions {
		for _, event := range c.log.TakeEvents() {
			if err := c.handleEvent(event); err != nil {
				return err
			}
		}
	}
	c.flushPublisher()
	c.handleClockRewind()
	c.recordClockStep()
	if c.isLeader() {
		if err := errors.Join(c.runQueues(), c.closeStage()); err != nil {
			return err
		}
	}
	c.reads.requestReadID(c.log)
	if index := c.store.DurableIndex(); index != c.durableIndex {
		c.durableIndex = index
		c.log.ReportDurable(index)
	}
	// The clock of a replica that is not the leader may move backward.
	if now := c.getTime(); max(now-c.lastMaintenanceTime, c.lastMaintenanceTime-now) >= maintenanceInterval {
		c.lastMaintenanceTime = now
		c.finished.trim(c.store.WrittenSequence())
		c.planner.SetFullTenants(c.store.ListFullTenants())
		c.reads.expire(now)
		if !c.isLeader() {
			c.planner.ContinueLoad()
		}
	}
	if len(c.publishingWorker.unflushed) > 0 {
		c.flushPublisher()
	}
	return nil
}

// NextWakeTime returns the ledger time, in Unix milliseconds, at which Step next
// has work. It is 0 if there is work now, and at most 100 ms ahead.
func (c *Core) NextWakeTime() int64 {
	wakeTime := c.lastMaintenanceTime + maintenanceInterval
	if !c.isLeader() {
		return wakeTime
	}
	if c.canRunPublications() {
		return 0
	}
	for class := range classCount {
		if c.queues[class].length > 0 && c.hasCapacity(class) {
			return 0
		}
	}
	if c.hasCapacity(classReport) {
		wakeTime = min(wakeTime, max(c.planner.NextWakeTime(), c.firstTickTime))
	}
	if c.pipeline.heldCount > 0 {
		wakeTime = min(wakeTime, c.pipeline.lastProposalTime+maxHoldTime)
	}
	if wakeTime <= c.getTime() {
		return 0
	}
	return wakeTime
}

// Stop fails every call and read with ErrNotLeader, and ends every session.
func (c *Core) Stop() {
	c.stepDown()
	c.reads.failAll()
	c.publishingWorker.flushJobs(nil)
}

func (c *Core) isLeader() bool { return c.leadership.Term != 0 }

// getTime returns the ledger's clock, which never precedes the last transaction.
func (c *Core) getTime() int64 { return c.convertToLedgerTime(c.log.Now()) }

func (c *Core) countUncommitted() int { return int(c.state.Sequence() - c.committedSequence) }

func (c *Core) countUnwritten() int { return int(c.committedSequence - c.store.WrittenSequence()) }

func (c *Core) handleEvent(event consensus.Event) error {
	switch event.Kind {
	case consensus.EventEntry:
		return c.applyEntry(event)
	case consensus.EventLeadership:
		c.stepDown()
		c.leadership.Leader = event.Leader
		if event.Ready {
			c.leadership.Term = event.Term
			c.pipeline.proposer = &proposer{log: c.log, term: event.Term}
			c.state.SetFollower(false)
			c.startPlanner()
		}
	case consensus.EventRead:
		c.pipeline.confirmedReadID = event.ReadID
		c.pipeline.releaseConfirmed(c.committedSequence)
		c.runReads(event.ReadID)
	case consensus.EventSnapshot:
		c.stepDown()
		if err := c.store.InstallSnapshot(event.Position); err != nil {
			return err
		}
		c.log.ReportSnapshotInstalled()
		return c.loadState()
	}
	return nil
}

// stepDown discards everything that only a leader has.
func (c *Core) stepDown() {
	if !c.isLeader() {
		return
	}
	c.leadership = Leadership{}
	c.addPublisherJob(0, (*publisher).closeSessions)
	c.state.SetFollower(true)
	c.revertUncommitted()
	c.failPublications()
	for class := range c.queues {
		for c.queues[class].length > 0 {
			c.queues[class].pop().call.finish(ErrNotLeader)
		}
	}
}

// resetPlanner replaces the planner with one that has observed the present state.
func (c *Core) resetPlanner() {
	c.state.SetFollower(!c.isLeader())
	c.planner = planner.New(c.state)
}
