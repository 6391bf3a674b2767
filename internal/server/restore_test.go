package server

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/grpc/codes"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/durable"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory/directorypb"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/server/backup"
	"github.com/kobalt-orbital/umbra/internal/server/submission"
)

func (c *testCluster) createBackup() *backup.File {
	var content []byte
	stream := require.Value(umbrav1.NewBackupServiceClient(c.operator).CreateBackup(c.t.Context(), &umbrav1.CreateBackupRequest{}))
	for response, err := stream.Recv(); !errors.Is(err, io.EOF); response, err = stream.Recv() {
		content = append(content, require.Value(response, err).Data...)
	}
	path := filepath.Join(c.t.TempDir(), "ledger.backup")
	requireCode(c.t, codes.OK, os.WriteFile(path, content, 0o600))
	file := require.Value(backup.Open(path))
	c.t.Cleanup(func() { file.Close() })
	return file
}

// restoreServers restores and starts the nodes in order, and returns the number of restored shards.
// A node without credentials gets them from the backup.
func (c *testCluster) restoreServers(file *backup.File, servers []*directorypb.Server, names ...string) (shardCount int) {
	lostCount := 0
	for _, name := range names {
		config, options := c.nodes[name].config, RestoreOptions{Servers: servers}
		if durable.RequireEmpty(config.CredentialsDirectory) == nil {
			options.Name = name
			lostCount++
		}
		shards, _, err := RestoreBackup(c.t.Context(), config, file, options)
		requireCode(c.t, codes.OK, err)
		shardCount += len(shards)
		c.startServer(name)
	}
	if lostCount == len(c.nodes) {
		c.config.OperatorToken = require.Value(require.Value(provision.OpenCluster(c.nodes[names[0]].config.CredentialsDirectory)).IssueToken(auth.RoleOperator, "rescue"))
		c.connect()
	}
	c.waitUntilReady()
	require.WaitUntil(c.t, "every server accepts the same tokens", func() bool {
		return !slices.ContainsFunc(names, func(name string) bool {
			return c.nodes[name].server.loadView().TokenKeyGeneration != c.nodes[names[0]].server.loadView().TokenKeyGeneration
		})
	})
	return shardCount
}

func (c *testCluster) waitUntilConverged() {
	c.waitForStatus("every shard has its replicas", func(cluster *umbrav1.GetClusterResponse) bool {
		return !slices.ContainsFunc(cluster.Shards, func(shard *umbrav1.ShardStatus) bool { return !shard.Converged })
	})
}

func TestRestoreOntoOtherServersAndAddresses(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 3, provision.Options{ShardCount: 2}), t.Context()
	require.Value(c.tenant.Submit(ctx, "kept", newTestSpec(10)))
	file := c.createBackup()
	for name := range c.nodes {
		c.destroyServer(name)
	}
	// s0 and s1 were the first replicas. s0 is gone, s1 has moved, and t0 is new.
	c.addNode("s1")
	c.addNode("t0")
	var servers []*directorypb.Server
	c.config.Endpoints = nil
	for _, name := range []string{"s1", "s2", "t0"} {
		servers = append(servers, &directorypb.Server{Name: name, Address: c.nodes[name].address})
		c.config.Endpoints = append(c.config.Endpoints, c.nodes[name].address)
	}
	if shardCount := c.restoreServers(file, servers, "t0", "s1", "s2"); shardCount != 2 {
		t.Fatalf("restored shard count = %d, expected 2", shardCount)
	}
	c.connect()
	c.waitUntilConverged()
	require.Value(c.tenant.Tasks.GetTask(ctx, &umbrav1.GetTaskRequest{RequestId: "kept"}))
	if !c.nodes["t0"].server.loadView().IsRevoked(pki.Identity{Role: pki.RoleServer, Name: "s0", Generation: 1}) {
		t.Error("the certificate of the omitted server is not revoked")
	}
}

func TestRestoreReconcilesSurvivingAndBackedUpDirectories(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 3, provision.Options{}), t.Context()
	file := c.createBackup()
	revoked := require.Value(c.operator.Tokens.CreateToken(ctx, &umbrav1.CreateTokenRequest{Role: umbrav1.Role_ROLE_MONITOR}))
	require.Value(c.operator.Tokens.RevokeToken(ctx, &umbrav1.RevokeTokenRequest{Id: revoked.Info.Id}))
	// The surviving copies now prefer another first replica than the backup.
	require.Value(c.operator.Cluster.SetReplicas(ctx, &umbrav1.SetReplicasRequest{Servers: []string{"s1", "s0", "s2"}}))
	for name := range c.nodes {
		c.destroyServer(name)
	}
	requireCode(t, codes.OK, os.RemoveAll(c.nodes["s0"].config.CredentialsDirectory))
	if shardCount := c.restoreServers(file, nil, "s0", "s1", "s2"); shardCount != 1 {
		t.Fatalf("%d servers restored shard 0, expected 1", shardCount)
	}
	c.waitUntilConverged()
	require.WaitUntil(t, "the server with the backup's directory refuses the revoked token", func() bool {
		return isTokenRevoked(c.nodes["s0"].server.loadView(), revoked.Info.Id, 0)
	})
}

func TestRevocationAfterARestoreCoversCertificatesThatTheBackupLacks(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	file := c.createBackup()
	for _, platform := range []string{"p0", "p1", "p2"} {
		require.Value(c.operator.Cluster.AddPlatform(ctx, &umbrav1.AddPlatformRequest{Platform: platform}))
	}
	agent := c.joinNode(&umbrav1.CreateJoinTokenRequest{Role: umbrav1.NodeRole_NODE_ROLE_AGENT, Name: "p0-c0"}, t.TempDir())
	c.destroyServer("s0")
	requireCode(t, codes.OK, os.RemoveAll(c.nodes["s0"].config.CredentialsDirectory))
	c.restoreServers(file, nil, "s0")
	require.Value(c.operator.Cluster.RevokeNode(ctx, &umbrav1.RevokeNodeRequest{Role: umbrav1.NodeRole_NODE_ROLE_AGENT, Name: "p0-c0", Force: true}))
	if !c.nodes["s0"].server.loadView().IsRevoked(agent.Identity()) {
		t.Errorf("the certificate of generation %d is still valid", agent.Identity().Generation)
	}
}

func TestHomeThatLostAPointerDoesNotDecideTheRequestAgain(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 2, provision.Options{ShardCount: 2, ReplicaCount: 1, Platforms: []string{"p0", "p1", "p2", "p3"}}), t.Context()
	c.publishCells("p0", "p1")
	home, oldData := c.nodes["s0"].config, t.TempDir()
	c.killServer("s0")
	requireCode(t, codes.OK, os.CopyFS(oldData, os.DirFS(home.DataDirectory)))
	c.startServer("s0")
	const taskCount = 4 * submission.ImportPageSize
	var requests []*umbrav1.SubmitTaskRequest
	for index := range taskCount {
		requests = append(requests, &umbrav1.SubmitTaskRequest{RequestId: fmt.Sprint("task-", index), Spec: newTestSpec(10, "p1")})
	}
	require.Value(c.tenant.SubmitMany(ctx, requests))
	c.destroyServer("s0")
	requireCode(t, codes.OK, errors.Join(os.CopyFS(home.DataDirectory, os.DirFS(oldData)), RecoverShard(ctx, home, 0)))
	c.startServer("s0")

	requireCode(t, codes.AlreadyExists, getError(c.tenant.Submit(ctx, c.findRequestID(0), newTestSpec(10, "p0"))))
	for _, request := range requests[:20] {
		require.Value(c.tenant.Tasks.GetTask(ctx, &umbrav1.GetTaskRequest{RequestId: request.RequestId}))
	}
	require.Value(c.tenant.Submit(ctx, "new", newTestSpec(10, "p0")))
	require.Value(umbrav1.NewBackupServiceClient(c.operator).FinishRestore(ctx, &umbrav1.FinishRestoreRequest{Force: true}))
	for _, request := range requests {
		require.Value(c.tenant.Tasks.GetTask(ctx, &umbrav1.GetTaskRequest{RequestId: request.RequestId}))
	}
	if listedCount := len(collectAll(c.tenant.ListTasks(ctx, nil))); listedCount != taskCount+1 {
		t.Errorf("%d tasks are listed, expected %d", listedCount, taskCount+1)
	}
}

func TestRestoreWithoutSurvivingCredentialsRevivesNoRevocation(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	createToken := func() *umbrav1.CreateTokenResponse {
		return require.Value(c.operator.Tokens.CreateToken(ctx, &umbrav1.CreateTokenRequest{Role: umbrav1.Role_ROLE_OPERATOR}))
	}
	earlier := createToken()
	agent := c.joinNode(&umbrav1.CreateJoinTokenRequest{Role: umbrav1.NodeRole_NODE_ROLE_AGENT, Name: "p0-c0"}, t.TempDir())
	peer := c.joinNode(&umbrav1.CreateJoinTokenRequest{Role: umbrav1.NodeRole_NODE_ROLE_AGENT, Name: "p0-c1"}, t.TempDir())
	file := c.createBackup()
	later := createToken()
	require.Value(c.operator.Tokens.RevokeToken(ctx, &umbrav1.RevokeTokenRequest{Ids: []string{earlier.Info.Id, later.Info.Id}}))
	require.Value(c.operator.Cluster.RevokeNode(ctx, &umbrav1.RevokeNodeRequest{Role: umbrav1.NodeRole_NODE_ROLE_AGENT, Name: "p0-c0", Force: true}))
	c.renewCredentials(peer)
	c.destroyServer("s0")
	require.NoError(t, os.RemoveAll(c.nodes["s0"].config.CredentialsDirectory))

	c.restoreServers(file, nil, "s0")

	for _, revoked := range []string{earlier.Token, later.Token} {
		requireCode(t, codes.Unauthenticated, getError(c.operator.WithToken(revoked).Tokens.GetIdentity(ctx, &umbrav1.GetIdentityRequest{})))
	}
	c.renewCredentials(peer)
	if !c.nodes["s0"].server.loadView().IsRevoked(agent.Identity()) {
		t.Error("the certificate of the revoked agent is valid again")
	}
}
