package agent

import (
	"runtime"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

// pacedShare of the allowance leaves the rest for the limiter's bursts within one cpuWindow.
const pacedShare = 0.75

// getPacedCoreCount is positive, since a limiter without a rate keeps no debt.
func (a *agent) getPacedCoreCount() float64 {
	return pacedShare * float64(max(1, a.allowedMillicores.Load())) / 1000
}

// runCPUMeter holds the agent's bulk work to the cells' allowances, and tells the sensor what the agent draws.
func (a *agent) runCPUMeter() {
	if a.CPULimiter == nil {
		return
	}
	a.CPULimiter.SetRate(a.getPacedCoreCount)
	// Closed cells no longer update their allowances, and a shutdown must still store the results of exited jobs.
	defer a.CPULimiter.SetRate(func() float64 { return float64(runtime.NumCPU()) })
	for startedAt, initialTime := a.getTime(), a.CPULimiter.MeasureUsedTime(); wait.Sleep(a.ctx, cpuWindow); {
		now, usedTime := a.getTime(), a.CPULimiter.MeasureUsedTime()
		a.meterWindow(now-startedAt, usedTime-initialTime)
		startedAt, initialTime = now, usedTime
	}
}

// meterWindow ends a window of the given milliseconds, in which the process has had usedTime. What the
// jobs' grants have not paid for is divided among the cells in proportion to their own allowances.
func (a *agent) meterWindow(duration int64, usedTime time.Duration) {
	ownPowers := make([]int64, len(a.cells))
	var ownCoreCount float64
	unpaidCoreCount := float64(usedTime.Milliseconds()) / float64(duration)
	for index, c := range a.cells {
		c.applyInput(func(int64) {}) // It integrates the allowance up to now.
		c.mutex.Lock()
		coreEnergy := float64(c.getCorePower() * duration)
		ownPowers[index] = max(1, c.allowance.ownEnergy/duration) // Cells without any allowance share the excess too.
		ownCoreCount += float64(ownPowers[index]*duration) / coreEnergy
		unpaidCoreCount -= float64(c.allowance.jobEnergy) / coreEnergy
		c.allowance.ownEnergy, c.allowance.jobEnergy = 0, 0
		c.mutex.Unlock()
	}
	for index, c := range a.cells {
		var load *umbrav1.ProgramLoad
		if power := float64(ownPowers[index]) * unpaidCoreCount / ownCoreCount; int64(power) > c.allowance.getOverheadPower() {
			load = &umbrav1.ProgramLoad{GrantedMilliwatts: ownPowers[index], Millicores: 1000 * int64(power) / c.getCorePower()}
		}
		if c.allowance.load.Swap(load) != load {
			a.sensor.repeatDraw(c)
		}
	}
}

// reportMeasurements keeps each cell's overhead, and the state sizes and needs of its programs, current in the ledger.
func (a *agent) reportMeasurements() {
	for wait.Sleep(a.ctx, heartbeatInterval) {
		for _, c := range a.cells {
			c.reportMeasurements()
			c.estimateNeeds()
		}
	}
}

func (c *cell) reportMeasurements() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hasLease && !c.isReadingUnavailable.Load() {
		c.core.RecordOverhead(c.getReservedOverhead())
	}
	for taskID, grant := range c.allowance.programs {
		// A program that has only just started has yet to build its state.
		if usage, hasEnded := grant.instance.GetUsage(); !hasEnded && usage.Age >= cpuWindow && usage.PeakMemoryBytes > 0 {
			c.core.RecordStateSize(taskID, usage.StateBytes, usage.PeakMemoryBytes)
		}
	}
}
