package server

import (
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/consensus"
)

func TestLeaderSettlesWhereCommitsAreFastest(t *testing.T) {
	var members []consensus.MemberStatus
	for name, milliseconds := range map[string]time.Duration{"near": 30, "close": 35, "marginal": 45, "far": 150, "sick": 1} {
		members = append(members, consensus.MemberStatus{
			Name: name, QuorumRoundTrip: milliseconds * time.Millisecond, RecoveryState: consensus.RecoveryActive, ClockTrusted: true, DiskHealthy: name != "sick",
		})
	}
	for _, test := range []struct{ leader, preferred, candidate, expected string }{
		{"far", "", "", "near"},
		{"far", "far", "", "near"},
		{"far", "", "close", "close"},
		{"far", "close", "", "close"},
		{"marginal", "", "", "marginal"},
		{"near", "marginal", "", "near"},
		{"near", "sick", "", "near"},
		{"near", "close", "", "close"},
	} {
		if actual, _ := chooseLeader(members, test.leader, test.preferred, test.candidate); actual != test.expected {
			t.Errorf("chooseLeader(%+v) = %q", test, actual)
		}
	}
}
