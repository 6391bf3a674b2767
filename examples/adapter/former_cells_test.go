package main

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

func TestRestartedAdapterStopsAnOmittedCellOnlyIfItsAgentSensesIt(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.NewShape(2, 1))
	simulator := cluster.FindProcess("simulator")
	simulator.Stop()
	getFlag := func(name string) string { return simulator.Argv[slices.Index(simulator.Argv, name)+1] }
	o := options{getFlag("--credentials-dir"), getFlag("--listen"), filepath.Join(t.TempDir(), "telemetry.json"), time.Hour}
	hasLimit := func(cell string, watts float64) bool {
		response, err := cluster.Operator.Fleet.GetCell(t.Context(), &umbrav1.GetCellRequest{Cell: cell})
		return err == nil && response.Cell.PowerLimitWatts == watts
	}
	runUntilLimit := func(cells string, expectedWatts float64) {
		require.NoError(t, os.WriteFile(o.path, []byte(`{"cells": [`+cells+`]}`), 0o600))
		ctx, cancel := context.WithCancel(t.Context())
		adapterError := make(chan error, 1)
		go func() { adapterError <- runAdapter(ctx, o) }()
		defer func() {
			cancel()
			require.NoError(t, <-adapterError)
		}()
		require.WaitUntil(t, "the limits are committed", func() bool { return hasLimit("p1-c0", expectedWatts) && hasLimit("agentless", 900) })
	}

	runUntilLimit(`{"cell": "p1-c0", "platform": "p1", "powerLimitWatts": 700}, {"cell": "agentless", "platform": "p1", "powerLimitWatts": 900}`, 700)
	runUntilLimit("", 0)
}
