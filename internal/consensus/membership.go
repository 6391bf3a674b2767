package consensus

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/consensus/consensuspb"
)

// computeRaftID maps a server's name to an identifier outside Raft's reserved values.
// Raft forbids reusing an identifier because its new owner has forgotten the promises
// of the old one; the restart rule already covers that case.
func computeRaftID(name string) uint64 { return xxhash.Sum64String(name)>>1 + 1 }

func isVoter(membership *consensuspb.Membership, name string) bool {
	return slices.Contains(membership.GetVoters(), name)
}

func isMember(membership *consensuspb.Membership, name string) bool {
	return isVoter(membership, name) || slices.Contains(membership.GetLearners(), name)
}

func listMembers(memberships ...*consensuspb.Membership) (names []string) {
	for _, membership := range memberships {
		names = slices.Concat(names, membership.GetVoters(), membership.GetLearners())
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func removeName(names []string, name string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(other string) bool { return other == name })
}

func encodeConfState(membership *consensuspb.Membership) *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, name := range membership.GetVoters() {
		state.Voters = append(state.Voters, computeRaftID(name))
	}
	for _, name := range membership.GetLearners() {
		state.Learners = append(state.Learners, computeRaftID(name))
	}
	return state
}

func (n *Node) isRemoved() bool {
	return n.newestMembership != nil && !isMember(n.newestMembership, n.name)
}

func (n *Node) setMembership(membership *consensuspb.Membership) {
	n.membership = membership
	n.learnMembership(membership)
	n.updateOtherMembers()
}

// learnMembership notes a committed membership, which may be ahead of this log.
func (n *Node) learnMembership(membership *consensuspb.Membership) {
	newest := n.newestMembership
	if membership.GetGeneration() < newest.GetGeneration() ||
		membership.GetGeneration() == newest.GetGeneration() && membership.GetIndex() <= newest.GetIndex() {
		return
	}
	n.newestMembership = membership
	n.updateOtherMembers()
}

func (n *Node) updateOtherMembers() {
	members := listMembers(n.membership, n.newestMembership)
	for _, name := range members {
		n.peers.getPeer(name)
	}
	n.peers.otherMembers, n.peers.nextPingAt = removeName(members, n.name), 0
}

// recordMembership adds the membership that a committed entry establishes, and
// returns the change. It returns nil for any other entry, and for a change that a
// forced recovery has overruled.
func (s *logStorage) recordMembership(entry *raftpb.Entry) *raftpb.ConfChange {
	if entry.GetType() != raftpb.EntryConfChange {
		return nil
	}
	change, membership := &raftpb.ConfChange{}, &consensuspb.Membership{}
	err := proto.Unmarshal(entry.GetData(), change)
	if err == nil {
		err = proto.Unmarshal(change.GetContext(), membership)
	}
	if err != nil {
		panic(fmt.Sprintf("committed entry %d is an invalid membership change: %v", entry.GetIndex(), err))
	}
	if membership.Generation != s.memberships[0].GetGeneration() {
		return nil
	}
	membership.Index, membership.Term = entry.GetIndex(), entry.GetTerm()
	s.memberships = append(s.memberships, membership)
	return change
}

func (n *Node) applyMembershipChange(entry *raftpb.Entry) {
	change := n.storage.recordMembership(entry)
	if change == nil {
		return
	}
	n.raft.ApplyConfChange(change)
	n.setMembership(n.storage.memberships[len(n.storage.memberships)-1])
	n.logger.Info("membership changed", "voters", n.membership.Voters, "learners", n.membership.Learners)
	// Saves the commit index, so that a restart does not wait for a removed voter.
	n.queueStateWrite()
}

// MembershipChange is an operation on one member.
type MembershipChange uint8

// The membership changes.
const (
	// AddLearner adds a non-voting member.
	AddLearner MembershipChange = iota + 1
	// PromoteLearner makes a learner a voter once it has caught up.
	PromoteLearner
	// RemoveMember removes any member but the leader, unless that leaves no healthy majority.
	RemoveMember
)

// ChangeMembership works toward a change, and reports whether it is in force. Call it
// repeatedly, with one ping round, until it is.
func (n *Node) ChangeMembership(change MembershipChange, name string, round PingRound) (isDone bool, err error) {
	if !n.isLeader() {
		return false, ErrNotLeader
	}
	if !n.acceptsProposals() || n.delivered.Index < n.leadership.changeIndex && n.leadership.changeTerm == n.state.Term {
		return false, nil
	}
	next, changeType, err := n.planMembershipChange(change, name)
	switch {
	case err != nil:
		return false, err
	case next == nil:
		return n.writes.durableState.GetCommit() >= n.membership.GetIndex(), nil
	case change == PromoteLearner && !n.isCaughtUp(name):
		return false, nil
	case n.hasQuorumWithout("", next.Voters, round):
	case !n.isPingRoundOver(round):
		return false, nil
	default:
		return false, fmt.Errorf("voters=%q would lack a healthy majority: %w", next.Voters, ErrUnsafe)
	}
	context, err := proto.Marshal(next)
	if err != nil {
		return false, err
	}
	if n.raft.ProposeConfChange(&raftpb.ConfChange{Type: changeType.Enum(), NodeId: new(computeRaftID(name)), Context: context}) != nil {
		return false, ErrNotLeader
	}
	n.advanceRaft()
	n.leadership.changeIndex, n.leadership.changeTerm = n.last.Index, n.last.Term
	return false, nil
}

// planMembershipChange returns the resulting membership, or nil if it is the current one.
func (n *Node) planMembershipChange(change MembershipChange, name string) (*consensuspb.Membership, raftpb.ConfChangeType, error) {
	current := n.membership
	next := &consensuspb.Membership{
		Generation: current.Generation,
		Voters:     removeName(current.Voters, name),
		Learners:   removeName(current.Learners, name),
	}
	switch {
	case name == "":
		return nil, 0, fmt.Errorf("the server name is empty: %w", ErrInvalidMember)
	case change == AddLearner && !isMember(current, name):
		next.Learners = slices.Sorted(slices.Values(append(next.Learners, name)))
		return next, raftpb.ConfChangeAddLearnerNode, nil
	case change == PromoteLearner && !isMember(current, name):
		return nil, 0, fmt.Errorf("promote %s: it is not a learner: %w", name, ErrInvalidMember)
	case change == PromoteLearner && !isVoter(current, name):
		next.Voters = slices.Sorted(slices.Values(append(next.Voters, name)))
		return next, raftpb.ConfChangeAddNode, nil
	case change == RemoveMember && name == n.name:
		return nil, 0, fmt.Errorf("remove %s: it is the leader; transfer leadership first: %w", name, ErrInvalidMember)
	case change == RemoveMember && isMember(current, name):
		return next, raftpb.ConfChangeRemoveNode, nil
	default:
		return nil, 0, nil
	}
}

func (n *Node) isCaughtUp(name string) bool {
	lagBytes := n.storage.getBytesThrough(n.state.Commit) - n.storage.getBytesThrough(n.getMatchIndex(name))
	return n.isHealthy(n.peers.getPeer(name)) && n.getMatchIndex(name) >= n.membership.GetIndex() && lagBytes <= maxInflightBytes
}
