package ledger

import (
	"fmt"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// A job may succeed on a silent cell before or after the ledger fences it. The fenced epoch never commits. But until
// another instance has run the job, the task's next epoch may go to that cell as a collecting instance, which
// stores the result again under its own epoch and commits it like any other.

// GetFencedInstance returns the instance whose result the task, which may be nil, can still collect, or nil.
func GetFencedInstance(task *ledgerpb.Task) *ledgerpb.FencedInstance {
	if fenced := task.GetFencedInstance(); fenced != nil && fenced.TaskEpoch == task.Epoch && !IsFinished(task) {
		return fenced
	}
	return nil
}

// IsCollecting reports whether the task, which may be nil, has a collecting instance.
func IsCollecting(task *ledgerpb.Task) bool { return GetFencedInstance(task) != nil && IsStarted(task) }

// MayCollect reports whether the task, which may be nil, can take the result that the named cell
// has of epoch. Every epoch after the fenced one has at most stored the same result again.
func MayCollect(task *ledgerpb.Task, cellName string, epoch uint64) bool {
	fenced := GetFencedInstance(task)
	return fenced != nil && fenced.Cell == cellName && fenced.Epoch <= epoch && epoch < task.Epoch
}

// checkCollection requires that a result is collected only from the last instance that ran the job, and without a reservation.
func checkCollection(old, task *ledgerpb.Task) error {
	fenced := GetFencedInstance(task)
	if fenced == nil {
		return nil
	}
	last := GetFencedInstance(old)
	if last == nil && IsStarted(old) {
		last = &ledgerpb.FencedInstance{Cell: old.Cell, Epoch: old.Epoch}
	}
	if fenced.Cell != last.GetCell() || fenced.Epoch != last.GetEpoch() || fenced.Epoch >= task.Epoch {
		return fmt.Errorf("fenced_instance has cell=%q epoch=%d, expected the last instance {%v}: %w", fenced.Cell, fenced.Epoch, last, ErrEpochMismatch)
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
