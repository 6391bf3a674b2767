package replication

import (
	"cmp"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// Each move reserves time on the backplane of its source's platform. The reservations follow from the tasks'
// records, so a new leader has the same ones. The planner does not know the progress of a move, and
// therefore reserves all of its bytes from the present time on until it ends.

// observeTransfers observes the replacement of old by task. Either may be nil.
func (m *Manager) observeTransfers(old, task *ledgerpb.Task) {
	if reservesLink(old) {
		if platform := m.FindPlatformOf(old.Cell); platform != nil {
			platform.senderIDs.Remove(old.Id)
		}
	}
	if reservesLink(task) {
		m.FindPlatformOf(task.Cell).senderIDs.Add(task.Id)
	}
}

func reservesLink(task *ledgerpb.Task) bool { return len(task.GetMove().GetChain()) > 0 }

// newIdleLink returns the platform's backplane without reservations.
func (d *Platform) newIdleLink() timeline.Link {
	return timeline.NewLink(timeline.LinkRate{BytesPerSecond: d.GetBackplaneRate()})
}

// buildLink returns the backplane of the task's cell with the reservations of all other tasks.
func (m *Manager) buildLink(now int64, task *ledgerpb.Task) timeline.Link {
	platform := m.FindPlatformOf(task.Cell)
	link := platform.newIdleLink()
	for _, id := range platform.senderIDs {
		if id != task.Id {
			link.ReserveTransfer(EstimateMoveBytes(m.state, m.state.Task(id)), now)
		}
	}
	return link
}

// PlanTransfer returns the earliest transfer of byteCount from the task's cell, from earliestStart on, beside the reservations of other tasks.
func (m *Manager) PlanTransfer(now int64, task *ledgerpb.Task, byteCount, earliestStart int64) timeline.Transfer {
	link := m.buildLink(now, task)
	return link.PlanTransfer(byteCount, earliestStart)
}

// PlanTransferBefore is PlanTransfer for the latest transfer that ends by latestEnd. If none does, it returns the earliest one.
func (m *Manager) PlanTransferBefore(now int64, task *ledgerpb.Task, byteCount, latestEnd int64) timeline.Transfer {
	link := m.buildLink(now, task)
	return link.PlanTransferBefore(byteCount, now, latestEnd)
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
