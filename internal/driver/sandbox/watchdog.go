package sandbox

import (
	"math"
	"sync"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

// watchdog follows the lease of one job. A renewal in time wakes nothing. It is safe for concurrent use.
type watchdog struct {
	// changed is notified when the result of isLeaseValid may have changed.
	changed wait.Signal
	timer   *time.Timer
	mutex   sync.Mutex
	lease   lease
}

func newWatchdog() *watchdog {
	changed := wait.NewSignal()
	return &watchdog{changed: changed, timer: time.AfterFunc(math.MaxInt64, changed.Notify)}
}

// renewLease ignores a lease that is older than the present one, since they arrive on two sockets.
func (w *watchdog) renewLease(renewed lease) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if renewed.ReadAt < w.lease.ReadAt {
		return
	}
	now := readMonotonicClock()
	if w.lease.ExpiresAt <= now && renewed.ExpiresAt > now {
		w.changed.Notify()
	}
	w.lease = renewed
	w.timer.Reset(max(now, renewed.ExpiresAt) - now)
}

func (w *watchdog) isLeaseValid() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return readMonotonicClock() < w.lease.ExpiresAt
}
