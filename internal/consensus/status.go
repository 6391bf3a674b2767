package consensus

import (
	"slices"
	"time"
)

// RecoveryState is a replica's progress through the restart rule (see recovery.go).
type RecoveryState uint8

const (
	// RecoveryUnknown means that the replica has not answered recently.
	RecoveryUnknown RecoveryState = iota
	// RecoveryProbing means that the replica has restarted and is asking its
	// peers for the highest term. It takes no part in Raft.
	RecoveryProbing
	// RecoveryCatchingUp means that the replica accepts entries, but that its log
	// may lack some that it acknowledged before the restart.
	RecoveryCatchingUp
	// RecoveryActive means that the replica counts toward an ordinary majority.
	RecoveryActive
)

// String returns the state in lower case.
func (s RecoveryState) String() string {
	switch s {
	case RecoveryProbing:
		return "probing"
	case RecoveryCatchingUp:
		return "catching up"
	case RecoveryActive:
		return "active"
	default:
		return "unreachable"
	}
}

// Status is one replica's view of its group.
type Status struct {
	// Generation rises with each forced recovery. Terms and indexes are comparable only within one.
	Generation uint64
	Term       uint64
	// Leader is empty if no leader is known.
	Leader string
	// Ready reports whether this replica is the leader and accepts proposals.
	Ready         bool
	RecoveryState RecoveryState
	// Removed reports whether the newest known membership excludes this replica.
	Removed      bool
	DiskHealthy  bool
	FirstIndex   uint64
	CommitIndex  uint64
	LastIndex    uint64
	DurableIndex uint64
	// Members is sorted by name. It is empty until an empty replica hears from a peer.
	Members []MemberStatus
}

// MemberStatus is what a member last reported about itself.
type MemberStatus struct {
	Name          string
	Learner       bool
	RecoveryState RecoveryState
	LastIndex     uint64
	LastTerm      uint64
	ClockTrusted  bool
	DiskHealthy   bool
	// ClockStep is the member's wall clock minus its trusted time, or 0 if the two agree.
	ClockStep time.Duration
	// QuorumRoundTrip is the time in which a majority of the voters answers the member.
	QuorumRoundTrip time.Duration
}

// Leader returns the known leader, or an empty string.
func (n *Node) Leader() string { return n.leader }

// Status returns this replica's view of the group.
func (n *Node) Status() Status {
	status := Status{
		Generation:    n.generation,
		Term:          n.state.Term,
		Leader:        n.leader,
		Ready:         n.acceptsProposals(),
		RecoveryState: n.recovery.state,
		Removed:       n.isRemoved(),
		DiskHealthy:   n.isDiskHealthy(),
		FirstIndex:    n.storage.base.Index + 1,
		CommitIndex:   n.state.Commit,
		LastIndex:     n.last.Index,
		DurableIndex:  n.storage.durableIndex,
	}
	for _, name := range listMembers(n.newestMembership) {
		status.Members = append(status.Members, n.getMemberStatus(name))
	}
	return status
}

func (n *Node) getMemberStatus(name string) MemberStatus {
	status := MemberStatus{Name: name, Learner: !isVoter(n.newestMembership, name)}
	peer := n.peers.getPeer(name)
	if name == n.name {
		status.RecoveryState, status.LastIndex, status.LastTerm = n.recovery.state, n.last.Index, n.last.Term
		status.ClockTrusted, status.DiskHealthy = n.clock.isTrusted, n.isDiskHealthy()
		status.ClockStep, status.QuorumRoundTrip = n.clock.step, n.computeQuorumRoundTrip()
	} else if n.isReachable(peer) {
		// The log of an earlier generation is void, and its term may be higher.
		if status.RecoveryState = peer.getRecoveryState(); peer.header.GetGeneration() >= n.generation {
			status.LastIndex, status.LastTerm = peer.pong.GetLastIndex(), peer.pong.GetLastTerm()
		}
		status.ClockTrusted, status.DiskHealthy = peer.pong.GetClockTrusted(), peer.pong.GetDiskHealthy()
		status.ClockStep = time.Duration(peer.pong.GetClockStepNanoseconds())
		status.QuorumRoundTrip = time.Duration(peer.pong.GetQuorumRoundTripNanoseconds())
	}
	if status.RecoveryState == RecoveryActive && peer.pong.GetLoading() {
		status.RecoveryState = RecoveryCatchingUp
	}
	return status
}

// computeQuorumRoundTrip returns MemberStatus.QuorumRoundTrip of this replica. It is electionTimeout without a reachable majority.
func (n *Node) computeQuorumRoundTrip() time.Duration {
	var buffer [8]time.Duration
	voters, roundTrips := n.membership.GetVoters(), buffer[:0]
	for _, name := range voters {
		if name == n.name {
			roundTrips = append(roundTrips, 0)
		} else if peer := n.peers.getPeer(name); n.isReachable(peer) {
			roundTrips = append(roundTrips, peer.roundTrip)
		}
	}
	if len(roundTrips) < computeMajority(len(voters)) {
		return electionTimeout
	}
	slices.Sort(roundTrips)
	return roundTrips[computeMajority(len(voters))-1]
}
