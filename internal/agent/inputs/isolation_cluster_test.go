package inputs_test

import (
	"archive/tar"
	"bytes"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

func (c testCluster) uploadTree(t *testing.T, name string, files fstest.MapFS) {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	require.NoError(t, writer.AddFS(files))
	require.NoError(t, writer.Close())
	require.Value(c.Tenant.UploadArchive(t.Context(), "", name, bytes.NewReader(archive.Bytes()), int64(archive.Len()), nil))
}

func (c testCluster) testInputTimes(t *testing.T) {
	require.Value(c.Tenant.UploadArtifact(t.Context(), "", "timed-file", strings.NewReader("data"), 4, nil))
	c.uploadTree(t, "timed-tree", fstest.MapFS{"directory/file": {ModTime: time.Unix(1_500_000_000, 0)}})
	spec := newSpec("cd /umbra/inputs; stat -c %Y . timed-file timed-tree timed-tree/directory timed-tree/directory/file | uniq; find . -xdev -type f | wc -l", "timed-file", "timed-tree")
	c.runTask(t, "times", spec, "946684800\n1500000000\n2\n")
}

func (c testCluster) testLongPath(t *testing.T) {
	name := strings.Repeat(strings.Repeat("d", 199)+"/", 20) + strings.Repeat("f", 90)
	c.uploadTree(t, "long", fstest.MapFS{name: {Data: []byte("content")}})
	require.Value(c.Tenant.Submit(t.Context(), "long", newSpec("cd /umbra/inputs/long; cat "+name, "long")))
	require.WaitUntil(t, "the task succeeds", func() bool {
		return require.Value(c.Tenant.Tasks.GetTask(t.Context(), &umbrav1.GetTaskRequest{RequestId: "long"})).Task.State == umbrav1.TaskState_TASK_STATE_SUCCEEDED
	})
	c.finishTask(t, "long", "content")
}

func (c testCluster) testJobsShareNoLockOrChangeTime(t *testing.T) {
	require.Value(c.Tenant.UploadArtifact(t.Context(), "", "locked", strings.NewReader("data"), 4, nil))
	newLockingSpec := func(suffix string) *umbrav1.TaskSpec {
		spec := newSpec("exec 3< /umbra/inputs/locked 4< /usr/bin/env 5< /umbra/bin/umbra; flock -n 5; stat -c '%h %z' /umbra/inputs/locked; flock -n 3 && flock -n 4 && echo locked"+suffix, "locked")
		spec.Cells, spec.CheckpointMode = []string{"p1-c1"}, umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT
		return spec
	}
	require.Value(c.Tenant.Submit(t.Context(), "first-lock", newLockingSpec("; sleep 600")))
	var logs string
	require.WaitUntil(t, "the first job holds its locks", func() bool {
		_, logs = c.download(t, c.Config.TenantTokens[clustertest.TenantName], "/v1/logs?request_id=first-lock")
		return strings.HasSuffix(logs, "locked\n")
	})

	c.runTask(t, "second-lock", newLockingSpec(""), logs)
	spec := newSpec("flock -n /umbra/bin/umbra echo locked")
	spec.Cells = []string{"p1-c1"}
	c.runTask(t, "host-lock", spec, "locked\n")
	require.Value(c.Tenant.Tasks.CancelTask(t.Context(), &umbrav1.CancelTaskRequest{RequestId: "first-lock"}))
}
