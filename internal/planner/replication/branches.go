package replication

import (
	"bytes"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// The versions that the cells list may lie on several branches, of which a restored task adopts one. The ledger starts an instance
// only from the end of its chain, so the branch of the newest version is the one that the lost history has followed. A version that
// was captured under a claim proves nothing of the kind, since the ledger may never have adopted that claim.

// omitForeignVersions removes from versions, which are in order, those that the lost history cannot have accepted for task.
func (m *Manager) omitForeignVersions(task *ledgerpb.Task, versions []*ledgerpb.ListedVersion) []*ledgerpb.ListedVersion {
	versions = slices.DeleteFunc(versions, func(version *ledgerpb.ListedVersion) bool {
		checkpoint := version.Checkpoint
		// A blocked stage copies nothing. So the producers of a copied version had succeeded, even if the restore has lost their results.
		// An acknowledged one stays even if a producer has ended otherwise since the restore, as one without data can.
		isCopied := m.countOriginalCopies(task, version) >= min(2, m.state.CellCount())
		if checkpoint.Ancestry != nil && (version.IsAcknowledged || isCopied && !m.state.ContradictsProducers(checkpoint) && !m.willContradictProducers(checkpoint)) {
			checkpoint.Ancestry.ProducerResults = nil
		}
		return ledger.CompareVersions(checkpoint.Content, task.Checkpoint.GetContent()) != 0 && !m.state.MayFollow(task, task.Checkpoint, checkpoint)
	})
	var kept []*ledgerpb.ListedVersion
	for _, version := range versions {
		if !m.isRefutedClaim(task, version, kept, versions) {
			kept = append(kept, version)
		}
	}
	return kept
}

// willContradictProducers reports whether the restore has yet to cancel a producer from whose result version descends, or to collect another result of it.
func (m *Manager) willContradictProducers(version *ledgerpb.Checkpoint) bool {
	return slices.ContainsFunc(version.Ancestry.ProducerResults, func(read *ledgerpb.ProducerResult) bool {
		producer := m.state.Task(read.TaskId)
		if producer == nil {
			return false
		}
		listed := decodeListedVersions(m.state.Setting(ledger.MakeListedVersionsKey(producer.Id))).Versions
		hasOtherResult := len(listed) > 0 && isSuccess(listed[len(listed)-1].Exit) && !bytes.Equal(listed[len(listed)-1].Checkpoint.Content.ResultTree, read.ResultTree)
		return hasOtherResult || m.findCancellation(producer) != nil
	})
}

// isRefutedClaim reports whether claimed, one of versions, was captured under a claim, and yields to one of earlier that is of another branch. That one was
// acknowledged, or may have been and versions do not show the claim's adoption. Rollbacks may have left one copy of it, but not on the claiming cell.
func (m *Manager) isRefutedClaim(task *ledgerpb.Task, claimed *ledgerpb.ListedVersion, earlier, versions []*ledgerpb.ListedVersion) bool {
	cellName := claimed.Checkpoint.Ancestry.GetClaimingCell()
	if cellName == "" || claimed.IsAcknowledged {
		return false
	}
	// The ledger collects a result under a new epoch, which it would not have issued after acknowledging a success.
	isCollected := claimed.Checkpoint.Content.Epoch > ledger.GetExecution(claimed.Checkpoint).Epoch
	return slices.ContainsFunc(earlier, func(rival *ledgerpb.ListedVersion) bool {
		switch {
		case ledger.ContinuesCheckpoint(claimed.Checkpoint, rival.Checkpoint), isCollected && isSuccess(rival.Exit):
			return false
		case rival.IsAcknowledged:
			return true
		case isSuccess(claimed.Exit) && isFailure(rival.Exit) && rival.Exit.ExitedAt > m.readReportSummary().RestoreTime.AsTime().UnixMilli():
			return false // The lost history had ended before that failure.
		}
		isCopied := slices.ContainsFunc(rival.Holders, func(holder *ledgerpb.Replica) bool { return holder.Cell != cellName })
		isRetried := isFailure(rival.Exit) && (!isClassifiable(rival) || !m.classifyResult(task, rival).IsFinal())
		return isCopied && !isRetried && !showsAdoption(claimed, versions)
	})
}

// showsAdoption reports whether a version from outside any claim continues claimed, or the
// claiming cell has deleted the version that it had restored, as it does after an acknowledgement.
func showsAdoption(claimed *ledgerpb.ListedVersion, versions []*ledgerpb.ListedVersion) bool {
	ancestry := claimed.Checkpoint.Ancestry
	oldestIndex := slices.IndexFunc(versions, func(version *ledgerpb.ListedVersion) bool {
		return ledger.FindReplica(&ledgerpb.Object{Replicas: version.Holders}, ancestry.ClaimingCell) != nil
	})
	isAcknowledged := len(ancestry.Executions) > 1 && countCopies(claimed) > 1 && oldestIndex >= 0 && versions[oldestIndex] == claimed
	return isAcknowledged || slices.ContainsFunc(versions, func(other *ledgerpb.ListedVersion) bool {
		return other.Checkpoint.Ancestry != nil && other.Checkpoint.Ancestry.ClaimingCell == "" && ledger.ContinuesVersion(other.Checkpoint, claimed.Checkpoint)
	})
}

// keepLastBranch removes from candidates, which are in order, those that the last one does not continue. It keeps the task's checkpoint.
func keepLastBranch(task *ledgerpb.Task, candidates []*ledgerpb.ListedVersion) []*ledgerpb.ListedVersion {
	if len(candidates) == 0 {
		return nil
	}
	last := candidates[len(candidates)-1].Checkpoint
	return slices.DeleteFunc(candidates, func(version *ledgerpb.ListedVersion) bool {
		return ledger.CompareVersions(version.Checkpoint.Content, task.Checkpoint.GetContent()) != 0 && !ledger.ContinuesVersion(last, version.Checkpoint)
	})
}

// countCopies counts the holders of version, up to the number that an acknowledgement requires.
func countCopies(version *ledgerpb.ListedVersion) int {
	return min(len(version.Holders), ledger.RequiredCopies)
}
