package server

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"testing"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/server/backup"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

func (c *testCluster) isArchiveConnected(shardID uint32) bool {
	setting, _ := c.nodes["s0"].server.shards.ReadSetting(c.t.Context(), shardID, archiveConnectedKey)
	return len(setting.GetValue()) > 0
}

// requireArchived calls call, and then requires that the archive at path has the commits of shardID, unless the archiver was too slow to stay connected.
func (c *testCluster) requireArchived(path string, shardID uint32, call func() error) {
	c.t.Helper()
	require.WaitUntil(c.t, "the archiver stays connected during a call", func() bool {
		shards := c.nodes["s0"].server.shards
		before := require.Value(shards.ReadSetting(c.t.Context(), shardID, archiveConnectedKey))
		if before.Revision == 0 {
			return false
		}
		sequence := require.Value(shards.Query(c.t.Context(), shardID, &shardpb.Query{})).Sequence
		require.NoError(c.t, call())
		copiedPath := c.t.TempDir()
		require.NoError(c.t, os.CopyFS(copiedPath, os.DirFS(path)))
		if require.Value(shards.ReadSetting(c.t.Context(), shardID, archiveConnectedKey)).Revision != before.Revision {
			return false
		}
		if actual := require.Value(backup.Verify(copiedPath))[shardID].Sequence; actual <= sequence {
			c.t.Fatalf("the archive has sequence=%d of shard %d after the call, expected more than %d", actual, shardID, sequence)
		}
		return true
	})
}

func TestRareCallReturnsOnlyOnceItIsArchived(t *testing.T) {
	t.Parallel()
	c, archiver, _ := startArchivedCluster(t, 1, provision.Options{ShardCount: 2})
	ctx := t.Context()

	c.requireArchived(archiver.Directory, 0, func() error {
		return getError(c.operator.Tenants.SetQuota(ctx, &umbrav1.SetQuotaRequest{Tenant: "other", Quota: &umbrav1.Quota{}}))
	})
	c.requireArchived(archiver.Directory, 0, func() error {
		return getError(c.operator.Cluster.RevokeNode(ctx, &umbrav1.RevokeNodeRequest{Role: umbrav1.NodeRole_NODE_ROLE_AGENT, Name: "stolen", Force: true}))
	})
	c.requireArchived(archiver.Directory, 0, func() error {
		return getError(c.operator.Cluster.AddPlatform(ctx, &umbrav1.AddPlatformRequest{Platform: "p7"}))
	})
	c.requireArchived(archiver.Directory, 1, func() error {
		return getError(c.operator.Fleet.DrainCell(ctx, &umbrav1.DrainCellRequest{Cell: "p1-c0"}))
	})
	c.requireArchived(archiver.Directory, 0, func() error {
		return getError(c.operator.Policy.UpdatePolicy(ctx, &umbrav1.UpdatePolicyRequest{Policy: &umbrav1.Policy{TaskRetention: durationpb.New(time.Hour)}}))
	})

	// No cell has an agent, so the task is rejected at each deadline.
	requestID, spec := c.listRequestIDs(1, 1)[0], newTestSpec(10, "p1")
	spec.Duration, spec.Deadline = durationpb.New(time.Millisecond), timestamppb.New(time.Now().Add(time.Second))
	require.Value(c.tenant.Submit(ctx, requestID, spec))
	waitForState(t, c.tenant, requestID, umbrav1.TaskState_TASK_STATE_REJECTED)
	c.requireArchived(archiver.Directory, 1, func() error {
		waitForState(t, c.tenant, requestID, umbrav1.TaskState_TASK_STATE_REJECTED)
		changes := &umbrav1.TaskChanges{Deadline: timestamppb.New(time.Now().Add(20 * time.Second))}
		return getError(c.tenant.Tasks.RequeueTask(ctx, &umbrav1.RequeueTaskRequest{RequestId: requestID, Changes: changes}))
	})

	file := require.Value(backup.Open(archiver.Directory))
	defer file.Close()
	if _, hasPlatform := file.Directory().Platforms["p7"]; !hasPlatform || file.Directory().RevokedNodes["agent/stolen"] == 0 {
		t.Errorf("the archived directory has platforms=%v and revoked_nodes=%v, expected p7 and agent/stolen", file.Directory().Platforms, file.Directory().RevokedNodes)
	}
}

func TestCallsOutlastTheArchiverAndWaitAgainAtItsReturn(t *testing.T) {
	t.Parallel()
	c, archiver, stopArchiver := startArchivedCluster(t, 1, provision.Options{})
	drainCell := func() error {
		return getError(c.operator.Fleet.DrainCell(t.Context(), &umbrav1.DrainCellRequest{Cell: "p0-c0"}))
	}
	c.requireArchived(archiver.Directory, 0, drainCell)
	stopArchiver()

	require.NoError(t, drainCell())

	if c.isArchiveConnected(0) {
		t.Fatal("the shard still has the mark of an archiver")
	}
	c.startArchiver(archiver)
	c.requireArchived(archiver.Directory, 0, drainCell)
}

func TestCallsThatAwaitTheArchive(t *testing.T) {
	for method, expected := range map[string]bool{
		umbrav1.TaskService_RequeueTask_FullMethodName:           true,
		umbrav1.TaskService_ApproveTask_FullMethodName:           true,
		umbrav1.TokenService_RevokeToken_FullMethodName:          true,
		umbrav1.PolicyService_UpdatePolicy_FullMethodName:        true,
		umbrav1.TenantService_SetQuota_FullMethodName:            true,
		umbrav1.ScheduleService_CreateSchedule_FullMethodName:    true,
		umbrav1.WebhookService_CreateWebhook_FullMethodName:      true,
		umbrav1.TaskService_CancelTask_FullMethodName:            true,
		umbrav1.TaskService_UpdateTask_FullMethodName:            true,
		umbrav1.ArtifactService_DeleteArtifact_FullMethodName:    true,
		umbrav1.TaskService_SubmitTask_FullMethodName:            false,
		umbrav1.TelemetryService_PublishTelemetry_FullMethodName: false,
		umbrav1.ArtifactService_UploadArtifact_FullMethodName:    false,
		umbrav1.BackupService_ReadChanges_FullMethodName:         false,
	} {
		if actual := awaitsArchive(t.Context(), method, roleOperator); actual != expected {
			t.Errorf("awaitsArchive(%s) = %t, expected %t", method, actual, expected)
		}
	}
	if awaitsArchive(t.Context(), umbrav1.TaskService_CancelTask_FullMethodName, roleTenant) {
		t.Error("the cancellation of a tenant awaits the archive")
	}
	nodeCtx := peer.NewContext(t.Context(), &peer.Peer{AuthInfo: credentials.TLSInfo{State: tls.ConnectionState{PeerCertificates: []*x509.Certificate{{}}}}})
	if !awaitsArchive(nodeCtx, umbrav1.ArtifactService_UploadArtifact_FullMethodName, roleAgent) {
		t.Error("the upload of an agent does not await the archive")
	}
}
