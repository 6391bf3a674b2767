package agent

import (
	"math"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// cpuWindow is the least time over which a program's CPU time is averaged. It spans many stops of a throttled one.
const cpuWindow = 4 * time.Second

// suspendedMilliwatts of the overhead pay for the thousandth of a core that each suspended program keeps. Further ones are halted.
const suspendedMilliwatts = 500

// programMeter averages the CPU time that one program uses under its present grant.
type programMeter struct {
	instance          driver.Metered
	grantedMilliwatts int64
	// windowStart is the measurement that began the window. Until isStarted is set, it precedes the grant.
	windowStart driver.Usage
	isStarted   bool
	millicores  int64
	// isSaving is set while the engine may save an image. That CPU time counts as the agent's.
	isSaving bool
}

func (m *programMeter) addUsage(usage driver.Usage) {
	elapsed := usage.Age - m.windowStart.Age
	if !m.isStarted {
		m.windowStart, m.isStarted = usage, elapsed > 0 && !usage.PrecedesGrant && !m.isSaving
	} else if elapsed >= cpuWindow {
		m.windowStart, m.millicores = usage, int64(1000*(usage.CPUTime-m.windowStart.CPUTime).Seconds()/elapsed.Seconds())
	}
}

func (c *cell) computeCoreCount(milliwatts int64) float64 {
	return float64(milliwatts) / float64(c.getCorePower())
}

// grantPower gives an instance its share. A program is limited to the cores that the share pays for, and the sensor is told what it uses.
func (c *cell) grantPower(w *workspace, share float64) {
	instance, isMetered := w.instance.(driver.Metered)
	if !isMetered {
		w.instance.SetPowerShare(share)
		return
	}
	grantedMilliwatts := int64(math.Round(share * float64(w.job.Task.Spec.Power)))
	if w.powerCap != 0 {
		grantedMilliwatts = w.powerCap
	}
	w.need.samples = [2]driver.Usage{}
	// A device cannot be throttled, so it takes its part first, and a grant that does not exceed that part suspends the job.
	devicePower := ledger.GetDevicePower(c.agent.Devices, w.job.Task.Spec)
	if grantedMilliwatts = max(0, grantedMilliwatts-devicePower); grantedMilliwatts == 0 && devicePower > 0 {
		share = 0
	}
	now := c.agent.getTime()
	w.poweredTime, w.grantedAt, w.share = w.getPoweredTime(now), now, share
	c.setProgramGrant(w.taskID, instance, grantedMilliwatts)
	w.instance.SetPowerShare(share)
	usage, _ := instance.GetUsage()
	s := c.agent.sensor
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.programs[c] == nil {
		s.programs[c] = map[uint64]*programMeter{}
	}
	s.programs[c][w.taskID] = &programMeter{instance: instance, grantedMilliwatts: grantedMilliwatts, windowStart: usage}
	if grantedMilliwatts == 0 && (devicePower > 0 || s.sumSuspendedPower(c) > c.allowance.getMaxSuspendedPower()) {
		instance.Halt()
	}
}

// setSaving sets programMeter.isSaving if the task's program is suspended, and so has no grant for its save.
func (s *sensor) setSaving(c *cell, taskID uint64, isSaving bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if meter := s.programs[c][taskID]; meter != nil && meter.grantedMilliwatts == 0 {
		meter.isSaving, meter.isStarted = isSaving, false
		meter.windowStart, _ = meter.instance.GetUsage()
	}
}

// sumSuspendedPower returns what a cell's suspended programs may draw unless they are halted. The caller holds the mutex.
func (s *sensor) sumSuspendedPower(c *cell) int64 {
	var millicores int64
	for _, meter := range s.programs[c] {
		if meter.grantedMilliwatts == 0 {
			millicores++
		}
	}
	return millicores * c.getCorePower() / 1000
}

var _ core.Halting = (*cell)(nil)

// HaltInstance implements core.Halting.
func (c *cell) HaltInstance(taskID uint64) {
	if w := c.workspaces[taskID]; w != nil && w.metered != nil {
		w.metered.Halt()
	}
}

// timeLimitMargin is the milliseconds after its time limit at which a sandbox stops by itself. It exceeds
// the interval at which that learns of a later limit, so only the job of a stalled agent stops that way.
const timeLimitMargin = 600

var _ core.TimeLimiting = (*cell)(nil)

// SetTimeLimit implements core.TimeLimiting.
func (c *cell) SetTimeLimit(taskID uint64, time int64) {
	if w := c.workspaces[taskID]; w != nil {
		w.timeLimit.Store(time)
	}
}

// meterPrograms queues the draw of each cell whose programs' loads have changed. The caller holds the mutex.
func (s *sensor) meterPrograms() {
	for c, meters := range s.programs {
		for taskID, meter := range meters {
			usage, hasEnded := meter.instance.GetUsage()
			previous := meter.millicores
			meter.addUsage(usage)
			if hasEnded {
				delete(meters, taskID)
			}
			if hasEnded || meter.millicores != previous {
				s.markDrawPending(c)
			}
		}
		if len(meters) == 0 {
			delete(s.programs, c)
		}
	}
}

// listProgramLoads returns the loads of a cell's programs that use CPU time. The caller holds the mutex.
func (s *sensor) listProgramLoads(c *cell) (loads []*umbrav1.ProgramLoad) {
	c.allowance.suspendedPower.Store(min(c.allowance.getMaxSuspendedPower(), s.sumSuspendedPower(c)))
	suspended := &umbrav1.ProgramLoad{GrantedMilliwatts: c.allowance.getMaxSuspendedPower()}
	for _, meter := range s.programs[c] {
		if meter.grantedMilliwatts == 0 {
			suspended.Millicores += meter.millicores
		} else if meter.millicores > 0 {
			loads = append(loads, &umbrav1.ProgramLoad{GrantedMilliwatts: meter.grantedMilliwatts, Millicores: meter.millicores})
		}
	}
	if suspended.Millicores > 0 {
		loads = append(loads, suspended)
	}
	return loads
}

// measureUsage returns the task's usage including that of its instance here, or nil
// if no program of it has started under epoch. The caller holds the mutex.
func (c *cell) measureUsage(instance *ledgerpb.Instance) *ledgerpb.Usage {
	w := c.workspaces[instance.GetTaskId()]
	if w == nil || w.metered == nil || w.epoch != instance.Epoch {
		return nil
	}
	usage, _ := w.metered.GetUsage()
	energy := c.getCorePower()*usage.CPUTime.Milliseconds() + ledger.GetDevicePower(c.agent.Devices, w.job.Task.Spec)*w.getPoweredTime(c.agent.getTime())
	return &ledgerpb.Usage{
		Energy:          w.earlierUsage.GetEnergy() + energy,
		CpuTime:         w.earlierUsage.GetCpuTime() + usage.CPUTime.Milliseconds(),
		ThrottledTime:   w.earlierUsage.GetThrottledTime() + usage.ThrottledTime.Milliseconds(),
		PeakMemoryBytes: max(w.earlierUsage.GetPeakMemoryBytes(), usage.PeakMemoryBytes),
		InputBytes:      w.earlierUsage.GetInputBytes() + w.staging.GetReceivedBytes(),
	}
}

// getPoweredTime returns the milliseconds for which the program has not been suspended by now.
func (w *workspace) getPoweredTime(now int64) int64 {
	if w.share == 0 {
		return w.poweredTime
	}
	return w.poweredTime + now - w.grantedAt
}

// beginMetering makes the instance that has just started count toward the usage of task.
func (w *workspace) beginMetering(task *ledgerpb.Task) {
	metered, _ := w.instance.(driver.Metered)
	w.cell.applyInput(func(int64) { w.metered, w.earlierUsage = metered, task.Usage })
}
