package scenario

import (
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
)

// The shape of a fleet in production: 60 jobs a cell that finish 200,000 tasks a day on 640 cells, and 50,000 waiting tasks.
const (
	LongJobsPerCell        = 138
	LongJobMeanPowerWatts  = 27
	LongJobMeanSeconds     = 16_600
	longJobMinSeconds      = 600
	longJobMinSlackSeconds = 4 * 3600
)

// LongJobOptions configures GenerateLongJobs.
type LongJobOptions struct {
	Fleet Fleet
	Seed  uint64
	// TasksPerCell counts the running and the waiting tasks.
	TasksPerCell      int
	RequestsPerSecond float64
	// RampSeconds is the duration of the ramp. The cut before it lasts half as long.
	RampSeconds float64
	// KillLeader crashes the leader in the middle of the ramp.
	KillLeader bool
}

// NewLongJobOptions returns 640 cells with orbits, and a ramp of 90 s.
func NewLongJobOptions() LongJobOptions {
	fleet := NewFleet(40, 16)
	fleet.Orbits = &Orbits{TimeScale: 1}
	return LongJobOptions{Fleet: fleet, Seed: 1, TasksPerCell: LongJobsPerCell, RequestsPerSecond: 5000, RampSeconds: 90}
}

// GenerateLongJobs returns a scenario that fills the fleet and a backlog with jobs of hours. Without notice, every
// platform then loses 35% of its power at once, gets it back, and loses it again in a ramp. No job finishes within the run.
func GenerateLongJobs(options LongJobOptions) (Scenario, error) {
	fleet := options.Fleet
	if err := cmp.Or(fleet.Validate(), errors.Join(
		checkRange("tasks per cell", float64(options.TasksPerCell), 1, 1000),
		checkRange("request rate", options.RequestsPerSecond, 1, 1e7),
		checkRange("ramp seconds", options.RampSeconds, 1, 3600),
	)); err != nil {
		return Scenario{}, err
	}
	taskCount := fleet.CountCells() * options.TasksPerCell
	cutTime := math.Ceil(firstSubmitSeconds+float64(taskCount)/options.RequestsPerSecond) + 3
	restoreTime := cutTime + options.RampSeconds/2
	rampTime := restoreTime + options.RampSeconds/9
	return newScenario(fleet, rampTime+options.RampSeconds+10, func(merger *eventMerger) {
		merger.schedule(&Limit{Header: atTime(cutTime), Targets: listPlatformNames(fleet), PowerFactor: new(EclipsePowerFactor)})
		merger.schedule(&Limit{Header: atTime(restoreTime), Targets: listPlatformNames(fleet), PowerFactor: new(1.0)})
		merger.schedule(&Limit{Header: atTime(rampTime), Targets: listPlatformNames(fleet), PowerFactor: new(EclipsePowerFactor), RampSeconds: options.RampSeconds})
		if options.KillLeader {
			merger.scheduleLeaderKill(rampTime + options.RampSeconds/2)
		}
		tenants := NewZipf(3000, 1.1)
		for task := range drawTasks(options.Seed, taskCount, 0, func(random *rand.Rand, index int) *Submit {
			task := drawLongJob(random)
			task.Header, task.Tenant = atTime(firstSubmitSeconds+float64(index)/options.RequestsPerSecond), formatTenantName(tenants.DrawIndex(random))
			return task
		}) {
			merger.scheduleApproval(&fleet, task)
			if !merger.emit(task) {
				return
			}
		}
	}), nil
}

// drawLongJob draws an exponential duration, so a fleet that was filled at once has the exit rate of the steady state.
func drawLongJob(random *rand.Rand) *Submit {
	powerWatts := max(1, math.Round(LongJobMeanPowerWatts*math.Exp(0.5*random.NormFloat64()-0.125)))
	seconds := longJobMinSeconds + math.Round(min(random.ExpFloat64(), 5)*(LongJobMeanSeconds-longJobMinSeconds))
	task := &Submit{
		PowerWatts: powerWatts, HeatWatts: new(roundToMillis(0.9 * powerWatts)), Priority: drawPriority(random),
		DurationSeconds: seconds, DeadlineSeconds: longJobMinSlackSeconds + math.Round(drawUniform(random, 2, 4)*seconds),
	}
	if random.Float64() < 0.5 {
		task.MinPowerWatts = powerWatts / 2
	}
	return task
}
