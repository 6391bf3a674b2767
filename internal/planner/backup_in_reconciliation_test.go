package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/replication"
)

func TestRestoreOfABackupFromAReconciliationRepeatsARequeueOnce(t *testing.T) {
	for inventoryCount := range 7 {
		s := newTestShard(t, 3, 2)
		s.submit("job", 100, minute, 10*hour, asProgram)
		m := newRestoreModel(s, 0)
		m.storeVersion(s.tasks["job"], &pb.StoredExit{ExitCode: 1})
		m.extendBackup()
		s.tryWithFinished(newRequeueCommand("job", nil))
		s.advance(5 * second)
		m.storeVersion(s.tasks["job"], &pb.StoredExit{ExitCode: 1})
		m.restoreBackup()
		m.deliverInventories(m.cells[:inventoryCount], true)

		m.restore(10 * minute)
		m.finishRestore(true)

		s.expectStatus("job", pb.Status_STATUS_FAILED)
		expectEqual(t, "requeue_count", s.tasks["job"].RequeueCount, 1)
	}
}

func TestRestoreKeepsTheChangesToTasksThatWereSubmittedInAReconciliation(t *testing.T) {
	for seed := range uint64(20) {
		s := newTestShard(t, 3, 2)
		m := newRestoreModel(s, seed)
		for _, transaction := range replication.PlanRestore(s.state, s.now+minute, nil) {
			m.backup = append(m.backup, &ledger.Change{Transaction: transaction})
		}
		s.restore(minute)
		m.deliverInventories(m.cells, true)
		s.submit("job", 100, hour, minute)
		m.extendBackup()
		s.execute(newFinishCommand(false))
		s.tryWithFinished(newRequeueCommand("job", &pb.Amendment{Deadline: s.now + 10*hour}))
		s.cancel("job")

		m.restoreBackup()
		m.finishRestore(true)

		s.expectStatus("job", pb.Status_STATUS_CANCELLED)
	}
}
