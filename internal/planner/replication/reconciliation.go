package replication

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// One inventory cannot show whether a version is a task's last, or how many copies it has. So a reconciling
// shard only records the inventories, in settings, until it has them all or the operator stops waiting.
const (
	// awaitedPlatformPrefix precedes the name of a platform of which the backup has no cell.
	awaitedPlatformPrefix = "restore/platforms/"
	// Only earlier releases wrote these settings, which a restore deletes. Their cells are still INVENTORY_DUE.
	deferredCellPrefix    = "restore/deferred/"
	provisionalCellPrefix = "restore/provisional/"
	// previousCellCountKey has, in decimal, the highest InventoryReport.PreviousCellCount that is later than the backup.
	previousCellCountKey = "restore/cell-count"
	// copyingResultsKey exists once every cell has sent an inventory, and some were asked to fetch a result and repeat it.
	copyingResultsKey = "restore/copying-results"
)

// ReconcileInventory records the versions on a cell's disk. After the last inventory, each task adopts one of its versions.
func (m *Manager) ReconcileInventory(now int64, cellName string, inventory *ledgerpb.InventoryReport) *ledgerpb.Result {
	cell := m.state.Cell(cellName)
	if cell == nil || !m.state.IsReconciling() {
		return &ledgerpb.Result{}
	}
	report := m.readReportSummary()
	var fetchingCells []string
	err := m.recordInventory(now, cell.Record, inventory, report)
	if err == nil && inventory.IsLast {
		fetchingCells, err = m.completeInventory(now, cellName, report)
	}
	if err := cmp.Or(err, m.commitReportLists(now, report)); err != nil {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_INTERNAL, "%v", err)
	}
	transaction := m.committer.NewTransaction(now)
	transaction.Settings = []*ledgerpb.Setting{encodeSetting(transaction, ledger.RestoreReportKey, report)}
	if string(m.state.Setting(ledger.NewDiskPrefix+cellName).GetValue()) == "true" {
		transaction.Settings = append(transaction.Settings, ledger.NewLostDiskSetting(transaction, report.RestoreTime.AsTime().UnixMilli()))
	}
	if inventory.IsLast && !slices.Contains(fetchingCells, cellName) {
		record := lifecycle.CopyCell(cell.Record)
		record.Reconciliation = ledgerpb.Reconciliation_RECONCILIATION_INVENTORY_RECEIVED
		transaction.Cells = []*ledgerpb.Cell{record}
	}
	return m.committer.CommitResult(transaction, &ledgerpb.Result{})
}

// RequestInventoryOfClaim has the named cell repeat its inventory, unless that has a version of claim. A cell that has not
// heard of the restore can hand a job over to one that has already sent its inventory.
func (m *Manager) RequestInventoryOfClaim(now int64, cellName string, claim *ledgerpb.Claim) {
	record, task := m.state.Cell(cellName).Record, m.state.Task(claim.GetDispatched().GetTaskId())
	if record.Reconciliation != ledgerpb.Reconciliation_RECONCILIATION_INVENTORY_RECEIVED || claim.GetEpoch() == 0 || !m.state.MayAdoptData(task) ||
		slices.ContainsFunc(decodeListedVersions(m.state.Setting(ledger.MakeListedVersionsKey(task.Id))).Versions, func(version *ledgerpb.ListedVersion) bool {
			return version.Checkpoint.Content.Epoch == claim.Epoch
		}) {
		return
	}
	transaction := m.committer.NewTransaction(now)
	transaction.Cells = []*ledgerpb.Cell{lifecycle.CopyCell(record)}
	transaction.Cells[0].Reconciliation = ledgerpb.Reconciliation_RECONCILIATION_INVENTORY_DUE
	_ = m.committer.Commit(transaction)
}

func (m *Manager) commitSetting(now int64, key string, value []byte) error {
	transaction := m.committer.NewTransaction(now)
	transaction.Settings = []*ledgerpb.Setting{{Key: key, Value: value, Revision: transaction.Sequence}}
	return m.committer.Commit(transaction)
}

func (m *Manager) getPreviousCellCount() int {
	count, _ := strconv.Atoi(string(m.state.Setting(previousCellCountKey).GetValue())) // A missing setting is 0.
	return count
}

func (m *Manager) recordInventory(now int64, cell *ledgerpb.Cell, inventory *ledgerpb.InventoryReport, report *umbrav1.RestoreReport) error {
	for _, version := range inventory.Versions {
		if err := m.recordVersion(now, cell, version, report); err != nil {
			return err
		}
	}
	for _, instance := range inventory.DiscardedInstances {
		if err := m.recordDiscardedInstance(now, instance); err != nil {
			return err
		}
	}
	for _, notice := range inventory.Notices {
		if task := m.state.Task(notice.TaskId); task != nil && !m.state.MayAdoptData(task) {
			if err := m.repeatCancellation(now, task, report); err != nil {
				return err
			}
		}
	}
	if count := int(inventory.PreviousCellCount); count > m.getPreviousCellCount() && inventory.CellCountTime >= report.BackupTime.AsTime().UnixMilli() {
		return m.commitSetting(now, previousCellCountKey, []byte(strconv.Itoa(count)))
	}
	return nil
}

// completeInventory follows the last part of a cell's inventory. It returns the cells that must fetch a result and repeat theirs before the adoption.
func (m *Manager) completeInventory(now int64, cellName string, report *umbrav1.RestoreReport) (fetchingCells []string, err error) {
	if report.CellsWithoutInventory = m.countCellsWithoutInventory(cellName); report.CellsWithoutInventory > 0 {
		return nil, nil
	}
	if fetchingCells, err = m.requestResultCopies(now); err != nil || len(fetchingCells) > 0 {
		report.CellsWithoutInventory = uint64(len(fetchingCells))
		return fetchingCells, err
	}
	return nil, m.adoptListedVersions(now, report)
}

// recordDiscardedInstance also takes an instance of a finished task, because a later inventory may show a requeue of it.
func (m *Manager) recordDiscardedInstance(now int64, instance *ledgerpb.DiscardedInstance) error {
	task, object := m.state.Task(instance.TaskId), m.state.Object(instance.TaskId)
	key := ledger.MakeListedVersionsKey(instance.TaskId)
	listed := decodeListedVersions(m.state.Setting(key))
	if cmp.Or(task.GetTenant(), object.GetTenant(), instance.Tenant) != instance.Tenant || task == nil && m.IsLostSequence(instance.TaskId) ||
		instance.Logs == nil || task == nil && hasEpoch(object.GetUnsavedLogs(), instance.Logs.Epoch) || hasEpoch(listed.UnsavedLogs, instance.Logs.Epoch) {
		return nil
	}
	listed.UnsavedLogs = append(listed.UnsavedLogs, instance.Logs)
	transaction := m.committer.NewTransaction(now)
	transaction.Settings = []*ledgerpb.Setting{encodeSetting(transaction, key, listed)}
	return m.committer.Commit(transaction)
}

// IsVersionOf reports whether task, which may be nil, has stored version. The id alone does not
// show that, because a cell may have belonged to another shard, which issues the same ids.
func IsVersionOf(version *ledgerpb.StoredVersion, task *ledgerpb.Task) bool {
	return task != nil && task.Id == version.ObjectId && task.Tenant == version.Tenant && task.RequestId == version.RequestId
}

// recordVersion counts a copy of an object's content, and lists any version from which a restored task might continue.
func (m *Manager) recordVersion(now int64, cell *ledgerpb.Cell, version *ledgerpb.StoredVersion, report *umbrav1.RestoreReport) error {
	task, old, content := m.state.Task(version.ObjectId), m.state.Object(version.ObjectId), version.Checkpoint.GetContent()
	isOwned := IsVersionOf(version, task) && m.state.MayAdoptData(task)
	transaction := m.committer.NewTransaction(now)
	switch {
	case isCopyOf(content, old.GetContent()):
		object := proto.CloneOf(old)
		m.DesignateReplica(object, cell).Verified = true
		// A copy that has outlasted its expiry shows that the lost history may have pinned or renewed the artifact.
		if restoreTime := report.RestoreTime.AsTime().UnixMilli(); object.Name != "" && object.ExpiresAt != 0 && object.ExpiresAt <= restoreTime {
			object.ExpiresAt = restoreTime + m.getObjectRetention()
		}
		transaction.Objects = []*ledgerpb.Object{object}
	case isOwned && !ledger.HasData(content):
		addUnsavedLogs(m.IncludeObject(transaction, task), content.GetEpoch(), cell)
	case !isOwned:
		isKnown := IsVersionOf(version, task) || task == nil && old.GetName() == "" && old.GetTenant() == version.Tenant
		if version.RequestId != "" && !isKnown {
			report.UnknownTasks = append(report.UnknownTasks, &umbrav1.TaskName{Tenant: version.Tenant, RequestId: version.RequestId})
		}
		return nil
	}
	if isOwned && ledger.HasData(content) {
		key := ledger.MakeListedVersionsKey(task.Id)
		if listed := decodeListedVersions(m.state.Setting(key)); addHolder(listed, task, version, cell) {
			transaction.Settings = []*ledgerpb.Setting{encodeSetting(transaction, key, listed)}
		}
	}
	return m.committer.Commit(transaction)
}

// isCopyOf reports whether stored has the version and the trees of content, which may be nil.
func isCopyOf(stored, content *ledgerpb.Content) bool {
	return ledger.HasData(content) && ledger.CompareVersions(stored, content) == 0 && bytes.Equal(stored.GetResultTree(), content.ResultTree) &&
		(len(content.StateTree) == 0 || bytes.Equal(stored.GetStateTree(), content.StateTree))
}

// addHolder adds the cell's copy of version to listed. It returns false for a version that the ledger has superseded or discarded.
func addHolder(listed *ledgerpb.ListedVersions, task *ledgerpb.Task, version *ledgerpb.StoredVersion, cell *ledgerpb.Cell) bool {
	content := version.Checkpoint.Content
	index, isListed := slices.BinarySearchFunc(listed.Versions, content, func(other *ledgerpb.ListedVersion, content *ledgerpb.Content) int {
		return ledger.CompareVersions(other.Checkpoint.Content, content)
	})
	if !isListed {
		isKnown := ledger.CompareVersions(content, task.Checkpoint.GetContent()) == 0 || ledger.FindPoint(task, content) != nil
		if !isKnown && ledger.CompareVersions(content, ledger.GetLastVersion(task)) <= 0 {
			return false
		}
		listed.Versions = slices.Insert(listed.Versions, index, &ledgerpb.ListedVersion{
			Checkpoint: version.Checkpoint, Exit: version.Exit, LastProducerId: version.LastProducerId, FailedDependencyMask: version.FailedDependencyMask,
		})
	}
	entry := listed.Versions[index]
	entry.IsAcknowledged = entry.IsAcknowledged || version.IsAcknowledged
	// A cell releases a state tree only when its task has finished, of which the other cells may not have learned.
	if len(content.StateTree) == 0 {
		entry.Checkpoint = version.Checkpoint
	}
	entry.Holders = slices.DeleteFunc(entry.Holders, func(holder *ledgerpb.Replica) bool { return holder.Cell == cell.Name })
	entry.Holders = append(entry.Holders, &ledgerpb.Replica{Cell: cell.Name, Incarnation: cell.Incarnation})
	return true
}

// HoldsListedVersion reports whether the inventory of cellName has shown a version that a task may yet adopt.
func (m *Manager) HoldsListedVersion(cellName string) bool {
	isHeld := func(version *ledgerpb.ListedVersion) bool {
		return slices.ContainsFunc(version.Holders, func(holder *ledgerpb.Replica) bool { return holder.Cell == cellName })
	}
	return slices.ContainsFunc(listSettings(m.state, ledger.ListedVersionsPrefix), func(setting *ledgerpb.Setting) bool {
		task := m.findListedTask(setting)
		return task != nil && slices.ContainsFunc(m.listHeldVersions(task, decodeListedVersions(setting)), isHeld)
	})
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
	task := m.state.FindTask(key.GetTenant(), key.GetRequestId())
	if command.GetCancelTasks() == nil && !m.state.MayAdoptData(task) {
		return nil
	}
	if count := m.countCellsWithoutInventory(""); count > 0 {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_EXHAUSTED, "the shard is being restored, and %d cells that may hold the task's outputs have sent no inventory", count)
	}
	settings := []*ledgerpb.Setting{m.state.Setting(ledger.MakeListedVersionsKey(task.GetId()))}
	if task == nil {
		settings = listSettings(m.state, ledger.ListedVersionsPrefix)
	}
	if slices.ContainsFunc(settings, m.hasUnadoptedOutcome) {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_EXHAUSTED, "a task has ended or committed outputs after the backup, and gets those when the restore finishes")
	}
	if awaiting, cellName := m.findAwaitedHolder(settings); awaiting != nil {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_EXHAUSTED, "the shard is being restored, and cell %s, which may have the last copy of a checkpoint, is not connected", cellName)
	}
	return nil
}

// FinishRestore ends the reconciliation. Repair then fails the tasks whose checkpoint no cell holds.
func (m *Manager) FinishRestore(now int64, command *ledgerpb.FinishRestoreCommand) *ledgerpb.Result {
	if !m.state.IsReconciling() {
		return &ledgerpb.Result{}
	}
	report := m.readReportSummary()
	report.CellsWithoutInventory = m.countCellsWithoutInventory("")
	if count := report.CellsWithoutInventory; count > 0 && !command.Force {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_WRONG_STATE, "%d cells have sent no inventory; wait for them, or force the restore to finish", count)
	}
	if task, cellName := m.findAwaitedHolder(listSettings(m.state, ledger.ListedVersionsPrefix)); task != nil && !command.Force {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_WRONG_STATE, "cell %s is not connected, and may have the last copy of a checkpoint of task %q of tenant %q; "+
			"wait for it, or force the restore to finish", cellName, task.RequestId, task.Tenant)
	}
	if err := m.adoptListedVersions(now, report); err != nil {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_INTERNAL, "%v", err)
	}
	if err := cmp.Or(m.adoptStagePoints(now, report), m.failUnboundTasks(now, report), m.clearResultRequests(now)); err != nil {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_INTERNAL, "%v", err)
	}
	for _, object := range m.state.Objects() {
		if task := m.state.Task(object.Id); m.hasLostEveryCopy(object, task) && m.needsResumePoint(task, false) {
			report.LostCheckpoints = append(report.LostCheckpoints, toTaskName(task))
		}
	}
	if err := m.commitReportLists(now, report); err != nil {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_INTERNAL, "%v", err)
	}
	for deletions := range slices.Chunk(listDeletions(m.state, ledger.NoticePrefix, postponedRequeuePrefix), restoreChunkRecords) {
		transaction := m.committer.NewTransaction(now)
		transaction.Settings = deletions
		if err := m.committer.Commit(transaction); err != nil {
			return commit.Refuse(ledgerpb.Refusal_REFUSAL_INTERNAL, "%v", err)
		}
	}
	report.FinishTime = toTimestamp(now)
	transaction := m.committer.NewTransaction(now)
	transaction.Settings = append(listDeletions(m.state, awaitedPlatformPrefix, ledger.ListedVersionsPrefix, deferredCellPrefix, provisionalCellPrefix, previousCellCountKey, copyingResultsKey, ledger.NewDiskPrefix, backupSequenceKey, keptSequencesPrefix),
		encodeSetting(transaction, ledger.RestoreReportKey, report), &ledgerpb.Setting{Key: ledger.ReconcilingKey})
	if report.CellsWithoutInventory > 0 {
		transaction.Settings = append(transaction.Settings, ledger.NewLostDiskSetting(transaction, report.RestoreTime.AsTime().UnixMilli()))
	}
	resumeExpiry(m.state, transaction, report.RestoreTime.AsTime().UnixMilli())
	for cell := range m.state.Cells("") {
		record := lifecycle.CopyCell(cell.Record)
		// The cell may have been retired since the backup, so repair must not release other copies in favor of its own.
		if record.Reconciliation != ledgerpb.Reconciliation_RECONCILIATION_INVENTORY_RECEIVED && record.Liveness != ledgerpb.Liveness_LIVENESS_CONNECTED && cell.TaskCount() == 0 {
			record.Liveness = ledgerpb.Liveness_LIVENESS_LOST
		}
		record.Reconciliation = ledgerpb.Reconciliation_RECONCILIATION_NONE
		transaction.Cells = append(transaction.Cells, record)
	}
	return m.committer.CommitResult(transaction, &ledgerpb.Result{})
}

// failUnboundTasks fails each live task that has run with an input which the ledger lacks. It keeps the outputs that it has adopted.
func (m *Manager) failUnboundTasks(now int64, report *umbrav1.RestoreReport) error {
	for _, object := range m.state.Objects() {
		old := m.state.Task(object.Id)
		if !slices.ContainsFunc(old.GetSpec().GetInputs(), func(input *ledgerpb.Input) bool { return input.Task != "" && input.TaskId == 0 }) {
			continue
		}
		task := lifecycle.CopyTask(old)
		lifecycle.FinishTask(now, task, ledgerpb.Status_STATUS_FAILED)
		task.Failure = "the task has read the outputs of a task that the restored ledger lacks; submit both again"
		report.EndedTasks = append(report.EndedTasks, toTaskName(task))
		if err := m.committer.CommitTasks(now, task); err != nil {
			return err
		}
	}
	return nil
}

// countCellsWithoutInventory includes the cells that the ledger lacks: as many as the agents remember, and at least one for each unknown platform.
func (m *Manager) countCellsWithoutInventory(exceptCell string) uint64 {
	var count uint64
	awaited := map[string]bool{}
	for _, setting := range listSettings(m.state, awaitedPlatformPrefix) {
		awaited[strings.TrimPrefix(setting.Key, awaitedPlatformPrefix)] = true
	}
	for cell := range m.state.Cells("") {
		delete(awaited, cell.Record.Platform)
		if cell.Record.Reconciliation != ledgerpb.Reconciliation_RECONCILIATION_INVENTORY_RECEIVED && cell.Record.Name != exceptCell {
			count++
		}
	}
	return count + uint64(max(len(awaited), m.getPreviousCellCount()-m.state.CellCount()))
}

func listSettings(state *ledger.State, prefix string) (settings []*ledgerpb.Setting) {
	for setting := range state.Settings(prefix) {
		if !strings.HasPrefix(setting.Key, prefix) {
			break
		}
		settings = append(settings, setting)
	}
	return settings
}

// listDeletions returns the records that delete the settings with any of prefixes.
func listDeletions(state *ledger.State, prefixes ...string) (deletions []*ledgerpb.Setting) {
	for _, prefix := range prefixes {
		for _, setting := range listSettings(state, prefix) {
			deletions = append(deletions, &ledgerpb.Setting{Key: setting.Key})
		}
	}
	return deletions
}

// decodeListedVersions returns the value of setting, which may be nil.
func decodeListedVersions(setting *ledgerpb.Setting) *ledgerpb.ListedVersions {
	listed := &ledgerpb.ListedVersions{}
	_ = proto.Unmarshal(setting.GetValue(), listed) // Only encodeSetting writes it.
	return listed
}

func encodeSetting(transaction *ledgerpb.Transaction, key string, message proto.Message) *ledgerpb.Setting {
	// Encoding fails only on a string that is not UTF-8, and each has been decoded from protobuf.
	value, _ := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	return &ledgerpb.Setting{Key: key, Value: value, Revision: transaction.Sequence}
}
