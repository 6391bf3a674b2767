package planner

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// searchLimiter is a token bucket for the cost of the preemption searches of the tasks that are pinned to one platform.
//
// A platform that is asked for many times its power has cells with hundreds of reservations, and a search of them takes
// milliseconds whether or not it succeeds. Its hundreds of new and waiting tasks a second would take the shard's whole loop.
type searchLimiter struct {
	// debt is the cost that pinnedSearchCostRate had not paid for at updatedAt.
	debt, updatedAt int64
}

func (l *searchLimiter) isExhausted(now int64) bool {
	l.debt, l.updatedAt = max(0, l.debt-max(0, now-l.updatedAt)*pinnedSearchCostRate), now
	return l.debt >= pinnedSearchBurst
}

// searchLimiters keeps one kind of task from using up the searches of another.
type searchLimiters struct{ critical, interrupted, others searchLimiter }

// findSearchLimiter returns nil unless the task names one platform that has cells. An interrupted critical task has no limit.
func (f *fleet) findSearchLimiter(task *ledgerpb.Task, rank ledgerpb.Rank) *searchLimiter {
	if len(task.Spec.Platforms) != 1 || f.platforms[task.Spec.Platforms[0]] == nil {
		return nil
	}
	limiters := &f.platforms[task.Spec.Platforms[0]].searchLimiters
	switch isInterrupted := task.StartedAt != 0; {
	case rank == ledger.RankCritical && isInterrupted:
		return nil
	case rank == ledger.RankCritical:
		return &limiters.critical
	case isInterrupted:
		return &limiters.interrupted
	}
	return &limiters.others
}
