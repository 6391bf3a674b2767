package fluid

import (
	"math/bits"

	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// Arrivals are counted in windows of 2^shift milliseconds, from a second to about five hours.
const (
	minWindowShift = 10
	windowCount    = 15
	// A prediction uses the windows that are about 1/2^extrapolationShift of its length.
	extrapolationShift = 4
)

// Inflow predicts arrivals from their recent rate.
//
// The rate is the lower one of the last two complete windows, whose length grows with that of the
// prediction. So a stream is expected to continue, and an array that arrived at once is not expected again.
type Inflow struct {
	total Amount
	// second is the number of the shortest window in progress.
	second int64
	// totals has, for each length of window, total at the starts of the last three.
	totals [windowCount][3]Amount
}

// Add counts a request that arrives at now.
func (f *Inflow) Add(now int64, request Amount) {
	f.Advance(now)
	f.total = f.total.Plus(request)
}

// Advance completes the windows that have ended by now.
func (f *Inflow) Advance(now int64) {
	second := now >> minWindowShift
	if second <= f.second {
		return
	}
	for index := range f.totals {
		for range min(3, second>>index-f.second>>index) {
			f.totals[index] = [3]Amount{f.total, f.totals[index][0], f.totals[index][1]}
		}
	}
	f.second = second
}

// Predict returns the requests that are expected in the next duration.
func (f *Inflow) Predict(duration int64) Amount {
	index := min(bits.Len64(uint64(duration)>>(minWindowShift+extrapolationShift)), windowCount-1)
	totals, length := &f.totals[index], int64(1)<<(minWindowShift+index)
	last, previous := totals[0].Minus(totals[1]), totals[1].Minus(totals[2])
	if previous.Power < last.Power {
		last = previous
	}
	return Amount{timeline.MulDiv(last.Power, duration, length), last.Work / length * duration}
}
