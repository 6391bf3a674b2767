package store

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"

	"github.com/kobalt-orbital/umbra/internal/base/raftlog"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// loadChunkRecords is the number of tasks or objects in one part of Load. It spreads the cost of waking goroutines.
const loadChunkRecords = 2048

// ReadPosition returns the log position that the written records reflect.
func (s *Store) ReadPosition() (raftlog.Position, error) {
	progress, err := s.readProgress()
	if err != nil {
		return raftlog.Position{}, err
	}
	return getPosition(progress), nil
}

// Load passes every live record to visit, cells before tasks before objects,
// and returns the log position that they reflect. It reads no history.
// Nothing may have been appended since Open or InstallSnapshot.
func (s *Store) Load(visit func(ledger.StoredRecords)) (raftlog.Position, error) {
	progress, err := s.readProgress()
	if err != nil {
		return raftlog.Position{}, err
	}
	visitChunk := func(chunk ledger.StoredRecords) {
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
	visitChunk(ledger.StoredRecords{Transaction: first})
	return getPosition(progress), errors.Join(s.scanChunks(tableLiveTasks, s.decodeTasks, visitChunk), s.scanChunks(tableObjects, s.decodeObjects, visitChunk))
}

func (s *Store) decodeTasks(rows []string) (records ledger.StoredRecords, err error) {
	records = ledger.StoredRecords{Transaction: &ledgerpb.Transaction{Tasks: make([]*ledgerpb.Task, len(rows))}, EncodedTasks: rows}
	for index, row := range rows {
		if records.Tasks[index], err = ledger.DecodeStoredTask(row); err != nil {
			return records, s.reportCorruption(fmt.Errorf("a live task: %w", err))
		}
	}
	return records, s.restoreLiveSpecs(records.Tasks)
}

func (s *Store) decodeObjects(rows []string) (ledger.StoredRecords, error) {
	records := ledger.StoredRecords{Transaction: &ledgerpb.Transaction{}}
	for _, row := range rows {
		object := &ledgerpb.Object{}
		if err := s.decodeRecord([]byte{tableObjects}, []byte(row), object); err != nil {
			return records, err
		}
		records.Objects = append(records.Objects, object)
	}
	return records, nil
}

// scanChunks visits every record of a table, in order. Other goroutines read and decode the chunks ahead.
func (s *Store) scanChunks(table byte, decode func(rows []string) (ledger.StoredRecords, error), visit func(ledger.StoredRecords)) (err error) {
	type chunk struct {
		records ledger.StoredRecords
		err     error
	}
	chunks := make(chan chan chunk, runtime.GOMAXPROCS(0))
	startDecoding := func(rows []string, scanErr error) {
		result := make(chan chunk, 1)
		chunks <- result
		go func() {
			records, err := decode(rows)
			result <- chunk{records, cmp.Or(scanErr, err)}
		}()
	}
	go func() {
		defer close(chunks)
		var rows []string
		scanErr := s.scanRows(makeNumberKey(table), nil, func(_, value []byte) (bool, error) {
			rows = append(rows, string(value))
			if len(rows) == loadChunkRecords {
				startDecoding(rows, nil)
				rows = make([]string, 0, loadChunkRecords)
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
