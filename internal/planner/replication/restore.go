package replication

import (
	"cmp"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

const (
	// maxTransactionsPerMillisecond is far above what one shard sustains.
	maxTransactionsPerMillisecond = 2_000
	// minLostTime allows, in milliseconds, for the error of the restoring machine's clock.
	minLostTime         = 3_600_000
	restoreChunkRecords = 256
	// maxRestorePause is the longest time, in milliseconds, for which a restore pauses expiry.
	maxRestorePause = 24 * 3_600_000
)

// lostPeriod is the time between a backup and its restore, in Unix milliseconds.
type lostPeriod struct{ start, end int64 }

// raiseCounter returns a value that a counter, which grows by less than rate in a millisecond, has reached in no
// history. The value depends on the clock alone, so it also exceeds those that followed the restore of another backup.
// Only a counter that is ahead of the clock advances from its own value.
func (p lostPeriod) raiseCounter(value, rate uint64) uint64 {
	if floor := uint64(p.end) * rate; value < floor {
		return floor
	}
	return (value/rate + uint64(p.end-p.start+minLostTime)) * rate
}

// FollowsRestoreSince reports whether a shard was restored after startTime, and before it issued sequence.
// The estimate of the restore's time can only be too late.
func FollowsRestoreSince(sequence uint64, startTime int64) bool {
	return int64(sequence/maxTransactionsPerMillisecond) > startTime
}

// PlanRestore returns the transactions, for ledger.State.Load, that begin a new history
// from a state whose successors are lost. platforms are those that the directory assigns to the shard.
//
// Agents, clients and outside stores have seen the lost part, so every counter jumps, and every instance
// is fenced. A task that only the lost part had may be submitted again, so Policy.EpochFloor rises too. The
// shard then reconciles: cells list their data, and nothing is deleted or resumed until an operator finishes the restore.
func PlanRestore(state *ledger.State, now int64, platforms []string) []*ledgerpb.Transaction {
	now = max(now, state.Time())
	lost := lostPeriod{state.Time(), now}
	policy := proto.CloneOf(state.Policy())
	policy.EpochFloor = lost.raiseCounter(policy.EpochFloor, 1)
	firstSequence := lost.raiseCounter(state.Sequence(), maxTransactionsPerMillisecond)
	var transactions []*ledgerpb.Transaction
	addTransaction := func() *ledgerpb.Transaction {
		transactions = append(transactions, &ledgerpb.Transaction{Sequence: firstSequence + uint64(len(transactions)), Time: now})
		return transactions[len(transactions)-1]
	}
	// This comes first, so that a recovery that is interrupted and repeated knows the raised epochs for its own.
	addTransaction().Settings = []*ledgerpb.Setting{{Key: ledger.ReconcilingKey, Value: []byte("true"), Revision: firstSequence}}
	first, sequenceKey := transactions[0], backupSequenceKey
	if state.IsReconciling() {
		sequenceKey = keptSequencesPrefix + strconv.FormatUint(state.Setting(ledger.ReconcilingKey).Revision, 10)
	}
	first.Settings = append(first.Settings, &ledgerpb.Setting{Key: sequenceKey, Value: strconv.AppendUint(nil, state.Sequence(), 10), Revision: firstSequence})
	pauseExpiry(state, transactions[0])
	report := &umbrav1.RestoreReport{RestoreTime: toTimestamp(now), UnfinishedTaskCount: uint64(state.TaskCount())}
	if lost.start > 0 {
		report.BackupTime = toTimestamp(lost.start)
	}
	// The backup may have been taken during or after another reconciliation. Its recorded notices still hold.
	for deletions := range slices.Chunk(listDeletions(state, awaitedPlatformPrefix, ledger.ListedVersionsPrefix, deferredCellPrefix, provisionalCellPrefix, copyingResultsKey, ledger.RestoreListPrefix), restoreChunkRecords) {
		addTransaction().Settings = deletions
	}
	// The lost part may have redeemed any join token.
	unusedTokens := slices.DeleteFunc(listDeletions(state, ledger.JoinKeyPrefix), func(deletion *ledgerpb.Setting) bool {
		return string(state.Setting(deletion.Key).Value) != ledger.UnusedJoinToken
	})
	for deletions := range slices.Chunk(unusedTokens, restoreChunkRecords) {
		addTransaction().Settings = deletions
	}
	hasCell := map[string]bool{}
	for cells := range slices.Chunk(slices.Collect(state.Cells("")), restoreChunkRecords) {
		transaction := addTransaction()
		for _, cell := range cells {
			record := lifecycle.CopyCell(cell.Record)
			record.Liveness = min(record.Liveness, ledgerpb.Liveness_LIVENESS_UNREACHABLE)
			record.Reconciliation = ledgerpb.Reconciliation_RECONCILIATION_INVENTORY_DUE
			report.CellsWithoutInventory++
			hasCell[record.Platform] = true
			transaction.Cells = append(transaction.Cells, record)
		}
	}
	for _, platform := range platforms {
		if !hasCell[platform] {
			transaction := addTransaction()
			transaction.Settings = []*ledgerpb.Setting{{Key: awaitedPlatformPrefix + platform, Value: []byte{1}, Revision: transaction.Sequence}}
			report.CellsWithoutInventory++
		}
	}
	for tasks := range slices.Chunk(state.Tasks(), restoreChunkRecords) {
		transaction, part := addTransaction(), &umbrav1.RestoreReport{}
		for _, task := range tasks {
			restored := restoreTask(state, lost, task)
			restored.Epoch = max(restored.Epoch, policy.EpochFloor)
			restored.FencedInstance = describeRestoredFence(lost, task, restored)
			transaction.Tasks = append(transaction.Tasks, restored)
			if old := state.Object(task.Id); old != nil && ledger.IsStarted(task) && task.Spec.Exec != nil {
				object := proto.CloneOf(old)
				addUnsavedLogs(object, task.Epoch, state.Cell(task.Cell).Record)
				transaction.Objects = append(transaction.Objects, object)
			}
			part.MayRunAgain = append(part.MayRunAgain, toTaskName(task))
		}
		addReportPart(transaction, part)
	}
	transaction := addTransaction()
	transaction.Policy = policy
	transaction.Settings = []*ledgerpb.Setting{encodeSetting(transaction, ledger.RestoreReportKey, report)}
	return transactions
}

// describeRestoredFence returns the FencedInstance of restored, which follows old, or nil. The restore is a fence like any other: the task
// may still collect the result of its last instance, and waits for its cells as for one that is lost since a gap.
// A task with data waits for every inventory instead, unless the operator forces the finish, which only a dispatch outlasts.
func describeRestoredFence(lost lostPeriod, old, restored *ledgerpb.Task) *ledgerpb.FencedInstance {
	fenced := lifecycle.DescribeFence(lost.start, old)
	if fenced == nil || ledger.IsBlocked(old) {
		return nil
	}
	fenced.TaskEpoch, fenced.IsRestoredDispatch = restored.Epoch, ledger.GetDispatch(old) != nil
	if fenced.IsRestoredDispatch || !ledger.NeedsObject(old.Spec) {
		fenced.WaitUntil = ComputeRestoredWaitEnd(lost.end, restored)
	}
	return fenced
}

// ComputeRestoredWaitEnd returns FencedInstance.WaitUntil for an instance of task that the lost history may have run to its end.
func ComputeRestoredWaitEnd(now int64, task *ledgerpb.Task) int64 {
	resumePoint := ledger.GetResumePoint(task)
	runTime := (ledger.ComputeTotalWork(task) - resumePoint.GetWorkDone()) / task.Spec.Power
	return now + ComputeResetWait(runTime, lifecycle.ComputeRestartExpiry(task, resumePoint)-now)
}

// pauseExpiry makes transaction, the first of a restore, keep the backup's finished tasks. A cell may show that one was requeued before it expired.
func pauseExpiry(state *ledger.State, transaction *ledgerpb.Transaction) {
	retention := state.ComputeRetention(state.Time())
	if expiry := cmp.Or(retention.Expiry, &ledgerpb.Expiry{}); state.Time() > 0 && expiry.PausedUntil <= transaction.Time {
		expiry.PausedAt, expiry.PausedUntil = retention.GetExpiryTime(), transaction.Time+maxRestorePause
		transaction.Settings = append(transaction.Settings, encodeSetting(transaction, ledger.ExpiryKey, expiry))
	}
}

// resumeExpiry makes transaction end the pause that began with the restore at restoreTime.
func resumeExpiry(state *ledger.State, transaction *ledgerpb.Transaction, restoreTime int64) {
	// After a gap in time, the committer adds the setting with a pause of its own.
	if expiry := ledger.DecodeExpiry(state.Setting(ledger.ExpiryKey)); expiry.GetPausedUntil() == restoreTime+maxRestorePause && !state.HasTimeGap(transaction.Time) {
		expiry.PausedUntil = min(expiry.PausedUntil, transaction.Time)
		transaction.Settings = append(transaction.Settings, encodeSetting(transaction, ledger.ExpiryKey, expiry))
	}
}

// RestoredCause is the cause of the decisions that a restore makes.
var RestoredCause = lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_LEDGER_RESTORED}

func restoreTask(state *ledger.State, lost lostPeriod, old *ledgerpb.Task) *ledgerpb.Task {
	task := lifecycle.CopyTask(old)
	lifecycle.ReleaseCell(lost.start, task)
	if lifecycle.IsAwaitingApproval(task) {
		lifecycle.AddDecision(lost.end, task, umbrav1.Outcome_OUTCOME_NEEDS_APPROVAL, lifecycle.GetCause(task))
	} else {
		lifecycle.DecideTask(lost.end, task, RestoredCause)
	}
	// Unless it was reconciling, the ledger has seen the end of every earlier epoch, and has discarded what those left on the cells.
	// A fenced instance whose result it could still collect counts as the last.
	lastEpoch := cmp.Or(ledger.GetFencedInstance(old).GetEpoch(), old.Epoch)
	if ledger.NeedsObject(old.Spec) && lastEpoch > ledger.GetLastVersion(old).GetEpoch() && !state.MayAdoptData(old) {
		lifecycle.EditRecovery(task).LastVersion = &ledgerpb.Content{Epoch: lastEpoch}
	}
	RaiseTaskCounters(lost.start, lost.end, task)
	return task
}

// RaiseTaskCounters takes the counters of task, a new record, past those of a history from backupTime to now.
func RaiseTaskCounters(backupTime, now int64, task *ledgerpb.Task) {
	lost := lostPeriod{backupTime, now}
	task.Decision = proto.CloneOf(task.Decision)
	task.Decision.Verdict = nil
	task.Epoch, task.Revision = lost.raiseCounter(task.Epoch, 1), lost.raiseCounter(task.Revision, 1)
	version := task.Decision.Version
	task.Decision.Version = lost.raiseCounter(version, ledger.DecisionVersionStride) + min(ledger.CountDecisions(version), ledger.DecisionVersionStride-1)
}

// addUnsavedLogs makes object, a mutable record, name the cell that has the last logs of the instance with epoch.
func addUnsavedLogs(object *ledgerpb.Object, epoch uint64, cell *ledgerpb.Cell) {
	insertUnsavedLogs(object, &ledgerpb.UnsavedLogs{Epoch: epoch, Cell: cell.Name, Incarnation: cell.Incarnation})
}

// insertUnsavedLogs adds entry to object, a mutable record, unless that has one with its epoch.
func insertUnsavedLogs(object *ledgerpb.Object, entry *ledgerpb.UnsavedLogs) {
	index, isNamed := slices.BinarySearchFunc(object.UnsavedLogs, entry.Epoch, func(logs *ledgerpb.UnsavedLogs, epoch uint64) int { return cmp.Compare(logs.Epoch, epoch) })
	if !isNamed {
		all := slices.Insert(object.UnsavedLogs, index, entry)
		object.UnsavedLogs = all[max(0, len(all)-ledger.MaxUnsavedLogs):]
	}
}
