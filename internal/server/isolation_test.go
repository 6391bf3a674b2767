package server

import (
	"context"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
	"github.com/kobalt-orbital/umbra/internal/cluster/enroll"
	"github.com/kobalt-orbital/umbra/internal/cluster/enroll/enrollpb"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/server/gateway"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
)

// newLargeSpec returns a spec with 32 KiB of labels.
func newLargeSpec() *umbrav1.TaskSpec {
	spec := newTestSpec(10)
	spec.Labels = map[string]string{}
	for index := range 64 {
		spec.Labels[fmt.Sprintf("%0256d", index)] = strings.Repeat("v", 256)
	}
	return spec
}

func TestUnreadResponsesAreBoundedForEachTenant(t *testing.T) {
	t.Parallel()
	const pageBytes = 2 << 20
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	// On a slow host, the server would otherwise free the budget by closing the connection before the budget is full.
	c.killServer("s0")
	c.nodes["s0"].config.StalledResponseAge = time.Hour
	c.startServer("s0")
	c.waitUntilReady()
	stalled := c.newCaller("tenant")
	tasks, token := umbrav1.NewTaskServiceClient(stalled.connection), client.NewTokenOption(stalled.token)
	request := &umbrav1.ListTasksRequest{PageSize: shardclient.MaxPageSize, Filter: &umbrav1.TaskFilter{}}
	for index := range 100 {
		request.Filter.RequestIds = append(request.Filter.RequestIds, strconv.Itoa(index))
		require.Value(tasks.SubmitTask(ctx, &umbrav1.SubmitTaskRequest{RequestId: strconv.Itoa(index), Spec: newLargeSpec()}, token))
		require.Value(c.tenant.Submit(ctx, strconv.Itoa(index), newLargeSpec()))
	}
	// Under the race detector, a page may outlast shardclient.QuorumTimeout. That error is retryable, and says nothing about the budget.
	listTasks := func() (page *umbrav1.ListTasksResponse, err error) {
		require.WaitUntil(t, "the shard answers", func() bool {
			page, err = tasks.ListTasks(ctx, request, token)
			return status.Code(err) != codes.Unavailable
		})
		return page, err
	}
	// Responses that were read hold nothing.
	for range 2 * gateway.MaxShareBytes / pageBytes {
		if page := require.Value(listTasks()); page.NextPageToken == "" {
			t.Fatalf("one page has all %d named tasks, expected it to end at %d bytes", len(page.Tasks), pageBytes)
		}
	}

	// A small window keeps each response on the server.
	connection := require.Value(grpc.NewClient("passthrough:///"+c.nodes["s0"].address,
		append(client.NewDialOptions(pki.NewJoinConfig(string(c.secrets.AuthoritiesPEM()))), grpc.WithInitialWindowSize(64<<10))...))
	defer connection.Close()
	unreadCtx, abandonCalls := context.WithCancel(ctx)
	for range 2 * gateway.MaxShareBytes / pageBytes {
		stream := require.Value(connection.NewStream(unreadCtx, &grpc.StreamDesc{}, umbrav1.TaskService_ListTasks_FullMethodName, token))
		requireCode(t, codes.OK, stream.SendMsg(request))
		require.Value(stream.Header())
	}
	requireCode(t, codes.ResourceExhausted, getError(listTasks()))
	var body string
	require.WaitUntil(t, "the shard answers", func() bool {
		body = stalled.callJSON(ctx, umbrav1.TaskService_ListTasks_FullMethodName, false, "{}")
		return !strings.Contains(body, `"unavailable"`)
	})
	if !strings.Contains(body, "resource_exhausted") {
		t.Errorf("JSON response = %.200s, expected resource_exhausted", body)
	}
	require.Value(c.tenant.Tasks.ListTasks(ctx, request))

	abandonCalls()
	require.WaitUntil(t, "the tenant's budget is free", func() bool { return getError(tasks.ListTasks(ctx, request, token)) == nil })
}

func TestDecodingErrorDoesNotRepeatLargeField(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	body := c.newCaller("tenant").callJSON(t.Context(), umbrav1.TaskService_GetTask_FullMethodName, false, `{"`+strings.Repeat("é", 1<<20)+`": 1}`)
	if len(body) > 2048 || !strings.Contains(body, "invalid_argument") || !strings.Contains(body, "unknown field") {
		t.Errorf("response has %d bytes, and begins with %.200s; expected a short error about an unknown field", len(body), body)
	}
}

func TestRetiredAuthorityLosesItsOpenConnections(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	node := require.Value(c.secrets.IssueCredentials(t.TempDir(), pki.Identity{Role: pki.RoleAgent, Name: "offline", Cells: []string{"offline"}}))
	connection := require.Value(enroll.DialServer(c.nodes["s0"].address, node, pki.ExpectRole(pki.RoleServer), (&net.Dialer{}).DialContext))
	defer connection.Close()
	connection.Connect()
	require.WaitUntil(t, "the node is connected", func() bool { return connection.GetState() == connectivity.Ready })

	for step := umbrav1.RotationStep_ROTATION_STEP_TRUST; step <= umbrav1.RotationStep_ROTATION_STEP_FINISH; step++ {
		var response *umbrav1.RotateAuthorityResponse
		require.WaitUntil(t, step.String()+" succeeds", func() bool {
			response, _ = c.operator.Cluster.RotateAuthority(ctx, &umbrav1.RotateAuthorityRequest{Step: step})
			return response != nil
		})
		requireCode(t, codes.OK, os.WriteFile(c.config.CAFile, []byte(response.AuthoritiesPem), 0o600))
		c.connect()
	}

	_, err := enrollpb.NewEnrollServiceClient(connection).Renew(ctx, &enrollpb.RenewRequest{PublicKey: require.Value(pki.GenerateKey()).PublicDER})
	if code := status.Code(err); code != codes.Unauthenticated && code != codes.Unavailable {
		t.Errorf("Renew error = %v, expected a refusal or a closed connection", err)
	}
	require.WaitUntil(t, "the server has closed the connection", func() bool { return connection.GetState() != connectivity.Ready })
}

func TestPublisherCannotPublishAnothersCell(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	publish := func(publisher string, incarnation uint64, powerWatts float64, cells ...string) error {
		request := &umbrav1.PublishTelemetryRequest{Incarnation: incarnation, Sequence: 1, ValidUntil: testDeadline}
		for _, cell := range cells {
			request.Cells = append(request.Cells, &umbrav1.CellTelemetry{Cell: cell, Platform: "p0", PowerLimitWatts: powerWatts, RatedPowerWatts: 2000})
		}
		return getError(c.operator.WithToken(require.Value(c.secrets.IssueToken(auth.RolePublisher, publisher))).Telemetry.PublishTelemetry(ctx, request))
	}
	requireCode(t, codes.OK, publish("own", 1, 2000, "p0-c0"))
	requireCode(t, codes.PermissionDenied, publish("other", 100, 1000, "p0-c0", "p0-c1"))
	requireCode(t, codes.OK, publish("own", 2, 600, "p0-c0"))
	for cell, expected := range map[string]float64{"p0-c0": 600, "p0-c1": 1000} {
		if actual := require.Value(c.operator.Fleet.GetCell(ctx, &umbrav1.GetCellRequest{Cell: cell})).Cell.PowerLimitWatts; actual != expected {
			t.Errorf("%s has a limit of %g W, expected %g W", cell, actual, expected)
		}
	}
}
