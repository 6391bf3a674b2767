package planner

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// A job with a shortened plan may need all the time until its deadline, and no extension moves a window. So its load behind that plan
// is promised to no window. A task that starts at once may take it, since the job can postpone that one, and so no power idles for a guess.

// countShortenedJob observes that task, which has started on the cell, is added or removed, as sign is 1 or -1.
func (c *cellEntry) countShortenedJob(task *ledgerpb.Task, sign int64) {
	switch {
	case task.Prediction.GetInitialDuration() == 0 || len(task.Reservation) == 0 || ledger.HasJobExited(task):
	case sign > 0:
		c.shortenedIDs.Add(task.Id)
	default:
		c.shortenedIDs.Remove(task.Id)
	}
}

// yieldsToShortenedJobs reports whether a window of task that begins at start must leave the load of the cell's shortened jobs free.
func yieldsToShortenedJobs(now int64, task *ledgerpb.Task, cell *cellEntry, start int64) bool {
	return len(cell.shortenedIDs) > 0 && !lifecycle.IsImmediate(now, start) && task.StartedAt == 0 && task.Spec.Priority != umbrav1.Priority_PRIORITY_CRITICAL
}

// addShortenedJobs returns a copy of budget that also has the load of the cell's shortened jobs for the rest of their declarations, until their deadlines.
func (p *Planner) addShortenedJobs(budget *timeline.Timeline, cell *cellEntry) *timeline.Timeline {
	extended := budget.Clone()
	for _, id := range cell.shortenedIDs {
		job := p.state.Task(id)
		start, remainingTime := lifecycle.GetReservationEnd(job), job.Spec.Duration-ledger.EstimateWorkDone(job, Never)/job.Spec.Power
		if end := min(job.Spec.Deadline, start+remainingTime); start < end {
			extended.AddGrant(timeline.Grant{Start: start, End: end, Load: lifecycle.GetLoad(job.Spec)})
		}
	}
	return &extended
}
