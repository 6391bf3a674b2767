package simulation

import (
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func (f scriptedFleet) isVictimLost() bool {
	return f.getVictimRecord().Liveness == ledgerpb.Liveness_LIVENESS_LOST
}

func TestSlowLossyLinksWithGapsFenceNoJob(t *testing.T) {
	runFleetScript(t, func(f scriptedFleet) {
		requests := f.submitJobs(12, 50*time.Second, time.Hour)
		for range 2 {
			f.runFor(15 * time.Second)
			for _, c := range f.fleet.cells {
				impairLink(&c.links.ground, 1500*time.Millisecond, 16_000, 1)
			}
			f.victim.injectGroundGap(20 * time.Second)
			f.runFor(20 * time.Second)
		}
		f.waitForSuccess(time.Minute, requests)
		for _, r := range requests {
			task := f.shard.findTask(r.key.RequestId)
			f.require(task.Epoch == 1, "%v has epoch %d, expected 1", taskSummary{task}, task.Epoch)
		}
	})
}

func TestDeadCellBehindASlowLinkIsFencedWithinSeconds(t *testing.T) {
	runFleetScript(t, func(f scriptedFleet) {
		impairLink(&f.victim.links.ground, 700*time.Millisecond, 16_000, 0)
		f.runFor(10 * time.Second)
		f.victim.crash()
		f.waitUntil(13*time.Second, "the dead cell is fenced", f.isVictimLost)
	})
}

func TestCellThatOnlyItsNeighborsReachIsFencedAfterMinutes(t *testing.T) {
	runFleetScript(t, func(f scriptedFleet) {
		for _, s := range f.servers {
			f.network.Block(f.victim.name, s.name)
		}
		f.runFor(time.Minute)
		liveness := f.getVictimRecord().Liveness
		f.require(liveness == ledgerpb.Liveness_LIVENESS_UNREACHABLE, "liveness = %v, expected an unreachable cell", liveness)
		f.waitUntil(70*time.Second, "the cell is fenced", f.isVictimLost)
	})
}
