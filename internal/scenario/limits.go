package scenario

import (
	"cmp"
	"slices"
	"time"
)

const (
	// forecastStepHeight is the largest step, as a share of the nominal limit,
	// into which a forecast splits a ramp. Half of it goes unused during the ramp.
	forecastStepHeight = 0.025
	// RevealInterval is how often the scheduler learns the value of a ramp that was not forecast.
	RevealInterval = time.Second
)

// Limits are a cell's power and heat limits, safety share included.
type Limits struct {
	PowerMilliwatts int64
	HeatMilliwatts  int64
}

// Step is a part of a forecast. It holds from Start until the next step's Start.
type Step struct {
	Start time.Duration
	Limits
}

// LimitModel computes each cell's true limits, and the forecast that the
// scheduler may have at a given time, from the fleet line, the limit events and
// the orbits. Times are offsets from the start of the run.
//
// The thermal model depends on load, so it is the simulator's. It only ever
// lowers the heat limit below the value given here.
//
// A LimitModel computes eclipses on demand and is not safe for concurrent use.
type LimitModel struct {
	fleet Fleet
	// cells holds an entry for each cell. The cells of a platform share one
	// entry until an event names one of them.
	cells    []*cellCurves
	eclipses *eclipseModel // Nil without orbits.
}

type cellCurves struct {
	power, heat curve
	isShared    bool
}

// NewLimitModel returns a model without limit events. It reads the fleet's TLE file, if any.
func NewLimitModel(fleet Fleet) (*LimitModel, error) {
	if err := fleet.Validate(); err != nil {
		return nil, err
	}
	model := &LimitModel{fleet: fleet, cells: make([]*cellCurves, 0, fleet.CountCells())}
	for range fleet.Platforms {
		model.cells = append(model.cells, slices.Repeat([]*cellCurves{{isShared: true}}, fleet.CellsPerPlatform)...)
	}
	var err error
	if fleet.Orbits != nil {
		model.eclipses, err = newEclipseModel(fleet.Orbits, fleet.Platforms)
	}
	return model, err
}

// Add adds a limit event. Events may be added in any order; of two that start
// at the same time, the one added later wins. On error, the model is unchanged.
func (m *LimitModel) Add(limit *Limit) error {
	if err := cmp.Or(checkRange("at", limit.At, -maxSeconds, maxSeconds), limit.validate(&m.fleet)); err != nil {
		return err
	}
	// Unshare first, so that a cell and its platform in one event get the change once each.
	var cellIndexes []int
	for _, target := range limit.Targets {
		firstCell, endCell, _ := m.fleet.ParseTarget(target)
		if shared := m.cells[firstCell]; endCell == firstCell+1 && shared.isShared {
			m.cells[firstCell] = &cellCurves{power: slices.Clone(shared.power), heat: slices.Clone(shared.heat)}
		}
		for cellIndex := firstCell; cellIndex < endCell; cellIndex++ {
			cellIndexes = append(cellIndexes, cellIndex)
		}
	}
	updated := map[*cellCurves]bool{}
	for _, cellIndex := range cellIndexes {
		if curves := m.cells[cellIndex]; !updated[curves] {
			updated[curves] = true
			curves.power = limit.addChange(curves.power, limit.PowerFactor, limit.ForecastPowerFactor)
			curves.heat = limit.addChange(curves.heat, limit.HeatFactor, limit.ForecastHeatFactor)
		}
	}
	return nil
}

func (l *Limit) addChange(target curve, factor, forecastFactor *float64) curve {
	if factor == nil {
		return target
	}
	return target.insert(change{
		start: l.GetTime(), length: ToDuration(l.RampSeconds), noticeTime: l.GetNoticeTime(),
		factor: *factor, forecastFactor: getOrDefault(forecastFactor, *factor),
	})
}

// HaveEqualLimits reports whether two cells are known to have the same limits
// and forecasts at all times, so that a caller can compute them once.
func (m *LimitModel) HaveEqualLimits(cellIndex, otherCellIndex int) bool {
	return m.cells[cellIndex] == m.cells[otherCellIndex]
}

// GetLimits returns a cell's true limits at a time.
func (m *LimitModel) GetLimits(cellIndex int, at time.Duration) Limits {
	curves := m.cells[cellIndex]
	eclipseFactor := m.getEclipseCurve(cellIndex, at).getFactor(at)
	return m.scaleLimits(curves.power.getFactor(at)*eclipseFactor, curves.heat.getFactor(at))
}

// GetMaxLimits returns the highest power limit and the highest heat limit of a
// cell between from and to, inclusive.
func (m *LimitModel) GetMaxLimits(cellIndex int, from, to time.Duration) Limits {
	curves := m.cells[cellIndex]
	getMax := func(c curve) float64 {
		highest := max(c.getFactor(from), c.getFactor(to))
		for corner := c.getNextCorner(from); corner <= to; corner = c.getNextCorner(corner) {
			highest = max(highest, c.getFactor(corner-1), c.getFactor(corner))
		}
		return highest
	}
	return m.scaleLimits(getMax(curves.power)*getMax(m.getEclipseCurve(cellIndex, to)), getMax(curves.heat))
}

// GetNextChangeTime returns the first time later than after at which a cell's
// true limits need to be sampled again: the next start or end of a ramp, or
// after plus rampInterval during a ramp. It returns Never if there is none.
func (m *LimitModel) GetNextChangeTime(cellIndex int, after, rampInterval time.Duration) time.Duration {
	next := Never
	if m.eclipses != nil {
		next = after + m.eclipses.toRealTime(eclipseLookahead)
	}
	curves := m.cells[cellIndex]
	for _, c := range []curve{curves.power, curves.heat, m.getEclipseCurve(cellIndex, after)} {
		next = min(next, c.getNextCorner(after))
		if c.isRamping(after) {
			next = min(next, after+rampInterval)
		}
	}
	return next
}

// GetForecast returns a cell's limits from now on, as the scheduler may know
// them at now. The first step starts at now and the last one holds forever.
// Unless an announcement is wrong or missing, no step exceeds the true limit at
// any time that it covers.
func (m *LimitModel) GetForecast(cellIndex int, now time.Duration) []Step {
	curves := m.cells[cellIndex]
	power := curves.power.getKnownCurve(now).getLowerSteps(forecastStepHeight)
	heat := curves.heat.getKnownCurve(now).getLowerSteps(forecastStepHeight)
	var eclipse []factorStep
	if m.eclipses != nil {
		eclipse = m.eclipses.getForecast(cellIndex/m.fleet.CellsPerPlatform, now)
	}
	starts := []time.Duration{now}
	for _, step := range slices.Concat(power, heat, eclipse) {
		starts = append(starts, max(now, step.start))
	}
	slices.Sort(starts)
	var forecast []Step
	for _, start := range slices.Compact(starts) {
		limits := m.scaleLimits(getStepFactor(power, start)*getStepFactor(eclipse, start), getStepFactor(heat, start))
		if len(forecast) == 0 || forecast[len(forecast)-1].Limits != limits {
			forecast = append(forecast, Step{start, limits})
		}
	}
	return forecast
}

// GetNextForecastTime returns the first time later than after at which a cell's
// forecast may differ from the remainder of the one made at after, or Never.
func (m *LimitModel) GetNextForecastTime(cellIndex int, after time.Duration) time.Duration {
	curves := m.cells[cellIndex]
	next := min(curves.power.getNextSurprise(after, RevealInterval), curves.heat.getNextSurprise(after, RevealInterval))
	if m.eclipses != nil {
		next = min(next, m.eclipses.getNextForecastTime(cellIndex/m.fleet.CellsPerPlatform, after))
	}
	return next
}

// GetNextPublicationTime returns when a publisher next has news after the time after, or Never:
// a forecast that differs, or the observation of a rise, without which the planner withdraws that rise.
func (m *LimitModel) GetNextPublicationTime(cellIndex int, after time.Duration) time.Duration {
	next, forecast := m.GetNextForecastTime(cellIndex, after), m.GetForecast(cellIndex, after)
	for index, step := range forecast[1:] {
		if previous := forecast[index]; step.PowerMilliwatts > previous.PowerMilliwatts || step.HeatMilliwatts > previous.HeatMilliwatts {
			return min(next, step.Start)
		}
	}
	return next
}

// IsInShadow reports whether a cell's platform is in the Earth's shadow. It is false without orbits.
func (m *LimitModel) IsInShadow(cellIndex int, at time.Duration) bool {
	eclipses := m.getEclipseCurve(cellIndex, at)
	count := eclipses.countStarted(at)
	return count > 0 && eclipses[count-1].factor < 1
}

func (m *LimitModel) getEclipseCurve(cellIndex int, at time.Duration) curve {
	if m.eclipses == nil {
		return nil
	}
	return m.eclipses.getCurve(cellIndex/m.fleet.CellsPerPlatform, at+m.eclipses.toRealTime(eclipseLookahead))
}

func (m *LimitModel) scaleLimits(powerFactor, heatFactor float64) Limits {
	return Limits{ToMilliwatts(m.fleet.CellPowerWatts * powerFactor), ToMilliwatts(m.fleet.CellHeatWatts * heatFactor)}
}
