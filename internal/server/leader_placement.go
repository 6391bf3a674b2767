package server

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/kobalt-orbital/umbra/internal/consensus"
)

const (
	// leaderSettlingTime is for how long a preferred leader must be healthy before it gets the leadership back.
	leaderSettlingTime = 5 * time.Second
	// A leader yields to a voter whose commits have been faster by commitTimeMargin, and by a quarter, for regionSettlingTime.
	// Both exceed what a busy host adds to round trips.
	commitTimeMargin   = 20 * time.Millisecond
	regionSettlingTime = 10 * time.Second
)

// leaderCandidate is the voter to which a leader has had a reason to yield since a time.
type leaderCandidate struct {
	name  string
	since time.Time
}

// placeLeader moves the leadership of a shard that this server leads once chooseLeader has named the same other voter for long enough.
func (r *reconciler) placeLeader(ctx context.Context, shardID uint32, group *consensus.Group, preferred string) error {
	candidate := &r.leaderCandidates[shardID]
	switch name, settlingTime := chooseLeader(group.Status().Members, r.name, preferred, candidate.name); {
	case name == r.name:
		*candidate = leaderCandidate{}
	case name != candidate.name:
		*candidate = leaderCandidate{name, time.Now()}
	case time.Since(candidate.since) >= settlingTime:
		*candidate = leaderCandidate{}
		return group.TransferLeadership(ctx, name)
	}
	return nil
}

// chooseLeader returns the voter that should lead. Of those whose commits would be about the fastest, that is preferred, which
// spreads the leaders of many shards, or else leader, or else candidate. Only leader may be unhealthy, and only it gets the whole margin.
func chooseLeader(members []consensus.MemberStatus, leader, preferred, candidate string) (name string, settlingTime time.Duration) {
	members = slices.DeleteFunc(slices.Clone(members), func(member consensus.MemberStatus) bool {
		return member.Name != leader && (member.RecoveryState != consensus.RecoveryActive || !member.DiskHealthy || !member.ClockTrusted)
	})
	fastest := slices.MinFunc(members, func(a, b consensus.MemberStatus) int { return cmp.Compare(a.QuorumRoundTrip, b.QuorumRoundTrip) })
	isFast := func(name string) bool {
		margin := max(commitTimeMargin, fastest.QuorumRoundTrip/4)
		if name != leader {
			margin /= 2
		}
		return slices.ContainsFunc(members, func(member consensus.MemberStatus) bool {
			return member.Name == name && member.QuorumRoundTrip <= fastest.QuorumRoundTrip+margin
		})
	}
	switch {
	case isFast(preferred):
		return preferred, leaderSettlingTime
	case isFast(leader):
		return leader, 0
	case isFast(candidate):
		return candidate, regionSettlingTime
	}
	return fastest.Name, regionSettlingTime
}
