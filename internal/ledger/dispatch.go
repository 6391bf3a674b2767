package ledger

import (
	"fmt"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// A dispatched task is a started one whose job may begin long after the transaction that issued its epoch. It holds
// its footprint and its quota from that transaction on, so nothing that its cell does out of contact can exceed them.

// GetDispatch returns the dispatch of the present instance of task, which may be nil, or nil.
func GetDispatch(task *ledgerpb.Task) *ledgerpb.Dispatch {
	if dispatch := task.GetDispatch(); dispatch != nil && dispatch.Epoch == task.Epoch && IsStarted(task) {
		return dispatch
	}
	return nil
}

// AwaitsStart reports whether task, which may be nil, is dispatched for a time after now. Backfill may have run its job to the end before that.
func AwaitsStart(task *ledgerpb.Task, now int64) bool {
	return GetDispatch(task).GetStart() > now && !HasJobExited(task)
}

// MayBackfill reports whether the instance of task, which may be nil, may use power that its cell has to spare while out of contact.
// It needs a reservation or a borrowed lease, even one that has ended, because that holds the tenant's quota.
func MayBackfill(task *ledgerpb.Task) bool {
	return GetDispatch(task) != nil && task.Phase == PhaseActive && task.Eviction == nil && len(GetProfile(task)) > 0 && (task.Lease == nil || IsBorrowing(task)) && IsAccepting(task.Decision.GetOutcome())
}

// checkDispatch requires that a dispatched job starts neither before its request allows, nor after its reservation has begun.
func checkDispatch(now int64, task *ledgerpb.Task) error {
	if !AwaitsStart(task, now) {
		return nil
	}
	if start := task.Dispatch.Start; start < task.Spec.EarliestStart || SumWork(GetProfile(task), now, start) > 0 {
		return fmt.Errorf("dispatch start=%d precedes earliest_start=%d or follows the reservation's: %w", start, task.Spec.EarliestStart, ErrMalformed)
	}
	return nil
}
