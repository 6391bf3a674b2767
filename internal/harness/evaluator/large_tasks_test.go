package evaluator

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

func TestLargeTasksFinishAsOftenAsSmallOnesInOverload(t *testing.T) {
	t.Parallel()
	options := scenario.NewWaveOptions()
	options.Fleet.Platforms, options.Fleet.CellsPerPlatform, options.RequestsPerSecond = 4, 4, 10
	options.OfferedLoad, options.StatefulFraction = 2, 0

	shares := getShares(playScenario(t, require.Value(scenario.GenerateWave(options))).BySize)

	var violation error
	if large, small := shares["4: 900 W and more"], shares["2: 50 to 200 W"]; large < 0.9*small {
		violation = fmt.Errorf("finished share of large tasks = %.2f, expected at least 90%% of %.2f", large, small)
	}
	require.ExpectedFailure(t, "large-tasks-starve", violation)
}
