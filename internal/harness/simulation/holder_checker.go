package simulation

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// checkHolderHealth checks that the new checkpoint of task has three healthy holders, or all that the shard has. The source of a move counts too.
func (l *ledgerChecker) checkHolderHealth(old, task *ledgerpb.Task) {
	var healthyCount, holderCount int
	for _, cell := range l.cells {
		isHealthy := cell.Liveness != ledgerpb.Liveness_LIVENESS_LOST && !cell.Draining && !cell.Telemetry.GetDegraded() && cell.Quarantine == nil
		if isHealthy {
			healthyCount++
		}
		if slices.Contains(task.Checkpoint.Holders, cell.Name) && (isHealthy || old.Move != nil && cell.Name == old.Cell) {
			holderCount++
		}
	}
	if holderCount < min(3, healthyCount) {
		l.cluster.Failf("P3: task %d acknowledged a checkpoint on %v, of which %d count, with %d healthy cells", task.Id, task.Checkpoint.Holders, holderCount, healthyCount)
	}
}
