package simulator

import (
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

const (
	// maxResponseEntries keeps a message below gRPC's default limit of 4 MiB.
	maxResponseEntries = 4096
	// maxQueuedResponses bounds an observer's backlog at about two million entries.
	maxQueuedResponses = 512
	// observeBatchDelay collects entries into fewer messages.
	observeBatchDelay = 10 * time.Millisecond
)

// observer is the queue of one Observe stream. Simulator.mutex guards it.
type observer struct {
	request *umbrav1.ObserveRequest
	// lastSamples holds the last sample sent of each cell.
	lastSamples map[*cell]*umbrav1.MeterSample

	responses      []*umbrav1.ObserveResponse
	lastEntryCount int
	hasOverflowed  bool
	queued         signal
}

// getResponse returns the response to which entryCount entries are to be appended.
func (o *observer) getResponse(entryCount int) *umbrav1.ObserveResponse {
	if len(o.responses) == 0 || o.lastEntryCount+entryCount > maxResponseEntries {
		o.responses, o.lastEntryCount = append(o.responses, &umbrav1.ObserveResponse{}), 0
	}
	o.lastEntryCount += entryCount
	o.queued.notify()
	return o.responses[len(o.responses)-1]
}

func (o *observer) addSample(cell *cell, sample *umbrav1.MeterSample) {
	last := o.lastSamples[cell]
	if o.request.OnlyExcesses && last != nil && !exceedsLimits(last) && !exceedsLimits(sample) &&
		last.PowerLimitMilliwatts == sample.PowerLimitMilliwatts && last.HeatLimitMilliwatts == sample.HeatLimitMilliwatts {
		return
	}
	o.lastSamples[cell] = sample
	response := o.getResponse(1)
	response.Samples = append(response.Samples, sample)
}

func exceedsLimits(sample *umbrav1.MeterSample) bool {
	return sample.PowerMilliwatts > sample.PowerLimitMilliwatts || sample.HeatMilliwatts > sample.HeatLimitMilliwatts
}

func (o *observer) addJobEvent(event *umbrav1.JobEvent) {
	if tenant := o.request.JobEventTenant; tenant == "" || tenant == event.Tenant {
		response := o.getResponse(1 + len(event.Outputs))
		response.JobEvents = append(response.JobEvents, event)
	}
}

func (o *observer) addTransfer(sample *umbrav1.BackplaneSample) {
	response := o.getResponse(1)
	response.Transfers = append(response.Transfers, sample)
}

func (o *observer) addPublication(timing *umbrav1.PublicationTiming) {
	response := o.getResponse(len(timing.Limits))
	response.Publications = append(response.Publications, timing)
}

// broadcast lets add extend each observer's queue, and drops an observer whose queue overflows.
func (s *Simulator) broadcast(add func(*observer)) {
	for observer := range s.observers {
		add(observer)
		if len(observer.responses) > maxQueuedResponses {
			observer.hasOverflowed, observer.responses = true, nil
			delete(s.observers, observer)
		}
	}
}

func (s *Simulator) addObserver(request *umbrav1.ObserveRequest) *observer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	added, now := &observer{request: request, lastSamples: map[*cell]*umbrav1.MeterSample{}, queued: newSignal()}, time.Now()
	for cellIndex := range s.cells {
		added.addSample(&s.cells[cellIndex], s.newSample(&s.cells[cellIndex], now))
	}
	s.observers[added] = struct{}{}
	return added
}

func (c controlService) Observe(request *umbrav1.ObserveRequest, stream grpc.ServerStreamingServer[umbrav1.ObserveResponse]) error {
	s := c.simulator
	if err := s.config.AuthorizeOperator(stream.Context()); err != nil {
		return err
	}
	observer := s.addObserver(request)
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.observers, observer)
	}()
	for {
		select {
		case <-stream.Context().Done():
			return status.FromContextError(stream.Context().Err()).Err()
		case <-observer.queued:
		}
		s.mutex.Lock()
		responses, hasOverflowed := observer.responses, observer.hasOverflowed
		observer.responses = nil
		s.mutex.Unlock()
		if hasOverflowed {
			return status.Errorf(codes.ResourceExhausted, "the observer is more than %d messages behind", maxQueuedResponses)
		}
		for _, response := range responses {
			if err := stream.Send(response); err != nil {
				return err
			}
		}
		time.Sleep(observeBatchDelay)
	}
}
