package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestCancelledStageWithoutDataIsCancelledInAnyOrderOfInventories(t *testing.T) {
	for seed := range uint64(20) {
		s := newTestShard(t, 3, 2)
		s.submit("first", 100, hour, 10*hour, dependingOn())
		s.submitMany("stage", 2, 100, hour, 10*hour, dependingOn("first"))
		m := newRestoreModel(s, seed)
		s.cancel("stage0")
		s.cancel("first")

		m.restoreBackup()
		m.deliverInventories(m.cells[1:], true)
		if seed%2 == 0 {
			s.restartPlanner()
		}
		m.deliverInventories(m.cells[:1], true)

		s.expectStatus("stage0", pb.Status_STATUS_CANCELLED)
		s.expectStatus("stage1", pb.Status_STATUS_REJECTED)
	}
}

func TestReadyStageWithoutDataWaitsForItsLostDeadline(t *testing.T) {
	s := newTestShard(t, 3, 2)
	s.submit("first", 100, minute, 10*hour, dependingOn())
	s.submit("stage", 100, minute, 5*minute, dependingOn("first"))
	m := newRestoreModel(s, 0)
	s.execute(newUpdateCommand("stage", &pb.Amendment{Deadline: s.now + hour}))
	m.restoreBackup()
	m.deliverInventories(m.cells[1:], false)
	s.advance(5 * second)
	s.execute(newExitCommand(s.tasks["first"], &pb.ExitReport{}))
	s.expectStatus("first", pb.Status_STATUS_SUCCEEDED)
	s.advance(second)

	for _, cell := range m.cells[1:] {
		m.inventories[m.cells[0]].Notices = append(m.inventories[m.cells[0]].Notices, m.inventories[cell].Notices...)
	}
	m.deliverInventories(m.cells[:1], true)

	s.expectStatus("stage", pb.Status_STATUS_STARTED)
}

func TestRequeuedStageIsCancelledAlsoAfterItsDependency(t *testing.T) {
	for seed := range uint64(30) {
		s := newTestShard(t, 3, 2)
		s.submit("first", 100, hour, minute, dependingOn())
		for _, requestID := range []string{"cancelled", "rejected"} {
			s.tryWithFinished(newSubmitCommand(requestID, s.newSpec(100, minute, 10*hour, dependingOn("first"))))
		}
		m := newRestoreModel(s, seed)
		for _, requestID := range []string{"first", "cancelled", "rejected"} {
			s.tryWithFinished(newRequeueCommand(requestID, &pb.Amendment{Deadline: s.now + 10*hour}))
		}
		s.cancel("cancelled")
		s.cancel("first")

		m.restoreBackup()
		m.finishRestore(true)

		s.expectStatus("cancelled", pb.Status_STATUS_CANCELLED)
		s.expectStatus("rejected", pb.Status_STATUS_REJECTED)
	}
}
