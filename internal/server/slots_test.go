package server

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// addShard adds the next shard, with new platforms that have cells.
func (c *testCluster) addShard(shard uint32, servers []string, platforms ...string) {
	require.Value(c.operator.Cluster.AddShard(c.t.Context(), &umbrav1.AddShardRequest{Shard: shard, Servers: servers}))
	for _, platform := range platforms {
		require.Value(c.operator.Cluster.AddPlatform(c.t.Context(), &umbrav1.AddPlatformRequest{Platform: platform, Shard: &shard}))
	}
	c.publishCells(platforms...)
}

// newNumberedRequest returns the same request for the same index: by turns
// one that waits, one that is rejected at once, and two that are pinned.
func newNumberedRequest(index int) *umbrav1.SubmitTaskRequest {
	specs := []*umbrav1.TaskSpec{newTestSpec(10), newTestSpec(1e6), newTestSpec(10, "p0"), newTestSpec(10, "p2")}
	return &umbrav1.SubmitTaskRequest{RequestId: fmt.Sprintf("numbered-%d", index), Spec: specs[index%len(specs)]}
}

func listNumberedRequests(count int) (requests []*umbrav1.SubmitTaskRequest) {
	for index := range count {
		requests = append(requests, newNumberedRequest(index))
	}
	return requests
}

func (c *testCluster) submitAll(requests []*umbrav1.SubmitTaskRequest) {
	for _, result := range require.Value(c.tenant.SubmitMany(c.t.Context(), requests)) {
		requireCode(c.t, codes.OK, result.Err)
	}
}

// requireEachTaskOnce lists every shard's tasks, whether or not a home points to them.
func (c *testCluster) requireEachTaskOnce(expectedCount int) {
	c.t.Helper()
	var requestIDs []string
	for _, task := range collectAll(c.tenant.ListTasks(c.t.Context(), nil)) {
		requestIDs = append(requestIDs, task.RequestId)
	}
	slices.Sort(requestIDs)
	if taskCount, distinctCount := len(requestIDs), len(slices.Compact(requestIDs)); taskCount != expectedCount || distinctCount != expectedCount {
		c.t.Fatalf("%d tasks have %d request IDs, expected %d of each", taskCount, distinctCount, expectedCount)
	}
}

// startRetryingLoad submits new requests from firstIndex on, and repeats and reads
// acknowledged ones, through each server. The result stops it and returns the number of requests.
func (c *testCluster) startRetryingLoad(firstIndex int) (stop func() int) {
	t, tenant := c.t, c.tenant
	stopCtx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	requestCount := firstIndex
	for server := range c.config.Endpoints {
		direct, token := umbrav1.NewTaskServiceClient(tenant.Connection(server)), client.NewTokenOption(c.config.OperatorToken)
		workers.Go(func() {
			for wait.Sleep(stopCtx, time.Millisecond) {
				request := newNumberedRequest(rand.IntN(firstIndex + 500))
				request.Tenant = testTenant
				if _, err := direct.SubmitTask(t.Context(), request, token); err != nil && !client.IsRetryable(err) {
					t.Errorf("repeat %s: %v", request.RequestId, err)
				} else if _, readErr := tenant.Tasks.GetTask(t.Context(), &umbrav1.GetTaskRequest{RequestId: request.RequestId}); err == nil && readErr != nil {
					t.Errorf("read %s after its acknowledgement: %v", request.RequestId, readErr)
				}
			}
		})
	}
	workers.Go(func() {
		for ; stopCtx.Err() == nil || requestCount < firstIndex+500; requestCount++ {
			if _, err := tenant.Tasks.SubmitTask(t.Context(), newNumberedRequest(requestCount)); err != nil {
				t.Errorf("submit request %d: %v", requestCount, err)
				return
			}
		}
	})
	return func() int {
		cancel()
		workers.Wait()
		return requestCount
	}
}

func TestRequestIDsSurviveSlotMovesAndLeaderCrashesUnderLoad(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 3, provision.Options{}), t.Context()
	c.publishCells("p0", "p1")
	c.submitAll(listNumberedRequests(3000))
	stopLoad := c.startRetryingLoad(3000)
	for round, platforms := range [][]string{{"p2", "p3"}, {"p4", "p5", "p6", "p7"}} {
		shard := uint32(round + 1)
		c.addShard(shard, nil, platforms...)
		require.Value(c.operator.Cluster.RebalanceSlots(ctx, &umbrav1.RebalanceSlotsRequest{}))
		// The first crash takes the mover and the old home, the second the new home.
		leader := c.waitForLeader(2 * round)
		c.killServer(leader)
		c.startServer(leader)
		require.Value(c.operator.RebalanceSlots(ctx))
	}
	requestCount := stopLoad()
	c.submitAll(listNumberedRequests(requestCount))
	c.requireEachTaskOnce(requestCount)
	for shard, expected := range []uint32{256, 256, 512} {
		if actual := require.Value(c.operator.Cluster.GetCluster(ctx, &umbrav1.GetClusterRequest{})).Shards[shard].SlotCount; actual != expected {
			t.Errorf("shard %d has %d slots, expected %d", shard, actual, expected)
		}
	}
	requireCode(t, codes.AlreadyExists, getError(c.tenant.Submit(ctx, "numbered-0", newTestSpec(11))))
}

// A server's view is replaced by hand, because a real one is stale for only a moment.
func TestStaleServerNeitherDuplicatesNorMissesATask(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	c.publishCells("p0", "p1")
	c.addShard(1, nil, "p2", "p3")
	server := c.nodes["s0"].server
	stale := server.loadView()
	require.Value(c.operator.RebalanceSlots(ctx))
	requests := listNumberedRequests(40)
	c.submitAll(requests)
	for _, request := range requests {
		server.currentView.Store(stale)
		require.Value(c.tenant.Tasks.SubmitTask(ctx, request))
		server.currentView.Store(stale)
		require.Value(c.tenant.Tasks.GetTask(ctx, &umbrav1.GetTaskRequest{RequestId: request.RequestId}))
	}
	require.Value(server.readDirectory(ctx))
	c.requireEachTaskOnce(len(requests))
}

// The move exists only in the server's view, and has no mover, so each call must import its own request ID.
func TestCallsImportTheirRequestIDsDuringAMove(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 2, provision.Options{ReplicaCount: 1}), t.Context()
	c.publishCells("p0", "p1")
	requests := listNumberedRequests(40)
	c.submitAll(requests)
	c.addShard(1, []string{"s1"}, "p2", "p3")
	server := c.nodes["s1"].server
	moving := server.loadView().Edit()
	moving.RebalanceSlots()
	server.currentView.Store(directory.NewView(moving))
	direct, token := umbrav1.NewTaskServiceClient(c.operator.Connection(1)), client.NewTokenOption(c.config.OperatorToken)
	for index, request := range requests {
		if request.Tenant = testTenant; index%3 == 0 {
			require.Value(direct.CancelTask(ctx, &umbrav1.CancelTaskRequest{Tenant: testTenant, RequestId: request.RequestId}, token))
		} else {
			require.Value(direct.SubmitTask(ctx, request, token))
		}
	}
	c.requireEachTaskOnce(len(requests))
}

func TestNewHomeServesWithoutTheOldOne(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 2, provision.Options{ReplicaCount: 1}), t.Context()
	c.publishCells("p0", "p1")
	c.addShard(1, []string{"s1"}, "p2", "p3")
	require.Value(c.operator.RebalanceSlots(ctx))
	require.WaitUntil(t, "s1 knows that the move has ended", func() bool {
		stored := require.Value(directory.Load(c.nodes["s1"].config.CredentialsDirectory))
		return stored.SlotTableVersion == 1 && stored.CountMovingSlots() == 0
	})
	c.killServer("s0")
	require.Value(c.tenant.Submit(ctx, c.findRequestID(1), newTestSpec(10, "p2")))
}

func TestShardWithoutAgentsGetsNoOverflow(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	c.publishCells("p0", "p1")
	c.addShard(1, nil, "p2", "p3")
	server := c.nodes["s0"].server
	require.WaitUntil(t, "shard 1 has been probed", func() bool { return server.submissions.IsAvailable(1) })
	require.Value(c.tenant.Submit(t.Context(), "waiting", newTestSpec(10)))
	key := &ledgerpb.TaskKey{Tenant: testTenant, RequestId: "waiting"}
	if _, owner, err := server.submissions.QueryTask(t.Context(), key, &shardpb.Query{Kind: &shardpb.Query_Task{Task: key}}); err != nil || owner != 0 {
		t.Errorf("owner = shard %d with error %v, expected the home, shard 0", owner, err)
	}
}

// Each round interrupts submissions between the pointer and the task, and then moves slots to a shard, or back from it.
func TestOwnerOfAnInterruptedRequestSurvivesMovesInBothDirections(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	c.publishCells("p0", "p1")
	c.addShard(1, nil, "p2", "p3")
	server := c.nodes["s0"].server
	// Each shard must be offered as an overflow, although neither has agents.
	for shard := range 2 {
		require.WaitUntil(t, "the probes have stopped", func() bool { return server.isProbing[shard].CompareAndSwap(false, true) })
		server.submissions.RecordProbe(uint32(shard), &shardpb.QueryResult{PressurePermille: -1000, MaxCellPower: 1_800_000})
	}
	var requests []*umbrav1.SubmitTaskRequest
	for round, platforms := range [][]string{nil, {"p4", "p5", "p6", "p7", "p8", "p9"}} {
		for index := range 60 {
			request := &umbrav1.SubmitTaskRequest{RequestId: fmt.Sprintf("round-%d-%d", round, index), Spec: newTestSpec(10)}
			current := server.loadView()
			home := current.FindHomes(testTenant, request.RequestId).Current
			require.Value(server.shards.Execute(ctx, home, &ledgerpb.Command{Kind: &ledgerpb.Command_Submit{Submit: &ledgerpb.SubmitCommand{
				Tenant: testTenant, RequestId: request.RequestId, Spec: require.Value(convert.ToLedgerSpec(request.Spec)),
				ForwardTo: new(1 - home), SlotTableVersion: current.SlotTableVersion,
			}}}))
			requests = append(requests, request)
		}
		for _, platform := range platforms {
			require.Value(c.operator.Cluster.AddPlatform(ctx, &umbrav1.AddPlatformRequest{Platform: platform, Shard: new(uint32(0))}))
		}
		if moved := require.Value(c.operator.RebalanceSlots(ctx)); moved.MovingSlotCount == 0 {
			t.Fatalf("round %d moved no slot", round)
		}
		for _, request := range requests[60*round:] {
			requireCode(t, codes.NotFound, getError(c.tenant.Tasks.GetTask(ctx, &umbrav1.GetTaskRequest{RequestId: request.RequestId})))
		}
		// Without agents no task starts, so a home that was free to would overflow each one.
		c.submitAll(requests)
	}
	for _, request := range requests {
		require.Value(c.tenant.Tasks.CancelTask(ctx, &umbrav1.CancelTaskRequest{RequestId: request.RequestId}))
	}
	c.submitAll(requests)
	c.requireEachTaskOnce(len(requests))
}
