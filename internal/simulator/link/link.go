// Package link emulates TCP over links with a delay, a rate, loss and gaps, without root.
//
// As under TCP, no byte is lost or reordered. A lost packet arrives a retransmission timeout
// later, and holds up the bytes behind it. In a gap that timeout doubles with each attempt,
// so a connection may stay silent well after the link has returned.
package link

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

const (
	// These are the sizes of a TCP segment with timestamps in an IPv4 packet of 1,500 bytes.
	maxPayloadBytes = 1448
	headerBytes     = 52
	// A sender waits while the queue before the link is longer than queueDuration. A scaled queue still covers a late timer.
	queueDuration    = 500 * time.Millisecond
	minQueueDuration = 10 * time.Millisecond
	// The bounds of the retransmission timeout are those of Linux.
	minRetransmissionTimeout = 200 * time.Millisecond
	maxRetransmissionTimeout = 2 * time.Minute
	// maxPacketsInFlight is the window of one connection.
	maxPacketsInFlight = 1024
	// As in a network card's receive offload, a packet waits up to maxCoalescingDelay for those that follow it in the same write.
	maxCoalescingDelay = 10 * time.Millisecond
)

// Channel is one direction of a link. Its connections share one queue. It is safe for concurrent use.
type Channel struct {
	// GetState returns the present state of the link.
	GetState func() scenario.LinkState
	// TimeScale, if above 1, divides the duration of the queue.
	TimeScale float64

	mutex     sync.Mutex
	busyUntil time.Time
}

func (c *Channel) getQueueDuration() time.Duration {
	return max(minQueueDuration, time.Duration(float64(queueDuration)/max(1, c.TimeScale)))
}

// reserve queues a packet, and returns when its last byte leaves.
func (c *Channel) reserve(now time.Time, payloadBytes int, bitsPerSecond float64) time.Time {
	if bitsPerSecond == 0 {
		return now
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	backlog := max(0, c.busyUntil.Sub(now))
	c.busyUntil = now.Add(backlog + scenario.ToDuration(8*float64(headerBytes+payloadBytes)/bitsPerSecond))
	return c.busyUntil
}

// Path lists the channels that a packet needs at once: one of a ground link, or the two
// ends of a crosslink. It has their mean delay and loss, and the rate of the busiest.
type Path []*Channel

// sendPacket waits until the path has queued a packet, and returns when that arrives.
func (p Path) sendPacket(ctx context.Context, payloadBytes int) (arrival time.Time, err error) {
	states := make([]scenario.LinkState, len(p))
	var roundTrip time.Duration
	var lossFraction float64
	for timeout := time.Duration(0); ; {
		roundTrip, lossFraction = 0, 0
		for index, channel := range p {
			states[index] = channel.GetState()
			roundTrip += scenario.ToDuration(states[index].RoundTripSeconds) / time.Duration(len(p))
			lossFraction += states[index].LossFraction / float64(len(p))
		}
		if !slices.ContainsFunc(states, func(state scenario.LinkState) bool { return state.IsDown }) {
			break
		}
		timeout = min(max(2*timeout, minRetransmissionTimeout+roundTrip), maxRetransmissionTimeout)
		if !wait.Sleep(ctx, timeout) {
			return arrival, context.Cause(ctx)
		}
	}
	now := time.Now()
	var queueDelay time.Duration
	for index, channel := range p {
		queueDelay = max(queueDelay, channel.reserve(now, payloadBytes, states[index].BitsPerSecond).Sub(now))
	}
	arrival = now.Add(queueDelay + roundTrip/2)
	for timeout := minRetransmissionTimeout + roundTrip; rand.Float64() < lossFraction; timeout = min(2*timeout, maxRetransmissionTimeout) {
		arrival = arrival.Add(timeout)
	}
	return arrival, sleepUntil(ctx, now.Add(queueDelay-p[0].getQueueDuration()))
}

func sleepUntil(ctx context.Context, end time.Time) error {
	if delay := time.Until(end); delay > 0 {
		wait.Sleep(ctx, delay)
	}
	return context.Cause(ctx)
}

// Transmit takes as long as a message of byteCount bytes takes to arrive, and uses the path's rate for it.
func (p Path) Transmit(ctx context.Context, byteCount int) error {
	stream := p.OpenStream(ctx, func([]byte) error { return nil })
	_, _ = stream.Write(make([]byte, max(1, byteCount))) // Close returns the same error.
	return stream.Close()
}

// TransmitOnContact is Transmit for a sender that reconnects throughout a gap, and so has no backoff when it ends.
func (p Path) TransmitOnContact(ctx context.Context, byteCount int) error {
	for slices.ContainsFunc(p, func(channel *Channel) bool { return channel.GetState().IsDown }) {
		if !wait.Sleep(ctx, minRetransmissionTimeout) {
			return context.Cause(ctx)
		}
	}
	return p.Transmit(ctx, byteCount)
}

// Route is the two directions of a connection, as seen from the end that dials.
type Route struct{ Outbound, Inbound Path }

// Connect takes as long as the handshake of TCP does.
func (r Route) Connect(ctx context.Context) error {
	if err := r.Outbound.Transmit(ctx, 0); err != nil {
		return err
	}
	return r.Inbound.Transmit(ctx, 0)
}

type packet struct {
	payload []byte
	arrival time.Time
	// endsWrite is TCP's push flag.
	endsWrite bool
}

// Stream is one direction of a connection.
type Stream struct {
	ctx      context.Context
	cancel   context.CancelCauseFunc
	path     Path
	inFlight chan *packet
	receiver sync.WaitGroup
}

// OpenStream returns a stream whose bytes are passed to deliver as they arrive. The caller must close it.
func (p Path) OpenStream(ctx context.Context, deliver func([]byte) error) *Stream {
	s := &Stream{path: p, inFlight: make(chan *packet, maxPacketsInFlight)}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	s.receiver.Go(func() {
		for first := range s.inFlight {
			for first != nil && sleepUntil(s.ctx, first.arrival) == nil {
				next := s.coalescePackets(first)
				if sleepUntil(s.ctx, first.arrival) == nil {
					if err := deliver(first.payload); err != nil {
						s.cancel(err)
					}
				}
				first = next
			}
		}
	})
	return s
}

// coalescePackets extends first by the packets in flight that it waits for. It returns the next one if it has taken that, or else nil.
func (s *Stream) coalescePackets(first *packet) *packet {
	for limit := first.arrival.Add(maxCoalescingDelay); !first.endsWrite && len(s.inFlight) > 0; {
		next := <-s.inFlight
		if next.arrival.After(limit) {
			return next
		}
		first.payload, first.endsWrite = append(first.payload, next.payload...), next.endsWrite
		if next.arrival.After(first.arrival) {
			first.arrival = next.arrival
		}
	}
	return nil
}

// Write returns once the path has queued data.
func (s *Stream) Write(data []byte) (byteCount int, err error) {
	for payload := range slices.Chunk(slices.Clone(data), maxPayloadBytes) {
		arrival, err := s.path.sendPacket(s.ctx, len(payload))
		if err != nil {
			return byteCount, err
		}
		byteCount += len(payload)
		s.inFlight <- &packet{payload, arrival, byteCount == len(data)}
	}
	return byteCount, nil
}

// Close waits until every byte has been delivered, or returns why one cannot be.
func (s *Stream) Close() error {
	defer s.cancel(nil)
	close(s.inFlight)
	s.receiver.Wait()
	return context.Cause(s.ctx)
}
