package evaluator

import (
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

// evaluateFailures plays a fleet that has a sixteenth of the jobs of a full platform, and of its backplane.
func evaluateFailures(t *testing.T, failureCount int, kinds ...string) *Report {
	t.Parallel()
	options := scenario.NewFailureOptions()
	options.JobsPerCell, options.FailureCount, options.Kinds = 4, failureCount, kinds
	options.Fleet.Platforms, options.Fleet.BackplaneBitsPerSecond = 3, 10e9/15
	var text strings.Builder
	generated := require.Value(scenario.GenerateFailures(options))
	require.NoError(t, generated.Write(&text))
	return evaluateLines(t, text.String())
}

// Jobs that resumed on other cells would fill the backplanes with their states.
func TestJobsReturnToTheirCellsAfterFrequentResets(t *testing.T) {
	report := evaluateFailures(t, 48, scenario.FailureReset)

	if lost := report.LostWork; lost.Failures[scenario.FailureReset].MeanSeconds > 17*60 || lost.CellExposureSeconds > 55*60 {
		t.Errorf("lost work = %+v, expected up to 17 minutes in a reset and 55 with a cell", lost)
	}
}

func TestRecoveryPointsBoundTheLossAtTrueSizes(t *testing.T) {
	report := evaluateFailures(t, 6, scenario.FailureDestroy, scenario.FailureReset)

	lost := report.LostWork
	if reset := lost.Failures[scenario.FailureReset]; reset.JobCount == 0 || reset.MeanSeconds > 15*60 || reset.MeanSeconds == 0 {
		t.Errorf("loss in a reset = %+v, expected some jobs to lose up to 15 minutes", reset)
	}
	if lost.ResetExposureSeconds >= lost.CellExposureSeconds || lost.CellExposureSeconds > 60*60 || lost.CellExposureSeconds >= lost.PlatformExposureSeconds {
		t.Errorf("lost work = %+v, expected it to grow with the failure, and to be at most an hour for a cell", lost)
	}
	if lost.BackplaneUse < 0.5 || lost.BackplaneUse > 1 || report.AcceptedFinishShare < 0.99 {
		t.Errorf("backplane use = %v and accepted finish share = %v, expected 0.5 to 1 and at least 0.99", lost.BackplaneUse, report.AcceptedFinishShare)
	}
}

func TestChainSharesEachBackplaneThatItCrosses(t *testing.T) {
	near, far := &link{capacity: 90, free: 90}, &link{capacity: 100, free: 100}
	twice := &flow{uses: []linkUse{{near, 1}, {near, 1}, {far, 1}}}
	once, other := &flow{uses: []linkUse{{near, 1}}}, &flow{uses: []linkUse{{far, 1}}}

	raiseRates([]*flow{twice, once, other})

	expectNear(t, "rate of the flow that crosses twice", twice.rate, 30)
	expectNear(t, "rate of the flow that crosses once", once.rate, 30)
	expectNear(t, "rate of the flow on the other backplane", other.rate, 70)
}
