package simulation

import (
	"strings"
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

// The planted bug is an agent that loses its records in a gap, although no fault has touched its disk.
func TestCheckerFindsSavedWorkThatNoReportNames(t *testing.T) {
	for name, test := range map[string]struct {
		duration          time.Duration
		isWiped           bool
		expectedViolation string
	}{
		"result":                            {20 * time.Second, false, "has returned with the result"},
		"point":                             {10 * time.Minute, false, "has returned with the point"},
		"result that a fault has destroyed": {20 * time.Second, true, ""},
	} {
		t.Run(name, func(t *testing.T) {
			runFleetScript(t, func(f scriptedFleet) {
				f.victim.announceGap(10*time.Second, 70*time.Second)
				r := f.fleet.addRequest()
				r.spec = &ledgerpb.Spec{
					Power: 10_000, MinPower: 10_000, Duration: test.duration.Milliseconds(), MaxDuration: test.duration.Milliseconds(), CheckpointInterval: 60_000,
					Deadline: f.getTrueTime().Add(time.Hour).UnixMilli(), Priority: umbrav1.Priority_PRIORITY_STANDARD, StateBytes: 1_000, MaxAttempts: 1, Cells: []string{f.victim.name},
				}
				f.fleet.submit(r, f.fleet.getLatestView())
				f.runFor(65 * time.Second)
				f.victim.crash()
				if f.victim.disk.schedule = nil; test.isWiped {
					f.victim.replaceDisk()
				}
				clear(f.victim.disk.exits)
				f.victim.start()

				f.RunUntil(f.Now()+30*time.Second, nil)

				if err := f.Err(); (err != nil) != (test.expectedViolation != "") || err != nil && !strings.Contains(err.Error(), test.expectedViolation) {
					t.Errorf("violation = %v, expected %q", err, test.expectedViolation)
				}
			})
		})
	}
}

func TestEvictedJobKeepsTheResultThatASlowLinkReportsLate(t *testing.T) {
	t.Parallel()
	if violation := Run(WorkloadPipelines, 44, nil).Err; violation != nil {
		t.Fatal(violation)
	}
}

func TestPlatformThatIsLostAfterAGapKeepsItsPoints(t *testing.T) {
	t.Parallel()
	if violation := Run(WorkloadEviction, 467, nil).Err; violation != nil {
		t.Fatal(violation)
	}
}
