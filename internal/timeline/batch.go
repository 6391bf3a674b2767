package timeline

import (
	"cmp"
	"slices"
)

// BeginBatch defers the effect of Add until EndBatch, which takes one pass for any number
// of reservations. No other method may be called in between.
func (t *Timeline) BeginBatch() { t.batch = new([]Grant) }

// boundary is the start or the end of the grant with an index, as sign is 1 or -1.
type boundary struct {
	time        int64
	index, sign int32
}

// EndBatch applies the calls of Add since BeginBatch.
func (t *Timeline) EndBatch() {
	grants, old := *t.batch, t.steps
	t.batch = nil
	if len(grants) == 0 {
		return
	}
	boundaries := make([]boundary, 0, 2*len(grants))
	for index, grant := range grants {
		boundaries = append(boundaries, boundary{grant.Start, int32(index), 1}, boundary{grant.End, int32(index), -1})
	}
	slices.SortFunc(boundaries, func(a, b boundary) int { return cmp.Compare(a.time, b.time) })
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
		for ; len(boundaries) > 0 && boundaries[0].time == base.Start; boundaries = boundaries[1:] {
			added = added.Plus(grants[boundaries[0].index].Load.Times(int64(boundaries[0].sign)))
		}
		step := Step{base.Start, base.Limit, base.Reserved.Plus(added)}
		if len(steps) == 0 || !haveEqualLoads(&steps[len(steps)-1], &step) {
			steps = append(steps, step)
			t.mayBeOvercommitted = t.mayBeOvercommitted || step.Reserved.exceedsDrawLimit(&step.Limit)
		}
	}
	t.steps = steps
}
