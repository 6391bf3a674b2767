package planner

import (
	"cmp"

	"github.com/tidwall/btree"
)

// sizeOrder is a resource by which a sizeIndex orders waiters.
type sizeOrder int

const (
	byMemory sizeOrder = iota
	byStorage
	byDevices
	byHeat
	byPower
	byWork
	sizeOrderCount
)

func (o sizeOrder) getSize(w *waiter) int64 {
	return [sizeOrderCount]int64{w.memoryBytes, w.storageBytes, w.devices, w.minHeat, w.power, w.work}[o]
}

func (o sizeOrder) isLess(a, b *waiter) bool {
	return cmp.Or(cmp.Compare(o.getSize(a), o.getSize(b)), cmp.Compare(b.priority, a.priority), cmp.Compare(a.rank, b.rank), cmp.Compare(a.id, b.id)) < 0
}

// sizeIndex has the waiters of one list from the smallest on, so that a pass finds those that fit behind
// any number that do not. It has a tree only for the orders that a pass has needed. It may be nil.
type sizeIndex [sizeOrderCount]*btree.BTreeG[*waiter]

func (s *sizeIndex) addWaiter(w *waiter) {
	for order := 0; s != nil && order < len(s); order++ {
		if s[order] != nil {
			s[order].Set(w)
		}
	}
}

func (s *sizeIndex) removeWaiter(w *waiter) {
	for order := 0; s != nil && order < len(s); order++ {
		if s[order] != nil {
			s[order].Delete(w)
		}
	}
}

// findNextBySize returns the first waiter of the list after previous in the given order, or nil.
// previous need not be in the list, and is nil for the smallest one.
func (l *waiterList) findNextBySize(order sizeOrder, previous *waiter) (next *waiter) {
	if l.first == nil {
		return nil
	}
	if l.bySize == nil {
		l.bySize = &sizeIndex{}
	}
	tree := l.bySize[order]
	if tree == nil {
		tree = btree.NewBTreeGOptions(order.isLess, btree.Options{NoLocks: true})
		for entry := l.first; entry != nil; entry = entry.next {
			tree.Load(entry.waiter)
		}
		l.bySize[order] = tree
	}
	if previous == nil {
		next, _ = tree.Min()
		return next
	}
	tree.Ascend(previous, func(w *waiter) bool {
		if w.id != previous.id {
			next = w
		}
		return next == nil
	})
	return next
}
