package checkpoint

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Workers also wait for the disk, so there are several even on one core.
const (
	minWorkerCount = 4
	maxWorkerCount = 16
)

// buffer is reusable memory that grows to the largest size requested, so that
// small operations allocate little.
type buffer struct{ data []byte }

// resize returns size bytes of unspecified content.
func (b *buffer) resize(size int) []byte {
	b.data = slices.Grow(b.data[:0], size)[:size]
	return b.data
}

// forEachParallel calls process for each index below count, in roughly ascending
// order, until one call fails. Each worker has its own scratch buffer.
func forEachParallel(ctx context.Context, count int, process func(index int, scratch *buffer) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var nextIndex atomic.Int64
	for range min(count, max(minWorkerCount, runtime.GOMAXPROCS(0)), maxWorkerCount) {
		group.Go(func() error {
			var scratch buffer
			for ctx.Err() == nil {
				index := int(nextIndex.Add(1) - 1)
				if index >= count {
					return nil
				}
				if err := process(index, &scratch); err != nil {
					return err
				}
			}
			return context.Cause(ctx)
		})
	}
	return group.Wait()
}
