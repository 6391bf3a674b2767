package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

func TestStateWhoseNamesExceedAMessageIsListedInPages(t *testing.T) {
	t.Parallel()
	const fileCount = 20_000
	cluster, ctx := clustertest.Start(t, devcluster.NewShape(3, 1)), t.Context()
	directory, spec := strings.Repeat(strings.Repeat("d", 249)+"/", 14), newTestSpec(500)
	spec.CheckpointMode = umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT
	spec.Driver = &umbrav1.TaskSpec_Exec{Exec: &umbrav1.ExecJob{Command: []string{
		"sh", "-c", fmt.Sprintf("mkdir -p %s && (cd %[1]s && seq %d | xargs touch) && umbra job checkpoint && exit 7", directory, fileCount),
	}}}
	require.Value(cluster.Tenant.Submit(ctx, "job", spec))
	require.WaitUntil(t, "the task has failed", func() bool {
		return client.IsFinished(require.Value(cluster.Tenant.Tasks.GetTask(ctx, &umbrav1.GetTaskRequest{RequestId: "job"})).Task.State)
	})

	files := require.Value(cluster.Tenant.ListStateFiles(ctx, "", "job"))

	expected := make([]string, fileCount)
	for index := range expected {
		expected[index] = fmt.Sprint(index + 1)
	}
	slices.Sort(expected)
	if !slices.EqualFunc(files, expected, func(file *umbrav1.OutputFile, name string) bool { return file.Name == directory+name }) {
		t.Errorf("the list has %d files, expected each of %d in order", len(files), fileCount)
	}
	unpaged := &umbrav1.ListOutputsRequest{RequestId: "job", CheckpointState: true}
	requireCode(t, codes.FailedPrecondition, getError(umbrav1.NewOutputServiceClient(cluster.Tenant).ListOutputs(ctx, unpaged)))
}
