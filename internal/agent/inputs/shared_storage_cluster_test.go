package inputs_test

import (
	"errors"
	"testing"
	"testing/fstest"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

func TestDrainMovesAJobWithAnArchiveBetweenNearlyFullCells(t *testing.T) {
	shape := devcluster.NewShape(2, 1)
	shape.ServerCount = 1
	c := testCluster{clustertest.Start(t, shape)}
	// The artifact and a start take 18 MiB of a cell. Unpacking while a version arrives would take 22 MiB.
	for _, name := range []string{"p0-c0", "p1-c0"} {
		getCell := func() *umbrav1.Cell {
			return require.Value(c.Operator.Fleet.GetCell(t.Context(), &umbrav1.GetCellRequest{Cell: name})).Cell
		}
		if reason := getCell().ExecUnavailable; reason != "" {
			sandboxtest.SkipIfUnavailable(t, errors.New(reason))
		}
		agent := c.FindProcess(name)
		agent.Stop()
		agent.Argv = append(agent.Argv, "--storage", "20MiB")
		require.NoError(t, agent.Start(t.Context()))
		require.WaitUntil(t, "the cell is ready with 20 MiB", func() bool {
			cell := getCell()
			return cell.StorageBytes == 20<<20 && cell.State == umbrav1.CellState_CELL_STATE_READY
		})
	}
	c.uploadTree(t, "tree", fstest.MapFS{"file": {Data: make([]byte, 4<<20)}})
	spec := newSpec(`if [ -e started ]; then wc -c < "$UMBRA_INPUT_DIR/tree/file"; exit; fi; touch started; while umbra job checkpoint; do sleep 0.2; done`, "tree")
	spec.StateBytes, spec.CheckpointMode = 5<<20, umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT
	require.Value(c.Tenant.Submit(t.Context(), "job", spec))
	var task *umbrav1.Task
	require.WaitUntil(t, "the job has a checkpoint", func() bool {
		task = require.Value(c.Tenant.Tasks.GetTask(t.Context(), &umbrav1.GetTaskRequest{RequestId: "job"})).Task
		return task.Checkpoint != nil
	})

	require.Value(c.Operator.Fleet.DrainCell(t.Context(), &umbrav1.DrainCellRequest{Cell: task.Cell}))

	require.WaitUntil(t, "the job has moved", func() bool {
		return require.Value(c.Tenant.Tasks.GetTask(t.Context(), &umbrav1.GetTaskRequest{RequestId: "job"})).Task.MoveCount > 0
	})
	c.finishTask(t, "job", "4194304\n")
}
