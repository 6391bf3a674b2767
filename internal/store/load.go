package store

import (
	"bytes"
	"cmp"
	"errors"
	"runtime"

	"github.com/kobalt-orbital/umbra/internal/base/raftlog"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// loadChunkRecords is the number of tasks or objects in one transaction of Load. So many fit in a core's cache.
const loadChunkRecords = 128

// Load passes every live record to visit, cells before tasks before objects,
// and returns the log position that they reflect. It reads no history.
// Nothing may have been appended since Open or InstallSnapshot.
func (s *Store) Load(visit func(*ledgerpb.Transaction)) (raftlog.Position, error) {
	progress, err := s.readProgress()
	if err != nil {
		return raftlog.Position{}, err
	}
	visitChunk := func(chunk *ledgerpb.Transaction) {
		chunk.Sequence, chunk.Time = progress.Sequence, progress.Time
		visit(chunk)
	}
	first := &ledgerpb.Transaction{}
	err = errors.Join(
		scanRecords(s, tablePolicy, func(policy *ledgerpb.Policy) { first.Policy = policy }),
		scanRecords(s, tableQuotas, func(quota *ledgerpb.Quota) { first.Quotas = append(first.Quotas, quota) }),
		scanRecords(s, tableSettings, func(setting *ledgerpb.Setting) { first.Settings = append(first.Settings, setting) }),
		scanRecords(s, tableCells, func(cell *ledgerpb.Cell) { first.Cells = append(first.Cells, cell) }),
	)
	if err != nil {
		return raftlog.Position{}, err
	}
	visitChunk(first)
	return getPosition(progress), errors.Join(
		scanChunks(s, tableLiveTasks, s.restoreLiveSpecs, func(tasks []*ledgerpb.Task) { visitChunk(&ledgerpb.Transaction{Tasks: tasks}) }),
		scanChunks(s, tableObjects, nil, func(objects []*ledgerpb.Object) { visitChunk(&ledgerpb.Transaction{Objects: objects}) }),
	)
}

// scanChunks visits every record of a table, in order. Other goroutines read and decode the chunks ahead,
// and pass each to complete unless that is nil.
func scanChunks[R any, M message[R]](s *Store, table byte, complete func([]M) error, visit func([]M)) (err error) {
	type chunk struct {
		records []M
		err     error
	}
	chunks := make(chan chan chunk, 8*runtime.GOMAXPROCS(0))
	startDecoding := func(rows []row, scanErr error) {
		result := make(chan chunk, 1)
		chunks <- result
		go func() {
			decoded := chunk{make([]M, len(rows)), scanErr}
			for index, row := range rows {
				decoded.records[index] = new(R)
				decoded.err = cmp.Or(decoded.err, s.decodeRecord(row.key, row.value, decoded.records[index]))
			}
			if decoded.err == nil && complete != nil {
				decoded.err = complete(decoded.records)
			}
			result <- decoded
		}()
	}
	go func() {
		defer close(chunks)
		var rows []row
		scanErr := s.scanRows(makeNumberKey(table), nil, func(key, value []byte) (bool, error) {
			rows = append(rows, row{key: bytes.Clone(key), value: bytes.Clone(value)})
			if len(rows) == loadChunkRecords {
				startDecoding(rows, nil)
				rows = make([]row, 0, loadChunkRecords)
			}
			return true, nil
		})
		startDecoding(rows, scanErr)
	}()
	for result := range chunks {
		decoded := <-result
		err = cmp.Or(err, decoded.err)
		if err == nil {
			visit(decoded.records)
		}
	}
	return err
}
