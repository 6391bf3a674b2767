package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/consensus/consensuspb"
	"github.com/kobalt-orbital/umbra/internal/consensus/wal"
)

// recovery is the state of the restart rule.
//
// A disk that was rolled back looks exactly like one that was not, so every replica
// starts as if it had forgotten votes and acknowledgements:
//
//  1. Probing. It stays out of Raft until a quorum of its peers has reported their
//     terms. It adopts the highest one and never votes in it. That covers every
//     forgotten vote that has counted or can still count (see election.go).
//  2. Catching up. It follows a leader of that term or a later one, and its new
//     acknowledgements count. It asks the leader where its log ends. That covers
//     every forgotten acknowledgement.
//  3. Active, once it holds that entry durably, or wins an election.
//
// If too many replicas restart to leave an active majority, both steps and the
// election use the larger quorum of [voteCount.hasExtendedQuorum] instead.
// models/restart.pml checks the rule.
type recovery struct {
	incarnation uint64
	state       RecoveryState
	startedAt   time.Duration
	voteBarrier uint64 // no vote is cast in this term or below

	// catchUpTarget is the end of the log of the leader of targetTerm.
	catchUpTarget Position
	targetTerm    uint64
	isCaughtUp    bool
	// hasForked is set by detectFork. The replica is out of Raft until it has discarded its log.
	hasForked bool
	// matchedIndex is known, in this incarnation, to match the leader of matchedTerm.
	matchedIndex uint64
	matchedTerm  uint64
}

// voteCount counts the voters that take part in a decision.
type voteCount struct {
	voterCount int
	total      int
	trusted    int // remember everything that the decision depends on
	intact     int // are not known to have lost their log
}

func (t *voteCount) add(isTrusted, isLogLost bool) {
	t.total++
	if isTrusted {
		t.trusted++
	}
	if isTrusted || !isLogLost {
		t.intact++
	}
}

func computeMajority(voterCount int) int { return voterCount/2 + 1 }

// computeBlockingCount returns the size of the smallest set that intersects every majority.
func computeBlockingCount(voterCount int) int { return voterCount - computeMajority(voterCount) + 1 }

// hasExtendedQuorum reports whether the counted voters intersect every majority even
// if a minority has been rolled back unnoticed (3 of 3, 3 of 4, 5 of 5). Those
// known to have lost their log must not be needed for the intersection.
func (t voteCount) hasExtendedQuorum() bool {
	blockingCount := computeBlockingCount(t.voterCount)
	rollbackCount := max(1, t.voterCount-computeMajority(t.voterCount))
	return t.total >= min(blockingCount+rollbackCount, t.voterCount) && t.intact >= blockingCount
}

// checkConfirmation ends the probing phase if enough voters have reported their terms.
func (n *Node) checkConfirmation() {
	voters := n.newestMembership.GetVoters()
	if n.recovery.state != RecoveryProbing || len(voters) == 0 || n.generation != n.newestMembership.GetGeneration() {
		return
	}
	count, highestTerm := voteCount{voterCount: len(voters)}, n.state.Term
	for _, name := range voters {
		if peer := n.peers.getPeer(name); name == n.name {
			count.add(false, n.state.LogLost)
		} else if peer.pong != nil {
			count.add(peer.getRecoveryState() != RecoveryProbing, peer.header.GetLogLost())
			highestTerm = max(highestTerm, peer.pong.GetTerm())
		}
	}
	if count.trusted < computeBlockingCount(len(voters)) && !count.hasExtendedQuorum() || n.isSoleVoterUnconfirmed() {
		return
	}
	n.recovery.state, n.recovery.voteBarrier = RecoveryCatchingUp, highestTerm
	if highestTerm > n.state.Term {
		n.raiseTerm(highestTerm)
		n.advanceRaft()
	}
	n.scheduleCampaign()
	n.sendPings()
}

// compareWithLeader checks this log against a pong from the leader of the current term.
func (n *Node) compareWithLeader(pong *consensuspb.Pong) {
	recovery := &n.recovery
	if recovery.state == RecoveryProbing || !pong.GetLeading() || pong.GetTerm() != n.state.Term || n.snapshotPhase != snapshotIdle {
		return
	}
	if match := (Position{Index: pong.GetMatchIndex(), Term: pong.GetMatchTerm()}); !n.storage.hasEntry(match) {
		// Within a term, Raft never lowers what it believes a follower holds. A new
		// term is the only way to make the leader send those entries again. An empty
		// log needs a snapshot instead, which the leader sends in replaceLostLog.
		if n.last.Index > 0 {
			n.logger.Warn("the log lacks acknowledged entries; requesting a new term", "acknowledged_index", match.Index, "last_index", n.last.Index)
			n.raiseTerm(n.state.Term + 1)
		}
		return
	}
	n.recordMatch(pong.GetTerm(), pong.GetMatchIndex())
	if recovery.targetTerm != pong.GetTerm() {
		recovery.targetTerm, recovery.catchUpTarget = pong.GetTerm(), Position{Index: pong.GetLastIndex(), Term: pong.GetLastTerm()}
	}
	n.checkCatchUp()
}

func (n *Node) checkCatchUp() {
	if n.recovery.state == RecoveryCatchingUp && n.recovery.targetTerm != 0 && n.storage.hasEntry(n.recovery.catchUpTarget) {
		n.activateReplica()
	}
}

// activateReplica ends the restart rule once the disk, too, says that the log is whole. An
// active replica allows the loss of another disk, so it must not restart as a lost one.
func (n *Node) activateReplica() {
	n.recovery.isCaughtUp = true
	if n.state.LogLost {
		n.state.LogLost = false
		n.queueStateWrite()
	} else if !n.writes.durableState.GetLogLost() && n.recovery.state != RecoveryActive {
		n.logger.Info("replica is active", "term", n.state.Term, "last_index", n.last.Index)
		n.recovery.state = RecoveryActive
	}
}

// recordAcknowledgement notes a response that is about to be sent.
func (n *Node) recordAcknowledgement(response *raftpb.Message) {
	if response.GetType() == raftpb.MsgAppResp && !response.GetReject() {
		n.recordMatch(response.GetTerm(), response.GetIndex())
		n.checkCatchUp()
	}
}

func (n *Node) recordMatch(term, index uint64) {
	if recovery := &n.recovery; term > recovery.matchedTerm || term == recovery.matchedTerm && index > recovery.matchedIndex {
		recovery.matchedTerm, recovery.matchedIndex = term, index
	}
}

// limitHeartbeatCommit lowers a heartbeat's commit index to what is known to match.
// Raft trusts that index blindly, but the leader derives it from acknowledgements
// that an earlier incarnation may have sent.
func (n *Node) limitHeartbeatCommit(heartbeat *raftpb.Message) *raftpb.Message {
	var limit uint64
	if heartbeat.GetTerm() == n.recovery.matchedTerm {
		limit = n.recovery.matchedIndex
	}
	if heartbeat.GetCommit() > limit {
		heartbeat = proto.CloneOf(heartbeat)
		heartbeat.Commit = new(limit)
	}
	return heartbeat
}

// isIdle reports whether startIncarnation would abandon no work.
func (n *Node) isIdle() bool {
	return n.writes.current == nil && len(n.writes.updates) == 0 && len(n.events) == 0 && !n.isLeader()
}

// commitNewestMembership applies a membership change that this log holds, and that only
// a peer knows to be committed. Without it, an election may need a voter that Raft here
// still takes for a learner, or wait for one that was removed. Raft accepts a commit
// index only from a leader, so this steps a heartbeat whose sender is raft.None.
func (n *Node) commitNewestMembership() {
	change := Position{Index: n.newestMembership.GetIndex(), Term: n.newestMembership.GetTerm()}
	if change.Index <= n.state.Commit || n.leader != "" || n.uptime-n.election.leaderMessageAt < peerTimeout {
		return
	}
	if n.snapshotPhase == snapshotIdle && n.generation == n.newestMembership.GetGeneration() && n.storage.hasEntry(change) {
		n.stepRaft(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(n.state.Term), Commit: new(change.Index)})
		n.advanceRaft()
	}
}

// adoptNewGeneration discards the log if a recovery was forced elsewhere and this
// server has since been added to the group again, or if the log has forked.
func (n *Node) adoptNewGeneration() {
	if n.generation == n.newestMembership.GetGeneration() && !n.recovery.hasForked || !n.isIdle() || !isMember(n.newestMembership, n.name) {
		return
	}
	if n.last.Index > 0 {
		n.logger.Warn("discarding the log: the group has continued with another history", "last_index", n.last.Index)
	}
	n.state = &consensuspb.State{LogLost: true}
	n.storage.reset(nil)
	n.delivered, n.storage.durableIndex = Position{}, 0
	n.writes.updates = append(n.writes.updates, logUpdate{
		records: []wal.Record{{Type: recordReset, Payload: &consensuspb.Base{}}, n.encodeState()},
	})
	n.startIncarnation()
	n.announceLeadership()
}
