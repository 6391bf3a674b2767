package store

import (
	"context"
	"sync"
	"sync/atomic"
)

// watermark is a sequence that goroutines can wait for.
type watermark struct {
	sequence atomic.Uint64

	mutex sync.Mutex
	// changed is nil while nobody waits.
	changed chan struct{}
}

func (w *watermark) set(sequence uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.sequence.Store(sequence)
	if w.changed != nil {
		close(w.changed)
		w.changed = nil
	}
}

// subscribe returns a channel that the next set closes, or nil if sequence is already reached.
func (w *watermark) subscribe(sequence uint64) <-chan struct{} {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.sequence.Load() >= sequence {
		return nil
	}
	if w.changed == nil {
		w.changed = make(chan struct{})
	}
	return w.changed
}

// AppendedSequence returns the sequence of the last transaction in the change feed.
func (s *Store) AppendedSequence() uint64 { return s.appended.sequence.Load() }

// WrittenSequence returns the sequence of the last transaction that reads reflect.
func (s *Store) WrittenSequence() uint64 { return s.written.sequence.Load() }

// DurableIndex returns the index of the last log entry that survives a crash.
func (s *Store) DurableIndex() uint64 { return s.durableIndex.Load() }

// WaitUntilAppended returns once the change feed holds the given transaction.
func (s *Store) WaitUntilAppended(ctx context.Context, sequence uint64) error {
	return s.waitForWatermark(ctx, &s.appended, sequence)
}

// WaitUntilWritten returns once reads reflect the given transaction.
func (s *Store) WaitUntilWritten(ctx context.Context, sequence uint64) error {
	if s.WrittenSequence() >= sequence {
		return nil
	}
	if err := s.WaitUntilAppended(ctx, sequence); err != nil {
		return err
	}
	s.wakeWriter.Notify()
	return s.waitForWatermark(ctx, &s.written, sequence)
}

func (s *Store) waitForWatermark(ctx context.Context, mark *watermark, sequence uint64) error {
	for changed := mark.subscribe(sequence); changed != nil; changed = mark.subscribe(sequence) {
		select {
		case <-changed:
		case <-s.stopped:
			return s.Err()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
