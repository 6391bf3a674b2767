package main

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

// distantServers answer after 700 ms, and refuse a request that has a cell without a platform.
type distantServers struct {
	umbrav1.TelemetryServiceClient
	committedCount atomic.Int64
}

func (s *distantServers) PublishTelemetry(ctx context.Context, request *umbrav1.PublishTelemetryRequest, _ ...grpc.CallOption) (*umbrav1.PublishTelemetryResponse, error) {
	if time.Sleep(700 * time.Millisecond); ctx.Err() != nil {
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	if slices.ContainsFunc(request.Cells, func(cell *umbrav1.CellTelemetry) bool { return cell.Platform == "" }) {
		return nil, status.Error(codes.InvalidArgument, "platform is empty")
	}
	s.committedCount.Add(int64(len(request.Cells)))
	return &umbrav1.PublishTelemetryResponse{}, nil
}

func TestRefusedEntryDelaysNoOtherCellBeyondFiveSecondsOnADistantLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		version, servers, latest := &umbrav1.PublishTelemetryRequest{Cells: []*umbrav1.CellTelemetry{{Cell: "new"}}}, &distantServers{}, newLatestTelemetry()
		for index := range 16 {
			version.Cells = append(version.Cells, &umbrav1.CellTelemetry{Cell: fmt.Sprint("p0-c", index), Platform: "p0"})
		}
		latest.store(version)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()

		publishVersions(ctx, servers, latest)

		if count := servers.committedCount.Load(); count != 16 {
			t.Errorf("%d cells were committed, expected 16", count)
		}
	})
}

func TestOmittedRateAndHeatKeepTheirValuesAcrossARestart(t *testing.T) {
	directory := t.TempDir()
	loadCellHistory(directory).recordCells([]*umbrav1.CellTelemetry{{Cell: "p0-c0", Platform: "p0", BackplaneBitsPerSecond: 1e9, TransferHeatWatts: 150}})
	cell := &umbrav1.CellTelemetry{Cell: "p0-c0", Platform: "p0"}

	loadCellHistory(directory).fillOmittedValues([]*umbrav1.CellTelemetry{cell})

	if reading := newReading(cell); reading.BackplaneBitsPerSecond != 1e9 || reading.TransferHeatMilliwatts != 150_000 {
		t.Errorf("reading = %v, expected the last rate and heat", reading)
	}
}
