package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
)

// TraceJob is a job of an imported trace, in the trace's own time.
type TraceJob struct {
	TaskKey
	ArrivalSeconds, DurationSeconds float64
	PowerWatts                      float64
	MemoryBytes                     float64
	Priority                        string
	// RequestedSeconds is the run time that the job's user declared, or 0.
	RequestedSeconds float64
}

// ImportOptions configures ConvertTrace.
type ImportOptions struct {
	Fleet Fleet
	Seed  uint64
	// DurationSeconds is the length of the run into which the arrivals are compressed.
	DurationSeconds float64
	// OfferedLoad is the requested watt-seconds divided by the customers' power
	// budget. Run times are scaled by one factor to reach it. Zero scales them
	// like the arrivals.
	OfferedLoad float64
	// CopyCount is the number of tasks that each job becomes, so that a trace
	// can fill a fleet that is larger than its own cluster.
	CopyCount int
	// StateScale converts a job's memory to the size of its state.
	StateScale float64
	// Declarations is one of the constants below. Empty means DeclarationsRequested.
	Declarations string
}

// What an imported job with a requested run time declares.
const (
	DeclarationsRequested = "requested"
	// DeclarationsFitted lowers a request to what fits the deadline.
	DeclarationsFitted = "fitted"
	// DeclarationsExact is the true run time.
	DeclarationsExact = "exact"
)

// NewImportOptions returns 240 s on 640 cells, in which a low orbit passes through 2.4 eclipses.
func NewImportOptions() ImportOptions {
	fleet := NewFleet(40, 16)
	fleet.BackplaneBitsPerSecond = 100e6
	fleet.Orbits = &Orbits{TimeScale: 60}
	return ImportOptions{Fleet: fleet, Seed: 1, DurationSeconds: 240, OfferedLoad: 1.2, CopyCount: 1, StateScale: 1e-6}
}

// ConvertTrace returns the jobs of a trace as a scenario. docs/scenarios.md gives the mapping.
func ConvertTrace(jobs []TraceJob, options ImportOptions) (Scenario, error) {
	if len(jobs) == 0 {
		return Scenario{}, errors.New("the trace has no job with a run time")
	}
	if err := errors.Join(
		checkRange("duration in seconds", options.DurationSeconds, 20, 366*86400),
		checkRange("offered load", options.OfferedLoad, 0, 100),
		checkRange("copy count", float64(options.CopyCount), 1, maxGeneratedTasks/float64(len(jobs))),
		checkRange("state scale", options.StateScale, 0, 1),
		checkChoice("declarations", cmp.Or(options.Declarations, DeclarationsRequested), DeclarationsRequested, DeclarationsFitted, DeclarationsExact),
	); err != nil {
		return Scenario{}, err
	}
	model, err := NewLimitModel(options.Fleet)
	if err != nil {
		return Scenario{}, err
	}
	converter := newTraceConverter(jobs, options)
	if options.OfferedLoad > 0 {
		budget := integrateFleetBudget(model, ToDuration(options.DurationSeconds))
		if err := converter.calibrate(options.OfferedLoad, budget); err != nil {
			return Scenario{}, err
		}
	}
	if options.Fleet.Orbits != nil {
		orbits := *options.Fleet.Orbits
		orbits.StartTime = model.eclipses.startTime
		options.Fleet.Orbits = &orbits
	}
	return newScenario(options.Fleet, options.DurationSeconds, converter.emitTasks), nil
}

type traceConverter struct {
	ImportOptions
	jobs                        []TraceJob
	firstArrival                float64
	arrivalScale, durationScale float64
}

func newTraceConverter(jobs []TraceJob, options ImportOptions) *traceConverter {
	jobs = slices.Clone(jobs)
	slices.SortStableFunc(jobs, func(a, b TraceJob) int { return cmp.Compare(a.ArrivalSeconds, b.ArrivalSeconds) })
	// Traces begin with a few jobs that were started long before the recording.
	// The first 1% of the jobs therefore arrive together at the start of the run.
	firstArrival := jobs[len(jobs)/100].ArrivalSeconds
	scale := options.DurationSeconds * arrivalShare / max(1, jobs[len(jobs)-1].ArrivalSeconds-firstArrival)
	return &traceConverter{ImportOptions: options, jobs: jobs, firstArrival: firstArrival, arrivalScale: scale, durationScale: scale}
}

// calibrate finds, by bisection, the durationScale at which the jobs request load times budget.
func (c *traceConverter) calibrate(load, budget float64) error {
	computeLoad := func(scaleExponent float64) float64 {
		c.durationScale = math.Exp(scaleExponent)
		total := 0.0
		for _, job := range c.jobs {
			_, powerWatts, durationSeconds := c.scaleJob(job)
			total += powerWatts * durationSeconds
		}
		return total * float64(c.CopyCount) / budget
	}
	low, high := -30.0, 30.0
	if lowest, highest := computeLoad(low), computeLoad(high); !(load >= lowest && load <= highest) {
		return fmt.Errorf("offered load is %g, but %d copies of the trace's %d jobs offer %.3g to %.3g on this fleet: change the copies, the cells or the load",
			load, c.CopyCount, len(c.jobs), lowest, highest)
	}
	for high-low > 1e-4 {
		if middle := (low + high) / 2; computeLoad(middle) < load {
			low = middle
		} else {
			high = middle
		}
	}
	return nil
}

// importMarginSeconds is the least time between a job's earliest finish and its deadline.
const importMarginSeconds = 1

func (c *traceConverter) scaleJob(job TraceJob) (at, powerWatts, durationSeconds float64) {
	at = roundToMillis(max(0, job.ArrivalSeconds-c.firstArrival) * c.arrivalScale)
	// A job is at most as large as a cell can run through an eclipse.
	powerWatts = roundToMillis(max(1, min(job.PowerWatts, EclipsePowerFactor*c.Fleet.CellPowerWatts-c.Fleet.SafetyPowerWatts)))
	longest := 0.8 * (c.DurationSeconds - at - importMarginSeconds)
	return at, powerWatts, roundToMillis(min(longest, max(1, job.DurationSeconds*c.durationScale)))
}

func (c *traceConverter) emitTasks(merger *eventMerger) {
	random, tenants := newRandom(c.Seed, streamTasks), NewZipf(3000, 1.1)
	for _, job := range c.jobs {
		for copyIndex := range c.CopyCount {
			task := c.convertJob(job, drawUniform(random, 1.5, 3))
			if task.Tenant == "" {
				task.Tenant = formatTenantName(tenants.DrawIndex(random))
			}
			if c.CopyCount > 1 {
				task.RequestID += "." + strconv.Itoa(copyIndex)
			}
			merger.scheduleApproval(&c.Fleet, task)
			if !merger.emit(task) {
				return
			}
		}
	}
}

func (c *traceConverter) convertJob(job TraceJob, slackFactor float64) *Submit {
	task := &Submit{TaskKey: job.TaskKey, Priority: job.Priority, StateBytes: int64(job.MemoryBytes * c.StateScale)}
	task.At, task.PowerWatts, task.DurationSeconds = c.scaleJob(job)
	task.HeatWatts = new(roundToMillis(0.9 * task.PowerWatts))
	if job.Priority == PriorityBatch {
		slackFactor, task.MinPowerWatts = 2*slackFactor, roundToMillis(task.PowerWatts/2)
	}
	task.DeadlineSeconds = roundToMillis(min(c.DurationSeconds-task.At-0.001, task.DurationSeconds*slackFactor+3*importMarginSeconds))
	if job.RequestedSeconds > 0 && c.Declarations != DeclarationsExact {
		declaredSeconds := min(max(1, job.RequestedSeconds*c.durationScale), maxSeconds)
		if c.Declarations == DeclarationsFitted {
			declaredSeconds = min(declaredSeconds, max(task.DurationSeconds, 0.8*(task.DeadlineSeconds-importMarginSeconds)))
		}
		task.DurationSeconds, task.ActualDurationSeconds = roundToMillis(declaredSeconds), task.DurationSeconds
	}
	return task
}
