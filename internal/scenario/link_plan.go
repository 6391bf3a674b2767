package scenario

import (
	"cmp"
	"slices"
	"time"
)

// uncappedBitsPerSecond is the planned rate of a link without a cap.
const uncappedBitsPerSecond = 1e13

// LinkStep holds from Start until the next step. A rate of 0 is a gap.
type LinkStep struct {
	Start         time.Duration
	BitsPerSecond float64
}

// ListPlannedSteps returns the first maxCount steps that the planned conditions alone give a platform's link, or nil if it is always ideal.
func (m *LinkModel) ListPlannedSteps(kind string, platformIndex, maxCount int) (steps []LinkStep) {
	planned := LinkModel{fleet: m.fleet, events: slices.DeleteFunc(slices.Clone(m.events), func(event *Link) bool { return !event.IsPlanned })}
	for at := time.Duration(0); at >= 0 && at != Never && len(steps) < maxCount; {
		state, until := planned.GetState(kind, platformIndex, at)
		if state.IsDown {
			steps = append(steps, LinkStep{Start: at})
		} else if len(steps) > 0 || state.BitsPerSecond > 0 {
			steps = append(steps, LinkStep{at, cmp.Or(state.BitsPerSecond, uncappedBitsPerSecond)})
		}
		at = until
	}
	return steps
}
