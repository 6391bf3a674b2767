package pipelines

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// A first stage is submitted before its consumers, and a pipeline that has begun is never rejected as a unit.
// So while pipelines compete for the fleet, a task that may be a first stage waits for its consumers.

// computeCompletionTime returns when the task's pipeline is taken to be complete, unless another stage joins it.
func computeCompletionTime(task *ledgerpb.Task) int64 {
	arrival := getArrivalTime(task)
	return arrival + min(max((task.Spec.Deadline-arrival)/consumerTimeoutDivisor, minConsumerTimeout), maxConsumerTimeout)
}

// IsAwaitingConsumers reports whether the task's decision is that of DeferForConsumers.
func IsAwaitingConsumers(task *ledgerpb.Task) bool {
	return task.Decision.GetAwaitsConsumers()
}

// ShouldAwaitConsumers reports whether task, a new record with a group, has no dependency and
// the slack to wait, and tasks wait for capacity or stages need a large part of the supply until its deadline.
func (m *Manager) ShouldAwaitConsumers(now int64, task *ledgerpb.Task) bool {
	spec := task.Spec
	if len(m.stages) == 0 || ledger.HasDependencies(spec) || spec.Array.GetSize() > maxStageCount || GetLatestRelease(task)+maxConsumerTimeout >= lifecycle.ComputeExpiry(task) {
		return false
	}
	horizon := min(spec.Deadline-now, maxHorizon)
	work := m.liveWork + m.SumCompetingWork(ledger.GetPriorityRank(spec), now+horizon) - m.SumCompetingWork(0, timeline.Forever)
	return m.fleet.IsContended() || work > m.fleet.EstimateSupply(now, horizon)/100*contendedPercent
}

// DeferForConsumers gives task, a new record, the decision with which it waits.
func DeferForConsumers(now int64, task *ledgerpb.Task) {
	lifecycle.DecideTask(now, task, lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_AWAITING_PIPELINE})
	task.Decision.AwaitsConsumers = true
	task.Decision.WindowStart = max(GetEarliestRelease(task), task.Spec.EarliestStart)
	task.Decision.WindowEnd = task.Decision.WindowStart + ledger.GetExpectedDuration(task)
}

// GetLatestRelease returns when a task stops waiting for its consumers, although more keep arriving.
func GetLatestRelease(task *ledgerpb.Task) int64 {
	return computeCompletionTime(task) + 2*(computeCompletionTime(task)-getArrivalTime(task))
}

// GetEarliestRelease returns when a task stops waiting if no consumer has arrived.
func GetEarliestRelease(task *ledgerpb.Task) int64 { return computeCompletionTime(task) }

// IsUnderReview reports whether the task is a stage of a pipeline that has not been admitted yet.
func (m *Manager) IsUnderReview(task *ledgerpb.Task) bool {
	entry := m.stages[task.Id]
	return entry != nil && !entry.isAdmitted
}
