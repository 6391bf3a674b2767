package sandbox

import (
	"os"
	"os/signal"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

// reaper collects the events of the supervisor's children and tracees on a thread of its own. An exec waits until
// the traced threads of its process are reaped, and holds a lock for which a freezer's PTRACE_SEIZE may be waiting.
type reaper struct {
	mutex sync.Mutex
	// queues has the key of readNamespaceID.
	queues map[uint64]*stopQueue
}

// stopQueue holds the ptrace stops of one job.
type stopQueue struct {
	reaper      *reaper
	namespaceID uint64
	hasStops    wait.Signal
	stops       []tracedStop
}

type tracedStop struct {
	threadID int
	status   unix.WaitStatus
}

func startReaper() *reaper {
	r, signals := &reaper{queues: map[uint64]*stopQueue{}}, make(chan os.Signal, 1)
	signal.Notify(signals, unix.SIGCHLD)
	go func() {
		for range signals {
			for hasMore := true; hasMore; {
				hasMore = r.collectEvent()
			}
		}
	}()
	return r
}

// collectEvent reports whether there was one.
func (r *reaper) collectEvent() bool {
	var status unix.WaitStatus
	threadID, _ := unix.Wait4(-1, &status, unix.WALL|unix.WNOHANG, nil)
	if threadID <= 0 || !status.Stopped() {
		return threadID > 0
	}
	namespaceID := readNamespaceID(threadID)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if queue := r.queues[namespaceID]; queue != nil {
		queue.stops = append(queue.stops, tracedStop{threadID, status})
		queue.hasStops.Notify()
	}
	return true
}

// readNamespaceID identifies the PID namespace of a thread. It is 0 for one that is gone.
func readNamespaceID(threadID int) uint64 {
	var status unix.Stat_t
	_ = unix.Stat(getProcDirectory(threadID)+"/ns/pid", &status)
	return status.Ino
}

// addQueue collects the stops in the PID namespace whose process 1 has initID.
func (r *reaper) addQueue(initID int) *stopQueue {
	queue := &stopQueue{reaper: r, namespaceID: readNamespaceID(initID), hasStops: wait.NewSignal()}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.queues[queue.namespaceID] = queue
	return queue
}

func (q *stopQueue) takeStops() (stops []tracedStop) {
	q.reaper.mutex.Lock()
	defer q.reaper.mutex.Unlock()
	stops, q.stops = q.stops, nil
	return stops
}

func (q *stopQueue) close() {
	q.reaper.mutex.Lock()
	defer q.reaper.mutex.Unlock()
	if q.reaper.queues[q.namespaceID] == q { // The kernel reuses the ID of a namespace that is gone.
		delete(q.reaper.queues, q.namespaceID)
	}
}
