package planner

import (
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestRestoreDoesNotRerunAJobWhoseResultHasOneCopy(t *testing.T) {
	s, task := newRestoredShard(t, 1)
	versions := []*pb.StoredVersion{newStoredCheckpoint(task, 1, 1, 1), newStoredResult(task, 1, 2, 2, &pb.StoredExit{})}

	s.sendInventories(versions[0], versions[1])
	expectEqual(t, "cells without an inventory", s.readRestoreReport().CellsWithoutInventory, 2)
	for _, cell := range restoredCells[1:] {
		expectEqual(t, "requested sequence", ledger.FindReplica(s.state.Object(task.Id), cell).GetFetchingResult().GetSequence(), 2)
		s.sendInventory(cell, &pb.InventoryReport{Versions: versions})
	}
	s.execute(newFinishCommand(false))

	s.expectStatus("job", pb.Status_STATUS_SUCCEEDED)
	expectEqual(t, "the result has its copies", s.state.HasRequiredCopies(s.state.Object(task.Id), s.state.Object(task.Id).Replicas, ""), true)
}

func TestRestoreKeepsTheCheckpointIfTheResultIsNotCopied(t *testing.T) {
	for _, isForced := range []bool{false, true} {
		s, task := newRestoredShard(t, 1)
		checkpoint := newStoredCheckpoint(task, 1, 1, 1)
		s.sendInventories(checkpoint, newStoredResult(task, 1, 2, 2, &pb.StoredExit{}))

		if !isForced {
			s.sendInventories(checkpoint)
		}
		s.execute(newFinishCommand(isForced))

		object := s.state.Object(task.Id)
		expectEqual(t, "reconciling", s.state.IsReconciling(), false)
		expectEqual(t, "sequence of the content", object.Content.Sequence, 1)
		expectEqual(t, "the checkpoint has its copies", s.state.HasRequiredCopies(object, object.Replicas, ""), true)
		expectEqual(t, "a request remains", slices.ContainsFunc(object.Replicas, func(replica *pb.Replica) bool { return replica.FetchingResult != nil }), false)
	}
}

func TestResultThatARestoreHasNotAdoptedIsCollected(t *testing.T) {
	s, task := newRestoredShard(t, 1)
	offer := &pb.Report{Cell: task.Cell, Kind: &pb.Report_JobEnd{JobEnd: &pb.JobEndReport{Instance: &pb.Instance{TaskId: task.Id, Epoch: 1}}}}
	expectEqual(t, "refusal of the offer", s.tryCommand(&pb.Command{Kind: &pb.Command_Report{Report: offer}}).Refusal, pb.Refusal_REFUSAL_CONFLICT)
	s.sendInventories(newStoredCheckpoint(task, 1, 1, 1), newStoredResult(task, 1, 2, 2, &pb.StoredExit{}))

	s.execute(newFinishCommand(true))

	expectEqual(t, "is collecting", ledger.IsCollecting(s.tasks["job"]), true)
	expectEqual(t, "cell", s.tasks["job"].Cell, task.Cell)
}
