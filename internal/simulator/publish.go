package simulator

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/hardware"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/scenario"
	"github.com/kobalt-orbital/umbra/internal/simulator/link"
)

const (
	maxPublicationCells = 128
	// A request waits for the slowest of its shards. Unless every cell can be in flight, and several times in a ramp,
	// one slow shard takes every request, and the others get no limits meanwhile.
	publicationsInFlightPerCell = 4
	minPublicationsInFlight     = 64
	maxForecastSteps            = 256
	// publishTimeout lets a publication be resent within 5 s of a quorum's return.
	// A shorter one abandons slow commits, and the client leaves a silent server by itself.
	publishTimeout    = 4 * time.Second
	publishRetryDelay = 50 * time.Millisecond
	// riseDelay covers the latency of a timer and a sensor reading on a busy machine.
	riseDelay = 200 * time.Millisecond
)

// publication is the state of some cells at one time. One that fails is not
// resent as it was: its cells are queued again, so a retry carries their newest
// state, and an outage of any length leaves at most one entry for each cell.
type publication struct {
	request     *umbrav1.PublishTelemetryRequest
	cellIndexes []int
	changeTimes []time.Time
	// startTime is that of the simulator when the cells were taken.
	startTime time.Time
}

// publisher sends the telemetry of the cells that share a way to the servers.
type publisher struct {
	// route is nil unless that way is an emulated ground link.
	route       *link.Route
	cellsQueued wait.Signal
	// queue holds the cells whose changeTime is set. Simulator.mutex guards it.
	queue []int
}

func newPublishers(groundTerminals []terminal) []publisher {
	publishers := make([]publisher, max(1, len(groundTerminals)))
	for index := range publishers {
		publishers[index].cellsQueued = wait.NewSignal()
		if groundTerminals != nil {
			publishers[index].route = groundTerminals[index].getRoute()
		}
	}
	return publishers
}

func (s *Simulator) queuePublication(cellIndex int, changeTime time.Time) {
	cell := &s.cells[cellIndex]
	if cell.changeTime.IsZero() {
		p := &s.publishers[cellIndex/s.config.Fleet.CellsPerPlatform%len(s.publishers)]
		p.queue = append(p.queue, cellIndex)
		p.cellsQueued.Notify()
	}
	if cell.changeTime.IsZero() || changeTime.Before(cell.changeTime) {
		cell.changeTime = changeTime
	}
}

func (s *Simulator) runPublishers(ctx context.Context) {
	var group sync.WaitGroup
	warnings := rate.Sometimes{Interval: 10 * time.Second}
	requestCount := (len(s.cells)/len(s.publishers) + maxPublicationCells - 1) / maxPublicationCells
	for index := range max(minPublicationsInFlight, len(s.publishers)*requestCount*publicationsInFlightPerCell) {
		p := &s.publishers[index%len(s.publishers)]
		group.Go(func() {
			for {
				select {
				case <-ctx.Done():
					return
				case <-p.cellsQueued:
				}
				if err := s.publishQueuedCells(ctx, p); err != nil && ctx.Err() == nil {
					warnings.Do(func() { s.config.Logger.Warn("retrying a telemetry publication", "error", err) })
				}
			}
		})
	}
	group.Wait()
}

// sendPublication makes one attempt. The request first crosses route, unless that is nil.
func (s *Simulator) sendPublication(ctx context.Context, route *link.Route, request *umbrav1.PublishTelemetryRequest) error {
	request.Cells = hardware.OmitRepeatedForecasts(request.Cells)
	if route != nil {
		if err := route.Outbound.TransmitOnContact(ctx, proto.Size(request)); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, publishTimeout)
	defer cancel()
	_, err := s.config.Telemetry.PublishTelemetry(ctx, request)
	return err
}

// publishQueuedCells sends the cells at the head of the queue once.
func (s *Simulator) publishQueuedCells(ctx context.Context, p *publisher) error {
	publication := s.takePublication(p)
	if len(publication.cellIndexes) == 0 {
		return nil
	}
	err := s.sendPublication(ctx, p.route, publication.request)
	if err == nil {
		s.recordCommit(publication, time.Now())
		return nil
	}
	time.Sleep(publishRetryDelay)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i, cellIndex := range publication.cellIndexes {
		s.queuePublication(cellIndex, publication.changeTimes[i])
	}
	return err
}

// takePublication builds the request outside the mutex, for which every confirmation of a sensor waits.
func (s *Simulator) takePublication(p *publisher) publication {
	taken, cells, forecasts := s.takeQueuedCells(p)
	var forecast []scenario.Step
	for i, cellIndex := range taken.cellIndexes {
		if forecasts[i] != nil {
			forecast = fitForecast(delayRises(forecasts[i]))
		}
		var telemetry *umbrav1.CellTelemetry
		if cell := &cells[i]; forecasts[i] == nil && cell.limits == cells[i-1].limits && cell.thermal.derateStepCount == cells[i-1].thermal.derateStepCount {
			previous := taken.request.Cells[i-1]
			telemetry = s.newTelemetry(cellIndex, cell, taken.startTime, forecast[:1])
			telemetry.Forecast, telemetry.RatedPowerWatts, telemetry.RatedHeatWatts = previous.Forecast, previous.RatedPowerWatts, previous.RatedHeatWatts
		} else {
			telemetry = s.newTelemetry(cellIndex, cell, taken.startTime, forecast)
		}
		taken.request.Cells = append(taken.request.Cells, telemetry)
		taken.changeTimes = append(taken.changeTimes, cells[i].changeTime)
	}
	return taken
}

// takeQueuedCells returns a publication whose request has no cells yet, with a copy and the forecast of each. A nil forecast repeats the preceding one.
func (s *Simulator) takeQueuedCells(p *publisher) (taken publication, cells []cell, forecasts [][]scenario.Step) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	s.advance(now)
	cellCount := min(len(p.queue), maxPublicationCells)
	s.sequence++
	taken = publication{
		request:     &umbrav1.PublishTelemetryRequest{Incarnation: s.incarnation, Sequence: s.sequence, ValidUntil: timestamppb.New(now.Add(s.config.Validity))},
		cellIndexes: p.queue[:cellCount], startTime: s.startTime,
	}
	p.queue = p.queue[cellCount:]
	if len(p.queue) > 0 {
		p.cellsQueued.Notify()
	}
	cells, forecasts = make([]cell, cellCount), make([][]scenario.Step, cellCount)
	for i, cellIndex := range taken.cellIndexes {
		if i == 0 || !s.model.HaveEqualLimits(cellIndex, taken.cellIndexes[i-1]) {
			forecasts[i] = s.model.GetForecast(cellIndex, now.Sub(s.startTime))
		}
		cells[i] = s.cells[cellIndex]
		s.cells[cellIndex].changeTime = time.Time{}
	}
	return taken, cells, forecasts
}

// delayRises starts each increase of a limit riseDelay later, so that the
// ledger never counts on a limit before the cell has sensed it.
func delayRises(forecast []scenario.Step) []scenario.Step {
	delayed := forecast[:1:1]
	for i, step := range forecast[1:] {
		previous := delayed[len(delayed)-1].Limits
		lower := getLowerLimits(previous, step.Limits)
		if lower != previous {
			delayed = append(delayed, scenario.Step{Start: step.Start, Limits: lower})
		}
		step.Start += riseDelay
		if lower != step.Limits && (i+2 == len(forecast) || step.Start < forecast[i+2].Start) {
			delayed = append(delayed, step)
		}
	}
	return delayed
}

// fitForecast lowers a forecast to what the API accepts, because one refused
// cell fails its whole publication. Steps past the last one lower that one.
func fitForecast(forecast []scenario.Step) []scenario.Step {
	highest := scenario.Limits{PowerMilliwatts: 1000 * scenario.MaxCellWatts, HeatMilliwatts: 1000 * scenario.MaxCellWatts}
	for i, step := range forecast {
		kept := &forecast[min(i, maxForecastSteps-1)]
		kept.Limits = getLowerLimits(getLowerLimits(kept.Limits, step.Limits), highest)
	}
	return forecast[:min(len(forecast), maxForecastSteps)]
}

func getLowerLimits(a, b scenario.Limits) scenario.Limits {
	return scenario.Limits{PowerMilliwatts: min(a.PowerMilliwatts, b.PowerMilliwatts), HeatMilliwatts: min(a.HeatMilliwatts, b.HeatMilliwatts)}
}

func (s *Simulator) newTelemetry(cellIndex int, cell *cell, startTime time.Time, forecast []scenario.Step) *umbrav1.CellTelemetry {
	fleet := &s.config.Fleet
	telemetry := &umbrav1.CellTelemetry{
		Cell: cell.name, Platform: scenario.FormatPlatformName(cellIndex / fleet.CellsPerPlatform),
		SafetyPowerWatts: fleet.SafetyPowerWatts, SafetyHeatWatts: fleet.SafetyHeatWatts,
		RatedPowerWatts: fleet.CellPowerWatts, RatedHeatWatts: fleet.CellHeatWatts,
		BackplaneBitsPerSecond: int64(fleet.BackplaneBitsPerSecond), TransferHeatWatts: fleet.TransferHeatWatts,
		Degraded: cell.isDegraded, InEclipse: cell.isInShadow,
	}
	// A ramp may have risen since the cell's last sample, which holds until the forecast's own first rise.
	sensed := cell.limits
	for i, step := range forecast {
		if step.PowerMilliwatts > forecast[max(0, i-1)].PowerMilliwatts {
			sensed.PowerMilliwatts = math.MaxInt64
		}
		if step.HeatMilliwatts > forecast[max(0, i-1)].HeatMilliwatts {
			sensed.HeatMilliwatts = math.MaxInt64
		}
		limits := getLowerLimits(cell.thermal.derate(step.Limits), sensed)
		powerWatts, heatWatts := float64(limits.PowerMilliwatts)/1000, float64(limits.HeatMilliwatts)/1000
		telemetry.RatedPowerWatts, telemetry.RatedHeatWatts = max(telemetry.RatedPowerWatts, powerWatts), max(telemetry.RatedHeatWatts, heatWatts)
		if i == 0 {
			telemetry.PowerLimitWatts, telemetry.HeatLimitWatts = powerWatts, heatWatts
			continue
		}
		telemetry.Forecast = append(telemetry.Forecast,
			&umbrav1.ForecastStep{Start: timestamppb.New(startTime.Add(step.Start)), PowerLimitWatts: powerWatts, HeatLimitWatts: heatWatts})
	}
	return telemetry
}

func (s *Simulator) recordCommit(committed publication, commitTime time.Time) {
	timing := &umbrav1.PublicationTiming{SendUnixNanos: commitTime.UnixNano(), CommitUnixNanos: commitTime.UnixNano()}
	for i, telemetry := range committed.request.Cells {
		timing.SendUnixNanos = min(timing.SendUnixNanos, committed.changeTimes[i].UnixNano())
		timing.Limits = append(timing.Limits, &umbrav1.PublishedLimit{
			Cell:                 telemetry.Cell,
			PowerLimitMilliwatts: scenario.ToMilliwatts(telemetry.PowerLimitWatts), HeatLimitMilliwatts: scenario.ToMilliwatts(telemetry.HeatLimitWatts),
		})
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.broadcast(func(o *observer) { o.addPublication(timing) })
}
