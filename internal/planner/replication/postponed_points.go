package replication

import (
	"maps"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// An inventory has only the count of a version's outputs, so a restore cannot make a point of one with staged outputs. The cell's
// own report lists them, but arrives before the task has a checkpoint to continue. The leader keeps it until the restore finishes.

// PostponedPoint is a recovery point that a cell has reported during a reconciliation.
type PostponedPoint struct {
	TaskID uint64
	Cell   string
	Report *ledgerpb.CheckpointReport
}

// PostponePoint keeps point, which may be nil, if it is the newest that the backup's instance, fenced, has saved.
func (m *Manager) PostponePoint(id uint64, fenced *ledgerpb.FencedInstance, point *ledgerpb.CheckpointReport) {
	content := point.GetCheckpoint().GetContent()
	if content.GetEpoch() != fenced.Epoch || ledger.CompareVersions(content, m.postponedPoints[id].Report.GetCheckpoint().GetContent()) < 0 {
		return
	}
	if m.postponedPoints == nil {
		m.postponedPoints = map[uint64]PostponedPoint{}
	}
	m.postponedPoints[id] = PostponedPoint{id, fenced.Cell, ledger.CopyMessage(point)}
}

// TakePostponedPoints removes and returns the postponed points, in the order of their tasks.
func (m *Manager) TakePostponedPoints() (points []PostponedPoint) {
	for _, id := range slices.Sorted(maps.Keys(m.postponedPoints)) {
		points = append(points, m.postponedPoints[id])
	}
	m.postponedPoints = nil
	return points
}
