package scenario

import (
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"strconv"
)

const (
	// overloadRatePerCell is the request rate at which the tasks of an overload have their nominal power.
	overloadRatePerCell = 0.75
	// longJobsPerCell critical jobs of nominal power fill a cell.
	longJobsPerCell = 5
	// The long jobs arrive until fillEndShare of the run, and the backlog until openingShare.
	fillEndShare, openingShare = 1.0 / 24, 7.0 / 12
)

// OverloadOptions configures GenerateOverload.
type OverloadOptions struct {
	Fleet           Fleet
	Seed            uint64
	DurationSeconds float64
	// RequestsPerSecond does not change the offered load: more requests for a cell make each one smaller.
	RequestsPerSecond float64
	TenantCount       int
	PinnedFraction    float64
	ArrayFraction     float64
}

// NewOverloadOptions returns 1,200 requests a second on 1,600 cells.
func NewOverloadOptions() OverloadOptions {
	return OverloadOptions{
		Fleet: NewFleet(100, 16), Seed: 1, DurationSeconds: 240, RequestsPerSecond: 1200,
		TenantCount: 20_000, PinnedFraction: 0.12, ArrayFraction: 0.3,
	}
}

// GenerateOverload returns a scenario in which long critical jobs fill the fleet, limits ramp down, and a
// backlog grows until the jobs end and the limits return. docs/scenarios.md lists its distributions.
func GenerateOverload(options OverloadOptions) (Scenario, error) {
	if err := cmp.Or(options.Fleet.Validate(), errors.Join(
		checkRange("duration in seconds", options.DurationSeconds, 30, 86400),
		checkRange("number of requests", options.RequestsPerSecond*options.DurationSeconds, 1, maxGeneratedTasks),
		checkRange("tenant count", float64(options.TenantCount), 1, 1e7),
		checkRange("pinned fraction", options.PinnedFraction, 0, 1),
		checkRange("array fraction", options.ArrayFraction, 0, 1),
	)); err != nil {
		return Scenario{}, err
	}
	workload := &overloadWorkload{
		OverloadOptions: options, tenants: NewZipf(options.TenantCount, 1), platformRanks: NewZipf(options.Fleet.Platforms, 0.9),
		rankPlatforms: newRandom(options.Seed, streamPopularity).Perm(options.Fleet.Platforms),
	}
	return newScenario(options.Fleet, options.DurationSeconds, func(merger *eventMerger) {
		merger.scheduleLimits(options.generateLimits())
		workload.emitTasks(merger)
	}), nil
}

// generateLimits ramps four fifths of the platforms down, in four groups of which two have notice, and forecasts their return.
func (o *OverloadOptions) generateLimits() []*Limit {
	var groups [5][]string
	for index, name := range listPlatformNames(o.Fleet) {
		groups[index%len(groups)] = append(groups[index%len(groups)], name)
	}
	var limits []*Limit
	duration := o.DurationSeconds
	for index, targets := range groups[:min(4, o.Fleet.Platforms)] {
		limits = append(limits, &Limit{
			Header: atTime(duration * (1.0/12 + float64(index)/30)), Targets: targets, PowerFactor: new(EclipsePowerFactor),
			RampSeconds: roundToMillis(duration / 3), NoticeSeconds: roundToMillis(float64(index%2) * duration / 16),
		}, &Limit{
			Header: atTime(duration * openingShare), Targets: targets, PowerFactor: new(1.0),
			RampSeconds: roundToMillis(duration / 60), NoticeSeconds: roundToMillis(duration * (openingShare - 1.0/120)),
		})
	}
	return limits
}

type overloadWorkload struct {
	OverloadOptions
	tenants, platformRanks Zipf
	rankPlatforms          []int
}

func (w *overloadWorkload) emitTasks(merger *eventMerger) {
	random, longJobCount := newRandom(^w.Seed, streamTasks), longJobsPerCell*w.Fleet.CountCells()
	for index := range longJobCount {
		if !merger.emit(w.drawLongJob(random, index, longJobCount)) {
			return
		}
	}
	count := int(w.RequestsPerSecond * w.DurationSeconds * (openingShare - fillEndShare))
	for task := range drawTasks(w.Seed, count, w.ArrayFraction, w.drawTask) {
		if !merger.emit(task) {
			return
		}
	}
}

func (w *overloadWorkload) newTask(random *rand.Rand, at, powerWatts float64) *Submit {
	task := &Submit{Header: atTime(at), TaskKey: TaskKey{Tenant: formatTenantName(w.tenants.DrawIndex(random))}, PowerWatts: roundToMillis(powerWatts)}
	if random.Float64() < 0.6 {
		task.MinPowerWatts = roundToMillis(0.6 * powerWatts)
	}
	return task
}

func (w *overloadWorkload) drawLongJob(random *rand.Rand, index, count int) *Submit {
	duration := w.DurationSeconds
	task := w.newTask(random, duration*fillEndShare*(0.1+0.9*float64(index)/float64(count)), math.Round(drawUniform(random, 200, 520)))
	task.RequestID, task.Priority = "long-"+strconv.Itoa(index), PriorityCritical
	task.DurationSeconds = roundToMillis(duration * drawUniform(random, 0.42, 0.56))
	task.DeadlineSeconds = roundToMillis(0.9*duration - task.At)
	return task
}

func (w *overloadWorkload) drawTask(random *rand.Rand, index int) *Submit {
	duration, scale := w.DurationSeconds, overloadRatePerCell*float64(w.Fleet.CountCells())/w.RequestsPerSecond
	at := duration*fillEndShare + (float64(index)+random.Float64())/w.RequestsPerSecond
	task := w.newTask(random, at, min(max(scale*math.Exp(5+0.7*random.NormFloat64()), 1), 850))
	task.DurationSeconds = roundToMillis(drawPareto(random, 4, duration/4, 1.4))
	if random.Float64() < w.PinnedFraction {
		task.Platforms = []string{FormatPlatformName(w.rankPlatforms[w.platformRanks.DrawIndex(random)])}
	}
	sharedDeadlines := [...]float64{0.85, 0.92, 0.98, 0.98}
	deadline := duration * sharedDeadlines[random.IntN(len(sharedDeadlines))]
	task.Priority = PriorityStandard
	if value := random.Float64(); value < 0.12 {
		deadline = min(task.At+2*task.DurationSeconds+15, 0.99*duration)
	} else if value < 0.56 {
		task.Priority = PriorityBatch
	}
	task.DeadlineSeconds = roundToMillis(deadline - task.At)
	return task
}
