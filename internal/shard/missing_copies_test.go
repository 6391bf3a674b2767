package shard

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
	"github.com/kobalt-orbital/umbra/internal/store"
)

func TestCopiesCountAsMissingOnceTheirAgentDisconnects(t *testing.T) {
	f, agent := newLeader(t, 1)
	changeArtifact := func(command *ledgerpb.ArtifactCommand) {
		command.Tenant, command.Name = "tenant", "scene"
		f.submit(&ledgerpb.Command{Kind: &ledgerpb.Command_Artifact{Artifact: command}})
		f.settle()
	}
	expectMissingCopyCount := func(expected uint32) {
		t.Helper()
		for _, query := range []*shardpb.Query{{Kind: &shardpb.Query_Cells{}}, {Kind: &shardpb.Query_Cell{Cell: "p0-c0"}}} {
			result := &shardpb.QueryResult{Time: f.getTime()}
			f.queryState(query, store.Page{Size: 1}, result)
			if actual := result.Cells[0].MissingCopyCount; actual != expected {
				t.Errorf("missing_copy_count = %d for query=%v, expected %d", actual, query, expected)
			}
		}
	}
	changeArtifact(&ledgerpb.ArtifactCommand{Kind: &ledgerpb.ArtifactCommand_Create{Create: &ledgerpb.CreateArtifact{}}})
	changeArtifact(&ledgerpb.ArtifactCommand{Kind: &ledgerpb.ArtifactCommand_Commit{Commit: &ledgerpb.CommitArtifact{
		Content:  &ledgerpb.Content{Sequence: 1, ResultTree: []byte("tree")},
		Receipts: []*ledgerpb.Receipt{{Cell: "p0-c0", Grant: f.state.FindArtifact("tenant", "scene").Replicas[0].Grant}},
	}}})
	expectMissingCopyCount(0)

	f.CloseSession(agent.session)

	expectMissingCopyCount(1)
}
