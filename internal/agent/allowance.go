package agent

import (
	"cmp"
	"context"
	"sync/atomic"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/hardware"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger"
)

// On a cell with less free power than saveCoreCount cores draw, a program lends that much, or half of its grant, to its own save.
const saveCoreCount = 4

// allowance is the power that the agent may draw for one cell. It is the sum of the cell's overhead, the power that
// no job is granted, and the grants that pay for work inside the agent: those of synthetic jobs, and the loans of
// programs. With the programs' limits it never exceeds the sensed limit. The cell's mutex guards all but the atomic fields.
type allowance struct {
	programs map[uint64]*programGrant
	// ownPower is the overhead and the free power, and jobPower is the rest.
	ownPower, jobPower int64
	// millicores is the cell's term of agent.allowedMillicores.
	millicores int64
	// ownEnergy and jobEnergy integrate those powers from the start of the meter's window to updatedAt.
	ownEnergy, jobEnergy, updatedAt int64
	// suspendedPower is the part of the overhead that suspended programs may draw.
	suspendedPower atomic.Int64
	// missingPower is the part of the overhead for which the sensed limits have no room above the safety share.
	missingPower atomic.Int64
	// load is CellDraw.agent.
	load atomic.Pointer[umbrav1.ProgramLoad]
}

func (a *allowance) getOverheadPower() int64 {
	return max(0, hardware.OverheadPowerMilliwatts-a.suspendedPower.Load()-a.missingPower.Load())
}

// getMaxSuspendedPower returns the most of the overhead that suspended programs may draw.
func (a *allowance) getMaxSuspendedPower() int64 {
	return min(suspendedMilliwatts, hardware.OverheadPowerMilliwatts-a.missingPower.Load())
}

// programGrant is the power of a program that is not suspended.
type programGrant struct {
	instance         driver.Metered
	power, lentPower int64
	// saveCount counts the operations that may borrow.
	saveCount int
}

// getReservedOverhead returns what the cell reserves for the agent besides the safety share.
func (c *cell) getReservedOverhead() (power, heat int64) {
	if c.isOverheadInSafetyShare.Load() {
		return 0, 0
	}
	return hardware.OverheadPowerMilliwatts, hardware.OverheadHeatMilliwatts
}

func (c *cell) getCorePower() int64 {
	return cmp.Or(c.corePower.Load(), hardware.DefaultCoreMilliwatts)
}

// setProgramGrant limits a program to the cores that power pays for. The caller holds the mutex.
func (c *cell) setProgramGrant(taskID uint64, instance driver.Metered, power int64) {
	a := &c.allowance
	if power == 0 { // A suspension stops the program anyway, and must not cancel its debt.
		delete(a.programs, taskID)
		return
	}
	if a.programs == nil {
		a.programs = map[uint64]*programGrant{}
	}
	grant := cmp.Or(a.programs[taskID], &programGrant{})
	a.programs[taskID], grant.instance, grant.power = grant, instance, power
	c.setLoan(grant, min(grant.lentPower, power/2))
}

func (c *cell) setLoan(grant *programGrant, lentPower int64) {
	grant.lentPower = lentPower
	grant.instance.SetCoreLimit(float64(grant.power-lentPower) / float64(c.getCorePower()))
}

// updateAllowance follows a change of reading or of the jobs' grants. The caller holds the mutex.
func (c *cell) updateAllowance(now int64, reading core.Reading) {
	a, corePower := &c.allowance, c.getCorePower()
	elapsed := max(0, now-a.updatedAt)
	a.ownEnergy, a.jobEnergy, a.updatedAt = a.ownEnergy+a.ownPower*elapsed, a.jobEnergy+a.jobPower*elapsed, a.updatedAt+elapsed

	receiveHeat := reading.TransferHeat * min(c.meter.addBytes(now, 0), reading.LinkRate) / max(1, reading.LinkRate)
	freePower := max(0, min(reading.Power-c.draw.Power, reading.Heat-c.draw.Heat-receiveHeat))
	a.ownPower, a.jobPower = a.getOverheadPower()+freePower, c.draw.Power
	for _, grant := range a.programs {
		var lentPower int64
		if grant.saveCount > 0 && freePower < saveCoreCount*corePower {
			lentPower = min(grant.power/2, saveCoreCount*corePower)
		}
		if lentPower != grant.lentPower {
			c.setLoan(grant, lentPower)
		}
		a.jobPower -= grant.power - lentPower
	}
	if millicores := 1000 * (a.ownPower + a.jobPower) / corePower; millicores != a.millicores {
		c.agent.allowedMillicores.Add(millicores - a.millicores)
		a.millicores = millicores
	}
}

// acquirePower lets an operation that saves a program draw on that program's grant until the call of release.
func (c *cell) acquirePower(ctx context.Context, operation *core.Operation) (release func()) {
	// A periodic copy may wait for its link indefinitely, and must not slow its job meanwhile.
	isCapture := operation.Kind == core.OperationCapture
	isSave := isCapture || operation.Kind == core.OperationReplicate && operation.Purpose != core.PurposePeriodic
	if !isSave || operation.Purpose == core.PurposeResult || operation.Task.GetSpec().GetExec() == nil {
		return func() {}
	}
	endImageSave := func() {}
	if isCapture && ledger.HasProcessLayout(operation.Task.Spec) {
		endImageSave = c.beginImageSave(ctx, operation.ID)
	}
	var grant *programGrant
	c.applyInput(func(int64) {
		grant = cmp.Or(c.allowance.programs[operation.ID], &programGrant{})
		grant.saveCount++
	})
	return func() {
		c.applyInput(func(int64) { grant.saveCount-- })
		endImageSave()
	}
}

// beginImageSave waits until the task's engine may save an image.
func (c *cell) beginImageSave(ctx context.Context, taskID uint64) (endSave func()) {
	// A paused engine takes a twentieth of a core, so a few that wait for their saves would use up a small allowance.
	hasSlot := false
	if c.agent.allowedMillicores.Load() < 1000 {
		select {
		case c.agent.imageSlot <- struct{}{}:
			hasSlot = true
		case <-ctx.Done():
		}
	}
	c.agent.sensor.setSaving(c, taskID, true)
	return func() {
		c.agent.sensor.setSaving(c, taskID, false)
		if hasSlot {
			<-c.agent.imageSlot
		}
	}
}
