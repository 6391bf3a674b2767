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
