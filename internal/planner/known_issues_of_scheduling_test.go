package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func checkEqual[T comparable](name string, actual, expected T) error {
	if actual != expected {
		return fmt.Errorf("%s = %v, expected %v", name, actual, expected)
	}
	return nil
}

func TestEvictionForAMovingTaskLeavesAGracePeriod(t *testing.T) {
	s := newTestShard(t, 3, 2)
	s.submit("job", 100, 10*minute, hour, asProgram, asBatch, withMemory(cellMemory), onPlatform("p0"), withGracePeriod(3*second))
	critical := s.submit("critical", 100, minute, 5*minute, asCritical, withMemory(cellMemory), onPlatform("p0"))
	s.advance(5 * second)
	s.publish(critical.Cell, 200)
	s.advance(second)
	require.ExpectedFailure(t, "eviction-without-save", checkEqual("epoch", s.tasks["job"].Epoch, 1))
}

func TestWindowAfterAMaintenanceOutlastsItsDrain(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.scheduleMaintenance("p0-c0", 30*second, 30*second)
	s.submit("task", 100, second, hour, startingAt(s.now+2*minute))
	s.expectReservedWindow("task", true)
	s.advance(25 * second)
	require.ExpectedFailure(t, "maintenance-revokes-windows", checkEqual("window_reserved", s.tasks["task"].Decision.WindowReserved, true))
}

func TestFreedLoadReachesATaskBehindManyThatWaitForMemory(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("holder", 10, 10*minute, hour, withMemory(cellMemory))
	s.submit("running", 1700, 10*minute, hour)
	s.submitMany("memory", 2*maxBackfillCount, 400, second, hour, withMemory(cellMemory))
	s.submit("small", 400, minute, 2*hour)
	s.advance(5 * second)
	s.expectStatus("small", pb.Status_STATUS_PENDING)
	s.cancel("running")
	s.advance(second)
	require.ExpectedFailure(t, "idle-behind-many-waiters", checkEqual("status", s.tasks["small"].Status, pb.Status_STATUS_STARTED))
}

func TestShortestExtensionStaysWithinTheEnergyQuota(t *testing.T) {
	const quotaWork = 1000 * watt * second / 2
	s := newTestShard(t, 1, 1)
	s.setQuota(&pb.Quota{Tenant: "default", ReservedWork: quotaWork})
	s.submit("endless", 1000, second/2, hour, mayOverrun)
	s.advanceEndless("endless", 3*ledger.OverrunGrace)
	held, _ := s.planner.MeasureTenant("default")
	require.ExpectedFailure(t, "extension-exceeds-energy-quota", checkEqual("excess work", max(0, held.ReservedWork-quotaWork), 0))
}
