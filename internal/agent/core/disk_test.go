package core_test

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// completeProbe waits for the next probe, and ends it after duration.
func (h *harness) completeProbe(duration int64, status core.Status) {
	h.Helper()
	for end := h.now + 5*second; len(h.probes) == 0; h.elapse(10) {
		if h.now >= end {
			h.Fatal("no probe has started within 5 s")
		}
	}
	h.elapse(duration)
	probe := h.probes[0]
	h.probes = nil
	h.cell.CompleteOperation(h.now, probe, core.Result{Status: status, Message: "EIO"})
	h.cell.Advance(h.now)
}

func (h *harness) expectDiskReport(isFaulty bool) {
	h.Helper()
	if reports := takeReports(h, (*pb.Report).GetDisk); len(reports) == 0 || (reports[0].Fault != "") != isFaulty {
		h.Fatalf("disk reports = %v, expected one with a fault: %t", reports, isFaulty)
	}
}

func (h *harness) expectNoDiskReport() {
	h.Helper()
	if reports := takeReports(h, (*pb.Report).GetDisk); len(reports) > 0 {
		h.Fatalf("disk reports = %v, expected none", reports)
	}
}

// newBusyHarness returns a cell whose start of a job never ends.
func newBusyHarness(t *testing.T) *harness {
	task := newTask(1, watt, hour)
	task.Spec.StateBytes = 1
	return newHarness(t, task, newObject(1, nil))
}

func TestDiskWithQuickOperationsIsNotProbed(t *testing.T) {
	h := newHarness(t)
	h.startJob(1, hour)
	if h.elapse(30 * second); len(h.probes) > 0 {
		t.Errorf("probes = %v, expected none", h.probes)
	}
}

func TestStalledProbeIsFaultUnlessEarlierWritesExplainIt(t *testing.T) {
	h := newBusyHarness(t)
	h.elapse(second)
	h.cell.ExtendProbe(10 * second)
	h.elapse(12 * second)
	h.expectNoDiskReport()
	h.elapse(second)
	h.expectDiskReport(true)
}

func TestOneFailedProbeIsNoFault(t *testing.T) {
	h := newBusyHarness(t)
	for _, status := range []core.Status{core.StatusFailed, core.StatusOK, core.StatusFailed} {
		h.completeProbe(0, status)
	}
	h.expectNoDiskReport()
	h.completeProbe(0, core.StatusFailed)
	h.expectDiskReport(true)
}

func TestRestartedAgentEndsQuarantineOnlyAfterQuickProbes(t *testing.T) {
	h := newDisconnectedHarness(t, core.Config{})
	h.connect(&pb.Cell{Quarantine: &pb.Quarantine{Reason: "stalled"}})
	for _, duration := range []int64{0, 0, 0, 2 * second, 0, 0, 0} {
		h.completeProbe(duration, core.StatusOK)
	}
	h.expectNoDiskReport()
	h.completeProbe(0, core.StatusOK)
	h.expectDiskReport(false)
}

func TestRelinquishedCellStopsItsJobs(t *testing.T) {
	h := newHarness(t, newTask(1, watt, hour))
	h.expectPower(watt)
	h.cell.Relinquish()
	h.cell.Advance(h.now)
	h.expectPower(0)
}

func TestDiskStopsReceivingOnlyAfterItsStallTimeout(t *testing.T) {
	h := newBusyHarness(t)
	h.elapse(second)
	for _, step := range []struct {
		duration  int64
		isStalled bool
	}{{9 * second, false}, {second, true}} {
		h.elapse(step.duration)
		if err := h.cell.CheckDiskProgress(h.now); (err != nil) != step.isStalled {
			t.Errorf("error = %v, expected isStalled=%t", err, step.isStalled)
		}
	}
}
