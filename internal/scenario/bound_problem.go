package scenario

import "time"

// Problem is a scenario as data for a linear program; bench/joint-bound solves one. Times are in seconds.
type Problem struct {
	EndSeconds float64 `json:"end_seconds"`
	// The budgets of customers are indexed by platform and by equal interval, in watt-seconds.
	PowerBudgets [][]float64 `json:"power_budgets"`
	HeatBudgets  [][]float64 `json:"heat_budgets"`
	// CellPowers and CellHeats, with the same indexes, are the highest budgets of one cell, in watts.
	CellPowers [][]float64 `json:"cell_powers"`
	CellHeats  [][]float64 `json:"cell_heats"`
	// Tasks holds those that could finish on an empty fleet.
	Tasks []ProblemTask `json:"tasks"`
	// EnergeticBound is the result of ComputeBound, in watt-seconds.
	EnergeticBound float64 `json:"energetic_bound"`
}

// ProblemTask is a task with the window in which it may run.
type ProblemTask struct {
	Release       float64 `json:"release"`
	Deadline      float64 `json:"deadline"`
	PowerWatts    float64 `json:"power"`
	MinPowerWatts float64 `json:"min_power"`
	HeatRatio     float64 `json:"heat_ratio"`
	WattSeconds   float64 `json:"watt_seconds"`
	// Platform is the index of the only platform that the task allows, or -1.
	Platform int `json:"platform"`
}

// ReadProblem returns the problem of the scenario at path.
func ReadProblem(path string) (*Problem, error) {
	problem := &Problem{}
	builder, model, err := readTasks(path, func(task *Submit, job fluidJob, platformIndex int) {
		problem.Tasks = append(problem.Tasks, ProblemTask{
			Release: job.release, Deadline: job.deadline, PowerWatts: job.powerWatts, MinPowerWatts: min(task.GetMinPowerWatts(), task.GetActualPowerWatts()),
			HeatRatio: job.heatRatio, WattSeconds: job.wattSeconds, Platform: platformIndex,
		})
	})
	if builder == nil {
		return problem, err
	}
	end := builder.outline.EndTime
	problem.EndSeconds, problem.EnergeticBound = end.Seconds(), builder.computeBound(model).WattSeconds
	for platformIndex := range model.fleet.Platforms {
		power, heat := integratePlatformBudget(model, platformIndex, end)
		problem.PowerBudgets, problem.HeatBudgets = append(problem.PowerBudgets, power), append(problem.HeatBudgets, heat)
		power, heat = findLargestCellBudgets(model, platformIndex, end)
		problem.CellPowers, problem.CellHeats = append(problem.CellPowers, power), append(problem.CellHeats, heat)
	}
	return problem, nil
}

// findLargestCellBudgets returns the most watts that a cell of the platform offers in each of fleetGridSize intervals up to end.
func findLargestCellBudgets(model *LimitModel, platformIndex int, end time.Duration) (power, heat []float64) {
	fleet := &model.fleet
	power, heat = make([]float64, fleetGridSize), make([]float64, fleetGridSize)
	for offset := range fleet.CellsPerPlatform {
		for i := range time.Duration(fleetGridSize) {
			limits := model.GetMaxLimits(platformIndex*fleet.CellsPerPlatform+offset, end*i/fleetGridSize, end*(i+1)/fleetGridSize)
			power[i] = max(power[i], float64(limits.PowerMilliwatts)/1000-fleet.SafetyPowerWatts)
			heat[i] = max(heat[i], float64(limits.HeatMilliwatts)/1000-fleet.SafetyHeatWatts)
		}
	}
	return power, heat
}
