package agent_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/fault"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
	"github.com/kobalt-orbital/umbra/internal/harness/recording"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

func TestNeighborsVouchForASilentCellButNotForADeadOne(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for the cell timeout")
	}
	t.Parallel()
	shape := devcluster.NewShape(2, 3)
	shape.ServerCount, shape.Fleet.GroundLink = 1, &scenario.LinkConditions{}
	c, ctx := clustertest.Start(t, shape), t.Context()
	getState := func(cell string) umbrav1.CellState {
		return require.Value(c.Operator.Fleet.GetCell(ctx, &umbrav1.GetCellRequest{Cell: cell})).Cell.State
	}
	waitForCellState := func(cell string, expected umbrav1.CellState) {
		require.WaitUntil(t, cell+" is "+expected.String(), func() bool { return getState(cell) == expected })
	}
	// The name of its fault socket routes p0-c0 over the ground link of p1, so it can lose contact alone.
	silent, socketDirectory := c.FindProcess("p0-c0"), t.TempDir()
	silent.Kill()
	waitForCellState("p0-c0", umbrav1.CellState_CELL_STATE_UNREACHABLE)
	require.NoError(t, os.Symlink(filepath.Join(filepath.Dir(silent.FaultSocket), fault.LinkSocketName), filepath.Join(socketDirectory, fault.LinkSocketName)))
	silent.FaultSocket = filepath.Join(socketDirectory, "p1-c0")
	silent.Argv[slices.Index(silent.Argv, "--fault-socket")+1] = silent.FaultSocket
	require.NoError(t, silent.Start(ctx))
	waitForCellState("p0-c0", umbrav1.CellState_CELL_STATE_READY)
	simulator := require.Value(recording.DialSimulator(c.Config))
	defer simulator.Connection.Close()

	require.Value(simulator.InjectLink(ctx, &umbrav1.InjectLinkRequest{Link: umbrav1.LinkKind_LINK_KIND_GROUND, Platforms: []string{"p1"}, Down: true}))
	waitForCellState("p0-c0", umbrav1.CellState_CELL_STATE_UNREACHABLE)
	c.FindProcess("p0-c2").Kill()
	waitForCellState("p0-c2", umbrav1.CellState_CELL_STATE_LOST)

	if state := getState("p0-c0"); state != umbrav1.CellState_CELL_STATE_UNREACHABLE {
		t.Errorf("p0-c0 is %v, expected it to stay unreachable", state)
	}
}
