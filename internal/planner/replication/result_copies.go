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
// The only copy of a stage that has begun on board gets new holders in the same way.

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

// findUncopiedResult returns the newest version if it is one that the task would discard, and the holders of its checkpoint
// that lack it. It returns no holders if a cell that the copy needs is disconnected or has no storage.
func (m *Manager) findUncopiedResult(now int64, task *ledgerpb.Task, listed *ledgerpb.ListedVersions) (*ledgerpb.ListedVersion, []*ledgerpb.Replica) {
	// A stage that has begun on board is copied only once its producers have committed, and is no candidate until then.
	if count := len(listed.Versions); count > 0 {
		last := listed.Versions[count-1]
		if len(last.Checkpoint.Ancestry.GetProducerResults()) > 0 && ledger.IsBlocked(task) && m.keepPresentHolders(last) && countCopies(last) == 1 {
			return last, m.chooseFirstHolders(now, m.editObject(0, task), last)
		}
	}
	candidates, final := m.listCandidates(task, m.listHeldVersions(task, listed))
	if len(candidates) == 0 || final != nil && final.Exit == nil {
		return nil, nil
	}
	// A copy is better than the adoption of a single one, however many disks were replaced.
	result, chosen := candidates[len(candidates)-1], m.chooseCheckpoint(task, candidates, func(*ledgerpb.Task, *ledgerpb.ListedVersion) uint64 { return 1 })
	if result == chosen || m.canBePoint(result, chosen.GetCheckpoint()) {
		return nil, nil
	}
	object := m.editObject(0, task)
	isUnusable := func(holder *ledgerpb.Replica) bool {
		return !lifecycle.IsConnected(m.state, holder.Cell) ||
			ledger.FindReplica(object, holder.Cell) == nil && object.ReservedBytes > m.state.Cell(holder.Cell).GetVacancy().Get(timeline.Storage)
	}
	if len(chosen.GetCheckpoint().GetContent().GetStateTree()) == 0 || slices.ContainsFunc(slices.Concat(result.Holders, chosen.Holders), isUnusable) {
		return nil, nil
	}
	return result, slices.DeleteFunc(slices.Clone(chosen.Holders), func(holder *ledgerpb.Replica) bool {
		return ledger.FindReplica(&ledgerpb.Object{Replicas: result.Holders}, holder.Cell) != nil
	})
}

// chooseFirstHolders returns the connected cells that should fetch result, whose only copy the task would otherwise commit. It edits object.
func (m *Manager) chooseFirstHolders(now int64, object *ledgerpb.Object, result *ledgerpb.ListedVersion) []*ledgerpb.Replica {
	source := result.Holders[0].Cell
	if !lifecycle.IsConnected(m.state, source) {
		return nil
	}
	m.DesignateReplica(object, m.state.Cell(source).Record)
	m.addMissingReplicas(now, object, nil, "")
	return slices.DeleteFunc(slices.Clone(object.Replicas), func(replica *ledgerpb.Replica) bool {
		return replica.Cell == source || replica.Retiring || !lifecycle.IsConnected(m.state, replica.Cell)
	})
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
