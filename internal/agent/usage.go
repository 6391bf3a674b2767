package agent

import (
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// measureUsage returns the task's usage including that of its instance here, or nil
// if no program of it has started under epoch. The caller holds the mutex.
func (c *cell) measureUsage(instance *ledgerpb.Instance) *ledgerpb.Usage {
	w := c.workspaces[instance.GetTaskId()]
	if w == nil || w.metered == nil || w.epoch != instance.Epoch {
		return nil
	}
	usage, _ := w.metered.GetUsage()
	return &ledgerpb.Usage{
		CpuTime:         w.earlierUsage.GetCpuTime() + usage.CPUTime.Milliseconds(),
		PeakMemoryBytes: max(w.earlierUsage.GetPeakMemoryBytes(), usage.PeakMemoryBytes),
		InputBytes:      w.earlierUsage.GetInputBytes() + w.staging.GetReceivedBytes(),
	}
}

// beginMetering makes the instance that has just started count toward the usage of task.
func (w *workspace) beginMetering(task *ledgerpb.Task) {
	metered, _ := w.instance.(driver.Metered)
	w.cell.applyInput(func(int64) { w.metered, w.earlierUsage = metered, task.Usage })
}
