// Package placement has the structures that bound the search for a cell, whatever the size of the fleet.
package placement

import "math/bits"

// Buckets are spaced logarithmically, BucketsPerOctave to each doubling, from 1 W to 128 kW.
const (
	BucketsPerOctave = 8
	BucketCount      = 128
)

// The load indexes that a cell is in. Each indexes Positions.
const (
	FleetLevel = iota
	PlatformLevel
	levelCount
)

// LoadIndex groups cells into buckets by free load. An update takes constant
// time, and so does finding the next occupied bucket.
type LoadIndex[C Member] struct {
	// Level is FleetLevel or PlatformLevel.
	Level    int
	buckets  [BucketCount][]C
	occupied [BucketCount / 64]uint64
}

// Member is a cell that stores its own positions, so that an update needs no lookup.
type Member interface{ GetPositions() *Positions }

// Positions locates a cell in the index of each level.
type Positions [levelCount]position

// FindBucket returns the cell's bucket in the fleet's index, and whether it is in that index.
func (p *Positions) FindBucket() (bucket int, isPresent bool) {
	return int(p[FleetLevel].bucket), p[FleetLevel].isPresent
}

// position locates a cell in a LoadIndex.
type position struct {
	isPresent bool
	bucket    uint8
	index     int32
}

// GetBucket returns the bucket of a free load in milliwatts.
func GetBucket(load int64) int {
	watts := uint64(max(0, load)) >> 10
	shift := max(0, bits.Len64(watts/(2*BucketsPerOctave)))
	return min(shift*BucketsPerOctave+int(watts>>shift), BucketCount-1)
}

// Put inserts the cell, or moves it to the bucket of freeLoad.
func (x *LoadIndex[C]) Put(cell C, freeLoad int64) {
	bucket := GetBucket(freeLoad)
	if current := cell.GetPositions()[x.Level]; current.isPresent && int(current.bucket) == bucket {
		return
	}
	x.Remove(cell)
	cell.GetPositions()[x.Level] = position{true, uint8(bucket), int32(len(x.buckets[bucket]))}
	x.buckets[bucket] = append(x.buckets[bucket], cell)
	x.occupied[bucket/64] |= 1 << (bucket % 64)
}

// Remove deletes the cell if it is present.
func (x *LoadIndex[C]) Remove(cell C) {
	current := cell.GetPositions()[x.Level]
	if !current.isPresent {
		return
	}
	cells := x.buckets[current.bucket]
	last := len(cells) - 1
	cells[current.index] = cells[last]
	cells[last].GetPositions()[x.Level].index = current.index
	cell.GetPositions()[x.Level] = position{}
	x.buckets[current.bucket] = cells[:last]
	if last == 0 {
		x.occupied[current.bucket/64] &^= 1 << (current.bucket % 64)
	}
}

// FindNext returns the lowest occupied bucket that is at least from, or BucketCount.
func (x *LoadIndex[C]) FindNext(from int) int {
	for ; from < BucketCount; from += 64 - from%64 {
		if word := x.occupied[from/64] >> (from % 64); word != 0 {
			return from + bits.TrailingZeros64(word)
		}
	}
	return BucketCount
}

// FindPrevious returns the highest occupied bucket that is at most from, or -1.
func (x *LoadIndex[C]) FindPrevious(from int) int {
	for ; from >= 0; from -= 1 + from%64 {
		if word := x.occupied[from/64] << (63 - from%64); word != 0 {
			return from - bits.LeadingZeros64(word)
		}
	}
	return -1
}

// ListCells returns the cells of a bucket. The slice is read-only, and valid until the index changes.
func (x *LoadIndex[C]) ListCells(bucket int) []C { return x.buckets[bucket] }
