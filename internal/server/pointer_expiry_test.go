package server

import (
	"errors"
	"testing"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

func TestRequestIDGetsNoSecondTaskWhileItsShardIsDownForTheRetention(t *testing.T) {
	t.Parallel()
	const outage = 40 * 24 * time.Hour
	c, ctx := startTestCluster(t, 1, provision.Options{Platforms: []string{"p0"}}), t.Context()
	c.joinServer("s1")
	c.addSecondShard("s1")
	requestID := c.findRequestID(0)
	require.Value(c.tenant.Submit(ctx, requestID, newTestSpec(10, "p9")))
	c.killServer("s1")
	c.killServer("s0")
	c.nodes["s0"].config.Now = func() time.Time { return time.Now().Add(outage) }
	c.startServer("s0")

	shards := c.nodes["s0"].server.shards
	query := &shardpb.Query{Kind: &shardpb.Query_Task{Task: &ledgerpb.TaskKey{Tenant: testTenant, RequestId: requestID}}}
	require.WaitUntil(t, "the pointer has expired", func() bool {
		// Had shard 0 run through the outage, it would have committed transactions, and its expiry would not pause.
		for _, setting := range []*ledgerpb.Setting{{Key: "activity", Value: []byte(time.Now().String())}, {Key: ledger.ExpiryKey}} {
			_ = shards.UpdateSetting(ctx, 0, nil, setting.Key, func([]byte) ([]byte, error) { return setting.Value, nil })
		}
		result, err := shards.Query(ctx, 0, query)
		return err == nil && len(result.Tasks) == 0
	})

	operator := c.newCaller("operator")
	request := &umbrav1.SubmitTaskRequest{Tenant: testTenant, RequestId: requestID, Spec: newTestSpec(10, "p0")}
	var duplicateErr error
	if _, err := umbrav1.NewTaskServiceClient(operator.connection).SubmitTask(ctx, request, client.NewTokenOption(operator.token)); err == nil {
		duplicateErr = errors.New("shard 0 decided a request ID whose task is unfinished on shard 1")
	}
	require.ExpectedFailure(t, "pointer-expires-during-outage", duplicateErr)
}
