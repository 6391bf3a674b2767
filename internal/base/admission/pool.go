// Package admission divides a process's resources among its callers. Every bound
// on a server's calls is a [Pool]; docs/api.md lists them in one table.
package admission

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"time"
)

// ErrTimeout is the result of a wait that lasted for its whole timeout.
var ErrTimeout = errors.New("admission timed out")

// Limits are the sizes of a Pool, in the unit of its resource.
type Limits struct {
	Capacity int64
	// MinShare, which is at least 1, and MaxShare bound the share of one account.
	MinShare, MaxShare int64
}

// Pool shares one resource among accounts. An account's share is what remains free,
// within the Limits, and it is admitted while it holds less than that. So n accounts
// that flood get 1/(n+1) of the capacity each, and one that holds nothing is always
// admitted. An account may exceed its share by its last amount.
type Pool[Account comparable] struct {
	mutex       sync.Mutex
	limits      Limits
	held        int64
	peakHeld    int64
	waiterCount int64
	byAccount   map[Account]*holding
}

// holding is the part of a Pool that one account has.
type holding struct {
	held int64
	// waiters holds *waiter, oldest first. It is empty if held is 0, so a release always follows a wait.
	waiters list.List
}

type waiter struct {
	amount   int64
	admitted chan struct{}
}

// NewPool returns an empty pool.
func NewPool[Account comparable](limits Limits) *Pool[Account] {
	return &Pool[Account]{limits: limits, byAccount: map[Account]*holding{}}
}

// TryAcquire adds amount, which must be positive, to account if that is below its share.
func (p *Pool[Account]) TryAcquire(account Account, amount int64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.tryAcquire(p.getHolding(account), amount)
}

// Acquire is TryAcquire that waits for the account's turn. A timeout of 0 means none. It returns ErrTimeout or the error of ctx.
func (p *Pool[Account]) Acquire(ctx context.Context, account Account, amount int64, timeout time.Duration) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	own := p.getHolding(account)
	if p.tryAcquire(own, amount) {
		return nil
	}
	queued := &waiter{amount, make(chan struct{})}
	element := own.waiters.PushBack(queued)
	p.waiterCount++
	p.mutex.Unlock()
	err := queued.wait(ctx, timeout)
	p.mutex.Lock()
	p.waiterCount--
	select {
	case <-queued.admitted:
		return nil
	default:
		own.waiters.Remove(element)
		return err
	}
}

func (w *waiter) wait(ctx context.Context, timeout time.Duration) error {
	var expired <-chan time.Time
	if timeout > 0 {
		expired = time.After(timeout)
	}
	select {
	case <-w.admitted:
		return nil
	case <-expired:
		return ErrTimeout
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Release returns amount, and admits the waiters of account that then fit.
func (p *Pool[Account]) Release(account Account, amount int64) { p.Adjust(account, -amount) }

// Adjust changes what account holds by delta, whatever its share. It returns the excess over that share, or else at most 0.
func (p *Pool[Account]) Adjust(account Account, delta int64) (excess int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	own := p.getHolding(account)
	p.add(own, delta)
	for own.waiters.Len() > 0 && own.held < p.computeShare() {
		next := own.waiters.Remove(own.waiters.Front()).(*waiter)
		p.add(own, next.amount)
		close(next.admitted)
	}
	if own.held == 0 {
		delete(p.byAccount, account)
	}
	return own.held - p.computeShare()
}

// SetCapacity takes effect with each account's next acquisition or release.
func (p *Pool[Account]) SetCapacity(capacity int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.limits.Capacity = capacity
}

// Usage is the state of a Pool.
type Usage struct{ Capacity, Held, PeakHeld, WaiterCount int64 }

// ReadUsage returns the present state, and the most that was ever held.
func (p *Pool[Account]) ReadUsage() Usage {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return Usage{p.limits.Capacity, p.held, p.peakHeld, p.waiterCount}
}

func (p *Pool[Account]) getHolding(account Account) *holding {
	own := p.byAccount[account]
	if own == nil {
		own = &holding{}
		p.byAccount[account] = own
	}
	return own
}

func (p *Pool[Account]) computeShare() int64 {
	return min(max(p.limits.Capacity-p.held, p.limits.MinShare), p.limits.MaxShare)
}

func (p *Pool[Account]) tryAcquire(own *holding, amount int64) bool {
	if own.waiters.Len() > 0 || own.held >= p.computeShare() {
		return false
	}
	p.add(own, amount)
	return true
}

func (p *Pool[Account]) add(own *holding, amount int64) {
	own.held += amount
	p.held += amount
	p.peakHeld = max(p.peakHeld, p.held)
}
