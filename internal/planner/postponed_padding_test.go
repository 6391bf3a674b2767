package planner

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// After a reset, the ledger may count all of a job's work as done while much of its reservation remains.
func TestPostponedJobGetsADecisionAlthoughItsWorkCountsAsDone(t *testing.T) {
	s := newTestShard(t, 1, 1)
	task := lifecycle.CopyTask(s.submit("job", 1500, minute, hour, mayOverrun))
	task.WorkDone = ledger.ComputeTotalWork(task)
	expectEqual(t, "error", s.planner.committer.CommitTasks(s.now, task), nil)
	s.submit("critical", 1500, minute, 70*second, asCritical)

	expectEqual(t, "whether the job has power", ledger.FindSegment(s.tasks["job"].Reservation, s.now) != nil, false)
	s.expectDecision("job", umbrav1.Outcome_OUTCOME_ACCEPTED_WITH_CHANGES, "PREEMPTED")
}
