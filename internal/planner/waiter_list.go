package planner

import "github.com/tidwall/btree"

// waiterList orders waiters by a key, and those with one key by their insertion.
//
// It is a linked list with an index of the last entry of each key. Many waiters share a
// key, so the index is small, and removing an entry seldom touches it.
type waiterList struct {
	first *listEntry
	runs  btree.Map[int64, *listRun]
	// bySize is nil until findNextBySize needs it, and whenever the list is empty.
	bySize *sizeIndex
}

// listEntry is the membership of a waiter in one list. Its run is nil while it is in none.
type listEntry struct {
	previous, next *listEntry
	run            *listRun
	waiter         *waiter
}

// listRun is the entries of a list that have one key.
type listRun struct {
	key  int64
	last *listEntry
	list *waiterList
}

// getKey returns the key of the entry, or Never if it is nil or in no list.
func (e *listEntry) getKey() int64 {
	if e == nil || e.run == nil {
		return Never
	}
	return e.run.key
}

// insert adds w to the list through entry, which is in no list.
func (l *waiterList) insert(entry *listEntry, w *waiter, key int64) {
	*entry = listEntry{waiter: w}
	l.bySize.addWaiter(w)
	l.runs.Descend(key, func(_ int64, run *listRun) bool {
		entry.previous, entry.run = run.last, run
		return false
	})
	if entry.getKey() != key {
		entry.run = &listRun{key: key, list: l}
		l.runs.Set(key, entry.run)
	}
	entry.run.last = entry
	link := &l.first
	if entry.previous != nil {
		link = &entry.previous.next
	}
	entry.next, *link = *link, entry
	if entry.next != nil {
		entry.next.previous = entry
	}
}

// findFirstAfter returns the first entry whose key exceeds key, or nil.
func (l *waiterList) findFirstAfter(key int64) *listEntry {
	first := l.first
	l.runs.Descend(key, func(_ int64, run *listRun) bool {
		first = run.last.next
		return false
	})
	return first
}

// remove takes the entry out of its list, if it is in one.
func (e *listEntry) remove() {
	run := e.run
	if run == nil {
		return
	}
	if e.previous == nil {
		run.list.first = e.next
	} else {
		e.previous.next = e.next
	}
	if e.next != nil {
		e.next.previous = e.previous
	}
	if run.last == e {
		run.last = e.previous
		if e.previous == nil || e.previous.run != run {
			run.list.runs.Delete(run.key)
		}
	}
	run.list.bySize.removeWaiter(e.waiter)
	if run.list.first == nil {
		run.list.bySize = nil
	}
	// Stale links would keep a chain of finished waiters in memory.
	*e = listEntry{waiter: e.waiter}
}

// reschedule moves the entry of w to time in the list, or out of any list if time is Never.
func (l *waiterList) reschedule(entry *listEntry, w *waiter, time int64) {
	entry.remove()
	if time != Never {
		l.insert(entry, w, time)
	}
}
