package store

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

// A page ends early once it has examined pageRowLimit rows or returned pageByteLimit bytes.
const (
	pageRowLimit  = 20000
	pageByteLimit = 2 << 20
)

// ErrInvalidPageToken means that a token is not from the same list.
var ErrInvalidPageToken = errors.New("page_token is not from this list")

// Page selects part of a list. Each list method also returns the next page's
// token, which is nil after the last page and valid on every replica.
type Page struct {
	Size  int
	Token []byte
}

func isPageFull(page Page, recordCount, rowCount, byteCount int) bool {
	return recordCount == page.Size || rowCount >= pageRowLimit || byteCount >= pageByteLimit
}

// MatchTask reports whether filter selects task, which may be nil.
func MatchTask(filter *storepb.TaskFilter, task *ledgerpb.Task) bool {
	if !MatchRecord(filter, task) {
		return false
	}
	for name, expected := range filter.Labels {
		if value, found := task.Spec.GetLabels()[name]; !found || value != expected {
			return false
		}
	}
	return (filter.Group == "" || filter.Group == task.Spec.GetPipeline().GetGroup()) && (!filter.HasInputs || len(task.Spec.GetInputs()) > 0)
}

// MatchRecord is MatchTask without the conditions on the spec.
func MatchRecord(filter *storepb.TaskFilter, task *ledgerpb.Task) bool {
	// A filter costs nothing on other tenants' tasks.
	return task != nil && (filter.Tenant == "" || filter.Tenant == task.Tenant) && task.Status != ledgerpb.Status_STATUS_FORWARDED &&
		strings.HasPrefix(task.RequestId, filter.RequestIdPrefix) && strings.Contains(task.RequestId, filter.RequestIdSubstring) &&
		(filter.Cell == "" || filter.Cell == task.Cell) && (!filter.HasMove || task.Move != nil) && (filter.SlowedAt == 0 || ledger.IsSlowed(task, filter.SlowedAt)) &&
		(filter.UnpoweredAt == 0 || ledger.IsUnpowered(task, filter.UnpoweredAt)) &&
		(len(filter.Statuses) == 0 || slices.Contains(filter.Statuses, task.Status)) &&
		(len(filter.Outcomes) == 0 || slices.Contains(filter.Outcomes, task.Decision.GetOutcome())) &&
		(len(filter.RequestIds) == 0 || slices.Contains(filter.RequestIds, task.RequestId))
}

func isFinishedStatus(status ledgerpb.Status) bool {
	return status != ledgerpb.Status_STATUS_PENDING && status != ledgerpb.Status_STATUS_STARTED
}

// ListTasks returns one tenant's tasks in order of request ID, or every tenant's in order of
// submission. The latter reads no history if filter names only unfinished statuses.
func (s *Store) ListTasks(filter *storepb.TaskFilter, page Page) ([]*ledgerpb.Task, []byte, error) {
	tables := taskTables
	if IsOnlyUnfinished(filter) {
		tables = liveTables
	}
	if filter.Tenant != "" && len(filter.RequestIds) > 0 {
		return s.listNamedTasks(filter, page)
	}
	clauses := listClauses(filter)
	if hasUnindexedTasks, err := s.hasUnindexedTasks(tables); err != nil {
		return nil, nil, err
	} else if hasUnindexedTasks {
		clauses = nil
	}
	if filter.Tenant == "" && len(clauses) == 0 {
		return s.scanTasks(tables, filter, page)
	}
	return s.scanIndex(tables, clauses, nil, filter, page)
}

// ListTasksAmong is ListTasks, with the same order and tokens, for a filter that selects only unfinished tasks among candidates.
// It needs only the id, tenant and request ID of each candidate.
func (s *Store) ListTasksAmong(candidates []*ledgerpb.Task, filter *storepb.TaskFilter, page Page) ([]*ledgerpb.Task, []byte, error) {
	if filter.Tenant != "" && len(filter.RequestIds) > 0 {
		return s.listNamedTasks(filter, page)
	}
	return s.scanIndex(liveTables, nil, newCandidateCursor(candidates, filter), filter, page)
}

// IsOnlyUnfinished reports whether filter selects no finished task.
func IsOnlyUnfinished(filter *storepb.TaskFilter) bool {
	return len(filter.Statuses) > 0 && !slices.ContainsFunc(filter.Statuses, isFinishedStatus)
}

// listNamedTasks looks up each request ID of filter. The token is the first one to look up.
func (s *Store) listNamedTasks(filter *storepb.TaskFilter, page Page) ([]*ledgerpb.Task, []byte, error) {
	requestIDs := slices.Compact(slices.Sorted(slices.Values(filter.RequestIds)))
	start, _ := slices.BinarySearch(requestIDs, string(page.Token))
	var tasks []*ledgerpb.Task
	byteCount := 0
	for index, requestID := range requestIDs[start:] {
		if isPageFull(page, len(tasks), index, byteCount) {
			return tasks, []byte(requestID), nil
		}
		task, err := s.readRequest(RequestKey{filter.Tenant, requestID})
		if err != nil {
			return nil, nil, err
		}
		byteCount += task.SizeVT()
		if MatchTask(filter, task) {
			tasks = append(tasks, task)
		}
	}
	return tasks, nil, nil
}

// ListArtifacts returns the artifacts of a tenant, or of all if it is empty, in order of name.
func (s *Store) ListArtifacts(tenant string, page Page) ([]*ledgerpb.Object, []byte, error) {
	return listRows(s, makeTenantPrefix(tableArtifacts, tenant), page, func(_, value []byte) (*ledgerpb.Object, error) {
		return s.FindObject(parseLastNumber(value))
	})
}

// ListQuotas returns the quota of a tenant, or of all if it is empty.
func (s *Store) ListQuotas(tenant string, page Page) ([]*ledgerpb.Quota, []byte, error) {
	return listRows(s, makeTenantPrefix(tableQuotas, tenant), page, decodeRow[ledgerpb.Quota](s))
}

// ListUsage returns the usage of a tenant, or of all if it is empty.
func (s *Store) ListUsage(tenant string, page Page) ([]*storepb.Usage, []byte, error) {
	return listRows(s, makeTenantPrefix(tableUsage, tenant), page, decodeRow[storepb.Usage](s))
}

// ListAudit returns the audit entries from startTime on, oldest first.
func (s *Store) ListAudit(startTime int64, page Page) ([]*storepb.AuditEntry, []byte, error) {
	if len(page.Token) == 0 {
		page.Token = makeNumberKey(tableAudit, uint64(max(0, startTime)))
	}
	return listRows(s, makeNumberKey(tableAudit), page, decodeRow[storepb.AuditEntry](s))
}

func makeTenantPrefix(table byte, tenant string) []byte {
	if tenant == "" {
		return makeNameKey(table)
	}
	return makeNameKey(table, tenant)
}

func decodeRow[R any, M message[R]](s *Store) func(key, value []byte) (M, error) {
	return func(key, value []byte) (M, error) {
		record := M(new(R))
		if err := s.decodeRecord(key, value, record); err != nil {
			return nil, err
		}
		return record, nil
	}
}

// listRows returns one page of the rows with the given prefix. read returns nil
// to skip a row. A token is a key.
func listRows[R any, M message[R]](s *Store, prefix []byte, page Page, read func(key, value []byte) (M, error)) (records []M, nextToken []byte, err error) {
	if len(page.Token) > 0 && !bytes.HasPrefix(page.Token, prefix) {
		return nil, nil, ErrInvalidPageToken
	}
	rowCount, byteCount := 0, 0
	err = s.scanRows(prefix, page.Token, func(key, value []byte) (bool, error) {
		if isPageFull(page, len(records), rowCount, byteCount) {
			nextToken = bytes.Clone(key)
			return false, nil
		}
		rowCount++
		record, err := read(key, value)
		if record != nil {
			records = append(records, record)
			byteCount += proto.Size(record)
		}
		return true, err
	})
	return records, nextToken, err
}
