package agent

import (
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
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

func TestMeasurementBeforeAStopDoesNotBeginItsWindow(t *testing.T) {
	var meter programMeter
	meter.addUsage(driver.Usage{Age: time.Second, CPUTime: time.Second, PrecedesGrant: true})
	for age := 2 * time.Second; age < 3*cpuWindow; age += time.Second {
		if meter.addUsage(driver.Usage{Age: age, CPUTime: 1100 * time.Millisecond}); meter.millicores != 0 {
			t.Fatalf("at %v: millicores = %d, expected 0 for a stopped program", age, meter.millicores)
		}
	}
}

type fakeProgram struct {
	driver.Instance
	coreLimit float64
	usage     driver.Usage
	hasEnded  bool
}

func (p *fakeProgram) SetCoreLimit(coreCount float64) { p.coreLimit = coreCount }
func (*fakeProgram) Halt()                            {}
func (*fakeProgram) SetPowerShare(float64)            {}
func (p *fakeProgram) GetUsage() (driver.Usage, bool) { return p.usage, p.hasEnded }

func TestSensorIsToldWhatAProgramUsesUntilItEnds(t *testing.T) {
	a, program := &agent{}, &fakeProgram{}
	a.sensor = newSensor(a)
	c := &cell{agent: a}
	c.grantPower(&workspace{instance: program, job: driver.Job{Task: &ledgerpb.Task{Spec: &ledgerpb.Spec{Power: 30_000}}}}, 0.5)
	if program.coreLimit != 2 {
		t.Errorf("core limit = %g for 15 W, expected 2", program.coreLimit)
	}

	for _, program.usage = range []driver.Usage{{Age: time.Second}, {Age: time.Second + cpuWindow, CPUTime: 3 * cpuWindow}} {
		a.sensor.meterPrograms()
	}
	if loads := a.sensor.listProgramLoads(c); !c.isDrawPending || len(loads) != 1 || loads[0].Millicores != 3000 || loads[0].GrantedMilliwatts != 15_000 {
		t.Errorf("loads = %v, isDrawPending = %t, expected 3 cores under 15 W", loads, c.isDrawPending)
	}

	program.hasEnded, c.isDrawPending = true, false
	if a.sensor.meterPrograms(); !c.isDrawPending || len(a.sensor.programs) > 0 {
		t.Errorf("programs = %v, isDrawPending = %t after the end, expected none and a new draw", a.sensor.programs, c.isDrawPending)
	}
}

func TestLeaseOfAProgramEndsSoonAfterItsTimeLimit(t *testing.T) {
	const leaseExpiry = 9000
	c := &cell{agent: &agent{}}
	c.agent.lease.agent, c.workspaces = c.agent, map[uint64]*workspace{1: {cell: c}}
	c.agent.lease.expiresAt.Store(leaseExpiry)
	for limit, expected := range map[int64]int64{0: leaseExpiry, 5000: 5000 + timeLimitMargin, leaseExpiry: leaseExpiry, core.Never: leaseExpiry} {
		c.SetTimeLimit(1, limit)
		if actual := c.workspaces[1].GetLeaseExpiry().Sub(c.agent.startedAt).Milliseconds(); actual != expected {
			t.Errorf("with a limit of %d ms, the lease ends at %d ms, expected %d", limit, actual, expected)
		}
	}
}
