package consensus

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/base/raftlog"
	"github.com/kobalt-orbital/umbra/internal/consensus/consensuspb"
)

// TickInterval is how often Node.Tick should be called.
const TickInterval = 10 * time.Millisecond

// Timeouts are measured in uptime: time during which the process was not scheduled does not count toward peer timeouts.
const (
	maxTickCredit     = 50 * time.Millisecond
	heartbeatInterval = 30 * time.Millisecond
	// electionTimeout is the upper bound of computeLeaderTimeout.
	electionTimeout    = 700 * time.Millisecond
	pingInterval       = 100 * time.Millisecond
	peerTimeout        = 2 * time.Second
	writeRetryInterval = 500 * time.Millisecond
	readRetryInterval  = 200 * time.Millisecond
)

// A disk is reported as unhealthy before its leader steps down. A stall of storage
// that the replicas share then shows on the followers in time, and causes no election.
const (
	diskHealthTimeout = 900 * time.Millisecond
	diskStallTimeout  = 1200 * time.Millisecond
	// A leader steps down only for a majority whose writes are stallFactor times as fast as its own.
	stallFactor = 4
	// maxWriteEstimate bounds the delay that one long stall adds to a later election.
	maxWriteEstimate = 3 * time.Second
)

// Flow control.
const (
	maxAppendBytes      = 4 << 20
	maxInflightAppends  = 1024
	maxInflightBytes    = 64 << 20
	maxUntakenBytes     = 16 << 20  // of events that wait for TakeEvents
	maxUndeliveredBytes = 256 << 20 // of committed entries, before a follower stops accepting more
	// maxReadBackBytesPerTick limits the catch-up of lagging followers to 100 MiB a second.
	maxReadBackBytesPerTick = 1 << 20
)

// Limits bounds the log. Zero fields take their defaults.
type Limits struct {
	// SegmentBytes is the size of a log file. The default is 32 MiB.
	SegmentBytes int64
	// CachedBytes of delivered entries stay in memory. The default is 16 MiB.
	CachedBytes int64
	// RetainedBytes of entries always stay on disk. The default is 64 MiB.
	RetainedBytes int64
	// MaxRetainedBytes stay on disk to spare a lagging member a
	// snapshot, and more during one (see computeRetentionLimit). The default is 2 GiB.
	MaxRetainedBytes int64
}

func (l Limits) withDefaults() Limits {
	return Limits{
		SegmentBytes:     cmp.Or(l.SegmentBytes, 32<<20),
		CachedBytes:      cmp.Or(l.CachedBytes, 16<<20),
		RetainedBytes:    cmp.Or(l.RetainedBytes, 64<<20),
		MaxRetainedBytes: cmp.Or(l.MaxRetainedBytes, 2<<30),
	}
}

// NodeConfig configures a Node. The fields that it shares with GroupConfig and
// HostConfig have the same meaning, and only Limits, IsLoading and GetAssignment have defaults.
type NodeConfig struct {
	Name          string
	Group         GroupID
	FS            vfs.FS
	Directory     string
	Durable       Position
	ForceRecovery bool
	Limits        Limits
	Clock         func() Instant
	IsLoading     func() bool
	GetAssignment func(group uint32) Assignment
	// Seed is the source of all randomness. It must differ at every start.
	Seed   uint64
	Logger *slog.Logger
}

// Node is one replica, as a deterministic state machine. It is not safe for
// concurrent use. After any call, its owner should drain TakeMessages, TakeWrite,
// TakeSnapshotRequests and TakeEvents.
//
// Raft's own election timer never runs, because it draws from crypto/rand and
// cannot rank candidates: a node ticks Raft only while it leads (see election.go).
type Node struct {
	config NodeConfig
	name   string
	logger *slog.Logger
	random *rand.Rand

	raft    *raft.RawNode
	storage *logStorage
	writes  writeQueue
	// state, role, leader and last mirror Raft as of its latest Ready.
	state  *consensuspb.State
	role   raft.StateType
	leader string
	last   Position

	// membership is the one that Raft uses. newestMembership may be a later one
	// that a peer has reported.
	membership       *consensuspb.Membership
	newestMembership *consensuspb.Membership
	generation       uint64

	uptime        time.Duration
	lastTickAt    time.Duration // monotonic
	peers         peerSet
	recovery      recovery
	election      election
	detector      failureDetector
	leadership    leadership
	clock         clockMonitor
	reads         readQueue
	snapshotPhase snapshotPhase

	delivered        Position
	events           []Event
	applyResponses   []*raftpb.Message // stepped once the events are taken
	messages         []Message
	snapshotRequests []string
}

// OpenNode reads a replica's log and starts the restart rule.
func OpenNode(config NodeConfig) (*Node, error) {
	config.Limits = config.Limits.withDefaults()
	n := &Node{
		config:     config,
		name:       config.Name,
		logger:     config.Logger,
		random:     rand.New(rand.NewPCG(config.Seed, uint64(config.Group))),
		detector:   failureDetector{peakDelay: initialPeakDelay},
		lastTickAt: config.Clock().Monotonic,
	}
	err := n.loadLog(config.Durable)
	if err == nil && config.ForceRecovery {
		err = n.forceRecovery(config.Durable)
	}
	if err != nil {
		return nil, fmt.Errorf("open the log in %s: %w", config.Directory, err)
	}
	n.writes.durableState = proto.CloneOf(n.state)
	n.startIncarnation()
	n.Tick()
	return n, nil
}

// startIncarnation starts Raft on what n.storage and n.state hold.
func (n *Node) startIncarnation() {
	storage := n.storage
	n.setMembership(storage.memberships[len(storage.memberships)-1])
	n.generation = n.newestMembership.GetGeneration()
	n.last = storage.getPosition(storage.getLastIndex())
	n.role, n.leader = raft.StateFollower, ""
	n.recovery = recovery{incarnation: n.random.Uint64(), state: RecoveryProbing, startedAt: n.uptime}
	n.peers.forgetReports()
	n.election, n.reads = election{}, n.reads.restart()

	storage.initialState, storage.initialMembership = n.state, n.membership
	var err error
	n.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        computeRaftID(n.name),
		HeartbeatTick:             1,
		ElectionTick:              int(electionTimeout / heartbeatInterval),
		Storage:                   storage,
		Applied:                   n.delivered.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxCommittedSizePerReady:  maxUntakenBytes,
		MaxInflightMsgs:           maxInflightAppends,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    &raft.DefaultLogger{Logger: slog.NewLogLogger(n.logger.Handler(), slog.LevelDebug)},
	})
	if err != nil {
		panic(fmt.Sprintf("constant Raft configuration is invalid: %v", err))
	}
}

// Close releases the log. No Write may be executing.
func (n *Node) Close() error { return n.storage.log.Close() }

// Tick advances the timers.
func (n *Node) Tick() {
	now := n.config.Clock()
	elapsed := now.Monotonic - n.lastTickAt
	n.uptime += min(elapsed, maxTickCredit)
	n.detector.decayPeak(min(elapsed, maxTickCredit))
	n.detector.recordInterval(elapsed, TickInterval)
	if n.isLoading() {
		// Loading takes every core, and says nothing about later delays.
		n.detector.peakDelay = initialPeakDelay
	}
	n.lastTickAt, n.storage.readBackBytes = now.Monotonic, 0

	n.adoptNewGeneration()
	n.commitNewestMembership()
	if n.uptime >= n.peers.nextPingAt {
		n.sendPings()
	}
	n.checkClock(now)
	n.checkConfirmation()
	if n.isLeader() {
		n.tickLeader()
	} else {
		n.tickElection()
	}
	// No placeholder may remain in Raft when its entry is compacted.
	n.advanceRaft()
	n.trimLog()
}

// Propose appends data to the log if this replica is the ready leader of term. The
// entry may still be lost, in which case an EventLeadership follows. The caller
// keeps ownership of data.
func (n *Node) Propose(term uint64, data []byte) error {
	if len(data) > raftlog.MaxEntryBytes {
		return fmt.Errorf("propose %d bytes, limit %d: %w", len(data), raftlog.MaxEntryBytes, ErrEntryTooLarge)
	}
	if term != n.state.Term || !n.acceptsProposals() || n.raft.Propose(data) != nil {
		return ErrNotLeader
	}
	n.advanceRaft()
	return nil
}

// HasEvents reports whether TakeEvents would return any.
func (n *Node) HasEvents() bool { return len(n.events) > 0 }

// TakeEvents returns the pending events, in order.
func (n *Node) TakeEvents() []Event {
	events, responses := n.events, n.applyResponses
	n.events, n.applyResponses = nil, nil
	for _, response := range responses {
		n.stepRaft(response)
	}
	if len(responses) > 0 {
		n.advanceRaft()
	}
	return events
}

// advanceRaft runs Raft until it has nothing more to do without new input.
func (n *Node) advanceRaft() {
	for {
		n.requestReadIndex()
		if n.raft.HasReady() {
			n.handleReady(n.raft.Ready())
		} else if !n.releaseLeadingResponses() {
			break
		}
	}
	n.announceReadiness()
	n.deliverReads()
}

func (n *Node) handleReady(ready raft.Ready) {
	n.observeRaftState(ready)
	n.acceptReadStates(ready.ReadStates)
	var voteRequests []*raftpb.Message
	for _, message := range ready.Messages {
		switch message.GetType() {
		case raftpb.MsgStorageAppend:
			n.queueAppend(message, ready.MustSync)
		case raftpb.MsgStorageApply:
			n.deliverEntries(message)
		case raftpb.MsgSnap:
			n.snapshotRequests = append(n.snapshotRequests, n.peers.getName(message.GetTo()))
		case raftpb.MsgVote:
			voteRequests = append(voteRequests, message)
		default:
			n.sendRaftMessage(message)
		}
	}
	if len(voteRequests) > 0 {
		// A vote request describes the log, so it waits until that log is durable.
		n.writes.updates = append(n.writes.updates, logUpdate{responses: voteRequests})
	}
}

func (n *Node) deliverEntries(request *raftpb.Message) {
	for _, entry := range request.GetEntries() {
		n.delivered = getEntryPosition(entry)
		event := Event{Kind: EventEntry, Position: n.delivered}
		if entry.GetType() == raftpb.EntryNormal {
			event.Data = entry.GetData()
		} else {
			n.applyMembershipChange(entry)
		}
		n.events = append(n.events, event)
	}
	n.applyResponses = append(n.applyResponses, request.GetResponses()...)
}

// releaseResponses delivers the messages that waited for a write.
func (n *Node) releaseResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		switch {
		case response.GetTo() != computeRaftID(n.name):
			n.recordAcknowledgement(response)
			n.sendRaftMessage(response)
		case isGrantedVote(response):
			n.recordVote(n.name, n.newHeader(), response)
		default:
			n.stepRaft(response)
		}
	}
}

// stepRaft ignores the error, which only says that Raft dropped the message.
func (n *Node) stepRaft(message *raftpb.Message) { _ = n.raft.Step(message) }

// raiseTerm makes this replica a follower, without a leader, in a higher term.
func (n *Node) raiseTerm(term uint64) {
	n.stepRaft(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: new(term)})
}

func (n *Node) visitProgress(visit func(id uint64, progress tracker.Progress)) {
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) { visit(id, progress) })
}
