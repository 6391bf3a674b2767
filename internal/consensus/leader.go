package consensus

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/kobalt-orbital/umbra/internal/consensus/consensuspb"
)

// leadership is the state of this replica's current term as leader.
type leadership struct {
	heartbeatAt time.Duration
	// readyTerm is the last term in which the replica announced that it was ready.
	readyTerm uint64
	// transferDeadline is not zero during a transfer. A transfer refuses proposals, and
	// the state machine assumes that there are no holes among those of one term, so
	// one that times out ends the term.
	transferDeadline time.Duration
	// changeIndex and changeTerm are the last membership change that the replica proposed.
	changeIndex, changeTerm uint64
	// announced is the latest EventLeadership.
	announced Event
}

func (n *Node) isLeader() bool { return n.role == raft.StateLeader }

func (n *Node) isReady() bool { return n.isLeader() && n.leadership.readyTerm == n.state.Term }

func (n *Node) isLoading() bool { return n.config.IsLoading != nil && n.config.IsLoading() }

func (n *Node) acceptsProposals() bool { return n.isReady() && n.leadership.transferDeadline == 0 }

// acceptLeader runs when a new leader, possibly this replica, becomes known.
func (n *Node) acceptLeader() {
	n.leadership.heartbeatAt, n.leadership.transferDeadline = n.uptime+heartbeatInterval, 0
	n.reads.retryAt = 0
	switch {
	case n.recovery.state == RecoveryActive:
	case n.isLeader():
		n.activateReplica()
	default:
		n.sendPings()
	}
}

func (n *Node) announceReadiness() {
	if n.isLeader() && !n.isReady() && n.delivered.Term == n.state.Term && n.clock.isTrusted && n.leadership.transferDeadline == 0 && !n.isLoading() {
		n.leadership.readyTerm = n.state.Term
		n.announceLeadership()
	}
}

func (n *Node) announceLeadership() {
	event := Event{Kind: EventLeadership, Position: Position{Term: n.state.Term}, Leader: n.leader, Ready: n.isReady()}
	if last := n.leadership.announced; event.Leader == last.Leader && (event.Leader == "" || event.Term == last.Term && event.Ready == last.Ready) {
		return
	}
	n.leadership.announced = event
	n.events = append(n.events, event)
	n.logger.Info("leadership changed", "term", event.Term, "leader", event.Leader, "ready", event.Ready)
}

func (n *Node) tickLeader() {
	switch deadline := n.leadership.transferDeadline; {
	case deadline != 0 && n.uptime >= deadline:
		n.stepDown("the leadership transfer timed out")
	case n.isWriteStuck(diskStallTimeout) && n.hasFasterMajority():
		n.stepDown("the disk is stalled or failing")
	case deadline == 0 && (!n.clock.isTrusted || n.isLoading()) && n.TransferLeadership("") != nil && n.isReady():
		// An unready leader stays, since it may be the only one that can bring a
		// loaded replica with a good clock up to date.
		n.stepDown("the clock disagrees with the majority")
	case n.uptime >= n.leadership.heartbeatAt:
		n.leadership.heartbeatAt = n.uptime + heartbeatInterval
		n.raft.Tick()
	}
}

// hasFasterMajority reports whether the other voters would commit much sooner without
// this replica's current write. If every disk is slow, an election only adds its own syncs.
func (n *Node) hasFasterMajority() bool {
	voters, fasterCount := n.membership.GetVoters(), 0
	for _, name := range voters {
		peer := n.peers.getPeer(name)
		if n.isHealthy(peer) && n.isWriteStuck(stallFactor*time.Duration(peer.pong.GetWriteNanoseconds())) {
			fasterCount++
		}
	}
	return fasterCount >= computeMajority(len(voters))
}

func (n *Node) stepDown(reason string) {
	n.logger.Warn("stepping down", "term", n.state.Term, "reason", reason)
	n.raiseTerm(n.state.Term + 1)
	n.advanceRaft()
}

// StepDown gives up leadership at once, if this replica has it.
func (n *Node) StepDown() {
	if n.isLeader() {
		n.stepDown("the replica is stopping")
	}
}

func (n *Node) broadcastStepDown(term uint64) {
	header := n.newHeader()
	header.Body = &consensuspb.Header_StepDown{StepDown: &consensuspb.StepDown{Term: term}}
	n.broadcast(header)
}

// TransferLeadership starts to hand leadership to target, or to the most up-to-date
// healthy voter if target is empty. This replica accepts no more proposals in its term.
func (n *Node) TransferLeadership(target string) error {
	if !n.isLeader() {
		return ErrNotLeader
	}
	if target == n.name || n.leadership.transferDeadline != 0 {
		return nil
	}
	if target != "" && !isVoter(n.membership, target) {
		return fmt.Errorf("transfer leadership: %q is not a voter: %w", target, ErrInvalidMember)
	}
	successor := n.selectSuccessor(target)
	if successor == "" {
		return fmt.Errorf("transfer leadership: target=%q matches no active voter with a healthy disk and clock: %w", target, ErrUnsafe)
	}
	n.logger.Info("transferring leadership", "term", n.state.Term, "target", successor, "clock_trusted", n.clock.isTrusted)
	n.leadership.transferDeadline = n.uptime + electionTimeout
	n.raft.TransferLeader(computeRaftID(successor))
	n.advanceRaft()
	return nil
}

func (n *Node) selectSuccessor(target string) (successor string) {
	for _, name := range n.membership.GetVoters() {
		peer := n.peers.getPeer(name)
		isEligible := (target == "" || target == name) && n.isHealthy(peer) && peer.pong.GetClockTrusted() && !peer.pong.GetLoading()
		if isEligible && (successor == "" || n.getMatchIndex(name) > n.getMatchIndex(successor)) {
			successor = name
		}
	}
	return successor
}
