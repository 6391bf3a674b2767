package replication

import "testing"

func TestExpiryDoesNotPostponeAPendingRepair(t *testing.T) {
	queue := newRepairQueue()
	for _, dueTime := range []int64{9_000, 2_000, 600_000_000} {
		queue.schedule(7, dueTime)
	}
	if dueTime := queue.getFirstDueTime(); dueTime != 2_000 || queue.byDueTime.Len() != 1 {
		t.Errorf("due time = %d of %d entries, expected only 2000", dueTime, queue.byDueTime.Len())
	}
}
