package replication

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

const (
	// maxTransactionsPerMillisecond is far above what one shard commits.
	maxTransactionsPerMillisecond = 10_000
	// minLostTime allows, in milliseconds, for the error of the restoring machine's clock.
	minLostTime          = 3_600_000
	restoreChunkRecords  = 256
	maxReportedTaskCount = 1_000
)

// PlanRestore returns the transactions, for ledger.State.Load, that begin a new
// history from a state whose successors are lost.
//
// Agents, clients and outside stores have seen the lost part. Every counter
// therefore jumps past any value that it could have reached: an epoch, revision
// or decision version by one for each lost millisecond, and the sequence, from
// which IDs and grants derive, by more. A task that only the lost part had may be
// submitted again, so Policy.EpochFloor rises too. Every instance is fenced. The shard then
// reconciles: cells list their data, the ledger adopts the newest checkpoints,
// and nothing is deleted or resumed until an operator finishes the restore.
func PlanRestore(state *ledger.State, now int64) []*ledgerpb.Transaction {
	now = max(now, state.Time())
	jump := uint64(now - state.Time() + minLostTime)
	policy := proto.CloneOf(state.Policy())
	// The time also exceeds the epochs that followed an earlier restore, which this backup may precede.
	policy.EpochFloor = max(policy.EpochFloor+jump, uint64(now))
	var transactions []*ledgerpb.Transaction
	addTransaction := func() *ledgerpb.Transaction {
		sequence := state.Sequence() + jump*maxTransactionsPerMillisecond + uint64(len(transactions))
		transactions = append(transactions, &ledgerpb.Transaction{Sequence: sequence, Time: now})
		return transactions[len(transactions)-1]
	}
	report := &umbrav1.RestoreReport{
		BackupTime: toTimestamp(state.Time()), RestoreTime: toTimestamp(now), UnfinishedTaskCount: uint64(state.TaskCount()),
	}
	for cells := range slices.Chunk(slices.Collect(state.Cells("")), restoreChunkRecords) {
		transaction := addTransaction()
		for _, cell := range cells {
			record := lifecycle.CopyCell(cell.Record)
			record.Liveness = min(record.Liveness, ledgerpb.Liveness_LIVENESS_UNREACHABLE)
			if record.Agent != nil {
				record.Reconciliation = ledgerpb.Reconciliation_RECONCILIATION_INVENTORY_DUE
				report.CellsWithoutInventory++
			}
			transaction.Cells = append(transaction.Cells, record)
		}
	}
	for tasks := range slices.Chunk(state.Tasks(), restoreChunkRecords) {
		transaction := addTransaction()
		for _, task := range tasks {
			restored := restoreTask(now, state.Time(), task, jump)
			restored.Epoch = max(restored.Epoch, policy.EpochFloor)
			transaction.Tasks = append(transaction.Tasks, restored)
			if len(report.MayRunAgain) < maxReportedTaskCount {
				report.MayRunAgain = append(report.MayRunAgain, &umbrav1.TaskName{Tenant: task.Tenant, RequestId: task.RequestId})
			}
		}
	}
	report.Truncated = state.TaskCount() > maxReportedTaskCount
	transaction := addTransaction()
	transaction.Policy = policy
	transaction.Settings = []*ledgerpb.Setting{
		encodeRestoreReport(transaction, report), {Key: ledger.ReconcilingKey, Value: []byte("true"), Revision: transaction.Sequence},
	}
	return transactions
}

func restoreTask(now, backupTime int64, old *ledgerpb.Task, jump uint64) *ledgerpb.Task {
	task := lifecycle.CopyTask(old)
	lifecycle.ReleaseCell(backupTime, task)
	if lifecycle.IsAwaitingApproval(task) {
		lifecycle.AddDecision(now, task, umbrav1.Outcome_OUTCOME_NEEDS_APPROVAL, lifecycle.GetCause(task))
	} else {
		lifecycle.DecideTask(now, task, lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_LEDGER_RESTORED})
	}
	task.Epoch += jump
	task.Revision += jump
	task.Decision.Version += jump
	return task
}

// ReconcileInventory adopts the versions on a cell's disk that are at least as new as the ledger's.
func (m *Manager) ReconcileInventory(now int64, cellName string, inventory *ledgerpb.InventoryReport) *ledgerpb.Result {
	cell := m.state.Cell(cellName)
	if cell == nil || !m.state.IsReconciling() {
		return &ledgerpb.Result{}
	}
	report := m.ReadRestoreReport()
	for _, version := range inventory.Versions {
		if err := m.adoptVersion(now, cell.Record, version, report); err != nil {
			return commit.Refuse(ledgerpb.Refusal_REFUSAL_INTERNAL, "%v", err)
		}
	}
	transaction := m.committer.NewTransaction(now)
	if inventory.IsLast {
		record := lifecycle.CopyCell(cell.Record)
		record.Reconciliation = ledgerpb.Reconciliation_RECONCILIATION_INVENTORY_RECEIVED
		transaction.Cells = []*ledgerpb.Cell{record}
		report.CellsWithoutInventory = m.countCellsWithoutInventory(cellName)
	}
	transaction.Settings = []*ledgerpb.Setting{encodeRestoreReport(transaction, report)}
	return m.committer.CommitResult(transaction, &ledgerpb.Result{})
}

func (m *Manager) adoptVersion(now int64, cell *ledgerpb.Cell, version *ledgerpb.StoredVersion, report *umbrav1.RestoreReport) error {
	task, old, content := m.state.Task(version.ObjectId), m.state.Object(version.ObjectId), version.Checkpoint.GetContent()
	if task == nil && old == nil {
		if version.RequestId != "" {
			addTaskName(report, &report.UnknownTasks, version.Tenant, version.RequestId)
		}
		return nil
	}
	order := ledger.CompareVersions(content, old.GetContent())
	if order < 0 || order > 0 && task == nil || !ledger.HasData(content) {
		return nil
	}
	transaction := m.committer.NewTransaction(now)
	object := proto.CloneOf(old)
	if object == nil {
		object = m.editObject(now, task)
	}
	transaction.Objects = []*ledgerpb.Object{object}
	hasEnded := task != nil && len(content.StateTree) == 0
	if order > 0 || hasEnded {
		transaction.Tasks = []*ledgerpb.Task{adoptCheckpoint(now, task, version.Checkpoint, hasEnded, report)}
		object.Content = content
		for _, replica := range object.Replicas {
			replica.Verified = replica.Verified && order == 0
		}
	}
	m.DesignateReplica(object, cell).Verified = true
	return m.committer.Commit(transaction)
}

// adoptCheckpoint returns the next revision of old, with a checkpoint from the
// lost history. Only a task that has ended has a version without a state tree.
func adoptCheckpoint(now int64, old *ledgerpb.Task, stored *ledgerpb.Checkpoint, hasEnded bool, report *umbrav1.RestoreReport) *ledgerpb.Task {
	task := lifecycle.CopyTask(old)
	task.Checkpoint = &ledgerpb.Checkpoint{Content: stored.Content, WorkDone: stored.WorkDone, OutputCount: stored.OutputCount, CommittedAt: now}
	task.WorkDone = stored.WorkDone
	lifecycle.TruncatePoints(task, 0)
	if hasEnded {
		lifecycle.FinishTask(now, task, ledgerpb.Status_STATUS_FAILED)
		task.Failure = "the task ended after the backup from which the ledger was restored, so its outcome is unknown"
		addTaskName(report, &report.EndedTasks, task.Tenant, task.RequestId)
		report.MayRunAgain = slices.DeleteFunc(report.MayRunAgain, matchTaskName(task.Tenant, task.RequestId))
	} else {
		addTaskName(report, &report.NewerCheckpoints, task.Tenant, task.RequestId)
	}
	return task
}

// CheckCancellation returns the refusal of a command that could end a task before a cell has listed its data, or nil.
func (m *Manager) CheckCancellation(command *ledgerpb.Command) *ledgerpb.Result {
	if !m.state.IsReconciling() {
		return nil
	}
	key := command.GetCancel()
	if approval := command.GetApprove(); approval != nil {
		key = approval.Key
	}
	if command.GetCancelTasks() == nil && !m.state.MayAdoptData(m.state.FindTask(key.GetTenant(), key.GetRequestId())) {
		return nil
	}
	if count := m.countCellsWithoutInventory(""); count > 0 {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_EXHAUSTED, "the shard is being restored, and %d cells that may hold the task's outputs have sent no inventory", count)
	}
	return nil
}

// FinishRestore ends the reconciliation. Repair then fails the tasks whose checkpoint no cell holds.
func (m *Manager) FinishRestore(now int64, command *ledgerpb.FinishRestoreCommand) *ledgerpb.Result {
	if !m.state.IsReconciling() {
		return &ledgerpb.Result{}
	}
	report := m.ReadRestoreReport()
	report.CellsWithoutInventory = m.countCellsWithoutInventory("")
	if count := report.CellsWithoutInventory; count > 0 && !command.Force {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_WRONG_STATE, "%d cells have sent no inventory; wait for them, or force the restore to finish", count)
	}
	for _, object := range m.state.Objects() {
		if task := m.state.Task(object.Id); m.hasLostEveryCopy(object, task) && m.needsResumePoint(task, false) {
			addTaskName(report, &report.LostCheckpoints, task.Tenant, task.RequestId)
			report.MayRunAgain = slices.DeleteFunc(report.MayRunAgain, matchTaskName(task.Tenant, task.RequestId))
		}
	}
	report.FinishTime = toTimestamp(now)
	transaction := m.committer.NewTransaction(now)
	transaction.Settings = []*ledgerpb.Setting{encodeRestoreReport(transaction, report), {Key: ledger.ReconcilingKey}}
	for cell := range m.state.Cells("") {
		record := lifecycle.CopyCell(cell.Record)
		record.Reconciliation = ledgerpb.Reconciliation_RECONCILIATION_NONE
		transaction.Cells = append(transaction.Cells, record)
	}
	return m.committer.CommitResult(transaction, &ledgerpb.Result{})
}

func (m *Manager) countCellsWithoutInventory(exceptCell string) uint64 {
	var count uint64
	for cell := range m.state.Cells("") {
		if cell.Record.Reconciliation == ledgerpb.Reconciliation_RECONCILIATION_INVENTORY_DUE && cell.Record.Name != exceptCell {
			count++
		}
	}
	return count
}

// ReadRestoreReport returns the report of the last restore, which is empty if there was none.
func (m *Manager) ReadRestoreReport() *umbrav1.RestoreReport {
	report := &umbrav1.RestoreReport{}
	// Only encodeRestoreReport writes the setting.
	_ = proto.Unmarshal(m.state.Setting(ledger.RestoreReportKey).GetValue(), report)
	return report
}

func encodeRestoreReport(transaction *ledgerpb.Transaction, report *umbrav1.RestoreReport) *ledgerpb.Setting {
	// Encoding fails only on a string that is not UTF-8, and each has been decoded from protobuf.
	value, _ := proto.MarshalOptions{Deterministic: true}.Marshal(report)
	return &ledgerpb.Setting{Key: ledger.RestoreReportKey, Value: value, Revision: transaction.Sequence}
}

func addTaskName(report *umbrav1.RestoreReport, names *[]*umbrav1.TaskName, tenant, requestID string) {
	switch {
	case slices.ContainsFunc(*names, matchTaskName(tenant, requestID)):
	case len(*names) == maxReportedTaskCount:
		report.Truncated = true
	default:
		*names = append(*names, &umbrav1.TaskName{Tenant: tenant, RequestId: requestID})
	}
}

func matchTaskName(tenant, requestID string) func(*umbrav1.TaskName) bool {
	return func(name *umbrav1.TaskName) bool { return name.RequestId == requestID && name.Tenant == tenant }
}

func toTimestamp(unixMilliseconds int64) *timestamppb.Timestamp {
	return timestamppb.New(time.UnixMilli(unixMilliseconds))
}
