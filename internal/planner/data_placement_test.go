package planner

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// listHolders returns the replicas of the task's object besides its own cell.
func (s *testShard) listHolders(requestID string) (cells []string) {
	task := s.tasks[requestID]
	for _, replica := range s.state.Object(task.Id).Replicas {
		if replica.Cell != task.Cell {
			cells = append(cells, replica.Cell)
		}
	}
	return cells
}

func TestResultCopiesGoToThePlatformOfAPinnedConsumer(t *testing.T) {
	s := newTestShard(t, 8, 4)
	producers := listRequestIDs("producer", 6)
	s.submit("first", 100, second, hour, dependingOn())
	for _, requestID := range producers {
		s.submit(requestID, 100, 10*second, hour, dependingOn("first"), asProgramWithState(1<<20), onCell("p0-c0"))
	}
	s.submit("consumer", 100, 10*second, hour, dependingOn(producers...), onPlatform("p5"))
	s.advance(2 * second)
	for _, requestID := range producers {
		s.expectStatus(requestID, pb.Status_STATUS_STARTED)
		if holders := s.listHolders(requestID); !slices.Equal(holders, s.listHolders(producers[0])) || s.state.Cell(holders[0]).Record.Platform != "p5" {
			t.Errorf("holders of %s = %v, expected those of %s, on p5", requestID, holders, producers[0])
		}
	}
}

func TestPlatformOnlyArtifactIsRepairedOnItsPlatform(t *testing.T) {
	s := newTestShard(t, 3, 4)
	changeArtifact := func(command *pb.ArtifactCommand) *pb.Result {
		command.Tenant, command.Name = "default", "raw"
		return s.tryCommand(&pb.Command{Kind: &pb.Command_Artifact{Artifact: command}})
	}
	create := &pb.CreateArtifact{SizeBytes: 1000, Digest: "digest", OriginCell: "p1-c2", PlatformOnly: true}
	artifact := changeArtifact(&pb.ArtifactCommand{Kind: &pb.ArtifactCommand_Create{Create: create}}).Object
	expectEqual(t, "first replica", artifact.Replicas[0].Cell, "p1-c2")
	commit := &pb.CommitArtifact{Content: &pb.Content{Sequence: 1, ResultTree: []byte("tree"), ResultBytes: 1000}}
	for index, replica := range artifact.Replicas {
		commit.Receipts = append(commit.Receipts, &pb.Receipt{Cell: replica.Cell, Grant: replica.Grant})
		isAccepted := changeArtifact(&pb.ArtifactCommand{Kind: &pb.ArtifactCommand_Commit{Commit: commit}}).Refusal == pb.Refusal_REFUSAL_NONE
		expectEqual(t, fmt.Sprint("acceptance of receipts: ", index+1), isAccepted, index == 2)
	}

	s.execute(&pb.Command{Kind: &pb.Command_Drain{Drain: &pb.DrainCommand{Cell: "p1-c2", Draining: true}}})
	s.advance(5 * second)
	replicas := s.state.Object(artifact.Id).Replicas
	if len(replicas) != 4 || slices.ContainsFunc(replicas, func(replica *pb.Replica) bool { return !strings.HasPrefix(replica.Cell, "p1-") }) {
		t.Errorf("replicas = %v, expected the four cells of p1", replicas)
	}
}

func TestPlatformOnlyIngestIsRefusedIfItsNameHasHoldersElsewhere(t *testing.T) {
	for _, first := range []*pb.CreateArtifact{{}, {OriginCell: "p0-c0", PlatformOnly: true}} {
		s := newTestShard(t, 3, 4)
		s.execute(newRawCreation(first))

		s.expectRefusal(newRawCreation(&pb.CreateArtifact{OriginCell: "p1-c2", PlatformOnly: true}), pb.Refusal_REFUSAL_ALREADY_EXISTS, "other platforms")
	}
}

func TestPlainUploadReplacesAPlatformOnlyArtifactWithoutCopies(t *testing.T) {
	s := newTestShard(t, 3, 4)
	old := s.execute(newRawCreation(&pb.CreateArtifact{OriginCell: "p1-c2", PlatformOnly: true})).Object
	s.execute(newRawCommit(old.Replicas, 0))
	s.expectRefusal(newRawCreation(&pb.CreateArtifact{}), pb.Refusal_REFUSAL_ALREADY_EXISTS, "only")
	for _, replica := range old.Replicas {
		loss := &pb.CopyReport{ObjectId: old.Id, Grant: replica.Grant, Sequence: 1}
		s.execute(&pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: replica.Cell, Kind: &pb.Report_Copy{Copy: loss}}}})
	}

	if object := s.execute(newRawCreation(&pb.CreateArtifact{})).Object; object.Content != nil || object.HomePlatform != "" {
		t.Errorf("artifact = %v, expected an incomplete one for the whole fleet", object)
	}
}

func TestRefusedCommitOfAnIngestIsNotRecordedAsItsOutcome(t *testing.T) {
	const callID = 7
	s := newTestShard(t, 3, 4)
	s.expectRefusal(newRawCommit(nil, callID), pb.Refusal_REFUSAL_NOT_FOUND, "does not exist")
	old := s.execute(newRawCreation(&pb.CreateArtifact{})).Object
	s.execute(&pb.Command{Kind: &pb.Command_FenceCell{FenceCell: old.Replicas[2].Cell}})
	s.expectRefusal(newRawCommit(nil, callID), pb.Refusal_REFUSAL_INSUFFICIENT_COPIES, "copies")

	result := s.execute(newRawCommit(s.state.Object(old.Id).Replicas, callID))

	if result.Object.GetContent() == nil || !s.execute(newRawCommit(nil, callID)).Repeated {
		t.Errorf("result = %v, expected a complete artifact, and a record of the call", result)
	}
}

func newRawCreation(create *pb.CreateArtifact) *pb.Command {
	create.SizeBytes, create.Digest = 1000, "digest"
	return &pb.Command{Kind: &pb.Command_Artifact{Artifact: &pb.ArtifactCommand{Tenant: "default", Name: "raw", Kind: &pb.ArtifactCommand_Create{Create: create}}}}
}

func newRawCommit(holders []*pb.Replica, callID uint64) *pb.Command {
	commit := &pb.CommitArtifact{Content: &pb.Content{Sequence: 1, ResultTree: []byte("tree"), ResultBytes: 1000}}
	for _, replica := range holders {
		commit.Receipts = append(commit.Receipts, &pb.Receipt{Cell: replica.Cell, Grant: replica.Grant})
	}
	return &pb.Command{Kind: &pb.Command_Artifact{Artifact: &pb.ArtifactCommand{Tenant: "default", Name: "raw", CallId: callID, Kind: &pb.ArtifactCommand_Commit{Commit: commit}}}}
}

func TestRefusedUploadNamesContactOrStorage(t *testing.T) {
	s := newTestShard(t, 2, 2)
	for cell := range s.state.Cells("") {
		s.register(cell.Name, &pb.Agent{DiskId: 1, BootId: 2, StorageBytes: 10})
	}
	s.expectRefusal(newRawCreation(&pb.CreateArtifact{}), pb.Refusal_REFUSAL_EXHAUSTED, "free storage")

	s.silentCells = map[string]bool{"p0-c0": true, "p0-c1": true, "p1-c0": true, "p1-c1": true}
	s.advance(10 * second)

	s.expectRefusal(newRawCreation(&pb.CreateArtifact{}), pb.Refusal_REFUSAL_EXHAUSTED, "in contact")
}
