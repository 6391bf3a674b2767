package main

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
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
	// publishedSequence is that of the last version that the servers have answered.
	publishedSequence atomic.Uint64
	// sensedCells has a key for each cell whose agent has called Sense.
	sensedCells sync.Map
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

// Sense sends an agent the readings of the cells in its certificate, after each
// request and each change. It ends the stream when they expire, and the agent suspends its jobs.
func (s *sensor) Sense(stream umbrav1.HardwareService_SenseServer) error {
	cells, err := hardware.ListCallerCells(stream.Context())
	if err != nil {
		return err
	}
	for _, name := range cells {
		s.latest.sensedCells.Store(name, true)
	}
	requests, ended := hardware.ReceiveRequests(stream)
	for confirmedNumber := uint64(0); ; {
		telemetry, replaced := s.latest.load()
		if time.Until(telemetry.GetValidUntil().AsTime()) <= 0 {
			return status.Error(codes.Unavailable, "the hardware's telemetry is missing or has expired")
		}
		// Without a backplane address, cells dial each other directly.
		if err := stream.Send(&umbrav1.SenseResponse{Readings: listReadings(telemetry, cells), ConfirmedNumber: confirmedNumber}); err != nil {
			return err
		}
		select {
		case request := <-requests: // Real hardware meters itself, so the draw and the job events are discarded.
			confirmedNumber = request.Number
		case <-replaced:
		case err := <-ended:
			return err
		}
	}
}

// listReadings returns a reading for each of the sorted cells. One that telemetry omits is unavailable, with limits of zero.
func listReadings(telemetry *umbrav1.PublishTelemetryRequest, cells []string) []*umbrav1.CellReading {
	readings := make([]*umbrav1.CellReading, len(cells))
	for index, name := range cells {
		readings[index] = &umbrav1.CellReading{Cell: name, Unavailable: true}
	}
	for _, cell := range telemetry.Cells {
		if index, isOwn := slices.BinarySearch(cells, cell.Cell); isOwn {
			readings[index] = newReading(cell)
		}
	}
	return readings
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
		Degraded:               cell.Degraded,
	}
}
