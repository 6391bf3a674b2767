package scenario

import (
	"cmp"
	"errors"
	"iter"
	"math"
	"math/rand/v2"
)

// WaveOptions configures GenerateWave.
type WaveOptions struct {
	// Fleet without orbits gets a staggered eclipse as limit events. With
	// orbits, the limit events are only the surprises.
	Fleet             Fleet
	Seed              uint64
	DurationSeconds   float64
	RequestsPerSecond float64
	// OfferedLoad is the requested watt-seconds divided by the customers' power budget over the whole run.
	OfferedLoad float64
	TenantCount int
	// MinPowerWatts is the lower end of the Pareto distribution of power.
	MinPowerWatts float64
	// StatefulFraction of the tasks have state, of StateBytes on average.
	StatefulFraction float64
	StateBytes       int64
	// KillLeaderAtSeconds is when the leader crashes. Zero means never.
	KillLeaderAtSeconds float64

	// These fractions of the tasks name one platform, belong to a job array, have a deadline
	// that others share, and arrive in one of burstCount bursts.
	PinnedFraction, ArrayFraction, SharedDeadlineFraction, BurstFraction float64
	// These fractions of the platforms get a deep heat cut, and a power limit that oscillates.
	HeatCutFraction, OscillatingFraction float64
	// OverstatesPower lets each job draw only a part of its power. OfferedLoad counts the true draw.
	OverstatesPower bool
	// IsFlat leaves out the eclipse, and the mild heat cuts that come with it.
	IsFlat bool
	// IsOpenEnded lets requests arrive until the end, and their durations and deadlines pass it.
	IsOpenEnded bool

	links []Link
}

// NewWaveOptions returns the eclipse wave of the goodput and latency targets.
func NewWaveOptions() WaveOptions {
	fleet := NewFleet(40, 16)
	fleet.BackplaneBitsPerSecond = 100e6
	return WaveOptions{
		Fleet: fleet, Seed: 1, DurationSeconds: 150, RequestsPerSecond: 400, OfferedLoad: 1.2,
		TenantCount: 3000, MinPowerWatts: 30, StatefulFraction: 0.1, StateBytes: 64 << 10, PinnedFraction: 0.2,
	}
}

// NewDayOptions returns a day of 200,000 tasks at true durations and sizes, for evaluation in virtual time.
func NewDayOptions() WaveOptions {
	fleet := NewFleet(40, 16)
	fleet.Orbits = &Orbits{TimeScale: 1}
	return WaveOptions{
		Fleet: fleet, Seed: 1, DurationSeconds: 86400, RequestsPerSecond: 200_000 / (86400 * arrivalShare), OfferedLoad: 1.2,
		TenantCount: 3000, MinPowerWatts: 12, StatefulFraction: 1, StateBytes: 21e9, PinnedFraction: 0.2,
	}
}

// NewStampedeOptions returns a wave in which most tasks come in arrays and bursts, and share a few deadlines.
func NewStampedeOptions() WaveOptions {
	options := NewWaveOptions()
	options.OfferedLoad, options.BurstFraction = 1.5, 0.6
	options.ArrayFraction, options.SharedDeadlineFraction = 0.7, 0.7
	return options
}

const (
	// arrivalShare is the part of a wave during which requests arrive.
	arrivalShare = 0.9
	// That part has burstCount periods, each of which begins with a burst of burstLengthShare of its length.
	burstCount, burstLengthShare = 3, 0.1
	// The shared deadlines divide the run into this many equal parts.
	sharedDeadlineCount = 5
)

// GenerateWave returns a mixed workload under moving limits. docs/scenarios.md lists its distributions.
func GenerateWave(options WaveOptions) (Scenario, error) {
	if err := options.validate(); err != nil {
		return Scenario{}, err
	}
	outline := Outline{Fleet: options.Fleet, Limits: append(options.generateLimits(), options.generateDisturbances()...), EndTime: ToDuration(options.DurationSeconds)}
	model, err := outline.NewLimitModel()
	if err != nil {
		return Scenario{}, err
	}
	budget := integrateFleetBudget(model, outline.EndTime)
	workload := &waveWorkload{
		WaveOptions:   options,
		tenants:       NewZipf(options.TenantCount, 1.1),
		platformRanks: NewZipf(options.Fleet.Platforms, 0.8),
		rankPlatforms: newRandom(options.Seed, streamPopularity).Perm(options.Fleet.Platforms),
	}
	if err := workload.calibrate(options.OfferedLoad * budget); err != nil {
		return Scenario{}, err
	}
	return newScenario(options.Fleet, options.DurationSeconds, func(merger *eventMerger) {
		merger.scheduleLimits(outline.Limits)
		merger.scheduleLeaderKill(options.KillLeaderAtSeconds)
		for _, link := range options.links {
			merger.schedule(&link)
		}
		workload.emitTasks(merger)
	}), nil
}

func (o *WaveOptions) validate() error {
	return cmp.Or(o.Fleet.Validate(), errors.Join(
		checkRange("duration in seconds", o.DurationSeconds, 20, 30*86400),
		checkRange("number of requests", o.countTasks(), 1, maxGeneratedTasks),
		checkPositive("offered load", o.OfferedLoad, 100),
		checkRange("tenant count", float64(o.TenantCount), 1, 1e7),
		checkRange("minimum power in watts", o.MinPowerWatts, 0.1, o.Fleet.CellPowerWatts-o.Fleet.SafetyPowerWatts),
		checkRange("stateful fraction", o.StatefulFraction, 0, 1),
		checkRange("state bytes", float64(o.StateBytes), 0, 1e14),
		checkRange("time of the leader kill in seconds", o.KillLeaderAtSeconds, 0, o.DurationSeconds),
		checkRange("pinned fraction", o.PinnedFraction, 0, 1),
		checkRange("array fraction", o.ArrayFraction, 0, 1),
		checkRange("shared deadline fraction", o.SharedDeadlineFraction, 0, 1),
		checkRange("burst fraction", o.BurstFraction, 0, 0.99),
		checkRange("heat cut fraction", o.HeatCutFraction, 0, 1),
		checkRange("oscillating fraction", o.OscillatingFraction, 0, 1),
	))
}

func (o *WaveOptions) countTasks() float64 {
	return math.Round(o.RequestsPerSecond * o.getArrivalSeconds())
}

func (o *WaveOptions) getArrivalSeconds() float64 {
	if o.IsOpenEnded {
		return o.DurationSeconds - 1
	}
	return o.DurationSeconds * arrivalShare
}

// getArrivalTime returns the time by which a share of the tasks has arrived, given as count out of total.
func (o *WaveOptions) getArrivalTime(count, total float64) float64 {
	if o.BurstFraction == 0 {
		return o.getArrivalSeconds() * count / total
	}
	period, share := math.Modf(burstCount * count / total)
	offset := burstLengthShare*min(1, share/o.BurstFraction) + (1-burstLengthShare)*max(0, share-o.BurstFraction)/(1-o.BurstFraction)
	return o.getArrivalSeconds() * (period + offset) / burstCount
}

// generateLimits gives each platform one power cut and its restoration. Every
// second cut is forecast, and a fifth of those forecasts is wrong. A quarter of
// the platforms also lose heat capacity without notice.
func (o *WaveOptions) generateLimits() []*Limit {
	if o.IsFlat {
		return nil
	}
	random := newRandom(o.Seed, streamLimits)
	duration, ramp := o.DurationSeconds, roundToMillis(min(90, o.DurationSeconds/5))
	var limits []*Limit
	for position, platformIndex := range random.Perm(o.Fleet.Platforms) {
		targets := []string{FormatPlatformName(platformIndex)}
		start := duration * (0.05 + 0.7*(float64(position)+random.Float64())/float64(o.Fleet.Platforms))
		length, factor := 0.35*duration, EclipsePowerFactor
		if o.Fleet.Orbits != nil {
			length, factor = 0.03*duration, 0.8
		}
		cut := &Limit{Header: atTime(start), Targets: targets, PowerFactor: new(factor), RampSeconds: ramp}
		restore := &Limit{Header: atTime(start + length), Targets: targets, PowerFactor: new(1.0), RampSeconds: ramp}
		if position%2 == 0 {
			cut.NoticeSeconds = roundToMillis(0.4 * duration)
			restore.NoticeSeconds = roundToMillis(cut.NoticeSeconds + length)
			if random.Float64() < 0.2 {
				cut.ForecastPowerFactor = new(roundToMillis(factor + []float64{-0.15, 0.15}[random.IntN(2)]))
			}
		}
		limits = append(limits, cut, restore)
		if random.Float64() < 0.25 {
			start := duration * drawUniform(random, 0.1, 0.8)
			limits = append(limits,
				&Limit{Header: atTime(start), Targets: targets, HeatFactor: new(0.8), RampSeconds: roundToMillis(ramp / 3)},
				&Limit{Header: atTime(start + length/2), Targets: targets, HeatFactor: new(1.0), RampSeconds: roundToMillis(ramp / 3)})
		}
	}
	return limits
}

// generateDisturbances returns the deep heat cuts and the oscillations, none of which has notice.
func (o *WaveOptions) generateDisturbances() []*Limit {
	random, duration := newRandom(o.Seed, streamDisturbances), o.DurationSeconds
	var limits []*Limit
	for _, name := range listPlatformNames(o.Fleet) {
		targets, start := []string{name}, duration*drawUniform(random, 0.1, 0.6)
		if random.Float64() < o.HeatCutFraction {
			limits = append(limits,
				&Limit{Header: atTime(start), Targets: targets, HeatFactor: new(0.55), RampSeconds: roundToMillis(duration / 30)},
				&Limit{Header: atTime(start + 0.3*duration), Targets: targets, HeatFactor: new(1.0), RampSeconds: roundToMillis(duration / 30)})
		}
		halfPeriod := duration * drawUniform(random, 0.01, 0.04)
		if random.Float64() < o.OscillatingFraction {
			for at := start / 2; at < 0.9*duration; at += 2 * halfPeriod {
				limits = append(limits,
					&Limit{Header: atTime(at), Targets: targets, PowerFactor: new(EclipsePowerFactor)},
					&Limit{Header: atTime(at + halfPeriod), Targets: targets, PowerFactor: new(1.0)})
			}
		}
	}
	return limits
}

type waveWorkload struct {
	WaveOptions
	tenants, platformRanks Zipf
	rankPlatforms          []int
	// medianSeconds is the median duration that yields the offered load.
	medianSeconds float64
}

// calibrate finds the median duration at which the tasks request wattSeconds in total.
func (w *waveWorkload) calibrate(wattSeconds float64) error {
	sampleCount := int(min(w.countTasks(), 200_000))
	w.medianSeconds = w.DurationSeconds / 10
	for range 40 {
		sum := 0.0
		for task := range w.drawTasks(sampleCount) {
			sum += task.GetWattSeconds()
		}
		correction := wattSeconds / (sum * w.countTasks() / float64(sampleCount))
		if math.Abs(correction-1) < 0.002 {
			return nil
		}
		w.medianSeconds = min(w.medianSeconds*correction, 100*w.DurationSeconds)
	}
	return errors.New("no task duration yields the offered load: change the request rate, the minimum power or the size of the fleet")
}

func (w *waveWorkload) emitTasks(merger *eventMerger) {
	followUps := newRandom(^w.Seed, streamTasks)
	for task := range w.drawTasks(int(w.countTasks())) {
		merger.scheduleApproval(&w.Fleet, task)
		switch value := followUps.Float64(); {
		case value < 0.01:
			retry := *task
			retry.Header = atTime(task.At + drawUniform(followUps, 0.01, 1))
			merger.schedule(&retry)
		case value < 0.015:
			merger.schedule(&Cancel{Header: atTime(task.At + task.DurationSeconds*drawUniform(followUps, 0.1, 0.5)), TaskKey: task.TaskKey})
		}
		if !merger.emit(task) {
			return
		}
	}
}

func (w *waveWorkload) drawTasks(count int) iter.Seq[*Submit] {
	return drawTasks(w.Seed, count, w.ArrayFraction, func(random *rand.Rand, index int) *Submit { return w.drawTask(random, index, count) })
}

// drawTask draws the index-th of count tasks. Unless IsOpenEnded, its deadline is never after the end of the run.
func (w *waveWorkload) drawTask(random *rand.Rand, index, count int) *Submit {
	task := &Submit{
		Header:     atTime(w.getArrivalTime(float64(index)+random.Float64(), float64(count))),
		TaskKey:    TaskKey{Tenant: formatTenantName(w.tenants.DrawIndex(random))},
		PowerWatts: math.Round(10*drawPareto(random, w.MinPowerWatts, w.Fleet.CellPowerWatts-w.Fleet.SafetyPowerWatts, 1.1)) / 10,
		Priority:   drawPriority(random),
	}
	heatRatio := drawUniform(random, 0.7, 1)
	if random.Float64() < 0.1 {
		heatRatio = drawUniform(random, 1, 1.4)
	}
	// The largest jobs leave room for the heat of a transfer.
	maxHeatWatts := max(0, w.Fleet.CellHeatWatts-w.Fleet.SafetyHeatWatts-w.Fleet.TransferHeatWatts)
	task.HeatWatts = new(roundToMillis(min(task.PowerWatts*heatRatio, maxHeatWatts)))
	if random.Float64() < 0.5 {
		task.MinPowerWatts = roundToMillis(task.PowerWatts * drawUniform(random, 0.4, 0.8))
	}
	if random.Float64() < w.PinnedFraction {
		task.Platforms = []string{FormatPlatformName(w.rankPlatforms[w.platformRanks.DrawIndex(random)])}
	}
	stateful, sizeFactor := random.Float64() < w.StatefulFraction, drawUniform(random, 0.1, 1.9)
	if stateful {
		task.StateBytes = int64(float64(w.StateBytes) * sizeFactor)
	}

	if w.OverstatesPower {
		task.ActualPowerWatts = roundToMillis(task.PowerWatts * drawUniform(random, minDrawShare, maxDrawShare))
	}

	slackFactor := drawUniform(random, 2, 6)
	if random.Float64() < 0.4 {
		slackFactor = drawUniform(random, 1.1, 1.5)
	}
	margin := min(3, w.DurationSeconds/50)
	remaining := w.DurationSeconds - task.At - 0.001
	if w.IsOpenEnded {
		remaining = w.DurationSeconds
	}
	longest := (remaining - margin) * drawUniform(random, 0.5, 0.9)
	task.DurationSeconds = roundToMillis(min(longest, max(1, w.medianSeconds*math.Exp(random.NormFloat64()))))
	task.DeadlineSeconds = roundToMillis(min(remaining, task.DurationSeconds*slackFactor+margin))
	if w.SharedDeadlineFraction > 0 && random.Float64() < w.SharedDeadlineFraction {
		spacing := w.DurationSeconds / sharedDeadlineCount
		task.DeadlineSeconds = roundToMillis(min(remaining, spacing*math.Ceil((task.At+task.DeadlineSeconds)/spacing)-task.At))
	}
	return task
}
