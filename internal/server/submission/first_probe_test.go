package submission

import (
	"context"
	"fmt"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// probeTransport answers every query of a shard with its result, or fails if that is nil.
type probeTransport struct {
	shardclient.Transport
	results []*shardpb.QueryResult
}

func (t probeTransport) Query(_ context.Context, shard uint32, _ *shardpb.Query) (*shardpb.QueryResult, error) {
	if t.results[shard] == nil {
		return nil, status.Error(codes.Unavailable, "the shard has no leader")
	}
	return t.results[shard], nil
}

func TestNewGroupAvoidsAShardWithoutCellsBeforeTheFirstProbe(t *testing.T) {
	members := []*Entry{{Command: &ledgerpb.SubmitCommand{Spec: &ledgerpb.Spec{}}}}
	for _, firstResult := range []*shardpb.QueryResult{{MaxCellPower: 1}, nil} {
		for index := range 20 {
			router := &Router{
				Shards:   shardclient.Client{Transport: probeTransport{results: []*shardpb.QueryResult{firstResult, {}}}},
				LoadView: func() *directory.View { return &directory.View{PopulatedShards: []uint32{0, 1}} },
				ForEach:  shardclient.ForEachShard,
			}
			owner, err := router.chooseGroupOwner(t.Context(), groupName{"tenant", fmt.Sprint(index)}, members)
			if (err != nil) != (firstResult == nil) || err == nil && owner != 0 {
				t.Fatalf("owner = %d and error = %v if shard 0 answers %v", owner, err, firstResult)
			}
		}
	}
}
