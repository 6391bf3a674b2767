// Package eventqueue orders the events of a discrete-event simulation.
package eventqueue

import "github.com/tidwall/btree"

// Event is an action that is due at a virtual time.
type Event[Time ~int64] struct {
	At Time
	// Sequence numbers the events from 1, in the order in which they were pushed.
	Sequence uint64
	Action   func()
}

// Queue holds events in order of time, and then of sequence.
type Queue[Time ~int64] struct {
	events       *btree.BTreeG[Event[Time]]
	lastSequence uint64
}

// New returns an empty queue.
func New[Time ~int64]() *Queue[Time] {
	isEarlier := func(a, b Event[Time]) bool { return a.At < b.At || a.At == b.At && a.Sequence < b.Sequence }
	return &Queue[Time]{events: btree.NewBTreeGOptions(isEarlier, btree.Options{NoLocks: true})}
}

// Push adds an event.
func (q *Queue[Time]) Push(at Time, action func()) {
	q.lastSequence++
	q.events.Set(Event[Time]{at, q.lastSequence, action})
}

// PopDue removes and returns the first event, unless none is due by deadline.
func (q *Queue[Time]) PopDue(deadline Time) (Event[Time], bool) {
	if first, exists := q.events.Min(); !exists || first.At > deadline {
		return Event[Time]{}, false
	}
	return q.events.PopMin()
}

// Len returns the number of events.
func (q *Queue[Time]) Len() int { return q.events.Len() }
