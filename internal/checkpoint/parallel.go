package checkpoint

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-orbital/umbra/internal/base/workers"
)

// Workers also wait for the disk, so there are several even on one core.
const (
	minWorkerCount = 4
	maxWorkerCount = 32
)

// buffer is reusable memory that grows to the largest size requested, so that
// small operations allocate little.
type buffer struct{ data []byte }

// bufferPool avoids garbage collections, since an agent's heap is only a few buffers large.
var bufferPool = sync.Pool{New: func() any { return &buffer{} }}

func acquireBuffer() *buffer { return bufferPool.Get().(*buffer) }

// release returns b, which may be nil, to the pool.
func (b *buffer) release() {
	if b != nil {
		bufferPool.Put(b)
	}
}

// resize returns size bytes of unspecified content.
func (b *buffer) resize(size int) []byte {
	b.data = slices.Grow(b.data[:0], size)[:size]
	return b.data
}

func countWorkers() int { return min(max(minWorkerCount, runtime.GOMAXPROCS(0)), maxWorkerCount) }

// forEachParallel calls process for each index below count, in roughly ascending
// order, until one call fails. Each worker has its own scratch buffer.
func forEachParallel(ctx context.Context, count int, process func(index int, scratch *buffer) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var nextIndex atomic.Int64
	runWorker := func() error {
		scratch := acquireBuffer()
		defer scratch.release()
		for ctx.Err() == nil {
			index := int(nextIndex.Add(1) - 1)
			if index >= count {
				return nil
			}
			if err := process(index, scratch); err != nil {
				return err
			}
		}
		return context.Cause(ctx)
	}
	if count <= 1 { // Waking another thread costs more than a small item.
		return cmp.Or(runWorker(), group.Wait())
	}
	for range min(count, countWorkers()) {
		group.Go(func() error {
			workers.GrowStack()
			return runWorker()
		})
	}
	return group.Wait()
}
