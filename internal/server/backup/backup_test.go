package backup_test

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

type testCluster struct {
	*clustertest.Cluster
	*testing.T
}

func (c testCluster) run(arguments ...string) string {
	c.Helper()
	output, err := c.RunCommand(c.T, arguments...)
	if err != nil {
		c.Fatal(err)
	}
	return output
}

func (c testCluster) submit(requestID string, duration time.Duration) {
	c.Helper()
	_, err := c.Tenant.Submit(c.Context(), requestID, &umbrav1.TaskSpec{
		PowerWatts: 50, Duration: durationpb.New(duration), Deadline: timestamppb.New(time.Now().Add(5 * time.Hour)),
		StateBytes: 64_000, CheckpointInterval: durationpb.New(time.Second),
		Driver: &umbrav1.TaskSpec_Synthetic{Synthetic: &umbrav1.SyntheticJob{}},
	})
	if err != nil {
		c.Fatal(err)
	}
}

func (c testCluster) waitForTask(requestID, description string, condition func(*umbrav1.Task) bool) (task *umbrav1.Task) {
	c.Helper()
	require.WaitUntil(c.T, requestID+" "+description, func() bool {
		response, err := c.Tenant.Tasks.GetTask(c.Context(), &umbrav1.GetTaskRequest{RequestId: requestID})
		task = response.GetTask()
		return err == nil && condition(task)
	})
	return task
}

func (c testCluster) waitForOutputs(requestID string, count uint64) *umbrav1.Task {
	c.Helper()
	return c.waitForTask(requestID, "commits outputs", func(task *umbrav1.Task) bool { return task.Checkpoint.GetOutputCount() >= count })
}

// waitForReleasedState waits until a cell has deleted the state of a finished task, which is its only record of that end.
func (c testCluster) waitForReleasedState(requestID string) {
	c.Helper()
	isReleased := func(snapshot checkpoint.Snapshot) bool {
		return !snapshot.State.Exists() && strings.Contains(string(snapshot.Metadata), strconv.Quote(requestID))
	}
	var stores []*checkpoint.Store
	for _, process := range c.Processes {
		for _, directory := range require.Value(filepath.Glob(filepath.Join(process.DataDirectory, "cells/*/store"))) {
			stores = append(stores, checkpoint.NewStore(directory))
		}
	}
	require.WaitUntil(c.T, "a cell has released the state of "+requestID, func() bool {
		return slices.ContainsFunc(stores, func(store *checkpoint.Store) bool {
			// The agent changes its store meanwhile, so the next poll repeats a failed read.
			ids, _ := store.ListObjects()
			return slices.ContainsFunc(ids, func(id checkpoint.ObjectID) bool {
				snapshots, _ := store.ListSnapshots(id)
				return slices.ContainsFunc(snapshots, isReleased)
			})
		})
	})
}

// restoreServers destroys every server's disk, and the first one's credentials too.
func (c testCluster) restoreServers(backupPath string) {
	servers := slices.DeleteFunc(slices.Clone(c.Processes), func(process *devcluster.Process) bool { return process.Role != devcluster.RoleServer })
	for _, server := range servers {
		server.Kill()
	}
	for index, server := range servers {
		credentials := server.Argv[slices.Index(server.Argv, "--credentials-dir")+1]
		arguments := []string{"backup", "restore", backupPath, "--credentials-dir", credentials, "--data-dir", server.DataDirectory}
		if _, err := c.RunCommand(c.T, arguments...); err == nil || !strings.Contains(err.Error(), "not empty") {
			c.Fatalf("restore over existing data: error = %v, expected a refusal", err)
		}
		lostDirectories := []string{server.DataDirectory}
		if index == 0 {
			lostDirectories, arguments = append(lostDirectories, credentials), append(arguments, "--name", server.Name)
		}
		for _, path := range lostDirectories {
			if err := os.RemoveAll(path); err != nil {
				c.Fatal(err)
			}
		}
		c.run(arguments...)
		if err := server.Start(c.Context()); err != nil {
			c.Fatal(err)
		}
	}
}

func TestRestoreAdoptsNewerCheckpointsAndReportsLosses(t *testing.T) {
	shape := devcluster.NewShape(4, 2)
	shape.ShardCount = 2
	c := testCluster{clustertest.Start(t, shape), t}
	c.submit("finished", 100*time.Millisecond)
	c.waitForTask("finished", "succeeds", func(task *umbrav1.Task) bool { return task.State == umbrav1.TaskState_TASK_STATE_SUCCEEDED })
	c.submit("running", time.Hour)
	c.submit("cancelled", time.Hour)
	c.waitForOutputs("cancelled", 1)
	backupPath := filepath.Join(t.TempDir(), "ledger.backup")
	c.run("backup", "create", backupPath)

	c.submit("later", time.Hour)
	if _, err := c.Tenant.Tasks.CancelTask(t.Context(), &umbrav1.CancelTaskRequest{RequestId: "cancelled"}); err != nil {
		t.Fatal(err)
	}
	before := c.waitForOutputs("running", c.waitForOutputs("running", 1).Checkpoint.OutputCount+3)
	c.waitForOutputs("later", 1)
	c.waitForReleasedState("cancelled")
	c.restoreServers(backupPath)

	response := &umbrav1.FinishRestoreResponse{}
	require.WaitUntil(t, "the restore finishes", func() bool {
		output, err := c.RunCommand(t, "backup", "finish", "--json")
		return err == nil && protojson.Unmarshal([]byte(output), response) == nil
	})
	var reported []string
	for _, report := range response.Reports {
		for label, names := range map[string][]*umbrav1.TaskName{
			"newer": report.NewerCheckpoints, "ended": report.EndedTasks, "unknown": report.UnknownTasks, "lost": report.LostCheckpoints,
		} {
			for _, name := range names {
				reported = append(reported, label+" "+name.RequestId)
			}
		}
	}
	for _, expected := range []string{"newer running", "ended cancelled", "unknown later"} {
		if !slices.Contains(reported, expected) || slices.ContainsFunc(reported, func(entry string) bool { return strings.HasPrefix(entry, "lost") }) {
			t.Errorf("report = %q, expected %q and no lost checkpoint", reported, expected)
		}
	}

	resumed := c.waitForTask("running", "resumes", func(task *umbrav1.Task) bool { return task.Checkpoint.GetEpoch() > before.Epoch })
	if resumed.Decision.Version <= before.Decision.Version || resumed.Revision <= before.Revision ||
		resumed.Checkpoint.OutputCount <= before.Checkpoint.OutputCount || resumed.FailedAttempts > 0 {
		t.Errorf("resumed task = %v, expected every counter to exceed those of %v", resumed, before)
	}
	c.waitForTask("finished", "is still known", func(task *umbrav1.Task) bool { return task.State == umbrav1.TaskState_TASK_STATE_SUCCEEDED })
	if _, err := c.Tenant.Tasks.GetTask(t.Context(), &umbrav1.GetTaskRequest{RequestId: "later"}); status.Code(err) != codes.NotFound {
		t.Errorf("GetTask of a task submitted after the backup: error = %v, expected not found", err)
	}
}

func TestVerifyRefusesDamagedBackup(t *testing.T) {
	c := testCluster{clustertest.Start(t, devcluster.NewShape(1, 1)), t}
	path := filepath.Join(t.TempDir(), "ledger.backup")
	c.run("backup", "create", path)
	c.run("backup", "verify", path)
	intact, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	flipped := slices.Clone(intact)
	flipped[strings.Index(string(intact), "shard-0.snapshot")+100] ^= 1

	for name, content := range map[string][]byte{"truncated": intact[:len(intact)-30], "flipped bit": flipped} {
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := c.RunCommand(t, "backup", "verify", path); err == nil {
			t.Errorf("verify accepted a backup that is %s", name)
		}
	}
}
