package store

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

// term is a property by which tableTerms and tableTenantTerms index tasks, in the two orders of a list. That of
// a label or a group is a hash. The index only proposes candidates, so a collision or a stale row changes no result.
type term uint64

// The terms of a task's state are bits. A success has none: most tasks end in one, so a scan soon fills a page.
const (
	// termUnfinished is not in tableTerms, because tableLiveTasks has the same order. Like that table, it omits
	// the unflushed tasks, so a short task costs no row.
	termUnfinished term = 1 << iota
	termFailed
	termCancelled
	termRejected
	termNeedsApproval
	termMoving
)

func getStatusTerm(status ledgerpb.Status) term {
	switch status {
	case ledgerpb.Status_STATUS_PENDING, ledgerpb.Status_STATUS_STARTED:
		return termUnfinished
	case ledgerpb.Status_STATUS_FAILED:
		return termFailed
	case ledgerpb.Status_STATUS_CANCELLED:
		return termCancelled
	case ledgerpb.Status_STATUS_REJECTED:
		return termRejected
	}
	return 0
}

// getStateTerms returns the union of the terms of the state of task, which may be nil.
func getStateTerms(task *ledgerpb.Task) term {
	terms := getStatusTerm(task.GetStatus())
	if task.GetDecision().GetOutcome() == umbrav1.Outcome_OUTCOME_NEEDS_APPROVAL {
		terms |= termNeedsApproval
	}
	if task.GetMove() != nil {
		terms |= termMoving
	}
	return terms
}

// listSpecTerms returns the terms of a group, which may be empty, and of labels.
func listSpecTerms(group string, labels map[string]string) (terms []term) {
	if group != "" {
		terms = append(terms, term(xxhash.Sum64(makeNameKey(0, group))))
	}
	for name, value := range labels {
		terms = append(terms, term(xxhash.Sum64(makeNameKey(0, name, value))))
	}
	return terms
}

// listTermKeys yields the task's keys for each bit of stateTerms, and for its spec if includesSpec. A key is valid until the next.
func listTermKeys(task *ledgerpb.Task, stateTerms term, includesSpec bool) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if stateTerms == 0 && (!includesSpec || len(task.Spec.GetLabels()) == 0 && task.Spec.GetPipeline() == nil) {
			return
		}
		terms := make([]term, 0, 4)
		for rest := stateTerms; rest != 0; rest &= rest - 1 {
			terms = append(terms, rest&-rest)
		}
		if includesSpec {
			terms = append(terms, listSpecTerms(task.Spec.GetPipeline().GetGroup(), task.Spec.GetLabels())...)
		}
		key := make([]byte, 0, usualKeyBytes)
		for _, next := range terms {
			key = binary.BigEndian.AppendUint64(append(key[:0], tableTenantTerms), uint64(next))
			if !yield(appendRequestKey(key, task)) {
				return
			}
			key[0] = tableTerms
			if next != termUnfinished && !yield(binary.BigEndian.AppendUint64(key, task.Id)) {
				return
			}
		}
	}
}

// indexTask updates the terms for the replacement of old, which may be nil, by task. No amendment changes a label or a group.
func (w *writer) indexTask(old, task *ledgerpb.Task) {
	oldTerms, newTerms := getStateTerms(old), getStateTerms(task)
	if task.Id > w.progress.FlushedTaskId {
		oldTerms, newTerms = oldTerms&^termUnfinished, newTerms&^termUnfinished
	}
	for key := range listTermKeys(task, oldTerms&^newTerms, false) {
		w.rows.delete(key)
	}
	for key := range listTermKeys(task, newTerms&^oldTerms, old == nil && task.Status != ledgerpb.Status_STATUS_FORWARDED) {
		w.rows.put(key, nil)
	}
}

// addUnfinishedTerms adds to rows the term of each task of liveTasks, which is being flushed.
func addUnfinishedTerms(rows *rowBuffer, liveTasks *tableTail) {
	key := makeNumberKey(tableTenantTerms, uint64(termUnfinished))
	for index, record := range liveTasks.values {
		rows.put(appendRequestKey(key, scanRequest(liveTasks.numbers[index], record)), nil)
	}
}

// scanRequest returns the fields of an encoded task that make its request key.
func scanRequest(id uint64, record []byte) *ledgerpb.Task {
	tenant, requestID := ledger.FieldScanner{Data: record, Number: ledger.TaskTenantField}, ledger.FieldScanner{Data: record, Number: ledger.TaskRequestIDField}
	return &ledgerpb.Task{Id: id, Tenant: string(tenant.ScanNext()), RequestId: string(requestID.ScanNext())}
}

// listUnfinishedKeys returns, in ascending order, the request keys with prefix of the unfinished tasks in a view.
func (y *unflushedTasks) listUnfinishedKeys(tenant string, prefix []byte) (keys [][]byte) {
	_ = y.scanRecords(0, func(id uint64, record []byte) (bool, error) { // Only this function could fail.
		if string((&ledger.FieldScanner{Data: record, Number: ledger.TaskTenantField}).ScanNext()) == tenant && !isFinishedRecord(record) {
			if key := appendRequestKey(nil, scanRequest(id, record)); bytes.HasPrefix(key, prefix) {
				keys = append(keys, key)
			}
		}
		return true, nil
	})
	slices.SortFunc(keys, bytes.Compare)
	return keys
}

// estimateTermBytes returns the disk space of the terms of the task's spec.
func estimateTermBytes(task *ledgerpb.Task) int {
	if task.Status == ledgerpb.Status_STATUS_FORWARDED {
		return 0
	}
	return (len(task.Spec.GetLabels()) + min(1, len(task.Spec.GetPipeline().GetGroup()))) * 2 * (numberBytes + len(task.RequestId))
}

// listClauses returns sets of terms, such that each task that filter selects has a term of every set.
func listClauses(filter *storepb.TaskFilter) (clauses [][]term) {
	if filter.HasMove {
		clauses = append(clauses, []term{termMoving})
	}
	if slices.Equal(filter.Outcomes, []umbrav1.Outcome{umbrav1.Outcome_OUTCOME_NEEDS_APPROVAL}) {
		clauses = append(clauses, []term{termNeedsApproval})
	}
	for _, specTerm := range listSpecTerms(filter.Group, filter.Labels) {
		clauses = append(clauses, []term{specTerm})
	}
	var statusTerms []term
	for _, status := range filter.Statuses {
		statusTerms = append(statusTerms, getStatusTerm(status))
	}
	slices.Sort(statusTerms)
	statusTerms = slices.Compact(statusTerms)
	// Among all tenants, the unfinished tasks only narrow another clause: the unflushed ones have no key.
	if len(statusTerms) > 0 && statusTerms[0] != 0 && (statusTerms[0] != termUnfinished || filter.Tenant != "" || len(clauses) > 0) {
		clauses = append(clauses, statusTerms)
	}
	return clauses
}

// hasUnindexedTasks reports whether tables have a task that an earlier release has stored without its terms.
func (s *Store) hasUnindexedTasks(tables []byte) (isFound bool, err error) {
	lastID := s.lastUnindexedID.Load()
	if lastID == 0 {
		return false, nil
	}
	err = s.mergeRows(tables, 0, func(id uint64, record []byte) (bool, error) {
		status, _ := ledger.FindNumber(record, ledger.TaskStatusField)
		isFound = id <= lastID && (len(tables) > len(liveTables) || !isFinishedStatus(ledgerpb.Status(status)))
		return id <= lastID && !isFound, nil
	})
	return isFound, err
}
