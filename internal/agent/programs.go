package agent

import (
	"cmp"
	"math"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/hardware"
	"github.com/kobalt-orbital/umbra/internal/driver"
)

// cpuWindow is the least time over which a program's CPU time is averaged. It spans many stops of a throttled one.
const cpuWindow = 4 * time.Second

// programMeter averages the CPU time that one program uses under its present grant.
type programMeter struct {
	instance          driver.Metered
	grantedMilliwatts int64
	// windowStart is the measurement that began the window. Until isStarted is set, it precedes the grant.
	windowStart driver.Usage
	isStarted   bool
	millicores  int64
}

func (m *programMeter) addUsage(usage driver.Usage) {
	elapsed := usage.Age - m.windowStart.Age
	if !m.isStarted && elapsed > 0 {
		m.windowStart, m.isStarted = usage, true
	} else if elapsed >= cpuWindow {
		m.windowStart, m.millicores = usage, int64(1000*(usage.CPUTime-m.windowStart.CPUTime).Seconds()/elapsed.Seconds())
	}
}

// limitProgramCores limits a program to the cores that its share of the power pays for, and has the sensor told what it uses.
func (c *cell) limitProgramCores(w *workspace, share float64) {
	instance, isMetered := w.instance.(driver.Metered)
	if !isMetered {
		return
	}
	grantedMilliwatts := int64(math.Round(share * float64(w.job.Task.Spec.Power)))
	if grantedMilliwatts > 0 { // A suspension stops the program anyway, and must not cancel its debt.
		instance.SetCoreLimit(float64(grantedMilliwatts) / float64(cmp.Or(c.corePower.Load(), hardware.DefaultCoreMilliwatts)))
	}
	usage, _ := instance.GetUsage()
	s := c.agent.sensor
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.programs[c] == nil {
		s.programs[c] = map[uint64]*programMeter{}
	}
	s.programs[c][w.taskID] = &programMeter{instance: instance, grantedMilliwatts: grantedMilliwatts, windowStart: usage}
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
	for _, meter := range s.programs[c] {
		if meter.millicores > 0 {
			loads = append(loads, &umbrav1.ProgramLoad{GrantedMilliwatts: meter.grantedMilliwatts, Millicores: meter.millicores})
		}
	}
	return loads
}
