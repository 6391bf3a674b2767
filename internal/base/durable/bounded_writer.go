package durable

import (
	"errors"
	"time"
)

// ErrStalled means that a write has not ended in time. It may still succeed.
var ErrStalled = errors.New("the disk has not completed a write")

// BoundedWriter runs one write at a time, and keeps a stalled disk from blocking its caller.
// The zero value is valid. It is not safe for concurrent use.
type BoundedWriter struct {
	// result is that of the write that has timed out, or nil.
	result chan error
}

// RunWrite returns the result of write, or ErrStalled after timeout. While an earlier write is in progress, it returns ErrStalled without calling write.
func (w *BoundedWriter) RunWrite(timeout time.Duration, write func() error) error {
	if w.result != nil && len(w.result) == 0 {
		return ErrStalled
	}
	result := make(chan error, 1)
	go func() { result <- write() }()
	select {
	case err := <-result:
		w.result = nil
		return err
	case <-time.After(timeout):
		w.result = result
		return ErrStalled
	}
}
