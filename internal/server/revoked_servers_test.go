package server

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

func TestClientsSendNoTokenToARevokedServer(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	token := c.config.SelectToken(testTenant)
	credentials := c.joinNode(&umbrav1.CreateJoinTokenRequest{Role: umbrav1.NodeRole_NODE_ROLE_SERVER, Name: "removed", Address: "127.0.0.1:1"}, t.TempDir())
	var tokenCount atomic.Int64
	removed := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") != "" {
			tokenCount.Add(1)
		}
		_, _ = io.Copy(io.Discard, request.Body)
		response.WriteHeader(http.StatusServiceUnavailable)
	}))
	removed.EnableHTTP2 = true
	removed.TLS = &tls.Config{Certificates: []tls.Certificate{loadKeyPair(credentials.Bundle())}, NextProtos: []string{"h2", "http/1.1"}}
	removed.StartTLS()
	defer removed.Close()
	config := &client.Config{Endpoints: []string{removed.URL, c.config.Endpoints[0]}, CAFile: c.config.CAFile}

	callers := map[string]func(){"Go": func() {
		connected := require.Value(client.New(config, client.Options{Token: token, RetryTimeout: time.Minute}))
		defer connected.Close()
		request := &umbrav1.GetTaskRequest{Tenant: testTenant, RequestId: "missing"}
		_, err := umbrav1.NewTaskServiceClient(connected.Connection(0)).GetTask(t.Context(), request, client.NewTokenOption(token))
		requireCode(t, codes.Unavailable, err)
		requireCode(t, codes.NotFound, getError(connected.Tasks.GetTask(t.Context(), request)))
	}}
	if exec.Command("python3", "-c", "import sys; sys.exit(sys.version_info < (3, 11))").Run() == nil {
		callers["Python"] = func() {
			const script = "import sys, umbra; umbra.Client(sys.argv[3:], *sys.argv[1:3], tenant='a').get_task('missing')"
			command := exec.CommandContext(t.Context(), "python3", append([]string{"-B", "-c", script, config.CAFile, token}, config.Endpoints...)...)
			command.Env = append(os.Environ(), "PYTHONPATH=../../clients/python")
			if output, _ := command.CombinedOutput(); !strings.Contains(string(output), "UmbraError: not_found") {
				t.Errorf("output of the Python client = %s, expected not_found from the valid server", output)
			}
		}
	}
	for _, isRevoked := range []bool{false, true} {
		if isRevoked {
			require.Value(c.operator.Cluster.RemoveServer(t.Context(), &umbrav1.RemoveServerRequest{Server: "removed"}))
		}
		for language, call := range callers {
			call()
			if count := tokenCount.Swap(0); (count == 0) != isRevoked {
				t.Errorf("the %s client sent its token %d times to a server with revoked=%t", language, count, isRevoked)
			}
		}
	}

	isolated := require.Value(client.New(&client.Config{Endpoints: []string{removed.URL}, CAFile: config.CAFile}, client.Options{Token: token}))
	defer isolated.Close()
	_, err := umbrav1.NewTaskServiceClient(isolated.Connection(0)).GetTask(t.Context(), &umbrav1.GetTaskRequest{}, client.NewTokenOption(token))
	var violation error
	if tokenCount.Load() > 0 {
		violation = fmt.Errorf("a client without another server sent its token, and got %w", err)
	}
	require.ExpectedFailure(t, "removed-server-gets-tokens", violation)
}

func TestNewShardOmitsARevokedSpareServer(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	spare := c.joinNode(&umbrav1.CreateJoinTokenRequest{Role: umbrav1.NodeRole_NODE_ROLE_SERVER, Name: "spare", Address: c.addNode("spare").address}, t.TempDir())
	// This is the directory after a recovery has lost the removal, and a late server has returned the revocation.
	require.Value(c.nodes["s0"].server.updateDirectory(ctx, nil, func(edited directory.Directory) error {
		edited.RevokeNode(spare.Identity(), time.Now())
		return nil
	}))

	added := require.Value(c.operator.Cluster.AddShard(ctx, &umbrav1.AddShardRequest{Shard: 1}))

	if expected := []string{"s0"}; !slices.Equal(added.Servers, expected) {
		t.Errorf("servers = %v, expected %v", added.Servers, expected)
	}
}

func loadKeyPair(bundle pki.Bundle) tls.Certificate {
	return require.Value(tls.X509KeyPair([]byte(bundle.CertificatePEM), []byte(bundle.KeyPEM)))
}
