package checkpoint

import (
	"sync"
	"time"
)

// maxCheckAge bounds the time from a chunk's read to a receipt that relies on it.
const maxCheckAge = 10 * time.Minute

// checkedChunks is the set of a large object's chunks that have been read back since its last checkpoint. Every version
// has all of its chunks read, but one that follows a pre-copy or a precapture need not repeat their reads within a job's pause.
type checkedChunks struct {
	createdAt time.Time
	digests   sync.Map
}

// getCheckedChunks returns the object's present set.
func (o *object) getCheckedChunks() (checked *checkedChunks) {
	o.updateHealth(func(h *health) {
		if h.checked == nil || time.Since(h.checked.createdAt) > maxCheckAge {
			h.checked = &checkedChunks{createdAt: time.Now()}
		}
		checked = h.checked
	})
	return checked
}

// contains reports whether c, which may be nil, has the digest.
func (c *checkedChunks) contains(digest Digest) bool {
	if c == nil {
		return false
	}
	_, exists := c.digests.Load(digest)
	return exists
}

// addChunks does nothing if c is nil.
func (c *checkedChunks) addChunks(chunks ...chunk) {
	if c == nil {
		return
	}
	for _, checked := range chunks {
		c.digests.Store(checked.digest, nil)
	}
}

// isPrecopy reports whether the version only prepares a later one. Such a state has no metadata of its own.
func (s Snapshot) isPrecopy() bool { return s.IsPart() || s.State.Exists() && len(s.Metadata) == 0 }
