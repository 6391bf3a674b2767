package core

const (
	// firstScrubDelay is short, so that a cell that restarts often still reads its copies.
	firstScrubDelay = 1_000
	// maxScrubDelay caps the time to the next object, because that was computed for fewer objects than there may soon be.
	maxScrubDelay = 60_000
)

// scrubNextObject has one object scrubbed, in rotation.
func (c *Cell) scrubNextObject() {
	s := &c.store
	if len(s.objects) > 0 {
		index, _ := c.searchObjects(s.scrubbedID + 1)
		o := s.objects[index%len(s.objects)]
		s.scrubbedID = o.id
		isCounted := o.replica.GetVerified() || o.replica.GetPoint() != nil
		if isCounted && c.now-o.scrubbedAt >= c.config.ScrubInterval/2 {
			o.scrubbedAt = c.now
			c.SuspectObject(o.id)
		}
	}
	c.scheduleScrub(maxScrubDelay)
}

func (c *Cell) scheduleScrub(maxDelay int64) {
	c.store.scrubAt = Never
	if count := int64(len(c.store.objects)); count > 0 && c.config.ScrubInterval > 0 {
		c.store.scrubAt = c.now + min(maxDelay, max(1, c.config.ScrubInterval/count))
	}
}
