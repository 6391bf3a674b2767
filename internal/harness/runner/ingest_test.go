package runner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

func TestIngestSurvivesWipeOfItsCell(t *testing.T) {
	t.Parallel()
	newIngest := func(at float64, name string) []scenario.Event {
		consumer := newSubmit(at, name, 100, 1)
		consumer.Inputs, consumer.StateBytes = []scenario.Input{{Artifact: name}}, 1000
		return []scenario.Event{&scenario.Ingest{Header: atSecond(at), Tenant: consumer.Tenant, Artifact: name, SizeBytes: 1000, Cell: "p0-c0"}, consumer}
	}
	// The first entry stays in the spool of the dead agent until the wipe. The second finds no spool.
	events := []scenario.Event{&scenario.Fault{Action: scenario.ActionKill, Target: "p0-c0", ForSeconds: new(3.0)}}
	events = append(events, newIngest(1, "before")...)
	events = append(events, &scenario.Fault{Header: atSecond(2), Action: scenario.ActionWipe, Target: "p0-c0", ForSeconds: new(2.0)})
	events = append(append(events, newIngest(3, "during")...), &scenario.End{Header: atSecond(120)})

	result, _ := runScenario(t, Options{Shape: devcluster.NewShape(4, 1), EndsWhenIdle: true}, events)

	if len(result.Violations) > 0 || result.GoodputWattSeconds != 200 {
		t.Errorf("violations = %v, goodput = %v Ws, expected none and 200", result.Violations, result.GoodputWattSeconds)
	}
}
