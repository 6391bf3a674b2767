package server

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

func TestNoCellIsSafeToSwitchOffDuringARestore(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	c.publishCells("p0")
	require.Value(c.operator.Fleet.DrainCell(ctx, &umbrav1.DrainCellRequest{Cell: "p0-c0"}))
	file := c.createBackup()
	c.destroyServer("s0")
	c.restoreServers(file, nil, "s0")
	getCell := func() *umbrav1.Cell {
		return require.Value(c.operator.Fleet.GetCell(ctx, &umbrav1.GetCellRequest{Cell: "p0-c0"})).Cell
	}

	if cell := getCell(); cell.SafeToSwitchOff || len(cell.DrainBlockers) != 1 {
		t.Errorf("cell = %v, expected a drain blocker before the finish", cell)
	}
	require.Value(umbrav1.NewBackupServiceClient(c.operator).FinishRestore(ctx, &umbrav1.FinishRestoreRequest{Force: true}))
	if cell := getCell(); !cell.SafeToSwitchOff || len(cell.DrainBlockers) != 0 {
		t.Errorf("cell = %v, expected safe_to_switch_off after the finish", cell)
	}
}
