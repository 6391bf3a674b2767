package shard

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	// responseBytes is the size at which a response to an agent is split.
	responseBytes = 2 << 20
	// After a response, the next waits delayPerUpdate for each update but the first. A busy
	// agent of many cells so gets few large responses, and one of a single cell never waits.
	delayPerUpdate   = 250 * time.Microsecond
	maxResponseDelay = 8 * time.Millisecond
)

// ErrPlatformMoved refuses a registration with RegistrationRefusal.HasPlatformMoved.
var ErrPlatformMoved = errors.New("the platform has moved")

// SessionStream is an agent's stream. RecvMsg must return once ServeSession has.
type SessionStream interface {
	Context() context.Context
	RecvMsg(request any) error
	Send(*agentpb.SessionResponse) error
}

// streamSink hands one response at a time to the goroutine that sends it.
type streamSink struct {
	responses chan *agentpb.SessionResponse
	closed    chan struct{}
	// isAwaited is set when the core has found responses full.
	isAwaited atomic.Bool
	isBusy    atomic.Bool
}

func (s *streamSink) IsReady() bool {
	if !s.isBusy.Load() {
		return true
	}
	s.isAwaited.Store(true)
	return !s.isBusy.Load()
}

func (s *streamSink) Send(response *agentpb.SessionResponse) {
	s.isBusy.Store(true)
	s.responses <- response
}

func (s *streamSink) Close() { close(s.closed) }

// ServeSession runs an agent's session, from its first request until the stream
// fails. It returns ErrNotLeader if the agent should register again with the
// leader. authorize checks the agent's identity against each registration.
func (r *Replica) ServeSession(stream SessionStream, first *agentpb.SessionRequest, authorize func(*ledgerpb.Registration) error) error {
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	sink := &streamSink{responses: make(chan *agentpb.SessionResponse, 1), closed: make(chan struct{})}
	session := newSession(sink)
	if err := r.post(ctx, func() { r.core.addSession(session) }); err != nil {
		return err
	}
	defer func() { _ = r.post(context.Background(), func() { r.core.CloseSession(session) }) }()
	go func() {
		var err error
		// A heartbeat leaves its message for the next request, and so allocates nothing.
		for request := first; err == nil; err = stream.RecvMsg(request) {
			if request.WallTime != 0 {
				r.group.RecordWitness(session, time.Unix(request.WallTime, 0))
			}
			isAcknowledgement := session.link.observeRequest(r.core.log.Now().UnixMilli(), request)
			if len(request.Registrations)+len(request.Reports) == 0 && !isAcknowledgement {
				r.heartbeats.add(session)
				continue
			}
			refusals := removeUnauthorized(request, authorize)
			handleRequest := r.core.prepareSessionRequest(session, request)
			request = &agentpb.SessionRequest{}
			err = r.post(ctx, func() {
				for _, refusal := range refusals {
					r.core.RefuseRegistration(session, refusal)
				}
				handleRequest()
			})
			if err != nil {
				break
			}
		}
		cancel(err)
	}()
	return r.sendResponses(ctx, stream, sink, &session.link)
}

func removeUnauthorized(request *agentpb.SessionRequest, authorize func(*ledgerpb.Registration) error) (refusals []*agentpb.RegistrationRefusal) {
	authorized := request.Registrations[:0]
	for _, registration := range request.Registrations {
		if err := authorize(registration); err != nil {
			refusals = append(refusals, &agentpb.RegistrationRefusal{Cell: registration.Cell, Message: err.Error(), HasPlatformMoved: errors.Is(err, ErrPlatformMoved)})
		} else {
			authorized = append(authorized, registration)
		}
	}
	request.Registrations = authorized
	return refusals
}

func (r *Replica) sendResponses(ctx context.Context, stream SessionStream, sink *streamSink, link *sessionLink) error {
	for {
		select {
		case response := <-sink.responses:
			updateCount := len(response.Updates)
			response.Updates = agentpb.SplitTasks(response.Updates)
			if err := sendInParts(stream, response); err != nil {
				return err
			}
			if updateCount > 0 {
				time.Sleep(min(time.Duration(updateCount-1)*delayPerUpdate, maxResponseDelay) + time.Duration(link.getBatchDelay())*time.Millisecond)
			}
		case <-sink.closed:
			return ErrNotLeader
		case <-r.stopped:
			return ErrNotLeader
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		sink.isBusy.Store(false)
		if sink.isAwaited.Swap(false) {
			r.wake.Notify()
		}
	}
}

// sendInParts sends the updates in messages of bounded size, and the results with the last.
func sendInParts(stream SessionStream, response *agentpb.SessionResponse) error {
	response.Updates = agentpb.SplitUpdates(response.Updates)
	for index, byteCount := 0, 0; index < len(response.Updates); index++ {
		if byteCount >= responseBytes {
			if err := stream.Send(&agentpb.SessionResponse{LedgerTime: response.LedgerTime, ShardCellCount: response.ShardCellCount, Updates: response.Updates[:index]}); err != nil {
				return err
			}
			response.Updates = response.Updates[index:]
			index = 0
			byteCount = 0
		}
		byteCount += response.Updates[index].SizeVT()
	}
	return stream.Send(response)
}
