// Package wait pauses a goroutine until a time passes or its context ends.
package wait

import (
	"context"
	"time"
)

// Sleep waits for duration or until ctx ends, and reports whether ctx is still live.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
