package examples_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
)

const mosaicTileCount = 200

func runProgram(t *testing.T, directory string, environment []string, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Dir, command.Env = directory, append(os.Environ(), environment...)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", command, err, output)
	}
}

// renderLocally runs the tasks of mosaic/pipeline.yaml in directory, and returns the mosaic.
func renderLocally(t *testing.T, program, directory string) []byte {
	for index := range mosaicTileCount {
		tileDirectory := filepath.Join(directory, fmt.Sprint("tile-", index))
		require.NoError(t, os.Mkdir(tileDirectory, 0o755))
		runProgram(t, tileDirectory, []string{fmt.Sprint("UMBRA_ARRAY_INDEX=", index)}, program, "tile")
	}
	runProgram(t, directory, []string{"UMBRA_INPUT_DIR=" + directory}, program, "merge")
	return require.Value(os.ReadFile(filepath.Join(directory, "mosaic.png")))
}

// waitForTiles returns the tiles that have succeeded once there are minCount, which must be before all have.
func (c testCluster) waitForTiles(minCount int) (succeeded []*umbrav1.Task) {
	c.t.Helper()
	require.WaitUntil(c.t, fmt.Sprint(minCount, " tiles have succeeded"), func() bool {
		filter := &umbrav1.TaskFilter{Group: "mandelbrot", States: []umbrav1.TaskState{umbrav1.TaskState_TASK_STATE_SUCCEEDED}}
		succeeded = require.Value(c.Tenant.Tasks.ListTasks(c.t.Context(), &umbrav1.ListTasksRequest{Filter: filter, PageSize: 1000})).Tasks
		return len(succeeded) >= minCount
	})
	if len(succeeded) >= mosaicTileCount {
		c.t.Fatal("every tile succeeded before the fault")
	}
	return succeeded
}

func TestMosaicPipelineMatchesALocalRunAfterALeaderCrashAndADrain(t *testing.T) {
	sandboxtest.RequireManyCores(t)
	t.Parallel()
	cluster, directory := startCluster(t), t.TempDir()
	program, archive := filepath.Join(directory, "mosaic"), filepath.Join(directory, "mosaic.tar")
	runProgram(t, ".", []string{"CGO_ENABLED=0"}, "go", "build", "-buildvcs=false", "-o", directory, "./mosaic", "./mosaic/pack")
	runProgram(t, ".", nil, filepath.Join(directory, "pack"), program, archive)
	expected := renderLocally(t, program, t.TempDir())
	cluster.runTenantCommand("artifact", "upload", archive)

	// With the quota four tiles run at a time, so both faults fall among them.
	require.Value(cluster.RunCommand(t, "tenant", "set-quota", "korin-survey", "--running-power", "1600W"))
	cluster.runTenantCommand("task", "submit", "mosaic/pipeline.yaml")
	cluster.waitForTiles(10)
	leader := require.Value(cluster.Operator.Cluster.GetCluster(t.Context(), &umbrav1.GetClusterRequest{})).Shards[0].Leader
	cluster.FindProcess(leader).Kill()
	// The cell holds the outputs of a tile.
	drainedCell := cluster.waitForTiles(40)[0].Cell
	require.Value(cluster.RunCommand(t, "cell", "drain", drainedCell))
	cluster.waitForTiles(0)
	cluster.runTenantCommand("task", "wait", "--group", "mandelbrot")

	results := t.TempDir()
	cluster.runTenantCommand("task", "outputs", "--group", "mandelbrot", "--output", results)
	if actual := require.Value(os.ReadFile(filepath.Join(results, "mosaic", "mosaic.png"))); !bytes.Equal(actual, expected) {
		t.Errorf("the mosaic has %d bytes that differ from the %d of the local run", len(actual), len(expected))
	}
	if tiles := require.Value(filepath.Glob(filepath.Join(results, "tile-*", "tile.png"))); len(tiles) != mosaicTileCount {
		t.Errorf("downloaded %d tiles, expected %d", len(tiles), mosaicTileCount)
	}
	logs := strings.Split(cluster.runTenantCommand("task", "logs", "--group", "mandelbrot"), "\n")
	if !slices.Contains(logs, "tile-21 covers (64,64)-(128,128)") {
		t.Errorf("the logs lack the line of tile-21: %q", logs)
	}
}

func TestGroupIsUpdatedRequeuedAndCancelledFromTheCommandLine(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	submit := func(requestID, script string, flags ...string) {
		common := []string{"task", "submit", "--id", requestID, "--group", "g", "--power", "50W", "--duration", "10m", "--deadline", "2h", "--checkpoints", "explicit"}
		cluster.runTenantCommand(append(append(common, flags...), "--", "sh", "-ec", script)...)
	}
	// The producer commits one output and exceeds its time limit. Its later change to the state is not part of a checkpoint.
	submit("producer", `if test ! -e step; then echo 1 > step; echo first > a; umbra job commit-output a; echo 2 > step; sleep 600; fi; cp step b`,
		"--output", "b", "--duration", "5s", "--max-duration", "5s")
	submit("middle", "cat /umbra/inputs/producer/* > both", "--input-task", "producer", "--output", "both")
	submit("last", "cat /umbra/inputs/data/both", "--input-task", "middle=data")
	if _, err := cluster.RunCommand(t, "task", "wait", "--tenant", "korin-survey", "--group", "g"); err == nil || !strings.Contains(err.Error(), "3 of 3 tasks did not succeed") {
		t.Fatalf("error = %v, expected three tasks without success", err)
	}
	cluster.runTenantCommand("task", "requeue", "--group", "g", "--max-duration", "1h")
	cluster.runTenantCommand("task", "wait", "--group", "g")
	if logs := cluster.runTenantCommand("task", "logs", "last"); logs != "first\n1\n" {
		t.Errorf("logs = %q, expected the outputs of both runs of the producer", logs)
	}

	// The agent must learn the new limit, although it has the large spec already.
	submit("limited", "sleep 7 # "+strings.Repeat("x", 2000), "--duration", "4s", "--max-duration", "4s")
	cluster.runTenantCommand("task", "update", "limited", "--max-duration", "10m")
	cluster.runTenantCommand("task", "wait", "limited")

	submit("batch", "sleep 600", "--array", "150", "--power", "1500W", "--deadline", "48h")
	if output := cluster.runTenantCommand("task", "cancel", "--group", "g"); output != "Cancelled 150 tasks.\n" {
		t.Errorf("output = %q, expected the count of the array", output)
	}
}
