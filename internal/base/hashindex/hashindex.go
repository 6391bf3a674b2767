// Package hashindex is a hash table for millions of entries that are rarely in
// the processor's cache. Unlike a Go map it stores no keys, so it need hold no
// pointers, and a lookup usually reads one cache line, which can be prefetched.
package hashindex

import (
	"iter"

	"github.com/kobalt-orbital/umbra/internal/base/prefetch"
)

const (
	partitionBits = 6
	// PartitionCount is the number of parts that are resized separately, which bounds the pause of a resize.
	PartitionCount = 1 << partitionBits
	minSlotCount   = 8
)

// Table holds values under uniformly distributed hashes. Several values may
// share a hash, and the caller tells them apart. The zero Table is empty.
//
// It probes linearly and has no tombstones: a deletion shifts later entries back.
type Table[V any] struct {
	partitions [PartitionCount]partition[V]
	count      int
}

type partition[V any] struct {
	// slots has a length of 0 or a power of two, and is at most half full. At 3/4, a search
	// for an absent hash, or a deletion, would read 8 slots on average instead of 2.5.
	slots []slot[V]
	count int
}

type slot[V any] struct {
	// tag is 0 in an empty slot.
	tag   uint64
	value V
}

// locate returns the partition that the high bits of hash select, and a nonzero tag that keeps the other bits.
func (t *Table[V]) locate(hash uint64) (*partition[V], uint64) {
	return &t.partitions[hash>>(64-partitionBits)], hash | 1<<63
}

// Count returns the number of values.
func (t *Table[V]) Count() int { return t.count }

// Find returns a value under hash for which matches, which may be nil, is true,
// or nil. The pointer is valid until the next Insert or Delete.
func (t *Table[V]) Find(hash uint64, matches func(V) bool) *V {
	p, tag := t.locate(hash)
	if index, found := p.findSlot(tag, matches); found {
		return &p.slots[index].value
	}
	return nil
}

// Insert adds value under hash.
func (t *Table[V]) Insert(hash uint64, value V) {
	p, tag := t.locate(hash)
	if 2*(p.count+1) > len(p.slots) {
		p.resize(max(minSlotCount, 2*len(p.slots)))
	}
	p.fillSlot(slot[V]{tag, value})
	p.count++
	t.count++
}

// Delete removes the value that Find would return, if any.
func (t *Table[V]) Delete(hash uint64, matches func(V) bool) {
	p, tag := t.locate(hash)
	index, found := p.findSlot(tag, matches)
	if !found {
		return
	}
	p.vacateSlot(index)
	p.count--
	t.count--
	if len(p.slots) > minSlotCount && 8*p.count < len(p.slots) {
		p.resize(len(p.slots) / 2)
	}
}

// Prefetch loads the first slots that an operation on each of hashes reads.
func (t *Table[V]) Prefetch(hashes []uint64) {
	for _, hash := range hashes {
		if p, tag := t.locate(hash); len(p.slots) > 0 {
			prefetch.Slice(p.slots[tag&p.getMask() : min(tag&p.getMask()+3, uint64(len(p.slots)))])
		}
	}
}

// ScanPartition yields the values of one partition, in no particular order.
func (t *Table[V]) ScanPartition(partitionIndex int) iter.Seq[*V] {
	return func(yield func(*V) bool) {
		slots := t.partitions[partitionIndex].slots
		for index := range slots {
			if slots[index].tag != 0 && !yield(&slots[index].value) {
				return
			}
		}
	}
}

func (p *partition[V]) getMask() uint64 { return uint64(len(p.slots) - 1) }

func (p *partition[V]) findSlot(tag uint64, matches func(V) bool) (index uint64, found bool) {
	if p.count == 0 {
		return 0, false
	}
	mask := p.getMask()
	for index = tag & mask; p.slots[index].tag != 0; index = (index + 1) & mask {
		if p.slots[index].tag == tag && (matches == nil || matches(p.slots[index].value)) {
			return index, true
		}
	}
	return 0, false
}

func (p *partition[V]) fillSlot(entry slot[V]) {
	mask := p.getMask()
	index := entry.tag & mask
	for p.slots[index].tag != 0 {
		index = (index + 1) & mask
	}
	p.slots[index] = entry
}

// vacateSlot moves back each later entry whose probe sequence passes through the vacated slot.
func (p *partition[V]) vacateSlot(vacant uint64) {
	mask := p.getMask()
	for index := (vacant + 1) & mask; p.slots[index].tag != 0; index = (index + 1) & mask {
		if probeLength := (index - p.slots[index].tag) & mask; probeLength >= (index-vacant)&mask {
			p.slots[vacant], vacant = p.slots[index], index
		}
	}
	p.slots[vacant] = slot[V]{}
}

func (p *partition[V]) resize(slotCount int) {
	old := p.slots
	p.slots = make([]slot[V], slotCount)
	for _, entry := range old {
		if entry.tag != 0 {
			p.fillSlot(entry)
		}
	}
}

// HashNumber returns a hash that no other number has.
func HashNumber(number uint64) uint64 {
	// Each step of this finalizer, from SplitMix64, is invertible.
	number = (number ^ number>>30) * 0xbf58476d1ce4e5b9
	number = (number ^ number>>27) * 0x94d049bb133111eb
	return number ^ number>>31
}
