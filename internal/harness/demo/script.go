package demo

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/scenario"
)

// The script, in seconds from the start.
const (
	eclipseStart   = 10
	eclipseRamp    = 4
	eclipseEnd     = 26
	gapStart       = 6
	gapEnd         = 24
	gapDegradeTime = 13
	degradeTime    = 25
	failAfter      = 8
	crashTime      = 34
	crashLength    = 6
	arrivalsEnd    = 42
	endTime        = 52
)

const (
	failingCell = "p3-c0"
	// isolatedCell fails while its platform is out of contact.
	isolatedCell      = "p2-c0"
	statefulTenant    = "korin-survey"
	statefulJobCount  = 8
	requestsPerSecond = 14
)

// captions announce the events that the runner does not note.
var captions = []struct {
	atSeconds float64
	text      string
}{
	{gapStart, "p2 is out of contact by its link plan, and runs what was dispatched to it"},
	{eclipseStart, "p0 and p1 enter a forecast eclipse and lose 35% of their power"},
	{gapEnd, "p2 is in contact again, and the ledger adopts the jobs that " + isolatedCell + " has handed off"},
	{eclipseEnd, "p0 and p1 return to sunlight"},
}

func newFleet() scenario.Fleet {
	fleet := scenario.NewFleet(4, 4)
	fleet.BackplaneBitsPerSecond = 100e6
	return fleet
}

// buildScenario returns the demo's scenario. Only its tasks are random.
func buildScenario(random *rand.Rand) scenario.Scenario {
	newLimit := func(at, factor float64) *scenario.Limit {
		return &scenario.Limit{Header: scenario.Header{At: at}, Targets: []string{"p0", "p1"}, PowerFactor: &factor, RampSeconds: eclipseRamp, NoticeSeconds: at}
	}
	events := []scenario.Event{
		newLimit(eclipseStart, scenario.EclipsePowerFactor), newLimit(eclipseEnd, 1),
		&scenario.Link{
			Header: scenario.Header{At: gapStart}, Kind: scenario.LinkGround, Platforms: []string{"p2"},
			LinkConditions: scenario.LinkConditions{IsPlanned: true}, IsDown: true, ForSeconds: new(float64(gapEnd - gapStart)),
		},
		&scenario.Degrade{Header: scenario.Header{At: gapDegradeTime}, Cell: isolatedCell, FailAfterSeconds: new(float64(failAfter))},
		&scenario.Degrade{Header: scenario.Header{At: degradeTime}, Cell: failingCell, FailAfterSeconds: new(float64(failAfter))},
		&scenario.Fault{Header: scenario.Header{At: crashTime}, Action: scenario.ActionKill, Target: scenario.TargetLeader, ForSeconds: new(float64(crashLength))},
		&scenario.End{Header: scenario.Header{At: endTime}},
	}
	for index := range statefulJobCount {
		events = append(events, &scenario.Submit{
			TaskKey: scenario.TaskKey{Tenant: statefulTenant, RequestID: fmt.Sprint("mosaic-", index)}, Priority: scenario.PriorityCritical,
			PowerWatts: 120, DurationSeconds: 38, DeadlineSeconds: endTime - 1, StateBytes: 2e6, CheckpointIntervalSeconds: 8, Cells: []string{failingCell},
		}, &scenario.Submit{
			TaskKey: scenario.TaskKey{Tenant: statefulTenant, RequestID: fmt.Sprint("strip-", index)}, Priority: scenario.PriorityCritical,
			PowerWatts: 60, DurationSeconds: float64(10 + 2*index), DeadlineSeconds: endTime - 1, StateBytes: 2e6, CheckpointIntervalSeconds: 8, Cells: []string{isolatedCell},
		})
	}
	for index := range arrivalsEnd * requestsPerSecond {
		events = append(events, drawTask(random, index))
	}
	slices.SortStableFunc(events, func(a, b scenario.Event) int { return cmp.Compare(a.GetTime(), b.GetTime()) })
	return scenario.Scenario{Fleet: newFleet(), Events: slices.Values(events)}
}

// drawTask returns a task whose deadline precedes the end, so that the demo shows what became of every task.
func drawTask(random *rand.Rand, index int) *scenario.Submit {
	at := 0.2 + float64(index)/requestsPerSecond
	remaining := endTime - 1 - at
	task := &scenario.Submit{
		Header:     scenario.Header{At: at},
		TaskKey:    scenario.TaskKey{Tenant: fmt.Sprint("tenant-", random.IntN(20)), RequestID: fmt.Sprint("task-", index)},
		PowerWatts: math.Round(60 + 300*random.Float64()), DurationSeconds: math.Round(min(0.6*remaining, 5+10*random.Float64())),
		Priority: []string{scenario.PriorityStandard, scenario.PriorityBatch}[random.IntN(2)],
	}
	task.HeatWatts = new(0.85 * task.PowerWatts)
	task.DeadlineSeconds = min(remaining, 2+task.DurationSeconds*(1.2+2*random.Float64()))
	if random.IntN(2) == 0 {
		task.MinPowerWatts = task.PowerWatts / 2
	}
	return task
}
