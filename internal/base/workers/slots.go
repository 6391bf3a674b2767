package workers

import (
	"context"
	"sync"
)

// Slots bounds concurrent work separately for each key. The zero value is valid.
type Slots[K comparable] struct {
	mutex sync.Mutex
	byKey map[K]*keySlots
}

type keySlots struct {
	taken chan struct{}
	// userCount counts the holders and the waiters.
	userCount int
}

// Acquire waits until fewer than slotCount callers hold a slot of key, or until ctx ends.
// Every call for one key must pass the same slotCount.
func (s *Slots[K]) Acquire(ctx context.Context, key K, slotCount int) (release func(), err error) {
	slots := s.join(key, slotCount)
	select {
	case slots.taken <- struct{}{}:
		return func() {
			<-slots.taken
			s.leave(key, slots)
		}, nil
	case <-ctx.Done():
		s.leave(key, slots)
		return nil, ctx.Err()
	}
}

func (s *Slots[K]) join(key K, slotCount int) *keySlots {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byKey == nil {
		s.byKey = map[K]*keySlots{}
	}
	if s.byKey[key] == nil {
		s.byKey[key] = &keySlots{taken: make(chan struct{}, slotCount)}
	}
	s.byKey[key].userCount++
	return s.byKey[key]
}

func (s *Slots[K]) leave(key K, slots *keySlots) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slots.userCount--; slots.userCount == 0 {
		delete(s.byKey, key)
	}
}
