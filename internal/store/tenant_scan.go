package store

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

// tenantScan lists one tenant's tasks in the order of the request index, which
// is random in the tables of tasks. So it takes the index in chunks, applies the
// prefilter to a chunk's rows in order of task id, where most seeks are short,
// and decodes only the rows that pass.
type tenantScan struct {
	store     *Store
	filter    *storepb.TaskFilter
	prefilter rowPrefilter
	unflushed unflushedTasks
	tables    []byte
	// rows has an iterator for each of tables.
	rows []*pebble.Iterator
}

// indexEntry is a key of the request index.
type indexEntry struct {
	key      []byte
	taskID   uint64
	mayMatch bool
}

// scanTenant returns one page of the tasks of filter.Tenant that are unflushed or in tables. A token is a key of the request index.
func (s *Store) scanTenant(tables []byte, filter *storepb.TaskFilter, page Page) (tasks []*ledgerpb.Task, nextToken []byte, err error) {
	prefix := makeNameKey(tableRequests, filter.Tenant, filter.RequestIdPrefix)
	// Without its terminator, a name is a prefix of the names that extend it.
	prefix = prefix[:len(prefix)-1]
	if len(page.Token) == 0 {
		page.Token = prefix
	} else if !bytes.HasPrefix(page.Token, prefix) {
		return nil, nil, ErrInvalidPageToken
	}
	prefilter, err := newRowPrefilter(filter)
	if err != nil {
		return nil, nil, err
	}
	unflushed := s.unflushed.getView()
	err = s.readSnapshot(append(listTableBounds(tables, unflushed.floor), &pebble.IterOptions{LowerBound: prefix, UpperBound: makeUpperBound(prefix)}), func(iterators []*pebble.Iterator) (err error) {
		scan := &tenantScan{s, filter, prefilter, unflushed, tables, iterators[:len(tables)]}
		tasks, nextToken, err = scan.readPage(iterators[len(tables)], page)
		return err
	})
	return tasks, nextToken, err
}

func (t *tenantScan) readPage(index *pebble.Iterator, page Page) (tasks []*ledgerpb.Task, nextToken []byte, err error) {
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
func (t *tenantScan) readChunk(index *pebble.Iterator, entryCount int) ([]*indexEntry, error) {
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
func (t *tenantScan) seekRow(taskID uint64) ([]byte, error) {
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
