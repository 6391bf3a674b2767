package evaluator

import (
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/scenario"
)

func TestEstimatedStartsOfADayAreAccurate(t *testing.T) {
	if testing.Short() {
		t.Skip("takes about ten seconds")
	}
	t.Parallel()
	options := scenario.NewDayOptions()
	options.Fleet.Platforms, options.Fleet.CellsPerPlatform, options.StatefulFraction = 4, 4, 0
	options.RequestsPerSecond /= 40
	day, err := scenario.GenerateWave(options)
	if err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	if err := day.Write(&text); err != nil {
		t.Fatal(err)
	}

	report := evaluateLines(t, text.String())

	// A fleet of 16 cells has fewer jobs to postpone than the target's. Estimates that the planner does not follow reach 0.1.
	if estimates := report.AccurateEstimates; estimates.Share < 0.6 || estimates.Count < 1_000 || report.Goodput < 0.9 {
		t.Errorf("AccurateEstimates = %+v with goodput %v, expected 0.6 of at least 1000 with 0.9", estimates, report.Goodput)
	}
	t.Logf("AccurateEstimates = %+v with goodput %v", report.AccurateEstimates, report.Goodput)
}
