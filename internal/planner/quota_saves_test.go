package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// newShardWithQuotaHolder returns a shard whose quota is held by a program that can save its state, but not be suspended.
func newShardWithQuotaHolder(t *testing.T) *testShard {
	s := newTestShard(t, 3, 1)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1500 * watt})
	s.submit("job", 1000, 10*minute, 20*minute, asProgram, asBatch, withoutSuspension, withGracePeriod(5*second))
	s.advance(4 * second)
	return s
}

func TestCriticalTaskTakesQuotaAfterItsHolderHasSaved(t *testing.T) {
	s := newShardWithQuotaHolder(t)
	s.submit("critical", 1000, 3*second, hour, asCritical)
	s.advance(2 * second)
	s.expectSave("job")
	s.handOff("job", 6*second)
	s.expectStatus("critical", pb.Status_STATUS_STARTED)
	s.advance(5 * second)
	s.expectStatus("job", pb.Status_STATUS_STARTED)
	expectEqual(t, "saved work", s.tasks["job"].Checkpoint.WorkDone, 1000*watt*6*second)
}

func TestWaitForAQuotaSaveEndsWithTheSaveTimeOrTheSlack(t *testing.T) {
	for _, timeout := range []int64{4 * second, 8 * second, hour} {
		s := newShardWithQuotaHolder(t)
		s.submit("critical", 1000, 3*second, timeout, asCritical)
		s.advance(16 * second)
		s.expectStatus("critical", pb.Status_STATUS_SUCCEEDED)
	}
}
