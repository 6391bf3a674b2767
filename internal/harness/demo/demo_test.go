package demo

import (
	"bytes"
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
	"github.com/kobalt-orbital/umbra/internal/harness/report"
	"github.com/kobalt-orbital/umbra/internal/history"
)

var isHostIdle = flag.Bool("idle-host", false, "require that every started job leaves a failing cell in the seconds that the script allows, which measures the host too")

func TestDemoKeepsEveryPromiseAndSavesEveryStartedJob(t *testing.T) {
	var output strings.Builder
	directory := t.TempDir()
	result, err := Run(t.Context(), Options{Directory: directory, Output: &output, IsTerminal: true, Binary: clustertest.BuildBinary(t)})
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
		if evacuation := result.Evacuations[index]; evacuation.Cell != cell || evacuation.SavedJobs < statefulJobCount || evacuation.SavedJobs+evacuation.UnstartedJobs != evacuation.Jobs {
			t.Errorf("evacuation = %+v, expected every started job of %s saved, and at least %d", evacuation, cell, statefulJobCount)
		}
	}
	// A move counts only with its final checkpoint.
	movedCount := 0
	for line := range bytes.Lines(require.Value(os.ReadFile(filepath.Join(directory, report.TasksFileName)))) {
		var task report.TaskLine
		require.NoError(t, json.Unmarshal(line, &task))
		if task.Tenant == statefulTenant && task.FinalState == history.StateSucceeded && task.MoveCount > 0 {
			movedCount++
		}
	}
	if movedCount != 2*statefulJobCount {
		t.Errorf("%d jobs with state moved and succeeded, expected %d", movedCount, 2*statefulJobCount)
	}
}
