package planner

import (
	"fmt"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

func TestFleetBoundsTheConstrainedPools(t *testing.T) {
	const platformCount = 8
	s := newTestShard(t, platformCount, 1)
	for index := range platformCount {
		s.equipCell(fmt.Sprintf("p%d-c0", index), 1, nil)
	}
	s.submitMany("holder", platformCount, 100, minute, minute+3*second, withDevices(1000))

	for subset := 1; subset < 1<<platformCount; subset++ {
		s.submit(fmt.Sprint("waiter", subset), 100, second, hour, asBatch, withDevices(int64(subset)), func(spec *pb.Spec) {
			for _, index := range ledger.ListDeviceIndexes(uint64(subset)) {
				spec.Platforms = append(spec.Platforms, fmt.Sprint("p", index))
			}
		})
	}

	expectEqual(t, "pool count is at most one for each platform", len(s.planner.fleet.constrainedPools) <= platformCount, true)
	s.advance(minute + 15*second)
	expectEqual(t, "live tasks", s.state.TaskCount(), 0)
}

func TestCellThatGetsDevicesStartsTheirWaiters(t *testing.T) {
	s := newTestShard(t, 2, 1)
	s.equipCell("p0-c0", 1, nil)
	s.submit("holder", 100, hour, hour+3*second, withDevices(1000))
	s.submit("waiter", 100, minute, 9*hour, withDevices(1000), asBatch)
	s.advance(10 * minute)

	s.equipCell("p1-c0", 1, nil)
	s.advance(second)

	s.expectStatus("waiter", pb.Status_STATUS_STARTED)
}

func TestWaitersForAnyResourceHoldBackNoTaskThatFits(t *testing.T) {
	for name, options := range map[string]struct{ holder, waiter, fitting specOption }{
		"heat":    {withHeat(1600), withHeat(300), withHeat(100)},
		"devices": {withDevices(700), withDevices(500), withDevices(200)},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 1, 1)
			s.equipCell("p0-c0", 1, nil)
			s.submit("holder", 100, hour, hour+3*second, options.holder)
			s.submit("blocker", 1600, hour, hour+3*second, withHeat(50))
			s.submitMany("waiter", 2*maxBackfillCount, 300, minute, 30*hour, options.waiter, asBatch)
			s.submit("fitting", 300, minute, 60*hour, options.fitting, asBatch)
			s.advance(10 * minute)

			s.cancel("blocker")
			s.advance(second)

			s.expectStatus("fitting", pb.Status_STATUS_STARTED)
		})
	}
}

func TestWaiterForADeviceHoldsOnlyItsOwnPower(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.equipCell("p0-c0", 1, nil)
	s.submit("holder", 1000, hour, hour+3*second)
	s.submitMany("backlog", 2*minShortBacklog, 1700, minute, 40*hour, withoutSuspension, asBatch)
	s.submit("device", 1500, 10*minute, 24*hour, withDevices(1000))
	s.expectReservedWindow("device", false)

	decision := s.submit("plain", 50, 2*hour, 24*hour).Decision
	expectEqual(t, "reason", decision.Reason, umbrav1.ReasonCode_REASON_CODE_INSUFFICIENT_POWER)
	s.cancel("holder")
	s.advance(second)

	s.expectStatus("device", pb.Status_STATUS_STARTED)
	s.expectStatus("plain", pb.Status_STATUS_STARTED)
}

func TestWindowsOfTwoTenantsShareNoDevice(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.equipCell("p0-c0", 1, nil)
	start := startingAt(s.now + 10*second)
	s.submit("a/first", 100, 10*second, 25*second, withDevices(500), start)
	s.submit("a/second", 100, 10*second, 25*second, withDevices(500), start)
	s.expectReservedWindow("a/second", true)
	s.cancel("a/second")

	s.submit("b/other", 100, 10*second, 25*second, withDevices(500), start)
	s.submit("c/before", 100, 5*second, hour, withDevices(500))

	s.expectDecision("b/other", deferred, "INSUFFICIENT_DEVICES")
	s.expectStatus("c/before", pb.Status_STATUS_STARTED)
}

func TestCriticalFractionRevokesTheWindowOfAnotherTenant(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.equipCell("p0-c0", 1, nil)
	s.submit("a/booked", 100, 10*second, 40*second, withDevices(500), startingAt(s.now+10*second))

	s.submit("b/urgent", 100, minute, minute+5*second, withDevices(500), asCritical)

	s.expectStatus("b/urgent", pb.Status_STATUS_STARTED)
	s.expectReservedWindow("a/booked", false)
}

func TestShareOfDevicesDemotesNoTaskWithoutOne(t *testing.T) {
	s := newTestShard(t, 4, 1)
	s.equipCell("p0-c0", 1, nil)
	s.submit("b/neighbor", 100, hour, 9*hour)
	s.submit("a/training", 100, hour, 9*hour, withDevices(1000))

	expectEqual(t, "rank", s.submit("a/plain", 100, hour, 9*hour).Rank, ledger.RankStandard)
	expectEqual(t, "a task without a device has precedence", s.planner.isBelowFairShare(s.newSpec(100, minute, hour), s.planner.getTenant("b")), false)
	expectEqual(t, "a task with a device has precedence", s.planner.isBelowFairShare(s.newSpec(100, minute, hour, withDevices(1000)), s.planner.getTenant("b")), true)
}

func TestFreedPowerQuotaStartsATaskBehindWaitersForTheDeviceQuota(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.equipCell("p0-c0", 2, nil)
	s.setQuota(&pb.Quota{Tenant: "a", Devices: 1000, RunningPower: 1000 * watt})
	s.submit("a/training", 100, hour, 9*hour, withDevices(1000))
	s.submit("a/holder", 900, hour, 9*hour)
	s.submitMany("a/waiting", 2*maxBackfillCount, 100, minute, 90*hour, withDevices(1000))
	s.submit("a/plain", 500, 2*hour, 90*hour, asBatch)
	s.advance(10 * minute)

	s.cancel("a/holder")
	s.advance(second)

	s.expectStatus("a/plain", pb.Status_STATUS_STARTED)
}

func TestTaskBehindAQuotaWaiterNamesTheAwaitedQuota(t *testing.T) {
	for resource, quota := range map[umbrav1.Resource]*pb.Quota{
		umbrav1.Resource_RESOURCE_POWER:   {Tenant: "a", RunningPower: 1000 * watt},
		umbrav1.Resource_RESOURCE_ENERGY:  {Tenant: "a", ReservedWork: 1000 * watt * hour},
		umbrav1.Resource_RESOURCE_DEVICES: {Tenant: "a", Devices: 1000},
	} {
		s := newTestShard(t, 1, 1)
		s.equipCell("p0-c0", 4, nil)
		s.setQuota(quota)
		s.submitMany("a/large", 2, 600, hour, 9*hour, withDevices(600))

		s.submit("a/small", 100, hour, 9*hour, withDevices(100), asBatch)

		expectEqual(t, "resource", s.expectDecision("a/small", deferred, "QUOTA_EXCEEDED").Resource, resource)
	}
}

func TestQuotaThatAPromotedWaiterCannotUseGoesToTheNext(t *testing.T) {
	s := newTestShard(t, 2, 1)
	s.setQuota(&pb.Quota{Tenant: "a", RunningPower: 500 * watt})
	s.submit("a/holder", 500, hour, 9*hour, onPlatform("p0"))
	s.submit("a/pinned", 500, minute, 5*hour, onPlatform("p1"))
	s.submit("a/free", 500, minute, 9*hour)
	s.setDraining("p1-c0", true)
	s.advance(10 * minute)

	s.cancel("a/holder")
	s.advance(second)

	s.expectStatus("a/free", pb.Status_STATUS_STARTED)
}

func TestCellClassListsTheRatingsThatNoOtherCellReaches(t *testing.T) {
	s := newTestShard(t, 1, 3)
	for name, size := range map[string]timeline.Load{
		"p0-c0": timeline.NewFootprintLoad(8, 10, 0, 0), "p0-c1": timeline.NewFootprintLoad(64, 10, 0, 0), "p0-c2": timeline.NewFootprintLoad(8, 100, 0, 0),
	} {
		agent := ledger.CopyMessage(s.state.Cell(name).Record.Agent)
		agent.BootId, agent.MemoryBytes, agent.StorageBytes = agent.BootId+1, size.Get(timeline.Memory), size.Get(timeline.Storage)
		s.register(name, agent)
	}
	class := s.planner.ListCellClasses(s.now)[0]

	expectEqual(t, "rating count", len(class.Ratings), 2)
	expectEqual(t, "64 bytes of memory fit", IsWithinClassRating(&pb.Spec{Power: 1, MinPower: 1, MemoryBytes: 64}, 1, class), true)
	expectEqual(t, "both maximums fit", IsWithinClassRating(&pb.Spec{Power: 1, MinPower: 1, MemoryBytes: 64, StateBytes: 40}, 1, class), false)
}
