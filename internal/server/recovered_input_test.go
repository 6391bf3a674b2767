package server

import (
	"errors"
	"testing"

	"google.golang.org/grpc/codes"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory/directorypb"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
)

func TestInputIsNotLocatedInAnotherArtifactOfItsName(t *testing.T) {
	artifact := newObjectDuringUpgrade()
	artifact.Digest, artifact.ReservedBytes = "present", 1
	service := &inputService{dataRelay: &dataRelay{directoryCache: &directoryCache{shards: shardclient.Client{Transport: objectTransport{object: artifact}}}}}
	service.currentView.Store(&directory.View{Directory: directory.Directory{Directory: &directorypb.Directory{ArtifactShards: []uint32{0}}}, PopulatedShards: []uint32{0}})
	locateDigest := func(digest string) error {
		return getError(service.locateInput(t.Context(), &agentpb.LocateInputsRequest{Task: &ledgerpb.TaskKey{}}, 0, &ledgerpb.Input{Artifact: "scene", SizeBytes: 1, Digest: digest}, 0))
	}

	requireCode(t, codes.OK, locateDigest("present"))
	requireCode(t, codes.DataLoss, locateDigest("lost"))

	var violation error
	artifact.Digest, artifact.CreatedAt = "replaced", testDeadline.AsTime().UnixMilli()
	if locateDigest("") == nil {
		violation = errors.New("an input without a digest was located in a later artifact")
	}
	require.ExpectedFailure(t, "recovery-replaces-legacy-input", violation)
}
