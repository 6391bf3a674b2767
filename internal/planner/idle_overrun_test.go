package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestOverrunIsNotIdleForABatchTaskThatDoesNotStart(t *testing.T) {
	s := newTestShard(t, 3, 1).enableStops()
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1000 * watt})
	s.submit("job", 800, 2*second, 2*hour, mayOverrun, asBatch, withMemory(cellMemory), onPlatform("p0"))
	s.advanceEndless("job", 5*second)
	s.submit("waiter", 800, 5*second, hour, asBatch, withMemory(cellMemory), onPlatform("p0"))

	idleSeconds := 0
	for range 40 {
		if s.advanceEndless("job", second); s.sumPower("job") == 0 && !ledger.IsStarted(s.tasks["waiter"]) {
			idleSeconds++
		}
	}

	var violation error
	if idleSeconds > 5 {
		violation = fmt.Errorf("neither task ran for %d of 40 s", idleSeconds)
	}
	require.ExpectedFailure(t, "batch-waiter-idles-overrun", violation)
}
