package agent

import (
	"slices"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/driver"
)

func TestNeedFollowsThePeakDrawAndJumpsAtTheCap(t *testing.T) {
	const declaredPower, corePower, step = 64_000, 10_000, 50 * time.Millisecond
	var estimator needEstimator
	var usage driver.Usage
	for _, phase := range []struct {
		duration           time.Duration
		coreCount          float64
		capPower, expected int64
	}{
		{9 * time.Second, 2, declaredPower, declaredPower},
		{2 * time.Second, 2, declaredPower, 23_000},
		{4 * time.Second, 1, 23_000, 23_000},
		{12 * time.Second, 1, 23_000, 12_000},
		{2 * step, 0.95 * 1.2, 12_000, declaredPower},
		{4 * time.Second, 1, declaredPower, declaredPower},
	} {
		for range phase.duration / step {
			usage.Age, usage.CPUTime = usage.Age+step, usage.CPUTime+time.Duration(phase.coreCount*float64(step))
			estimator.addUsage(usage, phase.capPower, declaredPower, corePower)
		}
		if actual := estimator.getNeed(declaredPower); actual != phase.expected {
			t.Fatalf("need after %v = %d mW, expected %d", usage.Age, actual, phase.expected)
		}
	}
}

func TestLenderThatReachesItsCapDuringASaveNeedsItsWholePower(t *testing.T) {
	const declaredPower, capPower, corePower, step = 64_000, 16_000, 10_000, 50 * time.Millisecond
	estimator := needEstimator{observedTime: time.Minute, periodEnd: time.Hour, peak: capPower}
	grant, program := &programGrant{power: capPower, lentPower: capPower / 2, saveCount: 1}, &fakeProgram{}
	expectNeed := func(description string, cpuTimes []time.Duration, expected int64) {
		t.Helper()
		for _, cpuTime := range cpuTimes {
			program.usage.Age, program.usage.CPUTime = program.usage.Age+step, program.usage.CPUTime+cpuTime
			estimator.addGrantUsage(program.usage, grant, declaredPower, corePower)
		}
		if actual := estimator.getNeed(declaredPower); actual != expected {
			t.Errorf("%s: need = %d mW, expected %d", description, actual, expected)
		}
	}
	busy := slices.Repeat([]time.Duration{step * 76 / 100}, 4)

	endSave := estimator.excludeImageSave(program)
	expectNeed("while the engine saves", busy, capPower)
	endSave()
	expectNeed("with the rest of that in the next measurement", []time.Duration{4 * step, 0, 0, 0}, capPower)

	expectNeed("while the program runs", busy, declaredPower)
}
