package planner

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/liveness"
)

func TestRejectionAwaitsACellThatHasNotAcknowledgedTheFence(t *testing.T) {
	for lag, expectedStatus := range map[int64]pb.Status{0: pb.Status_STATUS_REJECTED, 20 * second: pb.Status_STATUS_STARTED} {
		s := newTestShard(t, 1, 1)
		s.hasManualExits = true
		s.submit("job", 100, 10*second, 20*second)
		s.advance(8 * second)
		s.planner.RecordLinkStatus(s.now, "p0-c0", liveness.LinkStatus{Lag: lag})
		s.publish("p0-c0", 200)
		require.NoError(t, s.planner.committer.CommitTasks(s.now, s.planner.Requeue(s.now, s.tasks["job"], umbrav1.ReasonCode_REASON_CODE_CELL_LOST)))

		s.advance(5 * second)

		s.expectStatus("job", expectedStatus)
	}
}

func TestStageOnASilentPlatformStaysBehindItsFinishedProducer(t *testing.T) {
	s := newShardBeforeGap(t)
	s.hasManualExits = true
	s.submitChain("stage", 2, 100, 30*second, 4*minute)
	s.advance(19 * second)
	stage := s.tasks["stage1"]
	for _, cell := range []string{"p1-c0", "p2-c0"} {
		s.register(cell, &pb.Agent{DiskId: 1, BootId: 1, StorageBytes: 1 << 40, MemoryBytes: 1 << 30})
		s.publish(cell, 2000)
	}
	s.advance(102 * second)
	s.execute(newAnswerCommand(s.tasks["stage0"], true))

	s.silentCells = map[string]bool{"p0-c0": true}
	s.advance(90 * second)

	expectEqual(t, "epoch of the stage", s.tasks["stage1"].Epoch, stage.Epoch)
}

func TestStageOnAQuarantinedCellStaysBehindItsProducer(t *testing.T) {
	s := newShardBeforeGap(t)
	s.hasManualExits, s.hasManualStops = true, true
	s.submitChain("stage", 2, 100, 30*second, hour, func(spec *pb.Spec) { spec.StateBytes = 1e6 })
	s.advance(16 * second)
	stage := s.tasks["stage1"]
	expectEqual(t, "producers of the stage", len(ledger.GetProducers(stage)), 1)
	for _, cell := range []string{"p1-c0", "p2-c0"} {
		s.register(cell, &pb.Agent{DiskId: 1, BootId: 1, StorageBytes: 1 << 40, MemoryBytes: 1 << 30})
	}

	s.execute(&pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: "p0-c0", Kind: &pb.Report_Disk{Disk: &pb.DiskReport{Fault: "no space"}}}}})
	s.advance(3 * second)

	expectEqual(t, "epoch of the stage", s.tasks["stage1"].Epoch, stage.Epoch)
}

func TestTaskThatIsSubmittedDuringARestoreAwaitsItsSilentCell(t *testing.T) {
	s := newTestShard(t, 2, 1)
	s.restore(minute)
	s.silentCells = map[string]bool{"p1-c0": true}
	s.register("p0-c0", s.state.Cell("p0-c0").Record.Agent)
	s.execute(&pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: "p0-c0", Kind: &pb.Report_Inventory{Inventory: &pb.InventoryReport{}}}}})
	s.publish("p0-c0", 2000)
	expectEqual(t, "status at the submission", s.submit("job", 100, 10*second, 30*second).Status, pb.Status_STATUS_STARTED)
	s.silentCells["p0-c0"] = true
	s.advance(4 * second)

	s.publish("p0-c0", 200)
	s.advance(minute)

	expectEqual(t, "whether the task collects a result", ledger.IsCollecting(s.tasks["job"]), true)
}

// The last heartbeat is recent, and the new plan no longer explains the silence since then.
func TestRejectionAwaitsAnUnreachableCellWhoseGapIsShortened(t *testing.T) {
	s := newShardBeforeGap(t)
	s.hasManualExits, s.hasManualStops = true, true
	s.submit("job", 100, second, 24_900, func(spec *pb.Spec) { spec.EarliestStart = s.now + 20_500 })
	s.advance(19_900)
	s.silentCells = map[string]bool{"p0-c0": true}
	s.publish("p0-c0", 200)
	s.advance(1_950)

	setting := ledger.NewLinkPlanSetting(&pb.LinkPlan{Platform: "p0", GroundLink: []*pb.LinkStep{{Start: s.now, BitsPerSecond: 1e9}}})
	setting.Revision = s.state.Setting(setting.Key).Revision
	s.execute(&pb.Command{Kind: &pb.Command_PutSettings{PutSettings: &pb.SettingsCommand{Settings: []*pb.Setting{setting}}}})
	s.advance(4 * second)

	expectEqual(t, "whether the task collects a result", ledger.IsCollecting(s.tasks["job"]), true)
}

func TestFencedTaskAwaitsTheAnswerToItsStop(t *testing.T) {
	s := newShardBeforeGap(t)
	s.hasManualExits, s.hasManualStops = true, true
	s.submit("job", 100, minute, 200*second, withoutSuspension)
	s.advance(19_900)
	s.register("p1-c0", &pb.Agent{DiskId: 1, BootId: 1, StorageBytes: 1 << 40, MemoryBytes: 1 << 30})
	s.publish("p1-c0", 2000)
	s.silentCells = map[string]bool{"p0-c0": true}
	s.publish("p0-c0", 200)
	s.advance(2 * second)
	s.expectStatus("job", pb.Status_STATUS_PENDING)

	s.silentCells = nil
	s.advance(second)

	s.expectStatus("job", pb.Status_STATUS_PENDING)
	s.advance(10 * second)
	s.expectStatus("job", pb.Status_STATUS_STARTED)
}

func TestResultThatIsCollectedAfterARecallHasItsStartAndItsCell(t *testing.T) {
	s, dispatched := newShardWithDrainedDispatch(t)
	s.execute(&pb.Command{Kind: &pb.Command_FenceCell{FenceCell: "p0-c0"}})
	expectEqual(t, "started_at after the fence", s.tasks["job"].StartedAt, 0)
	s.silentCells = map[string]bool{"p0-c0": true}
	s.advance(102 * second)
	s.silentCells = nil
	s.advance(second)

	s.execute(&pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: "p0-c0", Kind: &pb.Report_Contact{Contact: &pb.ContactReport{
		Ended: []*pb.Instance{{TaskId: dispatched.Id, Epoch: dispatched.Epoch}},
	}}}}})
	exitedAt := s.now - 10*second
	s.execute(newExitCommand(s.tasks["job"], &pb.ExitReport{ExitedAt: exitedAt, WorkDone: dispatched.Spec.Power * 5 * second}))

	s.expectStatus("job", pb.Status_STATUS_SUCCEEDED)
	expectEqual(t, "started_at", s.tasks["job"].StartedAt, exitedAt-5*second)
	expectEqual(t, "cell", s.tasks["job"].Cell, "p0-c0")
}
