// Package examples_test runs the examples on a real cluster.
package examples_test

import (
	"image"
	"image/png"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	execdriver "github.com/kobalt-orbital/umbra/internal/driver/exec"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

const moveCount = 3

type testCluster struct {
	*clustertest.Cluster
	t *testing.T
}

func startCluster(t *testing.T) testCluster {
	_, sandboxErr := execdriver.New(execdriver.Config{})
	sandboxtest.SkipIfUnavailable(t, sandboxErr)
	return testCluster{clustertest.StartWithEngine(t, devcluster.NewShape(2, 3)), t}
}

func (c testCluster) runTenantCommand(arguments ...string) string {
	c.t.Helper()
	output, err := c.RunCommand(c.t, append([]string{arguments[0], "--tenant", clustertest.TenantName}, arguments[1:]...)...)
	require.NoError(c.t, err)
	return output
}

// waitForTask returns the task once it meets condition, which must be before it finishes.
func (c testCluster) waitForTask(requestID, description string, condition func(*umbrav1.Task) bool) (task *umbrav1.Task) {
	c.t.Helper()
	require.WaitUntil(c.t, description, func() bool {
		response, err := c.Tenant.Tasks.GetTask(c.t.Context(), &umbrav1.GetTaskRequest{RequestId: requestID})
		require.NoError(c.t, err)
		if task = response.Task; client.IsFinished(task.State) {
			c.t.Fatalf("the task finished before %s: %v", description, task)
		}
		return condition(task)
	})
	return task
}

// disturbTask moves a task several times, and then destroys its cell.
func (c testCluster) disturbTask(requestID string) {
	waitForCheckpoint := func(previousEpoch uint64) *umbrav1.Task {
		return c.waitForTask(requestID, "a new instance has a checkpoint", func(task *umbrav1.Task) bool {
			return task.Epoch > previousEpoch && task.Checkpoint.GetEpoch() == task.Epoch
		})
	}
	task := waitForCheckpoint(0)
	for range moveCount {
		source := task.Cell
		_, err := c.RunCommand(c.t, "cell", "drain", source)
		require.NoError(c.t, err)
		task = waitForCheckpoint(task.Epoch)
		_, err = c.RunCommand(c.t, "cell", "restore", source)
		require.NoError(c.t, err)
	}
	agent := c.FindProcess(task.Cell)
	agent.Kill()
	require.NoError(c.t, os.Rename(agent.DataDirectory, agent.DataDirectory+".destroyed"))
	require.NoError(c.t, agent.Start(c.t.Context()))
}

// downloadOutputs waits for a task's success, and returns it with its outputs.
func (c testCluster) downloadOutputs(requestID string) (*umbrav1.Task, map[string]string) {
	task, err := c.Tenant.Wait(c.t.Context(), "", requestID, nil)
	if err != nil || task.State != umbrav1.TaskState_TASK_STATE_SUCCEEDED {
		c.t.Fatalf("task = %v, error = %v", task, err)
	}
	directory, outputs := c.t.TempDir(), map[string]string{}
	c.runTenantCommand("task", "outputs", requestID, "--output", directory)
	require.NoError(c.t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var content []byte
			content, err = os.ReadFile(filepath.Join(directory, path))
			outputs[path] = string(content)
		}
		return err
	}))
	return task, outputs
}

// requireIdenticalResults disturbs the task "disturbed", and compares it with "reference".
func (c testCluster) requireIdenticalResults(expectedOutputCount int) {
	c.disturbTask("disturbed")
	task, actual := c.downloadOutputs("disturbed")
	_, expected := c.downloadOutputs("reference")
	if task.MoveCount < moveCount || task.Epoch < moveCount+2 || task.Checkpoint.OutputCount != uint64(expectedOutputCount) {
		c.t.Errorf("task has move_count=%d, epoch=%d, output_count=%d", task.MoveCount, task.Epoch, task.Checkpoint.OutputCount)
	}
	if len(expected) != expectedOutputCount || !maps.Equal(actual, expected) {
		c.t.Errorf("the %d outputs differ from the %d of the reference, expected %d", len(actual), len(expected), expectedOutputCount)
	}
}

func (c testCluster) runReference(arguments ...string) {
	c.runTenantCommand(append([]string{"task", "submit", "--id", "reference", "--wait"}, arguments...)...)
}

func TestTilerGivesIdenticalResultsAfterMovesAndCellLoss(t *testing.T) {
	t.Parallel()
	cluster, directory := startCluster(t), t.TempDir()
	build := exec.Command("go", "build", "-buildvcs=false", "-o", directory, "./tiler")
	build.Env, build.Stderr = append(os.Environ(), "CGO_ENABLED=0"), os.Stderr
	require.NoError(t, build.Run())
	scene := image.NewGray(image.Rect(0, 0, 60, 1024))
	_, _ = rand.NewChaCha8([32]byte{}).Read(scene.Pix)
	file, err := os.Create(filepath.Join(directory, "scene.png"))
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, png.Encode(file, scene))
	cluster.runTenantCommand("artifact", "upload", file.Name())
	cluster.runTenantCommand("artifact", "upload", filepath.Join(directory, "tiler"))

	cluster.runReference("tiler/task.yaml", "--", "/umbra/inputs/tiler", "-tile-size=32", "/umbra/inputs/scene.png")
	cluster.runTenantCommand("task", "submit", "tiler/task.yaml", "--id", "disturbed", "--",
		"/umbra/inputs/tiler", "-tile-size=32", "-row-delay=200ms", "/umbra/inputs/scene.png")

	const tileCount = 2*32 + 16 + 8 + 4 + 2 + 1
	cluster.requireIdenticalResults(tileCount + 1)
}

func TestSQLiteGivesIdenticalResultsAfterMovesAndCellLoss(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat("/usr/bin/sqlite3"); err != nil {
		sandboxtest.SkipIfUnavailable(t, err)
	}
	cluster := startCluster(t)
	cluster.runTenantCommand("artifact", "upload", "sqlite/step.sql")
	total := "TOTAL=" + strconv.Itoa(100_000)

	cluster.runReference("sqlite/task.yaml", "--env", total)
	// However quick the job is, it must not end before its last disturbance.
	taskFile, err := os.ReadFile("sqlite/task.yaml")
	require.NoError(t, err)
	_, script, _ := strings.Cut(string(taskFile), "- |\n")
	script += `until [ "$UMBRA_EPOCH" -ge ` + strconv.Itoa(moveCount+2) + " ]; do sleep 0.1; done"
	cluster.runTenantCommand("task", "submit", "sqlite/task.yaml", "--id", "disturbed", "--env", total, "--checkpoint-interval", "1s", "--", "sh", "-ec", script)

	cluster.requireIdenticalResults(2)
}
