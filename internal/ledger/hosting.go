package ledger

import "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"

// CanHost reports whether the cell meets the task's requirements, and its operator admits an instance. A cordoned cell keeps its own jobs.
func CanHost(cell *ledgerpb.Cell, task *ledgerpb.Task) bool {
	return (!cell.Cordoned || IsStarted(task) && task.Cell == cell.Name) && MeetsRequirements(cell.Agent, task.Spec) &&
		(task.Spec.Resources == nil || task.Spec.MinPower > GetDevicePower(cell.Agent.Devices, task.Spec))
}

// CanShareStorage reports whether task may move with Move.SharesStorage.
func CanShareStorage(task *ledgerpb.Task) bool {
	return task.Spec.CoveredUnpackedBytes > 0 && IsStarted(task)
}
