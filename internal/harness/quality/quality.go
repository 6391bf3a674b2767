// Package quality measures how accurate a run's first decisions were, and how it served small tenants.
// Runs on real processes and in virtual time share it, so their figures can be compared.
package quality

import (
	"cmp"
	"maps"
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
	// A tenant is ranked only with minRankedTasks standard tasks, below which its share is mostly chance.
	minRankedTasks = 20
)

// Task is what became of a task that was not cancelled. Times count from the start of the run.
type Task struct {
	Tenant             string
	WattSeconds        float64
	IsStandard         bool
	Duration, Deadline time.Duration

	// These describe the first decision. WindowStart is at most 0 if it has no window.
	DecidedAt, WindowStart          time.Duration
	IsDeferred, IsReserved          bool
	IsUnlikely, IsRejectedInitially bool

	// StartedAt is valid if HasStarted.
	StartedAt                                time.Duration
	HasStarted, IsRejected, IsFinishedInTime bool
	// IsOpen is set if the run ended before the task did, and before its deadline.
	IsOpen bool
}

// isWarned reports whether the first decision said that the task would probably not run.
func (t *Task) isWarned() bool {
	return t.IsRejectedInitially || t.IsUnlikely || t.IsDeferred && !t.IsReserved && t.WindowStart+t.Duration > t.Deadline
}

// Share is the part of Count cases, which may be weighted, in which a condition held. It is 1 without a case.
type Share struct {
	Share float64 `json:"share"`
	Count int     `json:"count"`

	heldWeight, weight float64
}

func (s *Share) add(hasHeld bool, weight float64) {
	s.Count++
	s.weight += weight
	if hasHeld {
		s.heldWeight += weight
	}
}

func (s Share) summarize() Share {
	if s.weight == 0 {
		return Share{Share: 1}
	}
	return Share{Share: s.heldWeight / s.weight, Count: s.Count}
}

// Figures is the result of a run. docs/scenario-runs.md defines the fields.
type Figures struct {
	AccurateEstimates Share `json:"accurate_estimates"`
	WarnedRejections  Share `json:"warned_rejections"`
	CorrectWarnings   Share `json:"correct_warnings"`
	SmallTenantWork   Share `json:"small_tenant_work"`
	WorstSmallTenant  Share `json:"worst_small_tenant"`
}

// Counter accumulates Figures. The zero Counter is empty.
type Counter struct {
	figures             Figures
	tenants             map[string]*tenant
	finishedWattSeconds float64
}

type tenant struct {
	requestedWattSeconds float64
	standardWork         Share
}

// AddTask counts task.
func (c *Counter) AddTask(task Task) {
	isWarned := task.isWarned()
	if task.IsRejected {
		c.figures.WarnedRejections.add(isWarned, 1)
	}
	if isWarned && !task.IsOpen {
		c.figures.CorrectWarnings.add(!task.IsFinishedInTime, 1)
	}
	if task.IsDeferred && !task.IsReserved && !isWarned && (task.HasStarted || !task.IsOpen) {
		tolerance := max(minEstimateTolerance, (task.WindowStart-task.DecidedAt)/estimateToleranceDivisor)
		c.figures.AccurateEstimates.add(task.WindowStart > 0 && task.HasStarted && (task.StartedAt-task.WindowStart).Abs() <= tolerance, 1)
	}
	if task.IsFinishedInTime {
		c.finishedWattSeconds += task.WattSeconds
	}
	if c.tenants == nil {
		c.tenants = map[string]*tenant{}
	}
	if c.tenants[task.Tenant] == nil {
		c.tenants[task.Tenant] = &tenant{}
	}
	owner := c.tenants[task.Tenant]
	owner.requestedWattSeconds += task.WattSeconds
	if task.IsStandard && !task.IsOpen && task.DecidedAt+task.Duration <= task.Deadline {
		owner.standardWork.add(task.IsFinishedInTime, task.WattSeconds)
	}
}

// Summarize returns the figures of the tasks added so far.
func (c *Counter) Summarize() Figures {
	tenants := slices.SortedFunc(maps.Values(c.tenants), func(a, b *tenant) int {
		return cmp.Or(cmp.Compare(a.requestedWattSeconds, b.requestedWattSeconds), cmp.Compare(a.standardWork.weight, b.standardWork.weight),
			cmp.Compare(a.standardWork.heldWeight, b.standardWork.heldWeight))
	})
	fairShare := computeFairShare(tenants, c.finishedWattSeconds)
	work, worst := Share{}, Share{Share: 1}
	for _, small := range tenants {
		if small.requestedWattSeconds > fairShare/smallTenantDivisor {
			break
		}
		work.Count += small.standardWork.Count
		work.weight += small.standardWork.weight
		work.heldWeight += small.standardWork.heldWeight
		if small.standardWork.Count >= minRankedTasks {
			worst = Share{Share: min(worst.Share, small.standardWork.summarize().Share), Count: worst.Count + 1}
		}
	}
	return Figures{
		AccurateEstimates: c.figures.AccurateEstimates.summarize(), WarnedRejections: c.figures.WarnedRejections.summarize(),
		CorrectWarnings: c.figures.CorrectWarnings.summarize(), SmallTenantWork: work.summarize(), WorstSmallTenant: worst,
	}
}

// computeFairShare returns the most that one of tenants, in ascending order of requests, gets in a max-min fair division of wattSeconds.
func computeFairShare(tenants []*tenant, wattSeconds float64) (share float64) {
	for index, next := range tenants {
		share = wattSeconds / float64(len(tenants)-index)
		if next.requestedWattSeconds >= share {
			break
		}
		wattSeconds -= next.requestedWattSeconds
	}
	return share
}
