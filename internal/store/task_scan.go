package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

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
	groups := [][][]byte{outcomes, requestIDs, {[]byte(filter.Cell)}, {[]byte(filter.RequestIdPrefix)}}
	for name, value := range filter.Labels {
		groups = append(groups, [][]byte{[]byte(name)}, [][]byte{[]byte(value)})
	}
	return rowPrefilter{filter.Statuses, slices.DeleteFunc(groups, func(group [][]byte) bool { return len(group) == 0 })}, nil
}

func (p rowPrefilter) mayMatch(row []byte) bool {
	for _, group := range p.groups {
		if !slices.ContainsFunc(group, func(field []byte) bool { return bytes.Contains(row, field) }) {
			return false
		}
	}
	if len(p.statuses) == 0 {
		return true
	}
	status, found := findStatus(row)
	return !found || slices.Contains(p.statuses, status)
}

// statusFieldNumber is that of ledgerpb.Task.Status. Nested messages use it too, so a byte search would match most rows.
const statusFieldNumber = 6

// findStatus reads the status of an encoded task, and skips the fields before it.
func findStatus(row []byte) (status ledgerpb.Status, found bool) {
	for len(row) > 0 {
		number, _, fieldBytes := protowire.ConsumeField(row)
		if fieldBytes < 0 {
			break
		}
		if number == statusFieldNumber {
			value, _ := protowire.ConsumeVarint(row[protowire.SizeTag(number):])
			return ledgerpb.Status(value), true
		}
		row = row[fieldBytes:]
	}
	return 0, false
}

// scanTasks returns one page of the tasks in tables, in order of task id. A task
// keeps its id when it finishes, so no listing misses or repeats it. A token is an id.
func (s *Store) scanTasks(tables []byte, filter *storepb.TaskFilter, page Page) (tasks []*ledgerpb.Task, nextToken []byte, err error) {
	if len(page.Token) != 0 && len(page.Token) != numberBytes {
		return nil, nil, ErrInvalidPageToken
	}
	prefilter, err := newRowPrefilter(filter)
	if err != nil {
		return nil, nil, err
	}
	rowCount, byteCount := 0, 0
	err = s.mergeRows(tables, page.Token, func(key, value []byte) (bool, error) {
		if isPageFull(page, len(tasks), rowCount, byteCount) {
			nextToken = bytes.Clone(key[1:])
			return false, nil
		}
		if rowCount++; !prefilter.mayMatch(value) {
			return true, nil
		}
		task, err := decodeRow[ledgerpb.Task](s)(key, value)
		if err == nil && MatchTask(filter, task) {
			tasks, byteCount = append(tasks, task), byteCount+len(value)
		}
		return true, err
	})
	return tasks, nextToken, err
}

// mergeRows visits, until visit returns false, the rows of tables in one snapshot,
// in order of the key after its table, from start on.
func (s *Store) mergeRows(tables, start []byte, visit func(key, value []byte) (bool, error)) error {
	return s.readSnapshot(listTableBounds(tables, start), func(iterators []*pebble.Iterator) error {
		for _, iterator := range iterators {
			iterator.First()
		}
		for {
			var lowest *pebble.Iterator
			for _, iterator := range iterators {
				if iterator.Valid() && (lowest == nil || bytes.Compare(iterator.Key()[1:], lowest.Key()[1:]) < 0) {
					lowest = iterator
				}
			}
			if lowest == nil {
				return nil
			}
			if isContinuing, err := visit(lowest.Key(), lowest.Value()); !isContinuing || err != nil {
				return err
			}
			lowest.Next()
		}
	})
}

// listTableBounds returns the bounds of each of tables, from the key start within it on.
func listTableBounds(tables, start []byte) (bounds []*pebble.IterOptions) {
	for _, table := range tables {
		bounds = append(bounds, &pebble.IterOptions{LowerBound: slices.Concat([]byte{table}, start), UpperBound: makeUpperBound([]byte{table})})
	}
	return bounds
}

// readSnapshot passes read an iterator for each of bounds, all on one snapshot. It returns their errors too.
func (s *Store) readSnapshot(bounds []*pebble.IterOptions, read func([]*pebble.Iterator) error) (err error) {
	if err := s.acquire(); err != nil {
		return err
	}
	defer s.users.Done()
	snapshot := s.db.NewSnapshot()
	var iterators []*pebble.Iterator
	defer func() {
		for _, iterator := range iterators {
			err = errors.Join(err, iterator.Close())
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
