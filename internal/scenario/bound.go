package scenario

import (
	"hash/maphash"
	"math"
	"time"
)

// The number of equal intervals into which a relaxation divides the run.
const (
	fleetGridSize    = 240
	platformGridSize = 24
)

// boundTolerance absorbs rounding errors in the test of whether a task is feasible.
const boundTolerance = 1e-9

// Bound is an upper bound on a scenario's goodput, in watt-seconds, and the
// relaxations of which it is the smallest. docs/scenarios.md derives them.
type Bound struct {
	WattSeconds float64 `json:"watt_seconds"`
	// Offered is the true work of all distinct tasks.
	Offered float64 `json:"offered"`
	// Budget is the power limits less the safety shares, integrated over the run.
	Budget float64 `json:"budget"`
	// Feasible is what the tasks request that could finish on an empty fleet.
	Feasible        float64 `json:"feasible"`
	FleetPower      float64 `json:"fleet_power"`
	FleetHeat       float64 `json:"fleet_heat"`
	PinnedPlatforms float64 `json:"pinned_platforms"`
	// WithContacts is at most WattSeconds, and also respects the gaps of the ground links.
	WithContacts float64 `json:"with_contacts"`
}

// ComputeBound reads the scenario at path twice and returns its goodput bound.
// It keeps one hash for each task, to recognize retries.
func ComputeBound(path string) (Bound, error) {
	builder, model, err := readTasks(path, func(*Submit, fluidJob, int) {})
	if builder == nil {
		return Bound{}, err
	}
	return builder.computeBound(model), nil
}

// readTasks adds the distinct tasks of the scenario at path to a builder, which is nil after an error and for a scenario
// without a duration. It calls visit for each feasible task, with the index of its only platform or -1.
func readTasks(path string, visit func(*Submit, fluidJob, int)) (*boundBuilder, *LimitModel, error) {
	outline, err := ReadOutline(path)
	if err != nil || outline.EndTime == 0 {
		return nil, nil, err
	}
	model, err := outline.NewLimitModel()
	if err != nil {
		return nil, nil, err
	}
	linkModel, err := outline.NewLinkModel()
	if err != nil {
		return nil, nil, err
	}
	builder := newBoundBuilder(outline, linkModel)
	seed, seenTasks := maphash.MakeSeed(), make(map[uint64]struct{}, outline.SubmitCount)
	for event, err := range ReadEvents(path) {
		if err != nil {
			return nil, nil, err
		}
		if task, ok := event.(*Submit); ok {
			hash := maphash.Comparable(seed, task.TaskKey)
			if _, isRetry := seenTasks[hash]; !isRetry {
				seenTasks[hash] = struct{}{}
				builder.addTask(task, visit)
			}
		}
	}
	return builder, model, nil
}

type boundBuilder struct {
	outline *Outline
	bound   Bound
	// maxLimits is the highest budget that any cell ever has.
	maxPowerWatts, maxHeatWatts float64
	fleet                       *relaxation
	pinned                      []*relaxation // By platform; nil without pinned tasks.
	contacts                    *contactRelaxation
}

func newBoundBuilder(outline *Outline, linkModel *LinkModel) *boundBuilder {
	powerFactor, heatFactor := 1.0, 1.0
	for _, limit := range outline.Limits {
		powerFactor = max(powerFactor, getOrDefault(limit.PowerFactor, 1))
		heatFactor = max(heatFactor, getOrDefault(limit.HeatFactor, 1))
	}
	fleet := &outline.Fleet
	return &boundBuilder{
		outline:       outline,
		maxPowerWatts: fleet.CellPowerWatts*powerFactor - fleet.SafetyPowerWatts,
		maxHeatWatts:  fleet.CellHeatWatts*heatFactor - fleet.SafetyHeatWatts,
		fleet:         newRelaxation(fleetGridSize, outline.EndTime.Seconds()),
		pinned:        make([]*relaxation, fleet.Platforms),
		contacts:      newContactRelaxation(outline, linkModel),
	}
}

func (b *boundBuilder) addTask(task *Submit, visit func(*Submit, fluidJob, int)) {
	b.bound.Offered += task.GetWattSeconds()
	job, ok := b.relaxTask(task)
	if !ok {
		return
	}
	b.bound.Feasible += task.GetWattSeconds()
	b.fleet.addJob(job)
	b.contacts.addJob(task, job)
	platformIndex := -1
	if len(task.Platforms) == 1 {
		platformIndex, _ = b.outline.Fleet.ParsePlatformName(task.Platforms[0]) // The reader has validated it.
		if b.pinned[platformIndex] == nil {
			b.pinned[platformIndex] = newRelaxation(platformGridSize, b.outline.EndTime.Seconds())
		}
		b.pinned[platformIndex].addJob(job)
	}
	visit(task, job, platformIndex)
}

// relaxTask returns a task's window and highest draw, and whether it could finish on an empty fleet.
func (b *boundBuilder) relaxTask(task *Submit) (fluidJob, bool) {
	job := fluidJob{
		release: task.At, deadline: min(task.At+task.DeadlineSeconds, b.outline.EndTime.Seconds()),
		powerWatts: min(task.GetActualPowerWatts(), b.maxPowerWatts), heatRatio: task.GetHeatWatts() / task.PowerWatts,
		wattSeconds: task.GetWattSeconds(),
	}
	if job.heatRatio > 0 {
		job.powerWatts = min(job.powerWatts, b.maxHeatWatts/job.heatRatio)
	}
	for _, cancelTime := range b.outline.cancelTimes[task.TaskKey] {
		if cancelTime > task.At {
			job.deadline = min(job.deadline, cancelTime)
		}
	}
	if b.outline.Fleet.NeedsApproval(task.PowerWatts) {
		approveTime, isApproved := b.outline.approveTimes[task.TaskKey]
		if !isApproved {
			return job, false
		}
		job.release = max(job.release, approveTime)
	}
	return job, job.powerWatts >= min(task.GetMinPowerWatts(), task.GetActualPowerWatts())*(1-boundTolerance) && job.getSlack() >= -boundTolerance
}

func (b *boundBuilder) computeBound(model *LimitModel) Bound {
	var fleetPower, fleetHeat [fleetGridSize]float64
	var powerBudgets [][]float64
	pinnedLoss := 0.0
	for platformIndex, pinned := range b.pinned {
		power, heat := integratePlatformBudget(model, platformIndex, b.outline.EndTime)
		powerBudgets = append(powerBudgets, power)
		for i := range fleetGridSize {
			fleetPower[i] += power[i]
			fleetHeat[i] += heat[i]
			b.bound.Budget += power[i]
		}
		if pinned != nil {
			pinnedLoss += max(pinned.computePowerLoss(power), pinned.computeHeatLoss(heat))
		}
	}
	bound := b.bound
	bound.FleetPower = max(0, bound.Feasible-b.fleet.computePowerLoss(fleetPower[:]))
	bound.FleetHeat = max(0, bound.Feasible-b.fleet.computeHeatLoss(fleetHeat[:]))
	bound.PinnedPlatforms = max(0, bound.Feasible-pinnedLoss)
	bound.WattSeconds = min(bound.FleetPower, bound.FleetHeat, bound.PinnedPlatforms)
	bound.WithContacts = min(bound.WattSeconds, b.contacts.computeBound(powerBudgets))
	return bound
}

// integrateFleetBudget returns the watt-seconds of power that customers can use between 0 and end.
func integrateFleetBudget(model *LimitModel, end time.Duration) float64 {
	total := 0.0
	for platformIndex := range model.fleet.Platforms {
		power, _ := integratePlatformBudget(model, platformIndex, end)
		for _, wattSeconds := range power {
			total += wattSeconds
		}
	}
	return total
}

// integratePlatformBudget returns the watt-seconds of power and of heat that
// customers can use on a platform in each of fleetGridSize intervals up to end.
func integratePlatformBudget(model *LimitModel, platformIndex int, end time.Duration) (power, heat []float64) {
	fleet := &model.fleet
	power, heat = make([]float64, fleetGridSize), make([]float64, fleetGridSize)
	endCell := (platformIndex + 1) * fleet.CellsPerPlatform
	for cellIndex := platformIndex * fleet.CellsPerPlatform; cellIndex < endCell; {
		equalCount := 1
		for cellIndex+equalCount < endCell && model.HaveEqualLimits(cellIndex, cellIndex+equalCount) {
			equalCount++
		}
		from := time.Duration(0)
		for i := range fleetGridSize {
			intervalEnd := time.Duration(math.Round(float64(end) * float64(i+1) / fleetGridSize))
			for from < intervalEnd {
				// Limits are linear between corners, so the midpoint rule is exact.
				to := min(intervalEnd, model.GetNextChangeTime(cellIndex, from, intervalEnd-from))
				limits, cellSeconds := model.GetLimits(cellIndex, from+(to-from)/2), (to-from).Seconds()*float64(equalCount)
				power[i] += max(0, float64(limits.PowerMilliwatts)/1000-fleet.SafetyPowerWatts) * cellSeconds
				heat[i] += max(0, float64(limits.HeatMilliwatts)/1000-fleet.SafetyHeatWatts) * cellSeconds
				from = to
			}
		}
		cellIndex += equalCount
	}
	return power, heat
}
