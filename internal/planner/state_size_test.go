package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

func newStateSizeCommand(task *pb.Task, epoch uint64, byteCount int64) *pb.Command {
	report := &pb.StateSizeReport{Instance: &pb.Instance{TaskId: task.Id, Epoch: epoch}, ByteCount: byteCount}
	return &pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: task.Cell, Kind: &pb.Report_StateSize{StateSize: report}}}}
}

func (s *testShard) reportStateSize(requestID string, byteCount int64) {
	s.execute(newStateSizeCommand(s.tasks[requestID], s.tasks[requestID].Epoch, byteCount))
}

func TestStateSizeIsDeclaredUntilItsInstanceReportsOne(t *testing.T) {
	s := newTestShard(t, 3, 1)
	task := s.submit("a", 500, minute, hour, asProgram, withSlowState)
	s.tryCommand(newStateSizeCommand(task, task.Epoch+1, 1000))
	expectEqual(t, "size after a report of another epoch", ledger.EstimateStateBytes(s.tasks["a"]), task.Spec.StateBytes)
	for reportedBytes, expectedBytes := range map[int64]int64{1000: 1000, -5: 1, 1 << 60: task.Spec.StateBytes} {
		s.reportStateSize("a", reportedBytes)
		expectEqual(t, "size", ledger.EstimateStateBytes(s.tasks["a"]), expectedBytes)
	}
	expectEqual(t, "decision version", s.tasks["a"].Decision.Version, task.Decision.Version)
}

func TestMoveFromDegradedCellSignalsOnlyIfItsMeasuredStateLeavesTime(t *testing.T) {
	for measuredBytes, isSignalExpected := range map[int64]bool{1 << 20: true, 400_000_000: false} {
		s := newTestShard(t, 3, 1)
		s.submit("a", 1500, 16*second, 41*second, asProgram, withGracePeriod(2*second), withSlowState, onCell("p0-c0"))
		s.reportStateSize("a", measuredBytes)
		s.advance(11 * second)
		publication := s.newPublication("p0-c0", 2000)
		publication.Telemetry.Degraded = true
		s.execute(newPublishCommand(publication))
		s.advance(commit.ScanInterval)

		move := s.tasks["a"].Move
		expectEqual(t, "has a move", move != nil, true)
		expectEqual(t, "has its whole grace period", move.GraceDeadline-move.StartedAt >= 2*second, isSignalExpected)
	}
}

func TestMaintenanceMovesAJobWithoutSlackOnlyBesideALargeMeasuredState(t *testing.T) {
	for measuredBytes, isMoveExpected := range map[int64]bool{1 << 20: false, 400_000_000: true} {
		s := newTestShard(t, 3, 2)
		s.submit("job", 500, 16*second, 70*second, asProgram, withGracePeriod(2*second), withSlowState, onCell("p0-c0"))
		s.submit("neighbor", 500, 12*second, hour, asProgram, withSlowState, onCell("p0-c0"))
		s.reportStateSize("neighbor", measuredBytes)
		s.advance(11 * second)
		s.scheduleMaintenance("p0-c0", 105*second, minute)
		s.advance(second)

		expectEqual(t, "has a move", s.tasks["job"].Move != nil, isMoveExpected)
	}
}

func TestMoveReservesItsPlatformsLinkUntilItEnds(t *testing.T) {
	s := newTestShard(t, 3, 2)
	s.submit("moving", 500, hour, 3*hour, withSlowState, onCell("p0-c0"))
	s.submit("neighbor", 500, hour, 3*hour, withSlowState, onCell("p0-c1"))
	s.submit("remote", 500, hour, 3*hour, withSlowState, onCell("p2-c1"))
	byteCount := s.tasks["moving"].Spec.StateBytes
	wireTime := s.planner.replicas.EstimateTransferTime("p0-c0", byteCount)
	expectDelay := func(requestID string, delay int64) {
		t.Helper()
		expectEqual(t, "transfer of "+requestID, s.planner.replicas.PlanTransfer(s.now, s.tasks[requestID], byteCount, s.now),
			timeline.Transfer{Start: s.now + delay, End: s.now + delay + wireTime})
	}

	s.drain("p0-c0")
	s.advance(commit.ScanInterval)
	expectDelay("neighbor", wireTime)
	expectDelay("moving", 0)
	expectDelay("remote", 0)

	s.cancel("moving")
	expectDelay("neighbor", 0)
}
