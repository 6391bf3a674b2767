package evaluator

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/scenario"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// oneCell leaves customers 1,000 W.
const oneCell = `{"type":"fleet","platforms":1,"cells_per_platform":1,"cell_power_watts":1200,"cell_heat_watts":1200,` +
	`"safety_power_watts":200,"safety_heat_watts":200,"backplane_bits_per_second":1e8,"transfer_heat_watts":150}`

func evaluateLines(t *testing.T, lines ...string) *Report {
	t.Helper()
	return evaluateWithDelay(t, DefaultDelay, lines...)
}

func evaluateWithDelay(t *testing.T, delay time.Duration, lines ...string) *Report {
	t.Helper()
	path := filepath.Join(t.TempDir(), "scenario.jsonl")
	if err := os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600); err != nil {
		t.Fatal(err)
	}
	report, err := Evaluate(t.Context(), path, Options{Delay: delay})
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func expectNear(t *testing.T, name string, actual, expected float64) {
	t.Helper()
	if math.Abs(actual-expected) > 0.01*max(1, expected) {
		t.Errorf("%s = %v, expected %v", name, actual, expected)
	}
}

func TestOnlyTasksThatFinishInTimeCount(t *testing.T) {
	report := evaluateLines(t, oneCell,
		`{"at":0,"type":"submit","tenant":"t","request_id":"finished","power_watts":500,"duration_seconds":40,"deadline_seconds":50}`,
		`{"at":0,"type":"submit","tenant":"t","request_id":"cancelled","power_watts":500,"duration_seconds":40,"deadline_seconds":50}`,
		`{"at":20,"type":"cancel","tenant":"t","request_id":"cancelled"}`,
		`{"at":60,"type":"submit","tenant":"t","request_id":"cut","power_watts":1000,"duration_seconds":20,"deadline_seconds":25}`,
		`{"at":70,"type":"limit","targets":["p0"],"power_factor":0.5,"ramp_seconds":0,"notice_seconds":0}`,
		`{"at":100,"type":"end"}`)

	const budget = 70*1000 + 30*400
	expectNear(t, "goodput in watt-seconds", report.GoodputWattSeconds, 500*40)
	expectNear(t, "greedy watt-seconds", report.GreedyGoodput*report.Bound.WattSeconds, 500*40)
	expectNear(t, "unfinished share of the budget", report.BudgetUse.Unfinished, (500*20+1000*10.0)/budget)
	expectNear(t, "accepted finish share", report.AcceptedFinishShare, 0.5)
}

func TestUndrawnPowerIsDividedByPhaseAndCause(t *testing.T) {
	report := evaluateLines(t, oneCell,
		`{"at":0,"type":"submit","tenant":"t","request_id":"a","power_watts":600,"duration_seconds":50,"deadline_seconds":51}`,
		`{"at":20,"type":"submit","tenant":"t","request_id":"b","power_watts":1000,"duration_seconds":10,"deadline_seconds":80}`,
		`{"at":100,"type":"end"}`)

	phases := report.BudgetUse.Phases
	expectNear(t, "idle share of the first phase", phases[0].Idle, 0.04)
	expectNear(t, "fragmented share of the fourth phase", phases[3].Fragmented, 0.04)
	expectNear(t, "idle share of the last phase", phases[9].Idle, 0.1)
}

func TestGreedyBaselineAbandonsWorkThatThePlannerProtects(t *testing.T) {
	report := evaluateLines(t, oneCell,
		`{"at":0,"type":"submit","tenant":"t","request_id":"a","power_watts":1000,"duration_seconds":50,"deadline_seconds":55,"priority":"batch"}`,
		`{"at":30,"type":"submit","tenant":"t","request_id":"b","power_watts":1000,"duration_seconds":10,"deadline_seconds":50}`,
		`{"at":100,"type":"end"}`)

	expectNear(t, "goodput", report.Goodput, 1)
	expectNear(t, "greedy goodput", report.GreedyGoodput, 10.0/60)
}

// writeSmallWave returns the wave on a tenth of the fleet, whose goodput varies more with the seed than the whole fleet's.
func writeSmallWave(t *testing.T, isForecastExact bool, statefulFraction float64) string {
	options := scenario.NewWaveOptions()
	options.Fleet.Platforms, options.RequestsPerSecond, options.StatefulFraction = 4, 40, statefulFraction
	wave, err := scenario.GenerateWave(options)
	if err != nil {
		t.Fatal(err)
	}
	events := wave.Events
	wave.Events = func(yield func(scenario.Event) bool) {
		for event := range events {
			if limit, isLimit := event.(*scenario.Limit); isLimit && isForecastExact {
				limit.NoticeSeconds, limit.ForecastPowerFactor = limit.At, nil
			}
			if !yield(event) {
				return
			}
		}
	}
	var text strings.Builder
	if err := wave.Write(&text); err != nil {
		t.Fatal(err)
	}
	return text.String()
}

func TestWaveWithExactForecastKeepsAcceptancesAndWindows(t *testing.T) {
	report := evaluateLines(t, writeSmallWave(t, true, 0.1))

	if report.OverdueTasks > 0 || report.AcceptedFinishShare < 0.99 || report.WindowsKeptShare < 0.95 {
		t.Errorf("report = %+v, expected no overdue task, 99%% of accepted tasks finished and 95%% of windows kept", report)
	}
}

func TestWaveWithSurprisesBeatsGreedyAndRepeats(t *testing.T) {
	wave := writeSmallWave(t, false, 0.1)
	report, repeated := evaluateLines(t, wave), evaluateLines(t, wave)

	if report.Goodput < 0.92 || report.Goodput > 1 || report.Goodput < report.GreedyGoodput+0.03 {
		t.Errorf("goodput = %v beside greedy %v, expected 0.92 to 1 and 0.03 more", report.Goodput, report.GreedyGoodput)
	}
	if report.OverdueTasks > 0 || report.CriticalFinishShare < 0.99 {
		t.Errorf("report = %+v, expected no overdue task and 99%% of accepted critical tasks finished", report)
	}
	use := report.BudgetUse
	expectNear(t, "sum of the budget's shares", use.Finished+use.Unfinished+use.Padding+use.Unpublished+use.HeatBound+use.Fragmented+use.Idle, 1)
	repeated.PlannerMicrosecondsPerTask, repeated.PeakPlannerCores = report.PlannerMicrosecondsPerTask, report.PeakPlannerCores
	if !reflect.DeepEqual(report, repeated) {
		t.Errorf("second report = %+v, expected %+v", repeated, report)
	}
}

// The wave's last deadlines coincide with its end, so an exit that commits after its deadline earns nothing.
func TestAcceptedTasksFinishWithSlowAgents(t *testing.T) {
	for delay, statefulFraction := range map[time.Duration]float64{20 * time.Millisecond: 1, 50 * time.Millisecond: 0.1} {
		report := evaluateWithDelay(t, delay, writeSmallWave(t, true, statefulFraction))

		if report.AcceptedFinishShare < 0.99 {
			t.Errorf("accepted finish share = %v with a median delay of %v, expected at least 0.99", report.AcceptedFinishShare, delay)
		}
	}
}

func TestFreeTreeMatchesLinearScan(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawLoad := func() timeline.Load { return timeline.Load{Power: 1 + random.Int64N(100), Heat: random.Int64N(100)} }
	loads := make([]timeline.Load, 21)
	tree := newFreeTree(len(loads))
	for range 5_000 {
		index := random.IntN(len(loads))
		loads[index] = drawLoad()
		tree.set(index, loads[index])
		load, first := drawLoad(), random.IntN(len(loads))
		expected := first
		for expected < len(loads) && !load.FitsIn(loads[expected]) {
			expected++
		}
		if actual, found := tree.findFirst(load, first, len(loads)); found != (expected < len(loads)) || found && actual != expected {
			t.Fatalf("findFirst(%v, %d) = %d, %v, expected %d", load, first, actual, found, expected)
		}
	}
}

func TestEvaluationEndsWithItsContext(t *testing.T) {
	path := filepath.Join(t.TempDir(), "scenario.jsonl")
	if err := os.WriteFile(path, []byte(writeSmallWave(t, true, 0)), 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()

	if _, err := Evaluate(ctx, path, Options{}); !errors.Is(err, context.Canceled) {
		t.Errorf("error = %v, expected %v", err, context.Canceled)
	}
}
