package exec

import (
	"context"
	"errors"
	"sync"
)

// pauseGate keeps changes to the result directory out of a pause.
type pauseGate struct {
	mutex   sync.Mutex
	resumed chan struct{} // non-nil during a pause
}

// setPaused waits for a change in progress.
func (g *pauseGate) setPaused(isPaused bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if isPaused && g.resumed == nil {
		g.resumed = make(chan struct{})
	} else if !isPaused && g.resumed != nil {
		close(g.resumed)
		g.resumed = nil
	}
}

// runUnpaused calls change outside any pause.
func (g *pauseGate) runUnpaused(ctx context.Context, change func() error) error {
	for ctx.Err() == nil {
		g.mutex.Lock()
		resumed := g.resumed
		if resumed == nil {
			defer g.mutex.Unlock()
			return change()
		}
		g.mutex.Unlock()
		select {
		case <-resumed:
		case <-ctx.Done():
		}
	}
	return errors.Join(errors.New("the job is being stopped"), context.Cause(ctx))
}
