package planner

import (
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func newInputCommand(artifact *pb.ArtifactCommand) *pb.Command {
	artifact.Tenant, artifact.Name = "default", "input"
	return &pb.Command{Kind: &pb.Command_Artifact{Artifact: artifact}}
}

func (s *testShard) createInput() *pb.Object {
	return s.execute(newInputCommand(&pb.ArtifactCommand{Kind: &pb.ArtifactCommand_Create{Create: &pb.CreateArtifact{SizeBytes: 1}}})).Object
}

func (s *testShard) uploadInput() *pb.Object {
	upload := &pb.CommitArtifact{Content: &pb.Content{Sequence: 1, ResultTree: make([]byte, 32), ResultBytes: 1}}
	for _, replica := range s.createInput().Replicas {
		upload.Receipts = append(upload.Receipts, &pb.Receipt{Cell: replica.Cell, Grant: replica.Grant})
	}
	return s.execute(newInputCommand(&pb.ArtifactCommand{Kind: &pb.ArtifactCommand_Commit{Commit: upload}})).Object
}

func TestArtifactIsDeletedOnlyAfterTheRestoreIsFinished(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	s.uploadInput()
	deletion := newInputCommand(&pb.ArtifactCommand{Kind: &pb.ArtifactCommand_Delete{Delete: true}})

	s.restore(minute)

	s.expectRefusal(deletion, pb.Refusal_REFUSAL_EXHAUSTED, "being restored")
	s.execute(newFinishCommand(true))
	expectEqual(t, "deleted", s.execute(deletion).Object.GetDeleted(), true)
}

func TestRestoreHasCellsKeepAnArtifactThatWasIncompleteAtTheBackup(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	artifactID := s.createInput().Id
	taskID := s.submit("job", 100, minute, 10*hour, asProgram).Id
	transaction := &pb.Transaction{Sequence: s.state.Sequence() + 100, Time: s.now}

	s.state.RecordLostIDs(transaction)
	s.state.Load(transaction)

	isKept := func(id uint64) bool {
		return slices.ContainsFunc(slices.Collect(s.state.ListLostIDs()), func(lost ledger.LostIDs) bool { return lost.First <= id && id <= lost.Last })
	}
	expectEqual(t, "whether the artifact is kept", isKept(artifactID), true)
	expectEqual(t, "whether the task's data is kept", isKept(taskID), false)
}

func TestRestoreRenewsAnArtifactWhoseCopyHasOutlastedItsExpiry(t *testing.T) {
	for lostTime, isRenewed := range map[int64]bool{minute: false, 2 * hour: true} {
		s := newTestShard(t, len(restoredCells), 1)
		s.setPolicy(&pb.Policy{ObjectRetention: hour})
		artifact := s.uploadInput()
		s.restore(lostTime)

		s.sendInventories(&pb.StoredVersion{ObjectId: artifact.Id, Checkpoint: &pb.Checkpoint{Content: artifact.Content}})

		expectEqual(t, "whether the artifact is renewed", s.state.Object(artifact.Id).ExpiresAt == s.now+hour, isRenewed)
	}
}
