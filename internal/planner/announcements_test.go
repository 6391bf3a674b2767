package planner

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

func TestDroppedJobGetsADecisionAlthoughItsWorkCountsAsDone(t *testing.T) {
	s := newTestShard(t, 1, 1)
	task := lifecycle.CopyTask(s.submit("job", 1500, minute, hour, mayOverrun))
	task.WorkDone = ledger.ComputeTotalWork(task)
	expectEqual(t, "error", s.planner.committer.CommitTasks(s.now, task), nil)

	s.publish("p0-c0", 500)

	expectEqual(t, "segment count", len(s.tasks["job"].Reservation), 0)
	expectEqual(t, "lists a suspension", hasChange(s.tasks["job"], umbrav1.ChangeKind_CHANGE_KIND_PLANNED_SUSPENSION), true)
}

func TestAcceptanceListsAReservationThatEndsBeforeTheWork(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("job", 1500, hour, hour+minute)

	s.publish("p0-c0", 2000, s.newStep(10*minute, 500))

	s.expectDecision("job", umbrav1.Outcome_OUTCOME_ACCEPTED_WITH_CHANGES, "LIMIT_REDUCED")
	expectEqual(t, "granted duration", s.tasks["job"].Decision.Changes[0].Granted/minute, 10)
}

func TestSuspendedJobThatResumesThrottledListsItsPower(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("job", 1500, hour, 9*hour, withMinPower(500))
	s.publish("p0-c0", 300, s.newStep(hour, 2000))
	expectEqual(t, "lists reduced power while suspended", hasChange(s.tasks["job"], umbrav1.ChangeKind_CHANGE_KIND_REDUCED_POWER), false)

	s.publish("p0-c0", 1200, s.newStep(hour, 2000))
	s.advance(10 * second)

	expectEqual(t, "power", s.sumPower("job"), 1000)
	expectEqual(t, "lists reduced power", hasChange(s.tasks["job"], umbrav1.ChangeKind_CHANGE_KIND_REDUCED_POWER), true)
}

func TestTaskWithADeviceThatWouldStartInAGapNamesItsCell(t *testing.T) {
	s := newShardBeforeGap(t)
	s.equipCell("p0-c0", 1, nil)

	s.submit("task", 100, 10*second, 100*second, withDevices(1000), startingAt(s.now+50*second))

	s.expectDecision("task", deferred, "NO_ELIGIBLE_CELL")
}
