package planner

import "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"

// failureLimiter counts the failed preemption searches of the tasks that are pinned to one platform.
//
// A platform that is asked for many times its power soon runs nothing that can yield. Each of its
// hundreds of new and waiting tasks a second would still search it, and take the shard's whole loop.
type failureLimiter struct {
	period       int64
	failureCount int
}

func (l *failureLimiter) isExhausted(now int64) bool {
	if period := now / failedSearchPeriod; period != l.period {
		*l = failureLimiter{period: period}
	}
	return l.failureCount >= maxFailedSearches
}

// findFailureLimiter returns nil unless the task has never run, and names one platform that has cells.
func (f *fleet) findFailureLimiter(task *ledgerpb.Task, rank class) *failureLimiter {
	if task.StartedAt != 0 || len(task.Spec.Platforms) != 1 || f.platforms[task.Spec.Platforms[0]] == nil {
		return nil
	}
	limiters := &f.platforms[task.Spec.Platforms[0]].failureLimiters
	if rank == classCritical {
		return &limiters.critical
	}
	return &limiters.others
}
