package runner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/history"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

func newGap(at float64, kind, platform string, forSeconds float64) *scenario.Link {
	return &scenario.Link{Header: atSecond(at), Kind: kind, Platforms: []string{platform}, IsDown: true, ForSeconds: &forSeconds}
}

func newPinnedSubmit(at float64, platform string, stateBytes int64) *scenario.Submit {
	submit := newSubmit(at, platform, 100, 0.1)
	submit.Platforms, submit.StateBytes = []string{platform}, stateBytes
	return submit
}

func TestEmulatedLinksDelayWhatCrossesThem(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a cluster through a gap")
	}
	t.Parallel()
	const gapSeconds = 3
	shape := devcluster.NewShape(3, 2)
	shape.ServerCount, shape.CellsPerProcess = 1, 6
	shape.Fleet.GroundLink = &scenario.LinkConditions{RoundTripSeconds: 0.2, BitsPerSecond: 1e6}
	copied := newCanary(0, "p2-c0", 3*gapSeconds)
	copyTimes := make(chan float64, 1)
	_, directory := runScenario(t, Options{Shape: shape, EndsWhenIdle: true, OnRecord: func(record history.Record) {
		for _, transfer := range record.Transfers {
			if transfer.Source[:2] == "p2" && transfer.Target[:2] != "p2" && len(copyTimes) == 0 {
				copyTimes <- transfer.Time.Seconds()
			}
		}
	}}, sortEvents([]scenario.Event{
		newGap(0, scenario.LinkGround, "p1", gapSeconds), newGap(0, scenario.LinkCrosslink, "p2", gapSeconds),
		copied, newPinnedSubmit(0.1, "p0", 0), newPinnedSubmit(0.1, "p1", 0), &scenario.End{Header: atSecond(timeoutSeconds)},
	}))

	earliestFinishTimes := map[string]float64{"p1": gapSeconds}
	for _, task := range readTaskLines(t, directory) {
		if earliest := earliestFinishTimes[task.RequestID]; task.FinalState != history.StateSucceeded || *task.FinishedAt < earliest {
			t.Errorf("task = %+v, expected a success after %g s", task, earliest)
		}
	}
	close(copyTimes)
	if at := <-copyTimes; at < gapSeconds {
		t.Errorf("the first bytes left p2 at %g s, expected them after the gap of %d s", at, gapSeconds)
	}
}

// slowLink is a ground link through a geostationary relay.
var slowLink = &scenario.LinkConditions{RoundTripSeconds: 0.7, BitsPerSecond: 256_000}

func TestCellsBehindSlowLinksRunTheirTasksAfterAGapAndARestart(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a cluster through a gap")
	}
	t.Parallel()
	shape := devcluster.NewShape(3, 2)
	shape.Fleet.GroundLink = slowLink
	result, directory := runScenario(t, Options{Shape: shape, EndsWhenIdle: true, OnRecord: func(record history.Record) {
		requireFirstEpoch(t, record.JobEvents)
	}}, sortEvents([]scenario.Event{
		newCanary(0, "p0-c0", 12), newCanary(0, "p0-c1", 12), newGap(2, scenario.LinkGround, "p0", 9), newPowerStep(3, 0.5, "p0"),
		newFault(1, kill, "p1", 1), newPinnedSubmit(11, "p0", 0), newPinnedSubmit(11, "p1", 64<<10), &scenario.End{Header: atSecond(timeoutSeconds)},
	}))

	if len(result.FindingCounts) > 0 {
		t.Errorf("findings = %v, expected none", result.FindingCounts)
	}
	for _, task := range readTaskLines(t, directory) {
		if task.FinalState != history.StateSucceeded {
			t.Errorf("task %s is %s, expected %s", task.RequestID, task.FinalState, history.StateSucceeded)
		}
	}
}

func TestRealProgramsGiveUndisturbedOutputsOverSlowLinks(t *testing.T) {
	requireLongFlag(t)
	sandboxtest.RequireManyCores(t)
	ramp := newPowerStep(6, 0.12, "p1")
	ramp.RampSeconds = 6
	programRun{
		serverCount: 3, endSeconds: 2 * timeoutSeconds, groundLink: slowLink,
		starts: []programStart{{0, "p0-c0"}, {0.5, "p1-c0"}, {7, "p0-c0"}},
		events: []scenario.Event{
			newPowerStep(2, 0.1, "p0-c0"), newPowerStep(3, 1, "p0-c0"), ramp, newPowerStep(15, 1, "p1"),
			&scenario.Degrade{Header: atSecond(10), Cell: "p0-c0", FailAfterSeconds: new(20.0)}, newFault(11, kill, leader, 2),
		},
	}.compareWithUndisturbedRun(t)
}
