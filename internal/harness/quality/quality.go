// Package quality measures how accurate a run's first decisions were, and how it served each group of tasks.
// Runs on real processes and in virtual time share it, so their figures can be compared.
package quality

import (
	"cmp"
	"slices"
	"time"
)

const (
	// An estimate is accurate if the start differs from it by at most the stated wait divided by
	// estimateToleranceDivisor, or by minEstimateTolerance.
	estimateToleranceDivisor = 4
	minEstimateTolerance     = time.Second
	// A small tenant requests at most the max-min fair share divided by smallTenantDivisor.
	smallTenantDivisor = 4
	// A tenant is ranked only with MinRankedTasks tasks, below which its share is mostly chance.
	MinRankedTasks = 20
	// WindowTolerance is how late a job may start and still have kept its reserved window.
	WindowTolerance = time.Second
)

// Task is what became of a task that was not cancelled. Times count from the start of the run.
type Task struct {
	Tenant, RequestID string
	// Group is empty for a task that can have no Dependencies, and no consumer.
	Group        string
	Dependencies []string
	// Priority is the name of a umbrav1.Priority.
	Priority        string
	PowerMilliwatts int64
	// WattSeconds is the job's true work, and Duration its declared run time.
	WattSeconds        float64
	Duration, Deadline time.Duration

	// These describe the first decision. WindowStart is at most 0 if it has no window.
	DecidedAt, WindowStart          time.Duration
	IsDeferred, IsReserved          bool
	IsUnlikely, IsRejectedInitially bool

	// StartedAt is valid if HasStarted.
	StartedAt                                             time.Duration
	HasStarted, WasAccepted, IsRejected, IsFinishedInTime bool
	// IsOpen is set if the run ended before the task did, and before its deadline.
	IsOpen bool
	// IsUnderdeclared is set if the job needs more than Duration.
	IsUnderdeclared bool
}

// isWarned reports whether the first decision said that the task would probably not run.
func (t *Task) isWarned() bool {
	return t.IsRejectedInitially || t.IsUnlikely || t.IsDeferred && !t.IsReserved && t.WindowStart+t.Duration > t.Deadline
}

// Share is the part of Count cases, which may be weighted, in which a condition held. It is 1 without a case.
type Share struct {
	Share float64 `json:"share"`
	Count int     `json:"count"`
}

// Tally counts weighted cases, and those in which a condition held.
type Tally struct {
	Count              int
	HeldWeight, Weight float64
}

// Add counts one case.
func (t *Tally) Add(hasHeld bool, weight float64) {
	t.Count++
	t.Weight += weight
	if hasHeld {
		t.HeldWeight += weight
	}
}

// Summarize returns the share of the weight in which the condition held.
func (t Tally) Summarize() Share {
	if t.Weight == 0 {
		return Share{Share: 1}
	}
	return Share{Share: t.HeldWeight / t.Weight, Count: t.Count}
}

// Groups holds, for each group of tasks, the true watt-seconds and those that count as goodput.
type Groups map[string]Tally

func (g Groups) add(group string, task *Task, isUseful bool) {
	tally := g[group]
	tally.Add(isUseful, task.WattSeconds)
	g[group] = tally
}

func classifySize(milliwatts int64) string {
	index, _ := slices.BinarySearch([]int64{50_000, 200_000, 900_000}, milliwatts+1)
	return []string{"1: under 50 W", "2: 50 to 200 W", "3: 200 to 900 W", "4: 900 W and more"}[index]
}

// Figures is the result of a run. docs/scenario-runs.md defines the fields.
type Figures struct {
	AccurateEstimates Share `json:"accurate_estimates"`
	WarnedRejections  Share `json:"warned_rejections"`
	CorrectWarnings   Share `json:"correct_warnings"`
	SmallTenantWork   Share `json:"small_tenant_work"`
	WorstSmallTenant  Share `json:"worst_small_tenant"`
	CompletePipelines Share `json:"complete_pipelines"`
	// UsefulWork is the share of the work that finished in time whose whole pipeline did.
	UsefulWork            Share `json:"useful_work"`
	FinishedUnderdeclared Share `json:"finished_underdeclared"`
}

// Counter accumulates Figures, and the service that tasks got. The zero Counter is empty.
// The groups and FinishedWattSeconds include the tasks with a Group only after Summarize.
type Counter struct {
	// Accepted and Critical count the accepted tasks that are not open, and those that finished in time.
	Accepted, Critical           Tally
	ByPriority, BySize, ByTenant Groups
	FinishedWattSeconds          float64

	accurateEstimates, warnedRejections, correctWarnings Tally
	// standardWork is ByTenant for the standard tasks that had the time to finish.
	standardWork Groups

	completePipelines, usefulWork, finishedUnderdeclared Tally
	// members holds the tasks with a Group until Summarize.
	members []Task
}

type tenant struct {
	requestedWattSeconds float64
	standardWork         Tally
}

// AddTask counts task.
func (c *Counter) AddTask(task Task) {
	isWarned := task.isWarned()
	if task.IsRejected {
		c.warnedRejections.Add(isWarned, 1)
	}
	if isWarned && !task.IsOpen {
		c.correctWarnings.Add(!task.IsFinishedInTime, 1)
	}
	if task.IsDeferred && !task.IsReserved && !isWarned && (task.HasStarted || !task.IsOpen) {
		tolerance := max(minEstimateTolerance, (task.WindowStart-task.DecidedAt)/estimateToleranceDivisor)
		c.accurateEstimates.Add(task.WindowStart > 0 && task.HasStarted && (task.StartedAt-task.WindowStart).Abs() <= tolerance, 1)
	}
	if task.IsUnderdeclared && task.HasStarted && !task.IsOpen {
		c.finishedUnderdeclared.Add(task.IsFinishedInTime, 1)
	}
	if task.WasAccepted && !task.IsOpen {
		c.Accepted.Add(task.IsFinishedInTime, 1)
		if task.Priority == "PRIORITY_CRITICAL" {
			c.Critical.Add(task.IsFinishedInTime, 1)
		}
	}
	if task.Group == "" {
		c.addWork(&task, task.IsFinishedInTime)
	} else {
		c.members = append(c.members, task)
	}
}

// addWork counts the work of task, which is goodput if isUseful.
func (c *Counter) addWork(task *Task, isUseful bool) {
	if isUseful {
		c.FinishedWattSeconds += task.WattSeconds
	}
	if task.IsFinishedInTime {
		c.usefulWork.Add(isUseful, task.WattSeconds)
	}
	if c.ByTenant == nil {
		c.ByPriority, c.BySize, c.ByTenant, c.standardWork = Groups{}, Groups{}, Groups{}, Groups{}
	}
	c.ByPriority.add(task.Priority, task, isUseful)
	c.BySize.add(classifySize(task.PowerMilliwatts), task, isUseful)
	c.ByTenant.add(task.Tenant, task, isUseful)
	if task.Priority == "PRIORITY_STANDARD" && !task.IsOpen && task.DecidedAt+task.Duration <= task.Deadline {
		c.standardWork.add(task.Tenant, task, isUseful)
	}
}

// Summarize returns the figures of the tasks, which must all have been added.
func (c *Counter) Summarize() Figures {
	c.addPipelines()
	var tenants []tenant
	for name, work := range c.ByTenant {
		tenants = append(tenants, tenant{work.Weight, c.standardWork[name]})
	}
	slices.SortFunc(tenants, func(a, b tenant) int {
		return cmp.Or(cmp.Compare(a.requestedWattSeconds, b.requestedWattSeconds), cmp.Compare(a.standardWork.Weight, b.standardWork.Weight),
			cmp.Compare(a.standardWork.HeldWeight, b.standardWork.HeldWeight))
	})
	fairShare := computeFairShare(tenants, c.FinishedWattSeconds)
	work, worst := Tally{}, Share{Share: 1}
	for _, small := range tenants {
		if small.requestedWattSeconds > fairShare/smallTenantDivisor {
			break
		}
		work.Count += small.standardWork.Count
		work.Weight += small.standardWork.Weight
		work.HeldWeight += small.standardWork.HeldWeight
		if small.standardWork.Count >= MinRankedTasks {
			worst = Share{Share: min(worst.Share, small.standardWork.Summarize().Share), Count: worst.Count + 1}
		}
	}
	return Figures{
		AccurateEstimates: c.accurateEstimates.Summarize(), WarnedRejections: c.warnedRejections.Summarize(),
		CorrectWarnings: c.correctWarnings.Summarize(), SmallTenantWork: work.Summarize(), WorstSmallTenant: worst,
		CompletePipelines: c.completePipelines.Summarize(), UsefulWork: c.usefulWork.Summarize(), FinishedUnderdeclared: c.finishedUnderdeclared.Summarize(),
	}
}

// computeFairShare returns the most that one of tenants, in ascending order of requests, gets in a max-min fair division of wattSeconds.
func computeFairShare(tenants []tenant, wattSeconds float64) (share float64) {
	for index, next := range tenants {
		share = wattSeconds / float64(len(tenants)-index)
		if next.requestedWattSeconds >= share {
			break
		}
		wattSeconds -= next.requestedWattSeconds
	}
	return share
}
