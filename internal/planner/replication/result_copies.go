package replication

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// A restored task does not adopt a result, or a version with new outputs, that has fewer copies than its checkpoint. So that no such
// version is discarded, the checkpoint's holders are asked, once, to fetch it and repeat their inventories. Both kinds are called results here.
// A version that the task would commit with too few copies, or whose task has no checkpoint, gets new holders in the same way.

// requestResultCopies makes those requests, and returns the cells that have got one.
func (m *Manager) requestResultCopies(now int64) (fetchingCells []string, err error) {
	for _, setting := range listSettings(m.state, ledger.ListedVersionsPrefix) {
		task := m.findListedTask(setting)
		if task == nil || hasResultRequest(m.state.Object(task.Id)) {
			continue
		}
		result, targets := m.findUncopiedResult(now, task, decodeListedVersions(setting))
		if len(targets) == 0 {
			continue
		}
		transaction := m.committer.NewTransaction(now)
		transaction.Settings = []*ledgerpb.Setting{{Key: copyingResultsKey, Value: []byte{1}, Revision: transaction.Sequence}}
		object := m.IncludeObject(transaction, task)
		for _, source := range result.Holders {
			m.DesignateReplica(object, m.state.Cell(source.Cell).Record)
		}
		for _, target := range targets {
			record := lifecycle.CopyCell(m.state.Cell(target.Cell).Record)
			record.Reconciliation = ledgerpb.Reconciliation_RECONCILIATION_INVENTORY_DUE
			m.DesignateReplica(object, record).FetchingResult = result.Checkpoint.Content
			transaction.Cells, fetchingCells = append(transaction.Cells, record), append(fetchingCells, target.Cell)
		}
		if err := m.committer.Commit(transaction); err != nil {
			return nil, err
		}
	}
	slices.Sort(fetchingCells)
	return slices.Compact(fetchingCells), nil
}

// findUncopiedResult returns the newest version if the task would discard it or commit it with too few copies, and the cells
// that should fetch it. It returns no cells if one that the copy needs is disconnected or has no storage.
func (m *Manager) findUncopiedResult(now int64, task *ledgerpb.Task, listed *ledgerpb.ListedVersions) (*ledgerpb.ListedVersion, []*ledgerpb.Replica) {
	// A stage that has begun on board is copied only once its producers have committed, and is no candidate until then.
	if count := len(listed.Versions); count > 0 {
		last := listed.Versions[count-1]
		if len(last.Checkpoint.Ancestry.GetProducerResults()) > 0 && ledger.IsBlocked(task) && m.keepPresentHolders(last) && countCopies(last) == 1 {
			return last, m.chooseNewHolders(now, task, last)
		}
	}
	candidates, final := m.listCandidates(task, m.listHeldVersions(task, listed))
	if len(candidates) == 0 || final != nil && final.Exit == nil {
		return nil, nil
	}
	// A copy is better than the adoption of a single one, however many disks were replaced.
	result, chosen := candidates[len(candidates)-1], m.chooseCheckpoint(task, candidates, func(*ledgerpb.Task, *ledgerpb.ListedVersion) uint64 { return 1 })
	switch {
	case result != chosen && m.canBePoint(result, chosen.GetCheckpoint()):
		return nil, nil
	case result == chosen && (result.Checkpoint.Ancestry == nil || ledger.CompareVersions(result.Checkpoint.Content, task.Checkpoint.GetContent()) == 0):
		return nil, nil
	case result == chosen || chosen == nil:
		return result, m.chooseNewHolders(now, task, result)
	}
	object := m.editObject(0, task)
	isUnusable := func(holder *ledgerpb.Replica) bool {
		return !lifecycle.IsConnected(m.state, holder.Cell) ||
			ledger.FindReplica(object, holder.Cell) == nil && object.ReservedBytes > m.state.Cell(holder.Cell).GetVacancy().Get(timeline.Storage)
	}
	if len(chosen.Checkpoint.Content.StateTree) == 0 || slices.ContainsFunc(slices.Concat(result.Holders, chosen.Holders), isUnusable) {
		return nil, nil
	}
	return result, slices.DeleteFunc(slices.Clone(chosen.Holders), func(holder *ledgerpb.Replica) bool {
		return ledger.FindReplica(&ledgerpb.Object{Replicas: result.Holders}, holder.Cell) != nil
	})
}

// chooseNewHolders returns the connected cells that should fetch result, so that it has the copies of an acknowledged version.
func (m *Manager) chooseNewHolders(now int64, task *ledgerpb.Task, result *ledgerpb.ListedVersion) []*ledgerpb.Replica {
	if !slices.ContainsFunc(result.Holders, func(holder *ledgerpb.Replica) bool { return lifecycle.IsConnected(m.state, holder.Cell) }) {
		return nil
	}
	object := m.editObject(0, task)
	object.Replicas = slices.Clone(result.Holders)
	m.addMissingReplicas(now, object, nil, "")
	return slices.DeleteFunc(object.Replicas[len(result.Holders):], func(replica *ledgerpb.Replica) bool { return !lifecycle.IsConnected(m.state, replica.Cell) })
}

// countOriginalCopies counts the holders of version, a version of task, that have not fetched it for the restore.
func (m *Manager) countOriginalCopies(task *ledgerpb.Task, version *ledgerpb.ListedVersion) (count int) {
	for _, holder := range version.Holders {
		if ledger.CompareVersions(ledger.FindReplica(m.state.Object(task.Id), holder.Cell).GetFetchingResult(), version.Checkpoint.Content) != 0 {
			count++
		}
	}
	return count
}

func hasResultRequest(object *ledgerpb.Object) bool {
	return slices.ContainsFunc(object.GetReplicas(), func(replica *ledgerpb.Replica) bool { return replica.FetchingResult != nil })
}

func (m *Manager) clearResultRequests(now int64) error {
	for _, old := range m.state.Objects() {
		if !hasResultRequest(old) {
			continue
		}
		object := proto.CloneOf(old)
		for _, replica := range object.Replicas {
			replica.FetchingResult = nil
		}
		transaction := m.committer.NewTransaction(now)
		transaction.Objects = []*ledgerpb.Object{object}
		if err := m.committer.Commit(transaction); err != nil {
			return err
		}
	}
	return nil
}
