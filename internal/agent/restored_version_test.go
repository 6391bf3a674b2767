package agent_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/driver/exec"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

func TestRestoreCopiesAndAdoptsAVersionThatOnlyItsCellHolds(t *testing.T) {
	t.Parallel()
	_, sandboxErr := exec.New(exec.Config{})
	sandboxtest.SkipIfUnavailable(t, sandboxErr)
	for name, test := range map[string]struct {
		lastCommand   string
		expectedState umbrav1.TaskState
		outputCount   int
	}{
		"checkpoint": {"echo second | umbra job commit-output --name second -; exit 4", umbrav1.TaskState_TASK_STATE_SUCCEEDED, 2},
		"failure":    {"exit 3", umbrav1.TaskState_TASK_STATE_FAILED, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shape := devcluster.NewShape(3, 1)
			shape.ServerCount = 1
			c, ctx := clustertest.Start(t, shape), t.Context()
			// A second instance succeeds without another output.
			script := "test -e started && exit; touch started; echo first | umbra job commit-output --name first -; touch waiting; until test -e proceed; do sleep 0.01; done; " + test.lastCommand
			require.Value(c.Tenant.Submit(ctx, "job", &umbrav1.TaskSpec{
				PowerWatts: 10, Duration: durationpb.New(10 * time.Minute), Deadline: timestamppb.New(time.Now().Add(time.Hour)), MaxAttempts: 1, Platforms: []string{"p0"},
				Driver: &umbrav1.TaskSpec_Exec{Exec: &umbrav1.ExecJob{Command: []string{"sh", "-c", script}}},
			}))
			server, peers := c.FindProcess("server-0"), []*devcluster.Process{c.FindProcess("p1-c0"), c.FindProcess("p2-c0")}
			cellDirectory := filepath.Join(c.FindProcess("p0-c0").DataDirectory, "cells", "p0-c0")
			var markers []string
			require.WaitUntil(t, "the first output is committed", func() bool {
				markers, _ = filepath.Glob(filepath.Join(cellDirectory, "jobs/*/state/waiting"))
				return len(markers) > 0
			})
			backupPath := filepath.Join(t.TempDir(), "ledger.backup")
			require.Value(c.RunCommand(t, "backup", "create", backupPath))
			server.Kill()
			for _, peer := range peers {
				peer.Stop()
			}
			require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(markers[0]), "proceed"), nil, 0o644))
			require.WaitUntil(t, "the cell has stored a second version", func() bool {
				store := checkpoint.NewStore(filepath.Join(cellDirectory, "store"))
				snapshots, _ := store.ListSnapshots(require.Value(store.ListObjects())[0])
				return len(snapshots) > 1
			})
			c.FindProcess("p0-c0").Stop()

			require.NoError(t, os.RemoveAll(server.DataDirectory))
			credentialsDirectory := server.Argv[slices.Index(server.Argv, "--credentials-dir")+1]
			require.Value(c.RunCommand(t, "backup", "restore", backupPath, "--credentials-dir", credentialsDirectory, "--data-dir", server.DataDirectory))
			for _, process := range append(peers, c.FindProcess("p0-c0"), server) {
				require.NoError(t, process.Start(ctx))
			}
			require.WaitUntil(t, "the restore is finished", func() bool {
				_, err := c.RunCommand(t, "backup", "finish")
				return err == nil
			})

			task := require.Value(c.Tenant.Wait(ctx, "", "job", nil))
			if outputs := require.Value(c.Tenant.ListOutputs(ctx, "", "job")); task.State != test.expectedState || len(outputs) != test.outputCount {
				t.Errorf("state = %v and outputs = %v, expected %v and %d outputs", task.State, outputs, test.expectedState, test.outputCount)
			}
		})
	}
}
