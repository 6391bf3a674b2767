package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// newRestoredPipeline returns a shard whose backup has a failed producer, and a consumer that was rejected at its submission.
func newRestoredPipeline(t *testing.T) (s *testShard, producer, consumer *pb.Task) {
	s = newTestShard(t, len(restoredCells), 1)
	producer = s.submit("producer", 100, minute, 10*hour, asProgram, dependingOn())
	s.execute(newResultCommand(producer, 1, s.state.Object(producer.Id).Replicas))
	withInput := func(spec *pb.Spec) { spec.Inputs = []*pb.Input{{Task: "producer", Path: "producer"}} }
	s.tryWithFinished(newSubmitCommand("consumer", s.newSpec(100, minute, 10*hour, asProgram, dependingOn(), withInput)))
	s.expectStatus("consumer", pb.Status_STATUS_REJECTED)
	s.restore(minute)
	return s, s.tasks["producer"], s.tasks["consumer"]
}

func TestStageWithALostRequeueReadsItsProducersResult(t *testing.T) {
	for _, isResultListed := range []bool{true, false} {
		s, producer, consumer := newRestoredPipeline(t)
		versions := []*pb.StoredVersion{newStoredCheckpoint(consumer, 1, 1, 0)}
		if isResultListed {
			versions = append(versions, newStoredResult(producer, producer.Epoch+1, 9, 2, &pb.StoredExit{}))
		}
		for _, version := range versions {
			s.planner.RepeatLostRequeue(s.now, s.tasks[version.RequestId], version, func(requestID string) *pb.Task { return s.tasks[requestID] })
		}
		for _, cell := range restoredCells {
			s.sendInventory(cell, &pb.InventoryReport{Versions: versions})
		}
		s.execute(newFinishCommand(false))
		s.advance(10 * second)

		expectEqual(t, "the consumer has started", ledger.IsStarted(s.tasks["consumer"]), isResultListed)
		if input := s.tasks["consumer"].Spec.Inputs[0]; input.TaskId != producer.Id || isResultListed && input.SizeBytes != 1 {
			t.Errorf("input = %v, expected task_id=%d and the size of its result", input, producer.Id)
		}
	}
}

func TestStageWithALostRequeueStaysRejectedIfItsProducerHasExpired(t *testing.T) {
	s, _, consumer := newRestoredPipeline(t)
	version := newStoredCheckpoint(consumer, 1, 1, 0)
	s.planner.RepeatLostRequeue(s.now, consumer, version, func(string) *pb.Task { return nil })
	s.sendInventories(version)
	s.expectStatus("consumer", pb.Status_STATUS_REJECTED)
}

func TestStageWithALostRequeueDoesNotReadItsExpiredProducer(t *testing.T) {
	for _, isResubmitted := range []bool{true, false} {
		s := newTestShard(t, len(restoredCells), 1)
		expired := s.submit("producer", 100, minute, 10*hour, asProgram, dependingOn())
		withInput := func(spec *pb.Spec) { spec.Inputs = []*pb.Input{{Task: "producer", Path: "producer"}} }
		s.tryWithFinished(newSubmitCommand("consumer", s.newSpec(100, minute, 10_000*hour, asProgram, dependingOn(), withInput)))
		s.execute(newResultCommand(expired, 1, s.state.Object(expired.Id).Replicas))
		s.advance(10 * second)
		s.expectStatus("consumer", pb.Status_STATUS_REJECTED)
		expiry := s.planner.committer.NewTransaction(s.now)
		expiry.Objects = []*pb.Object{{Id: expired.Id, Tenant: expired.Tenant, Deleted: true}}
		if err := s.planner.committer.Commit(expiry); err != nil {
			t.Fatal(err)
		}
		s.collectChanges()
		delete(s.tasks, "producer")
		if isResubmitted {
			producer := s.submit("producer", 100, minute, 10*hour, asProgram, dependingOn())
			s.execute(newResultCommand(producer, 0, s.state.Object(producer.Id).Replicas))
		}
		s.restore(minute)
		version := newStoredCheckpoint(s.tasks["consumer"], 1, 1, 0)

		s.planner.RepeatLostRequeue(s.now, s.tasks["consumer"], version, func(requestID string) *pb.Task { return s.tasks[requestID] })
		s.sendInventories(version)

		expectEqual(t, "the consumer is live", !ledger.IsFinished(s.tasks["consumer"]), isResubmitted)
		if isResubmitted {
			expectEqual(t, "task_id of the input", s.tasks["consumer"].Spec.Inputs[0].TaskId, s.tasks["producer"].Id)
		}
	}
}
