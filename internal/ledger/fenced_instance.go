package ledger

import (
	"cmp"
	"fmt"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// A job may succeed on a silent cell before or after the ledger fences it. The fenced epoch never commits. But until
// another instance has run the job, the task's next epoch may go to that cell as a collecting instance, which
// stores the result again under its own epoch and commits it like any other. It may go to the partner
// of a dispatch instead, and the task also takes the recovery points that either cell has saved.

// GetFencedInstance returns the instance whose result the task, which may be nil, can still collect, or nil.
func GetFencedInstance(task *ledgerpb.Task) *ledgerpb.FencedInstance {
	if fenced := task.GetFencedInstance(); fenced != nil && fenced.TaskEpoch == task.Epoch && !IsFinished(task) {
		return fenced
	}
	return nil
}

// IsCollecting reports whether the task, which may be nil, has a collecting instance.
func IsCollecting(task *ledgerpb.Task) bool { return GetFencedInstance(task) != nil && IsStarted(task) }

// ListFencedCells returns the cells that may have the job of fenced.
func ListFencedCells(fenced *ledgerpb.FencedInstance) []string {
	if fenced.Partner == "" {
		return []string{fenced.Cell}
	}
	return []string{fenced.Cell, fenced.Partner}
}

// ViewFenceFrom returns fenced, which may be nil, with the named cell as its Cell, or nil if it names no such cell.
func ViewFenceFrom(fenced *ledgerpb.FencedInstance, cellName string) *ledgerpb.FencedInstance {
	switch {
	case fenced == nil || fenced.Cell == cellName:
		return fenced
	case fenced.Partner != cellName || cellName == "":
		return nil
	}
	swapped := CopyMessage(fenced)
	swapped.Cell, swapped.Epoch, swapped.Partner, swapped.PartnerEpoch, swapped.HasExited = fenced.Partner, fenced.PartnerEpoch, fenced.Cell, fenced.Epoch, false
	return swapped
}

// MayCollect reports whether the task, which may be nil, can take the result that the named cell has of epoch.
// Every epoch after the fenced one is a grant, or has at most stored the same result again.
func MayCollect(task *ledgerpb.Task, cellName string, epoch uint64) bool {
	fenced := ViewFenceFrom(GetFencedInstance(task), cellName)
	return fenced != nil && fenced.Epoch <= epoch && epoch < task.Epoch
}

// describeLastInstance returns the cells and the epochs under which the job of task, which may be nil, may last have run, or nil.
func describeLastInstance(task *ledgerpb.Task) *ledgerpb.FencedInstance {
	if fenced := GetFencedInstance(task); fenced != nil || !IsStarted(task) {
		return fenced
	}
	partner, partnerEpoch := GetOtherInstance(task)
	return &ledgerpb.FencedInstance{Cell: task.Cell, Epoch: task.Epoch, Partner: partner, PartnerEpoch: partnerEpoch}
}

// IsEpochOfLastInstance reports whether the last instance of task, which may be nil, or one under its grants, may have saved a version under epoch.
func IsEpochOfLastInstance(task *ledgerpb.Task, epoch uint64) bool {
	if fenced := GetFencedInstance(task); fenced != nil {
		return min(fenced.Epoch, cmp.Or(fenced.PartnerEpoch, fenced.Epoch)) <= epoch && epoch < task.Epoch
	}
	resetEpoch := GetDispatch(task).GetResetEpoch()
	return IsStarted(task) && (epoch == task.Epoch || resetEpoch != 0 && (epoch == resetEpoch || epoch == resetEpoch+1))
}

// checkCollection requires that a result is collected only from the last instance that ran the job, and without a reservation.
func checkCollection(old, task *ledgerpb.Task) error {
	fenced := GetFencedInstance(task)
	if fenced == nil {
		return nil
	}
	last := ViewFenceFrom(describeLastInstance(old), fenced.Cell)
	isLast := last != nil && fenced.Epoch == last.Epoch && (fenced.Partner == "" || fenced.Partner == last.Partner && fenced.PartnerEpoch == last.PartnerEpoch)
	if !isLast || fenced.Epoch >= task.Epoch {
		return fmt.Errorf("fenced_instance is {%v}, expected the last instance {%v}: %w", fenced, describeLastInstance(old), ErrEpochMismatch)
	}
	if IsStarted(task) && (task.Cell != fenced.Cell || !HasJobExited(task) || len(task.Reservation) > 0) {
		return fmt.Errorf("the instance on cell=%q may run, although it collects from cell=%q: %w", task.Cell, fenced.Cell, ErrMalformed)
	}
	return nil
}

// hasOnlyCollectingInstances reports whether no instance on the cell has run a job.
func (c *Cell) hasOnlyCollectingInstances() bool {
	for task := range c.StartedTasks {
		if task.Cell == c.Name && !IsCollecting(task) {
			return false
		}
	}
	return true
}
