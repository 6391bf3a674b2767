package simulator

import (
	"cmp"
	"slices"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/hardware"
	"github.com/kobalt-orbital/umbra/internal/scenario"
	"github.com/kobalt-orbital/umbra/internal/simulator/backplane"
)

const (
	meterInterval = 100 * time.Millisecond
	// heatWindow is the time over which a cell's receive rate is averaged.
	heatWindow = time.Second
)

// transferMeter counts the bytes that the backplanes deliver.
type transferMeter struct {
	// pairBytes counts since the last tick.
	pairBytes map[cellPair]int64
	// windows has an entry for each cell that received anything in the last heatWindow.
	windows map[int]receiveWindow
}

// receiveWindow holds a cell's deliveries, oldest first, and their total.
type receiveWindow struct {
	deliveries []delivery
	byteCount  int
}

type delivery struct {
	time      time.Time
	byteCount int
}

type cellPair struct{ source, target int }

func newTransferMeter() transferMeter {
	return transferMeter{pairBytes: map[cellPair]int64{}, windows: map[int]receiveWindow{}}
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

func (m *transferMeter) recordDelivery(pair cellPair, d delivery) {
	m.pairBytes[pair] += int64(d.byteCount)
	window := m.windows[pair.target]
	m.windows[pair.target] = receiveWindow{append(window.deliveries, d), window.byteCount + d.byteCount}
}

// countReceivedBytes returns what a cell received in the heatWindow before now, and discards older deliveries.
func (m *transferMeter) countReceivedBytes(cellIndex int, now time.Time) int {
	window, exists := m.windows[cellIndex]
	for len(window.deliveries) > 0 && now.Sub(window.deliveries[0].time) > heatWindow {
		window = receiveWindow{window.deliveries[1:], window.byteCount - window.deliveries[0].byteCount}
	}
	if exists {
		m.windows[cellIndex] = window
	}
	return window.byteCount
}

// meterTransfers reports the bytes of the last tick, and updates each receiver's transfer heat.
func (s *Simulator) meterTransfers(now time.Time, _ time.Duration) {
	meter := &s.transfers
	for pair, byteCount := range meter.pairBytes {
		sample := &umbrav1.BackplaneSample{
			TimeUnixNanos: now.UnixNano(), SourceCell: s.cells[pair.source].name, TargetCell: s.cells[pair.target].name, ByteCount: byteCount,
		}
		s.broadcast(func(o *observer) { o.addTransfer(sample) })
	}
	clear(meter.pairBytes)
	for cellIndex := range meter.windows {
		cell := s.catchUpCell(cellIndex, now)
		if heatMilliwatts := s.measureTransferHeat(cellIndex, now); heatMilliwatts != cell.transferHeatMilliwatts {
			cell.transferHeatMilliwatts = heatMilliwatts
			s.recordSample(cell, now)
		}
	}
}

// measureTransferHeat returns the heat of what a cell received in the heatWindow before now.
func (s *Simulator) measureTransferHeat(cellIndex int, now time.Time) (heatMilliwatts int64) {
	byteCount, fleet := s.transfers.countReceivedBytes(cellIndex, now), &s.config.Fleet
	if byteCount == 0 {
		delete(s.transfers.windows, cellIndex)
		return 0
	}
	fullRateBytes := fleet.BackplaneBitsPerSecond / 8 * heatWindow.Seconds()
	// Rounding up to the next watt keeps a trickle of bytes from producing samples. The safety share has the overhead's part.
	return 1000*(1+int64(fleet.TransferHeatWatts*min(1, float64(byteCount)/fullRateBytes))) - hardware.OverheadReceiveMilliwatts
}

func (s *Simulator) getCoreMilliwatts() int64 {
	return cmp.Or(scenario.ToMilliwatts(s.config.CoreWatts), hardware.DefaultCoreMilliwatts)
}

// meterJobs returns the draw and heat of a cell's jobs. A program draws the greater of
// its grant and its CPU time, and all that it draws beyond its grant becomes heat. The agent's excess over its grant counts too.
func (s *Simulator) meterJobs(draw *umbrav1.CellDraw) (powerMilliwatts, heatMilliwatts int64) {
	var excessMilliwatts int64
	for _, program := range draw.Programs {
		excessMilliwatts += max(0, program.Millicores*s.getCoreMilliwatts()/1000-program.GrantedMilliwatts)
	}
	excessMilliwatts += max(0, s.meterAgent(draw)-draw.Agent.GetGrantedMilliwatts())
	return draw.JobPowerMilliwatts + excessMilliwatts, draw.JobHeatMilliwatts + excessMilliwatts
}

// meterAgent returns the mean draw of a cell's agent, or 0 if its overhead covers that.
func (s *Simulator) meterAgent(draw *umbrav1.CellDraw) int64 {
	return draw.Agent.GetMillicores() * s.getCoreMilliwatts() / 1000
}

// meterBorrowedPower returns the free power that a cell's agent has drawn besides its overhead.
func (s *Simulator) meterBorrowedPower(draw *umbrav1.CellDraw) int64 {
	return max(0, min(s.meterAgent(draw), draw.Agent.GetGrantedMilliwatts())-hardware.OverheadPowerMilliwatts)
}

// meterCell returns a cell's total draw and heat. Under a limit below the safety share, safety loads get the limit.
func (s *Simulator) meterCell(cell *cell) (powerMilliwatts, heatMilliwatts int64) {
	safetyPower := min(scenario.ToMilliwatts(s.config.Fleet.SafetyPowerWatts), cell.limits.PowerMilliwatts)
	safetyHeat := min(scenario.ToMilliwatts(s.config.Fleet.SafetyHeatWatts), cell.limits.HeatMilliwatts)
	if cell.isDrawExpired {
		return safetyPower, safetyHeat + cell.transferHeatMilliwatts
	}
	powerMilliwatts, heatMilliwatts = safetyPower+cell.jobPowerMilliwatts, safetyHeat+cell.jobHeatMilliwatts+cell.transferHeatMilliwatts
	// The borrowed power is a mean over past seconds in which it was free. Whatever a job or a cut has taken since is no longer drawn.
	borrowed := max(0, min(cell.borrowedMilliwatts, cell.limits.PowerMilliwatts-powerMilliwatts, cell.limits.HeatMilliwatts-heatMilliwatts))
	return powerMilliwatts + borrowed, heatMilliwatts + borrowed
}

// expireDraw takes the cell's jobs off its meter if their draw has expired by now. The sample has the time of the expiry, however late this runs.
func (s *Simulator) expireDraw(cell *cell, now time.Time) {
	if cell.session == nil || cell.isDrawExpired {
		return
	}
	if expiry := cell.session.getDrawExpiry(); !now.Before(expiry) {
		cell.isDrawExpired = true
		s.recordSample(cell, slices.MaxFunc([]time.Time{expiry, cell.sampleTime}, time.Time.Compare))
	}
}

// renewDraws meters the session's last reported draws again, unless they are still expired after its latest request.
func (s *Simulator) renewDraws(session *session, now time.Time) {
	for _, cellIndex := range session.cellIndexByName {
		if cell := &s.cells[cellIndex]; cell.session == session && cell.isDrawExpired && now.Before(session.getDrawExpiry()) {
			cell.isDrawExpired = false
			s.recordSample(cell, now)
		}
	}
}

// recordSample passes the cell's present state to the observers.
func (s *Simulator) recordSample(cell *cell, now time.Time) {
	cell.sampleTime = now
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

// AcceptBytes implements backplane.Fleet. The limit is whatever the target's agent has set, and need not fit its heat.
func (s *Simulator) AcceptBytes(sourceCellIndex, targetCellIndex, byteCount int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	if limit := s.cells[targetCellIndex].maxReceivedBytes; limit != nil {
		byteCount = max(0, min(byteCount, int(max(0, *limit))-s.transfers.countReceivedBytes(targetCellIndex, now)))
	}
	if byteCount > 0 {
		s.transfers.recordDelivery(cellPair{sourceCellIndex, targetCellIndex}, delivery{now, byteCount})
	}
	return byteCount
}

// findExcessReceptions returns the excess_received_bytes for draws, which have been applied.
func (s *Simulator) findExcessReceptions(session *session, draws []*umbrav1.CellDraw) map[string]int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	excesses, now := map[string]int64{}, time.Now()
	for _, draw := range draws {
		byteCount := int64(s.transfers.countReceivedBytes(session.cellIndexByName[draw.Cell], now))
		if draw.MaxReceivedBytes != nil && byteCount > *draw.MaxReceivedBytes {
			excesses[draw.Cell] = byteCount
		}
	}
	return excesses
}
