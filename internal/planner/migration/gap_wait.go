package migration

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/gaps"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// wouldMissDeadlineInGap reports whether a planned gap may interrupt a move of the task after its stop signal, and end too late for
// it, although the job would finish in place. A signal cannot be undone, so that job would wait in its last call for the whole gap.
// A job that is evicted, or whose cell is failing or is switched off before the deadline, has no such choice.
func (m *Manager) wouldMissDeadlineInGap(now int64, task *ledgerpb.Task) bool {
	cell, gracePeriod := m.state.Cell(task.Cell).Record, lifecycle.GetGracePeriod(now, task)
	gapStart, gapEnd, hasGap := m.state.GetNextGap(cell.Platform, now)
	if !hasGap || gapEnd == timeline.Forever || gracePeriod == 0 || task.Eviction != nil || m.isFailing(task.Cell) || lifecycle.ComputeUncoveredWork(task) > 0 ||
		ledger.IsOverrunning(task) || len(cell.MaintenanceWindows) > 0 && cell.MaintenanceWindows[0].Start < max(gapEnd, task.Spec.Deadline) {
		return false
	}
	transferTime := signalledTransferFactor * m.replicas.EstimateTransferTime(task.Cell, m.EstimateMoveBytes(task))
	return now+gracePeriod+transferTime > gapStart-gaps.DeliveryMargin && gapEnd > lifecycle.ComputeLatestHandoff(now, task)-transferTime-handoffMargin
}
