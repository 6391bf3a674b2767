package checkpoint

import (
	"maps"
	"sync"

	"github.com/kobalt-orbital/umbra/internal/base/checksum"
)

// digestCache remembers the digests of one tree's chunks by their checksums. Linux does not tell
// which ranges of a file have changed, so a capture reads all of it, while the job is paused.
// A nil digestCache remembers nothing. It is safe for concurrent use.
type digestCache struct {
	mutex   sync.RWMutex
	digests map[checksum.Sum]Digest
}

func newDigestCache() *digestCache {
	return &digestCache{digests: map[checksum.Sum]Digest{}}
}

// identifyChunk returns the chunk whose content is data.
func (c *digestCache) identifyChunk(data []byte) chunk {
	if c == nil {
		return chunk{computeDigest(data), len(data)}
	}
	key := checksum.Compute(data)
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
	maps.DeleteFunc(c.digests, func(_ checksum.Sum, digest Digest) bool { return !isLive[digest] })
}
