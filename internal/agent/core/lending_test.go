package core_test

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// startOwnerAndBorrower returns a cell of 1,000 W on which task 1 reserves 900 W and needs 400 W, and task 2 borrows 500 W.
func startOwnerAndBorrower(t *testing.T) *harness {
	h := newHarness(t)
	for index, power := range []int64{900 * watt, 500 * watt} {
		task := newTask(uint64(index+1), power, hour)
		if task.Spec.StateBytes = 1; index == 1 {
			task.Lease, task.Reservation = &pb.Lease{Segments: task.Reservation, IsBorrowed: true}, nil
		}
		h.put(task, newObject(task.Id, nil))
		h.complete(core.OperationStart, core.Result{})
		if index == 0 {
			h.setNeededPower(400 * watt)
			h.expectPower(900 * watt) // No cap is lowered before a lease needs the power.
		}
	}
	return h
}

func (h *harness) setNeededPower(power int64) {
	h.cell.SetNeededPower(1, power)
	h.cell.Advance(h.now)
}

func (h *harness) expectCaps(ownerWatts, borrowerWatts float64) {
	h.Helper()
	if actual, expected := [...]int{int(900*h.shares[1] + 0.5), int(500*h.shares[2] + 0.5)}, [...]int{int(ownerWatts), int(borrowerWatts)}; actual != expected {
		h.Errorf("caps of the owner and the borrower = %v W, expected %v", actual, expected)
	}
}

func TestOwnerTakesItsPowerBackFromALeaseOutOfContact(t *testing.T) {
	h := startOwnerAndBorrower(t)
	h.expectCaps(400, 500)
	if report := takeReport(h, (*pb.Report).GetDraw); report.NeededPower != 400*watt {
		t.Errorf("report = %v, expected a need of 400 W", report)
	}
	h.disconnect()
	h.setNeededPower(900 * watt)
	h.expectCaps(900, 0)
	h.setNeededPower(0)
	h.expectCaps(300, 500)
}

func TestCapsFitACutInWhichTheOwnerJumps(t *testing.T) {
	h := startOwnerAndBorrower(t)
	reading := defaultReading
	reading.Power = 650 * watt
	h.setReading(reading)
	h.expectCaps(400, 0)
	h.setNeededPower(900 * watt)
	h.expectCaps(0, 500)
	h.setReading(defaultReading)
	h.expectCaps(900, 0)
}

func TestJobWithADeviceNeverLendsThePowerOfThatDevice(t *testing.T) {
	h := newHarness(t, &pb.Cell{Name: self, Agent: &pb.Agent{Devices: &pb.Devices{Kind: "gpu", Count: 1, Power: 600 * watt}}})
	task := newTask(1, 900*watt, hour)
	task.Spec.StateBytes, task.Spec.Resources = 1, &pb.DeviceRequest{Kind: "gpu", Thousandths: 500}
	h.put(task, newObject(task.Id, nil))
	h.complete(core.OperationStart, core.Result{})
	h.setNeededPower(0)
	if report := takeReport(h, (*pb.Report).GetDraw); report.NeededPower != 700*watt {
		t.Errorf("report = %v, expected a need of 700 W: the device, and a third of the rest", report)
	}
}
