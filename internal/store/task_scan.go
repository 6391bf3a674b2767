package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

// rowPrefilter rejects most rows that a filter does not select, without decoding
// them. MatchTask decides on the rest.
type rowPrefilter struct {
	statuses []ledgerpb.Status
	// A message's encoding contains that of each of its fields, so a selected
	// row contains at least one byte string of every group.
	groups [][][]byte
	// specFields are all in the spec of a selected row, which may omit that.
	specFields [][]byte
	hasInputs  bool
	hasMove    bool
}

func newRowPrefilter(filter *storepb.TaskFilter) (rowPrefilter, error) {
	var outcomes, requestIDs [][]byte
	for _, outcome := range filter.Outcomes {
		encoded, err := proto.Marshal(&ledgerpb.Decision{Outcome: outcome})
		if err != nil {
			return rowPrefilter{}, err
		}
		outcomes = append(outcomes, encoded)
	}
	for _, requestID := range filter.RequestIds {
		requestIDs = append(requestIDs, []byte(requestID))
	}
	groups := [][][]byte{outcomes, requestIDs, {[]byte(filter.Cell)}, {[]byte(filter.RequestIdPrefix)}, {[]byte(filter.RequestIdSubstring)}}
	prefilter := rowPrefilter{statuses: filter.Statuses, hasInputs: filter.HasInputs, hasMove: filter.HasMove}
	prefilter.groups = slices.DeleteFunc(groups, func(group [][]byte) bool { return len(group) == 0 })
	if filter.Group != "" {
		prefilter.specFields = append(prefilter.specFields, []byte(filter.Group))
	}
	for name, value := range filter.Labels {
		prefilter.specFields = append(prefilter.specFields, []byte(name), []byte(value))
	}
	return prefilter, nil
}

func (p rowPrefilter) mayMatchSpec(row []byte) bool {
	if len(p.specFields) == 0 && !p.hasInputs {
		return true
	}
	spec := (&ledger.FieldScanner{Data: row, Number: ledger.TaskSpecField}).ScanNext()
	if spec == nil {
		return true
	}
	if p.hasInputs && (&ledger.FieldScanner{Data: spec, Number: ledger.SpecInputsField}).ScanNext() == nil {
		return false
	}
	return !slices.ContainsFunc(p.specFields, func(field []byte) bool { return !bytes.Contains(spec, field) })
}

func (p rowPrefilter) mayMatch(row []byte) bool {
	if !p.mayMatchSpec(row) || p.hasMove && (&ledger.FieldScanner{Data: row, Number: ledger.TaskMoveField}).ScanNext() == nil {
		return false
	}
	for _, group := range p.groups {
		if !slices.ContainsFunc(group, func(field []byte) bool { return bytes.Contains(row, field) }) {
			return false
		}
	}
	if len(p.statuses) == 0 {
		return true
	}
	// Nested messages use the same field number, so a byte search would match most rows.
	status, found := ledger.FindNumber(row, ledger.TaskStatusField)
	return !found || slices.Contains(p.statuses, ledgerpb.Status(status))
}

// scanTasks returns one page of the tasks that filter selects; see scanTaskPage.
func (s *Store) scanTasks(tables []byte, filter *storepb.TaskFilter, page Page) ([]*ledgerpb.Task, []byte, error) {
	prefilter, err := newRowPrefilter(filter)
	if err != nil {
		return nil, nil, err
	}
	return s.scanTaskPage(tables, page, func(id uint64, record []byte) (*ledgerpb.Task, error) {
		if !prefilter.mayMatch(record) {
			return nil, nil
		}
		task, err := s.decodeTask(id, record)
		if err != nil || !MatchTask(filter, task) {
			return nil, err
		}
		return task, nil
	})
}

// scanTaskPage returns one page of the unflushed tasks and those in tables, in order of task id, without those for
// which read returns nil. A task keeps its id when it finishes, so no listing misses or repeats it. A token is an id.
func (s *Store) scanTaskPage(tables []byte, page Page, read func(id uint64, record []byte) (*ledgerpb.Task, error)) (tasks []*ledgerpb.Task, nextToken []byte, err error) {
	if len(page.Token) != 0 && len(page.Token) != numberBytes {
		return nil, nil, ErrInvalidPageToken
	}
	rowCount, byteCount := 0, 0
	var startID uint64
	if len(page.Token) > 0 {
		startID = parseLastNumber(page.Token)
	}
	err = s.mergeRows(tables, startID, func(id uint64, value []byte) (bool, error) {
		if isPageFull(page, len(tasks), rowCount, byteCount) {
			nextToken = binary.BigEndian.AppendUint64(nil, id)
			return false, nil
		}
		rowCount += computeRowCost(value)
		task, err := read(id, value)
		if task != nil {
			tasks, byteCount = append(tasks, task), byteCount+task.SizeVT()
		}
		return true, err
	})
	return tasks, nextToken, err
}

// mergeRows visits, until visit returns false, the rows of tables in one snapshot and
// then the unflushed tasks, in order of id, from startID on.
func (s *Store) mergeRows(tables []byte, startID uint64, visit func(id uint64, value []byte) (bool, error)) error {
	unflushed := s.unflushed.getView()
	return s.readSnapshot(listTableBounds(tables, unflushed.floor), func(iterators []*pebble.Iterator) error {
		for index, iterator := range iterators {
			iterator.SeekGE(makeNumberKey(tables[index], startID))
		}
		for {
			var lowest *pebble.Iterator
			for _, iterator := range iterators {
				if iterator.Valid() && (lowest == nil || bytes.Compare(iterator.Key()[1:], lowest.Key()[1:]) < 0) {
					lowest = iterator
				}
			}
			if lowest == nil {
				return unflushed.scanRecords(startID, visit)
			}
			if isContinuing, err := visit(parseLastNumber(lowest.Key()), lowest.Value()); !isContinuing || err != nil {
				return err
			}
			lowest.Next()
		}
	})
}

// listTableBounds returns the bounds of the rows up to lastID in each of tables.
func listTableBounds(tables []byte, lastID uint64) (bounds []*pebble.IterOptions) {
	for _, table := range tables {
		bounds = append(bounds, &pebble.IterOptions{LowerBound: makeNumberKey(table), UpperBound: makeNumberKey(table, lastID+1)})
	}
	return bounds
}

// readSnapshot passes read an iterator for each of bounds, all on one snapshot. It returns their errors too.
func (s *Store) readSnapshot(bounds []*pebble.IterOptions, read func([]*pebble.Iterator) error) (err error) {
	if err := s.acquireDatabase(); err != nil {
		return err
	}
	defer s.users.Done()
	snapshot := s.db.NewSnapshot()
	var iterators []*pebble.Iterator
	defer func() {
		for _, iterator := range iterators {
			err = errors.Join(err, s.checkReadError(iterator.Close()))
		}
		err = errors.Join(err, snapshot.Close())
	}()
	for _, options := range bounds {
		iterator, err := snapshot.NewIter(options)
		if err != nil {
			return err
		}
		iterators = append(iterators, iterator)
	}
	return read(iterators)
}
