package exec_test

import (
	"os"
	"path/filepath"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func testEngineRecovery(t jobTest) {
	t.requireEngine()
	const cell = "p0-c0"
	agent := t.cluster.FindProcess(cell)
	hasEngine := func() bool {
		return require.Value(t.cluster.Operator.Fleet.GetCell(t.Context(), &umbrav1.GetCellRequest{Cell: cell})).Cell.ProcessUnavailable == ""
	}
	// A file in its place makes the directory as unwritable as a full disk would.
	directory := filepath.Join(agent.DataDirectory, "engine")
	agent.Kill()
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.WriteFile(directory, nil, 0o600))
	require.NoError(t, agent.Start(t.Context()))
	require.WaitUntil(t, "the cell has no engine", func() bool { return !hasEngine() })

	require.NoError(t, os.Remove(directory))

	require.WaitUntil(t, "the cell has its engine again", hasEngine)
}
