package planner

import "math/bits"

// Buckets are spaced logarithmically, bucketsPerOctave to each doubling, from 1 W to 128 kW.
const (
	bucketsPerOctave = 8
	bucketCount      = 128
)

// The load indexes that a cell is in. Each indexes cellEntry.positions.
const (
	fleetLevel = iota
	platformLevel
	levelCount
)

// loadIndex groups cells into buckets by free load. An update takes constant
// time, and so does finding the next occupied bucket.
type loadIndex struct {
	level    int
	buckets  [bucketCount][]*cellEntry
	occupied [bucketCount / 64]uint64
}

// position locates a cell in a loadIndex.
type position struct {
	isPresent bool
	bucket    uint8
	index     int32
}

// getBucket returns the bucket of a free load in milliwatts.
func getBucket(load int64) int {
	watts := uint64(max(0, load)) >> 10
	shift := max(0, bits.Len64(watts/(2*bucketsPerOctave)))
	return min(shift*bucketsPerOctave+int(watts>>shift), bucketCount-1)
}

// put inserts the cell, or moves it to the bucket of freeLoad.
func (x *loadIndex) put(cell *cellEntry, freeLoad int64) {
	bucket := getBucket(freeLoad)
	if current := cell.positions[x.level]; current.isPresent && int(current.bucket) == bucket {
		return
	}
	x.remove(cell)
	cell.positions[x.level] = position{true, uint8(bucket), int32(len(x.buckets[bucket]))}
	x.buckets[bucket] = append(x.buckets[bucket], cell)
	x.occupied[bucket/64] |= 1 << (bucket % 64)
}

// remove deletes the cell if it is present.
func (x *loadIndex) remove(cell *cellEntry) {
	current := cell.positions[x.level]
	if !current.isPresent {
		return
	}
	cells := x.buckets[current.bucket]
	last := len(cells) - 1
	cells[current.index] = cells[last]
	cells[last].positions[x.level].index = current.index
	cell.positions[x.level] = position{}
	x.buckets[current.bucket] = cells[:last]
	if last == 0 {
		x.occupied[current.bucket/64] &^= 1 << (current.bucket % 64)
	}
}

// findNext returns the lowest occupied bucket that is at least from, or bucketCount.
func (x *loadIndex) findNext(from int) int {
	for ; from < bucketCount; from += 64 - from%64 {
		if word := x.occupied[from/64] >> (from % 64); word != 0 {
			return from + bits.TrailingZeros64(word)
		}
	}
	return bucketCount
}

// findPrevious returns the highest occupied bucket that is at most from, or -1.
func (x *loadIndex) findPrevious(from int) int {
	for ; from >= 0; from -= 1 + from%64 {
		if word := x.occupied[from/64] << (63 - from%64); word != 0 {
			return from - bits.LeadingZeros64(word)
		}
	}
	return -1
}
