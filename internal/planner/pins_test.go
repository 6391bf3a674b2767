package planner_test

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/replication"
)

func (d *dataPlane) changeArtifact(command *pb.ArtifactCommand, expected pb.Refusal) *pb.Object {
	d.Helper()
	command.Tenant, command.Name = "tenant", "scene"
	return d.execute(&pb.Command{Kind: &pb.Command_Artifact{Artifact: command}}, expected).Object
}

func (d *dataPlane) uploadArtifact() {
	commit := &pb.CommitArtifact{Content: &pb.Content{Sequence: 1, ResultTree: []byte("tree"), ResultBytes: 5}}
	for _, replica := range d.changeArtifact(&pb.ArtifactCommand{Kind: &pb.ArtifactCommand_Create{Create: &pb.CreateArtifact{SizeBytes: 5}}}, pb.Refusal_REFUSAL_NONE).Replicas {
		commit.Receipts = append(commit.Receipts, &pb.Receipt{Cell: replica.Cell, Grant: replica.Grant})
	}
	d.changeArtifact(&pb.ArtifactCommand{Kind: &pb.ArtifactCommand_Commit{Commit: commit}}, pb.Refusal_REFUSAL_NONE)
}

func newUnpin(object *pb.Object) *pb.ArtifactCommand {
	return &pb.ArtifactCommand{Kind: &pb.ArtifactCommand_Unpin{Unpin: &pb.UnpinArtifact{ObjectId: object.Id, SubmissionDeadline: object.SubmissionDeadline}}}
}

func TestUnpinCannotOvertakeSubmission(t *testing.T) {
	d := newDataPlane(t, 2, 2)
	change := d.changeArtifact
	d.uploadArtifact()
	pin := &pb.ArtifactCommand{Kind: &pb.ArtifactCommand_PinUntil{PinUntil: d.now + hour}}

	first := change(pin, pb.Refusal_REFUSAL_NONE)
	d.advance(replication.SubmissionLease)
	late := &pb.SubmitCommand{Tenant: "tenant", RequestId: "late", Spec: &pb.Spec{}, SubmissionDeadline: first.SubmissionDeadline}
	d.execute(&pb.Command{Kind: &pb.Command_Submit{Submit: late}}, pb.Refusal_REFUSAL_PIN_EXPIRED)
	renewed := change(pin, pb.Refusal_REFUSAL_NONE)
	change(newUnpin(first), pb.Refusal_REFUSAL_CONFLICT)
	if object := change(newUnpin(renewed), pb.Refusal_REFUSAL_NONE); object.PinnedUntil != 0 {
		t.Errorf("pinned_until = %d, expected 0", object.PinnedUntil)
	}
}

// The task's deadline is in another shard's time, which may be minutes behind.
func TestPinOutlastsItsDeadlineUntilItIsReleased(t *testing.T) {
	d := newDataPlane(t, 2, 2)
	d.execute(&pb.Command{Kind: &pb.Command_SetPolicy{SetPolicy: &pb.Policy{ObjectRetention: minute}}}, pb.Refusal_REFUSAL_NONE)
	d.uploadArtifact()
	pinned := d.changeArtifact(&pb.ArtifactCommand{Kind: &pb.ArtifactCommand_PinUntil{PinUntil: d.now + minute}}, pb.Refusal_REFUSAL_NONE)

	d.advance(5 * minute)

	d.changeArtifact(&pb.ArtifactCommand{Kind: &pb.ArtifactCommand_Delete{Delete: true}}, pb.Refusal_REFUSAL_WRONG_STATE)
	d.changeArtifact(newUnpin(pinned), pb.Refusal_REFUSAL_NONE)
	if object := d.state.Object(pinned.Id); object != nil {
		t.Errorf("object = %v after its release, expected it to expire", object)
	}
}

func TestArtifactWithoutUnpackedSizeGetsItFromALaterCommit(t *testing.T) {
	d := newDataPlane(t, 2, 2)
	d.uploadArtifact()
	content := d.state.FindArtifact("tenant", "scene").Content
	commitSize := func(content *pb.Content, unpackedBytes int64) int64 {
		commit := &pb.CommitArtifact{Content: content, UnpackedBytes: unpackedBytes}
		return d.changeArtifact(&pb.ArtifactCommand{Kind: &pb.ArtifactCommand_Commit{Commit: commit}}, pb.Refusal_REFUSAL_NONE).UnpackedBytes
	}

	if actual := commitSize(&pb.Content{Sequence: 1, ResultTree: []byte("other"), ResultBytes: 5}, 40); actual != 0 {
		t.Errorf("unpacked_bytes = %d after a commit of other content, expected 0", actual)
	}
	if actual := commitSize(content, 50); actual != 50 {
		t.Errorf("unpacked_bytes = %d, expected 50", actual)
	}
}
