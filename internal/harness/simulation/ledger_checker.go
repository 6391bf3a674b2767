package simulation

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/submission"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

// ledgerChecker follows the committed transactions of one shard, and checks the
// promises on each. It shares no logic with the ledger, so that it does not share its
// bugs, and it compares the records with what is really on the cells' disks.
type ledgerChecker struct {
	*group
	sequence uint64
	// lastLostSequence ends the history that the last restore has lost.
	lastLostSequence uint64
	// restartedCell is the cell, if any, whose agent the last transaction has replaced.
	restartedCell string
	// endReporterBootIDs has, for each instance, the last agent that has sent a JobEndReport. It may arrive after its successor's registration.
	endReporterBootIDs map[versionKey]uint64
	// exitBootIDs has, by task id, the agent from which the ledger last learned of the job's exit.
	exitBootIDs  map[uint64]uint64
	findDisk     func(cellName string) *cellDisk
	time         int64
	transactions []*ledgerpb.Transaction
	// owners is shared by all shards, and holds the one that decides each request ID.
	owners map[string]uint32
	// revisions holds every committed record of each task, oldest first.
	revisions map[uint64][]*ledgerpb.Task
	taskIDs   map[string]uint64 // by request ID
	liveTasks map[uint64]*ledgerpb.Task
	cells     map[string]*ledgerpb.Cell
	objects   map[uint64]*ledgerpb.Object
	// lastDigests holds each task's last committed output.
	lastDigests      map[uint64]string
	committedDigests map[string]bool
	// stagedOutputs holds every output of any instance, by its digest.
	stagedOutputs map[string]*umbrav1.Output
	// exitedResults holds the result tree of each request's last success on a cell, and readResults, by task id, those from which a dispatched stage has started.
	exitedResults map[string]string
	readResults   map[versionKey]map[uint64]string
	// holders lists the cells that have stored a version and have not deleted it. A
	// copy that a fault destroyed stays listed: the protocol is not to blame for it.
	holders map[versionKey][]string
	callIDs []uint64
	// allowedRequeues counts, by request ID, the calls that may still requeue a task. cancelledAt has a sequence by group.
	allowedRequeues map[string]int
	cancelledAt     map[string]uint64
	// openCancellations counts the unanswered cancellations by request ID.
	openCancellations map[string]int
	// heldRequests has the request IDs that were admitted above the committed approval threshold, and approvedRequests those whose approval was sent.
	heldRequests, approvedRequests map[string]bool
	policy                         *ledgerpb.Policy
	quotas                         map[string]*ledgerpb.Quota
	restoreCount                   int
	// lostRecords holds each task's last record before a restore. It is nil unless the shard is reconciling.
	lostRecords map[uint64]*ledgerpb.Task
	// lostRevisions is revisions before that restore, and returnedHistory has the notices and the discarded instances of every inventory since.
	lostRevisions   map[uint64][]*ledgerpb.Task
	returnedHistory *ledgerpb.InventoryReport
	// lostFences has the cell of each instance of the lost history that a reconciliation has named in a fence.
	lostFences map[versionKey]string
	// lostEnds has the request IDs that had finished before a restore.
	lostEnds map[string]bool
	// lostObjects is objects before that restore.
	lostObjects map[uint64]*ledgerpb.Object
	// contention is nil except in the contention workload.
	contention *contentionChecker
	// evictedForWindow holds the previous records of the instances that the last transaction evicted for an earlier reservation.
	evictedForWindow []*ledgerpb.Task
	savedWork        savedWorkChecker
	// publishedLimits holds each cell's publications, in order.
	publishedLimits map[string][][]*ledgerpb.LimitStep
}

type versionKey struct{ id, epoch, sequence uint64 }

func getVersionKey(id uint64, content *ledgerpb.Content) versionKey {
	return versionKey{id, content.GetEpoch(), content.GetSequence()}
}

func newLedgerChecker(g *group, owners map[string]uint32) *ledgerChecker {
	return &ledgerChecker{
		exitBootIDs: map[uint64]uint64{}, lostFences: map[versionKey]string{},
		endReporterBootIDs: map[versionKey]uint64{},
		exitedResults:      map[string]string{}, readResults: map[versionKey]map[uint64]string{},
		allowedRequeues: map[string]int{}, cancelledAt: map[string]uint64{}, quotas: map[string]*ledgerpb.Quota{},
		lostEnds: map[string]bool{}, openCancellations: map[string]int{}, heldRequests: map[string]bool{}, approvedRequests: map[string]bool{},
		group: g, owners: owners, revisions: map[uint64][]*ledgerpb.Task{}, taskIDs: map[string]uint64{}, liveTasks: map[uint64]*ledgerpb.Task{},
		cells: map[string]*ledgerpb.Cell{}, objects: map[uint64]*ledgerpb.Object{}, lastDigests: map[uint64]string{}, holders: map[versionKey][]string{},
		committedDigests: map[string]bool{}, stagedOutputs: map[string]*umbrav1.Output{}, publishedLimits: map[string][][]*ledgerpb.LimitStep{},
	}
}

func isLive(task *ledgerpb.Task) bool {
	return task.GetStatus() == ledgerpb.Status_STATUS_PENDING || task.GetStatus() == ledgerpb.Status_STATUS_STARTED
}

// findTask returns the latest committed record of a request, or nil.
func (l *ledgerChecker) findTask(requestID string) *ledgerpb.Task {
	if revisions := l.revisions[l.taskIDs[requestID]]; len(revisions) > 0 {
		return revisions[len(revisions)-1]
	}
	return nil
}

// checkCommitted checks that records which have left a server are committed ones.
func (l *ledgerChecker) checkCommitted(observer string, tasks ...*ledgerpb.Task) {
	for _, task := range tasks {
		revisions := l.revisions[task.Id]
		index, isFound := slices.BinarySearchFunc(revisions, task, func(a, b *ledgerpb.Task) int { return cmp.Compare(a.Revision, b.Revision) })
		if !isFound || !isSameRevision(task, revisions[index]) {
			l.cluster.Failf("P1, P5: %s shows a record that was never committed: %v", observer, task)
		}
	}
}

func isSameRevision(a, b *ledgerpb.Task) bool {
	return a.RequestId == b.RequestId && a.Status == b.Status && a.Cell == b.Cell && a.Epoch == b.Epoch && proto.Equal(a.Decision, b.Decision) &&
		proto.Equal(a.Spec, b.Spec) && proto.Equal(a.Checkpoint, b.Checkpoint)
}

func (l *ledgerChecker) applyEntry(data []byte) {
	batch := &storepb.Batch{}
	if err := proto.Unmarshal(data, batch); err != nil {
		l.cluster.Failf("a committed entry is not a batch: %v", err)
	}
	for _, transaction := range batch.Transactions {
		l.applyTransaction(transaction)
	}
}

func (l *ledgerChecker) applyTransaction(transaction *ledgerpb.Transaction) {
	c := l.cluster
	if transaction.Sequence != l.sequence+1 || transaction.Time < l.time && (!transaction.RewindsTime || c.wrongTimeUntil == 0) {
		c.Failf("order: transaction %d at %d follows %d at %d", transaction.Sequence, transaction.Time, l.sequence, l.time)
	}
	c.counters["transactions committed"]++
	l.recordTransaction(transaction)
	var changedCells []string
	for _, cell := range transaction.Cells {
		c.Logf("ledger %d #%d: cell %v", l.id, l.sequence, cell)
		changedCells = append(changedCells, cell.Name)
		l.checkLimits(cell)
	}
	for _, object := range transaction.Objects {
		c.Logf("ledger %d #%d: object %v", l.id, l.sequence, object)
	}
	l.recordRaisedCounters(transaction.RequeuedTask)
	l.checkPreemptions(transaction)
	for _, task := range transaction.Tasks {
		c.Logf("ledger %d #%d: %v", l.id, l.sequence, taskSummary{task})
		l.applyTask(task)
		changedCells = append(changedCells, task.Cell, task.Move.GetTarget())
	}
	slices.Sort(changedCells)
	for _, name := range slices.Compact(changedCells) {
		l.checkBudget(l.cells[name])
		l.checkMemory(name)
		l.checkCapabilities(name)
	}
	if slices.ContainsFunc(transaction.Tasks, func(task *ledgerpb.Task) bool { return task.Spec.GetPipeline() != nil }) {
		l.checkProducers()
	}
	l.checkRestoreEnd(transaction)
	l.checkSavedWork()
	if l.contention != nil {
		l.contention.observeTransaction()
	}
}

// recordTransaction records everything in transaction but its tasks.
func (l *ledgerChecker) recordTransaction(transaction *ledgerpb.Transaction) {
	l.sequence, l.time, l.transactions = transaction.Sequence, transaction.Time, append(l.transactions, transaction)
	l.policy = cmp.Or(transaction.Policy, l.policy)
	l.restartedCell = ""
	for _, cell := range transaction.Cells {
		if cell.Agent.GetBootId() != l.cells[cell.Name].GetAgent().GetBootId() {
			l.restartedCell = cell.Name
		}
		l.cells[cell.Name] = cell
	}
	for _, object := range transaction.Objects {
		l.objects[object.Id] = object
	}
	for _, quota := range transaction.Quotas {
		l.quotas[quota.Tenant] = quota
	}
	l.recordCall(transaction.Audit.GetCallId())
	l.recordCancellations(transaction)
}

// getQuota returns the limits on the running power and the reserved work of tenant. 0 is unlimited.
func (l *ledgerChecker) getQuota(tenant string) (power, work int64) {
	own, shared := l.quotas[tenant], l.policy.GetDefaultQuota()
	return cmp.Or(own.GetRunningPower(), shared.GetRunningPower()), cmp.Or(own.GetReservedWork(), shared.GetReservedWork())
}

// checkPreemptions checks that each task that is preempted in the transaction yields to one that gains a reservation on its cell there.
// Only an eviction may instead yield to an earlier reservation, which the next transaction must then start.
func (l *ledgerChecker) checkPreemptions(transaction *ledgerpb.Transaction) {
	l.checkEvictorStart(transaction)
	var victims, evictedTasks []*ledgerpb.Task
	gainedCells := map[string]bool{}
	for _, task := range transaction.Tasks {
		old := l.findTask(task.RequestId)
		isChanged := old.GetCell() != task.Cell || !slices.EqualFunc(old.GetReservation(), task.Reservation, func(a, b *ledgerpb.Segment) bool { return proto.Equal(a, b) })
		hadReservation := l.hasReservation(old)
		isPreempted := task.Decision.GetReason() == umbrav1.ReasonCode_REASON_CODE_PREEMPTED && task.Decision.Version != old.GetDecision().GetVersion() ||
			getStop(task).GetReason() == umbrav1.ReasonCode_REASON_CODE_PREEMPTED && !ledger.IsStopping(old)
		switch {
		case task.Move != nil && old.GetMove() == nil:
			gainedCells[task.Move.Target] = true
		case task.Eviction.GetTakesFootprint() && l.isEvictedForRenewedWindow(transaction, old.GetCell(), task.Eviction.BeneficiaryId):
		case isPreempted && l.losesOnlyReserve(transaction, task):
		case l.isMemoryEviction(old, task, hadReservation):
			evictedTasks = append(evictedTasks, old)
		case l.isExtendedUntilEviction(old, task):
		case isPreempted && isChanged && hadReservation && old.Move == nil && task.Lease == nil:
			victims = append(victims, old)
		case isChanged && len(task.Reservation) > 0, occupiesMemory(task) && !occupiesMemory(old):
			gainedCells[task.Cell] = true
		}
	}
	l.cluster.counters["evictions"] += len(evictedTasks)
	l.evictedForWindow = slices.DeleteFunc(evictedTasks, func(victim *ledgerpb.Task) bool { return gainedCells[victim.Cell] })
	for _, victim := range victims {
		switch l.cluster.counters["preemptions"]++; {
		case gainedCells[victim.Cell]:
		case len(l.listRenewedWindows(transaction, victim.Cell)) > 0:
			l.cluster.Failf("renewed window: transaction %d preempts task %d on %s for a window that already had its power", l.sequence, victim.Id, victim.Cell)
		default:
			l.cluster.Failf("transaction %d preempts task %d on %s for no other task", l.sequence, victim.Id, victim.Cell)
		}
	}
}

// isEvictedForRenewedWindow reports whether beneficiaryID names a renewed window on the named cell, or an earlier window there, which takes a released footprint first.
func (l *ledgerChecker) isEvictedForRenewedWindow(transaction *ledgerpb.Transaction, cellName string, beneficiaryID uint64) bool {
	beneficiary := l.liveTasks[beneficiaryID]
	isWindow := beneficiary.GetPhase() == ledgerpb.Phase_PHASE_RESERVED && beneficiary.Cell == cellName
	return slices.ContainsFunc(l.listRenewedWindows(transaction, cellName), func(renewed *ledgerpb.Task) bool {
		return renewed.Id == beneficiaryID || isWindow && beneficiary.Reservation[0].Start < renewed.Reservation[0].Start
	})
}

// losesOnlyReserve reports whether the reservation of task ends as a renewed window begins, and still covers its work, so that it needs no eviction.
func (l *ledgerChecker) losesOnlyReserve(transaction *ledgerpb.Transaction, task *ledgerpb.Task) bool {
	if len(task.Reservation) == 0 || task.Eviction != nil || ledger.EstimateWorkDone(task, task.Spec.Deadline) < ledger.ComputeTotalWork(task) {
		return false
	}
	return slices.ContainsFunc(l.listRenewedWindows(transaction, task.Cell), func(renewed *ledgerpb.Task) bool {
		return renewed.Reservation[0].Start == task.Reservation[len(task.Reservation)-1].End
	})
}

// listRenewedWindows returns the critical tasks that transaction decides again for a window on the named cell.
// Such a window can keep its segments, and evict a job that has outlasted its reservation into it.
func (l *ledgerChecker) listRenewedWindows(transaction *ledgerpb.Transaction, cellName string) (windows []*ledgerpb.Task) {
	for _, task := range transaction.Tasks {
		old := l.findTask(task.RequestId)
		if task.Cell == cellName && isCritical(task) && task.Phase == ledgerpb.Phase_PHASE_RESERVED && old.GetPhase() == task.Phase && task.Decision.Version != old.Decision.Version {
			windows = append(windows, task)
		}
	}
	return windows
}

// hasReservation reports whether task, which may be nil, has a reservation that has not ended.
func (l *ledgerChecker) hasReservation(task *ledgerpb.Task) bool {
	return slices.ContainsFunc(task.GetReservation(), func(segment *ledgerpb.Segment) bool { return segment.End > l.time })
}

// recordCall checks that an operator's call takes effect only once.
func (l *ledgerChecker) recordCall(callID uint64) {
	if slices.Contains(l.callIDs, callID) {
		l.cluster.Failf("transaction %d repeats the operator's call %x", l.sequence, callID)
	} else if callID != 0 {
		l.callIDs = append(l.callIDs, callID)
	}
}

// taskSummary prints a task without the fields that rarely matter in a trace.
type taskSummary struct{ task *ledgerpb.Task }

func (s taskSummary) String() string {
	t := s.task
	return fmt.Sprintf("task %d %s revision %d %v %v/%v cell %q epoch %d checkpoint %d/%d work %d deadline %d reservation %v move %v %v eviction %v lease %v dispatch %v fence %v points %d %s",
		t.Id, t.RequestId, t.Revision, t.Status, t.Decision.GetOutcome(), t.Decision.GetReason(), t.Cell, t.Epoch,
		t.Checkpoint.GetContent().GetEpoch(), t.Checkpoint.GetContent().GetSequence(), t.WorkDone, t.Spec.GetDeadline(), t.Reservation, t.Move, t.Phase, t.Eviction, t.Lease,
		ledger.GetDispatch(t), ledger.GetFencedInstance(t), len(ledger.GetPoints(t)), t.Failure)
}

func (l *ledgerChecker) applyTask(task *ledgerpb.Task) {
	c, old := l.cluster, l.findTask(task.RequestId)
	if submission.IsPointer(old) && old.OwnerShard == uint32(l.id) && !submission.IsPointer(task) {
		old = nil // A shard's pointer to itself only holds the request ID until the task arrives.
	}
	if c.IsTracing() && !proto.Equal(old.GetSpec(), task.Spec) {
		c.Logf("ledger %d #%d: task %d %s has the spec {%v} and the tenant %s", l.id, l.sequence, task.Id, task.RequestId, task.Spec, task.Tenant)
	}
	switch {
	case old != nil && old.Id != task.Id:
		c.Failf("P1: request %s has the tasks %d and %d", task.RequestId, old.Id, task.Id)
	case l.isReconciling():
		// The ledger repeats lost changes, and adopts versions of earlier epochs. checkRestoreEnd checks the outcome.
		l.checkAdoption(old, task)
	case old != nil && !isLive(old) && !l.takeRequeue(old, task):
		c.Failf("P1: task %d changed after it finished", task.Id)
	case task.Revision != old.GetRevision()+1 || task.Epoch < old.GetEpoch():
		c.Failf("P1: %v follows %v", taskSummary{task}, old)
	case task.Status != ledgerpb.Status_STATUS_FORWARDED:
		l.checkDecision(old, task)
		l.checkRetry(old, task)
		l.checkSpec(old, task)
		l.checkCancellation(task)
		l.checkApproval(old, task)
		l.checkPipeline(old, task)
		l.checkPoints(old, task)
		l.checkResult(old, task)
		l.checkCollection(old, task)
		l.checkGrants(old, task)
		l.checkStage(old, task)
		l.checkCheckpoint(old, task)
	}
	if l.contention != nil {
		l.contention.observeTask(old, task)
	}
	if ledger.HasJobExited(task) && (!ledger.HasJobExited(old) || old.Epoch != task.Epoch) {
		l.exitBootIDs[task.Id] = cmp.Or(l.endReporterBootIDs[versionKey{id: task.Id, epoch: task.Epoch}], l.cells[task.Cell].GetAgent().GetBootId())
	}
	l.recordInstanceEnd(old, task)
	l.recordTask(task)
	if !isLive(task) {
		c.counters["tasks: "+task.Status.String()]++
	}
}

func (l *ledgerChecker) recordTask(task *ledgerpb.Task) {
	l.recordOwner(task)
	l.taskIDs[task.RequestId], l.revisions[task.Id], l.liveTasks[task.Id] = task.Id, append(l.revisions[task.Id], task), task
	if !isLive(task) {
		delete(l.liveTasks, task.Id)
	}
}

// recordOwner checks that every pointer and task of a request ID, on any shard, names one owner.
func (l *ledgerChecker) recordOwner(task *ledgerpb.Task) {
	owner := uint32(l.id)
	if submission.IsPointer(task) {
		owner = task.OwnerShard
	}
	if known, isKnown := l.owners[task.RequestId]; isKnown && known != owner {
		l.cluster.Failf("P5: request %s has the owners %d and %d", task.RequestId, known, owner)
	}
	l.owners[task.RequestId] = owner
}

func (l *ledgerChecker) checkDecision(old, task *ledgerpb.Task) {
	decision, previous := task.Decision, old.GetDecision()
	isRepeated := decision.GetVersion() == previous.GetVersion() && decision.GetOutcome() == previous.GetOutcome() && decision.GetReason() == previous.GetReason()
	if decision.GetOutcome() == 0 || decision.Reason == 0 || !isRepeated && decision.Version != previous.GetVersion()+1 {
		l.cluster.Failf("P1: task %d has decision {%v} after {%v}", task.Id, decision, previous)
	}
	if !isRepeated && task.Status == ledgerpb.Status_STATUS_PENDING && l.time > task.Spec.Deadline {
		l.cluster.Failf("P4: %v was deferred %d ms after its deadline", taskSummary{task}, l.time-task.Spec.Deadline)
	}
	if move := task.Move; move != nil && old.GetMove() == nil && move.StartedAt >= task.Spec.Deadline {
		l.cluster.Failf("%v began a move %d ms after its deadline", taskSummary{task}, move.StartedAt-task.Spec.Deadline)
	}
	l.checkDecisionContent(old, task)
	isWithinBudget := decision.GetReason() == umbrav1.ReasonCode_REASON_CODE_WITHIN_BUDGET
	if decision.GetResource() != 0 && isWithinBudget == (decision.Available < decision.Requested) {
		l.cluster.Failf("P1: the quantities of task %d contradict its reason: {%v}", task.Id, decision)
	}
	if !isRepeated {
		l.cluster.counters["decisions: "+decision.GetOutcome().String()]++
	}
}

func (l *ledgerChecker) checkCheckpoint(old, task *ledgerpb.Task) {
	c, content := l.cluster, task.Checkpoint.GetContent()
	wasStarted := old.GetStatus() == ledgerpb.Status_STATUS_STARTED
	isNew := getVersionKey(0, content) != getVersionKey(0, old.GetCheckpoint().GetContent())
	// checkCollection checks the cell of a collecting instance, which runs no job.
	if wasStarted && task.Status == ledgerpb.Status_STATUS_STARTED && task.Cell != old.Cell && (!isCollecting(task) || task.Epoch <= old.Epoch) {
		c.counters["moves committed"]++
		final := content
		if points := task.Recovery.GetPoints(); len(points) > 0 {
			final = points[len(points)-1].Content
			c.counters["moves committed as a recovery point"]++
		}
		// A job that has not begun, or has ended, is handed off without a version.
		if isHandoff(old, task) && task.Phase == ledgerpb.Phase_PHASE_EXITED {
			final = nil
		}
		if !isNewPoint(old, final) && (!isHandoff(old, task) || len(final.GetStateTree()) > 0) || task.Epoch <= old.Epoch {
			c.Failf("P3: task %d moved to %s without a final checkpoint and a new epoch", task.Id, task.Cell)
		}
		if len(final.GetStateTree()) > 0 && !slices.Contains(l.holders[getVersionKey(task.Id, final)], task.Cell) {
			c.Failf("P3: task %d moved to %s, which has not stored its checkpoint", task.Id, task.Cell)
		}
	}
	if !isNew {
		return
	}
	c.counters["checkpoints acknowledged"]++
	if !isNewPoint(old, content) {
		c.counters["recovery points acknowledged"]++
	} else if !wasStarted || content.GetEpoch() != old.Epoch {
		c.Failf("P3: task %d committed a checkpoint of epoch %d in epoch %d", task.Id, content.GetEpoch(), old.GetEpoch())
	}
	l.checkOutputs(task.Id, task.Checkpoint.GetNewOutputs(), task.Checkpoint.GetOutputCount()-old.GetCheckpoint().GetOutputCount())
	if tree := content.GetResultTree(); len(tree) > 0 {
		if string(tree) != "tree:"+l.lastDigests[task.Id] {
			c.Failf("P3: task %d acknowledged %s, but its last committed output is %q", task.Id, tree, l.lastDigests[task.Id])
		}
		l.checkCopies(task.Id, content)
		l.checkHolderHealth(old, task)
	}
}

// checkOutputs checks that addedCount outputs, of which a checkpoint lists only the last ones, continue the committed chain.
func (l *ledgerChecker) checkOutputs(id uint64, listed []*umbrav1.Output, addedCount uint64) {
	outputs := listed
	for len(outputs) > 0 && uint64(len(outputs)) < addedCount && l.stagedOutputs[outputs[0].Name] != nil {
		outputs = append([]*umbrav1.Output{l.stagedOutputs[outputs[0].Name]}, outputs...)
	}
	if uint64(len(outputs)) != addedCount {
		l.cluster.Failf("P3: task %d added %d outputs to its count, but has staged %d", id, addedCount, len(outputs))
	}
	for _, output := range outputs {
		if output.Name != l.lastDigests[id] {
			l.cluster.Failf("P3: task %d committed an output that follows %q after output %q", id, output.Name, l.lastDigests[id])
		}
		l.lastDigests[id], l.committedDigests[output.Digest] = output.Digest, true
	}
}

// countRequiredCopies returns three, or the number of healthy cells if that is less.
func (l *ledgerChecker) countRequiredCopies() int {
	healthyCount := 0
	for _, cell := range l.cells {
		if cell.Liveness != ledgerpb.Liveness_LIVENESS_LOST && !cell.Draining && !cell.Telemetry.GetDegraded() {
			healthyCount++
		}
	}
	return max(1, min(3, healthyCount))
}

func (l *ledgerChecker) checkCopies(id uint64, content *ledgerpb.Content) {
	if holders := l.holders[getVersionKey(id, content)]; len(holders) < l.countRequiredCopies() {
		l.cluster.Failf("P3: task %d acknowledged a checkpoint that only %v have stored, expected %d copies", id, holders, l.countRequiredCopies())
	}
}

func (l *ledgerChecker) recordCopy(id uint64, content *ledgerpb.Content, cell string) {
	if key := getVersionKey(id, content); !slices.Contains(l.holders[key], cell) {
		l.holders[key] = append(l.holders[key], cell)
	}
}

// recordDeletion checks that a cell deletes no copy that the ledger counts on.
func (l *ledgerChecker) recordDeletion(id uint64, content *ledgerpb.Content, cell string) {
	key, object := getVersionKey(id, content), l.objects[id]
	l.holders[key] = slices.DeleteFunc(l.holders[key], func(holder string) bool { return holder == cell })
	if l.isReleasedByLostHistory(id, content, cell) {
		return
	}
	if slices.ContainsFunc(object.GetReplicas(), func(replica *ledgerpb.Replica) bool {
		return replica.Cell == cell && getVersionKey(id, replica.Point) == key
	}) && !object.Deleted {
		l.cluster.Failf("%s deleted its copy of the recovery point %+v, which the ledger counts", cell, key)
	}
	if object == nil || object.Deleted || getVersionKey(id, object.Content) != key {
		return
	}
	isCounted := slices.ContainsFunc(object.Replicas, func(replica *ledgerpb.Replica) bool { return replica.Cell == cell && replica.Verified })
	if isCounted || len(l.holders[key]) == 0 {
		l.cluster.Failf("P3: %s deleted a needed copy of the acknowledged version %+v; holders left: %v", cell, key, l.holders[key])
	}
}

// checkLimits checks that a cell's present and future limits are within the publication that its record names.
func (l *ledgerChecker) checkLimits(cell *ledgerpb.Cell) {
	if cell.Telemetry == nil {
		return
	}
	published := l.publishedLimits[cell.Name][cell.Telemetry.Sequence-1]
	for _, step := range slices.Concat(cell.Limits, published) {
		time := max(l.time, step.Start)
		if actual, limit := findLimitStep(cell.Limits, time), findLimitStep(published, time); actual.Power > limit.Power || actual.Heat > limit.Heat {
			l.cluster.Failf("P2: %s has the limit {%v} at %d, above {%v} of its publication %d", cell.Name, actual, time, limit, cell.Telemetry.Sequence)
		}
	}
}

// findLimitStep returns the step that holds at time, or nil if there are no steps.
func findLimitStep(steps []*ledgerpb.LimitStep, time int64) (limit *ledgerpb.LimitStep) {
	for index, step := range steps {
		if index == 0 || step.Start <= time {
			limit = step
		}
	}
	return limit
}

// checkBudget checks a cell's reservations, which change only at the listed times, against its limits.
func (l *ledgerChecker) checkBudget(cell *ledgerpb.Cell) {
	if cell == nil {
		return
	}
	if err := l.findOvercommitment(cell); err != nil {
		l.cluster.Failf("P2: %v", err)
	}
}

// findOvercommitment returns an error for the first time at which the reservations exceed the limits of cell, or nil.
func (l *ledgerChecker) findOvercommitment(cell *ledgerpb.Cell) error {
	return l.findOvercommitmentBefore(cell, math.MaxInt64)
}

// findOvercommitmentBefore is findOvercommitment for the times before end.
func (l *ledgerChecker) findOvercommitmentBefore(cell *ledgerpb.Cell, end int64) error {
	reserved, needed := l.listSegments(cell.Name)
	return cmp.Or(l.findExcessBefore(cell, reserved, end), l.findExcessBefore(cell, needed, end))
}

// findExcessBefore returns an error if segments exceed the cell's limits before end.
func (l *ledgerChecker) findExcessBefore(cell *ledgerpb.Cell, segments []*ledgerpb.Segment, end int64) error {
	times := []int64{l.time}
	for _, segment := range segments {
		times = append(times, max(l.time, segment.Start))
	}
	for _, step := range cell.Limits {
		times = append(times, max(l.time, step.Start))
	}
	slices.Sort(times)
	for _, time := range slices.Compact(times) {
		if err := checkBudgetAt(cell, segments, time); err != nil && time < end {
			return err
		}
	}
	return nil
}

// listSegments returns every reservation on the named cell, and what the jobs need of those and of their leases, in no particular order.
func (l *ledgerChecker) listSegments(cellName string) (reserved, needed []*ledgerpb.Segment) {
	for _, task := range l.liveTasks {
		if task.Cell == cellName {
			reserved, needed = append(reserved, task.Reservation...), append(needed, listNeededSegments(task, task.Reservation, task.Lease.GetSegments())...)
		}
		if move := task.Move; move.GetTarget() == cellName {
			incoming := append(slices.Clip(move.Reservation), &ledgerpb.Segment{Start: move.StartedAt, End: move.ExpiresAt, Heat: move.TransferHeat})
			reserved, needed = append(reserved, incoming...), append(needed, listNeededSegments(task, incoming)...)
		}
	}
	return reserved, needed
}

func checkBudgetAt(cell *ledgerpb.Cell, segments []*ledgerpb.Segment, time int64) error {
	limit := findLimitStep(cell.Limits, time)
	var power, heat int64
	for _, segment := range segments {
		if segment.Start <= time && time < segment.End {
			power, heat = power+segment.Power, heat+segment.Heat
		}
	}
	if power > max(0, limit.GetPower()-safetyShare) || heat > max(0, limit.GetHeat()-safetyShare) {
		return fmt.Errorf("%s has power=%d heat=%d reserved at %d, with the limit {%v} and a safety share of %d", cell.Name, power, heat, time, limit, safetyShare)
	}
	return nil
}
