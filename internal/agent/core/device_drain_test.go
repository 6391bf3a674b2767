package core_test

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestPowerOfSuspendedDeviceIsWithheldUntilItHasDrained(t *testing.T) {
	owner, successor, bystander := newTask(1, 800*watt, hour), newTask(2, 800*watt, hour), newTask(3, 200*watt, hour)
	owner.Spec.Resources = &pb.DeviceRequest{Kind: "gpu", Thousandths: ledger.WholeDevice}
	owner.Reservation[0].End, successor.Reservation[0].Start = 10*second, 10*second
	cell := &pb.Cell{Name: self, Agent: &pb.Agent{Devices: &pb.Devices{Kind: "gpu", Count: 1, Power: 700 * watt}}}
	h := newHarness(t, cell, owner, successor, bystander)
	h.expectPower(1_000 * watt)

	h.elapse(10*second + ledger.MaxDeviceDrainTime - 1)
	h.expectPower(200 * watt)
	h.elapse(second)
	h.expectPower(1_000 * watt)
}

func TestSuccessorGetsThePowerThatADrainLeaves(t *testing.T) {
	for minPower, expectedPower := range map[int64]int64{500 * watt: 850 * watt, 900 * watt: 0} {
		owner, successor := newTask(1, 800*watt, hour), newTask(2, 1_000*watt, hour)
		owner.Spec.Resources, successor.Spec.MinPower = &pb.DeviceRequest{Kind: "gpu", Thousandths: ledger.WholeDevice}, minPower
		owner.Reservation[0].End, successor.Reservation[0].Start = 10*second, 10*second
		cell := &pb.Cell{Name: self, Agent: &pb.Agent{Devices: &pb.Devices{Kind: "gpu", Count: 1, Power: 150 * watt}}}
		h := newHarness(t, cell, owner, successor)

		h.elapse(10*second + ledger.MaxDeviceDrainTime - 1)
		h.expectPower(expectedPower)
		h.elapse(second)
		h.expectPower(1_000 * watt)
	}
}

func TestReceptionLeavesTheHeatOfADrain(t *testing.T) {
	owner, successor := newTask(1, 800*watt, hour), newTask(2, 700*watt, hour)
	owner.Spec.Resources, successor.Spec.MinPower = &pb.DeviceRequest{Kind: "gpu", Thousandths: ledger.WholeDevice}, 700*watt
	owner.Reservation[0].End, successor.Reservation[0].Start = 10*second, 10*second
	cell := &pb.Cell{Name: self, Agent: &pb.Agent{Devices: &pb.Devices{Kind: "gpu", Count: 1, Power: 200 * watt}}}
	h := newHarness(t, cell, owner, successor)
	h.cell.SetPortLimit(linkRate)

	h.elapse(10 * second)

	if h.expectPower(0); h.cell.GetFreeHeat() != 100*watt {
		t.Errorf("free heat = %d, expected what the successor and the drain leave", h.cell.GetFreeHeat())
	}
}
