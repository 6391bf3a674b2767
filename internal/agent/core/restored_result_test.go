package core_test

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/driver"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

var inventoryRequest = &pb.Cell{Reconciliation: pb.Reconciliation_RECONCILIATION_INVENTORY_DUE}

func TestInventoryFollowsTheCaptureOfAFencedResult(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		for _, status := range []core.Status{core.StatusOK, core.StatusFailed} {
			task := newTask(1, 100*watt, hour)
			task.Spec.Exec, task.Spec.OutputPaths = &umbrav1.ExecJob{}, []string{"result"}
			h := newHarness(t, task, newObject(1, nil))
			h.complete(core.OperationStart, core.Result{})
			h.cell.NotifyExit(h.now, 1, 1, driver.Exit{})
			h.cell.Advance(h.now)
			if isRestarted {
				h = newDisconnectedHarness(t, core.Config{ExitedPrograms: []*core.ExitedProgram{h.findOperation(core.OperationCapture).ExitedProgram}})
			}
			h.cell.SetSensorLost(false)

			h.connect(inventoryRequest)
			h.expectNoOperation(core.OperationStop)
			h.expectNoOperation(core.OperationList)
			capture := h.complete(core.OperationCapture, core.Result{Status: status, Content: newContent(1, 2)})

			if len(h.cancelled) > 0 || capture.Exit == nil || !slices.Equal(capture.Task.Spec.OutputPaths, task.Spec.OutputPaths) {
				t.Errorf("capture = %+v and cancelled = %v, expected a complete capture of the exit and its outputs", capture, h.cancelled)
			}
			h.expectNoOperation(core.OperationList)
			h.cell.ApplyRefusal(h.now, h.lastNumber, pb.Refusal_REFUSAL_STALE_EPOCH)
			h.cell.Advance(h.now)
			h.complete(core.OperationStop, core.Result{})
			h.complete(core.OperationList, core.Result{})
		}
	}
}

func TestInventoryFollowsTheCaptureOfAFencedFailure(t *testing.T) {
	task := newTask(1, 100*watt, hour)
	task.Spec.Exec, task.FailedAttempts = &umbrav1.ExecJob{}, 1
	h := newHarness(t, task, newObject(1, nil))
	h.complete(core.OperationStart, core.Result{})
	h.cell.NotifyExit(h.now, 1, 1, driver.Exit{Code: 3})
	h.cell.Advance(h.now)
	h = newDisconnectedHarness(t, core.Config{ExitedPrograms: []*core.ExitedProgram{h.findOperation(core.OperationCapture).ExitedProgram}})
	h.cell.SetSensorLost(false)

	h.connect(inventoryRequest)

	h.expectNoOperation(core.OperationList)
	if capture := h.complete(core.OperationCapture, core.Result{Content: newContent(1, 2)}); !capture.HasFailed || capture.Exit.GetExitCode() != 3 || capture.Exit.GetAttemptNumber() != 2 {
		t.Errorf("capture = %+v, expected that of a failure with exit_code=3 and attempt_number=2", capture)
	}
	h.complete(core.OperationStop, core.Result{})
	h.complete(core.OperationList, core.Result{})
}

func TestInventoryFollowsTheFetchOfARequestedResult(t *testing.T) {
	for status, fetchCount := range map[core.Status]int{core.StatusOK: 1, core.StatusLost: 5} {
		object := newObject(1, nil)
		object.Replicas[0].FetchingResult, object.Replicas[1].FetchingResult = newContent(1, 2), newContent(1, 2)
		h := newDisconnectedHarness(t, core.Config{})
		h.cell.SetSensorLost(false)
		h.connect(inventoryRequest, object)

		for range fetchCount {
			h.expectNoOperation(core.OperationList)
			if fetch := h.complete(core.OperationFetch, core.Result{Status: status}); !fetch.KeepsVersions || !slices.Equal(fetch.Cells, []string{"b"}) {
				t.Errorf("fetch = %+v, expected one from b that deletes nothing", fetch)
			}
			h.elapse(second)
		}
		h.complete(core.OperationList, core.Result{})
	}
}

func TestInventoryAwaitsOneTimeoutForEachHolderAndThreeInAll(t *testing.T) {
	for holderCount, expectedFetchCount := range map[uint64]int{1: 1, 2: 2, 6: 3} {
		var objects []proto.Message
		for id := range uint64(12) {
			object := newObject(1+id, nil)
			object.Replicas[0].FetchingResult, object.Replicas[1].FetchingResult = newContent(1, 2), newContent(1, 2)
			object.Replicas[2].Cell = fmt.Sprint("holder", id%holderCount)
			objects = append(objects, object)
		}
		h := newDisconnectedHarness(t, core.Config{})
		h.cell.SetSensorLost(false)
		h.connect(append(objects, inventoryRequest)...)

		for range expectedFetchCount {
			h.expectNoOperation(core.OperationList)
			h.elapse(20 * second)
			h.complete(core.OperationFetch, core.Result{Status: core.StatusLost})
		}

		h.complete(core.OperationList, core.Result{})
	}
}
