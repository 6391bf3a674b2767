package consensus

import (
	"fmt"
	"slices"
	"time"
)

// surveyTimeout is how long a survey waits for a silent peer.
const surveyTimeout = 500 * time.Millisecond

// Survey is a round of pings. An operation that reduces redundancy counts only the
// peers that have answered one begun after it was requested: an older answer may come
// from a server that the operator has stopped or wiped in the meantime. The zero
// Survey accepts any recent answer.
type Survey struct {
	pingSequence uint64
	deadline     time.Duration
}

// BeginSurvey asks every member for its present status.
func (n *Node) BeginSurvey() Survey {
	n.sendPings()
	return Survey{pingSequence: n.peers.pingSequence, deadline: n.uptime + surveyTimeout}
}

func (s Survey) isAnsweredBy(p *peer) bool { return p.pong.GetPingSequence() >= s.pingSequence }

func (n *Node) isSurveyOver(survey Survey) bool {
	return n.uptime >= survey.deadline ||
		!slices.ContainsFunc(n.peers.contacts, func(name string) bool { return !survey.isAnsweredBy(n.peers.getPeer(name)) })
}

// hasQuorumWithout reports whether a majority of voters is healthy without excluded.
func (n *Node) hasQuorumWithout(excluded string, voters []string, survey Survey) bool {
	healthyCount := 0
	for _, name := range voters {
		status := n.getMemberStatus(name)
		isCurrent := name == n.name || survey.isAnsweredBy(n.peers.getPeer(name))
		if name != excluded && isCurrent && status.Standing == StandingActive && status.DiskHealthy {
			healthyCount++
		}
	}
	return healthyCount >= computeMajority(len(voters))
}

// CheckRestart reports whether survey shows a majority of the voters to be active
// without the named server. Such a majority both keeps the group available and can
// confirm the server afterwards. Call it until it returns true or, once the survey is
// over, an error that wraps ErrUnsafe.
func (n *Node) CheckRestart(name string, survey Survey) (isSafe bool, err error) {
	voters := n.newestMembership.GetVoters()
	if n.hasQuorumWithout(name, voters, survey) {
		return true, nil
	}
	if !n.isSurveyOver(survey) {
		return false, nil
	}
	// The answers have brought the membership up to date.
	if len(voters) > 0 && !isVoter(n.newestMembership, name) {
		return true, nil
	}
	return false, fmt.Errorf("restart %s: group %d needs %d other active voters among %q: %w",
		name, n.config.Group, computeMajority(len(voters)), voters, ErrUnsafe)
}
