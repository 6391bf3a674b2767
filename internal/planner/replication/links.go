package replication

import (
	"cmp"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// Each move and pending save reserves time on the backplane of its platform. The reservations follow from the tasks'
// records, so a new leader has the same ones. The planner does not know the progress of a move, and
// therefore reserves all of its bytes from the present time on until it ends. So it does for a save, which a cut may advance.

// countTransfer adds the reservation of task, which may be nil, to its platform if sign is 1, and removes it if sign is -1.
func (m *Manager) countTransfer(task *ledgerpb.Task, sign int64) {
	isMoving := len(task.GetMove().GetChain()) > 0
	if !isMoving && !awaitsSave(task) {
		return
	}
	switch platform := m.FindPlatformOf(task.Cell); {
	case platform == nil:
	case !isMoving:
		platform.pendingSaveBytes += sign * ledger.EstimateStateBytes(task)
	case sign > 0:
		platform.SenderIDs.Add(task.Id)
	default:
		platform.SenderIDs.Remove(task.Id)
	}
}

// awaitsSave reports whether task, which may be nil, must save for its eviction, and has yet to begin the move that does so.
func awaitsSave(task *ledgerpb.Task) bool {
	return ledger.IsStarted(task) && task.Eviction.GetSignalAt() != 0 && len(task.Move.GetChain()) == 0
}

// newIdleLink returns the platform's backplane without reservations.
func (d *Platform) newIdleLink() timeline.Link {
	return timeline.NewLink(timeline.LinkRate{BytesPerSecond: d.GetBackplaneRate()})
}

// buildLink returns the backplane of the task's cell with the reservations of all other tasks.
func (m *Manager) buildLink(now int64, task *ledgerpb.Task) timeline.Link {
	platform := m.FindPlatformOf(task.Cell)
	link := platform.newIdleLink()
	for _, id := range platform.SenderIDs {
		if id != task.Id {
			link.ReserveTransfer(EstimateMoveBytes(m.state, m.state.Task(id)), now)
		}
	}
	saveBytes := platform.pendingSaveBytes
	if own := m.state.Task(task.Id); awaitsSave(own) && own.Cell == task.Cell {
		saveBytes -= ledger.EstimateStateBytes(own)
	}
	link.ReserveTransfer(saveBytes, now)
	return link
}

// PlanTransfer returns the earliest transfer of byteCount from the task's cell, from earliestStart on, beside the reservations of other tasks.
func (m *Manager) PlanTransfer(now int64, task *ledgerpb.Task, byteCount, earliestStart int64) timeline.Transfer {
	link := m.buildLink(now, task)
	return link.PlanTransfer(byteCount, earliestStart)
}

// EstimateTransferTime returns the milliseconds that byteCount takes on the named cell's backplane, if it goes before every reservation.
func (m *Manager) EstimateTransferTime(cellName string, byteCount int64) int64 {
	if byteCount == 0 {
		return 0
	}
	link, now := m.FindPlatformOf(cellName).newIdleLink(), m.state.Time()
	return min(link.PlanTransfer(byteCount, now).End-now, maxTransferTime)
}

// maxTransferTime, in milliseconds, is beyond any deadline. It keeps multiples of an estimate from overflowing.
const maxTransferTime = 1 << 50

// EstimateMoveBytes returns the bytes that the source must send to move the task. Before
// the move has a chain, it assumes a receiver that holds the last version that has left the cell.
func EstimateMoveBytes(state *ledger.State, task *ledgerpb.Task) int64 {
	held := ledger.FindOffCellCheckpoint(task)
	if chain := task.Move.GetChain(); len(chain) > 0 {
		object := state.Object(task.Id)
		held = ledger.FindHeldCheckpoint(task, object, chain[0])
		if ledger.FindReplica(object, chain[0]).GetFetching() {
			held = task.Checkpoint
		}
	}
	stateBytes := ledger.EstimateStateBytes(task)
	if !ledger.HasData(held.GetContent()) {
		return stateBytes
	}
	// The declared share is one of the declared size.
	share := min(1, EstimateDirtyShare(task, ledger.ComputeUnsavedTime(task, held, state.Time())))
	byteCount := int64(share * float64(ledger.GetCheckpointBytes(task.Spec)))
	if task.MeasuredStateBytes > 0 {
		byteCount = max(byteCount, stateBytes-held.Content.StateBytes)
	}
	return min(stateBytes, byteCount)
}

// EstimateDirtyShare returns the share of its state that the job is declared to rewrite in runTime.
func EstimateDirtyShare(task *ledgerpb.Task, runTime int64) float64 {
	return float64(task.Spec.DirtyMillionths) / 1e6 * float64(runTime) / float64(cmp.Or(ledger.GetReplicationInterval(task), task.Spec.Duration))
}
