package runner

import (
	"testing"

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
