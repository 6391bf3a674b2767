package server

import (
	"container/list"
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

const (
	// gateCapacity is the number of tenants' submissions that a server works on at once.
	gateCapacity = 8192
	// gateTimeout is how long a unary call waits at the gate before it is refused.
	gateTimeout = time.Second
	// assumedBatchRequests is what a batch counts for until it is decoded.
	assumedBatchRequests = 256
)

// submissionGate bounds the submissions that tenants have in progress on a server.
//
// Decoding, validating and forwarding a request costs about as much as deciding
// it. If only the shard's queue refused requests, clients that retry at once would
// use the whole server for refusals. A call therefore waits here, still encoded,
// and its client cannot retry while it waits. journal/overload.md has the figures.
//
// A tenant may hold as many requests as the gate still has capacity for, so n tenants
// that flood get 1/(n+1) each, and one that holds nothing never waits. Each waiting
// tenant thus has a request in progress, whose end admits its next calls.
// The zero value is valid.
type submissionGate struct {
	mutex     sync.Mutex
	heldCount int
	// peakCount is the highest heldCount so far.
	peakCount int
	byTenant  map[string]*gateShare
}

type gateShare struct {
	heldCount int
	// waiters holds *gateWaiter, oldest first.
	waiters list.List
}

type gateWaiter struct {
	requestCount int
	admitted     chan struct{}
}

// countAssumedRequests returns what a unary call holds at the gate, which is 0 unless it submits.
func countAssumedRequests(method string) int {
	switch method {
	case umbrav1.TaskService_SubmitTask_FullMethodName:
		return 1
	case umbrav1.TaskService_SubmitTaskBatch_FullMethodName:
		return assumedBatchRequests
	}
	return 0
}

// acquire waits until origin may hold requestCount more requests, which it must then
// release. A timeout of 0 means none. Only tenants wait, as with maxCallsInFlight.
func (g *submissionGate) acquire(ctx context.Context, origin *caller, requestCount int, timeout time.Duration) error {
	if origin.role != roleTenant || requestCount == 0 {
		return nil
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	share := g.getShare(origin.claims.Tenant)
	if share.waiters.Len() == 0 && g.hasCapacity(share) {
		g.addRequests(share, requestCount)
		return nil
	}
	waiter := &gateWaiter{requestCount, make(chan struct{})}
	element := share.waiters.PushBack(waiter)
	g.mutex.Unlock()
	err := waiter.wait(ctx, timeout)
	g.mutex.Lock()
	select {
	case <-waiter.admitted:
		return nil
	default:
		share.waiters.Remove(element)
		return err
	}
}

func (w *gateWaiter) wait(ctx context.Context, timeout time.Duration) error {
	var expired <-chan time.Time
	if timeout > 0 {
		expired = time.After(timeout)
	}
	select {
	case <-w.admitted:
		return nil
	case <-expired:
		return errOverloaded
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
}

// release returns requestCount of origin's requests. A negative count adds to them without waiting.
func (g *submissionGate) release(origin *caller, requestCount int) {
	if origin.role != roleTenant || requestCount == 0 {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	share := g.getShare(origin.claims.Tenant)
	for g.addRequests(share, -requestCount); share.waiters.Len() > 0 && g.hasCapacity(share); {
		waiter := share.waiters.Remove(share.waiters.Front()).(*gateWaiter)
		g.addRequests(share, waiter.requestCount)
		close(waiter.admitted)
	}
	if share.heldCount == 0 {
		delete(g.byTenant, origin.claims.Tenant)
	}
}

// recordBatchSize makes a decoded batch count for its requestCount, until undo is called.
func (g *submissionGate) recordBatchSize(origin *caller, requestCount int) (undo func()) {
	unusedCount := assumedBatchRequests - max(1, requestCount)
	g.release(origin, unusedCount)
	return func() { g.release(origin, -unusedCount) }
}

func (g *submissionGate) getShare(tenant string) *gateShare {
	if g.byTenant[tenant] == nil {
		if g.byTenant == nil {
			g.byTenant = map[string]*gateShare{}
		}
		g.byTenant[tenant] = &gateShare{}
	}
	return g.byTenant[tenant]
}

func (g *submissionGate) hasCapacity(share *gateShare) bool {
	return share.heldCount == 0 || share.heldCount < gateCapacity-g.heldCount
}

func (g *submissionGate) addRequests(share *gateShare, requestCount int) {
	share.heldCount += requestCount
	g.heldCount += requestCount
	g.peakCount = max(g.peakCount, g.heldCount)
}

func (g *submissionGate) getPeakCount() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.peakCount
}
