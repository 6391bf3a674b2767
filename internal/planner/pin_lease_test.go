package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestPinIsValidOnAShardWhoseClockIsAhead(t *testing.T) {
	s := newTestShard(t, 2, 2)
	changeArtifact := func(command *pb.ArtifactCommand) *pb.Object {
		command.Tenant, command.Name = "a", "tiles"
		return s.execute(&pb.Command{Kind: &pb.Command_Artifact{Artifact: command}}).Object
	}
	upload := &pb.CommitArtifact{Content: &pb.Content{Sequence: 1, ResultTree: []byte("tree"), ResultBytes: 5}}
	for _, replica := range changeArtifact(&pb.ArtifactCommand{Kind: &pb.ArtifactCommand_Create{Create: &pb.CreateArtifact{SizeBytes: 5, Digest: "a"}}}).Replicas {
		upload.Receipts = append(upload.Receipts, &pb.Receipt{Cell: replica.Cell, Grant: replica.Grant})
	}
	changeArtifact(&pb.ArtifactCommand{Kind: &pb.ArtifactCommand_Commit{Commit: upload}})

	for _, otherTime := range []int64{s.now, s.now + minute} {
		pinned := changeArtifact(&pb.ArtifactCommand{Kind: &pb.ArtifactCommand_PinUntil{PinUntil: s.now + hour}, LatestTime: otherTime})
		expectEqual(t, "refusal on the other shard", checkPins(otherTime, pinned.SubmissionDeadline).GetRefusal(), pb.Refusal_REFUSAL_NONE)
	}
}
