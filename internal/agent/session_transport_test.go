package agent

import (
	"net"
	"path/filepath"
	"testing"

	"google.golang.org/grpc"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

type keepaliveService struct {
	agentpb.UnimplementedAgentServiceServer
}

func (keepaliveService) OpenSession(stream agentpb.AgentService_OpenSessionServer) error {
	return stream.Send(&agentpb.SessionResponse{LedgerTime: 7})
}

func TestSessionUsesGRPCWithAServerThatKnowsNoOtherProtocol(t *testing.T) {
	listener, directory := require.Value(net.Listen("tcp", "127.0.0.1:0")), t.TempDir()
	node := provision.Server{Name: "s0", Address: listener.Addr().String(), CredentialsDirectory: filepath.Join(directory, "credentials"), DataDirectory: filepath.Join(directory, "data")}
	cluster := require.Value(provision.InitializeCluster(provision.Options{Servers: []provision.Server{node}}))
	server := grpc.NewServer(require.Value(pki.LoadCredentials(node.CredentialsDirectory)).NewServerOption(pki.ExpectRole(pki.RoleAgent)))
	agentpb.RegisterAgentServiceServer(server, keepaliveService{})
	go server.Serve(listener) //nolint:errcheck // Stop ends it.
	defer server.Stop()
	a := &agent{Config: Config{Dial: new(net.Dialer).DialContext}}
	a.Credentials = require.Value(cluster.IssueCredentials(t.TempDir(), pki.Identity{Role: pki.RoleAgent, Name: "p0-c0", Cells: []string{"p0-c0"}}))
	connection := require.Value(a.dialServer(node.Address))
	defer connection.Close()

	response := &agentpb.SessionResponse{}
	if err := require.Value(a.openSession(t.Context(), node.Address, connection)).RecvMsg(response); err != nil || response.LedgerTime != 7 {
		t.Errorf("response = %v with error %v, expected ledger_time=7", response, err)
	}
}
