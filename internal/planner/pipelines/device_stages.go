package pipelines

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// The wait of its first stages shows whether a pipeline gets power, but not whether a later stage will get a device.
// So the stages that already wait for devices decide about new pipelines that need the same kind.

// maxDeviceWaiterScan bounds the waiting stages that one review reads.
const maxDeviceWaiterScan = 64

// observeDeviceStage keeps Manager.deviceWaiters current. task is the live record of the stage with the given id, or nil.
func (m *Manager) observeDeviceStage(id uint64, old, task *ledgerpb.Task) {
	if task.GetSpec().GetResources() != nil && ledger.ContinuesPipeline(task) && task.Epoch == 0 {
		m.deviceWaiters.Insert(id)
	} else if old.GetSpec().GetResources() != nil {
		m.deviceWaiters.Delete(id)
	}
}

// lacksDevices reports whether pipeline needs a kind of device for which an urgent stage waits that would precede it: one of its tenant, or of a higher priority.
func (m *Manager) lacksDevices(now int64, pipeline *outline) (isLacking bool) {
	index := slices.IndexFunc(pipeline.tasks, func(task *ledgerpb.Task) bool { return task.Spec.Resources != nil })
	if index < 0 {
		return false
	}
	task, count := pipeline.tasks[index], 0
	m.deviceWaiters.Scan(func(id uint64) bool {
		waiter := m.state.Task(id)
		rank := ledger.GetPriorityRank(waiter.Spec)
		isLacking = waiter.Spec.Resources.Kind == task.Spec.Resources.Kind && now >= ComputeUrgentTime(waiter) &&
			(rank > pipeline.rank || rank == pipeline.rank && waiter.Tenant == task.Tenant)
		count++
		return !isLacking && count < maxDeviceWaiterScan
	})
	return isLacking
}
