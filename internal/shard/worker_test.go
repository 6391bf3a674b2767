package shard

import (
	"slices"
	"sync"
	"testing"
)

// Small and large jobs alternate, so they run on the caller's goroutine and on others.
func TestWorkerRunsJobsInOrder(t *testing.T) {
	const jobCount = 10_000
	var w worker
	var goroutines sync.WaitGroup
	var indexes []int
	for index := range jobCount {
		if w.addJob(index%(2*maxInlineChanges), func() { indexes = append(indexes, index) }); index%3 == 0 {
			w.flushJobs(goroutines.Go)
		}
		if index%100 == 0 {
			goroutines.Wait()
		}
	}
	w.flushJobs(goroutines.Go)
	goroutines.Wait()

	if len(indexes) != jobCount || !slices.IsSorted(indexes) || w.backlog.Load() != 0 {
		t.Errorf("ran %d jobs, sorted = %t, backlog = %d, expected %d in order and no backlog", len(indexes), slices.IsSorted(indexes), w.backlog.Load(), jobCount)
	}
}
