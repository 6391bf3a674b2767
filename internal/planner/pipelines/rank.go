package pipelines

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// interpolateWait returns the time that is percent of the way from the task's arrival to its target start.
func interpolateWait(task *ledgerpb.Task, percent int64) int64 {
	target := lifecycle.ComputeTargetStart(task)
	return target - timeline.MulDiv(max(0, target-max(getArrivalTime(task), task.Spec.EarliestStart)), 100-percent, 100)
}

// ComputeRankTime returns the time by which the task is ordered among the waiting ones. That is its target start, but earlier
// if its pipeline has begun, and after all others if it is abandoned.
func ComputeRankTime(task *ledgerpb.Task) int64 {
	if ledger.ContinuesPipeline(task) {
		return interpolateWait(task, rankSlackPercent)
	}
	if ledger.IsAbandoned(task) {
		return task.Spec.Deadline + maxHorizon
	}
	return lifecycle.ComputeTargetStart(task)
}

// ComputeUrgentTime returns from when the task's wait endangers the work that its pipeline has done, or timeline.Forever.
func ComputeUrgentTime(task *ledgerpb.Task) int64 {
	if ledger.ContinuesPipeline(task) {
		return interpolateWait(task, urgentSlackPercent)
	}
	return timeline.Forever
}

// HasCompeted reports whether the task's pipeline is known to have waited for its start like any other work of its tenant.
func (m *Manager) HasCompeted(task *ledgerpb.Task) bool {
	entry := m.stages[task.Id]
	return entry != nil && entry.hasCompeted
}
