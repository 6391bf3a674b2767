package replication

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// The cells hold acknowledged versions, and also recovery points, partial transfers and the results of retried
// attempts. A holder that has seen an acknowledgement says so, unless its agent has restarted since. Otherwise two facts help: every
// version after the last acknowledged one contains its outputs, and a cell that learns of an acknowledgement deletes the earlier versions.

// adoptListedVersions lets each restored task continue from, or end with, one of its listed versions. It may be repeated.
func (m *Manager) adoptListedVersions(now int64, report *umbrav1.RestoreReport) error {
	if err := m.repeatUpdates(now, true); err != nil {
		return err
	}
	// A stage follows its producers, whose ids are lower.
	settings := listSettings(m.state, ledger.ListedVersionsPrefix)
	slices.SortFunc(settings, func(a, b *ledgerpb.Setting) int { return cmp.Compare(parseListedTaskID(a), parseListedTaskID(b)) })
	for _, setting := range settings {
		if task := m.findListedTask(setting); task != nil {
			listed := decodeListedVersions(setting)
			if err := m.finishReadProducers(now, task.Id, listed, report); err != nil {
				return err
			}
			versions := m.listHeldVersions(task, listed)
			if err := cmp.Or(m.adoptUnsavedLogs(now, task, listed.UnsavedLogs), m.adoptVersions(now, task, versions, report), m.adoptFailedAttempts(now, task.Id, listed.UnsavedLogs, versions)); err != nil {
				return err
			}
		}
	}
	// An update can reject a task without data, so it follows the stages that may show that task's success.
	return cmp.Or(m.repeatUpdates(now, false), m.repeatCancellations(now, report))
}

func hasEpoch(all []*ledgerpb.UnsavedLogs, epoch uint64) bool {
	return slices.ContainsFunc(all, func(logs *ledgerpb.UnsavedLogs) bool { return logs.Epoch == epoch })
}

// adoptUnsavedLogs adds the entries of the lost history to the task's object, so that their cells keep the logs.
func (m *Manager) adoptUnsavedLogs(now int64, task *ledgerpb.Task, all []*ledgerpb.UnsavedLogs) error {
	transaction := m.committer.NewTransaction(now)
	for _, logs := range all {
		if task.Spec.Exec != nil && !hasEpoch(m.state.Object(task.Id).GetUnsavedLogs(), logs.Epoch) {
			insertUnsavedLogs(m.IncludeObject(transaction, task), logs)
		}
	}
	if len(transaction.Objects) == 0 {
		return nil
	}
	return m.committer.Commit(transaction)
}

// findListedTask returns the live task whose versions setting lists, or nil. setting may be nil.
func (m *Manager) findListedTask(setting *ledgerpb.Setting) *ledgerpb.Task {
	return m.state.Task(parseListedTaskID(setting))
}

func parseListedTaskID(setting *ledgerpb.Setting) uint64 {
	id, _ := strconv.ParseUint(strings.TrimPrefix(setting.GetKey(), ledger.ListedVersionsPrefix), 10, 64)
	return id
}

// hasUnadoptedOutcome reports whether setting lists the outcome of a live task, or outputs that it has yet to adopt.
// A directory that was restored from the backup alone has the backup's version until every server has started.
func (m *Manager) hasUnadoptedOutcome(setting *ledgerpb.Setting) bool {
	task := m.findListedTask(setting)
	if task == nil {
		return false
	}
	candidates, final := m.listCandidates(task, m.listHeldVersions(task, decodeListedVersions(setting)))
	if len(candidates) == 0 {
		return false
	}
	chosen := m.chooseCheckpoint(task, candidates, m.countUnlistedDisks)
	return final.GetExit() != nil && chosen == final || chosen.GetCheckpoint().GetOutputCount() > task.Checkpoint.GetOutputCount()
}

// HasUncommittedResult reports whether task, a live one, could end with a listed result if that had its copies.
func (m *Manager) HasUncommittedResult(task *ledgerpb.Task) bool {
	_, final := m.listCandidates(task, m.listHeldVersions(task, decodeListedVersions(m.state.Setting(ledger.MakeListedVersionsKey(task.Id)))))
	return final.GetExit() != nil
}

// listHeldVersions returns the versions, from the task's checkpoint on, that a present disk holds.
// It omits the results of discarded instances, what a cancellation has left unacknowledged, and what cannot enter the task's chain.
func (m *Manager) listHeldVersions(task *ledgerpb.Task, listed *ledgerpb.ListedVersions) (versions []*ledgerpb.ListedVersion) {
	cancellation, requeue := m.findCancellation(task), m.MergeNotices(task).requeue
	for index, version := range listed.Versions {
		content := version.Checkpoint.Content
		// A fence alone does not discard the success of the backup's last instance.
		isCollectable := index == len(listed.Versions)-1 && content.Epoch == ledger.GetLastVersion(task).GetEpoch() &&
			version.Exit.GetExitCode() == 0 && version.Exit.GetFailure() == ""
		isAcknowledged := version.IsAcknowledged || ledger.CompareVersions(content, cancellation.GetLastVersion()) == 0 || ledger.CompareVersions(content, requeue.GetLastVersion()) == 0
		if version.Exit != nil && hasEpoch(listed.UnsavedLogs, content.Epoch) && !isAcknowledged && !isCollectable ||
			cancellation != nil && ledger.CompareVersions(content, cancellation.LastVersion) > 0 {
			continue
		}
		if m.keepPresentHolders(version) && ledger.CompareVersions(version.Checkpoint.Content, task.Checkpoint.GetContent()) >= 0 {
			versions = append(versions, version)
		}
	}
	return omitRepeatedResults(m.omitForeignVersions(task, versions))
}

// omitRepeatedResults removes from versions each unmarked result that a cell has stored again under a later epoch, if the original has more copies.
func omitRepeatedResults(versions []*ledgerpb.ListedVersion) []*ledgerpb.ListedVersion {
	return slices.DeleteFunc(slices.Clone(versions), func(repeated *ledgerpb.ListedVersion) bool {
		return repeated.Exit != nil && !repeated.IsAcknowledged && slices.ContainsFunc(versions, func(original *ledgerpb.ListedVersion) bool {
			return original.Exit != nil && countCopies(original) > countCopies(repeated) && ledger.CompareVersions(original.Checkpoint.Content, repeated.Checkpoint.Content) < 0 &&
				proto.Equal(ledger.GetExecution(original.Checkpoint), ledger.GetExecution(repeated.Checkpoint))
		})
	})
}

// keepPresentHolders removes from version the holders whose cell or disk is gone, and reports whether one remains.
func (m *Manager) keepPresentHolders(version *ledgerpb.ListedVersion) bool {
	version.Holders = slices.DeleteFunc(version.Holders, func(holder *ledgerpb.Replica) bool {
		return m.state.Cell(holder.Cell) == nil || !m.state.IsCurrent(holder)
	})
	return len(version.Holders) > 0
}

func (m *Manager) adoptVersions(now int64, old *ledgerpb.Task, versions []*ledgerpb.ListedVersion, report *umbrav1.RestoreReport) error {
	candidates, final := m.listCandidates(old, versions)
	if len(candidates) == 0 {
		return nil
	}
	chosen := m.chooseCheckpoint(old, candidates, m.countUnlistedDisks)
	task := lifecycle.CopyTask(old)
	transaction := m.committer.NewTransaction(now, task)
	object := m.IncludeObject(transaction, task)
	last := candidates[len(candidates)-1]
	hasSameDependencies := ledger.AdoptFailedDependencies(task, last.FailedDependencyMask)
	hasEnded := chosen != nil && chosen == final
	if hasEnded || ledger.CompareVersions(chosen.GetCheckpoint().GetContent(), old.Checkpoint.GetContent()) > 0 {
		m.adoptCheckpoint(now, task, object, chosen)
	}
	if hasEnded {
		m.adoptOutcome(now, task, final.Exit)
		m.MarkRepetition(transaction, task)
		report.EndedTasks = append(report.EndedTasks, toTaskName(task))
		return m.committer.Commit(transaction)
	}
	for _, version := range candidates {
		if ledger.CompareVersions(version.Checkpoint.Content, ledger.GetLastVersion(task)) > 0 {
			m.adoptPoint(now, task, object, version)
		}
	}
	if !hasSameDependencies || hasOtherInputs(task, last) {
		ledger.UnbindInputs(task)
	} else if ledger.GetResumePoint(task) == ledger.GetResumePoint(old) {
		if task.Spec == old.Spec {
			return nil
		}
		return m.committer.Commit(transaction) // Its result is collected without the failed dependencies.
	}
	m.syncPoints(task, object)
	lifecycle.RewindProgress(now, task)
	report.NewerCheckpoints = append(report.NewerCheckpoints, toTaskName(task))
	return m.committer.Commit(transaction)
}

// hasOtherInputs reports whether version has read the outputs of a producer to which the restored task is not bound.
func hasOtherInputs(task *ledgerpb.Task, version *ledgerpb.ListedVersion) bool {
	return version.LastProducerId != 0 && version.LastProducerId != ledger.FindLastProducerID(task.Spec)
}

// listCandidates returns those of versions that the task may adopt, and the one among them that ends it, or nil.
func (m *Manager) listCandidates(task *ledgerpb.Task, versions []*ledgerpb.ListedVersion) (candidates []*ledgerpb.ListedVersion, final *ledgerpb.ListedVersion) {
	requeue := m.MergeNotices(task).requeue
	for index, version := range versions {
		switch content := version.Checkpoint.Content; {
		case !showsEnd(task, version):
		case requeue != nil && ledger.CompareVersions(content, requeue.LastVersion) == 0:
			// The task went on from this version, and has ended again if a cell has released its state.
			if len(content.StateTree) < len(requeue.LastVersion.StateTree) && isLastOfItsTask(version, versions[index+1:]) {
				final = version
			}
		case content.Epoch <= requeue.GetEpoch() && isFailure(version.Exit):
			continue
		case m.isSuperseded(task, version, versions[:index]):
			continue
		case isLastOfItsTask(version, versions[index+1:]):
			final = version
		case !isFailure(version.Exit) || version.Checkpoint.OutputsAheadCount > 0 || task.FailedAttempts+1 < task.Spec.MaxAttempts && len(version.Checkpoint.Content.StateTree) == 0:
			// The task went on, but not from this result, as it does after a requeue.
			continue
		}
		candidates = append(candidates, version)
	}
	if candidates = keepLastBranch(task, candidates); !slices.Contains(candidates, final) {
		final = nil
	}
	return candidates, final
}

// isLastOfItsTask reports whether the task may have ended with version, although the versions in later follow it.
// A capture that is in progress at a cancellation may be stored after the cells have released the state of the others.
func isLastOfItsTask(version *ledgerpb.ListedVersion, later []*ledgerpb.ListedVersion) bool {
	return !slices.ContainsFunc(later, func(other *ledgerpb.ListedVersion) bool {
		content := other.Checkpoint.Content
		return version.Exit != nil || other.Exit != nil || len(content.StateTree) == 0 || content.Epoch != version.Checkpoint.Content.Epoch
	})
}

// showsEnd reports whether version was left by an attempt that has ended since the backup.
func showsEnd(task *ledgerpb.Task, version *ledgerpb.ListedVersion) bool {
	content, known := version.Checkpoint.Content, task.Checkpoint.GetContent()
	if ledger.CompareVersions(content, known) == 0 {
		return len(content.StateTree) < len(known.StateTree)
	}
	return version.Exit != nil || len(content.StateTree) == 0
}

func haveCommonHolder(a, b *ledgerpb.ListedVersion) bool {
	return slices.ContainsFunc(a.Holders, func(holder *ledgerpb.Replica) bool {
		return ledger.FindReplica(&ledgerpb.Object{Replicas: b.Holders}, holder.Cell) != nil
	})
}

// chooseCheckpoint returns the newest of candidates, or an earlier one that has more copies and lacks no committed
// output. It returns nil if the task has no data so far, and the version with one copy adds no output or was not acknowledged.
// countUnlistedDisks returns the number of copies that an acknowledged version may have lost.
func (m *Manager) chooseCheckpoint(task *ledgerpb.Task, candidates []*ledgerpb.ListedVersion, countUnlistedDisks func(*ledgerpb.Task, *ledgerpb.ListedVersion) uint64) *ledgerpb.ListedVersion {
	chosen := candidates[len(candidates)-1]
	for _, earlier := range slices.Backward(candidates) {
		if countCopies(earlier) > countCopies(chosen) && (isUnacknowledged(chosen, earlier, countUnlistedDisks(task, chosen)) || m.canBePoint(chosen, earlier.Checkpoint)) {
			chosen = earlier
		}
	}
	requiredCopies, _ := m.state.CountRequiredCopies()
	// A cancellation would discard a recovery point.
	if countCopies(chosen) == 1 && requiredCopies > 1 && m.findCancellation(task) == nil && !ledger.HasData(task.Checkpoint.GetContent()) &&
		(m.canBePoint(chosen, task.Checkpoint) || m.precedesFirstAcknowledgement(task, candidates, requiredCopies)) {
		return nil
	}
	return chosen
}

// precedesFirstAcknowledgement reports whether the inventories show that none of candidates, and none of their ancestors, was acknowledged.
// Each is only on the cell that has captured it, and too few disks are replaced or missing to have had the others.
func (m *Manager) precedesFirstAcknowledgement(task *ledgerpb.Task, candidates []*ledgerpb.ListedVersion, requiredCopies int) bool {
	return !slices.ContainsFunc(candidates, func(version *ledgerpb.ListedVersion) bool {
		ancestry := version.Checkpoint.Ancestry
		isReleased := version.Exit == nil && len(version.Checkpoint.Content.StateTree) == 0
		if ancestry == nil || ancestry.AcknowledgedEpoch != 0 || isReleased || countCopies(version) > 1 {
			return true
		}
		holder := version.Holders[0].Cell
		isOwnCell := holder == ancestry.ClaimingCell || ledger.MayCollect(task, holder, version.Checkpoint.Content.Epoch) || m.isHeldByItsOwnCell(task, version)
		return !isOwnCell || 1+int(m.countLostCopies(task, version)) >= requiredCopies
	})
}

// isUnacknowledged reports whether the inventories show that version has not replaced earlier. A holder of both
// may only have missed the news, so version must also lack copies if each of unlistedDiskCount disks had one.
func isUnacknowledged(version, earlier *ledgerpb.ListedVersion, unlistedDiskCount uint64) bool {
	return haveCommonHolder(version, earlier) && uint64(len(version.Holders))+unlistedDiskCount < ledger.RequiredCopies
}

// countUnlistedDisks counts the disks that may have had a copy of version.
// Replaced disks do not count if no holder of version is connected, since its adoption would then leave the earlier outputs without a copy.
func (m *Manager) countUnlistedDisks(task *ledgerpb.Task, version *ledgerpb.ListedVersion) uint64 {
	if slices.ContainsFunc(version.Holders, func(holder *ledgerpb.Replica) bool { return lifecycle.IsConnected(m.state, holder.Cell) }) {
		return m.countLostCopies(task, version)
	}
	return m.countMissingDisks(false)
}

// countLostCopies is countUnlistedDisks for a version with a connected holder. A result that the job's own cell neither holds
// nor offers has lost a copy, perhaps to a rollback, and nothing but its adoption can keep it.
func (m *Manager) countLostCopies(task *ledgerpb.Task, version *ledgerpb.ListedVersion) uint64 {
	fenced := ledger.GetFencedInstance(task)
	isOffered := fenced.GetHasExited() && slices.ContainsFunc(version.Holders, func(holder *ledgerpb.Replica) bool { return holder.Cell == fenced.Cell })
	if version.IsAcknowledged || isClassifiable(version) && !isOffered && !m.isHeldByItsOwnCell(task, version) {
		return ledger.RequiredCopies
	}
	return m.countMissingDisks(true)
}

// findAwaitedHolder returns a task, among those whose versions settings list, that would adopt another version if the named cell were connected, or nil.
func (m *Manager) findAwaitedHolder(settings []*ledgerpb.Setting) (_ *ledgerpb.Task, cellName string) {
	for _, setting := range settings {
		task := m.findListedTask(setting)
		if task == nil {
			continue
		}
		candidates, _ := m.listCandidates(task, m.listHeldVersions(task, decodeListedVersions(setting)))
		if len(candidates) == 0 {
			continue
		}
		version := m.chooseCheckpoint(task, candidates, m.countLostCopies)
		if version != nil && version != m.chooseCheckpoint(task, candidates, m.countUnlistedDisks) {
			return task, version.Holders[0].Cell
		}
	}
	return nil, ""
}

// countMissingDisks counts the cells without an inventory and, with includesReplaced, those whose disk was replaced. It returns at least 1.
func (m *Manager) countMissingDisks(includesReplaced bool) (count uint64) {
	if includesReplaced {
		for _, setting := range listSettings(m.state, ledger.NewDiskPrefix) {
			if string(setting.Value) == "true" {
				count++
			}
		}
	}
	if m.state.Setting(copyingResultsKey) == nil {
		count += m.countCellsWithoutInventory("")
	}
	return max(1, count)
}

// describePoint returns version as a recovery point after checkpoint, which may be nil. It returns nil if version is a
// result, is of another branch, or does not list the outputs that it adds, as in a label from before release 0.5.0.
func describePoint(version *ledgerpb.ListedVersion, checkpoint *ledgerpb.Checkpoint) *ledgerpb.Checkpoint {
	point := ledger.CopyMessage(version.Checkpoint)
	ledger.TrimNewOutputs(point, checkpoint)
	if version.Exit != nil || len(point.Content.StateTree) == 0 || !ledger.ListsNewOutputs(point, checkpoint) || !ledger.ContinuesCheckpoint(point, checkpoint) {
		return nil
	}
	return point
}

// canBePoint reports whether version can be a recovery point after checkpoint, which may be nil, even if it was acknowledged. It then adds no output.
func (m *Manager) canBePoint(version *ledgerpb.ListedVersion, checkpoint *ledgerpb.Checkpoint) bool {
	return version.Checkpoint.OutputCount == checkpoint.GetOutputCount() && describePoint(version, checkpoint) != nil
}

// adoptCheckpoint makes version the checkpoint of task, a new record, and the content of object, a mutable record.
func (m *Manager) adoptCheckpoint(now int64, task *ledgerpb.Task, object *ledgerpb.Object, version *ledgerpb.ListedVersion) {
	checkpoint, points := ledger.CopyMessage(version.Checkpoint), ledger.GetPoints(task)
	checkpoint.NewOutputs = nil
	if ledger.CompareVersions(checkpoint.Content, object.Content) > 0 {
		for _, replica := range object.Replicas {
			replica.Verified = false
		}
	}
	for _, holder := range version.Holders {
		m.DesignateReplica(object, m.state.Cell(holder.Cell).Record).Verified = true
	}
	checkpoint.CommittedAt, checkpoint.Holders = now, listActiveReplicas(&ledgerpb.Object{Replicas: version.Holders}, "")
	task.Checkpoint, task.WorkDone, object.Content = checkpoint, checkpoint.WorkDone, checkpoint.Content
	if version.Exit != nil {
		object.UnsavedLogs = slices.DeleteFunc(object.UnsavedLogs, func(logs *ledgerpb.UnsavedLogs) bool { return logs.Epoch == checkpoint.Content.Epoch })
	}
	lifecycle.TruncatePoints(task, 0)
	for _, point := range points {
		if kept := describePoint(&ledgerpb.ListedVersion{Checkpoint: point}, checkpoint); kept != nil && ledger.CompareVersions(point.Content, checkpoint.Content) > 0 {
			task.Recovery.Points = append(task.Recovery.Points, kept)
		}
	}
}

// adoptPoint makes version the last recovery point of task, a new record, if it can be one, and a holder is or can become a replica of object.
func (m *Manager) adoptPoint(now int64, task *ledgerpb.Task, object *ledgerpb.Object, version *ledgerpb.ListedVersion) {
	point := describePoint(version, task.Checkpoint)
	if point == nil {
		return
	}
	for _, holder := range version.Holders {
		if cell := m.state.Cell(holder.Cell); ledger.FindReplica(object, cell.Name) != nil || object.ReservedBytes <= cell.GetVacancy().Get(timeline.Storage) {
			m.DesignateReplica(object, cell.Record).Point = point.Content
		}
	}
	if m.isPointHeld(object, point) {
		point.CommittedAt = now
		recovery := lifecycle.EditRecovery(task)
		// The lost history may have discarded points of the backup.
		recovery.Points = append(slices.DeleteFunc(slices.Clone(recovery.Points), func(earlier *ledgerpb.Checkpoint) bool { return !ledger.ContinuesVersion(point, earlier) }), point)
		recovery.LastVersion = &ledgerpb.Content{Epoch: point.Content.Epoch, Sequence: point.Content.Sequence}
	}
}
