package core_test

import (
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// startJobWithPoints starts a job that takes a point every 100 s, and copies every third to the cell "a".
func (h *harness) startJobWithPoints() (*pb.Task, *pb.Object) {
	task, object := newTask(1, 100*watt, hour), newObject(1, nil)
	task.Spec.StateBytes, task.CheckpointInterval = 20e6, 2*hour
	task.Recovery = &pb.Recovery{LocalInterval: 100 * second, PartnerInterval: 300 * second}
	object.Replicas[1].IsPartner = true
	h.put(task, object)
	h.complete(core.OperationStart, core.Result{})
	return task, object
}

// recordPoint puts the point of the next checkpoint report in the task's record, and returns that report.
func (h *harness) recordPoint(task *pb.Task) *pb.CheckpointReport {
	h.Helper()
	report := takeReport(h, (*pb.Report).GetCheckpoint)
	task.Recovery.Points, task.Recovery.LastVersion = []*pb.Checkpoint{report.Checkpoint}, report.Checkpoint.Content
	h.put(task)
	h.cell.ApplyResult(h.now, h.lastNumber)
	return report
}

func (h *harness) waitForCapture() {
	for h.findOperation(core.OperationCapture) == nil {
		h.elapse(second)
	}
}

func TestPointsStayLocalUntilThePartnerIsDue(t *testing.T) {
	h := newHarness(t)
	task, _ := h.startJobWithPoints()

	for h.waitForCapture(); h.now < 250*second; h.waitForCapture() {
		h.capture(core.PurposePeriodic)
		h.expectNoOperation(core.OperationReplicate)
		if report := h.recordPoint(task); !report.IsRecoveryPoint || len(report.Receipts) != 1 {
			t.Fatalf("report = %v, expected a recovery point with the cell's own receipt", report)
		}
	}
	h.capture(core.PurposePeriodic)

	if operation := h.findOperation(core.OperationReplicate); operation == nil || len(operation.Cells) != 1 || operation.Cells[0] != "a" {
		t.Errorf("replication = %+v, expected one to the partner alone", operation)
	}
}

func TestPointDoesNotAnswerRequest(t *testing.T) {
	h := newHarness(t)
	task, _ := h.startJobWithPoints()
	h.waitForCapture()
	h.complete(core.OperationCapture, core.Result{Status: core.StatusFailed})
	h.cell.RequestCheckpoint(task.Id, task.Epoch)
	h.waitForCapture()
	h.capture(core.PurposePeriodic)

	h.recordPoint(task)

	if h.answeredUpTo != 0 {
		t.Errorf("answered request = %d, expected none before an acknowledgement", h.answeredUpTo)
	}
	h.capture(core.PurposeRequested)
	if operation := h.findOperation(core.OperationReplicate); operation == nil || len(operation.Cells) != 2 {
		t.Errorf("replication = %+v, expected one to both other replicas", operation)
	}
}

// newResumedTask returns a second instance, and its object, whose replicas have all verified the checkpoint.
func newResumedTask() (*pb.Task, *pb.Object) {
	task := newTask(1, 100*watt, hour)
	task.Epoch, task.Spec.StateBytes, task.CheckpointInterval = 2, 20e6, 1000*second
	task.Checkpoint = &pb.Checkpoint{Content: newContent(1, 1)}
	return task, newObject(1, task.Checkpoint.Content)
}

func (h *harness) loseEveryCopy(object *pb.Object) {
	h.complete(core.OperationCheck, core.Result{Status: core.StatusLost})
	for _, replica := range object.Replicas {
		replica.Verified = false
	}
	h.put(object)
}

func TestRunningJobSavesAtOnceWhenEveryCopyIsLost(t *testing.T) {
	task, object := newResumedTask()
	h := newHarness(t, task, object)
	h.complete(core.OperationStart, core.Result{Content: object.Content})

	h.loseEveryCopy(object)
	h.elapse(2 * second)

	h.capture(core.PurposePeriodic)
	if reports := takeReports(h, (*pb.Report).GetRestoreWait); len(reports) > 0 {
		t.Errorf("reports = %v, expected none from a running job", reports)
	}
}

func TestInstanceReportsThatItLacksItsResumePoint(t *testing.T) {
	task, object := newResumedTask()
	h := newHarness(t, task, object)
	h.complete(core.OperationStart, core.Result{Status: core.StatusLost})

	h.loseEveryCopy(object)
	h.elapse(2 * second)

	if reports := takeReports(h, (*pb.Report).GetRestoreWait); len(reports) < 2 || reports[0].Instance.Epoch != 2 {
		t.Errorf("reports = %v, expected repeated ones of epoch 2", reports)
	}
}

func TestSlowCommitsDoNotHoldBackFurtherCopies(t *testing.T) {
	const jobCount, expectedTransferCount = 12, 8
	h := newHarness(t)
	for id := uint64(1); id <= jobCount; id++ {
		task, object := newTask(id, 10*watt, 10*hour), newObject(id, nil)
		task.Spec.StateBytes, task.Spec.DirtyMillionths, task.CheckpointInterval = 20e6, 1e6, 20*hour
		task.Recovery = &pb.Recovery{LocalInterval: 5 * hour, PartnerInterval: 120 * second}
		if id == 1 {
			task.Recovery.LocalInterval = 240 * second
		}
		object.Replicas[1].IsPartner = true
		h.put(task, object)
		h.complete(core.OperationStart, core.Result{})
	}
	h.waitForCapture()

	// The plan has one copy in 10 s, and no capture ends.
	for period := 1; period <= jobCount; period++ {
		captures := slices.DeleteFunc(slices.Clone(h.operations), func(operation *core.Operation) bool { return operation.Kind != core.OperationCapture })
		if expected := min(period, expectedTransferCount); len(captures) != expected {
			t.Fatalf("%d captures in period %d, expected %d", len(captures), period, expected)
		}
		h.elapse(10 * second)
	}
}

func TestCopyWithMostWorkPerByteBeginsAsSoonAsTransferEnds(t *testing.T) {
	h := newHarness(t)
	tasks := map[uint64]*pb.Task{}
	for id, stateBytes := range []int64{20e6, 20e6, 10e6} {
		task, object := newTask(uint64(id+1), 100*watt, hour), newObject(uint64(id+1), nil)
		task.Spec.StateBytes, task.CheckpointInterval = stateBytes, 2*hour
		task.Recovery = &pb.Recovery{LocalInterval: []int64{10 * second, hour, hour}[id], PartnerInterval: 10 * second}
		object.Replicas[1].IsPartner, tasks[task.Id] = true, task
		h.put(task, object)
		h.complete(core.OperationStart, core.Result{})
	}
	h.waitForCapture()
	h.capture(core.PurposePeriodic)
	h.elapse(40 * second)
	h.expectNoOperation(core.OperationCapture)

	h.replicate("a")
	tasks[1].Recovery.LocalInterval, tasks[1].Recovery.PartnerInterval = hour, hour
	h.recordPoint(tasks[1])

	if !slices.ContainsFunc(h.operations, func(operation *core.Operation) bool { return operation.ID == 3 }) ||
		slices.ContainsFunc(h.operations, func(operation *core.Operation) bool { return operation.ID == 2 }) {
		t.Errorf("operations = %+v, expected a capture of task 3 and none of task 2", h.operations)
	}
}
