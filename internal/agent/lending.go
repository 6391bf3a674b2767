package agent

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger"
)

const (
	// drawWindow is the least time over which a draw is averaged. The kernel renews a job's quota every 100 ms.
	drawWindow = 90 * time.Millisecond
	// needPollInterval is how often the measurements of capped programs are read.
	needPollInterval = 20 * time.Millisecond
	// A peak counts for one to two periods. A period is a part in peakPeriodDivisor of the observed time, within these bounds.
	minPeakPeriod, maxPeakPeriod = 5 * time.Second, 5 * time.Minute
	peakPeriodDivisor            = 4
	// A program needs its peak draw plus needMarginPercent. One that draws saturationPercent of its cap may need
	// more: the sandbox lets it have 95% of the cap.
	needMarginPercent, saturationPercent = 15, 91
	// A need is a multiple of the declared power divided by needStepCount, so a slow rise causes few reports.
	needStepCount = 64
)

// needEstimator derives from a program's CPU time the cap that would not slow it.
type needEstimator struct {
	// samples holds the last two measurements under the present grant, the newest last. Their Age is 0 until then.
	samples [2]driver.Usage
	// observedTime is for how long the program has had power. The present period ends when that reaches periodEnd.
	observedTime, periodEnd time.Duration
	// These are the highest needs in milliwatts.
	peak, previousPeak int64
	// imageEndAge is the Age of the last measurement that may precede the end of an image's save.
	imageEndAge atomic.Int64
}

// addUsage takes a measurement of a program whose cap is capPower, at corePower for each core.
func (e *needEstimator) addUsage(usage driver.Usage, capPower, declaredPower, corePower int64) {
	last := e.samples[1]
	if usage.Age <= last.Age {
		return
	}
	first := last
	if usage.Age-last.Age < drawWindow {
		first = e.samples[0]
	}
	if e.samples = [2]driver.Usage{last, usage}; first.Age == 0 || usage.Age-first.Age < drawWindow {
		return
	}
	if e.observedTime += usage.Age - last.Age; e.observedTime >= e.periodEnd {
		e.previousPeak, e.peak = e.peak, 0
		e.periodEnd = e.observedTime + min(max(minPeakPeriod, e.observedTime/peakPeriodDivisor), maxPeakPeriod)
	}
	draw := int64(float64(corePower) * (usage.CPUTime - first.CPUTime).Seconds() / (usage.Age - first.Age).Seconds())
	need := draw * (100 + needMarginPercent) / 100
	if 100*draw >= saturationPercent*capPower {
		need = declaredPower
	}
	e.peak = max(e.peak, need)
}

// addGrantUsage is addUsage for a program whose save may have a part of grant. That
// may last indefinitely while the program runs on, so what it leaves counts as the cap.
func (e *needEstimator) addGrantUsage(usage driver.Usage, grant *programGrant, declaredPower, corePower int64) {
	if usage.PrecedesGrant || e.samples[1].Age <= time.Duration(e.imageEndAge.Load()) {
		e.samples = [2]driver.Usage{}
	}
	if !usage.PrecedesGrant {
		e.addUsage(usage, grant.power-grant.lentPower, declaredPower, corePower)
	}
}

// excludeImageSave keeps the CPU time of a job's engine, until the call of end, from counting as the job's need. It needs no mutex.
func (e *needEstimator) excludeImageSave(instance driver.Metered) (end func()) {
	e.imageEndAge.Store(math.MaxInt64)
	return func() {
		usage, _ := instance.GetUsage()
		e.imageEndAge.Store(int64(usage.Age))
	}
}

// getNeed returns declaredPower until the program has been observed for two periods.
func (e *needEstimator) getNeed(declaredPower int64) int64 {
	if e.observedTime < 2*minPeakPeriod {
		return declaredPower
	}
	step := max(1, declaredPower/needStepCount)
	return min(declaredPower, (max(e.peak, e.previousPeak)+step-1)/step*step)
}

var _ core.Lending = (*cell)(nil)

// SetPowerCap implements core.Lending.
func (c *cell) SetPowerCap(taskID uint64, power int64) {
	w := c.workspaces[taskID]
	watchable, isWatchable := w.instance.(driver.Watchable)
	if isWatchable && (power != 0) != (w.powerCap != 0) {
		watchable.SetWatched(power != 0)
	}
	if w.powerCap = power; isWatchable && power != 0 {
		c.hasCappedPrograms.Store(true)
		c.agent.capLowered.Notify()
	}
}

// watchCappedPrograms returns lent power to each program as soon as it reaches its cap. It sleeps while none is capped.
func (a *agent) watchCappedPrograms() {
	for {
		select {
		case <-a.capLowered:
		case <-a.ctx.Done():
			return
		}
		for isAnyCapped := true; isAnyCapped && wait.Sleep(a.ctx, needPollInterval); {
			isAnyCapped = false
			for _, c := range a.cells {
				if c.hasCappedPrograms.Load() {
					isAnyCapped = true
					c.estimateNeeds()
				}
			}
		}
	}
}

// estimateNeeds tells the core what each running program needs, if that has changed.
func (c *cell) estimateNeeds() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isAnyCapped, isChanged := false, false
	for taskID, grant := range c.allowance.programs {
		w := c.workspaces[taskID]
		usage, hasEnded := grant.instance.GetUsage()
		if w == nil || hasEnded {
			continue
		}
		// The estimator measures CPU time, and the job's devices always count with their highest draw.
		devicePower := ledger.GetDevicePower(c.agent.Devices, w.job.Task.Spec)
		declaredPower := w.job.Task.Spec.Power - devicePower
		w.need.addGrantUsage(usage, grant, declaredPower, c.getCorePower())
		isChanged = c.core.SetNeededPower(taskID, devicePower+w.need.getNeed(declaredPower)) || isChanged
		isAnyCapped = isAnyCapped || w.powerCap != 0
	}
	if c.hasCappedPrograms.Store(isAnyCapped); isChanged {
		c.advanceCore(c.readClock())
	}
}
