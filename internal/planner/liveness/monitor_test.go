package liveness

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
)

func TestNewLeaderForgetsThatMajorityWasUnreachable(t *testing.T) {
	monitor := NewMonitor(ledger.NewState(), nil, nil, nil)
	monitor.isMajorityUnreachable = true

	monitor.BecomeLeader(1)

	if monitor.isMajorityUnreachable {
		t.Error("isMajorityUnreachable = true, expected false")
	}
}
