package simulator

import (
	"context"
	"log/slog"
	"sync"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

func TestAgentOfAnotherProtocolVersionGetsItsReadings(t *testing.T) {
	serverAddress := listenLoopback(t).Addr().String()
	cluster := require.Value(provision.InitializeCluster(provision.Options{Servers: []provision.Server{{Name: "s0", Address: serverAddress, CredentialsDirectory: t.TempDir(), DataDirectory: t.TempDir()}}}))
	hardware := require.Value(cluster.IssueCredentials(t.TempDir(), pki.Identity{Role: pki.RoleHardware, Name: "simulator"}))
	agent := require.Value(cluster.IssueCredentials(t.TempDir(), pki.Identity{Role: pki.RoleAgent, Name: "p0-c0", Cells: []string{"p0-c0"}}))
	servers := require.Value(grpc.NewClient(serverAddress, grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer servers.Close()
	apiListener, backplaneListener := listenLoopback(t), listenLoopback(t)
	ctx, cancel := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	defer serving.Wait()
	defer cancel()
	serving.Go(func() {
		config := Config{Fleet: scenario.NewFleet(1, 1), DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
		_ = Serve(ctx, config, hardware, servers, apiListener, backplaneListener)
	})
	tlsConfig := agent.NewClientConfig(pki.ExpectRole(pki.RoleHardware))
	tlsConfig.NextProtos = []string{"umbra-99", "h2"}
	connection := require.Value(grpc.NewClient(apiListener.Addr().String(), grpc.WithTransportCredentials(credentials.NewTLS(tlsConfig))))
	defer connection.Close()

	stream := require.Value(umbrav1.NewHardwareServiceClient(connection).Sense(ctx))
	_ = stream.Send(&umbrav1.SenseRequest{Attachments: []*umbrav1.CellAttachment{{Cell: "p0-c0"}}}) // Recv returns the cause of a failure.
	_, err := stream.Recv()

	require.NoError(t, err)
}
