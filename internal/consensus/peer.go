package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kobalt-orbital/umbra/internal/consensus/consensuspb"
)

// peerSet holds what the other replicas have reported.
//
// Every replica pings every other member, outside Raft. A pong names the ping's
// incarnation and sequence, so it is known to be more recent than that ping, however
// the network behaves. The restart rule, vote verification, the clock check and
// member status all rest on this one exchange.
type peerSet struct {
	byID map[uint64]*peer
	// otherMembers are the other members of the applied and of the newest membership, sorted.
	otherMembers []string
	pingSequence uint64
	nextPingAt   time.Duration
}

type peer struct {
	name string
	// header and pong are the answer to the latest answered ping, or nil.
	header     *consensuspb.Header
	pong       *consensuspb.Pong
	lastPongAt time.Duration
	// lastLeaderMessageAt is the uptime at its last append or heartbeat, or 0.
	lastLeaderMessageAt time.Duration
	// isOutdated says that the peer has probably stopped or restarted since that answer.
	isOutdated bool
	// hasAnswered says that the peer, of whatever generation, has answered a ping of this incarnation.
	hasAnswered bool
	// roundTrip is an estimate that falls at once and rises slowly.
	roundTrip time.Duration
	clock     clockSample
	// snapshotPing is the sequence of the last ping sent before a snapshot transfer to the peer ended.
	snapshotPing uint64
	// snapshotBytes of the latest snapshot were sent to the peer, which has not caught up since.
	snapshotBytes int64
	// progressAt is the uptime at which snapshotBytes or the peer's log last grew.
	progressAt time.Duration
}

func (s *peerSet) getPeer(name string) *peer {
	id := computeRaftID(name)
	if s.byID[id] == nil {
		if s.byID == nil {
			s.byID = map[uint64]*peer{}
		}
		s.byID[id] = &peer{name: name}
	}
	return s.byID[id]
}

// getName returns the name of a member or of a past sender, or "" for raft.None.
func (s *peerSet) getName(id uint64) string {
	if peer := s.byID[id]; peer != nil {
		return peer.name
	}
	return ""
}

func (s *peerSet) forgetReports() {
	for _, known := range s.byID {
		*known = peer{name: known.name}
	}
	s.nextPingAt = 0
}

func (p *peer) getRecoveryState() RecoveryState { return RecoveryState(p.header.GetRecoveryState()) }

func (p *peer) getLastPosition() Position {
	return Position{Index: p.pong.GetLastIndex(), Term: p.pong.GetLastTerm()}
}

func (n *Node) isUnresponsive(p *peer) bool {
	return p.pong == nil || n.uptime-p.lastPongAt >= peerTimeout
}

func (n *Node) isReachable(p *peer) bool { return !n.isUnresponsive(p) && !p.isOutdated }

// isHealthy reports whether a peer is reachable and counts toward a majority.
func (n *Node) isHealthy(p *peer) bool {
	return n.isReachable(p) && p.getRecoveryState() == RecoveryActive && p.pong.GetDiskHealthy()
}

func (n *Node) sendPings() {
	n.peers.pingSequence++
	n.peers.nextPingAt = n.uptime + pingInterval
	header := n.newHeader()
	header.Body = &consensuspb.Header_Ping{Ping: &consensuspb.Ping{
		Sequence:        n.peers.pingSequence,
		SentNanoseconds: int64(n.config.Clock().Monotonic),
		Membership:      n.newestMembership,
	}}
	n.broadcast(header)
	for _, name := range n.listNonMembersToPing() {
		n.messages = append(n.messages, Message{From: n.name, To: name, Header: header})
	}
}

func (n *Node) answerPing(from *peer, request *consensuspb.Header, ping *consensuspb.Ping) {
	now := n.config.Clock()
	// A vote whose write has failed is not worth waiting for.
	pong := &consensuspb.Pong{
		PingIncarnation:            request.GetIncarnation(),
		PingSequence:               ping.GetSequence(),
		PingSentNanoseconds:        ping.GetSentNanoseconds(),
		Term:                       n.state.Term,
		LastIndex:                  n.last.Index,
		LastTerm:                   n.last.Term,
		Candidate:                  n.role == raft.StateCandidate,
		VoteUnsynced:               n.isVoteUnsynced() && n.writes.retryAt == 0,
		Loading:                    n.isLoading(),
		Leading:                    n.isLeader(),
		WallUnixNanoseconds:        now.WallUnixNanoseconds,
		ClockStepNanoseconds:       int64(n.clock.measureStep(now.getWallOrigin())),
		ClockTrusted:               n.clock.isTrusted,
		DiskHealthy:                n.isDiskHealthy(),
		QuorumRoundTripNanoseconds: int64(n.computeQuorumRoundTrip()),
		Membership:                 n.newestMembership,
		WriteNanoseconds:           int64(n.writes.recentDuration),

		ClockStepAgeNanoseconds: int64(n.clock.measureStepAge(now)),
		ClockHoldNanoseconds:    int64(n.clock.measureHold(now)),
		ClockSupport:            n.clock.support,
	}
	if match := n.getMatchIndex(from.name); match >= n.storage.base.Index && pong.Leading {
		// Whatever a leader has not yet synced, it appended in its own term.
		pong.MatchIndex, pong.MatchTerm = match, n.state.Term
		if match <= n.storage.getLastIndex() {
			pong.MatchTerm = n.storage.getPosition(match).Term
		}
	}
	header := n.newHeader()
	header.Body = &consensuspb.Header_Pong{Pong: pong}
	n.messages = append(n.messages, Message{From: n.name, To: from.name, Header: header})
}

// getMatchIndex returns the last index that a member has acknowledged to this leader.
func (n *Node) getMatchIndex(name string) (match uint64) {
	if !n.isLeader() {
		return 0
	}
	expectedID := computeRaftID(name)
	n.visitProgress(func(id uint64, progress tracker.Progress) {
		if id == expectedID {
			match = progress.Match
		}
	})
	return match
}

func (n *Node) acceptPong(from *peer, header *consensuspb.Header, pong *consensuspb.Pong) {
	if !n.isFromCurrentGeneration(header) || pong.GetPingIncarnation() != n.recovery.incarnation ||
		pong.GetPingSequence() <= from.pong.GetPingSequence() || !slices.Contains(n.peers.otherMembers, from.name) {
		return
	}
	now, sentAt := n.config.Clock(), time.Duration(pong.GetPingSentNanoseconds())
	roundTrip := now.Monotonic - sentAt
	if from.pong != nil && roundTrip > from.roundTrip {
		roundTrip = from.roundTrip + min(roundTrip-from.roundTrip, pingInterval)/8
	}
	if pong.GetLastIndex() > from.pong.GetLastIndex() {
		from.progressAt = n.uptime
	}
	from.header = header
	from.pong = pong
	from.lastPongAt = n.uptime
	from.roundTrip = min(roundTrip, electionTimeout)
	from.isOutdated = false
	from.clock.record(pong, sentAt, now.Monotonic)
	if !n.clock.isTrusted {
		n.checkClock(now)
	}
	n.checkConfirmation()
	n.waitForCandidate(pong)
	n.compareWithLeader(pong)
	n.replaceLostLog(from)
	if from.snapshotBytes > 0 && (!n.isLeader() || n.isCaughtUp(from.name)) {
		from.snapshotBytes = 0
	}
	n.finishRoundIfWon()
}

// ReportPeerDown says that a connection to a peer was reset. If that peer is the
// leader, the election starts without waiting for a timeout. A false report is
// harmless, since replicas that still hear the leader refuse pre-votes.
func (n *Node) ReportPeerDown(name string) {
	n.peers.getPeer(name).isOutdated = true
	if name == n.leader && !n.isLeader() {
		header := n.newHeader()
		header.Body = &consensuspb.Header_Suspicion{Suspicion: &consensuspb.Suspicion{Term: n.state.Term}}
		n.broadcast(header)
	}
	n.forgetIfLeader(name)
}

// probeLeader follows a peer's suspicion. The kernel closes a killed server's
// sockets one by one, so this replica's own reset may be tens of milliseconds away.
// It gives the leader a few round trips to show that it is alive.
func (n *Node) probeLeader() {
	if n.leader != "" && !n.isLeader() && n.election.probeDeadline == 0 {
		n.election.probeDeadline = n.uptime + 2*TickInterval + 4*n.peers.getPeer(n.leader).roundTrip
		n.sendPings()
	}
}

func (n *Node) forgetIfLeader(name string) {
	if name == n.leader && !n.isLeader() {
		n.forgetLeader()
		n.advanceRaft()
	}
}
