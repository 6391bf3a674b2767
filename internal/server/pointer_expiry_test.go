package server

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"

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
	rejectedID := c.listRequestIDs(0, 2)[1]
	require.Value(c.tenant.Submit(ctx, rejectedID, newTestSpec(1e6, "p0")))
	startLater := func(name string, offset time.Duration) {
		c.nodes[name].config.Now = func() time.Time { return time.Now().Add(offset) }
		c.startServer(name)
	}
	// Had the shard been running, it would have committed transactions, and its expiry would not pause.
	resumeExpiry := func(shard uint32) {
		for _, setting := range []*ledgerpb.Setting{{Key: "activity", Value: []byte(time.Now().String())}, {Key: ledger.ExpiryKey}, {Key: ledger.PointerCutoffKey}} {
			_ = c.nodes["s0"].server.shards.UpdateSetting(ctx, shard, nil, setting.Key, func([]byte) ([]byte, error) { return setting.Value, nil })
		}
	}
	isDeleted := func(requestID string) bool {
		server := c.nodes["s0"].server
		resumeExpiry(0)
		_ = server.submissions.UpdatePointerCutoff(ctx, 0)
		result, err := server.shards.Query(ctx, 0, &shardpb.Query{Kind: &shardpb.Query_Task{Task: &ledgerpb.TaskKey{Tenant: testTenant, RequestId: requestID}}})
		return err == nil && len(result.Tasks) == 0
	}
	c.killServer("s1")
	c.killServer("s0")
	startLater("s0", outage)
	require.WaitUntil(t, "the rejected task has expired", func() bool { return isDeleted(rejectedID) })

	operator := c.newCaller("operator")
	request := &umbrav1.SubmitTaskRequest{Tenant: testTenant, RequestId: requestID, Spec: newTestSpec(10, "p0")}
	requireCode(t, codes.Unavailable, getError(umbrav1.NewTaskServiceClient(operator.connection).SubmitTask(ctx, request, client.NewTokenOption(operator.token))))

	startLater("s1", outage)
	require.WaitUntil(t, "the task has finished, and has a later pointer", func() bool {
		hasFinished := c.getTask(requestID).FinishedAt != nil
		marker, err := c.nodes["s0"].server.shards.ReadSetting(ctx, 1, ledger.LateTasksKey)
		return hasFinished && err == nil && len(marker.Value) == 0
	})
	c.killServer("s1")
	c.killServer("s0")
	startLater("s0", 2*outage)
	startLater("s1", 2*outage)
	require.WaitUntil(t, "the pointer is deleted after its task", func() bool {
		resumeExpiry(1)
		return isDeleted(requestID)
	})
}
