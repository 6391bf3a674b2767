package planner

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// uploadModel creates the artifact "model", and commits it unless it is complete, as a server does.
func (s *testShard) uploadModel() *pb.Object {
	command := newDeleteCommand("model", 0)
	command.GetArtifact().Kind = &pb.ArtifactCommand_Create{Create: &pb.CreateArtifact{SizeBytes: 1, Digest: "ab"}}
	object := s.execute(command).Object
	if object.Content != nil {
		return object
	}
	upload := &pb.CommitArtifact{Content: &pb.Content{Sequence: 1, ResultTree: []byte("tree"), ResultBytes: 1}}
	for _, replica := range object.Replicas {
		upload.Receipts = append(upload.Receipts, &pb.Receipt{Cell: replica.Cell, Grant: replica.Grant})
	}
	command.GetArtifact().Kind = &pb.ArtifactCommand_Commit{Commit: upload}
	return s.execute(command).Object
}

func TestRepeatedUploadRestartsRetention(t *testing.T) {
	s := newTestShard(t, 2, 2)
	s.setPolicy(&pb.Policy{ObjectRetention: minute})
	id := s.uploadModel().Id
	s.advance(55 * second)

	expectEqual(t, "expires_at", s.uploadModel().ExpiresAt, s.now+minute)

	s.advance(55 * second)
	expectEqual(t, "the artifact exists within its retention", s.state.Object(id) != nil, true)
	s.advance(10 * second)
	expectEqual(t, "the artifact exists after its retention", s.state.Object(id) != nil, false)
}

func TestRepeatedUploadKeepsLongerRetention(t *testing.T) {
	s := newTestShard(t, 2, 2)
	expected := s.uploadModel().ExpiresAt
	s.setPolicy(&pb.Policy{ObjectRetention: minute})

	expectEqual(t, "expires_at", s.uploadModel().ExpiresAt, expected)
}

func TestDrainKeepsLogsThatTheFirstReleaseOnlyImplied(t *testing.T) {
	s := newTestShard(t, 3, 2)
	task := s.submit("job", 100, hour, 2*hour, withSmallState)
	object := proto.CloneOf(s.state.Object(task.Id))
	s.cancel("job")
	object.ExpiresAt = s.now + hour
	transaction := s.planner.committer.NewTransaction(s.now)
	transaction.Objects = []*pb.Object{object}
	require.NoError(t, s.planner.committer.Commit(transaction))

	s.execute(&pb.Command{Kind: &pb.Command_Drain{Drain: &pb.DrainCommand{Cell: task.Cell, Draining: true}}})

	object = s.state.Object(task.Id)
	if ledger.FindReplica(object, task.Cell) != nil || !ledger.IsScheduledOn(object, task.Cell) {
		t.Errorf("object = %v, expected only logs on %s", object, task.Cell)
	}
}
