package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/ledger"
)

const (
	// heartbeatInterval is the time between the requests of a process that has nothing to send.
	heartbeatInterval = time.Second
	// maxQueuedEvents bounds the job events that wait for the sensor. Later ones are dropped.
	maxQueuedEvents = 1 << 19
)

var errDisplaced = errors.New("another process has the cells of this one")

// sensor is the stream to the local hardware: limits in, draw and job events out.
// It does not pass through the fault injector, because a cell that is cut off
// from the network still senses its limits.
type sensor struct {
	agent  *agent
	queued wait.Signal
	// regained is notified when a displaced cell returns to this process.
	regained wait.Signal
	// requestNumber is that of the last request on the current stream.
	requestNumber atomic.Uint64

	mutex             sync.Mutex
	backplaneAddress  string
	backplaneKey      []byte
	changedCells      []*cell
	events            []*umbrav1.JobEvent
	droppedEventCount int
	// displacedCells are those that another process has. While that is all of them, the stream is closed.
	displacedCells map[*cell]bool
	closeStream    context.CancelFunc
	// programs holds the meters of the running programs, by cell and task ID.
	programs map[*cell]map[uint64]*programMeter

	// Only the sender of the current stream uses the rest. unconfirmedEvents are
	// those of the last request, and confirmedEventCount events precede them.
	unconfirmedEvents   []*umbrav1.JobEvent
	confirmedEventCount uint64
}

func newSensor(a *agent) *sensor {
	return &sensor{agent: a, displacedCells: map[*cell]bool{}, closeStream: func() {}, regained: wait.NewSignal(), queued: wait.NewSignal(), programs: map[*cell]map[uint64]*programMeter{}}
}

func (s *sensor) getBackplane() (address string, key []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.backplaneAddress, s.backplaneKey
}

func (s *sensor) queueDraw(c *cell, draw core.Draw) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c.pendingDraw = draw
	s.markDrawPending(c)
}

// queueReceiveLimit has the cell's draw sent again, with limit.
func (s *sensor) queueReceiveLimit(c *cell, limit int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c.flowControl.limit = limit
	s.markDrawPending(c)
}

// repeatDraw has the cell's draw sent again.
func (s *sensor) repeatDraw(c *cell) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.markDrawPending(c)
}

func (s *sensor) markDrawPending(c *cell) {
	if !c.isDrawPending {
		c.isDrawPending = true
		s.changedCells = append(s.changedCells, c)
		s.queued.Notify()
	}
}

func (s *sensor) queueEvent(event *umbrav1.JobEvent) {
	event.TimeUnixNanos = time.Now().UnixNano()
	s.agent.metrics.recordEvent(event.Kind)
	if s.agent.IsGround && s.agent.HardwareAddress == "" {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.events) < maxQueuedEvents {
		s.events = append(s.events, event)
		s.queued.Notify()
	} else {
		s.droppedEventCount++
	}
}

// setDisplaced records whether another process has the cell, and reports whether that is a change.
// A process without any cell leaves the hardware to the other one.
func (s *sensor) setDisplaced(c *cell, isDisplaced bool) (hasChanged bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hasChanged = s.displacedCells[c] != isDisplaced
	switch {
	case hasChanged && isDisplaced:
		s.displacedCells[c] = true
		if len(s.displacedCells) == len(s.agent.cells) {
			s.closeStream()
		}
	case hasChanged:
		delete(s.displacedCells, c)
		s.regained.Notify()
	}
	return hasChanged
}

// mayOpenStream reports whether the process has a cell. closeStream is called if it ceases to.
func (s *sensor) mayOpenStream(closeStream context.CancelFunc) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closeStream = closeStream
	return len(s.displacedCells) == 0 || len(s.displacedCells) < len(s.agent.cells)
}

func (s *sensor) run() {
	a := s.agent
	for failureCount := 0; ; failureCount++ {
		wasAttached, err := s.runStream()
		if wasAttached {
			failureCount = 0
		}
		if status.Code(err) == codes.FailedPrecondition && strings.Contains(err.Error(), "protocol version") {
			err = fmt.Errorf("the simulator at %s is of release 0.3.0 or 0.4.0, which refuses later agents; upgrade it", a.HardwareAddress)
		}
		a.logConnectionFailure(failureCount, "sensor stream ended", err)
		retry := time.NewTimer(computeRetryDelay(failureCount))
		select {
		case <-retry.C:
		case <-s.regained:
		case <-a.ctx.Done():
			return
		}
	}
}

func (s *sensor) runStream() (wasAttached bool, err error) {
	a := s.agent
	connection, err := grpc.NewClient("passthrough:///"+a.HardwareAddress,
		append(client.NewDialOptions(nil), a.Credentials.NewDialOption(pki.ExpectRole(pki.RoleHardware)))...)
	if err != nil {
		return false, err
	}
	defer connection.Close()
	return s.serveStream(umbrav1.NewHardwareServiceClient(connection))
}

func (s *sensor) serveStream(service umbrav1.HardwareServiceClient) (wasAttached bool, err error) {
	var sender sync.WaitGroup
	defer sender.Wait()
	ctx, cancel := context.WithCancel(s.agent.ctx)
	defer cancel()
	if !s.mayOpenStream(cancel) {
		return false, errDisplaced
	}
	stream, err := service.Sense(ctx)
	if err != nil {
		return false, err
	}
	confirmed := make(chan *umbrav1.SenseResponse, 1) // One request is in flight at a time.
	s.requestNumber.Store(0)
	sender.Go(func() { s.sendRequests(ctx, stream, confirmed) })
	for confirmedNumber := uint64(0); ; wasAttached = true {
		response, err := stream.Recv()
		if err != nil {
			return wasAttached, err
		}
		if !wasAttached {
			s.mutex.Lock()
			s.backplaneAddress, s.backplaneKey = response.BackplaneAddress, response.BackplaneKey
			s.mutex.Unlock()
		}
		for _, reading := range response.Readings {
			s.applyReading(reading)
		}
		if number := response.ConfirmedNumber; number > s.requestNumber.Load() {
			return true, fmt.Errorf("confirmed_number=%d, but the last request has number=%d", number, s.requestNumber.Load())
		} else if number > confirmedNumber {
			confirmedNumber = number
			confirmed <- response
		}
	}
}

func (s *sensor) applyReading(sensed *umbrav1.CellReading) {
	if c := s.agent.cellsByName[sensed.Cell]; c != nil && !s.agent.IsGround {
		c.corePower.Store(max(0, sensed.CorePowerMilliwatts))
		c.isReadingUnavailable.Store(sensed.Unavailable)
		c.isOverheadInSafetyShare.Store(sensed.SafetyShareIncludesAgent)
		overheadPower, overheadHeat := c.getReservedOverhead()
		power := subtractSafetyShare(sensed.PowerLimitMilliwatts, sensed.SafetyPowerMilliwatts) - overheadPower
		heat := subtractSafetyShare(sensed.HeatLimitMilliwatts, sensed.SafetyHeatMilliwatts) - overheadHeat
		// A reading that is unavailable has no limits, and its cell must still hand over its jobs.
		if !sensed.Unavailable {
			c.allowance.missingPower.Store(min(overheadPower, max(0, -power, -heat)))
		}
		c.setReading(core.Reading{
			Power: max(0, power), Heat: max(0, heat), OverheadHeat: minReceiveHeat,
			LinkRate: cmp.Or(max(0, sensed.BackplaneBitsPerSecond/8), ledger.DefaultBackplaneRate), TransferHeat: sensed.TransferHeatMilliwatts, IsDegraded: sensed.Degraded,
		})
	}
}

// subtractSafetyShare returns what limit leaves to jobs. A negative value, such as a converted NaN, leaves nothing.
func subtractSafetyShare(limit, safetyShare int64) int64 {
	if safetyShare < 0 || limit < safetyShare {
		return 0
	}
	return limit - safetyShare
}

// sendRequests runs until the stream fails, which its receiver also observes. One
// request is in flight at a time, so a backlog of events cannot delay a confirmation.
func (s *sensor) sendRequests(ctx context.Context, stream umbrav1.HardwareService_SenseClient, confirmed <-chan *umbrav1.SenseResponse) {
	a := s.agent
	heartbeat := time.NewTimer(heartbeatInterval)
	defer heartbeat.Stop()
	for attachments := s.attachCells(); ; attachments = nil {
		a.lease.enforceExpiry() // After a stall of the process, the queued draws are out of date.
		request, sentAt := s.takeRequest(), a.getTime()
		request.Attachments = attachments
		if stream.Send(request) != nil {
			return
		}
		heartbeat.Reset(heartbeatInterval)
		var response *umbrav1.SenseResponse
		select {
		case response = <-confirmed:
		case <-ctx.Done():
			return
		}
		s.unconfirmedEvents, s.confirmedEventCount = nil, s.confirmedEventCount+uint64(len(request.JobEvents))
		for _, draw := range request.Draws {
			c := a.cellsByName[draw.Cell]
			c.reportedHeat.Store(draw.JobHeatMilliwatts)
			c.confirmReceiveLimit(draw.MaxReceivedBytes, response.ExcessReceivedBytes[draw.Cell])
		}
		a.lease.renew(sentAt)
		delayNextBatch(len(request.JobEvents), maxSensorBatchDelay)
		select {
		case <-s.queued:
		case <-heartbeat.C:
		case <-ctx.Done():
			return
		}
	}
}

// attachCells queues the draw of every cell, and returns the attachments of a new stream.
func (s *sensor) attachCells() (attachments []*umbrav1.CellAttachment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, c := range s.agent.cells {
		attachments = append(attachments, &umbrav1.CellAttachment{Cell: c.name, TransferAddress: s.agent.TransferAddress})
		s.markDrawPending(c)
	}
	return attachments
}

func (s *sensor) takeRequest() *umbrav1.SenseRequest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.unconfirmedEvents) == 0 {
		s.unconfirmedEvents = takeBatch(&s.events, (*umbrav1.JobEvent).SizeVT, s.queued)
	} else {
		s.queued.Notify()
	}
	if s.droppedEventCount > 0 {
		s.agent.Logger.Warn("the queue of job events overflowed", "dropped_event_count", s.droppedEventCount)
		s.droppedEventCount = 0
	}
	request := &umbrav1.SenseRequest{
		Number: s.requestNumber.Add(1), BootId: s.agent.record.BootId, JobEvents: s.unconfirmedEvents, JobEventOffset: s.confirmedEventCount,
	}
	s.meterPrograms()
	for _, c := range takeBatch(&s.changedCells, nil, s.queued) {
		c.isDrawPending = false
		c.reportedHeat.Store(max(c.reportedHeat.Load(), c.pendingDraw.Heat))
		request.Draws = append(request.Draws, &umbrav1.CellDraw{
			Cell: c.name, JobPowerMilliwatts: c.pendingDraw.Power, JobHeatMilliwatts: c.pendingDraw.Heat, MaxReceivedBytes: c.flowControl.takeLimit(),
			Programs: s.listProgramLoads(c), Agent: c.allowance.load.Load(),
		})
	}
	return request
}
