package server

import (
	"context"
	"testing"

	"google.golang.org/grpc/codes"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory/directorypb"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/replication"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// objectTransport answers every query with one object.
type objectTransport struct {
	shardclient.Transport
	object *ledgerpb.Object
}

func (o objectTransport) Query(context.Context, uint32, *shardpb.Query) (*shardpb.QueryResult, error) {
	return &shardpb.QueryResult{Objects: []*ledgerpb.Object{o.object}}, nil
}

func TestInputIsNotLocatedInAnotherArtifactOfItsName(t *testing.T) {
	artifact := &ledgerpb.Object{Content: &ledgerpb.Content{ResultTree: []byte("result")}, Replicas: []*ledgerpb.Replica{{Cell: "p0-c0", Verified: true}}}
	artifact.Digest, artifact.ReservedBytes = "present", 1
	service := &inputService{dataRelay: &dataRelay{directoryCache: &directoryCache{shards: shardclient.Client{Transport: objectTransport{object: artifact}}}}}
	service.currentView.Store(&directory.View{Directory: directory.Directory{Directory: &directorypb.Directory{ArtifactShards: []uint32{0}}}, PopulatedShards: []uint32{0}})
	task := &ledgerpb.Task{SubmittedAt: testDeadline.AsTime().UnixMilli()}
	locateDigest := func(digest string) error {
		return getError(service.locateInput(t.Context(), &agentpb.LocateInputsRequest{Task: &ledgerpb.TaskKey{}}, task, 0, &ledgerpb.Input{Artifact: "scene", SizeBytes: 1, Digest: digest}))
	}

	requireCode(t, codes.OK, locateDigest("present"))
	requireCode(t, codes.DataLoss, locateDigest("lost"))

	// The clock of the artifact's shard may be ahead, so a later creation counts only after a restore.
	artifact.CreatedAt = task.SubmittedAt + 2000
	requireCode(t, codes.OK, locateDigest(""))
	for restoreTime, expected := range map[int64]codes.Code{task.SubmittedAt - 1000: codes.OK, task.SubmittedAt + 1000: codes.DataLoss} {
		artifact.Id = replication.PlanRestore(ledger.NewState(), restoreTime, nil)[0].Sequence + 10
		requireCode(t, expected, locateDigest(""))
		requireCode(t, codes.OK, locateDigest("present"))
	}
}
