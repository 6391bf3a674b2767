package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/google/renameio/v2"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

func TestCellOfAnotherPublisherHasNoSensorUntilTheFileListsIt(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.NewShape(1, 2))
	simulator := cluster.FindProcess("simulator")
	simulator.Stop()
	getFlag := func(name string) string { return simulator.Argv[slices.Index(simulator.Argv, name)+1] }
	o := options{getFlag("--credentials-dir"), getFlag("--listen"), filepath.Join(t.TempDir(), "telemetry.json"), time.Hour}
	adapterError := make(chan error, 1)
	go func() { adapterError <- runAdapter(t.Context(), o) }()
	t.Cleanup(func() { require.NoError(t, <-adapterError) })
	hasSensorStatus := func(cell string, isLost bool) bool {
		response, err := cluster.Operator.Fleet.GetCell(t.Context(), &umbrav1.GetCellRequest{Cell: cell})
		return err == nil && response.Cell.SensorLost == isLost
	}
	expectSensorStatus := func(otherCells string, isLost bool) {
		require.NoError(t, renameio.WriteFile(o.path, []byte(`{"cells": [{"cell": "p0-c0", "platform": "p0"}`+otherCells+`]}`), 0o600))
		require.WaitUntil(t, fmt.Sprint("p0-c1 has sensor_lost=", isLost), func() bool { return hasSensorStatus("p0-c0", false) && hasSensorStatus("p0-c1", isLost) })
	}

	expectSensorStatus("", true)
	expectSensorStatus(`, {"cell": "p0-c1", "platform": "p0"}`, false)
}
