package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kobalt-orbital/umbra/internal/consensus/consensuspb"
)

// soleVoterDelay is how long a restarted sole voter waits for the pings of members that nothing on its machine names.
const soleVoterDelay = 5 * pingInterval

// Assignment is what a server knows about a group from outside the group's log. A sole voter
// has no peer to confirm it, and its log may have been rolled back to before the group grew.
type Assignment struct {
	// Servers are all servers of the cluster, and Replicas those that are to be the group's voters.
	Servers, Replicas []string
	// MayHaveOtherVoters is set before a sole voter promotes a learner.
	MayHaveOtherVoters bool
}

func (n *Node) isSoleVoter(membership *consensuspb.Membership) bool {
	return len(membership.GetVoters()) == 1 && isVoter(membership, n.name)
}

func (n *Node) isProbingSoleVoter() bool {
	return n.recovery.state == RecoveryProbing && n.isSoleVoter(n.newestMembership) && n.config.GetAssignment != nil && !n.config.ForceRecovery
}

func (n *Node) listUnanswered(names []string) []string {
	return slices.DeleteFunc(removeName(names, n.name), func(name string) bool { return n.peers.getPeer(name).hasAnswered })
}

// listNonMembersToPing returns the servers outside the group that get its pings. A probing sole voter learns the newest
// membership from their answers. An active member tells it to a former sole voter, whose old directory may name no peer.
func (n *Node) listNonMembersToPing() []string {
	isActiveMember := n.recovery.state == RecoveryActive && !n.isRemoved()
	if n.config.GetAssignment == nil || !isActiveMember && !n.isProbingSoleVoter() {
		return nil
	}
	servers := removeName(n.config.GetAssignment(uint32(n.config.Group)).Servers, n.name)
	return slices.DeleteFunc(servers, func(name string) bool { return slices.Contains(n.peers.otherMembers, name) })
}

// isSoleVoterUnconfirmed reports whether the servers that have not answered may have continued the group without this replica.
func (n *Node) isSoleVoterUnconfirmed() bool {
	if !n.isProbingSoleVoter() {
		return false
	}
	assignment := n.config.GetAssignment(uint32(n.config.Group))
	unanswered, replicaCount := n.listUnanswered(assignment.Replicas), len(removeName(assignment.Replicas, n.name))+1
	requiredCount := computeMajority(replicaCount)
	switch elapsed := n.uptime - n.recovery.startedAt; {
	case elapsed < soleVoterDelay:
		return true
	case elapsed < peerTimeout:
		requiredCount = replicaCount
	case assignment.MayHaveOtherVoters:
	case n.generation != firstGeneration:
		// After a forced recovery, a majority may be permanently unavailable, so requiredCount is 1.
		requiredCount = 1
	case !slices.ContainsFunc(unanswered, func(name string) bool { return !isMember(n.newestMembership, name) }):
		// Half of an even number commit nothing alone. Waiting for learners among them would make a dead one a voter in effect.
		requiredCount = computeBlockingCount(replicaCount)
	}
	return replicaCount-len(unanswered) < requiredCount
}

// detectFork ends any history that a former sole voter has begun on an old disk. Only this replica can have
// committed the successor of its membership, so a log without that change was rolled back. The entries
// that it has gained since may have the indexes and terms of different ones, which Raft would not notice.
func (n *Node) detectFork() {
	if n.recovery.hasForked || !n.isSoleVoter(n.membership) || n.newestMembership.GetIndex() <= n.membership.GetIndex() || n.snapshotPhase != snapshotIdle {
		return
	}
	for index := max(n.delivered.Index, n.storage.base.Index) + 1; index <= n.storage.getLastIndex(); index++ {
		if n.storage.getSlot(index).cached.GetType() == raftpb.EntryConfChange {
			return
		}
	}
	n.recovery.hasForked = true
	n.stepDown("its disk is from a time when it was the only voter")
}
