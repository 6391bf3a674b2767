package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kobalt-orbital/umbra/internal/consensus/consensuspb"
)

// Message travels between two replicas of a group. The network may lose, delay,
// reorder or duplicate it. Its contents must not be modified.
type Message struct {
	From, To string
	Header   *consensuspb.Header
	// Raft is nil if Header has a body.
	Raft *raftpb.Message
	// stored, if not nil, precedes the entries of Raft.
	stored *storedEntries
}

// TakeMessages returns the messages to send.
func (n *Node) TakeMessages() []Message { return loadStoredEntries(n.takeUnloadedMessages()) }

// takeUnloadedMessages leaves the reading of stored entries to appendMessage.
func (n *Node) takeUnloadedMessages() []Message {
	messages := n.messages
	n.messages = nil
	return messages
}

func (n *Node) newHeader() *consensuspb.Header {
	return &consensuspb.Header{
		Group:         uint32(n.config.Group),
		Generation:    n.generation,
		Incarnation:   n.recovery.incarnation,
		RecoveryState: uint32(n.recovery.state),
		LogLost:       n.state.LogLost,
	}
}

func (n *Node) sendRaftMessage(message *raftpb.Message) {
	if message.GetTo() == raft.None {
		return // the response to commitNewestMembership
	}
	to, stored := n.peers.getName(message.GetTo()), n.storage.removePlaceholders(message)
	n.messages = append(n.messages, Message{From: n.name, To: to, Header: n.newHeader(), Raft: message, stored: stored})
}

// broadcast sends header to every other member.
func (n *Node) broadcast(header *consensuspb.Header) {
	for _, name := range n.peers.otherMembers {
		n.messages = append(n.messages, Message{From: n.name, To: name, Header: header})
	}
}

// Step accepts a message from a peer.
func (n *Node) Step(message Message) {
	if message.From == n.name {
		return
	}
	peer, header := n.peers.getPeer(message.From), message.Header
	peer.isOutdated = peer.isOutdated || header.GetIncarnation() != peer.header.GetIncarnation()
	if message.From == n.leader {
		n.election.probeDeadline, n.election.ignoredPreVote = 0, nil
	}
	switch body := header.GetBody().(type) {
	case *consensuspb.Header_Ping:
		n.learnMembership(body.Ping.GetMembership())
		n.detectFork()
		n.answerPing(peer, header, body.Ping)
	case *consensuspb.Header_Pong:
		n.learnMembership(body.Pong.GetMembership())
		n.detectFork()
		peer.hasAnswered = peer.hasAnswered || body.Pong.GetPingIncarnation() == n.recovery.incarnation
		n.acceptPong(peer, header, body.Pong)
	case *consensuspb.Header_StepDown:
		if n.isFromCurrentGeneration(header) && body.StepDown.GetTerm() == n.state.Term {
			n.forgetIfLeader(message.From)
		}
	case *consensuspb.Header_Suspicion:
		if n.isFromCurrentGeneration(header) && body.Suspicion.GetTerm() == n.state.Term {
			n.probeLeader()
		}
	default:
		if n.acceptsRaftMessage(message) {
			n.stepPeerMessage(message)
		}
	}
	n.advanceRaft()
}

func (n *Node) isFromCurrentGeneration(header *consensuspb.Header) bool {
	return header.GetGeneration() == n.generation && n.generation == n.newestMembership.GetGeneration()
}

func (n *Node) acceptsRaftMessage(message Message) bool {
	return n.recovery.state != RecoveryProbing && !n.recovery.hasForked && n.isFromCurrentGeneration(message.Header) &&
		message.Raft.GetFrom() == computeRaftID(message.From)
}

func (n *Node) stepPeerMessage(message Message) {
	request := message.Raft
	switch request.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		n.recordLeaderMessage(n.peers.getPeer(message.From))
		if request.GetTerm() >= n.state.Term {
			n.election.leaderMessageAt = n.uptime
		}
		if request.GetType() == raftpb.MsgHeartbeat {
			request = n.limitHeartbeatCommit(request)
		} else if len(request.GetEntries()) > 0 && n.isApplyLagging() {
			return
		}
	case raftpb.MsgAppResp:
		// A follower whose log has shrunk rejects what it once acknowledged. Raft would
		// repeat the same append at once, forever; compareWithLeader resolves it instead.
		if request.GetReject() && request.GetTerm() == n.state.Term && request.GetIndex() <= n.getMatchIndex(message.From) {
			return
		}
	case raftpb.MsgPreVote:
		if n.leader != "" {
			n.election.ignoredPreVote = request
		} else if n.uptime < n.election.resultDeadline {
			return
		}
	case raftpb.MsgVote:
		if request.GetTerm() <= n.recovery.voteBarrier {
			return
		}
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		if isGrantedVote(request) {
			n.recordVote(message.From, message.Header, request)
			return
		}
		n.recordRejection(request)
	case raftpb.MsgReadIndex:
		// Raft would forward this, and the answer would go to a replica that the
		// leader may not know. The requester retries instead.
		if !n.isLeader() || !n.canAnswerReads() {
			return
		}
	}
	n.stepRaft(request)
	n.adjustCampaignTime(request)
}

func (n *Node) isApplyLagging() bool {
	return n.storage.getBytesThrough(n.state.Commit)-n.storage.getBytesThrough(n.delivered.Index) > maxUndeliveredBytes
}
