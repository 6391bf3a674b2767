package core

import (
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// unknownObjects are the stored objects that were created in a history which a restore has lost. The ledger has not
// released them, and a restore from a newer source finds them in the inventory. Nothing reserves their space.
type unknownObjects struct {
	// lostIDs is that of the last full update.
	lostIDs   []*agentpb.LostIDs
	isAnyKept bool
	// isSpaceCheckDue is set when the schedule may need more space than at the last TakeSpaceRequirement.
	isSpaceCheckDue bool
}

func (u *unknownObjects) observeUpdate(update *agentpb.ScheduleUpdate) {
	if update.Full {
		*u = unknownObjects{lostIDs: update.LostIds}
	}
	u.isSpaceCheckDue = u.isSpaceCheckDue || update.Full || len(update.Tasks)+len(update.Objects) > 0
}

// keepUnknownObject reports whether o, which the schedule omits, must stay. It then has o looked at again when that ends.
func (c *Cell) keepUnknownObject(o *object) bool {
	for _, lost := range c.store.unknown.lostIDs {
		if remainingTime := lost.KeptUntil - c.getLedgerTime(); lost.First <= o.id && o.id <= lost.Last && remainingTime > 0 {
			o.retry = backoff{failureCount: 1, retryAt: c.now + remainingTime}
			c.store.retryAt = min(c.store.retryAt, o.retry.retryAt)
			c.store.unknown.isAnyKept = true
			return true
		}
	}
	return false
}

// TakeSpaceRequirement returns the bytes that the schedule may still write, if those may have grown while the cell keeps unknown objects, or else 0.
// The caller calls ReleaseUnknownObjects if the disk has fewer.
func (c *Cell) TakeSpaceRequirement() (byteCount int64) {
	if u := &c.store.unknown; !u.isAnyKept || !u.isSpaceCheckDue {
		return 0
	}
	c.store.unknown.isSpaceCheckDue = false
	for _, j := range c.jobs.all {
		if j.task != nil {
			byteCount += ledger.GetInstanceFootprint(j.task.Spec).Get(timeline.Storage)
		}
	}
	for _, o := range c.store.objects {
		if o.replica != nil && (!o.replica.Verified || o.record.GetExpiresAt() == 0) {
			byteCount += o.record.GetReservedBytes()
		}
	}
	return byteCount
}

// ReleaseUnknownObjects lets the next Advance delete them.
func (c *Cell) ReleaseUnknownObjects() {
	c.store.unknown = unknownObjects{}
	c.requeueUnlistedObjects()
}

// requeueUnlistedObjects has the objects without a record looked at without delay.
func (c *Cell) requeueUnlistedObjects() {
	for _, o := range c.store.objects {
		if o.record == nil {
			o.retry = backoff{}
			c.queueObject(o)
		}
	}
}
