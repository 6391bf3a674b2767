package core_test

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// startSlowDiskMove takes a move through a pre-copy of 1 MB, whose capture takes 600 ms and whose replication takes replicationTime.
func startSlowDiskMove(t *testing.T, replicationTime int64) *harness {
	h := newHarness(t)
	task, _ := h.startJob(1, hour)
	task.Move = newMove(7)
	h.put(task)
	h.elapse(600)
	h.capture(core.PurposePrecopy)
	h.elapse(replicationTime)
	h.complete(core.OperationReplicate, core.Result{Receipts: []*pb.Receipt{{Cell: "a"}, {Cell: "b"}}, BytesSent: 1e6})
	return h
}

func TestMoveBetweenSlowDisksRepeatsNoRound(t *testing.T) {
	h := startSlowDiskMove(t, 700)
	h.elapse(600)
	h.capture(core.PurposeHandoff)
	h.elapse(700)
	h.expectPower(0)
	h.replicate("a", "b")
	if report := takeReport(h, (*pb.Report).GetCheckpoint); report.MoveAttempt != 7 {
		t.Errorf("report = %v, expected the handoff of attempt 7", report)
	}
}

func TestJobOnSlowDiskResumesWhileItsReceiverStalls(t *testing.T) {
	h := startSlowDiskMove(t, 700)
	h.elapse(600)
	h.capture(core.PurposeHandoff)
	h.elapse(1799)
	h.expectPower(0)
	h.elapse(1)
	h.expectPower(100 * watt)
}

func TestPrecopyIsRepeatedForReceiverFarSlowerThanSourceDisk(t *testing.T) {
	startSlowDiskMove(t, 2*second).capture(core.PurposePrecopy)
}

func TestHandoffIsKeptIfOnlyTheReceiversDisksAreSlow(t *testing.T) {
	h := newHarness(t)
	task, _ := h.startJob(1, hour)
	task.Move = newMove(7)
	h.put(task)
	for purpose := core.PurposePrecopy; purpose == core.PurposePrecopy; {
		purpose = h.findOperation(core.OperationCapture).Purpose
		h.capture(purpose)
		h.elapse(700)
		h.complete(core.OperationReplicate, core.Result{Receipts: []*pb.Receipt{{Cell: "a"}, {Cell: "b"}}, BytesSent: 1e6})
	}
	takeReport(h, (*pb.Report).GetCheckpoint)
}

func TestJobResumesOnceHandoffTakesTwiceAsLongAsLastReplication(t *testing.T) {
	for replicationTime, expectedPause := range map[int64]int64{700: 1_400, 10_000: 5_000} {
		h := newHarness(t)
		task, _ := h.startJob(1, hour)
		task.Move = newMove(7)
		h.put(task)
		for h.findOperation(core.OperationCapture).Purpose == core.PurposePrecopy {
			h.capture(core.PurposePrecopy)
			h.elapse(replicationTime)
			h.complete(core.OperationReplicate, core.Result{Receipts: []*pb.Receipt{{Cell: "a"}, {Cell: "b"}}, BytesSent: 1e6})
		}
		h.capture(core.PurposeHandoff)
		h.elapse(expectedPause - 1)
		h.expectPower(0)
		h.elapse(1)
		h.expectPower(100 * watt)
	}
}
