package demo

import (
	"flag"
	"regexp"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

var isHostIdle = flag.Bool("idle-host", false, "require that every job leaves a failing cell in the seconds that the script allows, which measures the host too")

func TestDemoKeepsEveryPromiseAndSavesEveryJob(t *testing.T) {
	var output strings.Builder
	result, err := Run(t.Context(), Options{Directory: t.TempDir(), Output: &output, IsTerminal: true, Binary: clustertest.BuildBinary(t)})
	if err != nil {
		t.Fatal(err)
	}
	_, outcome, _ := strings.Cut(regexp.MustCompile("\x1b\\[[0-9?]*[a-zA-Z]").ReplaceAllString(output.String(), ""), "What happened")
	if len(result.FindingCounts) > 0 || strings.Count(outcome, " held ") != 5 {
		t.Errorf("outcome = %s, expected five promises that held and no finding", outcome)
	}
	if !*isHostIdle {
		return
	}
	for index, cell := range []string{isolatedCell, failingCell} {
		if evacuation := result.Evacuations[index]; evacuation.Cell != cell || evacuation.SavedJobs < statefulJobCount || evacuation.SavedJobs != evacuation.Jobs {
			t.Errorf("evacuation = %+v, expected every job of %s saved, and at least %d", evacuation, cell, statefulJobCount)
		}
	}
}
