package ledger

import (
	"fmt"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// A dispatch grants two further epochs, so that its job can continue without the servers: one to the task's own cell after
// a reset, and the next to a partner after a handoff. Such an instance commits nothing until the ledger adopts its claim.
// An adoption ends the dispatch, and every other epoch exceeds both grants. models/dispatch.pml checks the protocol.

// GetSuccessorEpoch returns the epoch that fences the task's present one and all of its grants.
func GetSuccessorEpoch(task *ledgerpb.Task) uint64 {
	return max(task.GetEpoch(), task.GetGrantedEpoch()) + 1
}

// GetGrantedEpoch returns the epoch under which the named cell may continue the job of task, which may be nil, or 0.
func GetGrantedEpoch(task *ledgerpb.Task, cellName string) uint64 {
	switch dispatch := GetDispatch(task); {
	case dispatch.GetResetEpoch() == 0 || cellName == "":
		return 0
	case cellName == task.Cell:
		return dispatch.ResetEpoch
	case cellName == dispatch.Partner:
		return dispatch.ResetEpoch + 1
	}
	return 0
}

// GetPartner returns the cell to which the job of task, which may be nil, may be handed off out of contact, or "".
func GetPartner(task *ledgerpb.Task) string { return GetDispatch(task).GetPartner() }

// GetOtherInstance returns the cell besides its own that may have the job or the result of task, which may be nil, and the epoch that it would have.
func GetOtherInstance(task *ledgerpb.Task) (cellName string, epoch uint64) {
	if dispatch := GetDispatch(task); dispatch.GetResultHolder() != "" {
		return dispatch.ResultHolder, dispatch.ResultEpoch
	}
	return GetPartner(task), GetGrantedEpoch(task, GetPartner(task))
}

// IsAdoption reports whether task has the instance that old, which may be nil, grants to its cell.
func IsAdoption(old, task *ledgerpb.Task) bool {
	return IsStarted(task) && task.Epoch != 0 && task.Epoch == GetGrantedEpoch(old, task.Cell)
}

// IsHandoff is IsAdoption for the partner of old.
func IsHandoff(old, task *ledgerpb.Task) bool { return IsAdoption(old, task) && task.Cell != old.Cell }

// checkGrants requires that no epoch is granted twice, and that a partner is adopted only with the job's state.
func checkGrants(old, task *ledgerpb.Task) error {
	resetEpoch := GetDispatch(task).GetResetEpoch()
	isKept := task.Epoch == old.GetEpoch() && resetEpoch == GetDispatch(old).GetResetEpoch()
	isIssued := resetEpoch > max(task.Epoch, old.GetGrantedEpoch()) && task.GrantedEpoch == resetEpoch+1
	if task.GrantedEpoch < old.GetGrantedEpoch() || resetEpoch != 0 && !isKept && !isIssued {
		return fmt.Errorf("reset_epoch=%d and granted_epoch=%d follow granted_epoch=%d: %w", resetEpoch, task.GrantedEpoch, old.GetGrantedEpoch(), ErrEpochMismatch)
	}
	if point := GetResumePoint(task); IsHandoff(old, task) && !HasJobExited(task) && HasData(point.GetContent()) && !slices.Contains(point.Holders, task.Cell) {
		return fmt.Errorf("from %q to its partner %q: %w", old.Cell, task.Cell, ErrUnverifiedTransfer)
	}
	return nil
}
