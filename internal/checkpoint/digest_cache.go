package checkpoint

import (
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"sync"

	"github.com/zeebo/xxh3"
)

// checksum recognizes a chunk that was hashed before, in a fraction of BLAKE3's time.
// XXH3 has a secret seed, but certain pairs of changes cancel in it with a probability
// of 2^-32. The CRC is independent of it, and detects all but 2^-32 of those.
type checksum struct {
	hash      xxh3.Uint128
	crc, size uint32
}

// digestCache remembers the digests of one tree's chunks by their checksums. Linux does not tell
// which ranges of a file have changed, so a capture reads all of it, while the job is paused.
// A nil digestCache remembers nothing. It is safe for concurrent use.
type digestCache struct {
	seed    uint64
	mutex   sync.RWMutex
	digests map[checksum]Digest
}

func newDigestCache() *digestCache {
	return &digestCache{seed: rand.Uint64(), digests: map[checksum]Digest{}}
}

// identifyChunk returns the chunk whose content is data.
func (c *digestCache) identifyChunk(data []byte) chunk {
	if c == nil {
		return chunk{computeDigest(data), len(data)}
	}
	key := checksum{xxh3.Hash128Seed(data, c.seed), crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)), uint32(len(data))}
	c.mutex.RLock()
	digest, exists := c.digests[key]
	c.mutex.RUnlock()
	if !exists {
		digest = computeDigest(data)
		c.mutex.Lock()
		c.digests[key] = digest
		c.mutex.Unlock()
	}
	return chunk{digest, len(data)}
}

// evictObsolete forgets the chunks that m lacks, once they are a third of the cache. m has chunkCount chunks.
func (c *digestCache) evictObsolete(m *manifest, chunkCount int) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if 2*len(c.digests) <= 3*chunkCount {
		return
	}
	isLive := make(map[Digest]bool, chunkCount)
	for live := range m.iterateChunks() {
		isLive[live.digest] = true
	}
	maps.DeleteFunc(c.digests, func(_ checksum, digest Digest) bool { return !isLive[digest] })
}
