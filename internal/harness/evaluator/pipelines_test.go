package evaluator

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

func TestOverloadOfPipelinesWastesLittle(t *testing.T) {
	t.Parallel()
	options := scenario.NewPipelineOptions()
	options.Fleet, options.DurationSeconds, options.Seed = scenario.NewFleet(2, 8), 1500, 11
	report := evaluateGenerated(t, require.Value(scenario.GeneratePipelines(options)))
	if report.Goodput < 0.85 || report.UsefulWork.Share < 0.97 {
		t.Errorf("goodput = %.3f with a useful share of %.3f, expected at least 0.85 and 0.97", report.Goodput, report.UsefulWork.Share)
	}
}

// Beyond a link load of 1 the scenes cannot all leave their platforms, and those that do must still be in time.
func TestBusyLinksCarryThePipelinesOfSensors(t *testing.T) {
	t.Parallel()
	for linkLoad, minGoodput := range map[float64]float64{0.6: 0.9, 1.2: 0.5} {
		options := scenario.NewSensorOptions()
		options.LinkLoad, options.Seed = linkLoad, 11
		report := evaluateGenerated(t, require.Value(scenario.GenerateSensors(options)))
		if report.Goodput < minGoodput || report.UsefulWork.Share < 0.9 {
			t.Errorf("goodput at link load %g = %.3f with a useful share of %.3f, expected at least %g and 0.9", linkLoad, report.Goodput, report.UsefulWork.Share, minGoodput)
		}
	}
}

func evaluateGenerated(t *testing.T, generated scenario.Scenario) *Report {
	var text strings.Builder
	require.NoError(t, generated.Write(&text))
	path := filepath.Join(t.TempDir(), "scenario.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(text.String()), 0o600))
	return require.Value(Evaluate(t.Context(), path, Options{Delay: 2 * time.Millisecond, SkipsGreedy: true}))
}
