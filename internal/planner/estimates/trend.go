package estimates

import (
	"math"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/telemetry"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// The prediction of falls: journal/oscillation.md and journal/weak-workloads.md.
const (
	// RestoreDelay is for how long after a fall, or after a predicted one that has not come, a rise is expected not to last.
	RestoreDelay = 3_000
	// Falls at most maxRampInterval apart are a ramp. Closer ones than MinRampInterval count as that far apart.
	MinRampInterval = 500
	maxRampInterval = 3_000
	// A profile leaves headroom for RampLookahead of a ramp. MinRampLookahead reaches the next publication.
	RampLookahead    = 4_000
	MinRampLookahead = 1_000
	// RampPeriod exceeds the entry into an eclipse. A ramp is expected to last until the next multiple of it; see journal/ramp-of-long-jobs.md.
	RampPeriod = 100_000
	// A limit oscillates if it falls by more than itself over minStepDivisor, after a rise and within maxOscillationPeriod of its last fall.
	minStepDivisor       = 16
	maxOscillationPeriod = 60_000
)

// LimitTrend predicts the next fall of a cell's limits from those that had no forecast.
//
// The prediction only shapes new profiles, so that the fall sheds nothing. The ledger always has the
// published limits, so a wrong prediction endangers no promise, and a new leader may lack it.
type LimitTrend struct {
	power, heat fallHistory
	// expiry is when the last prediction ends.
	expiry int64
}

// fallHistory describes the recent falls of one limit.
type fallHistory struct {
	// The last fall was at fellAt, by lastFall, to floor.
	fellAt, lastFall, floor int64
	// A ramp is expected to lower the limit by rampFall in RampLookahead, until rampExpiry.
	rampFall, rampExpiry int64
	// The last ramp has lowered the limit by sustainedFall since rampStart. It counts as unfinished until sustainedUntil.
	rampStart, sustainedFall, sustainedUntil int64
	// roseAt is the first rise after the last fall. highTime is how long the one before lasted, or 0 unless the limit oscillates.
	roseAt, highTime int64
	// The limit has risen, and is expected to return to floor at returnAt, until returnExpiry.
	returnAt, returnExpiry int64
}

// ObserveCell notes the replacement of old, which may be nil, by cell.
func (t *LimitTrend) ObserveCell(now int64, old, cell *ledgerpb.Cell) {
	if old == nil || ledger.ComparePublications(cell.Telemetry, old.Telemetry) <= 0 {
		return
	}
	expected, limit := telemetry.FindLimit(old.Limits, now), telemetry.FindLimit(cell.Limits, now)
	t.power.observeLimit(now, expected.Power, limit.Power, ledger.GetPlatformLoad(cell).Power)
	t.heat.observeLimit(now, expected.Heat, limit.Heat, ledger.GetPlatformLoad(cell).Heat)
	t.expiry = max(t.power.rampExpiry, t.power.returnExpiry, t.heat.rampExpiry, t.heat.returnExpiry, t.power.sustainedUntil, t.heat.sustainedUntil)
}

func (h *fallHistory) observeLimit(now, expected, limit, platformLoad int64) {
	switch fall := expected - limit; {
	case fall > 0:
		h.observeFall(now, fall, fall > expected/minStepDivisor)
		h.floor = max(0, limit-platformLoad)
	case fall < 0 && h.roseAt < h.fellAt:
		h.observeRise(now)
	}
}

func (h *fallHistory) observeFall(now, fall int64, isStep bool) {
	hasRisen, interval := h.roseAt >= h.fellAt, max(MinRampInterval, now-h.fellAt)
	if !hasRisen && interval <= maxRampInterval {
		// The lesser of two falls is the trend, so one deep step is no ramp.
		h.rampFall, h.rampExpiry = min(fall, h.lastFall)*RampLookahead/interval, now+interval*3/2
		h.sustainedFall, h.sustainedUntil = h.sustainedFall+min(fall, 2*h.lastFall), now+maxRampInterval
	} else {
		h.rampStart, h.sustainedFall, h.sustainedUntil = now, 0, 0
	}
	if hasRisen {
		h.highTime = 0
		if isStep && interval <= maxOscillationPeriod {
			h.highTime = now - h.roseAt
		}
	}
	h.fellAt, h.lastFall = now, fall
	h.roseAt, h.returnExpiry = 0, 0
}

func (h *fallHistory) observeRise(now int64) {
	h.roseAt, h.rampExpiry, h.sustainedUntil = now, 0, 0
	h.returnAt, h.returnExpiry = now, h.fellAt+RestoreDelay
	if h.highTime > 0 && now-h.fellAt <= maxOscillationPeriod {
		h.returnAt, h.returnExpiry = now+h.highTime-h.highTime/minStepDivisor, now+h.highTime+RestoreDelay
	}
}

// PredictRamp returns by how much a ramp lowers the limits within lookahead milliseconds.
func (t *LimitTrend) PredictRamp(now, lookahead int64) timeline.Load {
	return timeline.Load{Power: t.power.predictRamp(now, lookahead), Heat: t.heat.predictRamp(now, lookahead)}
}

func (h *fallHistory) predictRamp(now, lookahead int64) int64 {
	if now >= h.rampExpiry {
		return 0
	}
	return h.rampFall * lookahead / RampLookahead
}

// IsInRamp reports whether PredictRampEnd expects a further fall.
func (t *LimitTrend) IsInRamp(now int64) bool {
	return now < max(t.power.sustainedUntil, t.heat.sustainedUntil)
}

// PredictRampEnd returns by how much a ramp lowers the limits until its expected end, which is at most half of what they leave to jobs.
func (t *LimitTrend) PredictRampEnd(now int64) timeline.Load {
	return timeline.Load{Power: t.power.predictRampEnd(now), Heat: t.heat.predictRampEnd(now)}
}

func (h *fallHistory) predictRampEnd(now int64) int64 {
	if now >= h.sustainedUntil {
		return 0
	}
	elapsedTime := max(MinRampInterval, h.fellAt-h.rampStart)
	return min(h.sustainedFall*(RampPeriod-elapsedTime%RampPeriod)/elapsedTime, h.floor/2)
}

// PredictReturn returns the limits to which a cell is expected to return from a rise. If
// isTentative, only a fall within RestoreDelay is evidence enough, and an oscillation is not.
func (t *LimitTrend) PredictReturn(now int64, isTentative bool) timeline.Ceiling {
	powerStart, power := t.power.predictReturn(now, isTentative)
	heatStart, heat := t.heat.predictReturn(now, isTentative)
	if start := min(powerStart, heatStart); start != timeline.Forever {
		return timeline.Ceiling{Start: start, Power: power, Heat: heat}
	}
	return timeline.Ceiling{}
}

func (h *fallHistory) predictReturn(now int64, isTentative bool) (start, limit int64) {
	if now >= h.returnExpiry || isTentative && now >= h.fellAt+RestoreDelay {
		return timeline.Forever, math.MaxInt64
	}
	return h.returnAt, h.floor
}

// FindNextChange returns when a prediction next ends or weakens, or timeline.Forever.
func (t *LimitTrend) FindNextChange(now int64) int64 {
	next := int64(timeline.Forever)
	if now >= t.expiry {
		return next
	}
	for _, h := range [...]*fallHistory{&t.power, &t.heat} {
		for _, time := range [...]int64{h.rampExpiry, h.sustainedUntil, h.returnExpiry, min(h.returnExpiry, h.fellAt+RestoreDelay)} {
			if time > now {
				next = min(next, time)
			}
		}
	}
	return next
}

// HasPrediction reports whether a fall is expected at now.
func (t *LimitTrend) HasPrediction(now int64) bool { return now < t.expiry }
