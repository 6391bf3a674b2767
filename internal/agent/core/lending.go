package core

import (
	"cmp"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// A lower need is reported only if it is at most maxReportedPercent of the recorded one.
const maxReportedPercent = 90

// Lending is an [Effects] that measures its programs, and can hold one below its power share.
type Lending interface {
	// SetPowerCap precedes each SetPowerShare. Unless it is 0, power bounds the draw of the task's driver instance,
	// and Cell.SetNeededPower must follow as soon as the job reaches it.
	SetPowerCap(taskID uint64, power int64)
}

// loan is what an instance needs of its power.
type loan struct {
	// entitled is the load of the profile. While the cell lends, instance.demand is only the needed part of it.
	entitled load
	// neededPower is 0 until it is measured.
	neededPower int64
	// reportAt is the earliest time of the next report of the same neededPower.
	reportAt int64
	isLessee bool
}

// lending lowers the jobs' caps to their needs while the leases would not fit otherwise. The grants are then
// divided as in a cut, so the caps never exceed the limit, and a job that needs more again takes it from a lease.
type lending struct {
	isActive    bool
	lesseeCount int
	// entitled is the total of the jobs.
	entitled load
}

// SetNeededPower sets the cap that would not slow the running instance of a task, and reports whether that has changed.
func (c *Cell) SetNeededPower(taskID uint64, power int64) bool {
	j := c.findJob(taskID)
	if j == nil || j.phase != phaseRunning || !c.setJobNeed(j, power) {
		return false
	}
	c.wakeJob(taskID)
	return true
}

// setJobNeed reports whether it has changed the need.
func (c *Cell) setJobNeed(j *job, power int64) bool {
	spec := j.origin.Spec
	power = min(max(power, ledger.GetMinNeededPower(spec, c.recordedAgent.GetDevices())), spec.Power)
	if power == j.loan.neededPower {
		return false
	}
	j.loan.neededPower, j.loan.reportAt = power, 0
	return true
}

// advanceLoan counts the job's lease, and makes its record follow its need.
func (c *Cell) advanceLoan(j *job) {
	isRunning := j.phase == phaseRunning && !j.hasEnded
	c.setLessee(j, isRunning && j.task.Lease != nil)
	if !isRunning {
		return
	}
	c.meterSyntheticJob(j)
	needed, recorded := j.loan.neededPower, cmp.Or(j.task.NeededPower, j.task.Spec.Power)
	isOutdated := needed > recorded || needed != 0 && 100*needed <= maxReportedPercent*recorded
	if isOutdated && c.isSynchronized && c.isDue(j, j.loan.reportAt) {
		c.sendReport(&ledgerpb.Report{Kind: &ledgerpb.Report_Draw{Draw: &ledgerpb.DrawReport{Instance: j.getInstance(), NeededPower: needed}}})
		j.loan.reportAt = c.now + reportTimeout
		j.wakeBy(j.loan.reportAt)
	}
}

func (c *Cell) setLessee(j *job, isLessee bool) {
	if isLessee && !j.loan.isLessee {
		c.lending.lesseeCount++
	} else if j.loan.isLessee && !isLessee {
		c.lending.lesseeCount--
	}
	j.loan.isLessee = isLessee
}

// setEntitlement records the load of the job's profile, and returns its demand.
func (c *Cell) setEntitlement(j *job, entitled load) load {
	c.lending.entitled, j.loan.entitled = c.lending.entitled.add(entitled).subtract(j.loan.entitled), entitled
	if needed := j.loan.neededPower; c.lending.isActive && needed != 0 && needed < entitled.power {
		return entitled.scaleTo(needed)
	}
	return entitled
}

// isCapped reports whether the job has all that it needs, and that is less than its profile grants.
func (j *job) isCapped() bool { return j.granted == j.demand && j.demand.power < j.loan.entitled.power }

// updateLending starts or ends the lending. Out of contact, backfill always has a use for lent power.
func (c *Cell) updateLending() {
	reading := c.budget.reading
	limit := load{reading.Power, reading.Heat - reading.TransferHeat/minReceiveDivisor}
	isActive := c.lending.lesseeCount > 0 && !c.lending.entitled.fitsIn(limit) || !c.isSynchronized && len(c.backfill.candidates) > 0
	if isActive == c.lending.isActive {
		return
	}
	c.lending.isActive = isActive
	for _, j := range c.jobs.all {
		if j.loan.neededPower != 0 {
			c.visitJob(j)
			c.setDemand(j, j.loan.entitled)
		}
	}
}

// setDriverPower passes the job's grant to its driver. A job at its need keeps its whole share, which also bounds its cores.
func (c *Cell) setDriverPower(j *job) {
	share, powerCap := float64(j.granted.power)/float64(j.origin.Spec.Power), int64(0)
	if lender, canLend := c.effects.(Lending); canLend {
		if j.isCapped() {
			share, powerCap = 1, j.granted.power
		}
		lender.SetPowerCap(j.id, powerCap)
	}
	c.publishTimeLimit(j)
	c.effects.SetPowerShare(j.id, share)
}
