package server

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/codes"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/server/backup"
	"github.com/kobalt-orbital/umbra/internal/shard"
)

// newArchiver returns an archiver whose configuration stays as it is now.
func (c *testCluster) newArchiver() backup.Archiver {
	config := &client.Config{Endpoints: slices.Clone(c.config.Endpoints), CAFile: filepath.Join(c.t.TempDir(), "ca.pem"), Token: c.config.OperatorToken}
	require.NoError(c.t, os.WriteFile(config.CAFile, require.Value(os.ReadFile(c.config.CAFile)), 0o600))
	return backup.Archiver{
		LoadConfig: func() (*client.Config, error) { return config, nil }, Directory: c.t.TempDir(),
		Logger: slog.New(slog.NewTextHandler(c.t.Output(), nil)), MinSegmentBytes: backup.DefaultMinSegmentBytes,
	}
}

func (c *testCluster) startArchiver(archiver backup.Archiver) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := archiver.Run(ctx); err != nil {
			c.t.Error(err)
		}
	})
	stop = func() { cancel(); running.Wait() }
	c.t.Cleanup(stop)
	return stop
}

// submitAndWaitForArchive submits a task to a shard, and returns once the archive at path has every task of that shard.
func (c *testCluster) submitAndWaitForArchive(path string, shardID uint32, expectedTaskCount int) {
	c.t.Helper()
	require.Value(c.tenant.Submit(c.t.Context(), c.listRequestIDs(shardID, expectedTaskCount)[expectedTaskCount-1], newTestSpec(10, fmt.Sprint("p", shardID))))
	require.WaitUntil(c.t, fmt.Sprintf("the archive has %d tasks of shard %d", expectedTaskCount, shardID), func() bool {
		summaries, err := backup.Verify(path)
		return err == nil && summaries[shardID].UnfinishedTaskCount == expectedTaskCount
	})
}

// startArchivedCluster returns a cluster in which shard N has the platform pN.
func startArchivedCluster(t *testing.T, serverCount int, options provision.Options) (_ *testCluster, _ backup.Archiver, stopArchiver func()) {
	c := startTestCluster(t, serverCount, options)
	for shardID := range c.nodes["s0"].server.loadView().ShardCount {
		require.Value(c.operator.Cluster.AddPlatform(t.Context(), &umbrav1.AddPlatformRequest{Platform: fmt.Sprint("p", shardID), Shard: &shardID}))
		c.publishCells(fmt.Sprint("p", shardID))
	}
	archiver := c.newArchiver()
	stopArchiver = c.startArchiver(archiver)
	c.submitAndWaitForArchive(archiver.Directory, 0, 1)
	return c, archiver, stopArchiver
}

// rotateAuthority runs step, gives the test's clients the new authorities, and waits until s0 has followed.
func (c *testCluster) rotateAuthority(step umbrav1.RotationStep) {
	var response *umbrav1.RotateAuthorityResponse
	require.WaitUntil(c.t, step.String()+" is allowed", func() bool {
		response, _ = c.operator.Cluster.RotateAuthority(c.t.Context(), &umbrav1.RotateAuthorityRequest{Step: step})
		return response != nil
	})
	require.NoError(c.t, os.WriteFile(c.config.CAFile, []byte(response.AuthoritiesPem), 0o600))
	c.connect()
}

func (c *testCluster) finishRotationAndRestart() {
	c.rotateAuthority(umbrav1.RotationStep_ROTATION_STEP_SIGN)
	c.rotateAuthority(umbrav1.RotationStep_ROTATION_STEP_FINISH)
	c.killServer("s0")
	c.startServer("s0")
}

func TestArchiverOutlastsItsAuthority(t *testing.T) {
	t.Parallel()
	c, archiver, stopArchiver := startArchivedCluster(t, 1, provision.Options{})
	c.rotateAuthority(umbrav1.RotationStep_ROTATION_STEP_TRUST)
	c.submitAndWaitForArchive(archiver.Directory, 0, 2)

	c.finishRotationAndRestart()

	c.submitAndWaitForArchive(archiver.Directory, 0, 3)
	stopArchiver()
	c.startArchiver(archiver)
	c.submitAndWaitForArchive(archiver.Directory, 0, 4)
}

func TestArchiverThatHasMissedARotationFails(t *testing.T) {
	t.Parallel()
	c, archiver, stopArchiver := startArchivedCluster(t, 1, provision.Options{})
	stopArchiver()
	c.rotateAuthority(umbrav1.RotationStep_ROTATION_STEP_TRUST)
	c.finishRotationAndRestart()

	if err := archiver.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "ca_file") || !strings.Contains(err.Error(), "unknown authority") {
		t.Errorf("Run = %v, expected an error that names ca_file and the authority", err)
	}
}

func TestArchiverOutlastsItsServers(t *testing.T) {
	t.Parallel()
	c, archiver, stopArchiver := startArchivedCluster(t, 1, provision.Options{})
	c.joinServer("s1")
	c.submitAndWaitForArchive(archiver.Directory, 0, 2)
	requestIDs := c.listRequestIDs(0, 4)

	require.NoError(t, c.operator.RemoveServer(t.Context(), "s0", "s1"))
	c.killServer("s0")

	for index := 2; index < 4; index++ {
		require.Value(c.tenant.Submit(t.Context(), requestIDs[index], newTestSpec(10)))
		require.WaitUntil(t, "the archive has "+requestIDs[index], func() bool {
			summaries, err := backup.Verify(archiver.Directory)
			return err == nil && summaries[0].UnfinishedTaskCount == index+1
		})
		stopArchiver()
		stopArchiver = c.startArchiver(archiver)
	}
}

func TestArchiverFailsWithAnInvalidToken(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	token := require.Value(c.operator.Tokens.CreateToken(t.Context(), &umbrav1.CreateTokenRequest{Role: umbrav1.Role_ROLE_OPERATOR}))
	require.Value(c.operator.Tokens.RevokeToken(t.Context(), &umbrav1.RevokeTokenRequest{Id: token.Info.Id}))
	c.config.OperatorToken = token.Token

	requireCode(t, codes.Unauthenticated, c.newArchiver().Run(t.Context()))
}

func TestRestartedArchiverFollowsTheShardsThatAreUp(t *testing.T) {
	t.Parallel()
	for downShard := range uint32(2) {
		t.Run(fmt.Sprint("shard ", downShard, " is down"), func(t *testing.T) {
			t.Parallel()
			c, archiver, stopArchiver := startArchivedCluster(t, 2, provision.Options{ShardCount: 2, ReplicaCount: 1})
			c.submitAndWaitForArchive(archiver.Directory, 1, 1)
			requestID := c.listRequestIDs(1-downShard, 2)[1]
			stopArchiver()
			c.killServer(fmt.Sprint("s", downShard))

			c.startArchiver(archiver)

			require.Value(c.tenant.Submit(t.Context(), requestID, newTestSpec(10, fmt.Sprint("p", 1-downShard))))
			require.WaitUntil(t, "the archive has the task", func() bool {
				summaries, err := backup.Verify(archiver.Directory)
				return err == nil && summaries[1-downShard].UnfinishedTaskCount == 2
			})
		})
	}
}

func TestGenerationContinuesUntilTheNextHasItsBase(t *testing.T) {
	t.Parallel()
	c, archiver, _ := startArchivedCluster(t, 3, provision.Options{ShardCount: 3, ReplicaCount: 1})
	c.killServer("s1")
	c.killServer("s2")
	require.NoError(t, RecoverShard(t.Context(), c.nodes["s1"].config, 1))
	c.startServer("s1")
	require.WaitUntil(t, "the recovered shard answers", func() bool {
		return getError(umbrav1.NewBackupServiceClient(c.operator).ReadChanges(t.Context(), &umbrav1.ReadChangesRequest{Shard: 1})) == nil
	})

	// Shard 2 is down, so the new generation that shard 1 needs cannot have a base.
	for taskCount := 2; taskCount < 10; taskCount++ {
		c.submitAndWaitForArchive(archiver.Directory, 0, taskCount)
	}

	c.startServer("s2")
	c.submitAndWaitForArchive(archiver.Directory, 1, 1)
	if generations := require.Value(filepath.Glob(archiver.Directory + "/*.generation")); len(generations) != 2 {
		t.Errorf("generations = %q, expected 2", generations)
	}
}

func TestRestartedArchiverReplacesADamagedEarlierSegment(t *testing.T) {
	t.Parallel()
	c, archiver, stopArchiver := startArchivedCluster(t, 1, provision.Options{})
	stopArchiver()
	segmentPath := slices.Max(require.Value(filepath.Glob(archiver.Directory + "/*/*.segment")))
	stopArchiver = c.startArchiver(archiver)
	c.submitAndWaitForArchive(archiver.Directory, 0, 2)
	stopArchiver()
	data := require.Value(os.ReadFile(segmentPath))
	data[len(data)-1] ^= 1
	require.NoError(t, os.WriteFile(segmentPath, data, 0o600))

	c.startArchiver(archiver)

	c.submitAndWaitForArchive(archiver.Directory, 0, 3)
}

func TestArchiverBeginsANewGenerationForARecreatedCluster(t *testing.T) {
	t.Parallel()
	c, archiver, stopArchiver := startArchivedCluster(t, 1, provision.Options{})
	if refusal := c.registerWithLedger(0, nil); refusal != nil {
		t.Fatalf("refusal = %v, expected none", refusal)
	}
	c.submitAndWaitForArchive(archiver.Directory, 0, 2)
	stopArchiver()
	c.destroyServer("s0")
	require.NoError(t, shard.Bootstrap(vfs.Default, directory.JoinShardPath(c.nodes["s0"].config.DataDirectory, 0), []string{"s0"}))
	c.startServer("s0")
	c.publishCells("p0")
	// The new ledger overtakes the archive's sequence.
	const taskCount = 100
	for _, requestID := range c.listRequestIDs(0, taskCount-1) {
		require.Value(c.tenant.Submit(t.Context(), requestID, newTestSpec(10)))
	}

	c.startArchiver(archiver)

	c.submitAndWaitForArchive(archiver.Directory, 0, taskCount)
	if summaries := require.Value(backup.Verify(filepath.Join(archiver.Directory, "00000001.generation"))); summaries[0].UnfinishedTaskCount != 2 {
		t.Errorf("the first generation has %d tasks, expected 2", summaries[0].UnfinishedTaskCount)
	}
}
