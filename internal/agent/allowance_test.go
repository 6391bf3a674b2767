package agent

import (
	"math/rand/v2"
	"testing"

	"github.com/kobalt-orbital/umbra/hardware"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/driver"
)

type limitedProgram struct {
	driver.Metered
	coreLimit float64
}

func (p *limitedProgram) SetCoreLimit(coreCount float64) { p.coreLimit = coreCount }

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
