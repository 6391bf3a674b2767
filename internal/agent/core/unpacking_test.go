package core_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestInstanceUnpacksOnlyAfterThePlannerHasAnswered(t *testing.T) {
	for _, isSupported := range []bool{true, false} {
		task, object := newTask(1, 100*watt, hour), newObject(1, nil)
		task.Spec.StateBytes = 1
		h := newHarness(t, task, object)
		h.cell.RequestUnpackedBytes(task.Id, task.Epoch, 500)
		h.cell.Advance(h.now)
		takeReport(h, (*pb.Report).GetUnpacking)
		h.disconnect()
		h.connect(task, object)
		if report := takeReport(h, (*pb.Report).GetUnpacking); report.UnpackedBytes != 500 || h.cell.MayUnpack(task.Id, task.Epoch) {
			t.Fatalf("report = %v, expected a new session to repeat the request, and the instance to wait", report)
		}

		if isSupported {
			task = proto.CloneOf(task)
			task.Spec.UnpackedBytes = 500
			h.put(task)
		} else {
			h.cell.ApplyRefusal(h.now, h.lastNumber, pb.Refusal_REFUSAL_UNKNOWN_COMMAND)
		}

		if !h.cell.MayUnpack(task.Id, task.Epoch) || h.cell.SumReservedBytes() != task.Spec.UnpackedBytes {
			t.Errorf("with isSupported=%t, the instance waits, or the cell counts %d reserved bytes", isSupported, h.cell.SumReservedBytes())
		}
	}
}

// newSharedStorageTarget returns a cell that stages the inputs of the returned task, which moves there with SharesStorage.
func newSharedStorageTarget(t *testing.T) (*harness, *pb.Task) {
	task := newTask(1, 100*watt, hour)
	task.Spec.StateBytes, task.Spec.Exec, task.Cell, task.Move = 20e6, &umbrav1.ExecJob{}, "a", &pb.Move{Attempt: 7, Target: self, SharesStorage: true}
	addInput(task)
	return newHarness(t, task, newObject(task.Id, nil)), task
}

func (h *harness) expectAdmission(taskID uint64, expected core.UnpackingAdmission) {
	h.Helper()
	if actual := h.cell.AdmitArrivalUnpacking(taskID); actual != expected {
		h.Fatalf("AdmitArrivalUnpacking = %d, expected %d", actual, expected)
	}
}

func TestTargetWithSharedStorageReceivesNoVersionWhileItUnpacks(t *testing.T) {
	h, task := newSharedStorageTarget(t)
	h.cell.BeginPush(task.Id, "a")
	h.expectAdmission(task.Id, core.UnpackingDelayed)
	h.cell.EndPush(task.Id)
	h.expectAdmission(task.Id, core.UnpackingAdmitted)

	object := newObject(task.Id, newContent(1, 1))
	object.Replicas[0].Verified, object.Replicas[0].Fetching = false, true
	h.put(object)
	h.complete(core.OperationCheck, core.Result{Status: core.StatusLost})
	h.expectNoOperation(core.OperationFetch)
	if h.cell.BeginPush(task.Id, "a") != 0 {
		t.Error("the cell admitted a push while it unpacks")
	}

	h.complete(core.OperationPrepare, core.Result{})
	h.complete(core.OperationFetch, core.Result{})
	if h.cell.BeginPush(task.Id, "a") == 0 {
		t.Error("the cell refused a push after it has unpacked")
	}
}

func TestHandoffFromFailingSourcePrecedesUnpackingInSharedStorage(t *testing.T) {
	h, task := newSharedStorageTarget(t)
	h.expectAdmission(task.Id, core.UnpackingAdmitted)

	task.Move.SkipsStaging = true
	h.put(task)

	if operation := h.complete(core.OperationPrepare, core.Result{Status: core.StatusFailed}); !slices.Contains(h.cancelled, operation) {
		t.Error("the unpacking was not cancelled")
	}
	if h.cell.BeginPush(task.Id, "a") == 0 {
		t.Fatal("the cell refused the pre-copy")
	}
	h.cell.RecordReceived(task.Id, newContent(1, 1))
	h.cell.Advance(h.now)
	h.expectAdmission(task.Id, core.UnpackingRefused)
}
