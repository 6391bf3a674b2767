package runner

import (
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

func TestLongJobsAndABacklogFollowARampThroughAFailover(t *testing.T) {
	if testing.Short() {
		t.Skip("the run takes 30 s")
	}
	t.Parallel()
	acquireSlot(t, getFaultRunSlots())
	options := scenario.NewLongJobOptions()
	options.Seed, options.KillLeader = *seedFlag, true
	if !*longFlag {
		options.Fleet.Platforms, options.Fleet.CellsPerPlatform, options.RequestsPerSecond, options.RampSeconds = 3, 3, 1250, 9
	}
	shape := devcluster.NewShape(options.Fleet.Platforms, options.Fleet.CellsPerPlatform)
	shape.Fleet, shape.CellsPerProcess = options.Fleet, options.Fleet.CellsPerPlatform

	result, _ := runScenario(t, Options{Shape: shape}, slices.Collect(require.Value(scenario.GenerateLongJobs(options)).Events))

	if len(result.FindingCounts) > 0 || result.Unanswered > 0 || result.RecomputedWattSeconds > 0 {
		t.Errorf("findings = %v, %d unanswered requests and %.0f recomputed watt-seconds, expected none", result.FindingCounts, result.Unanswered, result.RecomputedWattSeconds)
	}
}
