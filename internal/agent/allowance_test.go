package agent

import (
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/hardware"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/base/cpulimit"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

type limitedProgram struct {
	driver.Metered
	driver.Instance
	coreLimit float64
	isHalted  bool
}

func (p *limitedProgram) SetCoreLimit(coreCount float64) { p.coreLimit = coreCount }

func (p *limitedProgram) SetPowerShare(float64) {}

func (p *limitedProgram) GetUsage() (driver.Usage, bool) { return driver.Usage{}, false }

func (p *limitedProgram) Halt() { p.isHalted = true }

func TestSuspendedProgramsDrawOnlyTheirPartOfTheOverhead(t *testing.T) {
	c := &cell{agent: &agent{}}
	c.agent.sensor = newSensor(c.agent)
	job := driver.Job{Task: &ledgerpb.Task{Spec: &ledgerpb.Spec{Power: 10_000}}}
	for id := range uint64(200) {
		program := &limitedProgram{}
		c.grantPower(&workspace{taskID: id, instance: program, job: job}, 0)
		if !program.isHalted {
			c.agent.sensor.programs[c][id].millicores = 1
		}
	}

	loads := c.agent.sensor.listProgramLoads(c)
	c.updateAllowance(0, core.Reading{})

	if len(loads) != 1 || loads[0].Millicores < 60 || loads[0].Millicores*c.getCorePower()/1000 > loads[0].GrantedMilliwatts ||
		loads[0].GrantedMilliwatts+c.allowance.ownPower > hardware.OverheadPowerMilliwatts {
		t.Errorf("loads = %v and ownPower = %d, expected at least 60 programs within the overhead", loads, c.allowance.ownPower)
	}
}

func TestAllowanceAndProgramLimitsSumToTheSensedLimit(t *testing.T) {
	random, c := rand.New(rand.NewPCG(1, 0)), &cell{agent: &agent{}}
	programs := make([]limitedProgram, 4)
	for now := range int64(2000) {
		c.draw = core.Draw{}
		var savePower int64
		for id := range uint64(len(programs)) {
			power := 20_000 * random.Int64N(5)
			c.setProgramGrant(id, &programs[id], power)
			c.draw.Power += power
			if grant := c.allowance.programs[id]; grant != nil {
				grant.saveCount = random.IntN(2)
				savePower = max(savePower, int64(grant.saveCount)*min(power/2, saveCoreCount*c.getCorePower()))
			}
		}
		reading := core.Reading{Power: c.draw.Power + 25_000*random.Int64N(3), Heat: 1_000_000}

		c.updateAllowance(now, reading)

		allowedPower := c.agent.allowedMillicores.Load() * c.getCorePower() / 1000
		totalPower := allowedPower
		for id := range c.allowance.programs {
			totalPower += int64(programs[id].coreLimit * float64(c.getCorePower()))
		}
		const roundingError = 20
		if limit := reading.Power + hardware.OverheadPowerMilliwatts; totalPower > limit || totalPower < limit-roundingError || allowedPower < savePower {
			t.Fatalf("now=%d: totalPower = %d, expected %d; allowedPower = %d, expected at least %d", now, totalPower, limit, allowedPower, savePower)
		}
	}
}

func TestOverheadHasHeatForEveryByteThatAFullCellAccepts(t *testing.T) {
	reading := core.Reading{Heat: 1_000_000, LinkRate: 1_000_000, TransferHeat: 150_000}
	overheadPower, overheadHeat := (&cell{}).getReservedOverhead()

	receiveHeat := reading.TransferHeat * computeReceiveLimit(reading, 0) / reading.LinkRate

	if receiveHeat == 0 || overheadPower+receiveHeat > overheadHeat {
		t.Errorf("receiveHeat = %d, expected 1 to %d", receiveHeat, overheadHeat-overheadPower)
	}
}

func TestSaveOfASuspendedProgramIsNotMeteredTwice(t *testing.T) {
	c := &cell{agent: &agent{imageSlot: make(chan struct{}, 1)}}
	c.agent.sensor = newSensor(c.agent)
	c.grantPower(&workspace{instance: &limitedProgram{}, job: driver.Job{Task: &ledgerpb.Task{Spec: &ledgerpb.Spec{}}}}, 0)
	meter := c.agent.sensor.programs[c][0]

	endSave := c.beginImageSave(t.Context(), 0)
	meter.addUsage(driver.Usage{Age: cpuWindow})
	meter.addUsage(driver.Usage{Age: 2 * cpuWindow, CPUTime: cpuWindow})
	duringSave := meter.millicores
	endSave()
	meter.addUsage(driver.Usage{Age: 3 * cpuWindow, CPUTime: 2 * cpuWindow})
	meter.addUsage(driver.Usage{Age: 4 * cpuWindow, CPUTime: 2*cpuWindow + cpuWindow/10})

	if duringSave != 0 || meter.millicores != 100 {
		t.Errorf("millicores = %d during the save and %d after it, expected 0 and 100", duringSave, meter.millicores)
	}
}

// senseLimits applies a reading whose limits are the given milliwatts above a safety share that excludes the agent.
func (f *fakeSensor) senseLimits(power, heat int64) {
	const safetyShare = 200_000
	f.cell.agent.sensor.applyReading(&umbrav1.CellReading{
		Cell: testCellName, SafetyPowerMilliwatts: safetyShare, SafetyHeatMilliwatts: safetyShare,
		PowerLimitMilliwatts: safetyShare + power, HeatLimitMilliwatts: safetyShare + heat,
	})
}

func TestOverheadTakesNothingFromTheSafetyShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFakeSensor(t)
		for _, test := range []struct{ power, heat, expectedMillicores int64 }{{2000, 3000, 266}, {750, 3000, 100}, {2000, 1750, 100}, {0, 3000, 0}, {-5000, 0, 0}} {
			f.senseLimits(test.power, test.heat)
			if millicores := f.cell.agent.allowedMillicores.Load(); millicores != test.expectedMillicores {
				t.Errorf("%+v: allowedMillicores = %d", test, millicores)
			}
		}

		time.Sleep(cpuWindow)
		f.cell.agent.meterWindow(cpuWindow.Milliseconds(), cpuWindow/10)

		if load := f.cell.allowance.load.Load(); load.GetMillicores() != 100 || load.GrantedMilliwatts > 1 {
			t.Errorf("load = %v, expected 100 millicores without a grant", load)
		}
	})
}

func TestAgentDoesNoBulkWorkWithoutPower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFakeSensor(t)
		f.senseLimits(0, 0)
		var usedTime time.Duration
		limiter := cpulimit.NewLimiter(func() time.Duration { return usedTime })
		limiter.SetRate(f.cell.agent.getPacedCoreCount)

		for startedAt := time.Now(); time.Since(startedAt) < cpuWindow; usedTime += 2 * time.Millisecond {
			limiter.Wait(1 << 20)
		}

		if usedTime > cpuWindow/100 {
			t.Fatalf("usedTime = %v, expected at most the limiter's minimum of 2 MiB a second", usedTime)
		}
		var violation error
		if usedTime > cpuWindow/1000 {
			violation = errors.New("a save continues on a cell whose limit is its safety share")
		}
		require.ExpectedFailure(t, "agent-work-exceeds-overhead", violation)
	})
}
