package sandbox

import (
	"sync"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

// activityWatcher tells the checks of each job whether the job has used CPU time. That takes one
// timer for all jobs, and a system call for each cgroup, or for each process of a job without one.
type activityWatcher struct {
	hasWatches wait.Signal
	// countHostEvents may be nil. A change of its result counts as activity of every job.
	countHostEvents func() int64
	mutex           sync.Mutex
	watches         map[*activityWatch]bool
}

type activityWatch struct {
	// readCounter must not block. Its result changes whenever the job has run.
	readCounter func() time.Duration
	lastCount   time.Duration
	signals     []wait.Signal
}

func startActivityWatcher(interval time.Duration, countHostEvents func() int64) *activityWatcher {
	w := &activityWatcher{hasWatches: wait.NewSignal(), countHostEvents: countHostEvents, watches: map[*activityWatch]bool{}}
	go func() {
		for range w.hasWatches {
			for sleepUntilTick(interval); w.notifyActiveJobs(); {
				sleepUntilTick(interval)
			}
		}
	}()
	return w
}

// sleepUntilTick returns at the next multiple of interval, so that the sleeps of all jobs end in one wakeup.
func sleepUntilTick(interval time.Duration) {
	time.Sleep(interval - time.Duration(time.Now().UnixNano())%interval)
}

// notifyActiveJobs reports whether any job is watched.
func (w *activityWatcher) notifyActiveJobs() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var hostEventCount int64
	if w.countHostEvents != nil {
		hostEventCount = w.countHostEvents()
	}
	for watch := range w.watches {
		if count := watch.readCounter() + time.Duration(hostEventCount); count != watch.lastCount {
			watch.lastCount = count
			for _, signal := range watch.signals {
				signal.Notify()
			}
		}
	}
	return len(w.watches) > 0
}

// watchCounter notifies signals after each interval in which the result of readCounter has changed.
func (w *activityWatcher) watchCounter(readCounter func() time.Duration, signals ...wait.Signal) (stop func()) {
	watch := &activityWatch{readCounter: readCounter, signals: signals}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.watches[watch] = true
	w.hasWatches.Notify()
	return func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		delete(w.watches, watch)
	}
}
