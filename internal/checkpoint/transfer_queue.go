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
	kind slotKind
	rank rank
	// chain has every hop of the transfer, and peer is its first.
	chain    []Peer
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
	connectedAt  time.Time
	// activateSlots sets status and isLongRunning for its own use.
	status        peerStatus
	isLongRunning bool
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
// whose peer is silent use no bandwidth, and do not count. Nor do those that wait for a link which
// the transfer does not cross: see fitsInWindow.
type transferQueue struct {
	transport *Transport

	mutex sync.Mutex
	// waiting is in order of rank.
	waiting, active []*slot
	backoffs        map[Peer]peerBackoff
	timer           *time.Timer
}

// acquireSlot waits for a transfer's turn, and first calls onWait if that has not come. After a success, the caller must call releaseSlot.
func (q *transferQueue) acquireSlot(ctx context.Context, kind slotKind, r rank, chain []Peer, onWait func()) (*slot, error) {
	s := &slot{kind: kind, rank: r, chain: chain, peer: chain[0], queuedAt: time.Now(), ready: make(chan struct{})}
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
	s.isConnected, s.connectedAt = true, time.Now()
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
	statuses, interval := q.transport.link.getPeerStatuses(now), q.transport.link.getHeartbeatInterval()
	isRateLimited := q.transport.config.SendLimiter.hasWaiters()
	delay := interval // No event tells the queue that a status or isLongRunning has changed.
	var counted []*slot
	for _, s := range q.active {
		if remaining := silence - now.Sub(s.getLastProgress()); remaining > 0 {
			counted, delay = append(counted, s), min(delay, remaining)
			s.status = getChainStatus(s.chain, statuses)
			maxDuration := silenceIntervals * interval
			if s.status == peerCongested {
				maxDuration = silence
			}
			s.isLongRunning = s.isConnected && !isRateLimited && now.Sub(s.connectedAt) >= maxDuration
		}
	}
	q.waiting = slices.DeleteFunc(q.waiting, func(s *slot) bool {
		if s.status = getChainStatus(s.chain, statuses); !fitsInWindow(s, counted, window, statuses) {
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
		s.activeAt, s.connectedAt = now, now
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

// getChainStatus returns peerCongested if any hop has that status, and otherwise the status of the first.
func getChainStatus(chain []Peer, statuses map[string]peerStatus) peerStatus {
	if slices.ContainsFunc(chain, func(hop Peer) bool { return statuses[hop.Name] == peerCongested }) {
		return peerCongested
	}
	if status, isMeasured := statuses[chain[0].Name]; isMeasured || statuses == nil {
		return status
	}
	return peerUnmeasured
}

// sharesBottleneck reports whether two transfers have the same chain, or a congested peer in common.
func sharesBottleneck(s, other *slot, statuses map[string]peerStatus) bool {
	return slices.Equal(s.chain, other.chain) || s.status == peerCongested && slices.ContainsFunc(s.chain, func(hop Peer) bool {
		return statuses[hop.Name] == peerCongested && slices.Contains(other.chain, hop)
	})
}

// fitsInWindow reports whether s may begin. Each status has a window of its own, and congestion does not
// shrink that of the responsive peers. A transfer that is long-running although the cell's limiter is idle
// waits for something on its own path, such as a later hop, and counts only for those that share its bottleneck.
func fitsInWindow(s *slot, active []*slot, window int, statuses map[string]peerStatus) bool {
	if s.status == peerResponsive {
		window = maxWindow
	}
	var classCount, precedingCount, peerCount int
	for _, other := range active {
		isSamePath := sharesBottleneck(s, other, statuses)
		if other.kind == slotForward || !isSamePath && (other.isLongRunning || other.status != s.status) {
			continue
		}
		if other.rank.priority.getClass() == s.rank.priority.getClass() {
			classCount++
		}
		if other.rank.compare(s.rank) < 0 {
			if precedingCount++; isSamePath || other.peer == s.peer {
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
