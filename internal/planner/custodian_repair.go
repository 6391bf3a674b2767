package planner

import (
	"cmp"
	"slices"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	// maxFetchesPerPlatform bounds the repairs that one backplane receives at a
	// time. A restore that a job waits for is admitted beyond it.
	maxFetchesPerPlatform = 4
	// maxRepairsPerTick bounds the objects that one tick examines.
	maxRepairsPerTick = 128
	// repairRetryDelay is the milliseconds after which an incomplete repair is planned again.
	repairRetryDelay = 2_000
	// An evacuation and its repairs keep about four other backplanes busy, and
	// platformsPerEvacuation leaves as many again for an uneven spread.
	platformsPerEvacuation = 9
)

// repairQueue holds one due time for each object that needs repair or will expire.
type repairQueue struct {
	dueTimes map[uint64]int64
	idsByDue btree.Map[int64, *btree.Set[uint64]]
	// hasFreeSlot is set when a platform may admit one of its fetchWaiters.
	hasFreeSlot bool
}

func (q *repairQueue) schedule(id uint64, dueTime int64) {
	q.remove(id)
	ids, found := q.idsByDue.Get(dueTime)
	if !found {
		ids = &btree.Set[uint64]{}
		q.idsByDue.Set(dueTime, ids)
	}
	ids.Insert(id)
	q.dueTimes[id] = dueTime
}

func (q *repairQueue) remove(id uint64) {
	dueTime, found := q.dueTimes[id]
	if !found {
		return
	}
	delete(q.dueTimes, id)
	ids, _ := q.idsByDue.Get(dueTime)
	if ids.Delete(id); ids.Len() == 0 {
		q.idsByDue.Delete(dueTime)
	}
}

func (q *repairQueue) getFirstDueTime() int64 {
	if dueTime, _, found := q.idsByDue.Min(); found {
		return dueTime
	}
	return Never
}

func (q *repairQueue) popFirst() uint64 {
	_, ids, _ := q.idsByDue.Min()
	id, _ := ids.Min()
	q.remove(id)
	return id
}

func (c *custodian) repairDueObjects(now int64) {
	budget := maxRepairsPerTick
	if c.repairs.hasFreeSlot {
		for _, platform := range c.platforms {
			for copyCount := range platform.fetchWaiters {
				for waiters := &platform.fetchWaiters[copyCount]; budget > 0 && platform.fetchCount < maxFetchesPerPlatform && waiters.Len() > 0; budget-- {
					id, _ := waiters.PopMin()
					c.repairObject(now, id)
				}
			}
		}
		c.repairs.hasFreeSlot = budget == 0
	}
	for ; budget > 0 && c.repairs.getFirstDueTime() <= now; budget-- {
		c.repairObject(now, c.repairs.popFirst())
	}
}

// repairObject commits the next step toward the replicas that the object should have.
func (c *custodian) repairObject(now int64, id uint64) {
	old, task := c.state.Object(id), c.state.Task(id)
	if old == nil {
		return
	}
	object := proto.CloneOf(old)
	transaction := c.planner.newTransaction(now)
	transaction.Objects = []*ledgerpb.Object{object}
	isWaiting := false
	switch {
	case c.state.IsReconciling():
	case getExpiry(old) <= now:
		object.Deleted = true
	case hasObsoleteState(old):
		releaseState(object)
	case c.isUnrecoverable(old, task):
		failed := copyTask(task)
		finishTask(now, failed, ledgerpb.Status_STATUS_FAILED)
		failed.Failure = ledger.CheckpointDestroyedFailure
		transaction.Tasks, object.Deleted = []*ledgerpb.Task{failed}, true
	default:
		isWaiting = c.planReplicas(now, object, task)
	}
	if !proto.Equal(object, old) && c.planner.commit(transaction) == nil {
		return
	}
	dueTime := getExpiry(old)
	if !isWaiting && !c.isSettled(old) {
		dueTime = min(dueTime, now+repairRetryDelay)
	}
	if dueTime != Never {
		c.repairs.schedule(id, max(dueTime, now+scanInterval))
	}
}

// getExpiry returns when the object is deleted, or Never.
func getExpiry(object *ledgerpb.Object) int64 {
	if object.ExpiresAt == 0 {
		return Never
	}
	return max(object.ExpiresAt, object.PinnedUntil)
}

// isUnrecoverable reports whether task, which may be nil, needs a checkpoint of
// which no disk has a copy. A running job does not: it can take another one.
func (c *custodian) isUnrecoverable(object *ledgerpb.Object, task *ledgerpb.Task) bool {
	if task == nil || !ledger.HasData(object.Content) || slices.ContainsFunc(object.Replicas, c.state.HasCopy) {
		return false
	}
	return !ledger.IsStarted(task) || object.Content.Epoch != task.Epoch
}

// isSettled reports whether the object has exactly the replicas that it needs.
func (c *custodian) isSettled(object *ledgerpb.Object) bool {
	holders := make([]string, 0, len(object.Replicas))
	for _, replica := range object.Replicas {
		if replica.Retiring || !c.state.IsCurrent(replica) || !ledger.IsDurable(c.state.Cell(replica.Cell).Record) ||
			replica.Verified != ledger.HasData(object.Content) {
			return false
		}
		holders = append(holders, replica.Cell)
	}
	return !hasObsoleteState(object) && len(holders) <= ledger.RequiredCopies && c.state.AreSufficientHolders(holders, "")
}

// planReplicas updates the replicas of object, a mutable record, for task, which
// may be nil. It reports whether a fetch waits for bandwidth.
func (c *custodian) planReplicas(now int64, object *ledgerpb.Object, task *ledgerpb.Task) (isWaiting bool) {
	ownCell := ""
	if ledger.IsStarted(task) {
		ownCell = task.Cell
	}
	isLost := ledger.HasData(object.Content) && !slices.ContainsFunc(object.Replicas, c.state.HasCopy)
	object.Replicas = slices.DeleteFunc(object.Replicas, func(replica *ledgerpb.Replica) bool {
		cell := c.state.Cell(replica.Cell)
		if isLost && !c.state.IsCurrent(replica) {
			// The cell's other disk may be an earlier one that has returned with the last copy, so it must look before it deletes.
			c.designate(object, cell.Record)
		}
		if !isInUse(task, replica) && (!ledger.IsDurable(cell.Record) || !replica.Verified && cannotReceive(now, cell)) {
			replica.Retiring, replica.Fetching = true, false
		}
		return !isInUse(task, replica) && (!c.state.IsCurrent(replica) || replica.Retiring && !replica.Verified)
	})
	if task.GetMove() == nil {
		c.addMissingReplicas(now, object, task, ownCell)
		// Without a known copy or a job that makes one, any replica may be on the disk that returns.
		if !isLost || ownCell != "" {
			c.releaseSurplusReplicas(object, ownCell)
		}
	}
	c.sortReplicas(object, ownCell)
	return c.admitFetches(object, task)
}

// sortReplicas groups the replicas by platform, that of ownCell first. A chain
// follows this order, and so crosses each backplane as few times as it can. A
// fetch tries the holders in reverse, and so spares the job's own backplane.
func (c *custodian) sortReplicas(object *ledgerpb.Object, ownCell string) {
	getSortKey := func(replica *ledgerpb.Replica) string {
		if platform := c.findPlatformOf(replica.Cell); platform != nil && platform != c.findPlatformOf(ownCell) {
			return platform.name
		}
		return ""
	}
	slices.SortStableFunc(object.Replicas, func(a, b *ledgerpb.Replica) int { return cmp.Compare(getSortKey(a), getSortKey(b)) })
}

// yieldsToMoves reports whether the object's repair waits for an evacuation. A
// copy on a failing cell is still a copy, whereas the jobs on that cell may have
// none, so in a shard that lacks the backplanes for both, the moves go first.
func (c *custodian) yieldsToMoves(object *ledgerpb.Object) bool {
	if c.moves.Len() == 0 || len(c.platforms) >= platformsPerEvacuation*c.evacuatingCells.Len() {
		return false
	}
	return c.countReachableCopies(object) >= ledger.RequiredCopies
}

func (c *custodian) countReachableCopies(object *ledgerpb.Object) (copyCount int) {
	for _, replica := range object.Replicas {
		if c.state.HasCopy(replica) && c.isConnected(replica.Cell) {
			copyCount++
		}
	}
	return copyCount
}

// addMissingReplicas designates cells until the active replicas would make a version durable.
func (c *custodian) addMissingReplicas(now int64, object *ledgerpb.Object, task *ledgerpb.Task, ownCell string) {
	holders := listActiveReplicas(object, ownCell)
	for !c.state.AreSufficientHolders(holders, ownCell) {
		cell := c.chooseHolder(now, object, task, holders)
		// Beyond the required number of copies, only another platform helps.
		if cell == nil || len(holders) >= ledger.RequiredCopies && slices.ContainsFunc(holders, func(name string) bool {
			return c.state.Cell(name).Record.Platform == cell.Record.Platform
		}) {
			return
		}
		c.designate(object, cell.Record)
		holders = append(holders, cell.Record.Name)
	}
}

// listActiveReplicas returns the cells of the replicas that are not retiring, ownCell first.
func listActiveReplicas(object *ledgerpb.Object, ownCell string) []string {
	var holders []string
	if ownCell != "" {
		holders = append(holders, ownCell)
	}
	for _, replica := range object.Replicas {
		if !replica.Retiring && replica.Cell != ownCell {
			holders = append(holders, replica.Cell)
		}
	}
	return holders
}

// releaseSurplusReplicas removes each replica without which the others have,
// or for an object without data could have, the required copies.
func (c *custodian) releaseSurplusReplicas(object *ledgerpb.Object, ownCell string) {
	for _, replica := range slices.Clone(object.Replicas) {
		others := slices.DeleteFunc(slices.Clone(object.Replicas), func(other *ledgerpb.Replica) bool {
			return other == replica || other.Retiring
		})
		isSurplus := c.state.AreSufficientHolders(listActiveReplicas(&ledgerpb.Object{Replicas: others}, ownCell), ownCell) &&
			(!replica.Verified || c.state.HasRequiredCopies(others, ""))
		if replica.Cell != ownCell && isSurplus {
			object.Replicas = slices.DeleteFunc(object.Replicas, func(other *ledgerpb.Replica) bool { return other == replica })
		}
	}
}

// admitFetches lets the replicas that lack the content fetch it. It reports
// whether one of them waits for its platform's bandwidth.
func (c *custodian) admitFetches(object *ledgerpb.Object, task *ledgerpb.Task) (isWaiting bool) {
	canFetch := ledger.HasData(object.Content) && c.hasConnectedHolder(object)
	for _, replica := range object.Replicas {
		if replica.Verified || replica.Retiring || !canFetch || !c.isConnected(replica.Cell) {
			replica.Fetching = false
			continue
		}
		platform := c.findPlatformOf(replica.Cell)
		switch {
		case replica.Fetching || isInUse(task, replica):
			replica.Fetching = true
		case c.yieldsToMoves(object):
		case platform.fetchCount < maxFetchesPerPlatform:
			replica.Fetching = true
		default:
			platform.fetchWaiters[min(c.countReachableCopies(object), ledger.RequiredCopies)].Insert(object.Id)
			isWaiting = true
		}
	}
	return isWaiting
}

// recordCopy records that the cell has verified or lost its copy of the acknowledged version.
func (c *custodian) recordCopy(now int64, cellName string, report *ledgerpb.CopyReport) *ledgerpb.Result {
	old := c.state.Object(report.ObjectId)
	replica := ledger.FindReplica(old, cellName)
	version := &ledgerpb.Content{Epoch: report.Epoch, Sequence: report.Sequence}
	if replica == nil || replica.Grant != report.Grant || !ledger.HasData(old.Content) || ledger.CompareVersions(version, old.Content) != 0 {
		return refuse(ledgerpb.Refusal_REFUSAL_CONFLICT, "object %d has no grant=%d with version epoch=%d sequence=%d",
			report.ObjectId, report.Grant, report.Epoch, report.Sequence)
	}
	if replica.Verified == report.Verified {
		return &ledgerpb.Result{}
	}
	object := proto.CloneOf(old)
	replica = ledger.FindReplica(object, cellName)
	replica.Verified, replica.Fetching = report.Verified, false
	return c.commitObject(now, object)
}

// replaceFailedReplica retires a replica that cannot store the object, so that
// another is designated. A report without a cell retires the unreachable ones.
// They are left alone until a commit waits for them, because a link outage would
// otherwise have every copy on its platform rebuilt at once.
func (c *custodian) replaceFailedReplica(now int64, cellName string, report *ledgerpb.ReplicaFailureReport) *ledgerpb.Result {
	old, task := c.state.Object(report.ObjectId), c.state.Task(report.ObjectId)
	if ledger.FindReplica(old, cellName) == nil || report.FailedCell != "" && ledger.FindReplica(old, report.FailedCell) == nil {
		return refuse(ledgerpb.Refusal_REFUSAL_CONFLICT, "cells %q and %q are not both replicas of object %d",
			cellName, report.FailedCell, report.ObjectId)
	}
	if report.FailedCell != "" {
		c.penalizedUntil[report.FailedCell] = now + penaltyDuration
	}
	defer c.recordCopyFailure(now, cellName, report.FailedCell, report.ObjectId)
	object := proto.CloneOf(old)
	for _, replica := range object.Replicas {
		isFailed := replica.Cell == report.FailedCell || !c.isConnected(replica.Cell) || cannotReceive(now, c.state.Cell(replica.Cell))
		if isFailed && !isInUse(task, replica) {
			replica.Retiring, replica.Fetching = true, false
		}
	}
	if proto.Equal(object, old) {
		return &ledgerpb.Result{}
	}
	c.planReplicas(now, object, task)
	return c.commitObject(now, object)
}

// isInUse reports whether task, which may be nil, runs on the replica or moves through it.
func isInUse(task *ledgerpb.Task, replica *ledgerpb.Replica) bool {
	return ledger.IsStarted(task) && replica.Cell == task.Cell || slices.Contains(task.GetMove().GetChain(), replica.Cell)
}

func (c *custodian) commitObject(now int64, object *ledgerpb.Object) *ledgerpb.Result {
	transaction := c.planner.newTransaction(now)
	transaction.Objects = []*ledgerpb.Object{object}
	return c.planner.commitResult(transaction, &ledgerpb.Result{Object: object})
}
