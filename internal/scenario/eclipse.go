package scenario

import (
	"fmt"
	"time"

	"github.com/kobalt-orbital/umbra/internal/scenario/orbit"
)

// The power model. Durations are in model time.
const (
	// EclipsePowerFactor is the share of a cell's power limit that remains in the Earth's shadow.
	EclipsePowerFactor = 0.65
	// EclipseRamp is how long the limit takes to fall after shadow entry, and to rise after exit.
	EclipseRamp = 90 * time.Second
	// eclipseStepHeight splits an eclipse ramp into three forecast steps, which
	// leave 0.2% of an orbit's energy unused.
	eclipseStepHeight = 0.12
	// A forecast covers at least eclipseHorizon, and is extended every eclipseLookahead.
	eclipseHorizon   = 6 * time.Hour
	eclipseLookahead = time.Hour
)

// eclipseModel turns each platform's shadow transitions into a curve of its
// power factor, which it extends as later times are asked for.
type eclipseModel struct {
	startTime time.Time
	timeScale float64
	platforms []platformEclipses
}

type platformEclipses struct {
	elements      orbit.Elements
	curve         curve
	computedUntil time.Duration
}

func newEclipseModel(orbits *Orbits, platformCount int) (*eclipseModel, error) {
	satellites := orbit.GenerateWalker(platformCount)
	if orbits.TLEFile != "" {
		var err error
		if satellites, err = orbit.ReadElementsFile(orbits.TLEFile); err != nil {
			return nil, err
		}
		if len(satellites) < platformCount {
			return nil, fmt.Errorf("%s has %d satellites, expected one for each of %d platforms", orbits.TLEFile, len(satellites), platformCount)
		}
	}
	model := &eclipseModel{startTime: orbits.StartTime, timeScale: orbits.GetTimeScale()}
	for _, elements := range satellites[:platformCount] {
		model.platforms = append(model.platforms, platformEclipses{elements: elements})
		if orbits.StartTime.IsZero() && elements.Epoch.After(model.startTime) {
			model.startTime = elements.Epoch
		}
	}
	// Start early enough that a ramp in progress at the start of the run is exact.
	origin := -model.toRealTime(2 * EclipseRamp)
	for i := range model.platforms {
		platform := &model.platforms[i]
		platform.computedUntil = origin
		if platform.elements.IsInShadow(model.toModelTime(origin)) {
			platform.curve = curve{{start: origin, factor: EclipsePowerFactor}}
		}
	}
	return model, nil
}

func (e *eclipseModel) toRealTime(modelDuration time.Duration) time.Duration {
	return time.Duration(float64(modelDuration) / e.timeScale)
}

func (e *eclipseModel) toModelTime(at time.Duration) time.Time {
	return e.startTime.Add(time.Duration(float64(at) * e.timeScale))
}

// getCurve returns a platform's curve, complete at least up to until. It
// searches fixed intervals, so the result does not depend on earlier calls.
func (e *eclipseModel) getCurve(platformIndex int, until time.Duration) curve {
	platform := &e.platforms[platformIndex]
	for platform.computedUntil < until {
		from := platform.computedUntil
		platform.computedUntil += e.toRealTime(eclipseLookahead)
		for _, transition := range platform.elements.FindShadowTransitions(e.toModelTime(from), e.toModelTime(platform.computedUntil)) {
			ramp := change{start: e.toRealTime(transition.Time.Sub(e.startTime)), length: e.toRealTime(EclipseRamp), factor: 1}
			if transition.IsEntry {
				ramp.factor = EclipsePowerFactor
			}
			platform.curve = platform.curve.insert(ramp)
		}
	}
	return platform.curve
}

// getNextForecastTime returns when a platform's horizon next moves. Platforms
// are staggered, so that the fleet does not republish all at once.
func (e *eclipseModel) getNextForecastTime(platformIndex int, after time.Duration) time.Duration {
	interval := e.toRealTime(eclipseLookahead)
	phase := interval / time.Duration(len(e.platforms)) * time.Duration(platformIndex)
	return ((after+phase)/interval+1)*interval - phase
}

// getForecast returns a platform's power factor up to the horizon. Beyond it the
// platform is assumed to be in shadow, so that extending a forecast never cuts it.
func (e *eclipseModel) getForecast(platformIndex int, now time.Duration) []factorStep {
	horizon := e.getNextForecastTime(platformIndex, now) + e.toRealTime(eclipseHorizon)
	rampEnd := horizon + e.toRealTime(EclipseRamp)
	eclipses := e.getCurve(platformIndex, rampEnd)
	steps := eclipses[max(0, eclipses.countStarted(now)-1):eclipses.countStarted(rampEnd)].getLowerSteps(eclipseStepHeight)
	for len(steps) > 0 && steps[len(steps)-1].start >= horizon {
		steps = steps[:len(steps)-1]
	}
	return append(steps, factorStep{horizon, EclipsePowerFactor})
}
