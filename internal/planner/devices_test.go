package planner

import (
	"cmp"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// equipCell restarts the agent of a cell with labels, and with deviceCount devices of 50 W.
func (s *testShard) equipCell(name string, deviceCount int64, labels map[string]string) {
	agent := proto.CloneOf(s.state.Cell(name).Record.Agent)
	agent.BootId++
	agent.Labels, agent.Devices = ledger.ToLabels(labels), &pb.Devices{Kind: "gpu", Count: deviceCount, Power: 50 * watt}
	s.register(name, agent)
}

func withDevices(thousandths int64) specOption {
	return func(spec *pb.Spec) { spec.Resources = &pb.DeviceRequest{Kind: "gpu", Thousandths: thousandths} }
}

func withRequirement(key, value string) specOption {
	return func(spec *pb.Spec) { spec.Requirements = []*pb.Label{{Key: key, Value: value}} }
}

func TestRequirementsBindPlacementAndMoves(t *testing.T) {
	s := newTestShard(t, 20, 16)
	s.equipCell("p7-c3", 0, map[string]string{"sensor": "sar"})
	expectEqual(t, "cell", s.submit("scene", 100, hour, 3*hour, withRequirement("sensor", "sar")).Cell, "p7-c3")
	s.submit("unmet", 100, hour, 3*hour, withRequirement("sensor", "lidar"))
	s.expectDecision("unmet", rejected, "REQUIREMENTS_UNMET")

	s.equipCell("p11-c9", 0, map[string]string{"sensor": "sar"})
	s.execute(&pb.Command{Kind: &pb.Command_Drain{Drain: &pb.DrainCommand{Cell: "p7-c3", Draining: true}}})
	s.advance(second)

	task := s.tasks["scene"]
	expectEqual(t, "target", cmp.Or(task.Move.GetTarget(), task.Cell), "p11-c9")
}

func TestOnlyOneTenantSharesDevice(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.equipCell("p0-c0", 2, nil)

	expectEqual(t, "mask of the first half", s.submit("first", 100, hour, 5*hour, withDevices(500)).DeviceMask, 1)
	expectEqual(t, "mask of another tenant's half", s.submit("other/half", 100, hour, 5*hour, withDevices(500)).DeviceMask, 2)
	s.submit("third/half", 100, hour, 5*hour, withDevices(500), asBatch)
	expectEqual(t, "mask of the second half", s.submit("second", 100, minute, 5*hour, withDevices(500)).DeviceMask, 1)

	s.expectDecision("third/half", deferred, "INSUFFICIENT_DEVICES")
	s.cancel("other/half")
	s.advance(second)
	s.expectStatus("third/half", pb.Status_STATUS_STARTED)
}

func TestImpossibleDeviceRequestsAreRejected(t *testing.T) {
	s := newTestShard(t, 1, 2)
	s.equipCell("p0-c0", 2, nil)

	s.submit("many", 500, hour, 5*hour, withDevices(3000))
	s.submit("underpowered", 100, hour, 5*hour, withDevices(2000))

	s.expectDecision("many", rejected, "EXCEEDS_CELL_CAPACITY")
	s.expectDecision("underpowered", rejected, "POWER_BELOW_DEVICES")
}

func TestCriticalTaskEvictsHoldersOfDevices(t *testing.T) {
	for _, heldThousandths := range []int64{300, 1000} {
		t.Run(fmt.Sprint(heldThousandths), func(t *testing.T) {
			s := newTestShard(t, 1, 1)
			s.equipCell("p0-c0", 2, nil)
			s.submit("a/batch", 100, hour, 9*hour, withDevices(heldThousandths), asBatch)
			s.submit("b/batch", 100, hour, 9*hour, withDevices(heldThousandths), asBatch)

			s.submit("urgent", 100, 10*minute, 15*minute, withDevices(1000), asCritical)
			s.advance(minute)

			s.expectStatus("urgent", pb.Status_STATUS_STARTED)
		})
	}
}

func TestWaitersForDevicesDelayNoOtherTask(t *testing.T) {
	s := newTestShard(t, 1, 2)
	s.equipCell("p0-c0", 1, nil)
	s.submitMany("inference", 300, 100, 10*second, 2*hour, withDevices(1000))
	s.submitMany("tile", 200, 100, 10*second, 3*hour)

	s.advance(2 * minute)

	s.expectStatus("tile199", pb.Status_STATUS_SUCCEEDED)
	s.advance(53 * minute)
	for index := range 300 {
		s.expectStatus(fmt.Sprint("inference", index), pb.Status_STATUS_SUCCEEDED)
	}
}

func TestDeviceQuotaLimitsReservations(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.equipCell("p0-c0", 4, nil)
	s.setQuota(&pb.Quota{Tenant: "a", Devices: 1000})

	s.submit("a/first", 100, minute, hour, withDevices(1000))
	s.submit("a/second", 100, minute, hour, withDevices(1000))
	s.submit("a/large", 200, minute, hour, withDevices(2000))

	s.expectDecision("a/second", deferred, "QUOTA_EXCEEDED")
	s.expectDecision("a/large", rejected, "QUOTA_EXCEEDED")
	s.advance(minute + 5*second)
	s.expectStatus("a/second", pb.Status_STATUS_STARTED)
}

func TestMoveIsAbortedWhenItsTargetLosesItsDevices(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.equipCell("p0-c0", 1, nil)
	s.submit("job", 100, hour, 3*hour, withDevices(1000), withSmallState)
	s.equipCell("p1-c0", 1, nil)
	s.setDraining("p0-c0", true)
	s.advance(second)
	expectEqual(t, "target", s.tasks["job"].Move.GetTarget(), "p1-c0")

	s.equipCell("p1-c0", 0, nil)

	expectEqual(t, "target", s.tasks["job"].Move.GetTarget(), "")
	s.expectFirstInstanceRunning("job")
}

func TestFreedReservationGoesToATaskThatWaitsForAVacantDevice(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.equipCell("p0-c0", 2, nil)
	s.submit("long", 900, hour, hour+minute, withDevices(1000))
	s.submit("short", 900, minute, 2*minute)
	s.reportNeed("long", 300)
	s.submit("borrower", 600, hour, 5*hour)
	s.expectBorrowing("borrower", true)
	s.submitMany("waiter", 2*minShortBacklog, 1000, 10*minute, 20*hour, withoutSuspension)
	s.submit("device", 800, 10*minute, 10*hour, withDevices(1000))
	s.advance(minute + second)
	s.expectStatus("device", pb.Status_STATUS_STARTED)
	s.expectBorrowing("borrower", true)
}

func TestTaskWithADeviceReservesNoWindowInAGap(t *testing.T) {
	s := newShardBeforeGap(t)
	s.equipCell("p0-c0", 1, nil)
	inGap := s.submit("in-gap", 100, 10*second, 100*second, withDevices(1000), startingAt(s.now+50*second))
	afterGap := s.submit("after-gap", 100, 10*second, 200*second, withDevices(1000), startingAt(s.now+150*second))
	expectEqual(t, "in-gap has a window", ledger.HasAdvanceReservation(inGap), false)
	expectEqual(t, "after-gap has a window", ledger.HasAdvanceReservation(afterGap), true)
}

func TestDeviceQuotaEvictsNoJobWithoutADevice(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.equipCell("p0-c0", 2, nil)
	s.setQuota(&pb.Quota{Tenant: "a", Devices: 1000})
	s.submit("a/training", 100, 10*minute, hour, withDevices(1000))
	s.submit("a/program", 50, 30*second, 40*second, asProgram, asBatch, withoutSuspension)
	s.advance(15 * second)
	s.expectStatus("a/training", pb.Status_STATUS_STARTED)
	s.expectStatus("a/program", pb.Status_STATUS_STARTED)

	s.submit("a/urgent", 100, 5*second, hour, withDevices(1000), asCritical)
	s.advance(30 * second)

	s.expectStatus("a/program", pb.Status_STATUS_SUCCEEDED)
}

func TestDeviceQuotaHoldsBackNoTaskWithoutADevice(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.equipCell("p0-c0", 2, nil)
	s.setQuota(&pb.Quota{Tenant: "a", Devices: 1000})
	s.submit("a/running", 100, 10*minute, hour, withDevices(1000))
	s.submit("a/waiting", 100, 10*minute, hour, withDevices(1000))
	s.expectDecision("a/waiting", deferred, "QUOTA_EXCEEDED")

	s.submit("a/plain", 50, minute, hour, asBatch)

	require.NoError(t, s.checkStatus("a/plain", pb.Status_STATUS_STARTED))
}

func TestFractionOfADeviceTakesNoWindowOfAnotherTenant(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.equipCell("p0-c0", 1, nil)
	s.submit("a/booked", 100, 10*second, 40*second, withDevices(500), startingAt(s.now+10*second))
	s.expectReservedWindow("a/booked", true)

	s.submit("b/later", 100, 10*minute, 24*hour, withDevices(500), asBatch)
	s.advance(40 * second)

	require.NoError(t, s.checkStatus("a/booked", pb.Status_STATUS_SUCCEEDED))
}

func TestWaiterForASharedDeviceHoldsNoPower(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.equipCell("p0-c0", 1, nil)
	s.submit("a/holder", 100, hour, 24*hour, withDevices(500))
	s.submit("b/waiter", 100, 10*minute, 24*hour, withDevices(500))
	expectEqual(t, "outcome of b/waiter", s.tasks["b/waiter"].Decision.Outcome, deferred)

	s.submit("a/plain", 50, 2*second, hour)
	s.advance(40 * second)

	require.NoError(t, s.checkStatus("a/plain", pb.Status_STATUS_SUCCEEDED))
}

func TestTaskBehindAWaiterForADeviceGetsATrueReason(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.equipCell("p0-c0", 1, nil)
	s.submit("a/holder", 1000, hour, 24*hour)
	s.submit("b/waiter", 1500, 10*minute, 24*hour, withDevices(1000))
	s.expectDecision("b/waiter", deferred, "INSUFFICIENT_POWER")

	decision := s.submit("a/plain", 50, 2*hour, 24*hour).Decision

	var violation error
	if decision.Outcome == deferred && decision.Reason == umbrav1.ReasonCode_REASON_CODE_WITHIN_BUDGET {
		violation = fmt.Errorf("decision = %v, expected a start or the cause of the wait", decision)
	}
	require.NoError(t, violation)
}

func TestCriticalJobWithADeviceDemotesNoTaskWithoutOne(t *testing.T) {
	s := newTestShard(t, 4, 1)
	s.equipCell("p0-c0", 1, nil)
	s.submit("a/training", 100, 10*minute, hour, withDevices(1000), asCritical)
	s.submit("b/batch", 1500, 10*minute, 10*minute+3*second, asBatch, onPlatform("p1"))
	s.expectStatus("a/training", pb.Status_STATUS_STARTED)
	s.expectStatus("b/batch", pb.Status_STATUS_STARTED)

	s.submit("c/alert", 500, 5*second, 20*second, asCritical, onPlatform("p1"))
	s.advance(20 * second)

	require.NoError(t, s.checkStatus("c/alert", pb.Status_STATUS_SUCCEEDED))
}

func TestJobThatNoOtherCellCanRunIsNotRelocated(t *testing.T) {
	s := newTestShard(t, 4, 1)
	s.equipCell("p0-c0", 0, map[string]string{"sensor": "sar"})
	for _, platform := range []string{"p1", "p2", "p3"} {
		s.submit("a/busy-"+platform, 1000, 200*second, 203*second, onPlatform(platform))
		s.expectStatus("a/busy-"+platform, pb.Status_STATUS_STARTED)
	}
	s.submit("a/scene", 200, 50*second, 75*second, onCell("p0-c0"), withRequirement("sensor", "sar"))
	s.advance(10 * second)
	s.expectStatus("a/scene", pb.Status_STATUS_STARTED)

	s.submit("b/large", 1700, minute, 64*second)
	s.advance(70 * second)

	s.expectStatus("a/scene", pb.Status_STATUS_SUCCEEDED)
}

func TestSuggestedPowerCoversTheDevices(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.equipCell("p0-c0", 1, nil)
	s.submit("busy", 1770, 10*minute, 10*minute+3*second)
	s.expectStatus("busy", pb.Status_STATUS_STARTED)

	spec := s.newSpec(900, minute, hour, withDevices(1000))
	decision := s.execute(&pb.Command{Kind: &pb.Command_Plan{Plan: newSubmitCommand("large", spec).GetSubmit()}}).Task.Decision
	suggestedPower := decision.SuggestedPower

	expectEqual(t, "outcome", decision.Outcome, deferred)
	var violation error
	if suggestedPower != 0 {
		s.submit("suggested", suggestedPower/watt, minute, 2*minute, withDevices(1000))
		violation = s.checkStatus("suggested", pb.Status_STATUS_STARTED)
	}
	require.NoError(t, violation)
}

func TestOverrunCountsAgainstTheDeviceQuota(t *testing.T) {
	s := newTestShard(t, 2, 1)
	s.equipCell("p0-c0", 1, nil)
	s.equipCell("p1-c0", 1, nil)
	s.setQuota(&pb.Quota{Tenant: "a", Devices: 1000})
	s.submit("a/overrun", 100, 2*second, hour, mayOverrun, withDevices(1000), onPlatform("p0"))
	s.advanceOverruns(longRunTime, 5*second)
	expectEqual(t, "power of the overrun", s.sumPower("a/overrun"), 100)

	s.submit("a/second", 100, minute, hour, withDevices(1000), onPlatform("p1"))
	s.advanceOverruns(longRunTime, 10*second)

	require.ExpectedFailure(t, "overrun-exceeds-quotas", checkEqual("power of the tenant's jobs with a device", s.sumPower("a/"), 100))
}
