package checkpoint

import (
	"bytes"
	"crypto/subtle"
	"fmt"
	"slices"
	"sync/atomic"
)

// A receiver may name a base for each chunk that it requests: the chunk at the same offset of the same file in its
// newest version. A sender that holds the base too may answer with the XOR of the two. See journal/deltas.md.
const (
	// After maxDeltaMisses answers in a row without a delta, one request in probePeriod names bases.
	maxDeltaMisses = 4 * framesPerDecision
	probePeriod    = 16
)

// deltaBases is the receiver's side. A nil deltaBases names no base. It is safe for concurrent use.
type deltaBases struct {
	object *object
	// byDigest maps the digest of an offered chunk to its base.
	byDigest                map[Digest]chunk
	missCount, requestCount atomic.Int64
}

// findDeltaBases returns the bases for the chunks of offered, or nil. They are only a hint, so errors are ignored.
func (o *object) findDeltaBases(offered *record) *deltaBases {
	versions, _ := o.store.listVersions(o.id)
	versions = slices.DeleteFunc(versions, func(version Version) bool { return version == offered.Version })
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

// encodeRequest returns the frame that requests batch. It names only bases that are readable.
func (b *deltaBases) encodeRequest(batch []chunk) (frameType, []byte) {
	kind, payload := frameRequest, make([]byte, 2*len(batch)*digestSize)
	namesBases := b != nil && (b.missCount.Load() < maxDeltaMisses || b.requestCount.Add(1)%probePeriod == 0)
	scratch := acquireBuffer()
	defer scratch.release()
	for index, c := range batch {
		copy(payload[index*digestSize:], c.digest[:])
		if !namesBases {
			continue
		}
		if base, exists := b.byDigest[c.digest]; exists {
			if _, err := b.object.readChunk(base, scratch); err == nil {
				kind = frameDeltaRequest
				copy(payload[(len(batch)+index)*digestSize:], base.digest[:])
			}
		}
	}
	if kind == frameRequest {
		return kind, payload[:len(payload)/2]
	}
	b.missCount.Add(1)
	return kind, payload
}

// applyDeltas turns data into the plain chunks of batch. deltaMask has a bit for each, which is set for a delta.
func (b *deltaBases) applyDeltas(batch []chunk, deltaMask, data []byte) error {
	scratch := acquireBuffer()
	defer scratch.release()
	for index, c := range batch {
		if deltaMask[index/8]>>(index%8)&1 != 0 {
			if b == nil {
				return fmt.Errorf("chunk %s has no base", c.digest)
			}
			base, err := b.object.readChunk(b.byDigest[c.digest], scratch)
			if err != nil {
				return err
			}
			subtle.XORBytes(data, data[:c.size], base)
			b.missCount.Store(0)
		}
		data = data[c.size:]
	}
	return nil
}

// chunkRequest holds concatenated digests. baseDigests is empty, or has one for each of digests, which is zero for no base.
type chunkRequest struct{ digests, baseDigests []byte }

// deltaBatch is the sender's side: the chunks of one answer, each replaced by its delta if that has fewer non-zero bytes.
type deltaBatch struct {
	// mask is as for applyDeltas. data is empty if the request names no bases.
	mask, data []byte
	hasDelta   bool
	base       []byte
}

func countMaskBytes(chunkCount int) int { return (chunkCount + 7) / 8 }

func (d *deltaBatch) reset(chunkCount int) {
	d.mask, d.data, d.hasDelta = make([]byte, countMaskBytes(chunkCount)), d.data[:0], false
}

// addChunk appends content, which is the chunk at index of request. It takes the base from o, if that still has it.
func (d *deltaBatch) addChunk(o *object, request chunkRequest, index int, content []byte) {
	if len(request.baseDigests) == 0 {
		return
	}
	d.data = append(d.data, content...)
	base, err := o.appendChunk(d.base[:0], Digest(request.baseDigests[index*digestSize:]))
	if err != nil {
		return
	}
	d.base = base[:subtle.XORBytes(base, base, content)]
	if plainCount := countNonZeroBytes(content[:len(d.base)]); countNonZeroBytes(d.base) < plainCount-plainCount/8 {
		copy(d.data[len(d.data)-len(content):], d.base)
		d.mask[index/8] |= 1 << (index % 8)
		d.hasDelta = true
	}
}

func countNonZeroBytes(data []byte) int { return len(data) - bytes.Count(data, []byte{0}) }
