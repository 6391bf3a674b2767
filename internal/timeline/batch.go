package timeline

import (
	"math/bits"
	"slices"
)

// BeginBatch defers the effect of Add until EndBatch, which takes one pass for any number
// of reservations. No other method may be called in between. Until then, the batch uses the storage of buffer.
func (t *Timeline) BeginBatch(buffer *[]Grant) { *buffer, t.batch = (*buffer)[:0], buffer }

// EndBatch applies the calls of Add since BeginBatch.
func (t *Timeline) EndBatch() {
	grants := *t.batch
	t.batch = nil
	t.mergeGrants(grants)
}

// boundary is the sum of the changes of the reservations at one time.
type boundary struct {
	time   int64
	change Load
}

// boundaryTable is a hash table of boundaries by time. Most grants of a cell share their times, so summing them is cheaper than sorting them.
type boundaryTable struct {
	boundaries []boundary
	// slots holds indexes of boundaries plus one, or 0. Its length is a power of two, and exceeds that of boundaries.
	slots []uint32
}

// findSlot returns the slot of time, or the empty one that it would get.
func (b *boundaryTable) findSlot(time int64) *uint32 {
	for hash := uint64(time) * 0x9e3779b97f4a7c15 >> 32; ; hash++ {
		if slot := &b.slots[hash&uint64(len(b.slots)-1)]; *slot == 0 || b.boundaries[*slot-1].time == time {
			return slot
		}
	}
}

// getChange returns the change at time, which it adds if necessary. boundaries must have the capacity for that.
func (b *boundaryTable) getChange(time int64) *Load {
	slot := b.findSlot(time)
	if *slot == 0 {
		b.boundaries = b.boundaries[:len(b.boundaries)+1]
		b.boundaries[len(b.boundaries)-1].time, *slot = time, uint32(len(b.boundaries))
	}
	return &b.boundaries[*slot-1].change
}

// stackGrantCount grants, which is more than most cuts of a cell have, are merged without an allocation for their boundaries.
const stackGrantCount = 256

// mergeGrants is Add for each of grants.
func (t *Timeline) mergeGrants(grants []Grant) {
	for chunk := range slices.Chunk(grants, stackGrantCount) {
		table := boundaryTable{make([]boundary, 0, 2*stackGrantCount), make([]uint32, 4*stackGrantCount)}
		table.slots = table.slots[:1<<bits.Len(uint(4*len(chunk)-1))]
		for index := range chunk {
			grant := &chunk[index]
			table.getChange(max(grant.Start, t.steps[0].Start)).add(&grant.Load)
			table.getChange(max(grant.End, t.steps[0].Start)).subtract(&grant.Load)
		}
		times := make([]int64, 0, 2*stackGrantCount)
		for index := range table.boundaries {
			if boundary := &table.boundaries[index]; !boundary.change.isZero() {
				times = append(times, boundary.time)
			}
		}
		slices.Sort(times)
		t.mergeBoundaries(times, &table)
	}
}

// mergeBoundaries applies the changes that table has at times, which are in ascending order.
func (t *Timeline) mergeBoundaries(times []int64, table *boundaryTable) {
	old, maxStepCount := t.steps, len(t.steps)+len(times)
	if len(t.buffer) < maxStepCount {
		t.buffer = make([]Step, maxStepCount+maxStepCount/4+4)
	} else if t.offset < len(times) {
		// The merge writes at most len(times) steps more than it has read.
		old = t.buffer[len(t.buffer)-len(old):]
		copy(old, t.steps)
	}
	t.offset = max(0, min(t.offset, len(t.buffer)-len(old))-len(times))
	steps := t.buffer[t.offset:t.offset]
	var step Step
	var added Load
	t.mayBeOvercommitted = false
	for len(old) > 0 || len(times) > 0 {
		if len(old) > 0 && (len(times) == 0 || old[0].Start <= times[0]) {
			step, old = old[0], old[1:]
			step.Reserved.add(&added)
		} else {
			step.Start = times[0]
		}
		if len(times) > 0 && times[0] == step.Start {
			change := table.getChange(step.Start)
			added.add(change)
			step.Reserved.add(change)
			times = times[1:]
		}
		if len(steps) == 0 || !haveEqualLoads(&steps[len(steps)-1], &step) {
			steps = append(steps, step)
			t.mayBeOvercommitted = t.mayBeOvercommitted || step.Reserved.exceedsDrawLimit(&step.Limit)
		}
	}
	t.steps = steps
	t.changeCount++
}
