// Package fluid predicts when a waiting task starts, by treating the cells of a pool as one divisible budget.
//
// A Supply has the power that becomes free in the future, a Queue the requests that
// wait for it, and an Inflow those that are still to arrive. Each update and each
// query takes time that is logarithmic in the number of distinct times.
//
// The package is pure. Times are milliseconds, power is watts, and work is watt-milliseconds.
package fluid

import (
	"maps"
	"slices"
)

// Amount is the size of one or more requests.
type Amount struct{ Power, Work int64 }

// Plus returns the sum of a and other.
func (a Amount) Plus(other Amount) Amount { return Amount{a.Power + other.Power, a.Work + other.Work} }

// Minus returns the difference of a and other.
func (a Amount) Minus(other Amount) Amount { return Amount{a.Power - other.Power, a.Work - other.Work} }

// The search of FindStart begins with minWait milliseconds, and ends within 1/2^refinementCount of the wait.
const (
	minWait         = 128
	refinementCount = 4
)

// Supply holds the future changes of a pool's free power: limits that rise or fall, and reservations that begin or end.
//
// It omits the power that is free at present. A task waits only if it could not use
// that, so it lies in pieces that are too small, or lacks heat or memory, and some always will.
type Supply struct {
	// changes maps a time to the change of power, and to that change multiplied by the time.
	// The products overflow, but the differences that measure takes of them are exact.
	changes sumTree
	// The tree has no change up to prunedAt.
	now, prunedAt int64
	// pending holds the changes that are not yet in the tree. A platform's tree is rarely in
	// the processor's cache, so many updates together cost little more than one.
	pending []supplyChange
	// pendingIndexes finds most pending changes by a hash of their time. In a busy fleet, many have the same.
	pendingIndexes [1 << pendingIndexBits]uint16
	// batch is nil unless it sums, by time, the changes that wait for EndBatch.
	batch map[int64]int64
}

type supplyChange struct{ time, power int64 }

// A cut of a large fleet changes about as many distinct times as maxPendingChanges.
const maxPendingChanges, pendingIndexBits = 1024, 12

// AddChange changes the free power by power from time on. It ignores a time that has passed.
func (s *Supply) AddChange(time, power int64) {
	if time <= s.now || power == 0 {
		return
	}
	if s.batch != nil {
		s.batch[time] += power
		return
	}
	slot := &s.pendingIndexes[uint64(time)*0x9e3779b97f4a7c15>>(64-pendingIndexBits)]
	if int(*slot) < len(s.pending) && s.pending[*slot].time == time {
		s.pending[*slot].power += power
		return
	}
	*slot = uint16(len(s.pending))
	s.pending = append(s.pending, supplyChange{time, power})
	if len(s.pending) == maxPendingChanges {
		s.applyPending()
	}
}

// BeginBatch defers the effect of AddChange until EndBatch, which is faster for many changes in random order.
func (s *Supply) BeginBatch() { s.batch = map[int64]int64{} }

// EndBatch applies the changes since BeginBatch.
func (s *Supply) EndBatch() {
	batch := s.batch
	s.batch = nil
	for _, time := range slices.Sorted(maps.Keys(batch)) {
		s.AddChange(time, batch[time])
	}
}

func (s *Supply) applyPending() {
	for _, change := range s.pending {
		if change.time > s.now && change.power != 0 {
			s.changes.add(change.time, Amount{change.power, change.power * change.time})
		}
	}
	s.pending = s.pending[:0]
	if s.prunedAt < s.now {
		s.prunedAt = s.now
		_, s.changes.root = splitTree(s.changes.root, s.now)
	}
}

// Advance discards the changes up to now, unless an earlier call had a later time.
func (s *Supply) Advance(now int64) { s.now = max(s.now, now) }

// measure returns the power that has become free by time, and its integral until then.
func (s *Supply) measure(time int64) Amount {
	s.applyPending()
	sum := s.changes.sumThrough(time)
	return Amount{sum.Power, sum.Power*time - sum.Work}
}

// MeasureWork returns the work that the power which becomes free can do within wait.
func (s *Supply) MeasureWork(wait int64) int64 { return s.measure(s.now + wait).Work }

// Rise is power that is free already, and becomes usable at Time.
type Rise struct{ Time, Power int64 }

// canStart reports whether every request of demand has started after wait.
//
// Requests take power as it becomes free, and return it after their mean duration,
// so the integral of that power starts further requests at that rate.
func (s *Supply) canStart(wait int64, demand Amount, rises []Rise) bool {
	free := s.measure(s.now + wait)
	for _, rise := range rises {
		if elapsed := s.now + wait - rise.Time; elapsed >= 0 {
			free = free.Plus(Amount{rise.Power, rise.Power * elapsed})
		}
	}
	return free.Power+free.Work/max(1, demand.Work/demand.Power) >= demand.Power
}

// FindStart returns when the last request of demand starts, if that is by latest.
// rises adds to the supply, and predictInflow returns the requests that overtake the last one during a wait.
func (s *Supply) FindStart(latest int64, demand Amount, rises []Rise, predictInflow func(wait int64) Amount) (int64, bool) {
	canStart := func(wait int64) bool { return s.canStart(wait, demand.Plus(predictInflow(wait)), rises) }
	// A falling limit or a high inflow can close an opening again, so the search goes forward.
	maxWait := latest - s.now
	low, high := int64(0), min(minWait, maxWait)
	for !canStart(high) {
		if high == maxWait {
			return 0, false
		}
		low, high = high, min(2*high, maxWait)
	}
	for count := 0; count < refinementCount && low > 0; count++ {
		if middle := (low + high) / 2; canStart(middle) {
			high = middle
		} else {
			low = middle
		}
	}
	for _, rise := range rises {
		if wait := rise.Time - s.now; low < wait && wait < high && canStart(wait) {
			high = wait
		}
	}
	return s.now + high, true
}
