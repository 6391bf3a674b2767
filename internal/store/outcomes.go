package store

import (
	"sync/atomic"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// Outcomes counts the tasks that have finished since a store was opened.
type Outcomes struct {
	ByStatus [ledgerpb.Status_STATUS_FORWARDED + 1]atomic.Uint64
	// Late counts the tasks that had started, and then were rejected, or ended after their deadline.
	Late atomic.Uint64
}

// Outcomes returns the store's counters.
func (s *Store) Outcomes() *Outcomes { return &s.outcomes }

func (o *Outcomes) countTask(task *ledgerpb.Task) {
	o.ByStatus[task.Status].Add(1)
	isLate := task.Status == ledgerpb.Status_STATUS_REJECTED || task.FinishedAt > task.Spec.GetDeadline()
	if isLate && task.StartedAt != 0 && task.Status != ledgerpb.Status_STATUS_CANCELLED {
		o.Late.Add(1)
	}
}
