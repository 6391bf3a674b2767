package server

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

func TestServerDoesNotStartAfterAnInterruptedRecovery(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	config := c.nodes["s0"].config
	c.killServer("s0")
	interrupted, interrupt := context.WithCancel(t.Context())
	interrupt()
	if err := RecoverShard(interrupted, config, 0); !errors.Is(err, context.Canceled) {
		t.Fatalf("RecoverShard = %v, expected an interruption", err)
	}

	if server, err := Start(config); err == nil {
		t.Fatalf("the server has started; Close = %v", server.Close())
	} else if !strings.Contains(err.Error(), "interrupted") {
		t.Fatalf("Start = %v, expected an error that names the interruption", err)
	}

	require.NoError(t, RecoverShard(t.Context(), config, 0))
	c.startServer("s0")
	c.waitUntilReady()
}

func TestRestoreReconcilesAShardThatTheBackupLacks(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	file := c.createBackup()
	c.addShard(1, []string{"s0"}, "p2")
	readSequence := func() uint64 {
		return require.Value(c.nodes["s0"].server.shards.Query(ctx, 1, &shardpb.Query{})).Sequence
	}
	lostSequence := readSequence()
	c.destroyServer("s0")

	c.restoreServers(file, nil, "s0")

	reports := require.Value(umbrav1.NewBackupServiceClient(c.operator).GetRestore(ctx, &umbrav1.GetRestoreRequest{})).Reports
	if sequence := readSequence(); len(reports) != 2 || reports[1].CellsWithoutInventory != 1 || sequence <= lostSequence {
		t.Errorf("reports = %v and sequence = %d, expected shard 1 to await p2, after sequence %d", reports, sequence, lostSequence)
	}
}

func TestAutomaticChangesAfterARestoreDoNotOvertakeASurvivingDirectory(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 2, provision.Options{}), t.Context()
	revoked := require.Value(c.operator.Tokens.CreateToken(ctx, &umbrav1.CreateTokenRequest{Role: umbrav1.Role_ROLE_MONITOR}))
	file := c.createBackup()
	require.Value(c.operator.Tokens.RevokeToken(ctx, &umbrav1.RevokeTokenRequest{Id: revoked.Info.Id}))
	hasRevocation := func(name string) func() bool {
		return func() bool {
			_, isListed := c.nodes[name].server.loadView().RevokedTokens[revoked.Info.Id]
			return isListed
		}
	}
	require.WaitUntil(t, "s1 has the revocation", hasRevocation("s1"))
	c.destroyServer("s0")
	c.destroyServer("s1")
	require.NoError(t, os.RemoveAll(c.nodes["s0"].config.CredentialsDirectory))
	_, _, err := RestoreBackup(ctx, c.nodes["s0"].config, file, RestoreOptions{Name: "s0"})
	require.NoError(t, err)
	c.startServer("s0")
	for index := range 3 {
		require.WaitUntil(t, "s0 has changed the directory", func() bool {
			return c.nodes["s0"].server.commitDirectory(ctx, nil, func(edited directory.Directory) error {
				return addPlatform(edited, fmt.Sprint("new", index), nil)
			}) == nil
		})
	}

	c.restoreServers(file, nil, "s1")

	require.WaitUntil(t, "s0 has the revocation", hasRevocation("s0"))
}

func TestSlotsThatLeaveARecoveredShardKeepTheirPointers(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 2, provision.Options{ShardCount: 2, ReplicaCount: 1, Platforms: []string{"p0", "p1", "p2", "p3"}}), t.Context()
	c.publishCells("p0", "p1")
	c.addShard(2, []string{"s1"}, "p4", "p5", "p6", "p7")
	home, oldData := c.nodes["s0"].config, t.TempDir()
	c.killServer("s0")
	require.NoError(t, os.CopyFS(oldData, os.DirFS(home.DataDirectory)))
	c.startServer("s0")
	requestIDs := c.listRequestIDs(0, 30)
	for _, requestID := range requestIDs {
		require.Value(c.tenant.Submit(ctx, requestID, newTestSpec(10, "p1")))
	}
	c.destroyServer("s0")
	require.NoError(t, errors.Join(os.CopyFS(home.DataDirectory, os.DirFS(oldData)), RecoverShard(ctx, home, 0)))
	c.startServer("s0")

	require.Value(c.operator.Cluster.RebalanceSlots(ctx, &umbrav1.RebalanceSlotsRequest{}))
	require.WaitUntil(t, "the move has ended", func() bool { return len(c.nodes["s0"].server.loadView().PreviousSlots) == 0 })

	for _, requestID := range requestIDs {
		requireCode(t, codes.OK, getError(c.tenant.Tasks.GetTask(ctx, &umbrav1.GetTaskRequest{RequestId: requestID})))
	}
}

// snapshotHook calls beforeSnapshot when a backup asks for a shard's sequence.
type snapshotHook struct {
	shardclient.Transport
	beforeSnapshot func()
}

func (h snapshotHook) Query(ctx context.Context, shard uint32, query *shardpb.Query) (*shardpb.QueryResult, error) {
	if query.Kind == nil {
		h.beforeSnapshot()
	}
	return h.Transport.Query(ctx, shard, query)
}

type discardingBackupStream struct {
	grpc.ServerStream
	ctx context.Context
}

func (s discardingBackupStream) Context() context.Context               { return s.ctx }
func (discardingBackupStream) Send(*umbrav1.CreateBackupResponse) error { return nil }

func TestBackupFailsIfASealingKeyIsAddedMeanwhile(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	server := c.nodes["s0"].server
	cache := &directoryCache{name: server.name, logger: server.logger, credentials: server.credentials, credentialsDirectory: t.TempDir(), dial: server.dial}
	defer cache.peers.close()
	cache.currentView.Store(server.loadView())
	cache.shards.Transport = snapshotHook{server.router, sync.OnceFunc(func() {
		require.Value(c.operator.Tokens.RotateTokenKey(ctx, &umbrav1.RotateTokenKeyRequest{Step: umbrav1.KeyRotationStep_KEY_ROTATION_STEP_BEGIN}))
	})}
	backups := &backupService{directoryCache: cache, ledgerClock: server.ledgerClock, lifetime: ctx}

	err := backups.CreateBackup(nil, discardingBackupStream{ctx: context.WithValue(ctx, callerKey{}, &caller{claims: &auth.Claims{}})})

	requireCode(t, codes.Aborted, err)
}

func TestRestoreIssuesLostCredentialsFromACopiedDirectory(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	file, config := c.createBackup(), c.nodes["s0"].config
	rotated := c.nodes["s0"].server.loadView().Edit()
	rotated.Authorities[0] = require.Value(directory.GenerateAuthority())
	c.destroyServer("s0")
	config.CredentialsDirectory = filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, errors.Join(os.Mkdir(config.CredentialsDirectory, 0o700), rotated.Save(config.CredentialsDirectory)))

	_, _, err := RestoreBackup(t.Context(), config, file, RestoreOptions{Name: "s0"})

	require.NoError(t, err)
	if !require.Value(rotated.HasSigned(require.Value(pki.LoadCredentials(config.CredentialsDirectory)).Certificate())) {
		t.Error("the certificate is not from the authority that replaced the backup's")
	}
}
