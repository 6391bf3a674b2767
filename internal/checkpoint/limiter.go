package checkpoint

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"
)

// limiterBurst is the unused time that a limiter may make up for. It absorbs
// late timers.
const limiterBurst = 20 * time.Millisecond

// Priority orders transfers: a lower value goes first.
type Priority int64

// PriorityOrderBits is the number of low bits that order a Priority within its class, which the other bits hold.
const PriorityOrderBits = 56

func (p Priority) getClass() Priority { return p >> PriorityOrderBits }

// rank orders a limiter's waiters by priority, then by their transfer's start.
type rank struct {
	priority         Priority
	transferSequence uint64
}

// Limiter is a token bucket that serves its waiters in strict order. Transfers
// are therefore queued instead of sharing the rate, and the first in rank
// finishes as early as possible; a later one gets whatever the earlier ones
// cannot use. A nil Limiter is unlimited. An idle one has no timer or goroutine.
type Limiter struct {
	mutex          sync.Mutex
	bytesPerSecond float64
	maxPriority    Priority
	tokens         float64 // negative after an admission that exceeded the balance
	refilledAt     time.Time
	waiters        []*waiter // in arrival order
	timer          *time.Timer
}

type waiter struct {
	rank     rank
	bytes    int
	admitted chan struct{}
}

// NewLimiter returns a limiter with the given rate. See [Limiter.SetRate].
func NewLimiter(bytesPerSecond float64) *Limiter {
	return &Limiter{bytesPerSecond: bytesPerSecond, maxPriority: math.MaxInt64, refilledAt: time.Now()}
}

// SetRate changes the rate at once, for waiters too. A rate of 0 blocks every
// transfer without failing it, and +Inf removes the limit.
func (l *Limiter) SetRate(bytesPerSecond float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.refillTokens()
	l.bytesPerSecond = bytesPerSecond
	l.admitWaiters()
}

// SetMaxPriority blocks every transfer with a higher priority value, without
// failing it, until the limit is raised again.
func (l *Limiter) SetMaxPriority(maxPriority Priority) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.maxPriority = maxPriority
	l.admitWaiters()
}

func (l *Limiter) getRate() float64 {
	if l == nil {
		return math.Inf(1)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.bytesPerSecond
}

// Wait blocks until byteCount bytes may pass, after the transfers of the same
// priority.
func (l *Limiter) Wait(ctx context.Context, priority Priority, byteCount int) error {
	return l.waitWithRank(ctx, rank{priority, math.MaxUint64}, byteCount)
}

func (l *Limiter) waitWithRank(ctx context.Context, r rank, byteCount int) error {
	if l == nil {
		return nil
	}
	w := &waiter{rank: r, bytes: byteCount, admitted: make(chan struct{})}
	l.mutex.Lock()
	l.waiters = append(l.waiters, w)
	l.admitWaiters()
	l.mutex.Unlock()
	select {
	case <-w.admitted:
		return nil
	case <-ctx.Done():
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.removeWaiter(w)
		return context.Cause(ctx)
	}
}

// refundBytes returns the tokens of byteCount admitted bytes that will never pass.
func (l *Limiter) refundBytes(byteCount int) {
	if l == nil || byteCount <= 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.tokens += float64(byteCount)
	l.admitWaiters()
}

// hasWaiters reports whether the rate delays any waiter.
func (l *Limiter) hasWaiters() bool {
	if l == nil {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.ContainsFunc(l.waiters, func(w *waiter) bool { return w.rank.priority <= l.maxPriority })
}

func (l *Limiter) removeWaiter(w *waiter) {
	l.waiters = slices.DeleteFunc(l.waiters, func(other *waiter) bool { return other == w })
}

func (l *Limiter) refillTokens() {
	now := time.Now()
	if math.IsInf(l.bytesPerSecond, 1) {
		l.tokens = 0
	} else {
		earned := now.Sub(l.refilledAt).Seconds() * l.bytesPerSecond
		l.tokens = min(l.tokens+earned, limiterBurst.Seconds()*l.bytesPerSecond)
	}
	l.refilledAt = now
}

// admitWaiters admits waiters in order of rank while tokens is not negative, and sets
// a timer for when it returns to zero.
func (l *Limiter) admitWaiters() {
	if l.timer != nil {
		l.timer.Stop()
	}
	for len(l.waiters) > 0 && l.bytesPerSecond > 0 {
		l.refillTokens()
		if l.tokens < 0 {
			seconds := min(-l.tokens/l.bytesPerSecond, time.Hour.Seconds())
			l.timer = time.AfterFunc(time.Duration(seconds*float64(time.Second))+1, func() {
				l.mutex.Lock()
				defer l.mutex.Unlock()
				l.admitWaiters()
			})
			return
		}
		best := slices.MinFunc(l.waiters, func(a, b *waiter) int { return a.rank.compare(b.rank) })
		if best.rank.priority > l.maxPriority {
			return
		}
		l.removeWaiter(best)
		l.tokens -= float64(best.bytes)
		close(best.admitted)
	}
}
