package timeline

// storageGrant is a Grant of storage alone.
type storageGrant struct{ start, end, byteCount int64 }

// maxDeferredGrants bounds the memory of a timeline that is not read.
const maxDeferredGrants = stackGrantCount

// DeferStorage is Add for a load of storage alone, and reads no step. The next call that returns a footprint applies
// all deferred loads in one pass. Only CopyFrom, FitsLimits, GetLimit and MinimumFreeDraw may therefore read a timeline on several goroutines.
func (t *Timeline) DeferStorage(start, end, byteCount int64) {
	if start >= end {
		return
	}
	if t.deferred == nil {
		t.deferred = make([]storageGrant, 0, maxDeferredGrants/4)
	}
	if t.deferred = append(t.deferred, storageGrant{start, end, byteCount}); len(t.deferred) == maxDeferredGrants {
		t.applyDeferred()
	}
}

func (t *Timeline) applyDeferred() {
	t.mergeStorage(t.deferred)
	t.deferred = nil
}

func (t *Timeline) mergeStorage(deferred []storageGrant) {
	grants := make([]Grant, 0, maxDeferredGrants)
	for _, grant := range deferred {
		grants = append(grants, Grant{grant.start, grant.end, NewLoad(Storage, grant.byteCount)})
	}
	t.mergeGrants(grants)
}

// Draft is a copy of a timeline that another goroutine may change, and that can then replace its origin.
type Draft struct {
	Timeline
	// originChangeCount and originDeferredCount describe the origin at the time of the copy.
	originChangeCount   uint64
	originDeferredCount int
}

// Reset makes d a copy of origin, which it only reads. It reuses the storage of d.
func (d *Draft) Reset(origin *Timeline) {
	if len(d.buffer) > 4*len(origin.steps)+stackGrantCount/4 {
		d.buffer = nil // Replace would otherwise pass the largest buffers on to every timeline.
	}
	d.CopyFrom(origin, origin.Start())
	d.originChangeCount, d.originDeferredCount = origin.changeCount, len(origin.deferred)
}

// CanReplace reports whether origin has had no change since Reset but those of Trim and DeferStorage.
func (d *Draft) CanReplace(origin *Timeline) bool { return d.originChangeCount == origin.changeCount }

// Replace gives origin the steps of d, and keeps what origin has deferred since Reset. It requires CanReplace. d gets the storage of origin.
func (d *Draft) Replace(origin *Timeline) {
	d.changeCount = origin.changeCount + 1
	if len(origin.deferred) > d.originDeferredCount {
		d.deferred = origin.deferred[d.originDeferredCount:]
	}
	*origin, d.Timeline = d.Timeline, Timeline{buffer: origin.buffer}
}
