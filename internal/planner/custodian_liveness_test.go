package planner_test

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner"
)

func TestCellsOfAMassReconnectionAreFencedLater(t *testing.T) {
	d := newDataPlane(t, 8, 8)
	d.advance(second)
	for index := range 8 * 4 {
		d.silent[fmt.Sprintf("p%d-c%d", index/4, index%4)] = true
	}
	for _, expected := range []ledgerpb.Liveness{ledgerpb.Liveness_LIVENESS_UNREACHABLE, ledgerpb.Liveness_LIVENESS_LOST} {
		d.advance(3 * planner.DefaultCellTimeout)
		if actual := d.state.Cell("p0-c0").Record.Liveness; actual != expected {
			t.Fatalf("liveness = %v, expected %v", actual, expected)
		}
	}
}
