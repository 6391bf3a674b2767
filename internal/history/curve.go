package history

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"
)

// Never is later than every time in a history.
const Never = time.Duration(math.MaxInt64 / 2)

// Step holds from Start until the next step.
type Step struct {
	Start time.Duration `json:"start"`
	Load
}

// Curve is a piecewise-constant load, in ascending order of Start. Its first
// step also holds at all earlier times, and an empty curve is zero.
type Curve []Step

func (c Curve) findIndex(at time.Duration) int {
	index, _ := slices.BinarySearchFunc(c, at+1, func(step Step, start time.Duration) int { return cmp.Compare(step.Start, start) })
	return max(0, index-1)
}

// GetLoad returns the curve's value at a time.
func (c Curve) GetLoad(at time.Duration) Load {
	if len(c) == 0 {
		return Load{}
	}
	return c[c.findIndex(at)].Load
}

// getMaxLoad returns the highest power and the highest heat over [from, to].
func (c Curve) getMaxLoad(from, to time.Duration) Load {
	var highest Load
	for index := c.findIndex(from); index < len(c) && (index == 0 || c[index].Start <= to); index++ {
		highest = Load{max(highest.Power, c[index].Power), max(highest.Heat, c[index].Heat)}
	}
	return highest
}

// getTrailingMax returns the curve whose value at t is the maximum of c over [t-window, t].
func (c Curve) getTrailingMax(window time.Duration) Curve {
	starts := make([]time.Duration, 0, 2*len(c))
	for _, step := range c {
		starts = append(starts, step.Start, step.Start+window)
	}
	slices.Sort(starts)
	var result Curve
	for _, start := range starts {
		result = result.Append(start, c.getMaxLoad(start-window, start))
	}
	return result
}

// Append returns the curve with the value load from start on. start must not precede the last step.
func (c Curve) Append(start time.Duration, load Load) Curve {
	if len(c) > 0 && c[len(c)-1].Start == start {
		c = c[:len(c)-1]
	}
	if len(c) > 0 && c[len(c)-1].Load == load {
		return c
	}
	return append(c, Step{start, load})
}

// Excess is an interval during which a load and a limit are constant and the load is above the limit.
type Excess struct {
	Interval
	Load, Limit Load
}

// FindExcesses yields, in order, the parts of within in which c exceeds limit.
func (c Curve) FindExcesses(limit Curve, within Interval) iter.Seq[Excess] {
	return func(yield func(Excess) bool) {
		loadIndex, limitIndex := c.findIndex(within.Start), limit.findIndex(within.Start)
		for start := within.Start; start < within.End; {
			load, loadEnd := c.getSegment(loadIndex)
			allowed, limitEnd := limit.getSegment(limitIndex)
			end := min(loadEnd, limitEnd, within.End)
			if load.Exceeds(allowed) && !yield(Excess{Interval{start, end}, load, allowed}) {
				return
			}
			if end == loadEnd {
				loadIndex++
			}
			if end == limitEnd {
				limitIndex++
			}
			start = end
		}
	}
}

// getSegment returns the value of the step at index, and when it ends.
func (c Curve) getSegment(index int) (load Load, end time.Duration) {
	switch {
	case index >= len(c):
		return Load{}, Never
	case index == len(c)-1:
		return c[index].Load, Never
	}
	return c[index].Load, c[index+1].Start
}

// SubtractSafety applies Load.SubtractSafety to each step.
func (c Curve) SubtractSafety(safety Load) Curve {
	result := make(Curve, len(c))
	for index, step := range c {
		result[index] = Step{step.Start, step.SubtractSafety(safety)}
	}
	return result
}

// sumDeltas turns steps that hold changes of load, in ascending order, into a curve that starts at zero.
func sumDeltas(buffer Curve, deltas []Step) Curve {
	curve, total := append(buffer[:0], Step{Start: -Never}), Load{}
	for _, delta := range deltas {
		total = total.Add(delta.Load, 1)
		curve = curve.Append(delta.Start, total)
	}
	return curve
}
