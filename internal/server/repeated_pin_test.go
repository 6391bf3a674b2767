package server

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
	"github.com/kobalt-orbital/umbra/internal/planner/replication"
)

func TestRepeatedSubmissionOfAFinishedTaskDoesNotKeepAnArtifact(t *testing.T) {
	t.Parallel()
	cluster, ctx := clustertest.Start(t, devcluster.NewShape(3, 1)), t.Context()
	require.Value(cluster.Tenant.UploadArtifact(ctx, "", "data", strings.NewReader("data"), 4, nil))
	spec := newSpecWithEnvironment("")
	spec.PowerWatts, spec.Inputs = 1e5, []*umbrav1.Input{{Artifact: "data"}}
	require.Value(cluster.Tenant.Submit(ctx, "rejected", spec))

	// The deletion waits for the lease of the first submission. It must succeed whenever the repetition arrives.
	repetition := time.AfterFunc(replication.SubmissionLease*time.Millisecond/2, func() { _, _ = cluster.Tenant.Submit(ctx, "rejected", spec) })
	defer repetition.Stop()
	requireCode(t, codes.OK, getError(umbrav1.NewArtifactServiceClient(cluster.Tenant).DeleteArtifact(ctx, &umbrav1.DeleteArtifactRequest{Name: "data"})))
}

func TestPinBetweenTheUnpinAndTheDeletionIsCheckedAgain(t *testing.T) {
	for isTaskFinished, expected := range map[bool]codes.Code{true: codes.OK, false: codes.FailedPrecondition} {
		scanCount := 0
		releasePin := func() (bool, error) {
			scanCount++
			return scanCount == 1 || isTaskFinished, nil
		}
		requireCode(t, expected, deleteUnusedArtifact("data", releasePin, func() error {
			if scanCount > 1 && isTaskFinished {
				return nil
			}
			return status.Error(codes.FailedPrecondition, "the artifact is pinned")
		}))
	}
}
