package runner

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/scenario"
)

const (
	// canaryTenant submits the tasks that must succeed.
	canaryTenant = "canary"
	// recoverySeconds is the time between the end of the load and the end of a run.
	recoverySeconds = 14
)

func atSecond(seconds float64) scenario.Header {
	return scenario.Header{At: math.Round(seconds*1000) / 1000}
}

func newFault(at float64, action, target string, forSeconds float64) *scenario.Fault {
	return &scenario.Fault{Header: atSecond(at), Action: action, Target: target, ForSeconds: &forSeconds}
}

func newOneWayPartition(at float64, target, direction string, forSeconds float64) *scenario.Fault {
	event := newFault(at, scenario.ActionIsolate, target, forSeconds)
	event.Direction = direction
	return event
}

func newSlowDisk(at float64, target string, delaySeconds, forSeconds float64) *scenario.Fault {
	event := newFault(at, scenario.ActionSlowDisk, target, forSeconds)
	event.DelaySeconds = delaySeconds
	return event
}

func newClockOffset(at float64, target string, offsetSeconds, forSeconds float64) *scenario.Fault {
	event := newFault(at, scenario.ActionClockOffset, target, forSeconds)
	event.OffsetSeconds = offsetSeconds
	return event
}

func newPowerStep(at, factor float64, targets ...string) *scenario.Limit {
	return &scenario.Limit{Header: atSecond(at), Targets: targets, PowerFactor: &factor}
}

// newCanary returns a small critical job with state and a distant deadline, which starts on cell.
func newCanary(at float64, cell string, durationSeconds float64) *scenario.Submit {
	return &scenario.Submit{
		Header: atSecond(at), TaskKey: scenario.TaskKey{Tenant: canaryTenant, RequestID: fmt.Sprintf("%s-at-%g", cell, at)},
		PowerWatts: 10, DurationSeconds: durationSeconds, DeadlineSeconds: 3600, Priority: scenario.PriorityCritical,
		StateBytes: 256 << 10, CheckpointIntervalSeconds: 1, Cells: []string{cell},
	}
}

// generateLoad returns requests for about 1.2 times the fleet's budget over loadSeconds. A tenth of
// them is followed at once by calls that race: retries, another spec, cancels, approvals and denials.
func generateLoad(random *rand.Rand, fleet scenario.Fleet, loadSeconds float64) []scenario.Event {
	const meanWattSeconds = 750
	rate := 1.2 * float64(fleet.CountCells()) * (fleet.CellPowerWatts - fleet.SafetyPowerWatts) / meanWattSeconds
	var events []scenario.Event
	for index := range int(rate * loadSeconds) {
		at := float64(index) / rate
		task := &scenario.Submit{
			Header:     atSecond(at),
			TaskKey:    scenario.TaskKey{Tenant: fmt.Sprint("tenant-", random.IntN(1+random.IntN(30))), RequestID: fmt.Sprint("task-", index)},
			PowerWatts: math.Round(min(1500, 70/math.Pow(1-random.Float64(), 0.7))), DurationSeconds: 1 + 6*random.Float64(),
			Priority: []string{scenario.PriorityStandard, scenario.PriorityBatch}[random.IntN(2)],
		}
		task.DeadlineSeconds = task.DurationSeconds + 1 + 6*random.Float64()
		if random.IntN(2) == 0 {
			task.MinPowerWatts = task.PowerWatts / 2
		}
		if random.IntN(5) == 0 {
			task.StateBytes, task.CheckpointIntervalSeconds = 64<<10, 2
		}
		if random.IntN(5) == 0 {
			task.Platforms = []string{scenario.FormatPlatformName(random.IntN(fleet.Platforms))}
		}
		events = append(events, task)
		if random.IntN(10) == 0 || fleet.NeedsApproval(task.PowerWatts) {
			events = append(events, drawFollowUp(random, task), drawFollowUp(random, task), drawFollowUp(random, task))
		}
	}
	return events
}

func drawFollowUp(random *rand.Rand, task *scenario.Submit) scenario.Event {
	header, repeated := atSecond(task.At+[]float64{0, 0, 0.5, 5}[random.IntN(4)]), *task
	repeated.Header = header
	switch random.IntN(6) {
	case 0:
		return &scenario.Cancel{Header: header, TaskKey: task.TaskKey}
	case 1:
		repeated.PowerWatts++
	case 2, 3:
		return &scenario.Approve{Header: header, TaskKey: task.TaskKey, Approved: random.IntN(4) > 0}
	}
	return &repeated
}

func sortEvents(events []scenario.Event) []scenario.Event {
	slices.SortStableFunc(events, func(a, b scenario.Event) int { return cmp.Compare(a.GetTime(), b.GetTime()) })
	return events
}
