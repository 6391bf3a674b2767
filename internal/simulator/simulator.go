// Package simulator stands in for platform hardware. It computes each cell's
// limits from orbits, heat and injected changes, lets agents sense them,
// publishes them through the public telemetry API, relays transfers over
// rate-capped backplanes, emulates links, and meters draw, heat and bytes.
package simulator

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/scenario"
	"github.com/kobalt-orbital/umbra/internal/simulator/backplane"
	"github.com/kobalt-orbital/umbra/internal/simulator/link"
)

const (
	// rampInterval is how often a sensor reports a limit that is ramping.
	rampInterval = 500 * time.Millisecond
	// maxMissedChanges covers a stall of several seconds in a ramp, and bounds the work of catching up.
	maxMissedChanges = 16
	// The simulator needs baseDescriptorCount descriptors, and descriptorsPerCell for a cell's sensor stream and two connections over its ground link.
	baseDescriptorCount = 512
	descriptorsPerCell  = 5
	// DefaultValidity outlasts a lost quorum of a few minutes, and at 64,000
	// cells costs 640 refreshed cells a second.
	DefaultValidity = 5 * time.Minute
)

// Config holds what a Simulator needs.
type Config struct {
	Fleet scenario.Fleet
	// DataDirectory keeps the start time and the injected changes across restarts.
	DataDirectory string
	Telemetry     umbrav1.TelemetryServiceClient
	// Validity is how long a publication holds. It is refreshed after a third of that. Zero selects DefaultValidity.
	Validity time.Duration
	// CoreWatts is the draw of one busy core. Zero selects hardware.DefaultCoreMilliwatts.
	CoreWatts float64
	// BackplaneAddress is where agents reach the listener that is passed to Run.
	BackplaneAddress string
	// HasDirectTransfers has cells connect to each other, as on real hardware. It is off because
	// their bytes and heat then go unmetered. Turn it on across machines, where the proxy's one
	// link would carry the whole fleet's transfers (journal/evacuation.md).
	HasDirectTransfers bool
	// LinkListener, if set, accepts the connections that cross a ground link. It requires Fleet.GroundLink.
	LinkListener *net.UnixListener
	// AuthorizeCell and AuthorizeOperator return a gRPC status error unless the
	// caller may act for the cell, or as an operator.
	AuthorizeCell     func(ctx context.Context, cell string) error
	AuthorizeOperator func(ctx context.Context) error
	Logger            *slog.Logger
}

// Simulator is the hardware of one fleet. Times of type time.Duration are offsets from startTime.
type Simulator struct {
	config      Config
	incarnation uint64
	// journalMutex orders the injected changes in the journal as in the model. It precedes mutex.
	journalMutex sync.Mutex
	journal      *journal
	modelChanged wait.Signal
	// publishers has one entry for each platform if ground links are emulated, and otherwise one in all.
	publishers []publisher
	// These are by platform, and nil for a link that is not emulated.
	groundTerminals, crosslinkTerminals []terminal

	mutex     sync.Mutex
	startTime time.Time
	model     *scenario.LimitModel
	links     *scenario.LinkModel
	cells     []cell
	platforms []platform
	transfers transferMeter
	observers map[*observer]struct{}
	sequence  uint64
	// wakeTime is the earliest of the platforms'.
	wakeTime time.Duration
}

type platform struct {
	// wakeTime is the earliest time at which something about the platform changes by itself.
	wakeTime    time.Duration
	refreshTime time.Duration
}

type cell struct {
	name       string
	limits     scenario.Limits
	isInShadow bool
	isDegraded bool
	thermal    thermalState
	// forecastTime is when the published forecast goes out of date.
	forecastTime time.Duration
	// changeTime is when the oldest unpublished change happened, or zero if there is none.
	changeTime time.Time

	session *session // Nil without an agent.
	// isDrawExpired is set from the session's getDrawExpiry until its next request.
	isDrawExpired bool
	sampleTime    time.Time
	// transferAddress and backplaneKey outlast the session, so that jobs can leave a cell without a sensor.
	transferAddress        string
	backplaneKey           []byte
	jobPowerMilliwatts     int64
	borrowedMilliwatts     int64
	jobHeatMilliwatts      int64
	transferHeatMilliwatts int64
	// maxReceivedBytes is the agent's setting of the port's flow control, or nil.
	maxReceivedBytes *int64
	// These identify the last job event that was relayed, so that a resent one is dropped.
	lastEventBootID, lastEventNumber uint64
}

// New returns a simulator that resumes from config.DataDirectory.
func New(config Config) (*Simulator, error) {
	config.Validity = cmp.Or(config.Validity, DefaultValidity)
	model, err := scenario.NewLimitModel(config.Fleet)
	if err != nil {
		return nil, err
	}
	s := &Simulator{
		config: config, modelChanged: wait.NewSignal(), observers: map[*observer]struct{}{},
		cells: make([]cell, config.Fleet.CountCells()), platforms: make([]platform, config.Fleet.Platforms),
		transfers: newTransferMeter(),
	}
	for cellIndex := range s.cells {
		s.cells[cellIndex].name = config.Fleet.FormatCellName(cellIndex)
	}
	s.groundTerminals = s.newTerminals(scenario.LinkGround, config.Fleet.GroundLink)
	s.crosslinkTerminals = s.newTerminals(scenario.LinkCrosslink, config.Fleet.Crosslink)
	s.publishers = newPublishers(s.groundTerminals)
	journal, header, records, err := openJournal(config.DataDirectory)
	if err != nil {
		return nil, err
	}
	s.journal, s.incarnation = journal, header.Incarnation
	s.resetModels(model, header.StartTime)
	for _, record := range records {
		if err := s.applyRecord(record); err != nil {
			config.Logger.Warn("ignoring an injected change that does not apply to this fleet", "error", err)
		}
	}
	s.advance(time.Now())
	return s, nil
}

// RegisterServices registers the HardwareService and the SimulatorService.
func (s *Simulator) RegisterServices(server grpc.ServiceRegistrar) {
	umbrav1.RegisterHardwareServiceServer(server, hardwareService{simulator: s})
	umbrav1.RegisterSimulatorServiceServer(server, controlService{simulator: s})
}

// Run runs the models, the publisher and the backplanes until ctx ends.
func (s *Simulator) Run(ctx context.Context, backplaneListener net.Listener) {
	var descriptorLimit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptorLimit) // fails only for an unknown resource
	// A relay has two descriptors. The proxy leaves up to half of them to the cells' sensor streams and ground links.
	reservedCount := min(descriptorLimit.Cur/2, uint64(baseDescriptorCount+descriptorsPerCell*len(s.cells)))
	proxy := backplane.NewProxy(s, s.config.Fleet.Platforms, s.config.Fleet.BackplaneBitsPerSecond, int(descriptorLimit.Cur-reservedCount)/2)
	var group sync.WaitGroup
	group.Go(func() { proxy.Serve(ctx, backplaneListener) })
	group.Go(func() { s.runPublishers(ctx) })
	if s.config.LinkListener != nil {
		group.Go(func() { link.Serve(ctx, s.config.LinkListener, s.findGroundRoute) })
	}
	group.Go(func() { s.runPeriodically(ctx, meterInterval, s.meterTransfers) })
	if s.config.Fleet.Orbits != nil {
		group.Go(func() { s.runPeriodically(ctx, thermalInterval, s.updateThermalStates) })
	}
	s.runLimitModel(ctx)
	group.Wait()
}

func (s *Simulator) runPeriodically(ctx context.Context, interval time.Duration, update func(now time.Time, elapsed time.Duration)) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for previous := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		s.mutex.Lock()
		now := time.Now()
		update(now, now.Sub(previous))
		s.mutex.Unlock()
		previous = now
	}
}

func (s *Simulator) runLimitModel(ctx context.Context) {
	for {
		s.mutex.Lock()
		wakeTime := s.advance(time.Now())
		s.mutex.Unlock()
		select {
		case <-ctx.Done():
			return
		case <-s.modelChanged:
		case <-time.After(time.Until(wakeTime)):
		}
	}
}

// resetModels makes model current, with every cell healthy and due for sampling and publication.
func (s *Simulator) resetModels(model *scenario.LimitModel, startTime time.Time) {
	s.model, s.links, s.startTime = model, scenario.NewLinkModel(s.config.Fleet), startTime
	// Refreshes are staggered, so that they are a steady trickle.
	elapsed, refreshInterval := time.Since(startTime), s.config.Validity/3
	for i := range s.platforms {
		s.platforms[i].refreshTime = elapsed + refreshInterval - refreshInterval/time.Duration(2*len(s.platforms))*time.Duration(i)
	}
	for cellIndex := range s.cells {
		s.cells[cellIndex].isDegraded, s.cells[cellIndex].thermal = false, thermalState{}
		s.invalidateForecast(cellIndex)
	}
}

// invalidateForecast makes the next advance sample and publish a cell.
func (s *Simulator) invalidateForecast(cellIndex int) {
	s.cells[cellIndex].forecastTime = -scenario.Never
	s.platforms[cellIndex/s.config.Fleet.CellsPerPlatform].wakeTime, s.wakeTime = -scenario.Never, -scenario.Never
	s.modelChanged.Notify()
}

// advance brings every platform that is due up to now, and returns when the next one is due.
func (s *Simulator) advance(now time.Time) time.Time {
	if s.wakeTime <= now.Sub(s.startTime) {
		s.wakeTime = scenario.Never
		for platformIndex := range s.platforms {
			s.catchUpPlatform(platformIndex, now)
			s.wakeTime = min(s.wakeTime, s.platforms[platformIndex].wakeTime)
		}
	}
	return s.startTime.Add(s.wakeTime)
}

// catchUpPlatform advances a platform that is due. Hardware does not wait for this
// process, so after a stall each missed change is recorded with its own time.
func (s *Simulator) catchUpPlatform(platformIndex int, now time.Time) {
	platform, elapsed := &s.platforms[platformIndex], now.Sub(s.startTime)
	for count := 0; count < maxMissedChanges && platform.wakeTime != -scenario.Never && platform.wakeTime <= elapsed-riseDelay; count++ {
		s.advancePlatform(platformIndex, s.startTime.Add(platform.wakeTime))
	}
	if platform.wakeTime <= elapsed {
		s.advancePlatform(platformIndex, now)
	}
}

// catchUpCell returns a cell whose meters may record a change at now, which keeps its samples in order.
func (s *Simulator) catchUpCell(cellIndex int, now time.Time) *cell {
	s.catchUpPlatform(cellIndex/s.config.Fleet.CellsPerPlatform, now)
	s.expireDraw(&s.cells[cellIndex], now)
	return &s.cells[cellIndex]
}

func (s *Simulator) advancePlatform(platformIndex int, now time.Time) {
	platform := &s.platforms[platformIndex]
	elapsed, cellCount := now.Sub(s.startTime), s.config.Fleet.CellsPerPlatform
	isRefreshDue := platform.refreshTime <= elapsed
	if isRefreshDue {
		platform.refreshTime = elapsed + s.config.Validity/3
	}
	platform.wakeTime = platform.refreshTime
	isInShadow := s.model.IsInShadow(platformIndex*cellCount, elapsed)
	// These hold for a run of cells with equal limits. forecastTime is 0 until one of them needs it.
	var modelLimits scenario.Limits
	var forecastTime time.Duration
	for cellIndex := platformIndex * cellCount; cellIndex < (platformIndex+1)*cellCount; cellIndex++ {
		cell := &s.cells[cellIndex]
		if cellIndex%cellCount == 0 || !s.model.HaveEqualLimits(cellIndex, cellIndex-1) {
			modelLimits, forecastTime = s.model.GetLimits(cellIndex, elapsed), 0
			platform.wakeTime = min(platform.wakeTime, s.getNextSampleTime(cellIndex, elapsed))
		}
		if isRefreshDue || cell.forecastTime <= elapsed || isInShadow != cell.isInShadow {
			if forecastTime == 0 {
				forecastTime = s.model.GetNextPublicationTime(cellIndex, elapsed)
			}
			cell.isInShadow, cell.forecastTime = isInShadow, forecastTime
			s.queuePublication(cellIndex, now)
		}
		if limits := cell.thermal.derate(modelLimits); limits != cell.limits {
			s.expireDraw(cell, now)
			cell.limits = limits
			if cell.session != nil {
				cell.session.queueReading(cellIndex, now)
			}
			s.recordSample(cell, now)
		}
		platform.wakeTime = min(platform.wakeTime, cell.forecastTime)
	}
}

// getNextSampleTime includes the start of each forecast step, so that the
// sensed limit of a rising ramp is not below the forecast one.
func (s *Simulator) getNextSampleTime(cellIndex int, elapsed time.Duration) time.Duration {
	next := s.model.GetNextChangeTime(cellIndex, elapsed, rampInterval)
	if forecast := s.model.GetForecast(cellIndex, elapsed); len(forecast) > 1 {
		next = min(next, forecast[1].Start)
	}
	return next
}
