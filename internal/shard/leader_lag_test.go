package shard

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/liveness"
)

func TestLeaderFencesNoCellWhileItsCommitsAreSlow(t *testing.T) {
	f, neighbor := newLeader(t, 1)
	f.HandleSessionRequest(f.OpenSession(&testAgent{}), &agentpb.SessionRequest{Registrations: []*ledgerpb.Registration{makeRegistration(1)}})
	f.settle()
	isFencedAfter := func(duration, commitInterval int64) bool {
		for end := f.log.now + duration; f.log.now < end; f.step() {
			f.log.now += maintenanceInterval
			f.HandleSessionRequest(neighbor.session, &agentpb.SessionRequest{})
			if f.log.now%commitInterval == 0 {
				f.settle()
			}
		}
		return f.state.Cell("p0-c1").Record.Liveness == ledgerpb.Liveness_LIVENESS_LOST
	}

	if isFencedAfter(3*liveness.DefaultCellTimeout, 20*maxLeaderLag) {
		t.Error("the silent cell was fenced while a commit was overdue")
	}
	if !isFencedAfter(3*liveness.DefaultCellTimeout, maintenanceInterval) {
		t.Error("the silent cell was not fenced after the leader had caught up")
	}
}
