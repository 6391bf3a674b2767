package history

import (
	"iter"
	"runtime"
)

// mapInOrder yields convert of each input, in order, and runs the calls of convert
// concurrently. inputs runs on another goroutine, which may outlast an early stop by one input.
func mapInOrder[Input, Output any](inputs iter.Seq[Input], convert func(Input) Output) iter.Seq[Output] {
	return func(yield func(Output) bool) {
		pending, stopped := make(chan chan Output, min(runtime.GOMAXPROCS(0), maxLoadedPartitions)), make(chan struct{})
		defer close(stopped)
		go func() {
			defer close(pending)
			for input := range inputs {
				output := make(chan Output, 1)
				select {
				case pending <- output:
					go func() { output <- convert(input) }()
				case <-stopped:
					return
				}
			}
		}()
		for output := range pending {
			if !yield(<-output) {
				return
			}
		}
	}
}
