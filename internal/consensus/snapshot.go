package consensus

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/consensus/consensuspb"
)

// catchUpStallTimeout allows for the verification and the loading of a snapshot, which show no progress.
const catchUpStallTimeout = 5 * time.Minute

// snapshotPhase is the progress of an incoming snapshot.
//
// The log and the state machine are two stores, and must switch together. The log
// records the intent, the state machine installs the snapshot atomically, and the log
// is reset; only then is the snapshot acknowledged. After a crash in between, the
// state machine's position tells which side of the switch the replica is on.
type snapshotPhase uint8

const (
	snapshotIdle       snapshotPhase = iota
	snapshotAccepted                 // the intent is being written
	snapshotInstalling               // the state machine is installing; the log waits
	snapshotInstalled                // the reset is being written
)

// TakeSnapshotRequests returns the members that need a snapshot. For each, the
// owner opens one, calls BeginSnapshot, transfers it, and calls FinishSnapshot.
func (n *Node) TakeSnapshotRequests() []string {
	requests := n.snapshotRequests
	n.snapshotRequests = nil
	return requests
}

// BeginSnapshot returns the message that describes a snapshot at position. The
// recipient checks it with AcceptsSnapshot, stages the data, and passes it to Step.
func (n *Node) BeginSnapshot(to string, position Position) (Message, error) {
	if !n.isLeader() {
		return Message{}, ErrNotLeader
	}
	membership := n.storage.memberships[n.storage.findMembership(position.Index)]
	if position.Index < n.storage.base.Index || !n.storage.hasEntry(position) || !isMember(membership, to) {
		return Message{}, fmt.Errorf("the snapshot at %+v predates the log's base %+v or the membership of %s", position, n.storage.base, to)
	}
	data, err := proto.Marshal(membership)
	return Message{From: n.name, To: to, Header: n.newHeader(), Raft: &raftpb.Message{
		Type: raftpb.MsgSnap.Enum(),
		From: new(computeRaftID(n.name)),
		To:   new(computeRaftID(to)),
		Term: new(n.state.Term),
		Snapshot: &raftpb.Snapshot{Data: data, Metadata: &raftpb.SnapshotMetadata{
			Index: new(position.Index), Term: new(position.Term), ConfState: encodeConfState(membership),
		}},
	}}, err
}

// computeRetentionLimit extends MaxRetainedBytes for a member that catches up from a snapshot. With a fixed
// limit, the entries after a large or slow snapshot would be gone by the time it arrived, and so would those
// after the next one. The extension is the part of the snapshot that has been sent or, while the member makes
// progress, the free disk space. That falls as the log grows, so no number of groups fills the disk.
func (n *Node) computeRetentionLimit() int64 {
	var extraBytes int64
	for _, name := range n.peers.otherMembers {
		peer := n.peers.getPeer(name)
		extraBytes = max(extraBytes, peer.snapshotBytes)
		if peer.snapshotBytes > 0 && n.uptime-peer.progressAt < catchUpStallTimeout {
			if usage, err := n.config.FS.GetDiskUsage(n.config.Directory); err == nil {
				extraBytes = max(extraBytes, int64(usage.AvailBytes))
			}
		}
	}
	return n.config.Limits.MaxRetainedBytes + extraBytes
}

func (n *Node) recordSnapshotProgress(to string, sentBytes int64) {
	peer := n.peers.getPeer(to)
	peer.snapshotBytes, peer.progressAt = sentBytes, n.uptime
}

// FinishSnapshot reports the end of a transfer that TakeSnapshotRequests asked for.
func (n *Node) FinishSnapshot(to string, isDelivered bool) {
	status := raft.SnapshotFailure
	if isDelivered {
		status = raft.SnapshotFinish
	}
	n.peers.getPeer(to).snapshotPing = n.peers.pingSequence
	n.raft.ReportSnapshot(computeRaftID(to), status)
	n.advanceRaft()
}

// replaceLostLog makes Raft request a snapshot for a follower that has acknowledged entries
// in this term, and now reports an empty log. The snapshot restores what Raft believes that
// the follower holds, so the term can continue. If it ends before the acknowledged
// entries, the follower requests a new term, as it does after a rollback.
func (n *Node) replaceLostLog(follower *peer) {
	isLogEmpty := follower.pong.GetLastIndex() == 0 && follower.pong.GetPingSequence() > follower.snapshotPing
	if !isLogEmpty || follower.getRecoveryState() == RecoveryProbing || follower.pong.GetTerm() != n.state.Term || n.getMatchIndex(follower.name) == 0 {
		return
	}
	// Raft has no call for this. It answers a heartbeat response from an unreachable
	// follower with an append, or with a snapshot if the preceding entry is compacted.
	id := computeRaftID(follower.name)
	n.raft.ReportUnreachable(id)
	n.storage.reportsCompacted = true
	n.stepRaft(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(id), Term: new(n.state.Term)})
	n.storage.reportsCompacted = false
}

// GetSnapshotPosition returns the position of the snapshot that the message describes.
func (m Message) GetSnapshotPosition() Position {
	metadata := m.Raft.GetSnapshot().GetMetadata()
	return Position{Index: metadata.GetIndex(), Term: metadata.GetTerm()}
}

// AcceptsSnapshot reports whether the snapshot that message describes may be staged.
// Only one may be between AcceptsSnapshot and Step at a time.
func (n *Node) AcceptsSnapshot(message Message) bool {
	return message.Raft.GetType() == raftpb.MsgSnap && n.acceptsRaftMessage(message) &&
		message.Raft.GetTerm() >= n.state.Term && n.snapshotPhase == snapshotIdle
}

// acceptSnapshot follows Raft, which has replaced its log and membership by snapshot.
func (n *Node) acceptSnapshot(snapshot *raftpb.Snapshot) *consensuspb.Base {
	base := &consensuspb.Base{
		Index:      snapshot.GetMetadata().GetIndex(),
		Term:       snapshot.GetMetadata().GetTerm(),
		Membership: &consensuspb.Membership{},
	}
	if err := proto.Unmarshal(snapshot.GetData(), base.Membership); err != nil {
		panic(fmt.Sprintf("snapshot %d has an invalid membership: %v", base.Index, err))
	}
	n.snapshotPhase, n.last = snapshotAccepted, getBasePosition(base)
	n.setMembership(base.Membership)
	return base
}

func (n *Node) beginInstall(base *consensuspb.Base) {
	n.logger.Info("installing a snapshot", "index", base.Index)
	n.snapshotPhase = snapshotInstalling
	n.delivered = getBasePosition(base)
	n.storage.durableIndex = base.Index
	n.events = append(n.events, Event{Kind: EventSnapshot, Position: n.delivered})
}

// ReportSnapshotInstalled answers an EventSnapshot.
func (n *Node) ReportSnapshotInstalled() {
	if n.snapshotPhase == snapshotInstalling {
		n.snapshotPhase = snapshotInstalled
	}
}
