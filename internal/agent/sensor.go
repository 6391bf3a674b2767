package agent

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/pki"
	"github.com/kobalt-orbital/umbra/internal/wait"
)

const (
	// After sensorTimeout without a sensor, the cells assume fallbackPercent of their last readings.
	sensorTimeout   = 3 * time.Second
	fallbackPercent = 50
	// maxQueuedEvents bounds the job events that wait for the sensor. Later ones are dropped.
	maxQueuedEvents = 1 << 19
)

// sensor is the stream to the local hardware: limits in, draw and job events out.
// It does not pass through the fault injector, because a cell that is cut off
// from the network still senses its limits.
type sensor struct {
	agent  *agent
	queued signal
	// readings holds each cell's last reading. Only run uses it.
	readings map[*cell]core.Reading

	mutex            sync.Mutex
	backplaneAddress string
	backplaneKey     []byte
	changedCells     []*cell
	events           []*umbrav1.JobEvent
}

func newSensor(a *agent) *sensor {
	return &sensor{agent: a, queued: newSignal(), readings: map[*cell]core.Reading{}}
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

func (s *sensor) markDrawPending(c *cell) {
	if !c.isDrawPending {
		c.isDrawPending = true
		s.changedCells = append(s.changedCells, c)
		s.queued.notify()
	}
}

func (s *sensor) queueEvent(event *umbrav1.JobEvent) {
	event.TimeUnixNanos = time.Now().UnixNano()
	s.agent.metrics.recordEvent(event.Kind)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.events) < maxQueuedEvents {
		s.events = append(s.events, event)
		s.queued.notify()
	}
}

func (s *sensor) run() {
	a := s.agent
	var lostAt time.Time
	for failureCount := 0; ; failureCount++ {
		wasAttached, err := s.runStream()
		if wasAttached {
			failureCount, lostAt = 0, time.Now()
		}
		a.logConnectionFailure(failureCount, "sensor stream ended", err)
		if time.Since(lostAt) > sensorTimeout {
			for c, reading := range s.readings {
				reading.Power, reading.Heat = reading.Power*fallbackPercent/100, reading.Heat*fallbackPercent/100
				c.setReading(reading)
			}
			clear(s.readings)
		}
		if !wait.Sleep(a.ctx, computeRetryDelay(failureCount)) {
			return
		}
	}
}

func (s *sensor) runStream() (wasAttached bool, err error) {
	a := s.agent
	connection, err := grpc.NewClient("passthrough:///"+a.HardwareAddress,
		client.NewDialOptions(a.Credentials.NewClientConfig(pki.ExpectRole(pki.RoleHardware)))...)
	if err != nil {
		return false, err
	}
	defer connection.Close()
	var sender sync.WaitGroup
	defer sender.Wait()
	ctx, cancel := context.WithCancel(a.ctx)
	defer cancel()
	stream, err := umbrav1.NewHardwareServiceClient(connection).Sense(ctx)
	if err != nil {
		return false, err
	}
	sender.Go(func() { s.sendRequests(ctx, stream) })
	for ; ; wasAttached = true {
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
	}
}

func (s *sensor) applyReading(sensed *umbrav1.CellReading) {
	if c := s.agent.cellsByName[sensed.Cell]; c != nil {
		s.readings[c] = core.Reading{
			Power:    max(0, sensed.PowerLimitMilliwatts-sensed.SafetyPowerMilliwatts),
			Heat:     max(0, sensed.HeatLimitMilliwatts-sensed.SafetyHeatMilliwatts),
			LinkRate: sensed.BackplaneBitsPerSecond / 8, TransferHeat: sensed.TransferHeatMilliwatts,
		}
		c.setReading(s.readings[c])
	}
}

// sendRequests runs until the stream fails, which its receiver also observes.
func (s *sensor) sendRequests(ctx context.Context, stream umbrav1.HardwareService_SenseClient) {
	request := &umbrav1.SenseRequest{}
	s.mutex.Lock()
	for _, c := range s.agent.cells {
		request.Attachments = append(request.Attachments, &umbrav1.CellAttachment{Cell: c.name, TransferAddress: s.agent.TransferAddress})
		s.markDrawPending(c)
	}
	s.mutex.Unlock()
	s.queued.notify()
	for stream.Send(request) == nil {
		delayNextBatch(len(request.JobEvents), maxSensorBatchDelay)
		select {
		case <-s.queued:
			request = s.takeRequest()
		case <-ctx.Done():
			return
		}
	}
}

func (s *sensor) takeRequest() *umbrav1.SenseRequest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	request := &umbrav1.SenseRequest{JobEvents: takeBatch(&s.events, (*umbrav1.JobEvent).SizeVT, s.queued)}
	for _, c := range takeBatch(&s.changedCells, nil, s.queued) {
		c.isDrawPending = false
		request.Draws = append(request.Draws,
			&umbrav1.CellDraw{Cell: c.name, JobPowerMilliwatts: c.pendingDraw.Power, JobHeatMilliwatts: c.pendingDraw.Heat})
	}
	return request
}
