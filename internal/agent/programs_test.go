package agent

import (
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/driver"
)

func TestProgramIsMeteredOnlyForTimeUnderItsPresentGrant(t *testing.T) {
	meter := programMeter{windowStart: driver.Usage{Age: 10 * time.Second, CPUTime: 40 * time.Second}}
	for _, step := range []struct {
		age, cpuTime time.Duration
		expected     int64
	}{{10, 40, 0}, {11, 44, 0}, {14, 45, 0}, {15, 46, 500}, {16, 50, 500}, {20, 56, 2000}} {
		if meter.addUsage(driver.Usage{Age: step.age * time.Second, CPUTime: step.cpuTime * time.Second}); meter.millicores != step.expected {
			t.Errorf("at %d s: millicores = %d, expected %d", step.age, meter.millicores, step.expected)
		}
	}
}
