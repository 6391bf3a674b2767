package server

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"google.golang.org/grpc/codes"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/submission"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// findRequestID returns a request ID of testTenant whose home is shard.
func (c *testCluster) findRequestID(shard uint32) string {
	current := require.Value(directory.Load(c.nodes["s0"].config.CredentialsDirectory))
	for index := 0; ; index++ {
		if requestID := fmt.Sprintf("task-%d", index); current.FindHomes(testTenant, requestID).Current == shard {
			return requestID
		}
	}
}

func TestEveryTaskCallFollowsThePointer(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{ShardCount: 2, Platforms: []string{"p0", "p1", "p2", "p3"}}), t.Context()
	c.publishCells("p0", "p1")
	require.Value(c.operator.Policy.UpdatePolicy(ctx, &umbrav1.UpdatePolicyRequest{Policy: &umbrav1.Policy{ApprovalThresholdWatts: new(900.0)}}))
	watch := require.Value(c.tenant.Tasks.WatchTasks(ctx, &umbrav1.WatchTasksRequest{}))
	require.Value(watch.Recv())
	requestID := c.findRequestID(0)
	for range 2 {
		if task := require.Value(c.tenant.Submit(ctx, requestID, newTestSpec(1000, "p1"))); task.Decision.Outcome != umbrav1.Outcome_OUTCOME_NEEDS_APPROVAL || task.Revision != 1 {
			t.Fatalf("task = %v, expected revision 1, waiting for approval under shard 0's policy", task)
		}
	}
	requireCode(t, codes.AlreadyExists, getError(c.tenant.Submit(ctx, requestID, newTestSpec(1000, "p0"))))
	require.Value(c.tenant.Tasks.ExplainTask(ctx, &umbrav1.ExplainTaskRequest{RequestId: requestID}))
	for range 2 {
		require.Value(c.operator.Tasks.ApproveTask(ctx, &umbrav1.ApproveTaskRequest{Tenant: testTenant, RequestId: requestID, Approved: true}))
	}
	require.Value(c.tenant.Tasks.CancelTask(ctx, &umbrav1.CancelTaskRequest{RequestId: requestID}))
	final := require.Value(c.tenant.Wait(ctx, "", requestID, nil))
	decisions := require.Value(c.tenant.Tasks.ListDecisions(ctx, &umbrav1.ListDecisionsRequest{RequestId: requestID})).Decisions
	if listed := collectAll(c.tenant.ListTasks(ctx, nil)); final.State != umbrav1.TaskState_TASK_STATE_CANCELLED || len(decisions) < 2 || len(listed) != 1 {
		t.Errorf("task = %v, with %d decisions and %d listings, expected it cancelled, decided twice and listed once", final, len(decisions), len(listed))
	}
	for revision := uint64(0); revision < final.Revision; {
		for _, commit := range require.Value(watch.Recv()).Commits {
			if revision++; commit.Shard != 1 || commit.Tasks[0].Revision != revision {
				t.Fatalf("commit = %v, expected revision %d on shard 1", commit, revision)
			}
		}
	}
	var actions []string
	for _, entry := range collectAll(c.operator.ListAuditEntries(ctx, nil)) {
		actions = append(actions, entry.Action)
	}
	if expected := []string{"UpdatePolicy", "ApproveTask"}; !slices.Equal(actions, expected) {
		t.Errorf("audited actions = %v, expected %v", actions, expected)
	}
}

func TestListingsAreCompleteAtEveryPageSize(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{ShardCount: 3}), t.Context()
	c.publishCells("p0", "p1", "p2", "p3", "p4", "p5", "p6")
	var requests []*umbrav1.SubmitTaskRequest
	expectedCounts := map[string]int64{}
	for index := range 60 {
		tenant := fmt.Sprintf("tenant-%d", index*index%23)
		requests = append(requests, &umbrav1.SubmitTaskRequest{Tenant: tenant, RequestId: fmt.Sprint(index), Spec: newTestSpec(1e6)})
		expectedCounts[tenant]++
	}
	require.Value(c.operator.SubmitMany(ctx, requests))
	for _, pageSize := range []int32{1, 2, 5, 100} {
		var cells, tenants, tasks []string
		counts := map[string]int64{}
		readEveryPage(func(token string) string {
			page := require.Value(c.operator.Fleet.ListCells(ctx, &umbrav1.ListCellsRequest{PageSize: pageSize, PageToken: token}))
			for _, cell := range page.Cells {
				cells = append(cells, cell.Name)
			}
			return page.NextPageToken
		})
		readEveryPage(func(token string) string {
			page := require.Value(c.operator.Tenants.ListUsage(ctx, &umbrav1.ListUsageRequest{PageSize: pageSize, PageToken: token}))
			for _, usage := range page.Usage {
				tenants, counts[usage.Tenant] = append(tenants, usage.Tenant), usage.RejectedTasks
			}
			return page.NextPageToken
		})
		readEveryPage(func(token string) string {
			page := require.Value(c.operator.Tasks.ListTasks(ctx, &umbrav1.ListTasksRequest{PageSize: pageSize, PageToken: token}))
			for _, task := range page.Tasks {
				tasks = append(tasks, task.RequestId)
			}
			return page.NextPageToken
		})
		if len(cells) != 14 || !slices.IsSorted(cells) || !slices.IsSorted(tenants) || !maps.Equal(counts, expectedCounts) {
			t.Errorf("page size %d: cells = %v, usage = %v, expected 14 sorted cells and %v", pageSize, cells, counts, expectedCounts)
		}
		if slices.Sort(tasks); len(tasks) != 60 || len(slices.Compact(tasks)) != 60 {
			t.Errorf("page size %d: tasks = %v, expected each of 60 once", pageSize, tasks)
		}
	}
	requireCode(t, codes.InvalidArgument, getError(c.operator.Tasks.ListTasks(ctx, &umbrav1.ListTasksRequest{PageToken: "?"})))
}

func readEveryPage(readPage func(token string) (nextToken string)) {
	for token := readPage(""); token != ""; {
		token = readPage(token)
	}
}

func TestShardServesWhileShardZeroIsDown(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 2, provision.Options{ShardCount: 2, ReplicaCount: 1, Platforms: []string{"p0", "p1", "p2", "p3"}}), t.Context()
	c.publishCells("p0", "p1")
	cursor := require.Value(require.Value(c.tenant.Tasks.WatchTasks(ctx, &umbrav1.WatchTasksRequest{})).Recv()).Cursor
	c.killServer("s0")
	c.killServer("s1")
	c.startServer("s1")
	c.waitUntilReady()
	// A raw stream does not resume, so it must not open on a connection from before the restart.
	c.connect()
	watch := require.Value(c.tenant.Tasks.WatchTasks(ctx, &umbrav1.WatchTasksRequest{Cursor: cursor}))
	// Three empty responses take longer than the router waits for a leader.
	for range 3 {
		require.Value(watch.Recv())
	}
	// Only shard 0 could tell whether it has a cell for a task of that size, unless the task names other platforms.
	require.Value(c.tenant.Submit(ctx, c.findRequestID(1), newTestSpec(1e6, "p1")))
	require.Value(c.tenant.Wait(ctx, "", c.findRequestID(1), nil))
	for len(require.Value(watch.Recv()).Commits) == 0 {
	}
	c.publishCells("p1")
	require.Value(c.operator.Fleet.DrainCell(ctx, &umbrav1.DrainCellRequest{Cell: "p1-c0"}))
	_, err := umbrav1.NewTaskServiceClient(c.operator.Connection(1)).SubmitTask(ctx,
		&umbrav1.SubmitTaskRequest{Tenant: testTenant, RequestId: c.findRequestID(0), Spec: newTestSpec(10)}, client.NewTokenOption(c.config.OperatorToken))
	requireCode(t, codes.Unavailable, err)
}

func TestInterruptedForwardLeavesTheRequestIDUsable(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 2, provision.Options{ShardCount: 2, ReplicaCount: 1, Platforms: []string{"p0", "p1", "p2", "p3"}}), t.Context()
	c.publishCells("p0", "p1")
	c.killServer("s1")
	requestID, first, second := c.findRequestID(0), newTestSpec(10, "p1"), newTestSpec(20, "p1")
	_, err := umbrav1.NewTaskServiceClient(c.operator.Connection(0)).SubmitTask(ctx,
		&umbrav1.SubmitTaskRequest{Tenant: testTenant, RequestId: requestID, Spec: first}, client.NewTokenOption(c.config.OperatorToken))
	requireCode(t, codes.Unavailable, err)
	c.startServer("s1")

	requireCode(t, codes.NotFound, getError(c.tenant.Tasks.GetTask(ctx, &umbrav1.GetTaskRequest{RequestId: requestID})))
	for range 2 {
		if task := require.Value(c.tenant.Submit(ctx, requestID, second)); task.Spec.PowerWatts != 20 || task.Decision.Version != 1 {
			t.Errorf("task = %v, expected the first decision on the second spec", task)
		}
	}
	requireCode(t, codes.AlreadyExists, getError(c.tenant.Submit(ctx, requestID, first)))
	requireCode(t, codes.AlreadyExists, getError(c.tenant.Submit(ctx, requestID, newTestSpec(10, "p0"))))
}

func TestClusterGrowsByAShardWhileServing(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	c.publishCells("p0", "p9")
	require.Value(c.operator.Policy.UpdatePolicy(ctx, &umbrav1.UpdatePolicyRequest{Policy: &umbrav1.Policy{ApprovalThresholdWatts: new(900.0)}}))
	stopAndCheck := startLoad(t, c.tenant, newTestSpec(10))
	cursor := require.Value(require.Value(c.tenant.Tasks.WatchTasks(ctx, &umbrav1.WatchTasksRequest{})).Recv()).Cursor
	tenant, watchedShards := c.tenant, make(chan uint32, 1)
	go func() {
		defer close(watchedShards)
		for response, err := range tenant.Watch(ctx, &umbrav1.WatchTasksRequest{Cursor: cursor, Filter: &umbrav1.TaskFilter{RequestIds: []string{"pinned"}}}) {
			if err == nil && len(response.Commits) > 0 {
				watchedShards <- response.Commits[0].Shard
				return
			}
		}
	}()
	c.joinServer("s1")
	c.joinServer("s2")
	for range 2 {
		require.Value(c.operator.Cluster.AddShard(ctx, &umbrav1.AddShardRequest{Shard: 1, Servers: []string{"s1", "s0"}}))
	}
	c.publishCells("p1", "p2", "p3")
	requireCode(t, codes.AlreadyExists, getError(c.operator.Cluster.AddPlatform(ctx, &umbrav1.AddPlatformRequest{Platform: "p1", Shard: new(uint32(0))})))
	if task := require.Value(c.tenant.Submit(ctx, "pinned", newTestSpec(1000, "p1"))); task.Decision.Outcome != umbrav1.Outcome_OUTCOME_NEEDS_APPROVAL || <-watchedShards != 1 {
		t.Errorf("task = %v, expected the new shard to decide it under the policy, and the earlier watch to show it", task)
	}

	requireCode(t, codes.OK, c.operator.SetReplicas(ctx, 1, []string{"s2"}))
	require.WaitUntil(t, "the old replicas are deleted", func() bool {
		return c.nodes["s0"].server.router.Replica(1) == nil && c.nodes["s1"].server.router.Replica(1) == nil
	})
	require.Value(c.tenant.Tasks.GetTask(ctx, &umbrav1.GetTaskRequest{RequestId: "pinned"}))
	stopAndCheck()
}

func TestDataAvoidsAShardWithOnePlatform(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{ShardCount: 3, Platforms: []string{"p0", "p1"}}), t.Context()
	require.Value(c.operator.Cluster.AddPlatform(ctx, &umbrav1.AddPlatformRequest{Platform: "p2", Shard: new(uint32(1))}))
	server := c.nodes["s0"].server
	for _, test := range []struct {
		spec     *ledgerpb.Spec
		expected []uint32
	}{
		{&ledgerpb.Spec{}, []uint32{0, 1}},
		{&ledgerpb.Spec{Cells: []string{"p2-c0"}}, []uint32{1}},
		{&ledgerpb.Spec{StateBytes: 1}, []uint32{0}},
		{&ledgerpb.Spec{StateBytes: 1, Cells: []string{"p2-c0"}}, []uint32{0}},
		{&ledgerpb.Spec{StateBytes: 1, Platforms: []string{"p2", "p1"}}, []uint32{0}},
		{&ledgerpb.Spec{StateBytes: 1, Platforms: []string{"p2"}}, []uint32{1}},
	} {
		if actual := new(submission.Router).ListEligibleShards(server.loadView(), test.spec); !slices.Equal(actual, test.expected) {
			t.Errorf("spec %v: eligible shards = %v, expected %v", test.spec, actual, test.expected)
		}
	}
	// The second platform of shard 1 must not move the artifacts.
	for _, platform := range []string{"p2", "p3"} {
		c.publishCells(platform)
		for index := range 16 {
			if shard := require.Value(server.data.findArtifactShard(ctx, &shardpb.ArtifactKey{Name: fmt.Sprint(index)}, true)); shard != 0 {
				t.Errorf("artifact %d is on shard %d, expected 0", index, shard)
			}
		}
	}
}
