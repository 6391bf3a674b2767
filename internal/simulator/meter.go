package simulator

import (
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/backplane"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

const (
	meterInterval = 100 * time.Millisecond
	// heatWindowTicks is the number of meter intervals over which a cell's receive rate is averaged.
	heatWindowTicks = 10
)

// transferMeter counts the bytes that the backplanes deliver.
type transferMeter struct {
	// pairBytes counts since the last tick.
	pairBytes map[cellPair]int64
	// receivedBytes holds a ring of per-tick counts for each cell that received anything in the window.
	receivedBytes map[int]*[heatWindowTicks]int64
	tickLengths   [heatWindowTicks]time.Duration
	tickIndex     int
}

type cellPair struct{ source, target int }

func newTransferMeter() transferMeter {
	meter := transferMeter{pairBytes: map[cellPair]int64{}, receivedBytes: map[int]*[heatWindowTicks]int64{}}
	for i := range meter.tickLengths {
		meter.tickLengths[i] = meterInterval
	}
	return meter
}

// ResolveCell implements backplane.Fleet.
func (s *Simulator) ResolveCell(name string) (backplane.Endpoint, error) {
	cellIndex, err := s.config.Fleet.ParseCellName(name)
	if err != nil {
		return backplane.Endpoint{}, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	cell := &s.cells[cellIndex]
	return backplane.Endpoint{
		CellIndex: cellIndex, PlatformIndex: cellIndex / s.config.Fleet.CellsPerPlatform, Address: cell.transferAddress, Key: cell.backplaneKey,
	}, nil
}

// RecordTransfer implements backplane.Fleet.
func (s *Simulator) RecordTransfer(sourceCellIndex, targetCellIndex, byteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.transfers.pairBytes[cellPair{sourceCellIndex, targetCellIndex}] += int64(byteCount)
}

// meterTransfers reports the bytes of the last tick, and updates each receiver's transfer heat.
func (s *Simulator) meterTransfers(now time.Time, elapsed time.Duration) {
	meter := &s.transfers
	meter.tickIndex = (meter.tickIndex + 1) % heatWindowTicks
	meter.tickLengths[meter.tickIndex] = elapsed
	for _, window := range meter.receivedBytes {
		window[meter.tickIndex] = 0
	}
	for pair, byteCount := range meter.pairBytes {
		if meter.receivedBytes[pair.target] == nil {
			meter.receivedBytes[pair.target] = new([heatWindowTicks]int64)
		}
		meter.receivedBytes[pair.target][meter.tickIndex] += byteCount
		sample := &umbrav1.BackplaneSample{
			TimeUnixNanos: now.UnixNano(), SourceCell: s.cells[pair.source].name, TargetCell: s.cells[pair.target].name, ByteCount: byteCount,
		}
		s.broadcast(func(o *observer) { o.addTransfer(sample) })
	}
	clear(meter.pairBytes)

	fleet := &s.config.Fleet
	fullRateBytes := fleet.BackplaneBitsPerSecond / 8 * sumWindow(meter.tickLengths).Seconds()
	for cellIndex, window := range meter.receivedBytes {
		byteCount := sumWindow(*window)
		if byteCount == 0 {
			delete(meter.receivedBytes, cellIndex)
		}
		// Whole watts are the meter's resolution. They keep a trickle of bytes from producing samples.
		heatMilliwatts := 1000 * int64(fleet.TransferHeatWatts*min(1, float64(byteCount)/fullRateBytes))
		if cell := s.catchUpCell(cellIndex, now); heatMilliwatts != cell.transferHeatMilliwatts {
			cell.transferHeatMilliwatts = heatMilliwatts
			s.recordSample(cell, now)
		}
	}
}

func sumWindow[Number ~int64](window [heatWindowTicks]Number) (sum Number) {
	for _, value := range window {
		sum += value
	}
	return sum
}

// meterCell returns a cell's total draw and heat. Under a limit below the safety share, safety loads get the limit.
func (s *Simulator) meterCell(cell *cell) (powerMilliwatts, heatMilliwatts int64) {
	safetyPower := min(scenario.ToMilliwatts(s.config.Fleet.SafetyPowerWatts), cell.limits.PowerMilliwatts)
	safetyHeat := min(scenario.ToMilliwatts(s.config.Fleet.SafetyHeatWatts), cell.limits.HeatMilliwatts)
	return safetyPower + cell.jobPowerMilliwatts, safetyHeat + cell.jobHeatMilliwatts + cell.transferHeatMilliwatts
}

// recordSample passes the cell's present state to the observers.
func (s *Simulator) recordSample(cell *cell, now time.Time) {
	s.broadcast(func(o *observer) { s.addSample(o, cell, now) })
}

func (s *Simulator) addSample(o *observer, cell *cell, now time.Time) {
	powerMilliwatts, heatMilliwatts := s.meterCell(cell)
	isExcess := powerMilliwatts > cell.limits.PowerMilliwatts || heatMilliwatts > cell.limits.HeatMilliwatts
	if !o.needsSample(cell, isExcess) {
		return
	}
	response := o.getResponse(1)
	response.Samples = append(response.Samples, &umbrav1.MeterSample{
		TimeUnixNanos: now.UnixNano(), Cell: cell.name, Attached: cell.session != nil,
		PowerLimitMilliwatts: cell.limits.PowerMilliwatts, HeatLimitMilliwatts: cell.limits.HeatMilliwatts,
		PowerMilliwatts: powerMilliwatts, HeatMilliwatts: heatMilliwatts, TransferHeatMilliwatts: cell.transferHeatMilliwatts,
	})
}
