package core_test

import (
	"errors"
	"slices"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func newMove(attempt uint64) *pb.Move {
	return &pb.Move{Attempt: attempt, Target: "a", Chain: []string{"a", "b"}}
}

// pauseForMove takes a move of a new job up to the replication of its handoff.
func (h *harness) pauseForMove() (*pb.Task, *pb.Object) {
	h.Helper()
	task, object := h.startJob(1, hour)
	task.Move = newMove(7)
	h.put(task)
	h.capture(core.PurposePrecopy)
	h.elapse(200)
	h.expectPower(100 * watt)
	h.replicate("a", "b")
	h.expectPower(0)
	h.capture(core.PurposeHandoff)
	return task, object
}

func TestSourceStaysPausedAfterHandoffUntilRecordChanges(t *testing.T) {
	h := newHarness(t)
	task, object := h.pauseForMove()
	h.replicate("a", "b")
	first := takeReport(h, (*pb.Report).GetCheckpoint)
	if first.MoveAttempt != 7 || first.Checkpoint.OutputCount != 2 || first.Checkpoint.WorkDone != 100*watt*200 {
		t.Fatalf("handoff = %v, expected attempt 7 with both outputs and 200 ms of work", first)
	}
	h.disconnect()
	h.elapse(600 * second)
	h.connect(task, object)
	h.expectPower(0)
	if repeated := takeReport(h, (*pb.Report).GetCheckpoint); repeated.Checkpoint.Content != first.Checkpoint.Content {
		t.Fatalf("report after the reconnection = %v, expected the same version", repeated)
	}
	h.apply(&agentpb.ScheduleUpdate{RemovedTaskIds: []uint64{1}})
	h.complete(core.OperationStop, core.Result{})
	h.expectNoOperation(core.OperationDelete)
}

func TestAbortResumesSourceAndKeepsStagedOutputs(t *testing.T) {
	h := newHarness(t)
	task, _ := h.pauseForMove()
	h.replicate("b")
	if failure := takeReport(h, (*pb.Report).GetMoveFailure); failure.FailedCell != "a" || failure.MoveAttempt != 7 || len(h.reports) != 0 {
		t.Fatalf("reports = %v and %v, expected only a failure of cell a", failure, h.reports)
	}
	h.expectPower(0)
	task.Move = nil
	h.put(task)
	h.expectPower(100 * watt)
	if report := h.checkpoint(); report.MoveAttempt != 0 || len(report.Checkpoint.NewOutputs) != 3 {
		t.Errorf("next checkpoint = %v, expected it to cover three outputs", report)
	}
}

func TestSourceThatIsCutOffBeforeReportingResumes(t *testing.T) {
	h := newHarness(t)
	task, object := h.pauseForMove()
	h.disconnect()
	h.replicate("a", "b")
	h.elapse(5 * second)
	h.expectPower(100 * watt)
	h.connect(task, object)
	if h.capture(core.PurposePrecopy); len(takeReports(h, (*pb.Report).GetCheckpoint)) != 0 {
		t.Error("the abandoned handoff was reported although the job has run since")
	}
}

func TestMoveWaitsForFetchingChainMember(t *testing.T) {
	h := newHarness(t)
	task, object := h.startJob(1, hour)
	task.Move, object.Replicas[1].Fetching = newMove(7), true
	h.put(task, object)
	h.expectNoOperation(core.OperationCapture)
	object.Replicas[1].Fetching = false
	h.put(object)
	h.capture(core.PurposePrecopy)
}

func TestJobThatRewritesAllStateIsPausedWithoutPrecopy(t *testing.T) {
	h := newHarness(t)
	task, _ := h.startJob(1, hour)
	task.Spec.DirtyMillionths, task.CheckpointInterval, task.Move = 1e6, 100, newMove(7)
	h.put(task)
	h.capture(core.PurposeHandoff)
	h.elapse(10 * second)
	h.expectPower(0)
}

func TestPrecopyRoundsContinueWhileTheyAreLongAndShrink(t *testing.T) {
	type round struct{ duration, sentBytes int64 }
	for name, rounds := range map[string][]round{
		"short":         {{800 * second, 40e9}, {20 * second, 1e9}, {300, 1e7}},
		"not shrinking": {{800 * second, 40e9}, {20 * second, 1e9}, {20 * second, 0.9e9}},
		"bounded":       {{800 * second, 40e9}, {400 * second, 20e9}, {200 * second, 10e9}, {100 * second, 5e9}, {50 * second, 2e9}},
		"slow receiver": {{800 * second, 1e8}, {5 * second, 1e6}, {100, 1e4}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			task, _ := h.startJob(1, 10*hour)
			task.Spec.StateBytes, task.CheckpointInterval, task.Move = 40e9, hour, newMove(7)
			h.put(task)
			for _, next := range rounds {
				h.capture(core.PurposePrecopy)
				h.elapse(next.duration)
				h.complete(core.OperationReplicate, core.Result{Receipts: []*pb.Receipt{{Cell: "a"}, {Cell: "b"}}, BytesSent: next.sentBytes})
			}
			h.capture(core.PurposeHandoff)
		})
	}
}

func TestJobResumesWhileItsHandoffStallsAndNeverReportsThatVersion(t *testing.T) {
	h := newHarness(t)
	h.pauseForMove()
	h.elapse(499)
	h.expectPower(0)
	h.elapse(1)
	h.expectPower(100 * watt)
	h.elapse(second)
	h.replicate("a", "b")
	if reports := takeReports(h, (*pb.Report).GetCheckpoint); len(reports) != 0 {
		t.Fatalf("reports = %v, expected none of a version after which the job has run", reports)
	}
	h.capture(core.PurposePrecopy)
	h.replicate("a", "b")
	h.capture(core.PurposeHandoff)
	h.replicate("a", "b")
	if report := takeReport(h, (*pb.Report).GetCheckpoint); report.Checkpoint.WorkDone != 100*watt*1200 || report.Checkpoint.OutputCount != 4 {
		t.Errorf("handoff = %v, expected 1,200 ms of work and all four outputs", report)
	}
	h.elapse(10 * second)
	h.expectPower(0)
}

func TestHandoffThatAlwaysStallsIsFinallyAwaited(t *testing.T) {
	h := newHarness(t)
	h.pauseForMove()
	for range 2 {
		h.elapse(second)
		h.expectPower(100 * watt)
		h.complete(core.OperationReplicate, core.Result{Receipts: []*pb.Receipt{{Cell: "a"}, {Cell: "b"}}, BytesSent: 1e6})
		for h.findOperation(core.OperationCapture).Purpose == core.PurposePrecopy {
			h.capture(core.PurposePrecopy)
			h.replicate("a", "b")
		}
		h.capture(core.PurposeHandoff)
	}
	h.elapse(10 * second)
	h.expectPower(0)
}

func TestTargetPreparesAndStartsOnlyAfterTransfer(t *testing.T) {
	task := newTask(1, 100*watt, hour)
	task.Spec.StateBytes, task.Cell, task.Move = 20e6, "a", &pb.Move{Attempt: 7, Target: self}
	h := newHarness(t, task, newObject(1, nil))
	h.cell.BeginPush(1, "a")
	h.cell.RecordReceived(1, newContent(1, 1))
	h.cell.EndPush(1)
	h.cell.Advance(h.now)
	h.complete(core.OperationPrepare, core.Result{})
	h.expectNoOperation(core.OperationStart)

	task.Cell, task.Epoch, task.Move, task.Checkpoint = self, 2, nil, &pb.Checkpoint{Content: newContent(1, 2)}
	h.put(task, newObject(1, newContent(1, 2)))
	h.expectNoOperation(core.OperationStop)
	h.complete(core.OperationStart, core.Result{})
	h.expectPower(100 * watt)
}

func TestJobThatEndsAsItsMoveIsAdmittedExits(t *testing.T) {
	h := newHarness(t)
	task, object := h.startJob(1, second)
	task.Move, object.Replicas[1].Fetching = newMove(7), true
	h.put(task, object)
	h.now = second
	object.Replicas[1].Fetching = false
	h.put(object)
	h.capture(core.PurposeResult)
}

func TestPausedJobAtItsMaxDurationExitsWhenItsMoveIsReplaced(t *testing.T) {
	h := newHarness(t)
	task, _ := h.pauseForMove()
	task.Spec.Exec, task.Spec.Duration, task.Spec.MaxDuration = &umbrav1.ExecJob{}, 1, 1
	task.Reservation, task.Move = nil, newMove(8)
	h.put(task)
	h.replicate("a", "b")
	h.capture(core.PurposeResult)
}

func TestLargePrecopyIsCapturedInPartsWithSequencesOfTheirOwn(t *testing.T) {
	h := newHarness(t)
	task, _ := h.startJob(1, hour)
	task.Spec.StateBytes, task.CheckpointInterval, task.Move = 20e9, hour, newMove(7)
	h.put(task)
	if capture := h.findOperation(core.OperationCapture); capture.PartCount != 16 || capture.Content.Sequence != 16 || !slices.Equal(capture.Cells, task.Move.Chain) {
		t.Errorf("capture = %+v, expected 16 parts up to sequence 16 along %v", capture, task.Move.Chain)
	}
}

func TestSmallStateThatTheChainHoldsMovesWithoutPrecopy(t *testing.T) {
	for rate, expected := range map[int64]core.Purpose{linkRate: core.PurposePrecopy, 25 * linkRate: core.PurposeHandoff} {
		h := newHarness(t)
		h.setReading(core.Reading{Power: 2_000 * watt, Heat: 2_000 * watt, LinkRate: rate})
		task, _ := h.startJob(1, hour)
		task.Checkpoint, task.Move = h.checkpoint().Checkpoint, newMove(7)
		h.put(task, newObject(1, task.Checkpoint.Content))
		h.capture(expected)
	}
}

func TestPrecopyRoundsEndOnceTheirPauseIsMostOfTheirTime(t *testing.T) {
	h := newHarness(t)
	task, _ := h.startJob(1, 10*hour)
	task.Spec.StateBytes, task.CheckpointInterval, task.Move = 4e9, hour, newMove(7)
	h.put(task)
	for _, round := range []struct{ transferTime, sentBytes int64 }{{80 * second, 4e9}, {second, 4e7}} {
		const pausedTime = 2 * second
		operation := h.findOperation(core.OperationCapture)
		h.elapse(pausedTime)
		h.complete(core.OperationCapture, core.Result{Content: newContent(operation.Content.Epoch, operation.Content.Sequence), PausedTime: pausedTime})
		h.elapse(round.transferTime)
		h.complete(core.OperationReplicate, core.Result{Receipts: []*pb.Receipt{{Cell: "a"}, {Cell: "b"}}, BytesSent: round.sentBytes})
	}
	h.capture(core.PurposeHandoff)
}

func TestPrecopyThatAGapInterruptsBlocksNoLocalPoint(t *testing.T) {
	h, task, _ := startGrantedJob(t)
	h.connect(task, newObject(1, nil))
	task.Move = newMove(7)
	h.put(task)
	h.capture(core.PurposePrecopy)
	h.disconnect()

	h.cell.RequestLocalPoint(1, 1)
	h.cell.Advance(h.now)

	violation := errors.New("no recovery point was captured in a gap of 60 s")
	for range 60 {
		if capture := h.findOperation(core.OperationCapture); capture != nil && capture.Purpose == core.PurposePeriodic {
			violation = nil
			break
		} else if capture != nil {
			h.capture(core.PurposePrecopy)
		}
		if h.findOperation(core.OperationReplicate) != nil {
			h.replicate() // The gap is one of the crosslink too.
		}
		h.elapse(second)
	}
	require.NoError(t, violation)
}
