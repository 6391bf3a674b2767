package shardclient

import (
	"context"
	"slices"
	"sync"
)

// WrittenShards collects the shards that have executed commands under one context. It is safe for concurrent use.
type WrittenShards struct {
	mutex  sync.Mutex
	shards []uint32
}

type writtenShardsKey struct{}

// TrackWrittenShards returns a context under which a Client adds to written.
func TrackWrittenShards(ctx context.Context) (_ context.Context, written *WrittenShards) {
	written = &WrittenShards{}
	return context.WithValue(ctx, writtenShardsKey{}, written), written
}

// List returns each shard once.
func (w *WrittenShards) List() []uint32 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clone(w.shards)
}

// RecordWrite adds shard to the WrittenShards of ctx, if it has any. Only a write through another server needs a call.
func RecordWrite(ctx context.Context, shard uint32) {
	if w, isTracked := ctx.Value(writtenShardsKey{}).(*WrittenShards); isTracked {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if !slices.Contains(w.shards, shard) {
			w.shards = append(w.shards, shard)
		}
	}
}
