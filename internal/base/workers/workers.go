// Package workers runs functions on goroutines that it reuses. A new goroutine copies
// its stack several times as it grows, which can cost more than its work.
package workers

import "sync/atomic"

const maxIdleWorkers = 64

var (
	functions = make(chan func())
	idleCount atomic.Int32
)

// Go is the go statement for a function with a deep stack. It never blocks.
func Go(function func()) {
	select {
	case functions <- function:
	default:
		go runWorker(function)
	}
}

func runWorker(function func()) {
	defer idleCount.Add(-1)
	for function(); idleCount.Add(1) <= maxIdleWorkers; function() {
		function = <-functions
		idleCount.Add(-1)
	}
}

// GrowStack gives a new goroutine that [Go] cannot start a stack of 16 KiB, in one copy of its few frames.
//
//go:noinline
func GrowStack() {
	var frame [10 << 10]byte
	keepFrame(frame[:])
}

//go:noinline
func keepFrame([]byte) {}
