package scenario

import (
	"cmp"
	"errors"
	"math"
	"strconv"
)

// firstSubmitSeconds leaves time for limit events at 0 to commit before the first request.
const firstSubmitSeconds = 2

// CutOptions configures GenerateCut.
type CutOptions struct {
	Fleet             Fleet
	Seed              uint64
	JobsPerCell       int
	RequestsPerSecond float64
	PowerFactor       float64
	// KillLeader crashes the leader at the moment of the cut.
	KillLeader bool
	// IsolatePlatform cuts p0 off from a second before the cut until five seconds after it.
	IsolatePlatform bool
}

// NewCutOptions returns a 35% cut on 40 full platforms.
func NewCutOptions() CutOptions {
	return CutOptions{Fleet: NewFleet(40, 16), Seed: 1, JobsPerCell: 60, RequestsPerSecond: 2000, PowerFactor: EclipsePowerFactor}
}

// GenerateCut returns a scenario that fills 99% of every cell's power budget,
// cuts every platform at once without notice, and restores them 10 s later.
func GenerateCut(options CutOptions) (Scenario, error) {
	fleet := options.Fleet
	if err := cmp.Or(fleet.Validate(), errors.Join(
		checkRange("jobs per cell", float64(options.JobsPerCell), 1, 1000),
		checkRange("request rate", options.RequestsPerSecond, 1, 1e7),
		checkRange("power factor", options.PowerFactor, 0, 1),
	)); err != nil {
		return Scenario{}, err
	}
	taskCount := fleet.CountCells() * options.JobsPerCell
	cutTime := math.Ceil(firstSubmitSeconds+float64(taskCount)/options.RequestsPerSecond) + 5
	endTime := cutTime + 40
	powerWatts := roundToMillis(0.99 * (fleet.CellPowerWatts - fleet.SafetyPowerWatts) / float64(options.JobsPerCell))
	return newScenario(fleet, endTime, func(merger *eventMerger) {
		if options.IsolatePlatform {
			merger.schedule(&Fault{Header: atTime(cutTime - 1), Action: ActionIsolate, Target: "p0", ForSeconds: new(6.0)})
		}
		if options.KillLeader {
			merger.scheduleLeaderKill(cutTime)
		}
		merger.schedule(&Limit{Header: atTime(cutTime), Targets: listPlatformNames(fleet), PowerFactor: new(options.PowerFactor)})
		merger.schedule(&Limit{Header: atTime(cutTime + 10), Targets: listPlatformNames(fleet), PowerFactor: new(1.0)})
		random, tenants := newRandom(options.Seed, streamTasks), NewZipf(3000, 1.1)
		for index := range taskCount {
			task := &Submit{
				Header:     atTime(firstSubmitSeconds + float64(index)/options.RequestsPerSecond),
				TaskKey:    TaskKey{formatTenantName(tenants.DrawIndex(random)), "task-" + strconv.Itoa(index)},
				PowerWatts: powerWatts, HeatWatts: new(roundToMillis(0.8 * powerWatts)),
				Priority: drawPriority(random), Cells: []string{fleet.FormatCellName(index % fleet.CountCells())},
			}
			task.DurationSeconds = roundToMillis(cutTime - task.At + drawUniform(random, 12, 20))
			task.DeadlineSeconds = roundToMillis(endTime - task.At - 1)
			if random.Float64() < 0.5 {
				task.MinPowerWatts = roundToMillis(powerWatts / 2)
			}
			merger.scheduleApproval(&fleet, task)
			if !merger.emit(task) {
				return
			}
		}
	}), nil
}

// EvacuationOptions configures GenerateEvacuation.
type EvacuationOptions struct {
	Fleet         Fleet
	JobCount      int
	StateBytes    int64
	DirtyFraction float64
	// Warm lets periodic checkpoints replicate the state before the cell degrades.
	Warm bool
	// Pinned restricts the jobs to the platform of the degrading cell.
	Pinned bool
	// HotReceivers pins every second job, leaves each other cell the heat for two jobs and an eighth
	// of the link, and isolates one receiver while a job is paused for it.
	HotReceivers bool
}

// NewEvacuationOptions returns 60 jobs of 20 MB, whose wire time is 24 s.
func NewEvacuationOptions() EvacuationOptions {
	fleet := NewFleet(4, 16)
	fleet.BackplaneBitsPerSecond = 400e6
	return EvacuationOptions{Fleet: fleet, JobCount: 60, StateBytes: 20e6, DirtyFraction: 0.1}
}

// GenerateEvacuation returns a scenario that starts jobs on p0-c0 and degrades
// it. The cell is destroyed once a move at the wire's rate would long be over,
// and the jobs run beyond that, so they can finish only from moved state.
func GenerateEvacuation(options EvacuationOptions) (Scenario, error) {
	fleet := options.Fleet
	if err := cmp.Or(fleet.Validate(), errors.Join(
		checkRange("job count", float64(options.JobCount), 1, 1000),
		checkRange("state bytes", float64(options.StateBytes), 1, 1e12),
		checkRange("dirty fraction", options.DirtyFraction, 0, 1),
	)); err != nil {
		return Scenario{}, err
	}
	wireSeconds := math.Ceil(float64(options.JobCount) * float64(options.StateBytes) * 8 / fleet.BackplaneBitsPerSecond)
	pathFactor := 1.0
	if options.Pinned || options.HotReceivers {
		pathFactor = 2
	}
	degradeTime, failAfter := 10.0, 10+1.5*pathFactor*wireSeconds
	intervalSeconds := 100 * (degradeTime + failAfter)
	if options.Warm {
		intervalSeconds = max(5, wireSeconds)
		degradeTime += 3 * intervalSeconds
		failAfter = 10 + min(1.5, 0.4+options.DirtyFraction)*pathFactor*wireSeconds
	}
	durationSeconds := roundToMillis(degradeTime + failAfter)
	endTime := durationSeconds + 20
	powerWatts := roundToMillis(min(25, 0.8*(fleet.CellPowerWatts-fleet.SafetyPowerWatts)/float64(options.JobCount)))
	return newScenario(fleet, endTime, func(merger *eventMerger) {
		merger.schedule(&Degrade{Header: atTime(degradeTime), Cell: "p0-c0", FailAfterSeconds: new(roundToMillis(failAfter))})
		if options.HotReceivers {
			merger.schedule(limitReceiverHeat(fleet, degradeTime-1, 2*0.88*powerWatts+fleet.TransferHeatWatts/8))
			merger.schedule(&Fault{Header: atTime(degradeTime + wireSeconds/50), Action: ActionIsolate, Target: TargetMoveTarget, AtStep: StepPaused})
		}
		for index := range options.JobCount {
			task := &Submit{
				Header:     atTime(firstSubmitSeconds + float64(index)/float64(options.JobCount)),
				TaskKey:    TaskKey{formatTenantName(index % 10), "task-" + strconv.Itoa(index)},
				PowerWatts: powerWatts, HeatWatts: new(roundToMillis(0.88 * powerWatts)),
				DurationSeconds: durationSeconds, DeadlineSeconds: 2 * endTime,
				StateBytes: options.StateBytes, DirtyFraction: new(options.DirtyFraction),
				CheckpointIntervalSeconds: intervalSeconds, Cells: []string{"p0-c0"},
			}
			if options.Pinned || options.HotReceivers && index%2 == 1 {
				task.Platforms = []string{"p0"}
			}
			if !merger.emit(task) {
				return
			}
		}
	}), nil
}

// limitReceiverHeat leaves every cell but p0-c0 heatWatts beside its safety share.
func limitReceiverHeat(fleet Fleet, at, heatWatts float64) *Limit {
	limit := &Limit{Header: atTime(at), HeatFactor: new((fleet.SafetyHeatWatts + heatWatts) / fleet.CellHeatWatts)}
	for index := 1; index < fleet.Platforms*fleet.CellsPerPlatform; index++ {
		limit.Targets = append(limit.Targets, fleet.FormatCellName(index))
	}
	return limit
}

// BacklogOptions configures GenerateBacklog.
type BacklogOptions struct {
	Fleet     Fleet
	Seed      uint64
	TaskCount int
	// FillRequestsPerSecond builds the backlog. RequestsPerSecond follows it until after the opening.
	FillRequestsPerSecond float64
	RequestsPerSecond     float64
	// Forecast announces the opening from the start of the run.
	Forecast bool
	// KillLeader crashes the leader half a second before the opening.
	KillLeader bool
}

// NewBacklogOptions returns 50,000 deferred tasks on 640 cells.
func NewBacklogOptions() BacklogOptions {
	return BacklogOptions{Fleet: NewFleet(40, 16), Seed: 1, TaskCount: 50_000, FillRequestsPerSecond: 2500, RequestsPerSecond: 400}
}

// GenerateBacklog returns a scenario that leaves customers no power while tasks
// arrive, and then restores every platform at once. The deadlines of a tenth of
// the backlog pass around the opening.
func GenerateBacklog(options BacklogOptions) (Scenario, error) {
	fleet := options.Fleet
	if err := cmp.Or(fleet.Validate(), errors.Join(
		checkRange("task count", float64(options.TaskCount), 1, maxGeneratedTasks),
		checkRange("fill request rate", options.FillRequestsPerSecond, 1, 1e7),
		checkRange("request rate", options.RequestsPerSecond, 0, 1e7),
	)); err != nil {
		return Scenario{}, err
	}
	fillEnd := firstSubmitSeconds + float64(options.TaskCount)/options.FillRequestsPerSecond
	openTime := math.Ceil(fillEnd) + 10
	endTime := openTime + 45
	return newScenario(fleet, endTime, func(merger *eventMerger) {
		opening := &Limit{Header: atTime(openTime), Targets: listPlatformNames(fleet), PowerFactor: new(1.0)}
		if options.Forecast {
			opening.NoticeSeconds = openTime
		}
		merger.schedule(&Limit{Targets: listPlatformNames(fleet), PowerFactor: new(fleet.SafetyPowerWatts / fleet.CellPowerWatts)})
		merger.schedule(opening)
		if options.KillLeader {
			merger.scheduleLeaderKill(openTime - 0.5)
		}
		random, tenants := newRandom(options.Seed, streamTasks), NewZipf(3000, 1.1)
		totalCount := options.TaskCount + int((openTime+15-fillEnd)*options.RequestsPerSecond)
		for index := range totalCount {
			at := firstSubmitSeconds + float64(index)/options.FillRequestsPerSecond
			if index >= options.TaskCount {
				at = fillEnd + float64(index-options.TaskCount)/options.RequestsPerSecond
			}
			task := &Submit{
				Header:     atTime(at),
				TaskKey:    TaskKey{formatTenantName(tenants.DrawIndex(random)), "task-" + strconv.Itoa(index)},
				PowerWatts: math.Round(drawPareto(random, 30, 600, 1.6)), Priority: drawPriority(random),
				DurationSeconds: roundToMillis(drawUniform(random, 5, 12)),
			}
			task.HeatWatts = new(roundToMillis(task.PowerWatts * drawUniform(random, 0.7, 0.9)))
			deadline := drawUniform(random, endTime-15, endTime-1)
			if random.Float64() < 0.1 && index < options.TaskCount {
				deadline = openTime + drawUniform(random, 0, 15)
			}
			task.DeadlineSeconds = roundToMillis(deadline - task.At)
			merger.scheduleApproval(&fleet, task)
			if !merger.emit(task) {
				return
			}
		}
	}), nil
}
