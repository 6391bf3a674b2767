package core

import (
	"crypto/subtle"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// MayRead reports whether the schedule lets peerCell read an object. An empty
// peerCell is a server, which may read anything.
func (c *Cell) MayRead(objectID uint64, peerCell string) bool {
	return peerCell == "" || ledger.FindReplica(c.findObject(objectID).getRecord(), peerCell) != nil
}

// HasResult reports whether digest is that of the object's acknowledged result tree. A cell that knows it may read that tree.
func (c *Cell) HasResult(objectID uint64, digest []byte) bool {
	return len(digest) > 0 && subtle.ConstantTimeCompare(digest, c.findObject(objectID).getRecord().GetContent().GetResultTree()) == 1
}

// FindArtifactID returns the id of the schedule's artifact with that name and digest, or 0.
func (c *Cell) FindArtifactID(tenant, name, digest string) uint64 {
	for _, o := range c.store.objects {
		if record := o.getRecord(); record.GetName() == name && record.GetTenant() == tenant && record.GetDigest() == digest {
			return record.Id
		}
	}
	return 0
}

// SumReservedBytes returns the storage that the schedule's objects and instances reserve.
func (c *Cell) SumReservedBytes() (byteCount int64) {
	for _, o := range c.store.objects {
		byteCount += o.record.GetReservedBytes()
	}
	for _, j := range c.jobs.all {
		byteCount += ledger.GetUnpackedStorage(j.task, c.config.Name)
	}
	return byteCount
}

// GetDataBytes returns the storage that the schedule reserves for an object.
func (c *Cell) GetDataBytes(objectID uint64) int64 {
	return c.findObject(objectID).getRecord().GetReservedBytes()
}

// ApplyPeerRecord takes the Operation.Object of a peer's push, which may be nil, in place of the schedule update that cannot arrive
// out of contact. A grant is a sequence of the ledger, so record is newer than the cell's own if it has a higher one.
// The next full schedule replaces it, and deletes nothing before the answer to the ContactReport, which follows every later update.
func (c *Cell) ApplyPeerRecord(now int64, record *ledgerpb.Object) {
	if !c.IsOutOfContact(now) || c.isReconciling() || ledger.FindReplica(record, c.config.Name) == nil || c.findJob(record.Id) != nil {
		return
	}
	if findLastGrant(record) > max(c.sequence, findLastGrant(c.findObject(record.Id).getRecord())) {
		c.setObjectRecord(c.getObject(record.Id), record)
	}
}

// findLastGrant returns the highest grant of the replicas of record, which may be nil.
func findLastGrant(record *ledgerpb.Object) (grant uint64) {
	for _, replica := range record.GetReplicas() {
		grant = max(grant, replica.Grant)
	}
	return grant
}

// BeginPush admits a push of an object from peerCell, and returns the replica token for
// its receipt. The token is 0 if the schedule does not designate both cells, or
// not yet. Otherwise nothing of the object is deleted until EndPush, except
// versions older than the acknowledged one.
func (c *Cell) BeginPush(objectID uint64, peerCell string) (replicaToken uint64) {
	o := c.findObject(objectID)
	if o.getRecord() == nil || o.replica == nil || !c.MayRead(objectID, peerCell) || o.isDeleting() || c.isUnpackingArrival(objectID) {
		return 0
	}
	o.markStored()
	o.pushCount++
	c.store.receptionCount++
	return o.replica.Grant
}

// RecordReceived records that a push has delivered a version, which is now verified.
func (c *Cell) RecordReceived(objectID uint64, content *ledgerpb.Content) {
	o := c.findObject(objectID)
	if ledger.CompareVersions(content, o.received) > 0 {
		o.received = content
	}
	if !o.acknowledged.isPresent && ledger.CompareVersions(content, o.record.GetContent()) == 0 {
		c.invalidateCheck(o)
	}
	c.wakeJob(objectID)
}

// FindTask returns the schedule's record of a task, or nil.
func (c *Cell) FindTask(taskID uint64) *ledgerpb.Task {
	if j := c.findJob(taskID); j != nil {
		return j.task
	}
	return nil
}

// IsPreparing reports whether the directories of a task that is moving here are being written.
func (c *Cell) IsPreparing(taskID uint64) bool {
	j := c.findJob(taskID)
	return j != nil && j.task != nil && j.phase == phaseAbsent && j.operation != nil
}

// EndPush ends a push that BeginPush admitted.
func (c *Cell) EndPush(objectID uint64) {
	o := c.findObject(objectID)
	o.pushCount--
	c.store.receptionCount--
	c.queueObject(o)
}

// SuspectObject records that a read of the object has met corrupt data. It does
// not restart a scrub in progress, which a reader that keeps retrying would never let finish,
// nor discard a loss that waits in the queue for its report.
func (c *Cell) SuspectObject(objectID uint64) {
	if o := c.findObject(objectID); o != nil && (!o.isSuspect || !o.isScrubbing() && !o.hasUnreportedLoss()) {
		c.suspectObject(o)
	}
}

func (o *object) isScrubbing() bool { return o.operation != nil && o.operation.Scrub }

func (o *object) hasUnreportedLoss() bool {
	return o.acknowledged.content != nil && !o.acknowledged.isPresent && o.replica.GetVerified()
}

// RecheckObject records that a read of the object has missed a version, which
// may only have been superseded.
func (c *Cell) RecheckObject(objectID uint64) {
	if o := c.findObject(objectID); o != nil && o.hasVersion() {
		c.invalidateCheck(o)
	}
}
