package inputs_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

// findFile returns the path of a file with content below a directory of cell, or "".
func (c testCluster) findFile(cell, directory, content string) (foundPath string) {
	_ = filepath.WalkDir(filepath.Join(c.FindProcess(cell).DataDirectory, "cells", cell, directory), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() { // The agent changes the tree meanwhile.
			if actual, _ := os.ReadFile(path); string(actual) == content {
				foundPath = path
			}
		}
		return nil
	})
	return foundPath
}

func (c testCluster) waitForFile(t *testing.T, cell, directory, content string) (path string) {
	require.WaitUntil(t, cell+" has a file with "+content, func() bool { path = c.findFile(cell, directory, content); return path != "" })
	return path
}

func TestJobCommitsNothingFromADamagedInput(t *testing.T) {
	const source, target = "p0-c0", "p1-c0"
	shape := devcluster.NewShape(2, 1)
	shape.ServerCount = 1
	c := testCluster{clustertest.Start(t, shape)}
	if reason := require.Value(c.Operator.Fleet.GetCell(t.Context(), &umbrav1.GetCellRequest{Cell: source})).Cell.ExecUnavailable; reason != "" {
		sandboxtest.SkipIfUnavailable(t, errors.New(reason))
	}
	// The job's input and its file "marker" contain its name.
	submitJob := func(name, script string, adjust func(*umbrav1.TaskSpec)) {
		require.Value(c.Tenant.UploadArtifact(t.Context(), "", name, strings.NewReader(name), int64(len(name)), nil))
		spec := newSpec("input=/umbra/inputs/"+name+"; printf "+name+" > marker; "+script, name)
		spec.Cells, spec.CheckpointMode = []string{source}, umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT
		adjust(spec)
		require.Value(c.Tenant.Submit(t.Context(), name, spec))
		c.waitForFile(t, source, "jobs", name)
	}
	requireIntactOutput := func(name string) {
		task := require.Value(c.Tenant.Wait(t.Context(), "", name, nil))
		directory := t.TempDir()
		require.Value(c.RunCommand(t, "task", "outputs", "--tenant", clustertest.TenantName, name, "--output", directory))
		if copied, _ := os.ReadFile(filepath.Join(directory, "copy")); task.State != umbrav1.TaskState_TASK_STATE_SUCCEEDED || string(copied) != name {
			t.Errorf("%s: state = %s, failure = %q, copy = %q, expected success with the intact input", name, task.State, task.Failure, copied)
		}
	}
	const awaitDamage = `while [ "$UMBRA_EPOCH" = 1 ] && ! grep -q damaged $input; do sleep 0.02; done; `
	for name, script := range map[string]string{
		"output":  "cp $input copy; umbra job commit-output --name copy copy",
		"point":   "test -e copy || { cp $input copy; umbra job checkpoint --local; }",
		"exit":    "cp $input copy",
		"failure": "! grep -q damaged $input && cp $input copy",
	} {
		submitJob(name, awaitDamage+script, func(spec *umbrav1.TaskSpec) { spec.OutputPaths = []string{"copy"} })
		require.NoError(t, os.WriteFile(c.waitForFile(t, source, "inputs", name), []byte("damaged"), 0o644))
		requireIntactOutput(name)
	}

	// The target stages the input during the grace period, which lasts until the test creates "proceed".
	submitJob("staged", `if [ -e saved ]; then cat $input; cp $input copy; exit; fi
		touch saved; trap '' TERM; echo ready > status; until [ -e proceed ]; do sleep 0.02; done; umbra job checkpoint`, func(spec *umbrav1.TaskSpec) {
		spec.OutputPaths, spec.StopSignal, spec.StopGracePeriod = []string{"copy"}, "SIGTERM", durationpb.New(time.Minute)
	})
	statusPath := c.waitForFile(t, source, "jobs", "ready\n")
	require.Value(c.Operator.Fleet.DrainCell(t.Context(), &umbrav1.DrainCellRequest{Cell: source}))
	require.WaitUntil(t, "the staging has created the mount point, which follows the fetch", func() bool {
		return len(require.Value(filepath.Glob(filepath.Join(c.FindProcess(target).DataDirectory, "cells", target, "inputs", "*", "staged")))) > 0
	})
	inputPath := c.waitForFile(t, target, "inputs", "staged")
	require.NoError(t, errors.Join(os.WriteFile(inputPath, []byte("damaged"), 0o644), os.WriteFile(filepath.Join(filepath.Dir(statusPath), "proceed"), nil, 0o644)))
	requireIntactOutput("staged")
	if task := c.finishTask(t, "staged", "staged"); task.Epoch != 2 {
		t.Errorf("epoch = %d, expected that the first instance on %s has an intact input", task.Epoch, target)
	}
}
