package backup_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
	"github.com/kobalt-orbital/umbra/internal/server/backup"
)

// startArchiver returns once the archive at path is current.
func (c testCluster) startArchiver(path string, minSegmentBytes int64) (stop func()) {
	ctx, cancel := context.WithCancel(c.Context())
	var running sync.WaitGroup
	running.Go(func() {
		archiver := backup.Archiver{LoadConfig: func() (*client.Config, error) { return c.Config, nil }, Directory: path, Logger: slog.New(slog.NewTextHandler(c.Output(), nil)), MinSegmentBytes: minSegmentBytes}
		if err := archiver.Run(ctx); err != nil {
			c.Error(err)
		}
	})
	stop = func() { cancel(); running.Wait() }
	c.Cleanup(stop)
	c.waitUntilArchived()
	return stop
}

var archivedTimePattern = regexp.MustCompile(`umbra_backup_archived_timestamp_seconds\{shard="(\d+)"\} (\S+)`)

// waitUntilArchived waits until the servers' metrics show that the archive has every earlier commit.
func (c testCluster) waitUntilArchived() {
	c.Helper()
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: require.Value(c.Config.LoadTLS())}}
	defer httpClient.CloseIdleConnections()
	startSeconds := float64(time.Now().UnixMilli()) / 1000
	require.WaitUntil(c.T, "every shard is archived", func() bool {
		archivedSeconds := map[string]float64{}
		for _, endpoint := range c.Config.Endpoints {
			request := require.Value(http.NewRequestWithContext(c.Context(), http.MethodGet, endpoint+"/metrics", nil))
			request.Header.Set("Authorization", "Bearer "+c.Config.OperatorToken)
			response, err := httpClient.Do(request)
			require.NoError(c.T, err)
			for _, match := range archivedTimePattern.FindAllStringSubmatch(string(require.Value(io.ReadAll(response.Body))), -1) {
				archivedSeconds[match[1]] = max(archivedSeconds[match[1]], require.Value(strconv.ParseFloat(match[2], 64)))
			}
			response.Body.Close()
		}
		return slices.Min(slices.Collect(maps.Values(archivedSeconds))) > startSeconds
	})
}

// restoreFromArchiveAlone destroys the data and the credentials of every server. It returns a restored directory.
func (c testCluster) restoreFromArchiveAlone(path string) (restored directory.Directory) {
	servers := slices.DeleteFunc(slices.Clone(c.Processes), func(process *devcluster.Process) bool { return process.Role != devcluster.RoleServer })
	for _, server := range servers {
		server.Kill()
	}
	for _, server := range servers {
		credentials := server.Argv[slices.Index(server.Argv, "--credentials-dir")+1]
		require.NoError(c.T, errors.Join(os.RemoveAll(credentials), os.RemoveAll(server.DataDirectory)))
		c.run("backup", "restore", path, "--credentials-dir", credentials, "--data-dir", server.DataDirectory, "--name", server.Name, "--keep-tokens")
		restored = require.Value(directory.Load(credentials))
	}
	for _, server := range servers {
		require.NoError(c.T, server.Start(c.Context()))
	}
	require.WaitUntil(c.T, "the restore finishes", func() bool {
		_, err := c.RunCommand(c.T, "backup", "finish")
		return err == nil
	})
	return restored
}

func (c testCluster) runAsTenant(command string, arguments ...string) string {
	c.Helper()
	return c.run(slices.Concat(strings.Fields(command), []string{"--tenant", clustertest.TenantName}, arguments)...)
}

func (c testCluster) waitForState(requestID string, expected umbrav1.TaskState) *umbrav1.Task {
	c.Helper()
	return c.waitForTask(requestID, "is "+expected.String(), func(task *umbrav1.Task) bool { return task.State == expected })
}

func TestRestoreFromAnArchiveKeepsEveryCommit(t *testing.T) {
	t.Parallel()
	shape := devcluster.NewShape(4, 2)
	shape.ShardCount = 2
	c, path := testCluster{clustertest.Start(t, shape), t}, filepath.Join(t.TempDir(), "archive")
	stopArchiver := c.startArchiver(path, backup.DefaultMinSegmentBytes)

	c.submit("running", time.Hour)
	c.submit("finished", 100*time.Millisecond)
	c.submit("cancelled", time.Hour)
	c.runAsTenant("task cancel cancelled")
	submit := "task submit --group pipeline --power 10W --duration 1m --deadline 2h --env PADDING=" + strings.Repeat("x", 2000)
	c.runAsTenant(submit, "--id", "producer", "--earliest-start", "1h", "--", "true")
	c.runAsTenant(submit, "--id", "stage", "--input-task", "producer", "--", "true")
	// The next archiver resumes after these commits, and the next shard has no snapshot.
	stopArchiver()
	c.runAsTenant("task update stage --priority critical")
	stopArchiver = c.startArchiver(path, backup.DefaultMinSegmentBytes)
	c.run("cluster", "add-shard", "2")
	c.run("cluster", "revoke-node", "hardware", "retired", "--force")
	token := require.Value(c.Operator.Tokens.CreateToken(t.Context(), &umbrav1.CreateTokenRequest{Role: umbrav1.Role_ROLE_TENANT, Tenant: clustertest.TenantName}))
	require.Value(c.Operator.Tokens.RevokeToken(t.Context(), &umbrav1.RevokeTokenRequest{Id: token.Info.Id}))
	finished, running := c.waitForState("finished", umbrav1.TaskState_TASK_STATE_SUCCEEDED), c.waitForOutputs("running", 2)
	c.waitUntilArchived()
	stopArchiver()

	restored := c.restoreFromArchiveAlone(path)

	if restored.CountReadyShards() != 3 || restored.RevokedNodes["hardware/retired"] == 0 {
		t.Errorf("the directory has %d shards and revoked_nodes=%v, expected 3 and hardware/retired", restored.CountReadyShards(), restored.RevokedNodes)
	}
	if actual := c.waitForState("finished", umbrav1.TaskState_TASK_STATE_SUCCEEDED); actual.Revision != finished.Revision {
		t.Errorf("task = %v, expected %v", actual, finished)
	}
	c.waitForState("cancelled", umbrav1.TaskState_TASK_STATE_CANCELLED)
	if spec := c.waitForState("stage", umbrav1.TaskState_TASK_STATE_PENDING).Spec; spec.Priority != umbrav1.Priority_PRIORITY_CRITICAL || len(spec.GetExec().Env["PADDING"]) != 2000 {
		t.Errorf("spec = %.300v, expected the updated priority and the whole env", spec)
	}
	c.waitForOutputs("running", running.Checkpoint.OutputCount+5)
	if _, err := c.Operator.WithToken(token.Token).Tasks.GetTask(t.Context(), &umbrav1.GetTaskRequest{RequestId: "running"}); status.Code(err) != codes.Unauthenticated {
		t.Errorf("a call with the revoked token got error %v, expected %v", err, codes.Unauthenticated)
	}

	// The restored cluster has a new history, which gets a new generation beside the old one.
	stopArchiver = c.startArchiver(path, backup.DefaultMinSegmentBytes)
	c.submit("after the restore", time.Hour)
	c.waitUntilArchived()
	stopArchiver()
	if generations := require.Value(filepath.Glob(path + "/*.generation")); len(generations) != 2 || countUnfinishedTasks(generations[0]) != 3 || countUnfinishedTasks(path) != 4 {
		t.Errorf("generations = %q, expected one with 3 unfinished tasks and a newer one with 4", generations)
	}
}

func countUnfinishedTasks(path string) (count int) {
	for _, summary := range require.Value(backup.Verify(path)) {
		count += summary.UnfinishedTaskCount
	}
	return count
}

func startSmallCluster(t *testing.T) testCluster {
	shape := devcluster.NewShape(2, 2)
	shape.ServerCount = 1
	return testCluster{clustertest.Start(t, shape), t}
}

func TestNewBaseReplacesTheSegmentsBeforeIt(t *testing.T) {
	t.Parallel()
	c, path := startSmallCluster(t), t.TempDir()
	stopArchiver, taskCount := c.startArchiver(path, 0), 0

	require.WaitUntil(t, "the second base and its segment are removed", func() bool {
		taskCount++
		c.runAsTenant("task submit --power 10W --duration 1m --earliest-start 1h --deadline 2h", "--id", fmt.Sprint(taskCount), "--", "echo", strings.Repeat("x", 4000))
		return len(require.Value(filepath.Glob(path+"/*/0000000[123].*"))) == 0
	})
	c.waitUntilArchived()
	stopArchiver()

	if actual := countUnfinishedTasks(path); actual != taskCount {
		t.Errorf("the archive has %d unfinished tasks, expected %d", actual, taskCount)
	}
	if _, err := startSmallCluster(t).RunCommand(t, "backup", "create", "--follow", path); err == nil || !strings.Contains(err.Error(), "another cluster") {
		t.Errorf("error = %v, expected a refusal of the archive of another cluster", err)
	}
}

func TestArchiveToleratesACrashAndNamesAnyOtherDamage(t *testing.T) {
	t.Parallel()
	c, intactPath := startSmallCluster(t), t.TempDir()
	for index := range 3 {
		stopArchiver := c.startArchiver(intactPath, backup.DefaultMinSegmentBytes)
		c.submit(fmt.Sprint("task-", index), time.Hour)
		c.waitUntilArchived()
		c.run("tenant", "create", fmt.Sprint("tenant-", index))
		c.waitUntilArchived()
		stopArchiver()
	}
	for name, test := range map[string]struct {
		segment       string
		damage        func([]byte) []byte
		expectedError string
	}{
		"truncated last record":          {"00000004", func(data []byte) []byte { return data[:len(data)-1] }, ""},
		"zeros after the last record":    {"00000003", func(data []byte) []byte { return append(data, make([]byte, 100)...) }, ""},
		"changed bit in the last record": {"00000004", func(data []byte) []byte { data[len(data)-1] ^= 1; return data }, "00000004.segment is damaged at offset"},
		"changed size":                   {"00000003", func(data []byte) []byte { data[3] ^= 1; return data }, "00000003.segment has a damaged first record"},
		"lost records":                   {"00000003", func(data []byte) []byte { return data[:bytes.Index(data, []byte("task-1"))] }, "sequence"},
	} {
		path := t.TempDir()
		require.NoError(t, os.CopyFS(path, os.DirFS(intactPath)))
		segmentPath := filepath.Join(path, "00000001.generation", test.segment+".segment")
		require.NoError(t, os.WriteFile(segmentPath, test.damage(require.Value(os.ReadFile(segmentPath))), 0o600))

		summaries, err := backup.Verify(path)

		if test.expectedError == "" && (err != nil || summaries[0].UnfinishedTaskCount != 3) {
			t.Errorf("%s: summaries = %v with error %v, expected 3 unfinished tasks", name, summaries, err)
		} else if test.expectedError != "" && (err == nil || !strings.Contains(err.Error(), test.expectedError)) {
			t.Errorf("%s: error = %v, expected %q", name, err, test.expectedError)
		}
	}
}
