package sandbox

import (
	"runtime"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/driver/cgroup"
)

func TestCPUMeterCountsEachProcessOnce(t *testing.T) {
	type sample = map[processKey]processTimes
	supervisor, parent, child, successor := processKey{id: 1}, processKey{id: 2}, processKey{id: 3}, processKey{id: 3, startTime: 9}
	var meter cpuMeter
	for _, step := range []struct {
		name     string
		sample   sample
		expected time.Duration
	}{
		{"two processes run", sample{parent: {10, 0}, child: {100, 0}}, 110},
		{"the child is gone before its parent's times show it", sample{parent: {10, 0}}, 110},
		{"the parent's times include the child's last work", sample{parent: {10, 105}}, 115},
		{"a child has run between two samples", sample{parent: {10, 125}}, 135},
		{"a process reuses an ID", sample{parent: {10, 125}, successor: {7, 0}}, 142},
		{"it is reaped by nobody", sample{parent: {12, 125}}, 144},
		{"the supervisor reaps the parent", sample{supervisor: {0, 137}}, 144},
	} {
		if meter.addSample(step.sample); meter.total != step.expected {
			t.Fatalf("%s: total = %d, expected %d", step.name, meter.total, step.expected)
		}
	}
}

func TestBudgetHoldsBusyJobToItsRate(t *testing.T) {
	const duration = time.Minute
	for _, test := range []struct {
		rate      float64
		coreCount int
		expected  float64
	}{{0.13, 4, 0.13}, {0.01, 32, 0.01}, {3.9, 4, 3.9}, {2, 1, 1}} {
		var budget cpuBudget
		var now, usedTime time.Duration
		for now < duration || budget.isExhausted {
			budget.recordUsage(now, usedTime, test.rate)
			delay := budget.computeDelay(test.coreCount)
			if now += delay; !budget.isExhausted {
				usedTime += time.Duration(test.coreCount) * delay
			}
		}
		if cores := usedTime.Seconds() / now.Seconds(); cores < 0.98*test.expected || cores > 1.02*test.expected+0.002 {
			t.Errorf("%+v: the job used %.4f cores", test, cores)
		}
	}
}

func TestIdleJobSavesOnlyOnePeriodOfItsBudget(t *testing.T) {
	var budget cpuBudget
	budget.recordUsage(0, 0, 0.5)
	budget.recordUsage(time.Hour, 0, 0.5)
	budget.recordUsage(time.Hour, throttlePeriod, 0.5)
	if delay := budget.computeDelay(1); !budget.isExhausted || delay.Round(time.Millisecond) != 2*throttlePeriod {
		t.Errorf("isExhausted = %t, delay = %v, expected a stop of %v", budget.isExhausted, delay, 2*throttlePeriod)
	}
}

func TestGrantOfEveryCoreOfTheAgentIsStillALimit(t *testing.T) {
	// runtime.NumCPU counts only the agent's affinity mask, which a job can widen.
	coreLimit := float64(runtime.NumCPU())

	rate := directive{Share: 1, CoreLimit: coreLimit}.computeRate()

	if rate == cgroup.NoCoreLimit || rate > coreLimit {
		t.Errorf("rate = %v cores, expected at most %v", rate, coreLimit)
	}
}
