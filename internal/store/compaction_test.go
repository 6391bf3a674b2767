package store

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// Under a short retention, each flush of the expiry table overlaps only the one
// before it. Each then adds a sublevel, which every read pays for, although no key
// is covered often enough to reach a high L0CompactionThreshold.
func TestChainOfOverlappingFlushesIsCompacted(t *testing.T) {
	const flushCount, maxSublevels = 60, 40
	f := openFixture(t, Config{})
	for flushIndex := range uint64(flushCount) {
		err := errors.Join(
			f.db.Delete(makeNumberKey(tableExpiry, 2*flushIndex), pebble.NoSync),
			f.db.Set(makeNumberKey(tableExpiry, 2*flushIndex+3), nil, pebble.NoSync),
			f.db.Flush())
		if err != nil {
			t.Fatal(err)
		}
		for f.db.Metrics().Compact.NumInProgress > 0 {
			time.Sleep(time.Millisecond)
		}
		if sublevelCount := f.db.Metrics().Levels[0].Sublevels; sublevelCount > maxSublevels {
			t.Fatalf("level 0 has %d sublevels after %d flushes, expected at most %d", sublevelCount, flushIndex+1, maxSublevels)
		}
	}
}
