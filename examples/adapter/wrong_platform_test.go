package main

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

func TestCutWithAWrongPlatformIsCommitted(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.NewShape(2, 1))
	version := &umbrav1.PublishTelemetryRequest{Incarnation: 1, ValidUntil: timestamppb.New(time.Now().Add(time.Hour))}
	publishLimit := func(watts float64, firstPlatform, secondPlatform string) {
		version.Sequence++
		cells := []*umbrav1.CellTelemetry{{Cell: "a", Platform: firstPlatform, PowerLimitWatts: watts}, {Cell: "b", Platform: secondPlatform, PowerLimitWatts: watts}}
		require.WaitUntil(t, "the publication succeeds", func() bool {
			return publishValidCells(t.Context(), cluster.Operator.Telemetry, version, cells) == nil
		})
	}

	publishLimit(2000, "p0", "p0")
	publishLimit(600, "p1", "unknown")

	for _, cell := range []string{"a", "b"} {
		require.WaitUntil(t, "cell "+cell+" has 600 W on p0", func() bool {
			response, err := cluster.Operator.Fleet.GetCell(t.Context(), &umbrav1.GetCellRequest{Cell: cell})
			return err == nil && response.Cell.PowerLimitWatts == 600 && response.Cell.Platform == "p0"
		})
	}
}
