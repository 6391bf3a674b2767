package core

import (
	"cmp"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// maxLocalOperations bounds the checks and deletions in progress, of which a
// full schedule may cause thousands.
const maxLocalOperations = 4

// fetchFailureTimeout is for how long every holder may fail a fetch before the cell takes the fault for its own.
const fetchFailureTimeout = 5_000

// maxSalvageDelay bounds the time between two attempts to combine damaged copies. Each reads the whole local one.
const maxSalvageDelay = 10 * 60_000

// store is the cell's view of its chunk store.
type store struct {
	objects []*object // in order of id
	// queue lists the objects to look at, in the order in which they changed.
	queue               []*object
	localOperationCount int
	// receptionCount counts the fetches and accepted pushes in progress.
	receptionCount int
	// retryAt is the earliest retry of any object.
	retryAt int64
	scrubAt int64
	// scrubbedID is the object that the scrubber chose last.
	scrubbedID uint64
	unknown    unknownObjects
}

// object is everything that the cell has for one object.
type object struct {
	id uint64
	// record is nil if the schedule omits the object, and replica is its entry for this
	// cell, which is nil if the cell only keeps logs.
	record  *ledgerpb.Object
	replica *ledgerpb.Replica
	// isStored is set if the chunk store may hold something of the object.
	isStored bool
	// hasOnlyLogs is set once releaseAbandonedData has deleted the rest.
	hasOnlyLogs bool
	// acknowledged and point are the last checks of the replica's two versions.
	acknowledged, point versionCheck
	// fetchedPoint is the recovery point that the cell has fetched and the record does not count yet.
	fetchedPoint *ledgerpb.Content
	// isSuspect is set while only a scrub can show that a version is intact.
	isSuspect  bool
	scrubbedAt int64
	// received is the newest version that a peer has pushed.
	received  *ledgerpb.Content
	pushCount int

	operation   *Operation
	isCancelled bool
	isQueued    bool
	retry       backoff
	// firstAttemptAt is when the operation began that retry counts the failures of.
	firstAttemptAt int64
}

// versionCheck is the version that the cell last looked for, and whether it was there.
type versionCheck struct {
	content   *ledgerpb.Content
	isPresent bool
}

func (c *Cell) searchObjects(id uint64) (index int, exists bool) {
	return slices.BinarySearchFunc(c.store.objects, id, func(o *object, id uint64) int { return cmp.Compare(o.id, id) })
}

func (c *Cell) findObject(id uint64) *object {
	if index, exists := c.searchObjects(id); exists {
		return c.store.objects[index]
	}
	return nil
}

// getObject is findObject, except that it creates a missing object.
func (c *Cell) getObject(id uint64) *object {
	index, exists := c.searchObjects(id)
	if !exists {
		c.store.objects = slices.Insert(c.store.objects, index, &object{id: id, scrubbedAt: c.now})
	}
	return c.store.objects[index]
}

// getRecord returns the record of o, which may be nil.
func (o *object) getRecord() *ledgerpb.Object {
	if o == nil {
		return nil
	}
	return o.record
}

// markStored records that the chunk store may get a version or logs of the object.
func (o *object) markStored() { o.isStored, o.hasOnlyLogs = true, false }

// isDeleting reports whether the data of an earlier replica token is being deleted. Nothing may be stored meanwhile.
func (o *object) isDeleting() bool { return o.operation != nil && o.operation.Kind == OperationDelete }

// mayRestore reports whether content is stored as far as the cell knows. o may be nil.
func (o *object) mayRestore(content *ledgerpb.Content) bool {
	if o.getRecord() == nil || o.isDeleting() {
		return false
	}
	for _, check := range [...]versionCheck{{o.fetchedPoint, true}, o.acknowledged, o.point, {o.replica.GetPoint(), true}, {o.record.Content, o.replica.GetVerified()}} {
		if check.content != nil && ledger.CompareVersions(check.content, content) == 0 {
			return check.isPresent
		}
	}
	return false
}

// hasVersion reports whether the last checks have found a version that the replica should hold.
func (o *object) hasVersion() bool { return o.acknowledged.isPresent || o.point.isPresent }

// findNewestVersion returns the newest version that is stored, or nil. o may be nil.
func (o *object) findNewestVersion() *ledgerpb.Content {
	if o == nil {
		return nil
	}
	newest := o.received
	for _, check := range [...]versionCheck{o.acknowledged, o.point} {
		if check.isPresent && ledger.CompareVersions(check.content, newest) > 0 {
			newest = check.content
		}
	}
	return newest
}

// forgetVersions records that the stored versions are being deleted.
func (o *object) forgetVersions() {
	o.acknowledged, o.point = versionCheck{}, versionCheck{}
	o.received, o.fetchedPoint = nil, nil
}

func (c *Cell) setObjectRecord(o *object, record *ledgerpb.Object) {
	o.record = record
	o.replica = ledger.FindReplica(record, c.config.Name)
	o.retry = backoff{}
	if o.replica.GetFetchingPoint() == nil {
		o.fetchedPoint = nil
	}
	if o.replica.GetPoint() == nil {
		o.point = versionCheck{}
	}
	c.queueObject(o)
	if j := c.wakeJob(o.id); j != nil && (j.phase != phaseExited || j.commit.isCaptured) {
		// New replicas may be what a failed commit was waiting for. The capture of a result would only use up maxCommitFailures sooner.
		j.retry.retryAt = 0
	}
	if c.store.scrubAt == Never {
		c.scheduleScrub(firstScrubDelay)
	}
}

func (c *Cell) queueObject(o *object) {
	if !o.isQueued {
		o.isQueued = true
		c.store.queue = append(c.store.queue, o)
	}
}

func (c *Cell) advanceObjects() {
	s := &c.store
	if s.retryAt <= c.now {
		s.retryAt = Never
		for _, o := range s.objects {
			if o.retry.failureCount > 0 {
				c.queueObject(o)
			}
		}
	}
	if s.scrubAt <= c.now {
		c.scrubNextObject()
	}
	for len(s.queue) > 0 && s.localOperationCount < maxLocalOperations {
		o := s.queue[0]
		s.queue[0] = nil
		s.queue = s.queue[1:]
		o.isQueued = false
		c.advanceObject(o)
	}
}

func (c *Cell) advanceObject(o *object) {
	content := o.record.GetContent()
	switch {
	case c.stored.isRestored: // That schedule may be out of date, so it deletes nothing.
	case o.operation != nil:
		isObsolete := o.replica == nil || o.replica.Fetching == o.operation.IsSalvage || ledger.CompareVersions(content, o.operation.Content) != 0
		if o.operation.IsPoint {
			isObsolete = !isSameContent(o.replica.GetFetchingPoint(), o.operation.Content)
		}
		if o.operation.Kind == OperationFetch && isObsolete && !o.isCancelled {
			o.isCancelled = true
			c.effects.CancelOperation(o.operation)
		}
	case o.retry.retryAt > c.now:
		c.store.retryAt = min(c.store.retryAt, o.retry.retryAt)
	case o.record == nil:
		c.releaseObject(o)
	case o.replica != nil && c.advancePoint(o):
	case o.replica == nil || !ledger.HasData(content):
		c.releaseAbandonedData(o)
	case !isSameContent(o.acknowledged.content, content):
		// A copy that the ledger does not count must be read before the cell claims it.
		c.startObjectOperation(o, &Operation{
			Kind: OperationCheck, Content: content, Scrub: o.isSuspect || !o.replica.GetVerified(),
			IsCounted: o.replica.GetVerified(),
		})
	case o.acknowledged.isPresent != o.replica.GetVerified() || o.acknowledged.isPresent && o.replica.GetFetching():
		c.reportCopy(o, content, o.acknowledged.isPresent)
	case o.replica.GetFetching():
		o.markStored()
		c.startObjectOperation(o, &Operation{Kind: OperationFetch, Content: content, Purpose: PurposeFetch, Cells: c.listHolders(o, (*ledgerpb.Replica).GetVerified)})
	case isFormerHolder(o.replica) && o.isStored:
		// The planner admits a fetch only from a verified copy.
		if holders := c.listHolders(o, isFormerHolder); len(holders) > 0 {
			o.markStored()
			c.startObjectOperation(o, &Operation{Kind: OperationFetch, Content: content, Purpose: PurposeFetch, Cells: holders, IsSalvage: true})
		}
	}
}

// isFormerHolder reports whether the replica may still have chunks of a copy that it has reported as lost.
func isFormerHolder(replica *ledgerpb.Replica) bool { return replica.HadCopy && !replica.Verified }

// reportCopy reports that the cell has verified or lost content. The report is repeated until a new record arrives.
func (c *Cell) reportCopy(o *object, content *ledgerpb.Content, isVerified bool) {
	c.sendReport(&ledgerpb.Report{Kind: &ledgerpb.Report_Copy{Copy: &ledgerpb.CopyReport{
		ObjectId: o.id, Grant: o.replica.GetGrant(), Epoch: content.Epoch, Sequence: content.Sequence, Verified: isVerified,
	}}})
	o.retry.failureCount = max(o.retry.failureCount, 5)
	o.retry.recordFailure(c.now)
	c.store.retryAt = min(c.store.retryAt, o.retry.retryAt)
}

// isSameContent reports whether a, which may be nil, has the version and the trees of b.
func isSameContent(a, b *ledgerpb.Content) bool {
	return a != nil && ledger.CompareVersions(a, b) == 0 && len(a.StateTree) == len(b.StateTree)
}

// listHolders returns the other cells whose replica isHolder accepts. Retiring ones come
// last, because their link may be carrying an evacuation.
func (c *Cell) listHolders(o *object, isHolder func(*ledgerpb.Replica) bool) []string {
	var holders, retiring []string
	for _, replica := range o.record.Replicas {
		if isHolder(replica) && replica.Cell != c.config.Name && replica.Retiring {
			retiring = append(retiring, replica.Cell)
		} else if isHolder(replica) && replica.Cell != c.config.Name {
			holders = append(holders, replica.Cell)
		}
	}
	slices.Reverse(holders) // The task's own cell, whose link is the busiest, is usually first.
	return append(holders, retiring...)
}

// releaseObject deletes an object that a committed schedule omits, once nothing writes to it. The answer to a contact report may name its logs.
func (c *Cell) releaseObject(o *object) {
	if j := c.findJob(o.id); !c.hasSchedule || c.contact.isPending || o.pushCount > 0 || j != nil && (j.operation != nil || j.claim != nil || c.keepsResult(j)) {
		return
	}
	if !o.isStored {
		index, _ := c.searchObjects(o.id)
		c.store.objects = slices.Delete(c.store.objects, index, index+1)
	} else if !c.isReconciling() && !c.keepUnknownObject(o) {
		o.forgetVersions()
		c.startObjectOperation(o, &Operation{Kind: OperationDelete})
	}
}

// releaseAbandonedData deletes the versions of an object that the cell has only for its
// logs: it is no replica, or the task has finished without any checkpoint.
func (c *Cell) releaseAbandonedData(o *object) {
	j := c.findJob(o.id)
	isInUse := o.pushCount > 0 || j != nil && (j.operation != nil || j.directoryOwner != nil || j.claim != nil || c.keepsResult(j))
	isAbandoned := o.replica == nil || o.record.ExpiresAt != 0 && o.record.Name == ""
	if isAbandoned && o.isStored && !o.hasOnlyLogs && !isInUse && !c.isReconciling() {
		o.forgetVersions()
		c.startObjectOperation(o, &Operation{Kind: OperationDelete, KeepsLogs: true})
	}
}

func (c *Cell) startObjectOperation(o *object, operation *Operation) {
	if operation.Kind == OperationFetch && c.isUnpackingArrival(o.id) {
		return // completeJobOperation queues the object again.
	}
	operation.ID = o.id
	o.operation = operation
	o.isCancelled = false
	if o.retry.failureCount == 0 {
		o.firstAttemptAt = c.now
	}
	operation.DataBytes = o.record.GetReservedBytes()
	operation.IsFinal, operation.KeepsVersions = o.record.GetExpiresAt() != 0, c.isReconciling() || operation.IsPoint && operation.Kind == OperationFetch
	operation.SavesScrubPosition = operation.Scrub && o.id == c.store.scrubbedID
	c.countOperation(operation, 1)
	c.startOperation(operation)
}

func (c *Cell) countOperation(operation *Operation, delta int) {
	if operation.Kind == OperationFetch {
		c.store.receptionCount += delta
	} else {
		c.store.localOperationCount += delta
	}
}

func (c *Cell) completeObjectOperation(o *object, result Result) {
	operation := o.operation
	o.operation = nil
	c.countOperation(operation, -1)
	c.queueObject(o)
	c.wakeJob(o.id)
	check := &o.acknowledged
	if operation.IsPoint {
		check = &o.point
	}
	switch {
	case operation.Kind == OperationDelete && result.Status == StatusOK:
		o.isStored = operation.KeepsLogs
		o.hasOnlyLogs = operation.KeepsLogs
		o.isSuspect = false
	case operation.Kind == OperationCheck && o.isCancelled:
	case operation.Kind == OperationCheck && result.Status == StatusLost:
		*check = versionCheck{operation.Content, false}
		o.isSuspect = o.isSuspect || operation.IsCounted
	case operation.Kind == OperationCheck && result.Status == StatusOK:
		*check = versionCheck{operation.Content, true}
		// The check of the acknowledged version follows that of a point, and must be a scrub too.
		isLastCheck := !operation.IsPoint || !ledger.HasData(o.record.GetContent()) || o.acknowledged.content != nil
		o.isSuspect = o.isSuspect && (!operation.Scrub || !isLastCheck)
	case operation.Kind == OperationFetch && result.Status == StatusOK && operation.IsPoint:
		o.fetchedPoint, o.point = operation.Content, versionCheck{}
	case operation.Kind == OperationFetch && result.Status == StatusOK:
		*check = versionCheck{operation.Content, true}
	case operation.IsSalvage && !o.isCancelled:
		o.retry.recordFailureWithLimit(c.now, maxSalvageDelay)
	case !o.isCancelled:
		o.retry.recordFailure(c.now)
		reachesNoHolder := result.Status == StatusLost && c.now-o.firstAttemptAt >= fetchFailureTimeout
		if operation.Kind == OperationFetch && (reachesNoHolder || result.Status == StatusFailed && o.retry.failureCount > 2) {
			c.reportReplicaFailure(o.id, c.config.Name)
		}
	}
}

// markLost records that content could not be read.
func (c *Cell) markLost(o *object, content *ledgerpb.Content) {
	c.suspectObject(o)
	if ledger.CompareVersions(content, o.record.GetContent()) > 0 {
		o.point, o.fetchedPoint = versionCheck{content, false}, nil
	} else {
		o.acknowledged = versionCheck{content, false}
	}
}

// suspectObject has the object scrubbed before its copy counts again.
func (c *Cell) suspectObject(o *object) {
	o.isSuspect = true
	c.invalidateCheck(o)
}

// invalidateCheck makes the cell look for its versions again.
func (c *Cell) invalidateCheck(o *object) {
	o.acknowledged, o.point = versionCheck{}, versionCheck{}
	if o.operation != nil && o.operation.Kind == OperationCheck {
		o.isCancelled = true
	}
	c.queueObject(o)
}
