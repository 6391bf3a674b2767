package backplane

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

// minIdleTime exceeds the interval of a transfer's heartbeats, so a connection
// that has been idle for that long is in a cell's pool.
const minIdleTime = 1500 * time.Millisecond

// relay is one connection through the proxy.
type relay struct {
	cancel context.CancelFunc
	// activeAt is the Unix nanoseconds of its last bytes, or zero during its handshake.
	activeAt atomic.Int64
	// queuedCount counts its directions that have bytes waiting for the link.
	queuedCount atomic.Int64
}

func (r *relay) recordActivity() { r.activeAt.Store(time.Now().UnixNano()) }

// relayTable bounds the connections of a proxy. Those that the whole fleet pools
// would otherwise take all its file descriptors. A cell dials again if it finds one closed.
type relayTable struct {
	capacity int
	mutex    sync.Mutex
	relays   map[*relay]struct{}
}

// waitForCapacity returns true once a relay may be added, or false when ctx ends.
func (t *relayTable) waitForCapacity(ctx context.Context) bool {
	for !t.evictIdleRelays() {
		if !wait.Sleep(ctx, acceptRetryDelay) {
			return false
		}
	}
	return true
}

// evictIdleRelays closes the idle relays of a full table, and reports whether the table is then below its capacity.
func (t *relayTable) evictIdleRelays() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.relays) >= t.capacity {
		idleBefore := time.Now().Add(-minIdleTime).UnixNano()
		for r := range t.relays {
			if activeAt := r.activeAt.Load(); activeAt != 0 && activeAt < idleBefore && r.queuedCount.Load() == 0 {
				r.cancel()
				delete(t.relays, r)
			}
		}
	}
	return len(t.relays) < t.capacity
}

// addRelay returns a relay, and a context that ends when it is closed or removed.
func (t *relayTable) addRelay(ctx context.Context) (context.Context, *relay) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	ctx, cancel := context.WithCancel(ctx)
	added := &relay{cancel: cancel}
	t.relays[added] = struct{}{}
	return ctx, added
}

func (t *relayTable) removeRelay(r *relay) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	r.cancel()
	delete(t.relays, r)
}
