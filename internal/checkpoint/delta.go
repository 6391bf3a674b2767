package checkpoint

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	pb "github.com/kobalt-orbital/umbra/internal/checkpoint/checkpointpb"
)

// A receiver may describe a base for each chunk that it requests: the chunk at the same offset of the same file in its
// newest version. The sender may answer each block of the chunk with its XOR with the base. If it no longer stores the
// base, the hashes of the base's blocks still tell it where that XOR is zero. The receiver verifies the plain chunk,
// so a wrong base or a hash collision fails the transfer. See journal/deltas.md.
const (
	deltaBlockSize = 4 << 10
	// After maxDeltaMisses answers in a row without a delta, one request in probePeriod describes bases.
	maxDeltaMisses = 4 * framesPerDecision
	probePeriod    = 16
)

// hashBlock returns the hash of a block of the requested chunk, or of its base. The seed depends on the whole
// requested chunk, so a collision cannot be prepared, and does not recur in the next version.
func hashBlock(requested Digest, block []byte) uint64 {
	return xxh3.HashSeed(block, binary.LittleEndian.Uint64(requested[:]))
}

// deltaBases is the receiver's side. A nil deltaBases describes no base. It is safe for concurrent use.
type deltaBases struct {
	object *object
	// byDigest maps the digest of an offered chunk to its base.
	byDigest                map[Digest]chunk
	missCount, requestCount atomic.Int64
}

// findDeltaBases returns the bases for the chunks of offered, or nil. They are only a hint, so errors are ignored.
func (o *object) findDeltaBases(offered *record) *deltaBases {
	versions := slices.DeleteFunc(o.listKnownVersions(), func(version Version) bool { return version == offered.Version })
	if len(versions) == 0 {
		return nil
	}
	previous, err := o.store.readRecord(o.id, versions[len(versions)-1])
	if err != nil {
		return nil
	}
	bases := &deltaBases{object: o, byDigest: map[Digest]chunk{}}
	for kind, m := range offered.manifests {
		previousEntries, counterparts := previous.manifests[kind].indexEntries(), map[*entry]*entry{nil: nil}
		for _, e := range m.getEntries() {
			parent, hasParent := counterparts[e.parent]
			if counterpart := previousEntries[entryKey{parent, e.name}]; hasParent && counterpart != nil {
				counterparts[e] = counterpart
				bases.addFile(e.extents, counterpart.extents)
			}
		}
	}
	return bases
}

func (b *deltaBases) addFile(extents, previous []extent) {
	for _, e := range extents {
		if index := countExtentsBefore(previous, e.offset); index < len(previous) && previous[index].offset == e.offset && previous[index].digest != e.digest {
			b.byDigest[e.digest] = previous[index].chunk
		}
	}
}

// encodeRequest returns the payload of the frameRequest for batch. It describes only bases that are readable.
func (b *deltaBases) encodeRequest(batch []chunk) ([]byte, error) {
	request := &pb.ChunkRequest{Digests: make([]byte, 0, len(batch)*digestSize)}
	describesBases := b != nil && (b.missCount.Load() < maxDeltaMisses || b.requestCount.Add(1)%probePeriod == 0)
	scratch := acquireBuffer()
	defer scratch.release()
	for index, c := range batch {
		request.Digests = append(request.Digests, c.digest[:]...)
		if !describesBases {
			continue
		}
		base, exists := b.byDigest[c.digest]
		if !exists {
			continue
		}
		if data, err := b.object.readChunk(base, scratch); err == nil {
			described := &pb.DeltaBase{ChunkIndex: uint32(index), Digest: base.digest[:]}
			for block := range slices.Chunk(data[:min(len(data), c.size)], deltaBlockSize) {
				described.BlockHashes = append(described.BlockHashes, hashBlock(c.digest, block))
			}
			request.Bases = append(request.Bases, described)
		}
	}
	if len(request.Bases) > 0 {
		b.missCount.Add(1)
	}
	return proto.Marshal(request)
}

// deltaMask has one bit for each block of each chunk of a frame, which is set if the block is an XOR with the base.
type deltaMask []byte

func countBlocks(chunkBytes int) int { return (chunkBytes + deltaBlockSize - 1) / deltaBlockSize }

func countMaskBytes(blockCount int) int { return (blockCount + 7) / 8 }

func (m deltaMask) isSet(blockIndex int) bool { return m[blockIndex/8]>>(blockIndex%8)&1 != 0 }

// applyDeltas turns data into the plain chunks of batch.
func (b *deltaBases) applyDeltas(batch []chunk, mask deltaMask, data []byte) (err error) {
	scratch := acquireBuffer()
	defer scratch.release()
	blockIndex := 0
	for _, c := range batch {
		var base []byte
		for offset := 0; offset < c.size; offset, blockIndex = offset+deltaBlockSize, blockIndex+1 {
			if !mask.isSet(blockIndex) {
				continue
			}
			if b == nil {
				return fmt.Errorf("chunk %s has no base", c.digest)
			}
			if base == nil {
				if base, err = b.object.readChunk(b.byDigest[c.digest], scratch); err != nil {
					return err
				}
				b.missCount.Store(0)
			}
			block := data[offset:min(offset+deltaBlockSize, c.size)]
			subtle.XORBytes(block, block, base[min(offset, len(base)):])
		}
		data = data[c.size:]
	}
	return nil
}

// deltaBatch is the sender's side: the chunks of one answer, with the blocks of mask replaced.
type deltaBatch struct {
	mask deltaMask
	// data is empty if mask has no bit set.
	data []byte
	// base is scratch space.
	base []byte
}

// computeDeltas fills d for the answer to request. chunks are the requested ones, and plain is their concatenation.
func (d *deltaBatch) computeDeltas(o *object, request *pb.ChunkRequest, chunks []chunk, plain []byte) {
	d.mask, d.data = d.mask[:0], d.data[:0]
	bases, blockIndex, offset := request.Bases, 0, 0
	for index, c := range chunks {
		d.mask = append(d.mask, make([]byte, countMaskBytes(blockIndex+countBlocks(c.size))-len(d.mask))...)
		if len(bases) > 0 && int(bases[0].ChunkIndex) == index {
			d.replaceBlocks(o, bases[0], extent{int64(offset), c}, blockIndex, plain)
			bases = bases[1:]
		}
		blockIndex, offset = blockIndex+countBlocks(c.size), offset+c.size
	}
}

// replaceBlocks replaces each block of c, an extent of plain, that equals its base, or whose XOR with it has an eighth fewer non-zero bytes.
func (d *deltaBatch) replaceBlocks(o *object, base *pb.DeltaBase, c extent, firstBlockIndex int, plain []byte) {
	var baseDigest Digest
	copy(baseDigest[:], base.Digest)
	d.base, _ = o.appendChunk(d.base[:0], baseDigest) // It is nil if the store lacks the base.
	for index, hash := range base.BlockHashes[:min(len(base.BlockHashes), countBlocks(c.size))] {
		start := int(c.offset) + index*deltaBlockSize
		block := plain[start:min(start+deltaBlockSize, int(c.getEnd()))]
		var difference []byte
		if len(d.base) > index*deltaBlockSize {
			difference = d.base[index*deltaBlockSize:]
			difference = difference[:subtle.XORBytes(difference, difference, block)]
			if plainCount := countNonZeroBytes(block[:len(difference)]); countNonZeroBytes(difference) >= plainCount-plainCount/8 {
				continue
			}
		} else if hashBlock(c.digest, block) == hash {
			difference = zeroBlock[:len(block)]
		} else {
			continue
		}
		if len(d.data) == 0 {
			d.data = append(d.data, plain...)
		}
		copy(d.data[start:], difference)
		d.mask[(firstBlockIndex+index)/8] |= 1 << ((firstBlockIndex + index) % 8)
	}
}

var zeroBlock [deltaBlockSize]byte

func countNonZeroBytes(data []byte) int { return len(data) - bytes.Count(data, []byte{0}) }
