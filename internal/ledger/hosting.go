package ledger

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// IsOnAllowedPlatform reports whether the platforms of spec include that of cell.
func IsOnAllowedPlatform(cell *ledgerpb.Cell, spec *ledgerpb.Spec) bool {
	return len(spec.Platforms) == 0 || slices.Contains(spec.Platforms, cell.Platform)
}

// CanHost reports whether the cell is on the task's platforms and meets its requirements, and its operator admits an instance. A cordoned cell keeps its own jobs.
func CanHost(cell *ledgerpb.Cell, task *ledgerpb.Task) bool {
	return (!cell.Cordoned || IsStarted(task) && task.Cell == cell.Name) && IsOnAllowedPlatform(cell, task.Spec) && MeetsRequirements(cell.Agent, task.Spec) &&
		(task.Spec.Resources == nil || task.Spec.MinPower > GetDevicePower(cell.Agent.Devices, task.Spec))
}

// CanShareStorage reports whether task may move with Move.SharesStorage.
func CanShareStorage(task *ledgerpb.Task) bool {
	return task.Spec.CoveredUnpackedBytes > 0 && IsStarted(task)
}
