package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// newShardWithRejectedJob returns a shard whose program "job" has been rejected for its deadline.
func newShardWithRejectedJob(t *testing.T) (*testShard, *pb.Task) {
	s := newTestShard(t, len(restoredCells), 1)
	task := s.submit("job", 200, hour, minute, asProgram)
	s.expectStatus("job", pb.Status_STATUS_REJECTED)
	return s, task
}

func TestRestoredTaskIsNotRejectedForTheBackupsQuotaBeforeItAdoptsItsResult(t *testing.T) {
	s, task := newShardWithRejectedJob(t)
	s.setPolicy(&pb.Policy{DefaultQuota: &pb.Quota{RunningPower: 100 * watt}})
	s.restore(minute)
	result := newStoredResult(task, 1, 1, 1, &pb.StoredExit{})
	s.planner.RepeatLostRequeue(s.now, task, result, nil)
	s.sendInventory(restoredCells[0], &pb.InventoryReport{Versions: []*pb.StoredVersion{result}})
	s.advance(5 * second)

	s.sendInventories(result)

	s.expectStatus("job", pb.Status_STATUS_SUCCEEDED)
}

func TestNoticeRepeatsTheRequeueOfATaskThatHasNotRun(t *testing.T) {
	for _, threshold := range []int64{0, 100 * watt} {
		s, task := newShardWithRejectedJob(t)
		s.setPolicy(&pb.Policy{ApprovalThreshold: threshold})
		requeued := lifecycle.ReopenTask(s.now, task)
		ledger.SetAmendment(requeued, &pb.Amendment{Deadline: s.now + 10*hour, Priority: task.Spec.Priority, MaxDuration: task.Spec.MaxDuration})
		notice := ledger.NewTaskChangeRecord(s.state.Sequence()+1, nil, requeued)
		s.restore(minute)

		s.planner.RepeatLostRequeue(s.now, task, notice.Requeue, nil)
		s.finishRestoreWith(&pb.InventoryReport{Notices: []*pb.TaskNotice{notice}})

		expectEqual(t, "IsStarted", ledger.IsStarted(s.tasks["job"]), threshold == 0)
		expectEqual(t, "IsAwaitingApproval", lifecycle.IsAwaitingApproval(s.tasks["job"]), threshold != 0)
		expectEqual(t, "length of may_run_again", len(s.readRestoreReport().MayRunAgain), 1)
	}
}

func TestRequeueAfterARestoreRepeatsNoVersion(t *testing.T) {
	s, _ := newShardWithRejectedJob(t)
	s.restore(minute)
	s.finishRestoreWith(&pb.InventoryReport{})
	s.submit("later", 200, hour, minute, asProgram)

	for _, requestID := range []string{"job", "later"} {
		task := s.tryWithFinished(newRequeueCommand(requestID, &pb.Amendment{Deadline: s.now + 10*hour})).Task
		if hasJumped := min(task.Revision, task.Decision.Version) > minute; hasJumped != (requestID == "job") {
			t.Errorf("%s: revision = %d and version = %d, expected a jump only for the task of the backup", requestID, task.Revision, task.Decision.Version)
		}
	}
}

func TestRepeatedRequeueSupersedesTheBackupsDecision(t *testing.T) {
	s, task := newShardWithRejectedJob(t)
	s.restore(minute)

	s.planner.RepeatLostRequeue(s.now, task, newStoredCheckpoint(task, 1, 1, 0), nil)

	transaction := s.planner.committer.TakeChanges()[0].Transaction
	expectEqual(t, "superseded version", ledger.GetRequeuedTask(transaction).Decision.Version, 1)
}
