package server

import (
	"fmt"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/server/submission"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

func newMemberRequest(group, requestID string, dependencies ...string) *umbrav1.SubmitTaskRequest {
	spec := newTestSpec(10)
	spec.Group, spec.DependsOn = group, dependencies
	return &umbrav1.SubmitTaskRequest{RequestId: requestID, Spec: spec}
}

func requireError(t *testing.T, expectedCode codes.Code, expectedText string, err error) {
	t.Helper()
	if status.Code(err) != expectedCode || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("error = %v, expected %v with %q", err, expectedCode, expectedText)
	}
}

func (c *testCluster) findOwner(requestID string) uint32 {
	key := &ledgerpb.TaskKey{Tenant: testTenant, RequestId: requestID}
	_, owner, err := c.nodes["s0"].server.data.submissions.QueryTask(c.t.Context(), key, &shardpb.Query{Kind: &shardpb.Query_Task{Task: key}})
	require.NoError(c.t, err)
	return owner
}

func (c *testCluster) getTask(requestID string) *umbrav1.Task {
	return require.Value(c.tenant.Tasks.GetTask(c.t.Context(), &umbrav1.GetTaskRequest{RequestId: requestID})).Task
}

func TestGroupKeyIsNoRequestID(t *testing.T) {
	if length := len(submission.MakeGroupKey(testTenant, "g").RequestId); length <= convert.MaxIdentifierBytes {
		t.Errorf("a group's key has %d bytes, which a client's request ID may have", length)
	}
}

func TestGroupKeepsItsShardWhenShardsAreAdded(t *testing.T) {
	t.Parallel()
	const groupCount, chainLength = 8, 20
	c, ctx := startTestCluster(t, 3, provision.Options{Platforms: []string{"p0", "p1"}}), t.Context()
	c.publishCells("p0", "p1")
	for group := range groupCount {
		require.Value(c.tenant.Tasks.SubmitTask(ctx, newMemberRequest(fmt.Sprint("old", group), fmt.Sprintf("old%d-0", group))))
	}
	c.addShard(1, nil, "p2", "p3")
	require.Value(c.operator.Cluster.RebalanceSlots(ctx, &umbrav1.RebalanceSlotsRequest{}))
	// A restart empties the servers' caches of groups.
	c.restartEachServer()

	// Each task precedes its dependency in one batch.
	batch := &umbrav1.SubmitTasksRequest{}
	for group := range groupCount {
		for _, name := range []string{fmt.Sprint("old", group), fmt.Sprint("new", group)} {
			for index := chainLength - 1; index > 0; index-- {
				batch.Requests = append(batch.Requests, newMemberRequest(name, fmt.Sprint(name, "-", index), fmt.Sprint(name, "-", index-1)))
			}
			batch.Requests = append(batch.Requests, newMemberRequest(name, name+"-0"))
		}
	}
	require.WaitUntil(t, "the batch is decided", func() bool {
		isDecided := true
		for _, result := range require.Value(c.tenant.Tasks.SubmitTaskBatch(ctx, batch)).Results {
			if code := codes.Code(result.ErrorCode); code != codes.OK && code != codes.Unavailable {
				t.Fatalf("result = %v", result)
			}
			isDecided = isDecided && result.Task != nil
		}
		return isDecided
	})
	c.submitAll(batch.Requests)
	c.requireEachTaskOnce(len(batch.Requests))
	ownerCounts := map[uint32]int{}
	for _, request := range batch.Requests {
		owner := c.findOwner(request.RequestId)
		if owner != c.findOwner(request.Spec.Group+"-0") || strings.HasPrefix(request.RequestId, "old") && owner != 0 {
			t.Errorf("shard %d decided %s", owner, request.RequestId)
		}
		ownerCounts[owner]++
	}
	if len(ownerCounts) != 2 {
		t.Errorf("tasks by shard = %v, expected new groups on the new shard too", ownerCounts)
	}
	for group := range groupCount {
		requireCode(t, codes.AlreadyExists, getError(c.tenant.Tasks.SubmitTask(ctx, newMemberRequest(fmt.Sprint("new", group), "old0-1"))))
	}
}

func TestCyclesAndUnknownDependenciesAreRefusedByName(t *testing.T) {
	t.Parallel()
	c, ctx := startTwoShards(t), t.Context()
	submit := func(request *umbrav1.SubmitTaskRequest) error {
		return getError(c.tenant.Tasks.SubmitTask(ctx, request))
	}
	cycle := []*umbrav1.SubmitTaskRequest{newMemberRequest("g", "a", "b"), newMemberRequest("g", "b", "a"), newMemberRequest("g", "c")}
	for _, result := range require.Value(c.tenant.Tasks.SubmitTaskBatch(ctx, &umbrav1.SubmitTasksRequest{Requests: cycle})).Results {
		requireError(t, codes.InvalidArgument, `"a" -> "b" -> "a"`, status.Error(codes.Code(result.ErrorCode), result.ErrorMessage))
	}
	requireError(t, codes.InvalidArgument, `"a" -> "b" -> "a"`, getError(c.tenant.SubmitMany(ctx, cycle)))
	requireError(t, codes.InvalidArgument, `"a" -> "a"`, submit(newMemberRequest("g", "a", "a")))
	requireError(t, codes.InvalidArgument, `"typo"`, submit(newMemberRequest("g", "a", "typo")))
	requireError(t, codes.InvalidArgument, "spec.group", submit(newMemberRequest("", "a", "c")))
	requireCode(t, codes.NotFound, getError(c.tenant.Tasks.GetTask(ctx, &umbrav1.GetTaskRequest{RequestId: "a"})))
	// A refusal does not use up the request ID.
	c.submitAll([]*umbrav1.SubmitTaskRequest{newMemberRequest("g", "a", "c"), newMemberRequest("g", "c")})
	requireError(t, codes.InvalidArgument, `"c"`, submit(newMemberRequest("other", "d", "c")))
}

func TestArrayWithItsConsumerIsCancelledAsAWhole(t *testing.T) {
	t.Parallel()
	c, ctx := startTwoShards(t), t.Context()
	requestIDs, _, err := c.tenant.SubmitArray(ctx, "tile", newTestSpec(10), convert.MaxDependencies)
	require.NoError(t, err)
	_, _, err = c.tenant.SubmitArray(ctx, "tile", newTestSpec(10), convert.MaxDependencies+5)
	requireError(t, codes.AlreadyExists, `"tile-0"`, err)
	mosaic := newMemberRequest("tile", "mosaic")
	mosaic.Spec.Driver = &umbrav1.TaskSpec_Exec{Exec: &umbrav1.ExecJob{Command: []string{"merge"}}}
	for _, requestID := range requestIDs {
		mosaic.Spec.Inputs = append(mosaic.Spec.Inputs, &umbrav1.Input{Task: requestID})
	}
	for range 2 {
		task := require.Value(c.tenant.Tasks.SubmitTask(ctx, mosaic)).Task
		if task.Decision.Reason.Code != umbrav1.ReasonCode_REASON_CODE_WAITING_FOR_DEPENDENCIES || len(task.Spec.Inputs) != len(requestIDs) {
			t.Fatalf("decision = %v with %d inputs", task.Decision, len(task.Spec.Inputs))
		}
	}
	requireError(t, codes.InvalidArgument, "limit is 10000", getError(c.tenant.Tasks.SubmitTask(ctx, newMemberRequest("tile", "large", append(requestIDs, "mosaic")...))))
	require.Value(c.tenant.Submit(ctx, "bystander", newTestSpec(10)))

	response := require.Value(c.tenant.Tasks.CancelTasks(ctx, &umbrav1.CancelTasksRequest{Group: "tile"}))
	cancelled := collectAll(c.tenant.ListTasks(ctx, &umbrav1.TaskFilter{Group: "tile", States: []umbrav1.TaskState{umbrav1.TaskState_TASK_STATE_CANCELLED}}))
	if expected := len(requestIDs) + 1; len(cancelled) != expected || int(response.CancelledCount) != expected || c.getTask("bystander").FinishedAt != nil {
		t.Errorf("%d tasks are cancelled and the response is {%v}, expected %d", len(cancelled), response, expected)
	}
}

func TestRequeuedAndUpdatedTasksSurviveARestart(t *testing.T) {
	t.Parallel()
	c, ctx := startTwoShards(t), t.Context()
	late, consumer := newMemberRequest("g", "late"), newMemberRequest("g", "consumer", "late")
	late.Spec.Deadline = timestamppb.New(time.Now().Add(time.Minute))
	// A large spec is stored apart from its records.
	consumer.Spec.Labels = map[string]string{}
	for index := range 10 {
		consumer.Spec.Labels[fmt.Sprint(index)] = strings.Repeat("x", 200)
	}
	c.submitAll([]*umbrav1.SubmitTaskRequest{late, consumer})
	requireError(t, codes.FailedPrecondition, `dependency "late"`, getError(c.tenant.Tasks.RequeueTask(ctx, &umbrav1.RequeueTaskRequest{RequestId: "consumer"})))
	changes := &umbrav1.TaskChanges{Deadline: timestamppb.New(time.Now().Add(90 * 24 * time.Hour).Truncate(time.Second))}
	require.Value(c.tenant.Tasks.RequeueTask(ctx, &umbrav1.RequeueTaskRequest{RequestId: "late", Changes: changes}))
	require.Value(c.tenant.Tasks.RequeueTask(ctx, &umbrav1.RequeueTaskRequest{RequestId: "consumer"}))
	require.Value(c.tenant.Tasks.UpdateTask(ctx, &umbrav1.UpdateTaskRequest{RequestId: "consumer", Changes: changes}))
	c.killServer("s0")
	c.startServer("s0")
	c.waitUntilReady()

	c.submitAll([]*umbrav1.SubmitTaskRequest{late, consumer})
	c.requireEachTaskOnce(2)
	for requestID, expectedCount := range map[string]int{"late": 2, "consumer": 3} {
		task, decisions := c.getTask(requestID), require.Value(c.tenant.Tasks.ListDecisions(ctx, &umbrav1.ListDecisionsRequest{RequestId: requestID})).Decisions
		if task.State != umbrav1.TaskState_TASK_STATE_PENDING || task.Spec.Deadline.Seconds != changes.Deadline.Seconds ||
			len(decisions) != expectedCount || decisions[0].Outcome != umbrav1.Outcome_OUTCOME_REJECTED {
			t.Errorf("task = %v with the decisions %v", task, decisions)
		}
	}
	for _, key := range []*ledgerpb.TaskKey{submission.MakeGroupKey(testTenant, "g"), {Tenant: testTenant, RequestId: "late"}} {
		home := c.nodes["s0"].server.loadView().FindHomes(key.Tenant, key.RequestId).Current
		record := require.Value(c.nodes["s0"].server.shards.Query(ctx, home, &shardpb.Query{Kind: &shardpb.Query_Task{Task: key}})).Tasks[0]
		if record.Spec.Deadline != changes.Deadline.AsTime().UnixMilli() {
			t.Errorf("the home has %v, which expires before the new deadline", record)
		}
	}
}

func TestWaitMatchingReturnsTheFinishedTasksOfItsFilter(t *testing.T) {
	t.Parallel()
	c, ctx := startTwoShards(t), t.Context()
	c.submitAll([]*umbrav1.SubmitTaskRequest{newMemberRequest("g", "a"), newMemberRequest("g", "b", "a"), newMemberRequest("other", "c")})
	requireCode(t, codes.NotFound, getError(c.tenant.WaitMatching(ctx, &umbrav1.TaskFilter{Group: "unknown"}, nil)))

	// The cancellation follows the first change, so the wait begins while both tasks are unfinished.
	cancelDependency := sync.OnceFunc(func() { require.Value(c.tenant.Tasks.CancelTask(ctx, &umbrav1.CancelTaskRequest{RequestId: "a"})) })
	states := map[string]umbrav1.TaskState{}
	for _, task := range require.Value(c.tenant.WaitMatching(ctx, &umbrav1.TaskFilter{Group: "g"}, func(*umbrav1.Task) { cancelDependency() })) {
		states[task.RequestId] = task.State
	}
	expected := map[string]umbrav1.TaskState{"a": umbrav1.TaskState_TASK_STATE_CANCELLED, "b": umbrav1.TaskState_TASK_STATE_REJECTED}
	if !maps.Equal(states, expected) {
		t.Errorf("states = %v, expected %v", states, expected)
	}
}
