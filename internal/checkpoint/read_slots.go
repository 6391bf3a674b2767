package checkpoint

import (
	"context"
	"slices"
	"sync"
)

// readSlots is a semaphore for the segments that a store's captures read at once, and serves its waiters
// in order of priority. Captures that shared the disk equally would all end late, while the link idles or
// a job is paused. Its zero value is ready for use.
type readSlots struct {
	mutex     sync.Mutex
	usedCount int
	// waiters is in order of priority, then of arrival.
	waiters []*slotWaiter
}

type slotWaiter struct {
	priority Priority
	admitted chan struct{}
}

// acquire blocks until the caller has a slot, which it must release unless there is an error.
func (s *readSlots) acquire(ctx context.Context, priority Priority) error {
	s.mutex.Lock()
	if s.usedCount < countWorkers() {
		s.usedCount++
		s.mutex.Unlock()
		return nil
	}
	w := &slotWaiter{priority, make(chan struct{})}
	index := len(s.waiters)
	for index > 0 && s.waiters[index-1].priority > priority {
		index--
	}
	s.waiters = slices.Insert(s.waiters, index, w)
	s.mutex.Unlock()
	select {
	case <-w.admitted:
		return nil
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index = slices.Index(s.waiters, w)
	if index < 0 { // It was admitted meanwhile.
		return nil
	}
	s.waiters = slices.Delete(s.waiters, index, index+1)
	return context.Cause(ctx)
}

func (s *readSlots) release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.waiters) == 0 {
		s.usedCount--
		return
	}
	close(s.waiters[0].admitted)
	s.waiters = slices.Delete(s.waiters, 0, 1)
}
