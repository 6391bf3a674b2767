package server

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

// recordAttempt runs call with an operator's client, and returns a function that delivers its first attempt again.
func (c *testCluster) recordAttempt(call func(operator *client.Client)) (deliver func() (proto.Message, error)) {
	attempts := make(chan func() (proto.Message, error), 1)
	operator := require.Value(client.New(c.config, client.Options{DialOptions: []grpc.DialOption{grpc.WithUnaryInterceptor(
		func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			// The client makes this call by itself, in the background.
			if method == umbrav1.ClusterService_ListRevokedServers_FullMethodName {
				return invoke(ctx, method, request, response, connection, options...)
			}
			delayedResponse := proto.Clone(response.(proto.Message))
			select {
			case attempts <- func() (proto.Message, error) {
				return delayedResponse, invoke(context.WithoutCancel(ctx), method, request, delayedResponse, connection, options...)
			}:
			default:
			}
			return invoke(ctx, method, request, response, connection, options...)
		})}}))
	c.t.Cleanup(func() { operator.Close() })
	call(operator)
	return <-attempts
}

func TestDelayedAttemptDoesNotUndoLaterCall(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, provision.Options{ShardCount: 2})
	c.publishCells("p0", "p1")
	ctx := t.Context()

	t.Run("DrainCell", func(t *testing.T) {
		deliver := c.recordAttempt(func(operator *client.Client) {
			require.Value(operator.Fleet.DrainCell(ctx, &umbrav1.DrainCellRequest{Cell: "p0-c0"}))
		})
		require.Value(c.operator.Fleet.RestoreCell(ctx, &umbrav1.RestoreCellRequest{Cell: "p0-c0"}))
		require.Value(deliver())
		c.requireDraining(t, "p0-c0", false)
	})
	t.Run("DrainPlatform over JSON", func(t *testing.T) {
		httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: require.Value(c.config.LoadTLS()), DisableKeepAlives: true}}
		for _, isFirstAttempt := range []bool{true, false} {
			url := fmt.Sprintf("https://%s%s", c.nodes["s0"].address, umbrav1.ClusterService_DrainPlatform_FullMethodName)
			request := require.Value(http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(`{"platform": "p1"}`)))
			request.Header = http.Header{"Authorization": {"Bearer " + c.config.SelectToken("")}, "Content-Type": {"application/json"}, "Idempotency-Key": {"drain-1"}}
			response, err := httpClient.Do(request)
			requireCode(t, codes.OK, err)
			response.Body.Close()
			c.requireDraining(t, "p1-c0", isFirstAttempt)
			c.requireDraining(t, "p1-c1", isFirstAttempt)
			require.Value(c.operator.Cluster.DrainPlatform(ctx, &umbrav1.DrainPlatformRequest{Platform: "p1", Restore: true}))
		}
	})
	t.Run("UpdatePolicy", func(t *testing.T) {
		setPaused := func(operator *client.Client, isPaused bool) {
			require.Value(operator.Policy.UpdatePolicy(ctx, &umbrav1.UpdatePolicyRequest{Policy: &umbrav1.Policy{AdmissionPaused: &isPaused}}))
		}
		deliver := c.recordAttempt(func(operator *client.Client) { setPaused(operator, true) })
		setPaused(c.operator, false)
		require.Value(deliver())
		for shard := range uint32(2) {
			if require.Value(c.nodes["s0"].server.shards.ReadPolicy(ctx, shard)).AdmissionPaused {
				t.Errorf("admission_paused of shard %d = true, expected false", shard)
			}
		}
	})
	t.Run("SetQuota that changed nothing", func(t *testing.T) {
		setWeight := func(operator *client.Client, weight int64) {
			require.Value(operator.Tenants.SetQuota(ctx, &umbrav1.SetQuotaRequest{Tenant: testTenant, Quota: &umbrav1.Quota{Weight: weight}}))
		}
		setWeight(c.operator, 2)
		deliver := c.recordAttempt(func(operator *client.Client) { setWeight(operator, 2) })
		setWeight(c.operator, 3)
		require.Value(deliver())
		for shard, position := range require.Value(c.nodes["s0"].server.escrow.ReadAccounts(ctx, testTenant, 2)) {
			if position.QuotaReport.Record.Weight != 3 {
				t.Errorf("weight on shard %d = %d, expected 3", shard, position.QuotaReport.Record.Weight)
			}
		}
	})
	t.Run("AddPlatform that succeeded, and one that was refused", func(t *testing.T) {
		deliverAccepted := c.recordAttempt(func(operator *client.Client) {
			require.Value(operator.Cluster.AddPlatform(ctx, &umbrav1.AddPlatformRequest{Platform: "p9", Shard: new(uint32(0))}))
		})
		deliverRefused := c.recordAttempt(func(operator *client.Client) {
			requireCode(t, codes.AlreadyExists, getError(operator.Cluster.AddPlatform(ctx, &umbrav1.AddPlatformRequest{Platform: "p9", Shard: new(uint32(1))})))
		})
		require.Value(c.operator.Cluster.RetirePlatform(ctx, &umbrav1.RetirePlatformRequest{Platform: "p9"}))
		require.Value(deliverAccepted())
		requireCode(t, codes.AlreadyExists, getError(deliverRefused()))
		for name, node := range c.nodes {
			if shard, exists := node.server.loadView().Platforms["p9"]; exists {
				t.Errorf("server %s has p9 on shard %d, expected it to stay retired", name, shard)
			}
		}
	})
	t.Run("TransferLeadership", func(t *testing.T) {
		c.waitForStatus("shard 0 has converged", func(cluster *umbrav1.GetClusterResponse) bool { return cluster.Shards[0].Converged })
		deliver := c.recordAttempt(func(operator *client.Client) {
			require.Value(operator.Cluster.TransferLeadership(ctx, &umbrav1.TransferLeadershipRequest{Server: "s1"}))
		})
		require.Value(c.operator.Cluster.TransferLeadership(ctx, &umbrav1.TransferLeadershipRequest{Server: "s2"}))
		require.Value(deliver())
		if leader := c.waitForLeader(0); leader != "s2" {
			t.Errorf("leader = %s, expected s2", leader)
		}
	})
	t.Run("CreateToken", func(t *testing.T) {
		var created *umbrav1.CreateTokenResponse
		deliver := c.recordAttempt(func(operator *client.Client) {
			created = require.Value(operator.Tokens.CreateToken(ctx, &umbrav1.CreateTokenRequest{Role: umbrav1.Role_ROLE_MONITOR}))
		})
		if repeated := require.Value(deliver()); !proto.Equal(repeated, created) {
			t.Errorf("repeated response = %v, expected %v", repeated, created)
		}
		tokens := require.Value(c.operator.Tokens.ListTokens(ctx, &umbrav1.ListTokensRequest{})).Tokens
		if tokens = slices.DeleteFunc(tokens, func(info *umbrav1.TokenInfo) bool { return info.Role != umbrav1.Role_ROLE_MONITOR }); len(tokens) != 1 {
			t.Errorf("monitor tokens = %v, expected one", tokens)
		}
	})
}

func (c *testCluster) requireDraining(t *testing.T, cell string, expected bool) {
	t.Helper()
	result, _, err := (&fleetService{directoryCache: c.nodes["s0"].server.directoryCache}).findCell(t.Context(), cell)
	if requireCode(t, codes.OK, err); result.Cells[0].Record.Draining != expected {
		t.Fatalf("draining of %s = %v, expected %v", cell, !expected, expected)
	}
}

func TestDelayedCancelSparesATaskThatWasSubmittedLater(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{ShardCount: 2, Platforms: []string{"p0", "p1"}}), t.Context()
	c.publishCells("p0", "p1")
	// One request ID on each platform, so that the home owns one task and only points to the other.
	home := c.nodes["s0"].server.loadView().FindHomes(testTenant, "task").Current
	requestIDs := []string{"task"}
	for index := 0; len(requestIDs) < 2; index++ {
		if id := fmt.Sprint("task-", index); c.nodes["s0"].server.loadView().FindHomes(testTenant, id).Current == home {
			requestIDs = append(requestIDs, id)
		}
	}
	for index, requestID := range requestIDs {
		request := &umbrav1.CancelTaskRequest{Tenant: testTenant, RequestId: requestID}
		deliver := c.recordAttempt(func(operator *client.Client) {
			requireCode(t, codes.NotFound, getError(operator.Tasks.CancelTask(ctx, request)))
		})
		require.Value(c.tenant.Submit(ctx, requestID, newTestSpec(10, fmt.Sprint("p", index))))

		requireCode(t, codes.NotFound, getError(deliver()))

		if task := require.Value(c.tenant.Tasks.GetTask(ctx, &umbrav1.GetTaskRequest{RequestId: requestID})).Task; client.IsFinished(task.State) {
			t.Errorf("state of %s = %s, expected it to be unfinished", requestID, task.State)
		}
		if task := require.Value(c.operator.Tasks.CancelTask(ctx, request)).Task; task.State != umbrav1.TaskState_TASK_STATE_CANCELLED {
			t.Errorf("state of %s after a new call = %s, expected cancelled", requestID, task.State)
		}
	}
}
