package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/consensus/consensuspb"
	"github.com/kobalt-orbital/umbra/internal/consensus/wal"
)

// maxWriteBytes ends a batch of updates, so that one frame stays a bounded size.
const maxWriteBytes = 32 << 20

// logUpdate is one change to the durable log, and the messages that must wait for it.
type logUpdate struct {
	records   []wal.Record
	responses []*raftpb.Message
	// firstSegment, if not zero, is the first segment still needed after the update.
	firstSegment uint64
}

// writeQueue orders the updates. One Write is in flight at a time, and takes every
// update that has queued up behind its predecessor: this is the group commit.
type writeQueue struct {
	updates []logUpdate
	current *Write
	// isExecuting is false while current waits for TakeWrite.
	isExecuting  bool
	startedAt    time.Duration
	retryAt      time.Duration
	durableState *consensuspb.State
	// recentDuration is an estimate that rises at once, and falls by a quarter with each faster write.
	recentDuration time.Duration
}

// Write is a batch of disk work. Execute it, on any goroutine, and then pass it
// to Node.CompleteWrite, and call RemoveObsoleteSegments.
type Write struct {
	log *wal.Log
	logUpdate
	locations []wal.Location
	err       error
}

// Execute performs the I/O and blocks until it is durable.
func (w *Write) Execute() { w.locations, w.err = w.log.Append(w.records) }

// RemoveObsoleteSegments deletes the segments that a successful Execute has made
// obsolete. It may overlap later writes. After an error, a later call deletes them.
func (w *Write) RemoveObsoleteSegments() error {
	if w.err != nil {
		return nil
	}
	return w.log.RemoveSegmentsBefore(w.firstSegment)
}

func (n *Node) encodeState() wal.Record {
	return wal.Record{Type: recordState, Payload: proto.CloneOf(n.state)}
}

func (n *Node) queueStateWrite() {
	n.writes.updates = append(n.writes.updates, logUpdate{records: []wal.Record{n.encodeState()}})
}

// queueAppend turns a MsgStorageAppend into updates. A change of the commit index
// alone is not worth a sync; it is saved with the next entries.
func (n *Node) queueAppend(request *raftpb.Message, mustSync bool) {
	var update logUpdate
	var preVotes []*raftpb.Message
	for _, response := range request.GetResponses() {
		if response.GetType() == raftpb.MsgPreVoteResp {
			preVotes = append(preVotes, response)
		} else {
			update.responses = append(update.responses, response)
		}
	}
	if snapshot := request.GetSnapshot(); snapshot != nil {
		base := n.acceptSnapshot(snapshot)
		n.writes.updates = append(n.writes.updates, logUpdate{records: []wal.Record{{Type: recordSnapshotIntent, Payload: base}}})
		update.records = append(update.records, wal.Record{Type: recordReset, Payload: base})
	}
	for _, entry := range request.GetEntries() {
		update.records = append(update.records, wal.Record{Type: recordEntry, Payload: entry})
		n.last = getEntryPosition(entry)
	}
	if mustSync || len(update.records) > 0 {
		update.records = append(update.records, n.encodeState())
	}
	n.writes.updates = append(n.writes.updates, update)
	// A pre-vote promises nothing, so it need not wait for the writes before it.
	n.releaseResponses(preVotes)
}

// releaseLeadingResponses releases the responses that wait for no write. It
// reports whether there were any updates of that kind.
func (n *Node) releaseLeadingResponses() bool {
	queue := &n.writes
	if queue.current != nil || len(queue.updates) == 0 || len(queue.updates[0].records) > 0 {
		return false
	}
	n.releaseResponses(queue.removeFirstUpdate().responses)
	return true
}

func (q *writeQueue) removeFirstUpdate() logUpdate {
	update := q.updates[0]
	q.updates[0] = logUpdate{}
	q.updates = q.updates[1:]
	return update
}

// HasWrite reports whether TakeWrite would return a write.
func (n *Node) HasWrite() bool {
	queue := &n.writes
	if queue.current != nil {
		return !queue.isExecuting && n.uptime >= queue.retryAt
	}
	return len(queue.updates) > 0 && n.snapshotPhase != snapshotInstalling
}

// TakeWrite returns the next disk work, or nil if there is none or some is in flight.
func (n *Node) TakeWrite() *Write {
	if !n.HasWrite() {
		return nil
	}
	queue := &n.writes
	if queue.current == nil {
		queue.current, queue.startedAt = n.batchUpdates(), n.uptime
	}
	queue.isExecuting = true
	return queue.current
}

func (n *Node) batchUpdates() *Write {
	write := &Write{log: n.storage.log}
	for byteCount := 0; len(n.writes.updates) > 0 && byteCount < maxWriteBytes; {
		update := n.writes.removeFirstUpdate()
		write.records = append(write.records, update.records...)
		write.responses = append(write.responses, update.responses...)
		write.firstSegment = max(write.firstSegment, update.firstSegment)
		for _, record := range update.records {
			if record.Type == recordSnapshotIntent {
				return write
			}
			byteCount += proto.Size(record.Payload)
		}
	}
	return write
}

// CompleteWrite accepts the result of an executed write. A failed write is
// offered again after a delay, and nothing that depends on it happens meanwhile.
func (n *Node) CompleteWrite(write *Write) {
	queue := &n.writes
	queue.isExecuting = false
	if write.err != nil {
		n.logger.Error("cannot write the log", "error", write.err)
		queue.retryAt = n.uptime + writeRetryInterval
		return
	}
	if queue.retryAt == 0 {
		queue.recentDuration = max(min(n.uptime-queue.startedAt, maxWriteEstimate), queue.recentDuration*3/4)
	}
	queue.current, queue.retryAt = nil, 0
	for i, record := range write.records {
		switch record.Type {
		case recordEntry:
			n.storage.appendEntry(record.Payload.(*raftpb.Entry), write.locations[i])
		case recordState:
			queue.durableState = record.Payload.(*consensuspb.State)
		case recordSnapshotIntent:
			n.beginInstall(record.Payload.(*consensuspb.Base))
		case recordReset:
			n.storage.reset(record.Payload.(*consensuspb.Base))
			if n.snapshotPhase == snapshotInstalled {
				n.snapshotPhase = snapshotIdle
			}
		}
	}
	if n.recovery.isCaughtUp {
		n.activateReplica()
	}
	n.releaseResponses(write.responses)
	n.advanceRaft()
}

func (n *Node) isDiskHealthy() bool { return !n.isWriteStuck(diskHealthTimeout) }

// isWriteStuck reports whether the current write has failed or has exceeded timeout.
func (n *Node) isWriteStuck(timeout time.Duration) bool {
	queue := &n.writes
	return queue.current != nil && (queue.retryAt != 0 || n.uptime-queue.startedAt >= timeout)
}

// ReportDurable says that the state machine holds the entries up to index durably.
func (n *Node) ReportDurable(index uint64) {
	if n.snapshotPhase == snapshotIdle && index <= n.delivered.Index {
		n.storage.durableIndex = max(n.storage.durableIndex, index)
	}
}

// trimLog evicts old entries from the cache, and compacts the log whenever that
// frees about a segment.
func (n *Node) trimLog() {
	if n.snapshotPhase != snapshotIdle {
		return
	}
	storage, limits := n.storage, n.config.Limits
	storage.evictThrough(min(n.raft.BasicStatus().Applied, storage.findTailStart(limits.CachedBytes)))
	index := min(storage.durableIndex, storage.findTailStart(limits.RetainedBytes))
	isWorthCompacting := func() bool { return storage.getBytesThrough(index)-storage.baseBytes >= limits.SegmentBytes }
	if !isWorthCompacting() {
		return
	}
	index = min(index, max(n.findSlowestMemberIndex(), storage.findTailStart(n.computeRetentionLimit())))
	if !isWorthCompacting() {
		return
	}
	base, firstSegment := storage.compactThrough(index)
	n.writes.updates = append(n.writes.updates, logUpdate{
		records:      []wal.Record{{Type: recordCompaction, Payload: base}, n.encodeState()},
		firstSegment: firstSegment,
	})
}

// findSlowestMemberIndex returns the highest base that forces no new snapshot on a member. A follower
// keeps as much as a leader: if it is elected, it may commit nothing until that member has caught up.
func (n *Node) findSlowestMemberIndex() uint64 {
	slowest := n.last.Index
	if !n.isLeader() {
		for _, name := range n.peers.otherMembers {
			if index := n.peers.getPeer(name).pong.GetLastIndex(); index >= n.storage.base.Index {
				slowest = min(slowest, index)
			}
		}
		return slowest
	}
	n.visitProgress(func(_ uint64, progress tracker.Progress) {
		index := progress.Next - 1
		if progress.State == tracker.StateReplicate {
			index = progress.Match
		}
		if index >= n.storage.base.Index {
			slowest = min(slowest, index)
		}
	})
	return slowest
}
