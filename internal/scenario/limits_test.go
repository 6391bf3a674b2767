package scenario

import (
	"math/rand/v2"
	"sort"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
)

func newTestModel(t *testing.T, fleet Fleet, limits ...*Limit) *LimitModel {
	t.Helper()
	model, err := (&Outline{Fleet: fleet, Limits: limits}).NewLimitModel()
	if err != nil {
		t.Fatal(err)
	}
	return model
}

func newPowerLimit(target string, at, factor, rampSeconds, noticeSeconds float64) *Limit {
	return &Limit{Header: Header{At: at}, Targets: []string{target}, PowerFactor: &factor, RampSeconds: rampSeconds, NoticeSeconds: noticeSeconds}
}

func getForecastLimits(forecast []Step, at time.Duration) Limits {
	return forecast[sort.Search(len(forecast), func(i int) bool { return forecast[i].Start > at })-1].Limits
}

func TestLimitReplacesUnfinishedRampFromItsCurrentValue(t *testing.T) {
	// The events are added out of order, and the second names one cell of the platform.
	model := newTestModel(t, NewFleet(2, 2), newPowerLimit("p0-c1", 20, 1, 10, 0), newPowerLimit("p0", 10, 0.5, 20, 0))
	for seconds, expectedWatts := range map[float64][3]int64{
		10: {2000, 2000, 2000}, 20: {1500, 1500, 2000}, 25: {1250, 1750, 2000}, 30: {1000, 2000, 2000}, 99: {1000, 2000, 2000},
	} {
		for cellIndex, watts := range expectedWatts {
			if actual, expected := model.GetLimits(cellIndex, ToDuration(seconds)), (Limits{watts * 1000, 1900_000}); actual != expected {
				t.Errorf("cell %d at %g s: limits = %v, expected %v", cellIndex, seconds, actual, expected)
			}
		}
	}
	if actual := model.GetMaxLimits(1, 15*time.Second, 22*time.Second).PowerMilliwatts; actual != 1750_000 {
		t.Errorf("maximum from 15 s to 22 s = %d mW, expected 1750000", actual)
	}
}

func TestForecastRevealsOnlyWhatWasAnnounced(t *testing.T) {
	wrong := newPowerLimit("p2", 100, 0.5, 0, 30)
	wrong.ForecastPowerFactor = new(0.8)
	model := newTestModel(t, NewFleet(3, 1), newPowerLimit("p0", 100, 0.5, 0, 30), newPowerLimit("p1", 100, 0.5, 10, 0), wrong)
	for _, test := range []struct {
		name             string
		cellIndex        int
		now, nextSeconds float64
		expected         map[float64]int64
	}{
		{"before the notice", 0, 69, 70, map[float64]int64{69: 2000}},
		{"after the notice", 0, 70, 100, map[float64]int64{70: 2000, 100: 1000}},
		{"before a surprise", 1, 99, 100, map[float64]int64{99: 2000}},
		{"during a surprise", 1, 104, 105, map[float64]int64{104: 1600}},
		{"wrong announcement", 2, 80, 100, map[float64]int64{80: 2000, 100: 1600}},
		{"after a wrong announcement", 2, 100, Never.Seconds(), map[float64]int64{100: 1000}},
	} {
		actual := map[float64]int64{}
		for _, step := range model.GetForecast(test.cellIndex, ToDuration(test.now)) {
			actual[step.Start.Seconds()] = step.PowerMilliwatts / 1000
		}
		if diff := cmp.Diff(test.expected, actual); diff != "" {
			t.Errorf("%s: watts by start (-expected +actual):\n%s", test.name, diff)
		}
		if next := model.GetNextForecastTime(test.cellIndex, ToDuration(test.now)).Seconds(); next != test.nextSeconds {
			t.Errorf("%s: next forecast at %g s, expected %g s", test.name, next, test.nextSeconds)
		}
	}
}

// With every change announced, a forecast never exceeds the true limit, and a
// later forecast never lowers an earlier one.
func TestAnnouncedForecastsAreConservativeAndStable(t *testing.T) {
	for seed := range uint64(200) {
		random, fleet := rand.New(rand.NewPCG(seed, 0)), NewFleet(3, 1)
		if seed%4 == 0 {
			fleet.Orbits = &Orbits{TimeScale: 200}
		}
		var limits []*Limit
		for range 1 + random.IntN(5) {
			limits = append(limits, newPowerLimit("p1", float64(random.IntN(100)), 1.5*random.Float64(), float64(random.IntN(3))*20*random.Float64(), 200))
		}
		model := newTestModel(t, fleet, limits...)
		now := ToDuration(100 * random.Float64())
		later := now + ToDuration(30*random.Float64())
		forecast, laterForecast := model.GetForecast(1, now), model.GetForecast(1, later)
		for at := now; at < 200*time.Second; at += 130 * time.Millisecond {
			predicted, actual := getForecastLimits(forecast, at).PowerMilliwatts, model.GetLimits(1, at).PowerMilliwatts
			if predicted > actual {
				t.Fatalf("seed %d: the forecast at %v for %v is %d mW, above the true %d mW", seed, now, at, predicted, actual)
			}
			if at >= later && getForecastLimits(laterForecast, at).PowerMilliwatts < predicted {
				t.Fatalf("seed %d: the forecast at %v lowers the %d mW that were forecast for %v", seed, later, predicted, at)
			}
			if highest := model.GetMaxLimits(1, at-5*time.Second, at+time.Second).PowerMilliwatts; highest < actual {
				t.Fatalf("seed %d: the maximum around %v is %d mW, below the true %d mW", seed, at, highest, actual)
			}
		}
	}
}

func TestForecastOfRampLeavesLittleUnused(t *testing.T) {
	model := newTestModel(t, NewFleet(1, 1), newPowerLimit("p0", 10, 0.65, 90, 10))
	forecast := model.GetForecast(0, 0)
	for at := time.Duration(0); at < 120*time.Second; at += time.Second {
		if unused := model.GetLimits(0, at).PowerMilliwatts - getForecastLimits(forecast, at).PowerMilliwatts; unused > 50_000 {
			t.Errorf("at %v the forecast is %d mW below the limit, expected at most 2.5%% of 2000 W", at, unused)
		}
	}
}

func TestEclipseCutsPowerBy35PercentOver90ModelSeconds(t *testing.T) {
	fleet := NewFleet(1, 2)
	fleet.Orbits = &Orbits{TimeScale: 10}
	model := newTestModel(t, fleet, newPowerLimit("p0-c1", 0, 0.5, 0, 0))
	entry := time.Duration(0)
	for !model.IsInShadow(0, entry) {
		if entry = model.GetNextChangeTime(0, entry, time.Second); entry > 10*time.Minute {
			t.Fatal("no eclipse in the first orbit")
		}
	}
	for offset, expected := range map[time.Duration]int64{0: 2000_000, 4500 * time.Millisecond: 1650_000, 9 * time.Second: 1300_000, 100 * time.Second: 1300_000, 300 * time.Second: 2000_000} {
		plain, halved := model.GetLimits(0, entry+offset).PowerMilliwatts, model.GetLimits(1, entry+offset).PowerMilliwatts
		if plain != expected || halved != expected/2 {
			t.Errorf("%v after entry: limits = %d and %d mW, expected %d and %d", offset, plain, halved, expected, expected/2)
		}
	}
}
