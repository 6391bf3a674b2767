package simulation

import (
	"testing"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestMaintenanceThatBeginsInAGapKeepsTheWorkOfThatGap(t *testing.T) {
	runFleetScript(t, func(f scriptedFleet) {
		var requests []*request
		for range 2*len(f.fleet.cells) - 1 {
			r := f.fleet.addRequest()
			r.spec = &ledgerpb.Spec{
				Power: 400_000, MinPower: 400_000, Duration: 40_000, MaxDuration: 40_000, Deadline: f.getTrueTime().Add(time.Hour).UnixMilli(),
				Priority: umbrav1.Priority_PRIORITY_STANDARD, StateBytes: 1_000, MaxAttempts: 1, ForbidSuspension: true,
			}
			f.fleet.submit(r, f.fleet.getLatestView())
			requests = append(requests, r)
		}
		f.runFor(3 * time.Second)
		f.victim.announceGap(10*time.Second, 70*time.Second)
		f.runFor(25 * time.Second)
		var dispatched []*ledgerpb.Task
		for _, r := range requests {
			if task := f.shard.findTask(r.key.RequestId); task.Cell == f.victim.name {
				dispatched = append(dispatched, task)
			}
		}
		f.require(len(dispatched) > 0, "the victim has no job")

		f.victim.injectMaintenance(10 * time.Second)
		f.waitForSuccess(3*time.Minute, requests)

		for _, old := range dispatched {
			task := f.shard.findTask(old.RequestId)
			f.require(task.Epoch == old.Epoch, "%v has run again, expected the result of epoch %d", taskSummary{task}, old.Epoch)
		}
	})
}
