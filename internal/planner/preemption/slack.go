package preemption

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// These constants are measured in journal/bug-urgent-task-waits-behind-slack.md.
const (
	// A job needs minSlackFactor times the incoming task's time and backlogFactor times the backlog's as slack, but at most maxSlackFactor times the former.
	minSlackFactor = 4
	backlogFactor  = 8
	maxSlackFactor = 32
	// The incoming task waits for a job that ends within its own slack over shortWaitDivisor.
	shortWaitDivisor = 16
)

// ComputeMinSlack returns the slack that a job needs to yield at LevelSlack, for a task that should finish within timeLeft.
// Postponed work delays the estimated starts of the backlog, which needs backlogTime, so that is rare in a lasting overload.
func ComputeMinSlack(timeLeft, backlogTime int64) int64 {
	return min(maxSlackFactor*timeLeft, minSlackFactor*timeLeft+backlogFactor*backlogTime)
}

// SlackFilter selects the jobs that yield to one task at LevelSlack.
type SlackFilter struct {
	minSlack, minEnd int64
	// isUrgent includes jobs of a higher rank.
	isUrgent bool
}

// NewSlackFilter returns the filter for task, while the waiting tasks need backlogTime to start.
func NewSlackFilter(now int64, task *ledgerpb.Task, backlogTime int64) SlackFilter {
	slack, duration := max(0, lifecycle.ComputeTargetStart(task)-now), ledger.GetInitialDuration(task)
	return SlackFilter{minSlack: ComputeMinSlack(slack+duration, backlogTime), minEnd: now + slack/shortWaitDivisor, isUrgent: slack <= duration}
}

// Matches reports whether a job yields whose reservation ends at end, and may be postponed until dueAt.
func (f SlackFilter) Matches(end, dueAt int64) bool {
	return end >= f.minEnd && dueAt-end >= f.minSlack
}

// matchesCandidate reports whether the candidate yields to a task of the class rank.
// Its decision version does not exempt it, because a job with that much slack may outlast any number of urgent tasks.
func (f SlackFilter) matchesCandidate(candidate *candidateTask, rank ledgerpb.Rank) bool {
	return (candidate.rank <= rank || f.isUrgent) && f.Matches(getEnd(candidate.profile), ledger.GetTargetFinish(candidate.task))
}
