package lifecycle

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// HasRecentlyFailedOn reports whether the task still prefers other cells to the named one, on which an instance has failed.
func HasRecentlyFailedOn(now int64, task *ledgerpb.Task, cellName string) bool {
	restart := task.Restart
	return now < restart.GetAvoidUntil() && (restart.Cell == cellName || slices.Contains(restart.FailedCells, cellName))
}
