package planner_test

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/liveness"
)

func TestCellsOfAMassReconnectionAreFencedLater(t *testing.T) {
	d := newDataPlane(t, 8, 8)
	d.advance(second)
	for index := range 8 * 4 {
		d.silent[fmt.Sprintf("p%d-c%d", index/4, index%4)] = true
	}
	for _, expected := range []ledgerpb.Liveness{ledgerpb.Liveness_LIVENESS_UNREACHABLE, ledgerpb.Liveness_LIVENESS_LOST} {
		d.advance(3 * liveness.DefaultCellTimeout)
		if actual := d.state.Cell("p0-c0").Record.Liveness; actual != expected {
			t.Fatalf("liveness = %v, expected %v", actual, expected)
		}
	}
}

func TestMassReconnectionFencesNoCellWhileOthersStillReturn(t *testing.T) {
	const deadCell = "p7-c7"
	d := newDataPlane(t, 8, 8)
	for cell := range d.state.Cells("") {
		d.silent[cell.Record.Name] = true
	}
	d.advance(4 * second)
	for index := range 8*8 - 1 {
		delete(d.silent, fmt.Sprintf("p%d-c%d", index%8, index/8))
		d.advance(liveness.DefaultCellTimeout)
		if actual := d.state.Cell(deadCell).Record.Liveness; actual != ledgerpb.Liveness_LIVENESS_UNREACHABLE {
			t.Fatalf("liveness after %d cells returned = %v, expected unreachable", index+1, actual)
		}
	}

	// A cell that flaps must not postpone the fence.
	for index := range 8 {
		d.silent["p0-c0"] = index%2 == 0
		d.advance(liveness.DefaultCellTimeout / 2)
	}
	if actual := d.state.Cell(deadCell).Record.Liveness; actual != ledgerpb.Liveness_LIVENESS_LOST {
		t.Errorf("liveness after the reconnection = %v, expected lost", actual)
	}
}

func TestNewDisksOfAWholeFleetRegisterOnceNoCellHasReturned(t *testing.T) {
	d := newDataPlane(t, 8, 8)
	for cell := range d.state.Cells("") {
		d.silent[cell.Name] = true
	}
	d.advance(5 * liveness.DefaultCellTimeout)
	for index := range uint64(8 * 8) {
		cell := fmt.Sprintf("p%d-c%d", index%8, index/8)
		d.register(cell, 1000+index, 1000+index)
		delete(d.silent, cell)
		d.advance(second / 2)
	}
}
