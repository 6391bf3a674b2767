package consensus

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kobalt-orbital/umbra/internal/consensus/consensuspb"
)

const (
	// rankInterval, plus two round trips and a sync, separates the campaigns of consecutive ranks.
	rankInterval       = 20 * time.Millisecond
	maxPreVoteInterval = 200 * time.Millisecond
	maxVoteTimeout     = 8 * electionTimeout
	// maxCandidacy bounds the wait for a voter whose disk has stalled. An election takes up to four syncs.
	maxCandidacy = 4 * maxWriteEstimate
	// A disk is fast if a stall is stallFactor times as long as its recent writes.
	maxFastWrite = diskHealthTimeout / stallFactor
)

// election decides when to campaign and when a campaign has won.
//
// Followers learn of a crashed leader at the same moment, from its connections. They
// campaign in a fixed order, one interval apart, which avoids split votes without the
// long random delay that Raft would use.
//
// Granted votes are held back from Raft until they form a quorum under the restart
// rule, and until each voter has then answered a new ping from the incarnation that
// voted. Without that second round, a voter could vote, roll back, be confirmed by
// peers that had not yet seen the term, and vote in it again. With it, a vote that
// counts was followed by a moment at which a whole majority had reached the term,
// and any later confirmation meets that majority.
type election struct {
	leaderMessageAt time.Duration
	// probeDeadline, if not zero, is when a suspected leader must have sent a message.
	probeDeadline time.Duration
	formerLeader  string
	// ignoredPreVote is the latest one that arrived while this replica still had a leader.
	ignoredPreVote *raftpb.Message
	campaignAt     time.Duration
	candidateSince time.Duration
	// resultDeadline closely follows the syncs of an election in progress. Until then this replica ignores pre-votes,
	// since a campaign in a later term would depose the winner. If it lasted for the whole vote timeout,
	// every rival would campaign at the moment at which the last one ended, and split the vote again.
	resultDeadline time.Duration
	// awaitedTerm is the last term for whose candidate campaignAt was postponed.
	awaitedTerm uint64
	// preVoteInterval and voteTimeout grow with each failed attempt.
	preVoteInterval time.Duration
	voteTimeout     time.Duration
	votes           []vote
}

type vote struct {
	voter    string
	header   *consensuspb.Header
	response *raftpb.Message
	// nextPing is the sequence of the first ping sent after the vote arrived.
	nextPing uint64
}

func isGrantedVote(message *raftpb.Message) bool {
	return (message.GetType() == raftpb.MsgVoteResp || message.GetType() == raftpb.MsgPreVoteResp) && !message.GetReject()
}

func (n *Node) tickElection() {
	switch {
	case n.recovery.state == RecoveryProbing || n.recovery.hasForked:
	case n.leader != "":
		deadline, timeout := n.election.probeDeadline, n.computeLeaderTimeout()
		if n.uptime-n.election.leaderMessageAt >= timeout || deadline != 0 && n.uptime >= deadline {
			n.logger.Info("the leader does not respond", "leader", n.leader, "timeout", timeout)
			n.forgetLeader()
		}
	default:
		if n.isWaitingForDisk() {
			n.election.resultDeadline = n.uptime + 2*pingInterval + 2*n.findLongestRoundTrip()
			n.election.campaignAt = max(n.election.campaignAt, n.election.resultDeadline)
		}
		n.campaignIfDue()
	}
}

func (n *Node) isVoteUnsynced() bool {
	durable := n.writes.durableState
	return n.state.Vote != raft.None && (durable.Term != n.state.Term || durable.Vote != n.state.Vote)
}

// isWaitingForDisk reports whether a vote that this replica has cast, or that a candidate needs, is being synced.
// No estimate of a slow disk is reliable, and a new campaign discards the votes that follow.
func (n *Node) isWaitingForDisk() bool {
	return n.isVoteUnsynced() || n.hasRecentCandidate() && n.needsUnsyncedVote()
}

// hasRecentCandidate reports whether the current term has a candidate that is worth waiting for. The
// time for peers is shared among their campaigns, so one that cannot win does not postpone this replica forever.
func (n *Node) hasRecentCandidate() bool {
	if n.role == raft.StateCandidate {
		return n.uptime < n.election.candidateSince+maxCandidacy
	}
	return n.uptime < n.election.leaderMessageAt+maxCandidacy && slices.ContainsFunc(n.peers.otherMembers, func(name string) bool {
		peer := n.peers.getPeer(name)
		return n.isReachable(peer) && peer.pong.GetCandidate() && peer.pong.GetTerm() == n.state.Term
	})
}

// needsUnsyncedVote reports whether a peer is syncing its vote, and the other voters with fast disks
// are no majority. If they are one, they can elect a leader without a disk that may never answer.
func (n *Node) needsUnsyncedVote() bool {
	voters := n.membership.GetVoters()
	var syncingCount, fastCount int
	for _, name := range voters {
		switch peer := n.peers.getPeer(name); {
		case n.isReachable(peer) && peer.pong.GetTerm() == n.state.Term && peer.pong.GetVoteUnsynced():
			syncingCount++
		case n.isHealthy(peer) && time.Duration(peer.pong.GetWriteNanoseconds()) < maxFastWrite,
			name == n.name && n.recovery.state == RecoveryActive && n.writes.recentDuration < maxFastWrite:
			fastCount++
		}
	}
	return syncingCount > 0 && fastCount < computeMajority(len(voters))
}

// forgetLeader ends the leader's lease on this replica, so that it grants pre-votes,
// including one from a peer that noticed the failure a moment earlier.
func (n *Node) forgetLeader() {
	preVote := n.election.ignoredPreVote
	_ = n.raft.ForgetLeader() // fails only for a leader
	n.advanceRaft()
	if preVote != nil {
		n.stepRaft(preVote)
		n.adjustCampaignTime(preVote)
	}
	n.campaignIfDue()
}

// scheduleCampaign sets this replica's turn after the loss of a leader.
func (n *Node) scheduleCampaign() {
	delay := time.Duration(n.computeRank()) * n.computeRankInterval()
	if !n.clock.isTrusted {
		delay += electionTimeout
	}
	n.election.campaignAt = n.uptime + delay
}

// computeRank returns the number of eligible voters that campaign before this
// replica. The order is rotated by group, which spreads leaders over the servers.
func (n *Node) computeRank() (rank int) {
	voters := n.membership.GetVoters()
	for i := range voters {
		name := voters[(i+int(n.config.Group))%len(voters)]
		if name == n.election.formerLeader {
			continue
		}
		if name == n.name {
			break
		}
		peer := n.peers.getPeer(name)
		if n.recovery.state != RecoveryActive && n.isReachable(peer) || n.isHealthy(peer) && peer.pong.GetClockTrusted() {
			rank++
		}
	}
	return rank
}

func (n *Node) computeRankInterval() time.Duration {
	return rankInterval + 2*n.findLongestRoundTrip() + n.writes.recentDuration
}

func (n *Node) findLongestRoundTrip() (roundTrip time.Duration) {
	for _, name := range n.membership.GetVoters() {
		if peer := n.peers.getPeer(name); n.isReachable(peer) {
			roundTrip = max(roundTrip, peer.roundTrip)
		}
	}
	return roundTrip
}

func (n *Node) addJitter(duration time.Duration) time.Duration {
	return duration + time.Duration(n.random.Int64N(int64(duration)))
}

func (n *Node) campaignIfDue() {
	election := &n.election
	if n.uptime < election.campaignAt || !n.isDiskHealthy() || !isVoter(n.membership, n.name) || n.isRemoved() {
		return
	}
	// The first retries are quick: a peer may have ignored the pre-vote only because it
	// had not yet seen the leader's connection close.
	election.preVoteInterval = min(max(election.preVoteInterval*5/4, TickInterval/2), maxPreVoteInterval)
	election.campaignAt = n.uptime + n.addJitter(election.preVoteInterval)
	election.votes = nil
	_ = n.raft.Campaign() // Raft declines while a membership change is unapplied
}

// adjustCampaignTime postpones this replica's campaign while a peer's may succeed, and
// skips the turn of a peer whose log is too short.
func (n *Node) adjustCampaignTime(request *raftpb.Message) {
	election := &n.election
	isLogShorter := Position{Index: request.GetIndex(), Term: request.GetLogTerm()}.IsBefore(n.last)
	switch request.GetType() {
	case raftpb.MsgPreVote:
		// Only once, so that a candidate that cannot win cannot postpone others forever.
		interval := n.computeRankInterval()
		if election.preVoteInterval != 0 || election.campaignAt > n.uptime+interval {
			return
		}
		election.preVoteInterval = TickInterval
		if isLogShorter {
			election.campaignAt = n.uptime
			n.campaignIfDue()
		} else {
			election.campaignAt = n.uptime + interval
		}
	case raftpb.MsgVote:
		if n.raft.BasicStatus().GetVote() == request.GetFrom() {
			n.advanceRaft()
			election.campaignAt = max(election.campaignAt, n.uptime+n.extendVoteTimeout())
		}
	}
}

// waitForCandidate postpones this replica's campaign, once a term, for the syncs of a peer's election. The
// peer's vote request waits for its disk, so on slow disks a competing campaign would otherwise precede it.
func (n *Node) waitForCandidate(pong *consensuspb.Pong) {
	election := &n.election
	if pong.GetCandidate() && pong.GetTerm() >= n.state.Term && pong.GetTerm() > election.awaitedTerm {
		election.awaitedTerm = pong.GetTerm()
		election.campaignAt = max(election.campaignAt, n.uptime+2*time.Duration(pong.GetWriteNanoseconds())+2*n.writes.recentDuration)
	}
}

// extendVoteTimeout returns how long to wait for the messages of an election. isWaitingForDisk covers its syncs.
func (n *Node) extendVoteTimeout() time.Duration {
	n.election.voteTimeout = min(max(2*n.election.voteTimeout, electionTimeout/2), maxVoteTimeout)
	return n.addJitter(n.election.voteTimeout)
}

// recordRejection shortens the wait after what is probably a split vote.
func (n *Node) recordRejection(response *raftpb.Message) {
	if n.role == raft.StateCandidate && response.GetType() == raftpb.MsgVoteResp && response.GetTerm() == n.state.Term {
		retryDelay := time.Duration(n.computeRank()+1)*n.computeRankInterval() + n.addJitter(n.election.voteTimeout/16+1)
		n.election.campaignAt = min(n.election.campaignAt, n.uptime+retryDelay)
		n.election.resultDeadline = 0
	}
}

func (n *Node) isCurrentVote(response *raftpb.Message) bool {
	if response.GetType() == raftpb.MsgPreVoteResp {
		return n.role == raft.StatePreCandidate && response.GetTerm() == n.state.Term+1
	}
	return n.role == raft.StateCandidate && response.GetTerm() == n.state.Term
}

func (n *Node) recordVote(voter string, header *consensuspb.Header, response *raftpb.Message) {
	election := &n.election
	if !n.isCurrentVote(response) || slices.ContainsFunc(election.votes, func(v vote) bool { return v.voter == voter }) {
		return
	}
	election.votes = append(election.votes, vote{voter, header, response, n.peers.pingSequence + 1})
	if n.role == raft.StateCandidate && n.isElectionQuorum(election.votes) {
		n.sendPings()
	}
	n.finishRoundIfWon()
}

// finishRoundIfWon passes the votes to Raft if they win the current round.
func (n *Node) finishRoundIfWon() {
	winning := n.election.votes
	if n.role == raft.StateCandidate {
		winning = n.findVerifiedQuorum()
	}
	if len(winning) == 0 || !n.isElectionQuorum(winning) {
		return
	}
	n.election.votes = nil
	for _, vote := range winning {
		n.stepRaft(vote.response)
	}
}

// findVerifiedQuorum returns a quorum of votes that all arrived before a ping
// which all of their voters have answered, or nil.
func (n *Node) findVerifiedQuorum() []vote {
	votes := n.election.votes
	for i, latest := range votes {
		verified := slices.DeleteFunc(slices.Clone(votes[:i+1]), func(v vote) bool { return !n.isVerified(v, latest.nextPing) })
		if n.isElectionQuorum(verified) {
			return verified
		}
	}
	return nil
}

func (n *Node) isVerified(v vote, pingSequence uint64) bool {
	peer := n.peers.getPeer(v.voter)
	// The logs are compared again in case the vote was for an earlier incarnation of this replica.
	return v.voter == n.name || peer.pong.GetPingSequence() >= pingSequence &&
		peer.header.GetIncarnation() == v.header.GetIncarnation() && !n.last.IsBefore(peer.getLastPosition())
}

func (n *Node) isElectionQuorum(votes []vote) bool {
	if !slices.ContainsFunc(votes, func(v vote) bool { return v.voter == n.name }) {
		return false
	}
	count := countVotes(n.membership, votes)
	if count.total < computeMajority(count.voterCount) {
		return false
	}
	if count.trusted >= computeMajority(count.voterCount) {
		return true
	}
	// A rollback may have taken this replica's membership back too.
	return count.hasExtendedQuorum() && countVotes(n.newestMembership, votes).hasExtendedQuorum()
}

func countVotes(membership *consensuspb.Membership, votes []vote) voteCount {
	count := voteCount{voterCount: len(membership.GetVoters())}
	for _, vote := range votes {
		if isVoter(membership, vote.voter) {
			count.add(RecoveryState(vote.header.GetRecoveryState()) == RecoveryActive, vote.header.GetLogLost())
		}
	}
	return count
}

// observeRaftState follows Raft's changes of term, role and leader.
func (n *Node) observeRaftState(ready raft.Ready) {
	oldTerm := n.state.Term
	oldRole := n.role
	oldLeader := n.leader
	if hardState := ready.HardState; hardState != nil {
		n.state.Term = hardState.GetTerm()
		n.state.Vote = hardState.GetVote()
		n.state.Commit = hardState.GetCommit()
	}
	if ready.SoftState != nil {
		n.role, n.leader = ready.RaftState, n.peers.getName(ready.Lead)
	}
	if n.state.Term == oldTerm && n.role == oldRole && n.leader == oldLeader {
		return
	}
	election := &n.election
	election.votes = nil
	election.probeDeadline = 0
	election.ignoredPreVote = nil
	switch {
	case n.leader != "":
		election.preVoteInterval = 0
		election.voteTimeout = 0
		election.resultDeadline = 0
		election.campaignAt = math.MaxInt64
		n.acceptLeader()
	case n.role == raft.StateCandidate:
		election.campaignAt, election.candidateSince = n.uptime+n.extendVoteTimeout(), n.uptime
	case oldLeader != "":
		election.formerLeader = oldLeader
		n.scheduleCampaign()
	}
	if oldRole == raft.StateLeader && n.leader == "" && (n.state.Term == oldTerm || n.state.Vote == raft.None) {
		n.broadcastStepDown(oldTerm)
	}
	n.announceLeadership()
}
