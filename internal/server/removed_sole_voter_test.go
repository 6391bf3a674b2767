package server

import (
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

func TestFormerSingleServerWithoutAReplicaForwardsAfterARollback(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	singleServerTenant := c.tenant
	c.killServer("s0")
	rollBack := copyDirectory(t, filepath.Join(c.directory, "s0"))
	c.startServer("s0")
	c.joinServer("s1")
	require.NoError(t, c.operator.SetReplicas(ctx, 0, []string{"s1"}))
	before := require.Value(c.tenant.Submit(ctx, "before", newTestSpec(10)))

	c.killServer("s0")
	rollBack()
	c.startServer("s0")

	if after := require.Value(singleServerTenant.Submit(ctx, "before", newTestSpec(10))); !after.SubmittedAt.AsTime().Equal(before.SubmittedAt.AsTime()) {
		t.Errorf("task = %v, expected %v", after, before)
	}
}

func TestFormerSingleServerThatIsCutOffRefusesClientsOfItsPeers(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	c.killServer("s0")
	rollBack := copyDirectory(t, filepath.Join(c.directory, "s0"))
	c.startServer("s0")
	c.joinServer("s1")
	c.joinServer("s2")
	require.NoError(t, c.operator.SetReplicas(ctx, 0, []string{"s0", "s1", "s2"}))
	c.waitForStatus("the shard has converged", func(cluster *umbrav1.GetClusterResponse) bool { return cluster.Shards[0].Converged })
	c.killServer("s0")
	rollBack()
	// The peers dial the address in their directories, on which nothing listens now.
	listener := listenOnRandomHost()
	c.nodes["s0"].config.Listen = func(string, string) (net.Listener, error) { return listener, nil }
	c.startServer("s0")
	require.WaitUntil(t, "s0 leads alone", func() bool { return len(c.nodes["s0"].server.listLedGroups()) > 0 })
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: require.Value(c.config.LoadTLS()), DisableKeepAlives: true}}
	httpClient.Transport.(*http.Transport).TLSClientConfig.ServerName, _, _ = net.SplitHostPort(c.nodes["s0"].address)
	reported := require.Value(c.operator.Cluster.ListRevokedServers(ctx, &umbrav1.ListRevokedServersRequest{}))

	for header, expectedStatus := range map[string]int{fmt.Sprint(reported.DirectoryRevision): http.StatusServiceUnavailable, "1": http.StatusOK, "new": http.StatusBadRequest} {
		url := fmt.Sprintf("https://%s%s", listener.Addr(), umbrav1.ClusterService_GetCluster_FullMethodName)
		request := require.Value(http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader("{}")))
		request.Header = http.Header{"Authorization": {"Bearer " + c.config.SelectToken("")}, "Content-Type": {"application/json"}}
		request.Header.Set(client.DirectoryRevisionHeader, header)
		response, err := httpClient.Do(request)
		require.NoError(t, err)
		if response.Body.Close(); response.StatusCode != expectedStatus {
			t.Errorf("revision %s: status = %d, expected %d", header, response.StatusCode, expectedStatus)
		}
	}
}
