package preemption

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// KeepsAllotment reports whether task, the next revision of old or of nil, is an undisturbed instance that changes
// nothing from which ReconcileCell divides its cell. Most checkpoints are such revisions.
func KeepsAllotment(old, task *ledgerpb.Task) bool {
	isUndisturbed := func(task *ledgerpb.Task) bool {
		return ledger.IsStarted(task) && task.Phase == ledger.PhaseActive && task.Move == nil && task.Eviction == nil
	}
	return isUndisturbed(old) && isUndisturbed(task) && old.Spec == task.Spec && old.Cell == task.Cell && old.Epoch == task.Epoch &&
		old.Rank == task.Rank && old.NeededPower == task.NeededPower && old.Lease == task.Lease && slices.Equal(old.Reservation, task.Reservation) &&
		old.WorkDone == task.WorkDone && old.WorkTime == task.WorkTime && old.ExtraWork == task.ExtraWork && ledger.ComputePhase(task) == ledger.PhaseActive
}
