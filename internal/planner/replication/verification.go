package replication

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// Each holder of an acknowledged checkpoint reads the whole state, however small the delta was. For a recovery point of
// more than maxAlwaysReadBytes it reads only the delta. So the disks bound how often a large state is acknowledged.
const (
	maxAlwaysReadBytes = 64 << 20
	// verificationBytesPerMillisecond is the assumed rate at which one cell may read for periodic acknowledgements.
	verificationBytesPerMillisecond = 1_000_000
)

// computeVerificationInterval returns the shortest interval of acknowledgements for which the task's
// share of a disk suffices. The periodic copies of a platform share its cells' disks equally.
func (m *Manager) computeVerificationInterval(task *ledgerpb.Task, cell *ledger.Cell) int64 {
	stateBytes := ledger.GetSavedStateBytes(task)
	if stateBytes <= maxAlwaysReadBytes || !m.mayTakePoints(task) {
		return 0
	}
	platform := m.platforms.find(cell.Record.Platform)
	copiesPerCell := 1 + platform.traffic.chargeCount/int64(len(platform.Cells))
	return min(stateBytes/verificationBytesPerMillisecond*copiesPerCell, 2*task.Spec.Duration)
}
