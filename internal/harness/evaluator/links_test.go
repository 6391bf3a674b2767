package evaluator

import (
	"fmt"
	"testing"
)

func TestOnlyAPlannedGapIsFilledWithWork(t *testing.T) {
	for isPlanned, expectedCount := range map[bool]float64{true: 4, false: 2} {
		lines := []string{oneCell}
		for index := range 4 {
			lines = append(lines, formatSubmit(1, fmt.Sprint(index), `"power_watts":1000,"duration_seconds":100,"deadline_seconds":450`))
		}
		lines = append(lines, fmt.Sprintf(`{"at":150,"type":"link","link":"ground","down":true,"for_seconds":400,"planned":%t}`, isPlanned), `{"at":600,"type":"end"}`)
		expectNear(t, fmt.Sprintf("goodput in watt-seconds with planned=%t", isPlanned), evaluateLines(t, lines...).GoodputWattSeconds, expectedCount*100_000)
	}
}

func TestCrosslinkLimitsTheCopiesOfAnArtifact(t *testing.T) {
	for crosslink, expected := range map[string]float64{`"bits_per_second":8e6`: 1, `"bits_per_second":8e5`: 0, `"down":true`: 0} {
		report := evaluateLines(t, `{"type":"fleet","platforms":2,"cells_per_platform":2}`,
			`{"at":0,"type":"link","link":"crosslink",`+crosslink+`}`,
			`{"at":1,"type":"ingest","tenant":"t","artifact":"scene","size_bytes":10000000}`,
			formatSubmit(1, "a", `"power_watts":100,"duration_seconds":10,"deadline_seconds":50,"state_bytes":1,"inputs":[{"artifact":"scene"}]`),
			`{"at":200,"type":"end"}`)
		expectNear(t, "goodput with "+crosslink, report.Goodput, expected)
	}
}

func TestBorrowerFinishesBehindASlowLink(t *testing.T) {
	report := evaluateLines(t, oneCell, `{"at":0,"type":"link","link":"ground","round_trip_seconds":1.4}`,
		formatSubmit(1, "owner", `"power_watts":1000,"actual_power_watts":400,"duration_seconds":900,"deadline_seconds":990`),
		formatSubmit(9, "borrower", `"power_watts":500,"duration_seconds":10,"actual_duration_seconds":20,"deadline_seconds":100`),
		`{"at":1000,"type":"end"}`)
	expectNear(t, "started underdeclared jobs that finished", report.FinishedUnderdeclared.Share*float64(report.FinishedUnderdeclared.Count), 1)
}

func TestPredictedUnusedPowerIsLentThroughAGap(t *testing.T) {
	const job = `"power_watts":200,"actual_power_watts":80,"duration_seconds":100,"actual_duration_seconds":100,"deadline_seconds":1000`
	lines := []string{oneCell, formatSubmit(1, "first", job)}
	for index := range 130 {
		lines = append(lines, formatSubmit(190, fmt.Sprint(index), job))
	}
	report := evaluateLines(t, append(lines, `{"at":200,"type":"link","link":"ground","down":true,"for_seconds":1000,"planned":true}`, `{"at":1300,"type":"end"}`)...)
	// Reservations alone would finish 50 jobs by their deadline, and the budget allows 125.
	if count := report.GoodputWattSeconds / (80 * 100); count < 90 {
		t.Errorf("%v jobs finished in time, expected at least 90", count)
	}
}
