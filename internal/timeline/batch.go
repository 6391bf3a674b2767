package timeline

import "slices"

// BeginBatch defers the effect of Add until EndBatch, which takes one pass for any number
// of reservations. No other method may be called in between. Until then, the batch uses the storage of buffer.
func (t *Timeline) BeginBatch(buffer *[]Grant) { *buffer, t.batch = (*buffer)[:0], buffer }

// boundary is the sum of the changes of the reservations at one time.
type boundary struct {
	time   int64
	change Load
}

// listBoundaries returns one boundary for each time at which a grant starts or ends, in ascending order.
func listBoundaries(grants []Grant) []boundary {
	times := make([]int64, 0, 2*len(grants))
	for index := range grants {
		// Most grants start where the previous one of their profile ends.
		if index == 0 || grants[index-1].End != grants[index].Start {
			times = append(times, grants[index].Start)
		}
		times = append(times, grants[index].End)
	}
	slices.Sort(times)
	times = slices.Compact(times)
	boundaries, endIndex := make([]boundary, len(times)), 0
	for index, time := range times {
		boundaries[index].time = time
	}
	for index := range grants {
		grant, startIndex := &grants[index], endIndex
		if times[startIndex] != grant.Start {
			startIndex, _ = slices.BinarySearch(times, grant.Start)
		}
		endIndex, _ = slices.BinarySearch(times, grant.End)
		boundaries[startIndex].change.add(&grant.Load)
		boundaries[endIndex].change = boundaries[endIndex].change.Minus(grant.Load)
	}
	return boundaries
}

// EndBatch applies the calls of Add since BeginBatch.
func (t *Timeline) EndBatch() {
	grants, old := *t.batch, t.steps
	t.batch = nil
	if len(grants) == 0 {
		return
	}
	boundaries := listBoundaries(grants)
	maxStepCount := len(old) + len(boundaries)
	t.offset = maxStepCount/8 + 2
	t.buffer = make([]Step, maxStepCount+2*t.offset)
	steps := t.buffer[t.offset:t.offset]
	var base Step
	var added Load
	for len(old) > 0 || len(boundaries) > 0 {
		if len(old) > 0 && (len(boundaries) == 0 || old[0].Start <= boundaries[0].time) {
			base, old = old[0], old[1:]
		} else {
			base.Start = boundaries[0].time
		}
		if len(boundaries) > 0 && boundaries[0].time == base.Start {
			added.add(&boundaries[0].change)
			boundaries = boundaries[1:]
		}
		step := Step{base.Start, base.Limit, base.Reserved.Plus(added)}
		if len(steps) == 0 || !haveEqualLoads(&steps[len(steps)-1], &step) {
			steps = append(steps, step)
			t.mayBeOvercommitted = t.mayBeOvercommitted || step.Reserved.exceedsDrawLimit(&step.Limit)
		}
	}
	t.steps = steps
}
