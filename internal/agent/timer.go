package agent

import (
	"container/heap"
	"sync"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

const (
	// maxBatchDelay is small against the padding of a reservation.
	maxBatchDelay = 8 * time.Millisecond
	// maxSensorBatchDelay can be longer, since only a transfer into a full cell waits for a draw.
	maxSensorBatchDelay = 32 * time.Millisecond
)

// delayNextBatch follows a batch of itemCount items. Waking a thread or writing
// to a socket costs more than a job without data, so a busy process handles few,
// large batches. A lone item causes no delay, and neither does a full batch.
func delayNextBatch(itemCount int, maxDelay time.Duration) {
	if itemCount < maxBatchLength {
		time.Sleep(min(maxDelay, time.Duration(itemCount-1)*time.Millisecond))
	}
}

// timerQueue advances each cell at its wake time, on one goroutine for the process.
type timerQueue struct {
	changed wait.Signal
	mutex   sync.Mutex
	// cells is a heap by cell.timerAt. cell.timerIndex is the position in it, or -1.
	cells []*cell
}

func (q *timerQueue) Len() int           { return len(q.cells) }
func (q *timerQueue) Less(i, j int) bool { return q.cells[i].timerAt < q.cells[j].timerAt }

func (q *timerQueue) Swap(i, j int) {
	q.cells[i], q.cells[j] = q.cells[j], q.cells[i]
	q.cells[i].timerIndex, q.cells[j].timerIndex = i, j
}

func (q *timerQueue) Push(item any) {
	c := item.(*cell)
	c.timerIndex, q.cells = len(q.cells), append(q.cells, c)
}

func (q *timerQueue) Pop() any {
	c := q.cells[len(q.cells)-1]
	c.timerIndex, q.cells = -1, q.cells[:len(q.cells)-1]
	return c
}

// schedule has c advanced at wakeAt or earlier. An early advance is harmless.
func (q *timerQueue) schedule(c *cell, wakeAt int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case c.timerIndex < 0:
		c.timerAt = wakeAt
		heap.Push(q, c)
	case wakeAt < c.timerAt:
		c.timerAt = wakeAt
		heap.Fix(q, c.timerIndex)
	default:
		return
	}
	if c.timerIndex == 0 {
		q.changed.Notify()
	}
}

// takeDue removes the cells that are due at now, and returns the milliseconds until the next one is.
func (q *timerQueue) takeDue(now int64) (due []*cell, delay int64) {
	const maxDelay = 60_000
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.cells) > 0 && q.cells[0].timerAt <= now {
		due = append(due, heap.Pop(q).(*cell))
	}
	if len(q.cells) == 0 {
		return due, maxDelay
	}
	return due, min(maxDelay, q.cells[0].timerAt-now)
}

func (a *agent) runTimers() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for a.ctx.Err() == nil {
		due, delay := a.timers.takeDue(a.getTime())
		for _, c := range due {
			c.applyInput(func(int64) {})
		}
		if len(due) > 0 {
			delayNextBatch(len(due), maxBatchDelay)
			continue
		}
		timer.Reset(time.Duration(delay) * time.Millisecond)
		select {
		case <-timer.C:
		case <-a.timers.changed:
		case <-a.ctx.Done():
		}
	}
}
