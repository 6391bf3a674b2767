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

// broadcast lets appendEntries add entryCount entries to each observer's queue.
func (s *Simulator) broadcast(entryCount int, appendEntries func(*umbrav1.ObserveResponse)) {
	for observer := range s.observers {
		appendEntries(observer.getResponse(entryCount))
		if len(observer.responses) > maxQueuedResponses {
			observer.hasOverflowed, observer.responses = true, nil
			delete(s.observers, observer)
		}
	}
}

func (s *Simulator) addObserver() *observer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	added, now := &observer{queued: newSignal()}, time.Now()
	for cellIndex := range s.cells {
		response := added.getResponse(1)
		response.Samples = append(response.Samples, s.newSample(&s.cells[cellIndex], now))
	}
	s.observers[added] = struct{}{}
	return added
}

func (c controlService) Observe(_ *umbrav1.ObserveRequest, stream grpc.ServerStreamingServer[umbrav1.ObserveResponse]) error {
	s := c.simulator
	if err := s.config.AuthorizeOperator(stream.Context()); err != nil {
		return err
	}
	observer := s.addObserver()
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
