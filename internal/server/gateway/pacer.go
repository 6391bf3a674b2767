package gateway

import (
	"runtime"
	"time"
)

// What is admitted in one round of the Go scheduler. Each is worth 5 to 10 ms of a core.
const (
	callsPerRound      = 128
	handshakesPerRound = 4
	// A round that takes n times slowRound divides the next batch by n+1.
	slowRound = 20 * time.Millisecond
	// maxHandshakeWait ends the wait of a connection that its client has probably abandoned.
	maxHandshakeWait = 4 * time.Second
)

// pacer bounds how much new work becomes runnable before the work in progress has had a turn.
//
// Goroutines have no priorities. If a server that lacks CPU time starts one for
// every call and handshake, the shard's loop and the log each wait behind thousands
// at every step, and nothing commits. So every batchSize-th admission goes to the end of
// the run queue, and the others wait for it. The excess stays in the sockets.
// With an idle core that takes microseconds. journal/starvation.md has the figures.
type pacer struct {
	batchSize int
	// admittedCounts holds the count within the batch, and is empty during an admission.
	admittedCounts chan int
}

func newPacer(batchSize int) pacer {
	p := pacer{batchSize, make(chan int, 1)}
	p.admittedCounts <- 0
	return p
}

// waitForTurn returns false if cancelled, which may be nil, is closed first.
func (p pacer) waitForTurn(cancelled <-chan struct{}) bool {
	select {
	case admittedCount := <-p.admittedCounts:
		admittedCount++
		if admittedCount == p.batchSize {
			startTime := time.Now()
			runtime.Gosched()
			nextBatchSize := max(1, p.batchSize/int(1+time.Since(startTime)/slowRound))
			admittedCount = p.batchSize - nextBatchSize
		}
		p.admittedCounts <- admittedCount
		return true
	case <-cancelled:
		return false
	}
}

// PaceCall waits for the turn of a call that has arrived within a stream.
func (g *Gateway) PaceCall() { g.callPacer.waitForTurn(nil) }
