package checkpoint

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// After a failure, a peer is dialed again between half of its backoff and all of it. The backoff doubles with each failure.
const (
	minPeerBackoff = 100 * time.Millisecond
	maxPeerBackoff = 2 * time.Second
	// peerBackoffExpiry is the time without a further failure after which the backoff is forgotten.
	peerBackoffExpiry = time.Minute
)

// slotKind is the use of a slot.
type slotKind int

const (
	// slotPush lasts for one push, on a pooled connection or a new one.
	slotPush slotKind = iota
	// slotForward is a slotPush for a later hop of a chain, and is outside the window: the
	// chain's origin has counted it, and two chains could otherwise wait for each other.
	slotForward
	// slotDial lasts for the dial of a connection that is never pooled.
	slotDial
)

// slot is one transfer's entry in a transferQueue.
type slot struct {
	kind     slotKind
	rank     rank
	peer     Peer
	queuedAt time.Time
	// ready is closed once the slot is active, or has err. An active slot without a pooled connection dials.
	ready    chan struct{}
	err      error
	pooled   *idleConnection
	activeAt time.Time
	// progressTime is the time.Duration from activeAt to the peer's last byte.
	progressTime atomic.Int64
	isConnected  bool
}

func (s *slot) recordProgress() { s.progressTime.Store(int64(time.Since(s.activeAt))) }

func (s *slot) getLastProgress() time.Time {
	return s.activeAt.Add(time.Duration(s.progressTime.Load()))
}

type peerBackoff struct {
	duration time.Duration
	retryAt  time.Time
}

// transferQueue bounds the transfers and handshakes that a cell has on its links, and begins them in order of rank.
// The limiters pace only chunks. Without this bound the rest fills a slow link, until nothing completes in time.
//
// A transfer begins while fewer than a window of more urgent ones are active, and fewer than half a window to its
// peer. Each class of priorities has at least one active transfer, and at most two windows. Those
// whose peer is silent use no bandwidth, and do not count.
type transferQueue struct {
	transport *Transport

	mutex sync.Mutex
	// waiting is in order of rank.
	waiting, active []*slot
	backoffs        map[Peer]peerBackoff
	timer           *time.Timer
}

// acquireSlot waits for a transfer's turn, and first calls onWait if that has not come. After a success, the caller must call releaseSlot.
func (q *transferQueue) acquireSlot(ctx context.Context, kind slotKind, r rank, peer Peer, onWait func()) (*slot, error) {
	s := &slot{kind: kind, rank: r, peer: peer, queuedAt: time.Now(), ready: make(chan struct{})}
	q.mutex.Lock()
	index, _ := slices.BinarySearchFunc(q.waiting, r, func(other *slot, r rank) int { return other.rank.compare(r) })
	q.waiting = slices.Insert(q.waiting, index, s)
	q.activateSlots()
	isWaiting := s.activeAt.IsZero()
	q.mutex.Unlock()
	if isWaiting {
		onWait()
	}
	select {
	case <-s.ready:
		return s, s.err
	case <-ctx.Done():
		q.releaseSlot(ctx, s, nil)
		if s.pooled != nil {
			s.pooled.Close()
		}
		return nil, context.Cause(ctx)
	}
}

// recordConnection records that the dial of s has succeeded.
func (q *transferQueue) recordConnection(s *slot) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	s.isConnected = true
	delete(q.backoffs, s.peer)
	q.activateSlots()
}

// releaseSlot ends s. failure is the error of its transfer, which says nothing about the peer if ctx has ended.
func (q *transferQueue) releaseSlot(ctx context.Context, s *slot, failure error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	isSame := func(other *slot) bool { return other == s }
	q.waiting, q.active = slices.DeleteFunc(q.waiting, isSame), slices.DeleteFunc(q.active, isSame)
	if errors.Is(failure, ErrUnreachable) && ctx.Err() == nil {
		q.recordFailure(s, failure)
	}
	q.activateSlots()
}

// recordFailure backs off from the peer of failed, unless another transfer still hears it. A dial
// that has failed on an uncongested link also fails the transfers that have waited through all of it.
func (q *transferQueue) recordFailure(failed *slot, failure error) {
	now := time.Now()
	_, silence := q.transport.link.getLimits(now)
	if slices.ContainsFunc(q.active, func(s *slot) bool {
		return s.peer == failed.peer && s.isConnected && s.progressTime.Load() > 0 && now.Sub(s.getLastProgress()) < silence
	}) {
		return
	}
	q.transport.config.Pool.closeConnections(route{q.transport, failed.peer})
	maps.DeleteFunc(q.backoffs, func(_ Peer, backoff peerBackoff) bool { return now.Sub(backoff.retryAt) > peerBackoffExpiry })
	if backoff := q.backoffs[failed.peer]; !failed.activeAt.Before(backoff.retryAt) { // Concurrent failures count once.
		duration := min(max(2*backoff.duration, minPeerBackoff), maxPeerBackoff)
		q.backoffs[failed.peer] = peerBackoff{duration, now.Add(duration/2 + rand.N(duration/2))}
	}
	if failed.isConnected || q.transport.link.wasCongestedSince(failed.activeAt) {
		return
	}
	q.waiting = slices.DeleteFunc(q.waiting, func(s *slot) bool {
		if s.peer == failed.peer && s.queuedAt.Before(failed.activeAt.Add(minPeerBackoff)) {
			s.err = failure
			close(s.ready)
		}
		return s.err != nil
	})
}

// activateSlots begins each waiting transfer that may begin, and sets the timer for when time alone could change that.
func (q *transferQueue) activateSlots() {
	if q.timer != nil {
		q.timer.Stop()
	}
	if len(q.waiting) == 0 {
		return
	}
	now := time.Now()
	window, silence := q.transport.link.getLimits(now)
	delay := silence
	var counted []*slot
	for _, s := range q.active {
		if remaining := silence - now.Sub(s.getLastProgress()); remaining > 0 {
			counted, delay = append(counted, s), min(delay, remaining)
		}
	}
	q.waiting = slices.DeleteFunc(q.waiting, func(s *slot) bool {
		if !fitsInWindow(s, counted, window) {
			return false
		}
		if s.kind != slotDial {
			s.pooled = q.transport.config.Pool.takeConnection(route{q.transport, s.peer})
		}
		backoff, hasFailed := q.backoffs[s.peer]
		if s.isConnected = s.pooled != nil; !s.isConnected && now.Before(backoff.retryAt) {
			delay = min(delay, backoff.retryAt.Sub(now))
			return false
		} else if !s.isConnected && !mayDial(s, counted, hasFailed) {
			return false
		}
		s.activeAt = now
		q.active, counted = append(q.active, s), append(counted, s)
		close(s.ready)
		return true
	})
	if len(q.waiting) > 0 {
		q.timer = time.AfterFunc(delay, func() {
			q.mutex.Lock()
			defer q.mutex.Unlock()
			q.activateSlots()
		})
	}
}

func fitsInWindow(s *slot, active []*slot, window int) bool {
	var classCount, precedingCount, peerCount int
	for _, other := range active {
		if other.kind == slotForward {
			continue
		}
		if other.rank.priority.getClass() == s.rank.priority.getClass() {
			classCount++
		}
		if other.rank.compare(s.rank) < 0 {
			if precedingCount++; other.peer == s.peer {
				peerCount++
			}
		}
	}
	return s.kind == slotForward || classCount == 0 || classCount < 2*window && precedingCount < window && 2*peerCount < window
}

// mayDial lets the connections to a peer at most double in the time of a handshake. On a slow
// link the waiting pushes therefore share the first few. A peer that hasFailed gets one dial at a time.
func mayDial(s *slot, active []*slot, hasFailed bool) bool {
	var dialCount, connectionCount int
	for _, other := range active {
		if other.peer == s.peer && other.isConnected {
			connectionCount++
		} else if other.peer == s.peer {
			dialCount++
		}
	}
	return dialCount == 0 || !hasFailed && (s.kind == slotDial || dialCount <= connectionCount)
}

func (r rank) compare(other rank) int {
	return cmp.Or(cmp.Compare(r.priority, other.priority), cmp.Compare(r.transferSequence, other.transferSequence))
}
