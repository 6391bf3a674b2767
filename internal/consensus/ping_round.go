package consensus

import (
	"fmt"
	"slices"
	"time"
)

// pingRoundTimeout is how long a ping round waits for an unresponsive peer.
const pingRoundTimeout = 500 * time.Millisecond

// PingRound is a round of pings. An operation that reduces redundancy counts only the
// peers that have answered one begun after it was requested: an older answer may come
// from a server that the operator has stopped or wiped in the meantime. The zero
// PingRound accepts any recent answer.
type PingRound struct {
	pingSequence uint64
	deadline     time.Duration
}

// BeginPingRound asks every member for its present status.
func (n *Node) BeginPingRound() PingRound {
	n.sendPings()
	return PingRound{pingSequence: n.peers.pingSequence, deadline: n.uptime + pingRoundTimeout}
}

func (s PingRound) isAnsweredBy(p *peer) bool { return p.pong.GetPingSequence() >= s.pingSequence }

func (n *Node) isPingRoundOver(round PingRound) bool {
	return n.uptime >= round.deadline ||
		!slices.ContainsFunc(n.peers.otherMembers, func(name string) bool { return !round.isAnsweredBy(n.peers.getPeer(name)) })
}

// hasQuorumWithout reports whether a majority of voters is healthy without excluded.
func (n *Node) hasQuorumWithout(excluded string, voters []string, round PingRound) bool {
	healthyCount := 0
	for _, name := range voters {
		status := n.getMemberStatus(name)
		isCurrent := name == n.name || round.isAnsweredBy(n.peers.getPeer(name))
		if name != excluded && isCurrent && status.RecoveryState == RecoveryActive && status.DiskHealthy {
			healthyCount++
		}
	}
	return healthyCount >= computeMajority(len(voters))
}

// CheckRestart reports whether round shows a majority of the voters to be active
// without the named server. Such a majority both keeps the group available and can
// confirm the server afterwards. Call it until it returns true or, once the ping round is
// over, an error that wraps ErrUnsafe.
func (n *Node) CheckRestart(name string, round PingRound) (isSafe bool, err error) {
	voters := n.newestMembership.GetVoters()
	if n.hasQuorumWithout(name, voters, round) {
		return true, nil
	}
	if !n.isPingRoundOver(round) {
		return false, nil
	}
	// The answers have brought the membership up to date.
	if len(voters) > 0 && !isVoter(n.newestMembership, name) {
		return true, nil
	}
	return false, fmt.Errorf("restart %s: group %d needs %d other active voters among %q: %w",
		name, n.config.Group, computeMajority(len(voters)), voters, ErrUnsafe)
}
