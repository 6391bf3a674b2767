package evaluator

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// formatSubmit returns a submit event of the tenant "t" with further fields.
func formatSubmit(at float64, requestID, fields string) string {
	return fmt.Sprintf(`{"at":%g,"type":"submit","tenant":"t","request_id":%q,%s}`, at, requestID, fields)
}

func TestGoodputCountsTrueUse(t *testing.T) {
	report := evaluateLines(t, oneCell,
		formatSubmit(0, "overdeclared", `"power_watts":1000,"duration_seconds":40,"deadline_seconds":50,"actual_duration_seconds":10,"actual_power_watts":400`),
		formatSubmit(11, "underdeclared", `"power_watts":1000,"duration_seconds":10,"deadline_seconds":35,"actual_duration_seconds":30`),
		`{"at":100,"type":"end"}`)

	const expected = 400*10 + 1000*30
	expectNear(t, "goodput in watt-seconds", report.GoodputWattSeconds, expected)
	expectNear(t, "bound", report.Bound.WattSeconds, expected)
	expectNear(t, "greedy goodput", report.GreedyGoodput, 1)
	expectNear(t, "drawn share of the budget", report.BudgetUse.Finished+report.BudgetUse.Unfinished, expected/100_000.0)
	if actual := report.FinishedUnderdeclared; actual.Count != 1 || actual.Share != 1 {
		t.Errorf("FinishedUnderdeclared = %+v, expected 1 of 1", actual)
	}
}

func TestOnlyCompletePipelinesCount(t *testing.T) {
	const stage = `"power_watts":100,"duration_seconds":10,"deadline_seconds":50,"group":"g"`
	report := evaluateLines(t, oneCell,
		formatSubmit(0, "a1", stage), formatSubmit(0, "a2", stage+`,"depends_on":["a1"]`),
		formatSubmit(0, "b1", stage), formatSubmit(0, "b2", stage+`,"depends_on":["b1"],"actual_duration_seconds":80`),
		formatSubmit(0, "independent", stage),
		formatSubmit(30, "a3", stage+`,"depends_on":["a2"]`),
		`{"at":100,"type":"end"}`)

	expectNear(t, "goodput in watt-seconds", report.GoodputWattSeconds, 4*1000)
	expectNear(t, "greedy watt-seconds", report.GreedyGoodput*report.Bound.WattSeconds, 4*1000)
	expectNear(t, "complete pipelines", report.CompletePipelines.Share, 0.5)
	expectNear(t, "useful work", report.UsefulWork.Share, 0.8)
}

func TestArtifactsResultsAndInputsCrossTheBackplanes(t *testing.T) {
	const stage = `"power_watts":100,"duration_seconds":10,"deadline_seconds":900,"group":"g","state_bytes":10000000,"checkpoint_interval_seconds":900`
	// Each backplane carries 1 GB in the run.
	measureBytes := func(lines ...string) float64 {
		lines = append([]string{`{"type":"fleet","platforms":8,"cells_per_platform":1,"backplane_bits_per_second":8e6}`}, lines...)
		report := evaluateLines(t, append(lines, `{"at":1000,"type":"end"}`)...)
		expectNear(t, "goodput", report.Goodput, 1)
		return report.LostWork.BackplaneUse * 8e9
	}
	const ingest = `{"at":0,"type":"ingest","tenant":"t","artifact":"scene","size_bytes":10000000}`
	producer := formatSubmit(0, "producer", stage+`,"output_bytes":10000000`)
	listConsumers := func(input string) (lines []string) {
		for index := range 8 {
			lines = append(lines, formatSubmit(0, fmt.Sprint("consumer-", index), fmt.Sprintf(`%s,"platforms":["p%d"],"inputs":[%s]`, stage, index, input)))
		}
		return lines
	}
	// A hop crosses two backplanes. Three copies take two hops, and the five cells without a copy fetch it.
	expectNear(t, "bytes of an artifact", measureBytes(ingest), 4e7)
	expectNear(t, "bytes of a result", measureBytes(producer), 4e7)
	expectNear(t, "bytes of an artifact with consumers", measureBytes(append([]string{ingest}, listConsumers(`{"artifact":"scene"}`)...)...), 14e7)
	expectNear(t, "bytes of a result with consumers", measureBytes(append([]string{producer}, listConsumers(`{"task":"producer"}`)...)...), 14e7)
}

func TestUnknownArtifactIsAnError(t *testing.T) {
	path := filepath.Join(t.TempDir(), "scenario.jsonl")
	lines := []string{oneCell, formatSubmit(0, "a", `"power_watts":1,"duration_seconds":1,"deadline_seconds":9,"state_bytes":1,"inputs":[{"artifact":"absent"}]`), `{"at":9,"type":"end"}`}
	if err := os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Evaluate(t.Context(), path, Options{}); err == nil || !strings.Contains(err.Error(), `artifact "absent" does not exist`) {
		t.Errorf("Evaluate error = %v, expected one that names the artifact", err)
	}
}

func TestOverrunDoesNotMoveBetweenFullCells(t *testing.T) {
	lines := []string{strings.Replace(oneCell, `"cells_per_platform":1`, `"cells_per_platform":2`, 1),
		formatSubmit(0, "overrun", `"power_watts":1000,"duration_seconds":10,"deadline_seconds":900,"actual_duration_seconds":50`),
		formatSubmit(0, "other", `"power_watts":1000,"duration_seconds":100,"deadline_seconds":900`),
		formatSubmit(20, "displacing", `"power_watts":1000,"duration_seconds":100,"deadline_seconds":900`),
		`{"at":900,"type":"end"}`}
	if report := evaluateLines(t, lines...); report.Goodput < 0.99 || report.MovesPerTask > 1 {
		t.Errorf("goodput = %v with %v moves a task, expected 1 with at most 1", report.Goodput, report.MovesPerTask)
	}
}

func TestLentPowerFinishesWorkThatReservationsCannot(t *testing.T) {
	lines := []string{oneCell}
	for index := range 8 {
		lines = append(lines, formatSubmit(0, fmt.Sprint(index), `"power_watts":200,"actual_power_watts":100,"duration_seconds":90,"deadline_seconds":100`))
	}
	expectNear(t, "goodput", evaluateLines(t, append(lines, `{"at":100,"type":"end"}`)...).Goodput, 1)
}

func TestArtifactsMayExceedTheDefaultStorageQuota(t *testing.T) {
	lines := []string{`{"type":"fleet","platforms":2,"cells_per_platform":2,"backplane_bits_per_second":1e12}`}
	for index := range 15 {
		lines = append(lines, fmt.Sprintf(`{"at":1,"type":"ingest","tenant":"t","artifact":"scene-%d","size_bytes":100000000000}`, index))
	}
	lines = append(lines, formatSubmit(1, "a", `"power_watts":100,"duration_seconds":10,"deadline_seconds":500,"state_bytes":1,"inputs":[{"artifact":"scene-14"}]`))
	expectNear(t, "goodput", evaluateLines(t, append(lines, `{"at":600,"type":"end"}`)...).Goodput, 1)
}
