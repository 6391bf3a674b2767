package agent

import (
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
