package checkpoint

import (
	"context"
	"fmt"
	"math"

	"github.com/kobalt-orbital/umbra/internal/base/filetree"
)

const (
	// maxPausedBytes of new chunks are written within a tenth of a second.
	maxPausedBytes      = 32 << 20
	maxPrecapturePasses = 4
)

// Precapture stores the chunks of a large state directory while the job still writes to it, so
// that a Capture under a pause finds its pages cached and few chunks to write. It creates no version.
// The chunks stay at least until release is called, which the caller must do even after an error.
func (s *Store) Precapture(ctx context.Context, id ObjectID, state *Source, maxBytes int64) (release func(), err error) {
	o := s.acquireObject(id)
	release = func() { _ = o.close() }
	if err := o.loadIndex(); err != nil {
		return release, err
	}
	var previousBytes int64
	for pass := range maxPrecapturePasses {
		addedBytes, err := o.storeChunks(ctx, state, maxBytes)
		if err != nil {
			return release, fmt.Errorf("precapture object %d: %w", id, err)
		}
		if addedBytes <= maxPausedBytes || pass > 0 && 2*addedBytes > previousBytes {
			break
		}
		previousBytes = addedBytes
	}
	return release, nil
}

// storeChunks makes one pass over state, unless that is small, and returns the bytes that were new.
func (o *object) storeChunks(ctx context.Context, state *Source, maxBytes int64) (addedBytes int64, err error) {
	root, err := filetree.Open(state.directory)
	if err != nil {
		return 0, err
	}
	defer root.Close()
	tree, err := o.planCapture(ctx, state, root, StateTree)
	if err != nil || tree.dataBytes <= maxAlwaysCheckedBytes {
		return 0, err
	}
	w := o.newWriter(tree.dataBytes)
	defer w.close()
	tree.writer, tree.quota = w, &byteQuota{limit: maxBytes}
	tree.priority = math.MaxInt64
	if _, err := tree.captureFiles(ctx); err != nil {
		return 0, err
	}
	if err := w.flush(); err != nil {
		return 0, err
	}
	o.updateHealth(func(h *health) { h.isChecked = true })
	return w.addedBytes, nil
}
