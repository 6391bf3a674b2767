package main

import (
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/hardware"
)

// latestTelemetry holds the newest version of the file.
type latestTelemetry struct {
	mutex    sync.Mutex
	request  *umbrav1.PublishTelemetryRequest
	replaced chan struct{}
}

func newLatestTelemetry() *latestTelemetry { return &latestTelemetry{replaced: make(chan struct{})} }

func (l *latestTelemetry) store(request *umbrav1.PublishTelemetryRequest) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	close(l.replaced)
	l.request, l.replaced = request, make(chan struct{})
}

// load returns the newest version, or nil, and a channel that closes when there is a newer one.
func (l *latestTelemetry) load() (*umbrav1.PublishTelemetryRequest, <-chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.request, l.replaced
}

type sensor struct {
	umbrav1.UnimplementedHardwareServiceServer
	latest *latestTelemetry
}

// Sense sends an agent the readings of the cells in its certificate. It ends
// the stream when they expire, which makes the agent fall back to a lower limit.
func (s *sensor) Sense(stream umbrav1.HardwareService_SenseServer) error {
	cells, err := hardware.ListCallerCells(stream.Context())
	if err != nil {
		return err
	}
	// Real hardware meters itself, so the agent's draw and job events are discarded.
	go func() {
		for err := error(nil); err == nil; {
			_, err = stream.Recv()
		}
	}()
	for {
		request, replaced := s.latest.load()
		remaining := time.Until(request.GetValidUntil().AsTime())
		if remaining <= 0 {
			return status.Error(codes.Unavailable, "the hardware's telemetry is missing or has expired")
		}
		response := &umbrav1.SenseResponse{} // Without a backplane address, cells dial each other directly.
		for _, cell := range request.Cells {
			if _, isOwn := slices.BinarySearch(cells, cell.Cell); isOwn {
				response.Readings = append(response.Readings, newReading(cell))
			}
		}
		if err := stream.Send(response); err != nil {
			return err
		}
		select {
		case <-replaced:
		case <-time.After(remaining):
		case <-stream.Context().Done():
			return nil
		}
	}
}

func newReading(cell *umbrav1.CellTelemetry) *umbrav1.CellReading {
	toMilliwatts := func(watts float64) int64 { return int64(math.Round(1000 * watts)) }
	return &umbrav1.CellReading{
		Cell:                   cell.Cell,
		PowerLimitMilliwatts:   toMilliwatts(cell.PowerLimitWatts),
		HeatLimitMilliwatts:    toMilliwatts(cell.HeatLimitWatts),
		SafetyPowerMilliwatts:  toMilliwatts(cell.SafetyPowerWatts),
		SafetyHeatMilliwatts:   toMilliwatts(cell.SafetyHeatWatts),
		BackplaneBitsPerSecond: cell.BackplaneBitsPerSecond,
		TransferHeatMilliwatts: toMilliwatts(cell.TransferHeatWatts),
	}
}
