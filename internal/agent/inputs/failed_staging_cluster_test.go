package inputs_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

func TestDrainKeepsAJobWhoseTargetFailsToStageItsInputs(t *testing.T) {
	const source, target = "p0-c0", "p1-c0"
	shape := devcluster.NewShape(2, 1)
	shape.ServerCount = 1
	c := testCluster{clustertest.Start(t, shape)}
	if reason := require.Value(c.Operator.Fleet.GetCell(t.Context(), &umbrav1.GetCellRequest{Cell: source})).Cell.ExecUnavailable; reason != "" {
		sandboxtest.SkipIfUnavailable(t, errors.New(reason))
	}
	// A file at the path of the cache's directory fails every staging, and no transfer of state.
	cellDirectory := filepath.Join(c.FindProcess(target).DataDirectory, "cells", target)
	require.NoError(t, errors.Join(os.MkdirAll(cellDirectory, 0o700), os.WriteFile(filepath.Join(cellDirectory, "inputs"), nil, 0o600)))
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "file"), nil, 0o600))
	require.Value(c.RunCommand(t, "artifact", "upload", "--tenant", clustertest.TenantName, directory, "--name", "tree"))
	spec := newSpec("while umbra job checkpoint; do sleep 0.2; done", "tree")
	spec.Cells, spec.CheckpointMode = []string{source}, umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT
	require.Value(c.Tenant.Submit(t.Context(), "job", spec))
	getTask := func() *umbrav1.Task {
		return require.Value(c.Tenant.Tasks.GetTask(t.Context(), &umbrav1.GetTaskRequest{RequestId: "job"})).Task
	}
	require.WaitUntil(t, "the job has a checkpoint", func() bool { return getTask().Checkpoint != nil })
	epoch := getTask().Epoch

	require.Value(c.Operator.Fleet.DrainCell(t.Context(), &umbrav1.DrainCellRequest{Cell: source}))

	// The first move may be aborted between two polls, so the source's log is the evidence.
	require.WaitUntil(t, "the move has ended", func() bool {
		return getTask().Epoch != epoch || bytes.Contains(require.Value(os.ReadFile(c.FindProcess(source).GetLogPath())), []byte("await_staging")) && getTask().Move == nil
	})
	if task := getTask(); task.Epoch != epoch {
		t.Errorf("task = %v, expected epoch=%d, since %s cannot start the job", task, epoch, target)
	}
}
