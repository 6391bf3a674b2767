package store

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

// indexScan lists tasks in the order of an index, which may be random in the tables of tasks.
// So it takes the index in chunks, applies the prefilter to a chunk's rows in order of
// task id, where most seeks are short, and decodes only the rows that pass.
type indexScan struct {
	store     *Store
	filter    *storepb.TaskFilter
	prefilter rowPrefilter
	unflushed unflushedTasks
	tables    []byte
	// rows has an iterator for each of tables.
	rows []*pebble.Iterator
}

// indexEntry is a key of an indexCursor.
type indexEntry struct {
	key      []byte
	taskID   uint64
	mayMatch bool
}

// indexCursor yields the candidates of a list. A key is a page token, and ends with a task id.
type indexCursor interface {
	SeekGE(key []byte) bool
	Next() bool
	Valid() bool
	Key() []byte
}

// scanIndex returns one page of the tasks that are unflushed or in tables, and have a term of each of clauses.
// Without clauses, it reads candidates, or if that is nil the request index of filter.Tenant. A token is a key of that index, or without a tenant an id.
func (s *Store) scanIndex(tables []byte, clauses [][]term, candidates *candidateCursor, filter *storepb.TaskFilter, page Page) (tasks []*ledgerpb.Task, nextToken []byte, err error) {
	var prefix []byte
	firstToken := make([]byte, numberBytes)
	if filter.Tenant != "" {
		prefix = makeNameKey(tableRequests, filter.Tenant, filter.RequestIdPrefix)
		// Without its terminator, a name is a prefix of the names that extend it.
		prefix = prefix[:len(prefix)-1]
		firstToken = prefix
	}
	if len(page.Token) == 0 {
		page.Token = firstToken
	} else if !bytes.HasPrefix(page.Token, prefix) || prefix == nil && len(page.Token) != numberBytes {
		return nil, nil, ErrInvalidPageToken
	}
	prefilter, err := newRowPrefilter(filter)
	if err != nil {
		return nil, nil, err
	}
	unflushed := s.unflushed.getView()
	terms, bounds := newTermCursor(clauses, filter.Tenant, prefix, &unflushed)
	if len(clauses) == 0 && candidates == nil {
		bounds = []*pebble.IterOptions{{LowerBound: prefix, UpperBound: makeUpperBound(prefix)}}
	}
	err = s.readSnapshot(append(listTableBounds(tables, unflushed.floor), bounds...), func(iterators []*pebble.Iterator) (err error) {
		var index indexCursor
		switch {
		case len(clauses) > 0:
			terms.setIterators(iterators[len(tables):])
			index = terms
		case candidates != nil:
			index = candidates
		default:
			index = iterators[len(tables)]
		}
		scan := &indexScan{s, filter, prefilter, unflushed, tables, iterators[:len(tables)]}
		tasks, nextToken, err = scan.readPage(index, page)
		return err
	})
	return tasks, nextToken, err
}

func (t *indexScan) readPage(index indexCursor, page Page) (tasks []*ledgerpb.Task, nextToken []byte, err error) {
	rowCount, byteCount := 0, 0
	// The chunks grow, so a page that fills early reads little beyond its end.
	for index.SeekGE(page.Token); index.Valid(); {
		if isPageFull(page, len(tasks), rowCount, byteCount) {
			return tasks, bytes.Clone(index.Key()), nil
		}
		chunk, err := t.readChunk(index, min(max(page.Size, 3*rowCount, 1), pageRowLimit-rowCount))
		if err != nil {
			return nil, nil, err
		}
		for _, entry := range chunk {
			if isPageFull(page, len(tasks), rowCount, byteCount) {
				return tasks, entry.key, nil
			}
			rowCount++
			if !entry.mayMatch {
				continue
			}
			row, err := t.seekRow(entry.taskID)
			if row == nil {
				return nil, nil, err
			}
			rowCount += computeRowCost(row) - 1
			task, err := t.store.decodeTask(entry.taskID, row)
			if err != nil {
				return nil, nil, err
			}
			if MatchTask(t.filter, task) {
				tasks, byteCount = append(tasks, task), byteCount+task.SizeVT()
			}
		}
	}
	return tasks, nil, nil
}

// readChunk returns up to entryCount entries from the position of index on.
func (t *indexScan) readChunk(index indexCursor, entryCount int) ([]*indexEntry, error) {
	var chunk []*indexEntry
	for ; index.Valid() && len(chunk) < entryCount; index.Next() {
		chunk = append(chunk, &indexEntry{key: bytes.Clone(index.Key()), taskID: parseLastNumber(index.Key())})
	}
	for _, entry := range slices.SortedFunc(slices.Values(chunk), func(a, b *indexEntry) int { return cmp.Compare(a.taskID, b.taskID) }) {
		row, err := t.seekRow(entry.taskID)
		if err != nil {
			return nil, err
		}
		entry.mayMatch = row != nil && t.prefilter.mayMatch(row)
	}
	return chunk, nil
}

// seekRow returns the encoded task, which is valid until the next call, or nil.
func (t *indexScan) seekRow(taskID uint64) ([]byte, error) {
	if taskID > t.unflushed.floor {
		return t.unflushed.findRecord(taskID), nil
	}
	for position, rows := range t.rows {
		if key := makeNumberKey(t.tables[position], taskID); rows.SeekGE(key) && bytes.Equal(rows.Key(), key) {
			return rows.ValueAndErr()
		}
		// The next seek would clear the error.
		if err := rows.Error(); err != nil {
			return nil, err
		}
	}
	return nil, nil
}
