package server

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/fault"
	"github.com/kobalt-orbital/umbra/internal/ledger"
)

// startTwoShards starts shard 0 with p0 and p2 on s0 alone, and shard 1 with p1 and p3 on s1 alone.
func startTwoShards(t *testing.T) *testCluster {
	c := startTestCluster(t, 2, provision.Options{ShardCount: 2, ReplicaCount: 1, Platforms: []string{"p0", "p1", "p2", "p3"}})
	c.publishCells("p0", "p1")
	return c
}

// listRequestIDs returns request IDs of testTenant whose home is shard.
func (c *testCluster) listRequestIDs(shard uint32, count int) (requestIDs []string) {
	current := c.nodes["s0"].server.loadView()
	for index := 0; len(requestIDs) < count; index++ {
		if requestID := fmt.Sprintf("task-%d", index); current.FindHomes(testTenant, requestID).Current == shard {
			requestIDs = append(requestIDs, requestID)
		}
	}
	return requestIDs
}

func TestClientLearnsToCallEachHomesLeader(t *testing.T) {
	t.Parallel()
	c := startTwoShards(t)
	var lastTarget atomic.Value
	tenant := c.newObservedTenant(func(target string) { lastTarget.Store(target) })
	require.WaitUntil(t, "every submission goes to its home's leader", func() bool {
		isDirect := true
		for shard, name := range []string{"s0", "s1"} {
			for _, requestID := range c.listRequestIDs(uint32(shard), 10) {
				require.Value(tenant.Submit(t.Context(), requestID, newTestSpec(10)))
				isDirect = isDirect && strings.HasSuffix(lastTarget.Load().(string), c.nodes[name].address)
			}
		}
		return isDirect
	})
}

func TestUnorderedResultDoesNotWaitForAnUnavailableShard(t *testing.T) {
	t.Parallel()
	c := startTwoShards(t)
	local, remote := c.listRequestIDs(0, 3), c.listRequestIDs(1, 1)
	stream := require.Value(umbrav1.NewTaskServiceClient(c.operator.Connection(0)).SubmitTasks(t.Context(), client.NewTokenOption(c.config.OperatorToken)))
	send := func(requestID, platform string) *umbrav1.SubmitTaskRequest {
		return &umbrav1.SubmitTaskRequest{Tenant: testTenant, RequestId: requestID, Spec: newTestSpec(10, platform)}
	}
	c.killServer("s1")
	// Request 0 has its home on the missing shard, and request 1 is pinned there.
	requireCode(t, codes.OK, stream.Send(&umbrav1.SubmitTasksRequest{
		Unordered: true, Requests: []*umbrav1.SubmitTaskRequest{send(remote[0], "p0"), send(local[0], "p1"), send(local[1], "p0")},
	}))
	requireCode(t, codes.OK, stream.Send(&umbrav1.SubmitTasksRequest{Unordered: true, Requests: []*umbrav1.SubmitTaskRequest{send(local[2], "p0")}}))
	for seen := map[uint64]bool{}; len(seen) < 4; {
		results := require.Value(stream.Recv()).Results
		for _, result := range results {
			needsMissingShard := result.RequestIndex < 2
			if isNamed := strings.Contains(result.ErrorMessage, "shard 1"); seen[result.RequestIndex] || isNamed != needsMissingShard || needsMissingShard != (results[0].RequestIndex < 2) {
				t.Fatalf("results = %v, expected each once: 2 and 3 decided, and apart from them 0 and 1 with an error that names shard 1", results)
			}
			seen[result.RequestIndex] = true
		}
	}
}

func TestSubmitStreamServesOneShardWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	c := startTwoShards(t)
	results := make(chan *client.Submission, 100)
	stream := c.tenant.OpenSubmitStream(t.Context(), client.StreamOptions{OnResults: func(submissions []*client.Submission) {
		for _, submission := range submissions {
			results <- submission
		}
	}})
	local, remote := c.listRequestIDs(0, 20), c.listRequestIDs(1, 10)
	submit := func(requestID, platform string) {
		stream.Submit(&client.Submission{Request: &umbrav1.SubmitTaskRequest{RequestId: requestID, Spec: newTestSpec(10, platform)}})
	}
	requireResult := func() string {
		result := <-results
		if result.Err != nil || result.Task.RequestId != result.Request.RequestId {
			t.Fatalf("request %s got the task %v and the error %v", result.Request.RequestId, result.Task, result.Err)
		}
		return result.Task.RequestId
	}
	c.killServer("s1")
	for index := range 10 {
		submit(remote[index], "p1")
		submit(local[10+index], "p1")
		submit(local[index], "p0")
		if answered := requireResult(); answered != local[index] {
			t.Fatalf("the result is for %s, expected %s, which alone does not need shard 1", answered, local[index])
		}
	}
	c.startServer("s1")
	for range 20 {
		requireResult()
	}
	c.requireEachTaskOnce(30)
}

func TestListAndWatchNameTheMissingShard(t *testing.T) {
	t.Parallel()
	c, ctx := startTwoShards(t), t.Context()
	direct, token := umbrav1.NewTaskServiceClient(c.operator.Connection(0)), client.NewTokenOption(c.config.OperatorToken)
	watch := require.Value(direct.WatchTasks(ctx, &umbrav1.WatchTasksRequest{}, token))
	require.Value(watch.Recv())
	c.killServer("s1")
	_, listErr := direct.ListTasks(ctx, &umbrav1.ListTasksRequest{}, token)
	_, cellsErr := umbrav1.NewFleetServiceClient(c.operator.Connection(0)).ListCells(ctx, &umbrav1.ListCellsRequest{}, token)
	_, watchErr := require.Value(direct.WatchTasks(ctx, &umbrav1.WatchTasksRequest{}, token)).Recv()
	for _, err := range []error{listErr, cellsErr, watchErr} {
		if status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "shard 1") {
			t.Errorf("error = %v, expected codes.Unavailable with the name of shard 1", err)
		}
	}
	require.WaitUntil(t, "the open watch names shard 1", func() bool { return slices.Equal(require.Value(watch.Recv()).UnavailableShards, []uint32{1}) })
}

func TestDefaultLimitOfLiveTasksHoldsAcrossShardsAndIsSpreadAgainWhenIdle(t *testing.T) {
	t.Parallel()
	c, ctx := startTwoShards(t), t.Context()
	require.Value(c.operator.Policy.UpdatePolicy(ctx, &umbrav1.UpdatePolicyRequest{Policy: &umbrav1.Policy{DefaultQuota: &umbrav1.Quota{LiveTasks: 10}}}))
	// The client retries until shard 0, whose even share is 5, has got more.
	requestIDs := c.listRequestIDs(0, 8)
	for _, requestID := range requestIDs {
		require.Value(c.tenant.Submit(ctx, requestID, newTestSpec(10, "p0")))
	}
	direct, token := umbrav1.NewTaskServiceClient(c.operator.Connection(1)), client.NewTokenOption(c.config.OperatorToken)
	for _, requestID := range c.listRequestIDs(1, 5) {
		if _, err := direct.SubmitTask(ctx, &umbrav1.SubmitTaskRequest{Tenant: testTenant, RequestId: requestID, Spec: newTestSpec(10, "p1")}, token); err == nil {
			requestIDs = append(requestIDs, requestID)
		}
	}
	if len(requestIDs) > 10 {
		t.Errorf("the tenant has %d live tasks, expected at most 10", len(requestIDs))
	}
	for _, requestID := range requestIDs {
		require.Value(c.tenant.Tasks.CancelTask(ctx, &umbrav1.CancelTaskRequest{RequestId: requestID}))
	}
	require.WaitUntil(t, "shard 1 has at least half of its even share", func() bool {
		report := require.Value(c.nodes["s0"].server.escrow.ReadAccounts(ctx, testTenant, 2))[1].QuotaReport
		return ledger.ComputeQuotaShare(report.Record, report)[ledger.QuotaTasks] >= 2
	})
}

func TestLimitOfOneLiveTaskHoldsAcrossShardsAndMovesBetweenThem(t *testing.T) {
	t.Parallel()
	c, ctx := startTwoShards(t), t.Context()
	require.Value(c.operator.Policy.UpdatePolicy(ctx, &umbrav1.UpdatePolicyRequest{Policy: &umbrav1.Policy{DefaultQuota: &umbrav1.Quota{LiveTasks: 1}}}))
	firstID, secondID := c.listRequestIDs(0, 1)[0], c.listRequestIDs(1, 1)[0]
	require.Value(c.tenant.Submit(ctx, firstID, newTestSpec(10, "p0")))

	direct, token := umbrav1.NewTaskServiceClient(c.operator.Connection(1)), client.NewTokenOption(c.config.OperatorToken)
	_, err := direct.SubmitTask(ctx, &umbrav1.SubmitTaskRequest{Tenant: testTenant, RequestId: secondID, Spec: newTestSpec(10, "p1")}, token)
	requireCode(t, codes.ResourceExhausted, err)

	require.Value(c.tenant.Tasks.CancelTask(ctx, &umbrav1.CancelTaskRequest{RequestId: firstID}))
	require.Value(c.tenant.Submit(ctx, secondID, newTestSpec(10, "p1")))
}

func TestSubmitStreamLeavesAnIsolatedLeader(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, provision.Options{})
	c.publishCells("p0")
	results := make(chan *client.Submission, 1)
	stream := c.tenant.OpenSubmitStream(t.Context(), client.StreamOptions{OnResults: func(submissions []*client.Submission) { results <- submissions[0] }})
	for index := range 2 {
		stream.Submit(&client.Submission{Request: newNumberedRequest(index)})
		requireCode(t, codes.OK, (<-results).Err)
		if index == 0 {
			c.nodes[c.waitForLeader(0)].injector.SetState(fault.State{BlockInbound: true, BlockOutbound: true})
		}
	}
}

func TestRetriesForAMissingShardWaitInTheClient(t *testing.T) {
	t.Parallel()
	c := startTwoShards(t)
	var attemptCount atomic.Int64
	tenant := c.newObservedTenant(func(string) { attemptCount.Add(1) })
	// A stream fetches the routes at once.
	tenant.OpenSubmitStream(t.Context(), client.StreamOptions{})
	c.killServer("s1")
	const callCount, duration = 200, 5 * time.Second
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	var calls sync.WaitGroup
	for _, requestID := range c.listRequestIDs(1, callCount) {
		calls.Go(func() { _, _ = tenant.Submit(ctx, requestID, newTestSpec(10)) })
	}
	calls.Wait()
	// Backoff alone would allow each call more than 20 attempts.
	if limit := int64(8 * callCount); attemptCount.Load() > limit {
		t.Errorf("%d calls made %d attempts, expected at most %d", callCount, attemptCount.Load(), limit)
	}
}

// newObservedTenant returns a client that passes the server of each attempt of SubmitTask to observe.
func (c *testCluster) newObservedTenant(observe func(target string)) *client.Client {
	intercept := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if method == umbrav1.TaskService_SubmitTask_FullMethodName {
			observe(connection.Target())
		}
		return invoke(ctx, method, request, response, connection, options...)
	}
	tenant := require.Value(client.New(c.config, client.Options{
		Token: require.Value(c.secrets.IssueToken(auth.RoleTenant, testTenant)), DialOptions: []grpc.DialOption{grpc.WithUnaryInterceptor(intercept)},
	}))
	c.t.Cleanup(func() { tenant.Close() })
	return tenant
}
