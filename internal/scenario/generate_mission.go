package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
)

// The mission at its true scale, in seconds, bytes and bits per second.
const (
	missionOrbitSeconds       = 6000
	missionLastContactSeconds = 600
	// Each cell adds this to the scenes that originate on its platform: 1 TB a day for 16 cells.
	missionSceneBytesPerCellSecond = 1e12 / 86400 / 16
	missionMinSceneBytes           = 1e9
	missionMaxSceneBytes           = 10e9
	// The fleet has a surprise cut for each missionCutPlatformSeconds of its platforms, and a failure for each missionFailureCellSeconds of its cells.
	missionCutPlatformSeconds = 86400
	missionFailureCellSeconds = 10 * 86400
	// One cell in missionGPUCellInterval has a device for each missionJobsPerGPU of its jobs.
	missionGPUCellInterval = 4
	missionJobsPerGPU      = 4
)

// MissionOptions configures GenerateMission. Its times and its fleet's rates are those of the true scale.
type MissionOptions struct {
	Fleet           Fleet
	Seed            uint64
	DurationSeconds float64
	// OfferedLoad is the true energy of the tasks divided by the power budget.
	OfferedLoad float64
	TenantCount int
	// JobsPerCell is how many jobs of the mean true draw fill a cell.
	JobsPerCell int
	// Without lists the MissionDifficulties that are left out.
	Without []string
	// Times are divided by TimeScale and sizes by ByteScale. Rates follow.
	TimeScale, ByteScale float64
}

// What makes the mission hard.
const (
	difficultyDurations = "false-durations"
	difficultyPower     = "false-power"
	difficultyPipelines = "pipelines"
	difficultyData      = "data"
	difficultyLinks     = "links"
	difficultyFailures  = "failures"
	difficultyGPUs      = "gpus"
)

// MissionDifficulties lists the values of MissionOptions.Without.
var MissionDifficulties = []string{difficultyDurations, difficultyPower, difficultyPipelines, difficultyData, difficultyLinks, difficultyFailures, difficultyGPUs}

// NewMissionOptions returns a day of the customer's fleet.
func NewMissionOptions() MissionOptions {
	fleet := NewFleet(40, 16)
	fleet.Orbits = &Orbits{TimeScale: 1}
	return MissionOptions{Fleet: fleet, Seed: 1, DurationSeconds: 86400, OfferedLoad: 1.2, TenantCount: 3000, JobsPerCell: 60, TimeScale: 1, ByteScale: 1}
}

func (o *MissionOptions) validate() error {
	errs := []error{
		checkRange("duration in seconds", o.DurationSeconds, 2*missionOrbitSeconds, 30*86400),
		checkRange("offered load", o.OfferedLoad, 0.01, 100),
		checkRange("tenant count", float64(o.TenantCount), 1, 1e7),
		checkRange("jobs per cell", float64(o.JobsPerCell), 1, 200),
		checkRange("time scale", o.TimeScale, 1, 500),
		checkRange("byte scale", o.ByteScale, 1, 1e7),
	}
	for _, difficulty := range o.Without {
		errs = append(errs, checkChoice("without", difficulty, MissionDifficulties...))
	}
	return cmp.Or(o.Fleet.Validate(), errors.Join(errs...))
}

// GenerateMission returns a scenario with every real condition at once. docs/scenarios.md lists its distributions.
func GenerateMission(options MissionOptions) (Scenario, error) {
	if err := options.validate(); err != nil {
		return Scenario{}, err
	}
	fleet, endSeconds := options.Fleet, roundToMillis(options.DurationSeconds/options.TimeScale)
	fleet.BackplaneBitsPerSecond = options.scaleRate(fleet.BackplaneBitsPerSecond)
	if options.TimeScale > 1 {
		fleet.CellResetMTBFSeconds = options.scaleTime(failureResetMTBFSeconds)
	}
	if options.hasDifficulty(difficultyGPUs) {
		fleet.GPUs = options.describeGPUs()
	}
	if fleet.Orbits != nil {
		orbits := *fleet.Orbits
		orbits.TimeScale, fleet.Orbits = cmp.Or(orbits.TimeScale, 1)*options.TimeScale, &orbits
	}
	model, err := NewLimitModel(fleet)
	if err != nil {
		return Scenario{}, fmt.Errorf("invalid scaled fleet: %w", err)
	}
	if fleet.Orbits != nil {
		fleet.Orbits.StartTime = model.eclipses.startTime
	}
	budgetWatts := integrateFleetBudget(model, ToDuration(endSeconds)) / endSeconds
	// Runs that could not finish by the end are omitted, so the others arrive faster.
	offeredWatts := options.OfferedLoad * budgetWatts
	var emittedWork float64
	newMissionWorkload(&options, offeredWatts).emitTasks(newEventMerger(func(event Event) bool {
		if task, isTask := event.(*Submit); isTask {
			emittedWork += task.GetWattSeconds()
		}
		return true
	}))
	if emittedWork > 0 {
		offeredWatts *= min(4, offeredWatts*endSeconds/emittedWork)
	}
	return newScenario(fleet, endSeconds, func(merger *eventMerger) {
		if options.hasDifficulty(difficultyLinks) {
			options.scheduleLinks(merger)
		}
		if options.hasDifficulty(difficultyFailures) {
			options.scheduleFailures(merger)
		}
		newMissionWorkload(&options, offeredWatts).emitTasks(merger)
	}), nil
}

func (o *MissionOptions) hasDifficulty(name string) bool { return !slices.Contains(o.Without, name) }

// describeGPUs returns devices that each draw as much as the mean job without one.
func (o *MissionOptions) describeGPUs() *GPUs {
	watts := (o.Fleet.CellPowerWatts - o.Fleet.SafetyPowerWatts) / float64(max(o.JobsPerCell, 10))
	return &GPUs{CellInterval: missionGPUCellInterval, Count: (o.JobsPerCell + missionJobsPerGPU - 1) / missionJobsPerGPU, PowerWatts: max(0.001, roundToMillis(watts))}
}

func (o *MissionOptions) scaleTime(seconds float64) float64 {
	return max(0.001, roundToMillis(seconds/o.TimeScale))
}

func (o *MissionOptions) scaleSize(byteCount float64) int64 {
	return int64(math.Ceil(byteCount / o.ByteScale))
}

func (o *MissionOptions) scaleRate(bitsPerSecond float64) float64 {
	return bitsPerSecond * o.TimeScale / o.ByteScale
}

// scheduleLinks gives the platforms, in turn, a continuous ground link, one contact in each orbit, and a relay.
func (o *MissionOptions) scheduleLinks(merger *eventMerger) {
	merger.schedule(&Link{Kind: LinkCrosslink, LinkConditions: LinkConditions{BitsPerSecond: max(1000, o.scaleRate(2.5e9)), IsPlanned: true}})
	direct := LinkConditions{BitsPerSecond: 1e9, RoundTripSeconds: o.scaleTime(0.05), IsPlanned: true}
	links := []*Link{
		{LinkConditions: direct},
		{LinkConditions: direct, Contacts: &Contacts{Share: 0.1, PeriodSeconds: o.scaleTime(missionOrbitSeconds), MissedFraction: 0.1}},
		// Control messages keep their size in a scaled scenario, so the ground links follow only its time.
		{LinkConditions: LinkConditions{BitsPerSecond: 250e3, RoundTripSeconds: o.scaleTime(0.7), IsPlanned: true}},
	}
	for index, name := range listPlatformNames(o.Fleet) {
		links[index%len(links)].Platforms = append(links[index%len(links)].Platforms, name)
	}
	for _, link := range links[:min(len(links), o.Fleet.Platforms)] {
		// The last contact lets every result count.
		link.Header, link.ForSeconds = atTime(firstContactSeconds), new(max(0, o.scaleTime(o.DurationSeconds-missionLastContactSeconds)-firstContactSeconds))
		link.Kind, link.BitsPerSecond = LinkGround, link.BitsPerSecond*o.TimeScale
		merger.schedule(link)
	}
}

// scheduleFailures adds the cuts without notice, and the cells that are reset, destroyed, or destroyed after a warning.
func (o *MissionOptions) scheduleFailures(merger *eventMerger) {
	random := newRandom(o.Seed, streamDisturbances)
	getHeader := func(seconds float64) Header { return atTime(seconds / o.TimeScale) }
	for range int(math.Round(o.DurationSeconds * float64(o.Fleet.Platforms) / missionCutPlatformSeconds)) {
		at, targets := o.DurationSeconds*random.Float64(), []string{FormatPlatformName(random.IntN(o.Fleet.Platforms))}
		merger.schedule(&Limit{Header: getHeader(at), Targets: targets, PowerFactor: new(EclipsePowerFactor)})
		merger.schedule(&Limit{Header: getHeader(at + drawUniform(random, 300, 1800)), Targets: slices.Clone(targets), PowerFactor: new(1.0)})
	}
	for index := range int(math.Round(o.DurationSeconds * float64(o.Fleet.CountCells()) / missionFailureCellSeconds)) {
		at, cell := o.DurationSeconds*random.Float64(), o.Fleet.FormatCellName(random.IntN(o.Fleet.CountCells()))
		switch index % 3 {
		case 0:
			merger.schedule(&Fault{Header: getHeader(at), Action: ActionKill, Target: cell, ForSeconds: new(o.scaleTime(failureResetSeconds))})
		case 1:
			merger.schedule(&Fault{Header: getHeader(at), Action: ActionWipe, Target: cell, ForSeconds: new(o.scaleTime(failureRepairSeconds))})
		default:
			merger.schedule(&Degrade{Header: getHeader(at), Cell: cell, FailAfterSeconds: new(o.scaleTime(failureWarningSeconds))})
			merger.schedule(&Recover{Header: getHeader(at + failureWarningSeconds + failureRepairSeconds), Cell: cell})
		}
	}
}
