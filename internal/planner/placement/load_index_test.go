package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
)

type testCell struct{ positions Positions }

func (c *testCell) GetPositions() *Positions { return &c.positions }

func TestLoadIndexMatchesLinearScan(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var index LoadIndex[*testCell]
	cells, keys := make([]*testCell, 40), map[*testCell]int64{}
	for position := range cells {
		cells[position] = &testCell{}
	}
	for range 20_000 {
		if cell := cells[random.IntN(len(cells))]; random.IntN(3) == 0 {
			delete(keys, cell)
			index.Remove(cell)
		} else {
			keys[cell] = random.Int64N(1 << random.IntN(30))
			index.Put(cell, keys[cell])
		}
		from := random.IntN(BucketCount)
		next, previous := BucketCount, -1
		for cell, key := range keys {
			bucket := GetBucket(key)
			if bucket >= from {
				next = min(next, bucket)
			}
			if bucket <= from {
				previous = max(previous, bucket)
			}
			if !slices.Contains(index.buckets[bucket], cell) || GetBucket(key+1024) < bucket {
				t.Fatalf("cell with load %d is not in bucket %d, or buckets are not monotonic", key, bucket)
			}
		}
		if index.FindNext(from) != next || index.FindPrevious(from) != previous {
			t.Fatalf("buckets around %d = %d and %d, expected %d and %d", from, index.FindPrevious(from), index.FindNext(from), previous, next)
		}
	}
}
