package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
)

// The kinds of failure in FailureOptions.
const (
	// FailureReset kills a cell, which returns with its disk.
	FailureReset = "reset"
	// FailureDestroy kills a cell, which is replaced by one with an empty disk.
	FailureDestroy = "destroy"
	// FailurePlatform is FailureDestroy for a whole platform.
	FailurePlatform = "platform"
	// FailureWarn degrades a cell, and destroys it after failureWarningSeconds.
	FailureWarn = "warn"
)

// The workload at its true scale, in seconds and bytes.
const (
	failureMeanJobSeconds = 4.6 * 3600
	failureMinStateBytes  = 2e9
	failureMaxStateBytes  = 40e9
	failureRampSeconds    = 1800
	failureWarningSeconds = 600
	failureResetSeconds   = 120
	failureRepairSeconds  = 3600
	// The scheduler's defaults for these two are absolute times, so a scaled scenario states them.
	failureResetMTBFSeconds  = 12 * 3600
	failureCheckpointSeconds = 600
	// A job's deadline is twice its duration, and failureSlackSeconds more, away.
	failureSlackSeconds = 4 * 3600
	// failureFillShare of a cell's power is taken when it has JobsPerCell jobs.
	failureFillShare = 0.93
)

// FailureOptions describes long jobs with large states on a fleet whose cells fail one after another.
// Its times and its fleet's backplane rate are those of the true scale.
type FailureOptions struct {
	Fleet       Fleet
	Seed        uint64
	JobsPerCell int
	// The failures are spread evenly over the second half of DurationSeconds, and take the Kinds in turn.
	DurationSeconds float64
	FailureCount    int
	Kinds           []string
	// CheckpointIntervalSeconds is what each job requests; 0 lets the scheduler choose, unless time is scaled.
	CheckpointIntervalSeconds float64
	// Times are divided by TimeScale and sizes by ByteScale. Rates follow, so each transfer keeps its share of a job's life.
	TimeScale, ByteScale float64
}

// NewFailureOptions returns 60 jobs a cell, of 4.6 hours and 2 to 40 GB, at their true scale.
func NewFailureOptions() FailureOptions {
	return FailureOptions{
		Fleet: NewFleet(4, 16), Seed: 1, JobsPerCell: 60, DurationSeconds: 16 * 3600,
		FailureCount: 12, Kinds: []string{FailureDestroy, FailureReset}, TimeScale: 1, ByteScale: 1,
	}
}

func (o *FailureOptions) validate() error {
	errs := []error{
		o.Fleet.Validate(),
		checkRange("jobs per cell", float64(o.JobsPerCell), 1, 200),
		checkRange("duration in seconds", o.DurationSeconds, 2*failureRampSeconds, maxSeconds),
		checkRange("failure count", float64(o.FailureCount), 0, 10_000),
		checkRange("checkpoint interval in seconds", o.CheckpointIntervalSeconds, 0, maxSeconds),
		checkRange("time scale", o.TimeScale, 1, 10_000),
		checkRange("byte scale", o.ByteScale, 1, 1e7),
		checkRange("number of failure kinds", float64(len(o.Kinds)), 1, 100),
	}
	for _, kind := range o.Kinds {
		errs = append(errs, checkChoice("failure", kind, FailureReset, FailureDestroy, FailurePlatform, FailureWarn))
	}
	return errors.Join(errs...)
}

// GenerateFailures returns the scenario that options describes. Durations are exponential
// and arrivals Poisson, so the fleet is in its steady state once the first jobs have filled it.
func GenerateFailures(options FailureOptions) (Scenario, error) {
	if err := options.validate(); err != nil {
		return Scenario{}, fmt.Errorf("invalid failure options: %w", err)
	}
	fleet := options.Fleet
	fleet.BackplaneBitsPerSecond *= options.TimeScale / options.ByteScale
	if options.TimeScale > 1 {
		fleet.CellResetMTBFSeconds = roundToMillis(cmp.Or(fleet.CellResetMTBFSeconds, failureResetMTBFSeconds) / options.TimeScale)
		options.CheckpointIntervalSeconds = cmp.Or(options.CheckpointIntervalSeconds, failureCheckpointSeconds)
	}
	if err := fleet.Validate(); err != nil {
		return Scenario{}, fmt.Errorf("invalid scaled fleet: %w", err)
	}
	jobCount := float64(fleet.CountCells() * options.JobsPerCell)
	return newScenario(fleet, options.DurationSeconds/options.TimeScale, func(merger *eventMerger) {
		options.scheduleFailures(merger)
		random := newRandom(options.Seed, streamTasks)
		for index, at := 0, 0.0; ; index++ {
			rate := jobCount / failureMeanJobSeconds
			if at < failureRampSeconds {
				rate = rate/2 + jobCount/failureRampSeconds
			}
			at += random.ExpFloat64() / rate
			if at >= options.DurationSeconds || !merger.emit(options.drawJob(random, index, at)) {
				return
			}
		}
	}), nil
}

func (o *FailureOptions) drawJob(random *rand.Rand, index int, at float64) *Submit {
	duration := 60 + min(6, random.ExpFloat64())*failureMeanJobSeconds
	power := roundToMillis((o.Fleet.CellPowerWatts - o.Fleet.SafetyPowerWatts) * failureFillShare / float64(o.JobsPerCell))
	return &Submit{
		Header:     atTime(at / o.TimeScale),
		TaskKey:    TaskKey{Tenant: formatTenantName(random.IntN(300)), RequestID: "job-" + strconv.Itoa(index)},
		PowerWatts: power, HeatWatts: new(roundToMillis(0.9 * power)),
		DurationSeconds: roundToMillis(duration / o.TimeScale), DeadlineSeconds: roundToMillis((2*duration + failureSlackSeconds) / o.TimeScale),
		StateBytes:                int64(drawUniform(random, failureMinStateBytes, failureMaxStateBytes) / o.ByteScale),
		CheckpointIntervalSeconds: roundToMillis(o.CheckpointIntervalSeconds / o.TimeScale),
	}
}

// scheduleFailures fails each cell at most once, while there are enough, and leaves time to recover from the last.
func (o *FailureOptions) scheduleFailures(merger *eventMerger) {
	cellIndexes := newRandom(o.Seed, streamLimits).Perm(o.Fleet.CountCells())
	scale := func(seconds float64) *float64 { return new(roundToMillis(seconds / o.TimeScale)) }
	for index := range o.FailureCount {
		at := o.DurationSeconds * (0.5 + 0.4*float64(index)/float64(o.FailureCount))
		cellIndex := cellIndexes[index%len(cellIndexes)]
		header, cell := atTime(at/o.TimeScale), o.Fleet.FormatCellName(cellIndex)
		switch o.Kinds[index%len(o.Kinds)] {
		case FailureReset:
			merger.schedule(&Fault{Header: header, Action: ActionKill, Target: cell, ForSeconds: scale(failureResetSeconds)})
		case FailureDestroy:
			merger.schedule(&Fault{Header: header, Action: ActionWipe, Target: cell, ForSeconds: scale(failureRepairSeconds)})
		case FailurePlatform:
			platform := FormatPlatformName(cellIndex / o.Fleet.CellsPerPlatform)
			merger.schedule(&Fault{Header: header, Action: ActionWipe, Target: platform, ForSeconds: scale(failureRepairSeconds)})
		case FailureWarn:
			merger.schedule(&Degrade{Header: header, Cell: cell, FailAfterSeconds: scale(failureWarningSeconds)})
			merger.schedule(&Recover{Header: atTime((at + failureWarningSeconds + failureRepairSeconds) / o.TimeScale), Cell: cell})
		}
	}
}
