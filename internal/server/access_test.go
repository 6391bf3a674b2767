package server

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/emptypb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
	"github.com/kobalt-orbital/umbra/internal/cluster/enroll"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/gateway"
)

// expectedAccess states, apart from allowedRoles, the services and methods that each role may call.
var expectedAccess = map[string]string{
	"anonymous": "",
	"tenant": "SubmitTask SubmitTaskArray LockTaskArrays CancelTasks UpdateTask RequeueTask SubmitTasks SubmitTaskBatch PlanTask GetTask ExplainTask CancelTask ListDecisions ListTasks WatchTasks GetRoutes " +
		"ArtifactService OutputService ScheduleService WebhookService PlatformService GetTenant GetRunDefaults UpdateRunDefaults GetIdentity",
	"approver":  "GetTask ExplainTask ListDecisions ListTasks WatchTasks GetRoutes ApproveTask PlatformService GetIdentity",
	"publisher": "PublishTelemetry GetIdentity",
	"operator": "TaskService ArtifactService OutputService PlatformService ScheduleService WebhookService TenantService TokenService FleetService PolicyService " +
		"ClusterService BackupService TelemetryService",
	"monitor":  "GetIdentity",
	"join":     "Join",
	"server":   "PeerService ControlService SnapshotService",
	"agent":    "AgentService InputService Renew",
	"hardware": "PublishTelemetry Renew",
}

// testCaller calls one server with one role's credentials, over both protocols.
type testCaller struct {
	token      string
	connection *grpc.ClientConn
	httpClient *http.Client
	address    string
}

func (c *testCluster) newCaller(role string) testCaller {
	caller, tlsConfig := testCaller{address: c.nodes["s0"].address}, require.Value(c.config.LoadTLS())
	switch role {
	case "anonymous":
	case "join":
		caller.token = require.Value(c.operator.Cluster.CreateJoinToken(c.t.Context(), &umbrav1.CreateJoinTokenRequest{Role: umbrav1.NodeRole_NODE_ROLE_AGENT, Name: "p0-c0"})).Token
	case "server", "agent", "hardware":
		identity := pki.Identity{Role: pki.Role(role), Name: "node"}
		if role == "agent" {
			identity.Cells = []string{"p0-c0"}
		}
		tlsConfig = require.Value(c.secrets.IssueCredentials(c.t.TempDir(), identity)).NewClientConfig(pki.ExpectRole(pki.RoleServer))
	default:
		caller.token = require.Value(c.secrets.IssueToken(auth.Role(role), "holder"))
	}
	caller.connection = require.Value(grpc.NewClient(caller.address, client.NewDialOptions(tlsConfig)...))
	c.t.Cleanup(func() { caller.connection.Close() })
	caller.httpClient = newHTTPClient(c.t, tlsConfig, true, true)
	return caller
}

func newHTTPClient(t *testing.T, config *tls.Config, offersHTTP1, offersHTTP2 bool) *http.Client {
	transport := &http.Transport{TLSClientConfig: config.Clone(), Protocols: &http.Protocols{}}
	transport.TLSClientConfig.NextProtos, transport.TLSClientConfig.VerifyConnection = nil, nil // HTTP has no node protocol.
	transport.Protocols.SetHTTP1(offersHTTP1)
	transport.Protocols.SetHTTP2(offersHTTP2)
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

// callGRPC sends one empty message, and returns the status of the first answer.
func (c testCaller) callGRPC(ctx context.Context, method string) *status.Status {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream := require.Value(c.connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method, client.NewTokenOption(c.token)))
	// A refusal may end the stream before these; RecvMsg then reports it.
	_, _ = stream.SendMsg(&emptypb.Empty{}), stream.CloseSend()
	if err := stream.RecvMsg(&emptypb.Empty{}); !errors.Is(err, io.EOF) {
		return status.Convert(err)
	}
	return nil
}

func (c testCaller) sendHTTP(ctx context.Context, verb, path, contentType, body string) *http.Response {
	request := require.Value(http.NewRequestWithContext(ctx, verb, "https://"+c.address+path, strings.NewReader(body)))
	request.Header.Set("Content-Type", contentType)
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	return require.Value(c.httpClient.Do(request))
}

// readEnvelope returns the next message of a Connect stream.
func readEnvelope(body io.Reader) string {
	var header [5]byte
	require.Value(io.ReadFull(body, header[:]))
	return string(require.Value(io.ReadAll(io.LimitReader(body, int64(binary.BigEndian.Uint32(header[1:]))))))
}

// callJSON sends one message, and returns the first answer.
func (c testCaller) callJSON(ctx context.Context, method string, isStream bool, message string) string {
	if isStream {
		response := c.sendHTTP(ctx, http.MethodPost, method, "application/connect+json", string(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))))+message)
		defer response.Body.Close()
		return readEnvelope(response.Body)
	}
	response := c.sendHTTP(ctx, http.MethodPost, method, "application/json", message)
	defer response.Body.Close()
	return string(require.Value(io.ReadAll(response.Body)))
}

func TestEveryMethodRefusesEveryOtherRole(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	for role, granted := range expectedAccess {
		caller, names := c.newCaller(role), strings.Fields(granted)
		expectedCode, expectedText := codes.PermissionDenied, "may not call"
		if role == "anonymous" {
			expectedCode, expectedText = codes.Unauthenticated, "needs the header"
		}
		for service, info := range c.nodes["s0"].server.gateway.GetServiceInfo() {
			for _, method := range info.Methods {
				path := "/" + service + "/" + method.Name
				isPublic := strings.HasPrefix(service, "grpc.") || method.Name == "ListRevokedServers"
				isAllowed := isPublic || slices.Contains(names, method.Name) || slices.Contains(names, service[strings.LastIndexByte(service, '.')+1:])
				result := caller.callGRPC(t.Context(), path)
				if isRefused := result.Code() == expectedCode && strings.Contains(result.Message(), expectedText); isAllowed == isRefused || isAllowed && result.Code() == codes.Unauthenticated {
					t.Errorf("%s calling %s over gRPC: status = %v, expected allowed=%t", role, path, result, isAllowed)
				}
				if answer := caller.callJSON(t.Context(), path, method.IsClientStream || method.IsServerStream, "{}"); isAllowed == strings.Contains(answer, expectedText) {
					t.Errorf("%s calling %s as JSON: answer = %.200s, expected allowed=%t", role, path, answer, isAllowed)
				}
			}
		}
		for path, isAllowed := range map[string]bool{"/readyz": true, "/metrics": role == "operator" || role == "monitor", "/debug/pprof/": role == "operator"} {
			response := caller.sendHTTP(t.Context(), http.MethodGet, path, "", "")
			if response.Body.Close(); isAllowed != (response.StatusCode == http.StatusOK) {
				t.Errorf("%s reading %s: status = %d, expected allowed=%t", role, path, response.StatusCode, isAllowed)
			}
		}
	}
}

func TestTenantSeesOnlyItsOwnTasks(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	require.Value(c.tenant.Submit(ctx, "private", newTestSpec(10)))
	other := c.operator.WithToken(require.Value(c.secrets.IssueToken(auth.RoleTenant, "korin")))
	requireCode(t, codes.NotFound, getError(other.Tasks.GetTask(ctx, &umbrav1.GetTaskRequest{RequestId: "private"})))
	for _, err := range []error{
		getError(other.Tasks.SubmitTask(ctx, &umbrav1.SubmitTaskRequest{Tenant: testTenant, RequestId: "private", Spec: newTestSpec(10)})),
		getError(other.Tasks.GetTask(ctx, &umbrav1.GetTaskRequest{Tenant: testTenant, RequestId: "private"})),
		getError(other.Tasks.CancelTask(ctx, &umbrav1.CancelTaskRequest{Tenant: testTenant, RequestId: "private"})),
		getError(other.Tasks.ListTasks(ctx, &umbrav1.ListTasksRequest{Filter: &umbrav1.TaskFilter{Tenant: testTenant}})),
		getError(other.Tenants.GetTenant(ctx, &umbrav1.GetTenantRequest{Tenant: testTenant})),
		getError(other.Wait(ctx, testTenant, "private", nil)),
		getError(require.Value(other.Tasks.WatchTasks(ctx, &umbrav1.WatchTasksRequest{IncludeCells: true})).Recv()),
	} {
		requireCode(t, codes.PermissionDenied, err)
	}
	if own, all := collectAll(other.ListTasks(ctx, nil)), collectAll(c.operator.ListTasks(ctx, nil)); len(own) != 0 || len(all) != 1 {
		t.Errorf("the other tenant lists %d tasks and the operator %d, expected 0 and 1", len(own), len(all))
	}
}

func TestRevocationEndsStreamsAndReachesAServerThatWasDown(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 3, provision.Options{}), t.Context()
	created := require.Value(c.operator.Tokens.CreateToken(ctx, &umbrav1.CreateTokenRequest{Role: umbrav1.Role_ROLE_TENANT, Tenant: "leaky"}))
	c.killServer("s2")
	var watchErr error
	for _, watchErr = range c.operator.WithToken(created.Token).Watch(ctx, &umbrav1.WatchTasksRequest{}) {
		require.Value(c.operator.Tokens.RevokeToken(ctx, &umbrav1.RevokeTokenRequest{Id: created.Info.Id}))
	}
	requireCode(t, codes.Unauthenticated, watchErr)
	if listed := collectAll(c.operator.ListTokens(ctx, "leaky")); len(listed) != 1 || !listed[0].Revoked {
		t.Errorf("tokens = %v, expected one revoked token", listed)
	}
	// With one of three servers down, a restarted one has no quorum, and must learn from its peer.
	c.killServer("s1")
	c.startServer("s2")
	require.WaitUntil(t, "s2 refuses the token", func() bool {
		_, err := umbrav1.NewTokenServiceClient(c.operator.Connection(2)).GetIdentity(ctx, &umbrav1.GetIdentityRequest{}, client.NewTokenOption(created.Token))
		return status.Code(err) == codes.Unauthenticated
	})
}

func TestJoinTokenWorksOnceAndExpires(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	request := &umbrav1.CreateJoinTokenRequest{Role: umbrav1.NodeRole_NODE_ROLE_AGENT, Name: "p0-c0"}
	token := require.Value(c.operator.Cluster.CreateJoinToken(ctx, request)).Token
	if _, err := enroll.Join(ctx, token, c.directory); err == nil || !strings.Contains(err.Error(), "not empty") {
		t.Fatalf("error = %v, expected a refusal of the directory", err)
	}
	credentials := require.Value(enroll.Join(ctx, token+"\r\n", t.TempDir()))
	requireCode(t, codes.FailedPrecondition, getError(enroll.Join(ctx, token, t.TempDir())))

	dial := (&net.Dialer{}).DialContext
	requireCode(t, codes.OK, enroll.Renew(ctx, credentials, dial))
	peer := c.joinNode(&umbrav1.CreateJoinTokenRequest{Role: request.Role, Name: "p0-c1"}, t.TempDir())
	require.Value(c.operator.Cluster.RevokeNode(ctx, &umbrav1.RevokeNodeRequest{Role: request.Role, Name: request.Name}))
	requireCode(t, codes.Unauthenticated, enroll.Renew(ctx, credentials, dial))
	if err := enroll.Renew(ctx, peer, dial); err != nil || peer.Bundle().RevokedNodes["agent/p0-c0"] <= credentials.Identity().Generation {
		t.Errorf("error = %v, revocations = %v, expected the peer to learn of the revocation", err, peer.Bundle().RevokedNodes)
	}
	requireCode(t, codes.OK, enroll.Renew(ctx, c.joinNode(request, t.TempDir()), dial))

	request.Lifetime = durationpb.New(time.Millisecond)
	expiring := require.Value(c.operator.Cluster.CreateJoinToken(ctx, request))
	require.WaitUntil(t, "the token expires", func() bool {
		return c.nodes["s0"].server.readLedgerTime().Sub(expiring.ExpiresAt.AsTime()) > time.Second
	})
	requireCode(t, codes.Unauthenticated, getError(enroll.Join(ctx, expiring.Token, t.TempDir())))
}

func TestAgentActsOnlyForItsOwnCells(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	stream := require.Value(agentpb.NewAgentServiceClient(c.newCaller("agent").connection).OpenSession(t.Context()))
	requireCode(t, codes.OK, stream.Send(&agentpb.SessionRequest{Registrations: []*ledgerpb.Registration{{Cell: "p0-c1", Platform: "p0", Agent: &ledgerpb.Agent{}}}}))
	for {
		response, err := stream.Recv()
		if len(response.GetUpdates()) > 0 {
			t.Fatalf("the agent of p0-c0 received %v", response.Updates)
		}
		if status.Code(err) == codes.PermissionDenied || len(require.Value(response, err).Refusals) > 0 {
			break
		}
	}
	requireCode(t, codes.NotFound, getError(c.operator.Fleet.GetCell(t.Context(), &umbrav1.GetCellRequest{Cell: "p0-c1"})))
}

func TestJSONWorksWithEveryALPNOffer(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	const submitPath = "/umbra.v1.TaskService/SubmitTask"
	const valid = `{"requestId": "j", "spec": {"powerWatts": 1e6, "duration": "600s", "deadline": "2000-01-01T00:00:00Z", "synthetic": {}}}`
	caller := c.newCaller("tenant")
	for offer, version := range map[string]int{"http/1.1": 1, "h2 http/1.1": 2, "h2": 2} {
		caller.httpClient = newHTTPClient(t, require.Value(c.config.LoadTLS()), offer != "h2", version == 2)
		for _, test := range []struct{ body, expected string }{
			{valid, `"OUTCOME_REJECTED"`},
			{strings.Replace(valid, "600s", "601s", 1), `"already_exists"`},
			{strings.Replace(valid, "powerWatts", "powerWats", 1), `powerWats`},
			{strings.Replace(valid, "1e6", "-1", 1), `"invalid_argument","message":"spec.power_watts`},
			{strings.Repeat(" ", gateway.MaxRequestBytes+1), `"resource_exhausted"`},
		} {
			response := caller.sendHTTP(t.Context(), http.MethodPost, submitPath, "application/json", test.body)
			answer := require.Value(io.ReadAll(response.Body))
			if response.Body.Close(); response.ProtoMajor != version || !bytes.Contains(answer, []byte(test.expected)) {
				t.Errorf("%s: answer = %s, expected HTTP/%d and %s", response.Proto, answer, version, test.expected)
			}
		}
		if first := caller.callJSON(t.Context(), "/umbra.v1.TaskService/WatchTasks", true, "{}"); !strings.Contains(first, `"cursor"`) {
			t.Errorf("HTTP/%d: first watch response = %s, expected a cursor", version, first)
		}
	}
}

// TestEveryTenantMethodRefusesAnotherTenantsName finds the methods in the schema, so it covers new ones too.
func TestEveryTenantMethodRefusesAnotherTenantsName(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	intruder, methodCount := c.newCaller("tenant"), 0
	for service, info := range c.nodes["s0"].server.gateway.GetServiceInfo() {
		for _, method := range info.Methods {
			path := "/" + service + "/" + method.Name
			if allowed := cmp.Or(allowedRoles[path], allowedRoles["/"+service+"/"]); allowed == everyone || allowed&roleTenant == 0 || slices.Contains([]string{"GetIdentity", "GetRoutes", "ListPlatforms"}, method.Name) {
				continue
			}
			descriptor := require.Value(protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(service + "." + method.Name))).(protoreflect.MethodDescriptor)
			body := fmt.Sprintf(`{"tenant": %q}`, testTenant)
			if fields := descriptor.Input().Fields(); fields.ByName("filter") != nil {
				body = `{"filter": ` + body + `}`
			} else if fields.ByName("requests") != nil {
				body = `{"requests": [` + body + `]}`
			}
			if answer := intruder.callJSON(t.Context(), path, method.IsClientStream || method.IsServerStream, body); !strings.Contains(answer, "the token is for the tenant") {
				t.Errorf("%s with %s: answer = %.200s, expected a refusal", path, body, answer)
			}
			methodCount++
		}
	}
	if methodCount < 20 {
		t.Errorf("called %d methods, expected at least 20", methodCount)
	}
}
