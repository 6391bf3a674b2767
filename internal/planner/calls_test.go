package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/calls"
)

func newDeleteCommand(tenant string, callID uint64) *pb.Command {
	return &pb.Command{Kind: &pb.Command_Artifact{Artifact: &pb.ArtifactCommand{Tenant: tenant, Name: "tiles", CallId: callID, Kind: &pb.ArtifactCommand_Delete{Delete: true}}}}
}

func TestDelayedDeletionSparesLaterArtifact(t *testing.T) {
	s := newTestShard(t, 2, 2)
	createArtifact := func(callID uint64) *pb.Result {
		command := newDeleteCommand("a", callID)
		command.GetArtifact().Kind = &pb.ArtifactCommand_Create{Create: &pb.CreateArtifact{SizeBytes: 1, Digest: "ab"}}
		return s.tryCommand(command)
	}
	expectEqual(t, "refusal without an artifact", s.tryCommand(newDeleteCommand("a", 1)).Refusal, pb.Refusal_REFUSAL_NOT_FOUND)
	createArtifact(2)
	s.execute(newDeleteCommand("a", 3))
	expectEqual(t, "refusal of the delayed creation", createArtifact(2).Refusal, pb.Refusal_REFUSAL_NOT_FOUND)
	expected := createArtifact(4).Object
	for callID := range uint64(2 * calls.TenantBucketCount * calls.BucketCapacity) {
		s.tryCommand(newDeleteCommand("b", callID))
	}

	expectEqual(t, "refusal of the refused deletion", s.tryCommand(newDeleteCommand("a", 1)).Refusal, pb.Refusal_REFUSAL_NOT_FOUND)
	expectEqual(t, "repeated", s.execute(newDeleteCommand("a", 3)).Repeated, true)
	expectEqual(t, "id in the repeated creation", createArtifact(4).Object.GetId(), expected.Id)
	const callRecordBytes = 9
	expectEqual(t, "bytes of a full bucket", len(s.state.Setting(`calls/tenant/"b"/1`).Value), calls.BucketCapacity*callRecordBytes)
}

func TestWriteFromOutdatedReadIsRefused(t *testing.T) {
	s := newTestShard(t, 1, 1)
	readSequence := s.state.Sequence()
	for _, command := range []*pb.Command{
		{ReadSequence: &readSequence, Kind: &pb.Command_SetPolicy{SetPolicy: &pb.Policy{AdmissionPaused: true}}},
		{ReadSequence: &readSequence, Kind: &pb.Command_SetQuota{SetQuota: &pb.Quota{Tenant: "a"}}},
		{ReadSequence: &readSequence, Kind: &pb.Command_SetQuota{SetQuota: &pb.Quota{Tenant: "b"}}},
	} {
		s.execute(command)
		expectEqual(t, "refusal", s.tryCommand(command).Refusal, pb.Refusal_REFUSAL_CONFLICT)
	}
}
