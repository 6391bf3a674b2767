package planner_test

import (
	"slices"
	"strings"
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func (d *dataPlane) createArtifactOn(originCell string) *pb.Object {
	d.Helper()
	return d.changeArtifact(&pb.ArtifactCommand{Kind: &pb.ArtifactCommand_Create{Create: &pb.CreateArtifact{SizeBytes: 5, OriginCell: originCell}}}, pb.Refusal_REFUSAL_NONE)
}

func TestUploadKeepsItsStagingCellWhenAnotherHolderIsReplaced(t *testing.T) {
	d := newDataPlane(t, 6, 2)
	object := d.createArtifactOn("")
	stagingCell := object.Replicas[0].Cell

	for range 6 {
		report := newReplicaFailureReport(stagingCell, object.Id, d.state.Object(object.Id).Replicas[1].Cell)
		report.GetReplicaFailure().IsCongested = true
		d.report(report, pb.Refusal_REFUSAL_NONE)

		if replicas := d.state.Object(object.Id).Replicas; replicas[0].Cell != stagingCell {
			t.Fatalf("replicas = %v, expected %s first", replicas, stagingCell)
		}
	}
}

func TestUploadLeavesAStagingCellWhoseCrosslinkIsDown(t *testing.T) {
	d := newDataPlane(t, 4, 2)
	object := d.createArtifactOn("")
	stagingCell := object.Replicas[0].Cell
	isIsolated := func(replica *pb.Replica) bool { return strings.HasPrefix(replica.Cell, stagingCell[:2]) }

	for attempt := 0; slices.ContainsFunc(d.state.Object(object.Id).Replicas, isIsolated); attempt++ {
		if attempt == 2 {
			t.Fatalf("replicas = %v after two attempts, expected none beside %s", d.state.Object(object.Id).Replicas, stagingCell)
		}
		for _, replica := range d.state.Object(object.Id).Replicas {
			if !isIsolated(replica) {
				d.planner.Execute(d.now, &pb.Command{Kind: &pb.Command_Report{Report: newReplicaFailureReport(stagingCell, object.Id, replica.Cell)}})
			}
		}
	}
	d.uploadArtifact()
}

func TestIngestGetsAndKeepsHoldersOnPlatformsThatAreOutOfContact(t *testing.T) {
	d := newDataPlane(t, 3, 1)
	for _, platform := range []string{"p1", "p2"} {
		d.replaceLinkPlan(&pb.LinkPlan{Platform: platform, GroundLink: d.listAlternatingSteps(0, 10*minute)})
		d.silencePlatform(platform)
	}
	d.advance(4 * second)
	object := d.createArtifactOn("p0-c0")

	// Until their contacts, the holders refuse the copy.
	d.report(newReplicaFailureReport("p0-c0", object.Id, "p1-c0"), pb.Refusal_REFUSAL_NONE)
	commit := &pb.CommitArtifact{
		Content: &pb.Content{Sequence: 1, ResultTree: []byte("tree"), ResultBytes: 5}, Receipts: []*pb.Receipt{{Cell: "p0-c0", Grant: object.Replicas[0].Grant}},
	}
	d.changeArtifact(&pb.ArtifactCommand{Kind: &pb.ArtifactCommand_Commit{Commit: commit}}, pb.Refusal_REFUSAL_INSUFFICIENT_COPIES)

	for _, replica := range object.Replicas[1:] {
		commit.Receipts = append(commit.Receipts, &pb.Receipt{Cell: replica.Cell, Grant: replica.Grant})
	}
	d.changeArtifact(&pb.ArtifactCommand{Kind: &pb.ArtifactCommand_Commit{Commit: commit}}, pb.Refusal_REFUSAL_NONE)
}
