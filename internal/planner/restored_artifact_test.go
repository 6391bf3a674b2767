package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestArtifactIsDeletedOnlyAfterTheRestoreIsFinished(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	newCommand := func(artifact *pb.ArtifactCommand) *pb.Command {
		artifact.Tenant, artifact.Name = "default", "input"
		return &pb.Command{Kind: &pb.Command_Artifact{Artifact: artifact}}
	}
	upload := &pb.CommitArtifact{Content: &pb.Content{Sequence: 1, ResultTree: make([]byte, 32), ResultBytes: 1}}
	for _, replica := range s.execute(newCommand(&pb.ArtifactCommand{Kind: &pb.ArtifactCommand_Create{Create: &pb.CreateArtifact{SizeBytes: 1}}})).Object.Replicas {
		upload.Receipts = append(upload.Receipts, &pb.Receipt{Cell: replica.Cell, Grant: replica.Grant})
	}
	s.execute(newCommand(&pb.ArtifactCommand{Kind: &pb.ArtifactCommand_Commit{Commit: upload}}))
	deletion := newCommand(&pb.ArtifactCommand{Kind: &pb.ArtifactCommand_Delete{Delete: true}})

	s.restore(minute)

	s.expectRefusal(deletion, pb.Refusal_REFUSAL_EXHAUSTED, "being restored")
	s.execute(newFinishCommand(true))
	expectEqual(t, "deleted", s.execute(deletion).Object.GetDeleted(), true)
}
