package sandbox

import (
	"os"
	"os/signal"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

// childEvent is an exit or a ptrace stop.
type childEvent struct {
	id     int
	status unix.WaitStatus
}

// reaper collects the events of the supervisor's children and tracees on a thread of its own. An exec waits until
// the traced threads of its process are reaped, and holds a lock for which the freezer's PTRACE_SEIZE may be waiting.
type reaper struct {
	// hasEvents is notified after each SIGCHLD.
	hasEvents wait.Signal
	mutex     sync.Mutex
	events    []childEvent
}

func startReaper() *reaper {
	r, signals := &reaper{hasEvents: wait.NewSignal()}, make(chan os.Signal, 1)
	signal.Notify(signals, unix.SIGCHLD)
	go func() {
		for range signals {
			r.collectEvents()
			r.hasEvents.Notify()
		}
	}()
	return r
}

func (r *reaper) collectEvents() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for {
		var event childEvent
		if event.id, _ = unix.Wait4(-1, &event.status, unix.WALL|unix.WNOHANG, nil); event.id <= 0 {
			return
		}
		r.events = append(r.events, event)
	}
}

// takeEvents returns the events since its last call, including those whose SIGCHLD is pending.
func (r *reaper) takeEvents() (events []childEvent) {
	r.collectEvents()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	events, r.events = r.events, nil
	return events
}
