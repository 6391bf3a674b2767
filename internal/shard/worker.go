package shard

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// maxInlineChanges is the most for which Step runs a worker's jobs itself when
// another goroutine could. For so few, waking one costs more than it saves.
const maxInlineChanges = 8

// worker takes work off the serial path. It runs the jobs of a Core one at a
// time and in order, on another goroutine while they are large.
type worker struct {
	// unflushed and unflushedChanges belong to the Core's goroutine.
	unflushed        []job
	unflushedChanges int
	// backlog sums changeCount over the flushed jobs that have not finished.
	backlog atomic.Int64

	mutex     sync.Mutex
	queued    []job
	isRunning bool
}

type job struct {
	changeCount int
	run         func()
}

// addJob queues run, which handles changeCount changes, until the next flushJobs.
func (w *worker) addJob(changeCount int, run func()) {
	w.unflushed = append(w.unflushed, job{changeCount, run})
	w.unflushedChanges += changeCount
}

// flushJobs starts the added jobs. With a nil runInBackground, it also finishes them.
func (w *worker) flushJobs(runInBackground func(func())) {
	changeCount := w.unflushedChanges
	w.backlog.Add(int64(changeCount))
	w.mutex.Lock()
	wasRunning := w.isRunning
	w.queued, w.isRunning = append(w.queued, w.unflushed...), true
	w.mutex.Unlock()
	clear(w.unflushed)
	w.unflushed, w.unflushedChanges = w.unflushed[:0], 0
	switch {
	case wasRunning:
	case runInBackground == nil || changeCount <= maxInlineChanges:
		w.runJobs()
	default:
		runInBackground(w.runJobs)
	}
}

func (w *worker) runJobs() {
	for jobs := w.takeJobs(); len(jobs) > 0; jobs = w.takeJobs() {
		for _, job := range jobs {
			job.run()
			w.backlog.Add(-int64(job.changeCount))
		}
	}
}

func (w *worker) takeJobs() (jobs []job) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	jobs, w.queued = w.queued, nil
	w.isRunning = len(jobs) > 0
	return jobs
}

// runInParallel calls run for each of items, and returns when all calls have. runInBackground may be nil.
// The caller takes items too, so it never waits for a goroutine that a busy host has not yet scheduled.
func runInParallel[T any](runInBackground func(func()), items []T, run func(T)) {
	var takenCount atomic.Int64
	var unfinished sync.WaitGroup
	unfinished.Add(len(items))
	runItems := func() {
		for count := takenCount.Add(1); count <= int64(len(items)); count = takenCount.Add(1) {
			run(items[count-1])
			unfinished.Done()
		}
	}
	if runInBackground != nil {
		for range min(len(items), runtime.GOMAXPROCS(0)) - 1 {
			runInBackground(runItems)
		}
	}
	runItems()
	unfinished.Wait()
}
