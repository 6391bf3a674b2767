package simulator

import (
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/scenario"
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
	// lastStates describes the last sample sent of each cell, if the observer asks only for excesses.
	lastStates map[*cell]sampledState

	responses      []*umbrav1.ObserveResponse
	lastEntryCount int
	hasOverflowed  bool
	queued         wait.Signal
}

// getResponse returns the response to which entryCount entries are to be appended.
func (o *observer) getResponse(entryCount int) *umbrav1.ObserveResponse {
	if len(o.responses) == 0 || o.lastEntryCount+entryCount > maxResponseEntries {
		o.responses, o.lastEntryCount = append(o.responses, &umbrav1.ObserveResponse{}), 0
	}
	o.lastEntryCount += entryCount
	o.queued.Notify()
	return o.responses[len(o.responses)-1]
}

// needsSample reports whether the observer gets a sample of the cell's present state, and if so counts it as sent.
func (o *observer) needsSample(cell *cell, isExcess bool) bool {
	if !o.request.OnlyExcesses {
		return true
	}
	state := sampledState{cell.limits, isExcess}
	if last, exists := o.lastStates[cell]; exists && last == state && !isExcess {
		return false
	}
	o.lastStates[cell] = state
	return true
}

type sampledState struct {
	limits   scenario.Limits
	isExcess bool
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
	added, now := &observer{request: request, lastStates: map[*cell]sampledState{}, queued: wait.NewSignal()}, time.Now()
	for cellIndex := range s.cells {
		s.addSample(added, &s.cells[cellIndex], now)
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
