package fault

import (
	"context"
	"slices"
)

// Point names a step at which a controller can hold a process.
type Point string

// The steps of a move, in order.
const (
	// PointReserved: the source has seen the committed move and is about to copy.
	PointReserved Point = "reserved"
	// PointPaused: the source has paused the job and has not sent the last delta.
	PointPaused Point = "paused"
	// PointVerified: the source holds the receipts of the last checkpoint and has not reported them.
	PointVerified Point = "verified"
	// PointTransferred: the target has seen the epoch transfer and has not started the job.
	PointTransferred Point = "transferred"
	// PointStarted: the target has started the job.
	PointStarted Point = "started"
)

// Move names the cells of the move that reached a point. A cell that the process does not know is empty.
type Move struct {
	SourceCell string `json:"source_cell"`
	TargetCell string `json:"target_cell"`
}

// breakpoint fires once, for the first goroutine that reaches its point.
type breakpoint struct {
	reached  chan Move // Has capacity 1.
	released chan struct{}
}

// ReachPoint returns at once unless a controller has set a breakpoint at point.
// It then blocks until the controller releases the breakpoint or ctx ends.
func (i *Injector) ReachPoint(ctx context.Context, point Point, move Move) {
	if i == nil {
		return
	}
	i.mutex.Lock()
	breakpoints := i.breakpoints[point]
	delete(i.breakpoints, point)
	i.mutex.Unlock()
	for _, breakpoint := range breakpoints {
		breakpoint.reached <- move
	}
	for _, breakpoint := range breakpoints {
		select {
		case <-breakpoint.released:
		case <-ctx.Done():
		}
	}
}

func (i *Injector) addBreakpoint(point Point) *breakpoint {
	added := &breakpoint{reached: make(chan Move, 1), released: make(chan struct{})}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.breakpoints[point] = append(i.breakpoints[point], added)
	return added
}

func (i *Injector) releaseBreakpoint(point Point, released *breakpoint) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.breakpoints[point] = slices.DeleteFunc(i.breakpoints[point], func(other *breakpoint) bool { return other == released })
	close(released.released)
}
