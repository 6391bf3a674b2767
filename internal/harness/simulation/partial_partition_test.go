package simulation

import (
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/ledger"
)

func TestCellsReachACutOffLeaderThroughAnotherServer(t *testing.T) {
	runFleetScript(t, func(f scriptedFleet) {
		leader := f.findLeader(0).server.name
		for _, cell := range f.fleet.cells {
			f.network.Block(cell.name, leader)
			f.network.Block(leader, cell.name)
		}
		f.runFor(30 * time.Second)

		if record := f.getVictimRecord(); !ledger.IsSchedulable(record) {
			t.Errorf("seed %d: liveness = %s, although the cell reaches a majority of the servers", f.seed, record.Liveness)
		}
	})
}
