package agent

import (
	"net"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

func TestAgentRefusesAServerOfAnotherProtocolVersion(t *testing.T) {
	listener, directory := require.Value(net.Listen("tcp", "127.0.0.1:0")), t.TempDir()
	node := provision.Server{Name: "s0", Address: listener.Addr().String(), CredentialsDirectory: filepath.Join(directory, "credentials"), DataDirectory: filepath.Join(directory, "data")}
	cluster := require.Value(provision.InitializeCluster(provision.Options{Servers: []provision.Server{node}}))
	config := require.Value(pki.LoadCredentials(node.CredentialsDirectory)).NewPublicServerConfig(func([]string) string { return "h2" })
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(config)))
	go server.Serve(listener) //nolint:errcheck // Stop ends it.
	defer server.Stop()
	a := &agent{Config: Config{Dial: new(net.Dialer).DialContext}}
	a.Credentials = require.Value(cluster.IssueCredentials(t.TempDir(), pki.Identity{Role: pki.RoleAgent, Name: "p0-c0", Cells: []string{"p0-c0"}}))

	_, err := a.openSession(t.Context(), node.Address, a.Dial)

	if err == nil || !strings.Contains(err.Error(), "server/s0 does not use protocol version") {
		t.Errorf("error = %v, expected it to name the server and the protocol version", err)
	}
}
