package replication

import (
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	// A link counts as idle up to the utilization idleLoad. Beyond that, each 1/loadStepsPerUnit costs one costLinkLoad, up to maxLoadSteps.
	idleLoad         = 0.25
	loadStepsPerUnit = 25
	maxLoadSteps     = 60
)

// computeLoadCost returns the cost of the second holder on platform for the load of its links, and for its distance from a pinned consumer of task.
// task may be nil. hash varies each load by half in both directions, since the results of tasks that start together would otherwise all queue on one link.
func (m *Manager) computeLoadCost(now int64, platform *Platform, task *ledgerpb.Task, holders []string, hash uint64) int {
	if len(holders) != 1 {
		return 0
	}
	noise := 0.5 + float64(HashID(hash+xxhash.Sum64String(platform.Name)))/(1<<32)
	cost := costLinkLoad * int(min(max(0, findRoute(now, nil, platform).utilization*noise-idleLoad)*loadStepsPerUnit, maxLoadSteps))
	if pinned := m.findConsumer(task).GetSpec().GetPlatforms(); len(pinned) > 0 && !slices.Contains(pinned, platform.Name) && !slices.Contains(pinned, m.FindPlatformOf(holders[0]).Name) {
		cost += costLinkLoad * (maxLoadSteps + 1)
	}
	return cost
}

// findConsumer returns a blocked task that depends on task, or nil. task may be nil.
func (m *Manager) findConsumer(task *ledgerpb.Task) *ledgerpb.Task {
	if task.GetSpec().GetPipeline() == nil {
		return nil
	}
	return m.state.Task(m.planner.FindConsumerID(task.Id))
}
