package planner_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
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

func (d *dataPlane) listReplicaCells(id uint64) (cells []string) {
	for _, replica := range d.state.Object(id).Replicas {
		cells = append(cells, replica.Cell)
	}
	return cells
}

func TestUploadKeepsAHolderOutOfContactUntilItsCopyFails(t *testing.T) {
	d := newDataPlane(t, 4, 1)
	id := d.createArtifactOn("").Id
	cells := d.listReplicaCells(id)
	d.replaceLinkPlan(&pb.LinkPlan{Platform: cells[2][:2], GroundLink: d.listAlternatingSteps(0, 10*minute)})
	d.silencePlatform(cells[2][:2])
	d.advance(4 * second)

	d.report(newReplicaFailureReport(cells[0], id, ""), pb.Refusal_REFUSAL_NONE)
	if actual := d.listReplicaCells(id); !slices.Equal(actual, cells) {
		t.Fatalf("replicas = %v during the copy, expected %v", actual, cells)
	}

	d.report(newReplicaFailureReport(cells[0], id, cells[2]), pb.Refusal_REFUSAL_NONE)
	if actual := d.listReplicaCells(id); len(actual) != 3 || slices.Contains(actual, cells[2]) {
		t.Errorf("replicas = %v after the failure, expected three without %s", actual, cells[2])
	}
}

func TestUploadKeepsItsStagingCellInACrosslinkGapUnlessAnotherIsFaster(t *testing.T) {
	for name, test := range map[string]struct {
		platformCount          int
		sizeBytes, gapDuration int64
		isKept                 bool
	}{
		"short gap":              {4, 5, 15 * second, true},
		"long gap":               {4, 5, 5 * minute, false},
		"longer upload":          {4, 10_000_000, 5 * minute, true},
		"no other pair of links": {2, 5, 5 * minute, true},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDataPlane(t, test.platformCount, 2)
			id := d.changeArtifact(&pb.ArtifactCommand{Kind: &pb.ArtifactCommand_Create{Create: &pb.CreateArtifact{SizeBytes: test.sizeBytes}}}, pb.Refusal_REFUSAL_NONE).Id
			cells := d.listReplicaCells(id)
			groundLink := []*pb.LinkStep{{Start: d.now, BitsPerSecond: 100_000}}
			d.replaceLinkPlan(&pb.LinkPlan{Platform: cells[0][:2], GroundLink: groundLink, Crosslink: d.listAlternatingSteps(0, test.gapDuration)})

			d.report(newReplicaFailureReport(cells[0], id, cells[2]), pb.Refusal_REFUSAL_NONE)

			if actual := d.listReplicaCells(id); test.isKept && !slices.Equal(actual, cells) || !test.isKept && slices.Contains(actual, cells[0]) {
				t.Errorf("replicas = %v, initially %v, expected isKept=%t", actual, cells, test.isKept)
			}
		})
	}
}

func TestIngestBehindAFailedCrosslinkBecomesAnUpload(t *testing.T) {
	d := newDataPlane(t, 4, 2)
	id := d.createArtifactOn("p0-c0").Id
	isOnOrigin := func(replica *pb.Replica) bool { return strings.HasPrefix(replica.Cell, "p0") && !replica.Retiring }

	for attempt := 0; slices.ContainsFunc(d.createArtifactOn("p0-c0").Replicas, isOnOrigin); attempt++ {
		if attempt == 3 {
			t.Fatalf("replicas = %v after three attempts, expected none on p0", d.state.Object(id).Replicas)
		}
		for _, replica := range d.state.Object(id).Replicas {
			if !isOnOrigin(replica) {
				d.planner.Execute(d.now, &pb.Command{Kind: &pb.Command_Report{Report: newReplicaFailureReport("p0-c0", id, replica.Cell)}})
			}
		}
	}
}

func TestIngestWaitsForThePlannedEndOfACrosslinkGap(t *testing.T) {
	d := newDataPlane(t, 4, 2)
	d.replaceLinkPlan(&pb.LinkPlan{Platform: "p0", Crosslink: d.listAlternatingSteps(0, 10*minute)})

	if object := d.createArtifactOn("p0-c0"); ledger.GetActiveOrigin(object) != "p0-c0" {
		t.Errorf("object = %v, expected a replica on its origin", object)
	}
}

func TestOriginThatIsDesignatedAgainComesFirst(t *testing.T) {
	d := newDataPlane(t, 1, 4)
	d.silent["p0-c1"] = true
	d.advance(5 * second)
	d.createArtifactOn("p0-c1")
	clear(d.silent)
	d.advance(second)

	object := d.createArtifactOn("p0-c1")

	if ledger.GetActiveOrigin(object) != "p0-c1" || object.Replicas[0].Cell != "p0-c1" {
		t.Errorf("replicas = %v, expected the origin first, since a server reads the upload from the first", object.Replicas)
	}
}
