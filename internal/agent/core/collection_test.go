package core_test

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/driver"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// exitInGap returns a cell without a session whose job has exited, and is capturing its result.
func exitInGap(t *testing.T) (*harness, *pb.Task, *pb.Object) {
	h := newHarness(t)
	task, object := h.startJob(1, 10*second)
	h.disconnect()
	h.elapse(10 * second)
	return h, task, object
}

func makeCollecting(task *pb.Task) *pb.Task {
	task.Epoch, task.Reservation, task.Phase = 3, nil, pb.Phase_PHASE_EXITED
	task.FencedInstance = &pb.FencedInstance{Cell: self, Epoch: 1, TaskEpoch: 3}
	return task
}

func TestCollectingInstanceCommitsResultOfFencedOne(t *testing.T) {
	for name, reconnect := range map[string]func(*harness) *harness{
		"during the capture": func(h *harness) *harness {
			h.connect()
			h.capture(core.PurposeResult)
			return h
		},
		"during the replication": func(h *harness) *harness {
			h.capture(core.PurposeResult)
			h.connect()
			h.replicate()
			return h
		},
		"after a restart": func(h *harness) *harness {
			h.capture(core.PurposeResult)
			h = newDisconnectedHarness(h.TB, core.Config{Exits: []*pb.ExitReport{h.savedExits[1]}, StoredObjects: []uint64{1}})
			h.connect()
			return h
		},
	} {
		t.Run(name, func(t *testing.T) {
			h, task, object := exitInGap(t)
			h = reconnect(h)
			h.expectNoOperation(core.OperationStop)
			h.expectNoOperation(core.OperationDelete)
			takeReport(h, (*pb.Report).GetJobEnd)

			h.put(makeCollecting(task), object)
			h.cell.ApplyRefusal(h.now, h.lastNumber, pb.Refusal_REFUSAL_STALE_EPOCH)
			copied := h.complete(core.OperationCapture, core.Result{Content: newContent(3, 2)})
			h.replicate("a", "b")

			exit := takeReport(h, (*pb.Report).GetExit)
			if copied.Original.GetEpoch() != 1 || copied.Content.Epoch != 3 || exit.Instance.Epoch != 3 || exit.ExitedAt != 10*second || len(exit.Result.NewOutputs) != 1 {
				t.Errorf("capture = %+v, exit = %v, expected the output and the exit time of epoch 1 under epoch 3", copied, exit)
			}
			h.expectNoOperation(core.OperationStart)
		})
	}
}

func TestDeclinedResultIsDeleted(t *testing.T) {
	h, _, _ := exitInGap(t)
	h.connect()
	h.capture(core.PurposeResult)
	h.cell.ApplyRefusal(h.now, h.lastNumber, pb.Refusal_REFUSAL_EXHAUSTED)
	h.cell.Advance(h.now)
	h.expectNoOperation(core.OperationStop)
	h.connect()

	h.cell.ApplyRefusal(h.now, h.lastNumber, pb.Refusal_REFUSAL_STALE_EPOCH)
	h.cell.Advance(h.now)

	h.complete(core.OperationStop, core.Result{})
	h.complete(core.OperationDelete, core.Result{})
	if len(h.savedExits) > 0 {
		t.Errorf("saved exits = %v, expected none", h.savedExits)
	}
}

func TestCollectingInstanceWithoutResultRunsNoJob(t *testing.T) {
	h := newHarness(t)
	task, _ := h.startJob(1, hour)

	h.put(makeCollecting(task))
	h.complete(core.OperationStop, core.Result{})

	if report := takeReport(h, (*pb.Report).GetMissingResult); report.Epoch != 3 {
		t.Errorf("report = %v, expected epoch 3", report)
	}
	h.expectNoOperation(core.OperationStart)
}

func TestCollectingInstanceCommitsFailureOfFencedOne(t *testing.T) {
	h := newHarness(t)
	task, object := h.startJob(1, hour)
	h.disconnect()
	h.cell.NotifyExit(h.now, 1, 1, driver.Exit{Code: 3})
	h.cell.Advance(h.now)
	h.capture(core.PurposeResult)
	h = newDisconnectedHarness(h.TB, core.Config{Exits: []*pb.ExitReport{h.savedExits[1]}, StoredObjects: []uint64{1}})

	h.connect()
	h.expectNoOperation(core.OperationDelete)
	takeReport(h, (*pb.Report).GetJobEnd)
	h.put(makeCollecting(task), object)
	h.complete(core.OperationCapture, core.Result{Content: newContent(3, 2)})
	h.replicate("a", "b")

	if exit := takeReport(h, (*pb.Report).GetExit); exit.Instance.Epoch != 3 || exit.ExitCode != 3 {
		t.Errorf("exit = %v, expected exit_code=3 under epoch 3", exit)
	}
}
