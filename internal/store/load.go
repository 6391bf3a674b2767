package store

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"sort"

	"github.com/kobalt-orbital/umbra/internal/base/raftlog"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	// loadChunkRecords is the number of tasks or objects in one part of Load. It spreads the cost of waking goroutines.
	loadChunkRecords = 2048
	// Load reads loadRangeCount ranges of a table at once, and decodes decodedChunkCount parts ahead.
	loadRangeCount     = 3
	decodedChunkCount  = 6
	maxReadAheadChunks = 1 << 12
)

// ReadPosition returns the log position that the written records reflect.
func (s *Store) ReadPosition() (raftlog.Position, error) {
	progress, err := s.readProgress()
	if err != nil {
		return raftlog.Position{}, err
	}
	return getPosition(progress), nil
}

// Load passes every live record to visit, cells before tasks before objects,
// and returns the log position that they reflect. It reads no history. The decoded
// tasks of a part are valid only during its visit, as ledger.TaskDecoder says.
// Nothing may have been appended since Open or InstallSnapshot.
func (s *Store) Load(visit func(ledger.StoredRecords)) (raftlog.Position, error) {
	// OpenSnapshot would give the unflushed tasks their rows meanwhile.
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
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
	taskScans, err := s.splitTable(tableLiveTasks, progress.Sequence)
	if err != nil {
		return raftlog.Position{}, err
	}
	return getPosition(progress), errors.Join(
		scanChunks(append(taskScans, s.scanUnflushedLiveTasks), s.decodeTasks, visitChunk),
		scanChunks([]rowScan{s.newRangeScan(tableObjects, 0, math.MaxUint64)}, s.decodeObjects, visitChunk),
	)
}

// rowScan visits the values of some rows, in order.
type rowScan func(visit func(value []byte)) error

// newRangeScan returns the scan of the rows with ids in [startID, endID).
func (s *Store) newRangeScan(table byte, startID, endID uint64) rowScan {
	return func(visit func([]byte)) error {
		return s.scanRows(makeNumberKey(table), makeNumberKey(table, startID), func(key, value []byte) (bool, error) {
			if parseLastNumber(key) >= endID {
				return false, nil
			}
			visit(value)
			return true, nil
		})
	}
}

func (s *Store) scanUnflushedLiveTasks(visit func([]byte)) error {
	unflushed := s.unflushed.getView()
	return unflushed.scanRecords(0, func(_ uint64, record []byte) (bool, error) {
		if !isFinishedRecord(record) {
			visit(record)
		}
		return true, nil
	})
}

func (s *Store) decodeTasks(rows []string, decoder *ledger.TaskDecoder) (ledger.StoredRecords, error) {
	tasks, err := decoder.DecodeTasks(rows)
	if err != nil {
		return ledger.StoredRecords{}, s.reportCorruption(fmt.Errorf("a live task: %w", err))
	}
	return ledger.StoredRecords{Transaction: &ledgerpb.Transaction{Tasks: tasks}, EncodedTasks: rows}, s.restoreLiveSpecs(tasks)
}

func (s *Store) decodeObjects(rows []string, _ *ledger.TaskDecoder) (ledger.StoredRecords, error) {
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

// loadChunk is a part of a table on its way through scanChunks.
type loadChunk struct {
	rows    []string
	records ledger.StoredRecords
	err     error
	decoded chan struct{}
}

// scanChunks visits the records of scans, in order, in at least one chunk each. Other goroutines run the scans, and decode the next chunks.
func scanChunks(scans []rowScan, decode func([]string, *ledger.TaskDecoder) (ledger.StoredRecords, error), visit func(ledger.StoredRecords)) (err error) {
	var ranges []chan *loadChunk
	for _, scan := range scans {
		// The caller keeps every row, so reading ahead takes no more memory.
		chunks := make(chan *loadChunk, maxReadAheadChunks)
		ranges = append(ranges, chunks)
		go readChunks(scan, chunks)
	}
	// While one chunk is visited, decodedChunks holds the next ones, and another may wait to enter.
	decoders := make([]ledger.TaskDecoder, decodedChunkCount+2)
	decodedChunks := make(chan *loadChunk, decodedChunkCount)
	go func() {
		defer close(decodedChunks)
		chunkCount := 0
		for _, chunks := range ranges {
			for chunk := range chunks {
				decoder := &decoders[chunkCount%len(decoders)]
				chunkCount++
				go func() {
					defer close(chunk.decoded)
					if chunk.err == nil {
						chunk.records, chunk.err = decode(chunk.rows, decoder)
					}
				}()
				decodedChunks <- chunk
			}
		}
	}()
	for chunk := range decodedChunks {
		<-chunk.decoded
		err = cmp.Or(err, chunk.err)
		if err == nil {
			visit(chunk.records)
		}
	}
	return err
}

// readChunks sends the rows of scan to chunks, and closes that.
func readChunks(scan rowScan, chunks chan<- *loadChunk) {
	defer close(chunks)
	rows := []string{}
	err := scan(func(value []byte) {
		rows = append(rows, string(value))
		if len(rows) == loadChunkRecords {
			chunks <- &loadChunk{rows: rows, decoded: make(chan struct{})}
			rows = make([]string, 0, loadChunkRecords)
		}
	})
	chunks <- &loadChunk{rows: rows, err: err, decoded: make(chan struct{})}
}

// splitTable returns up to loadRangeCount scans that cover the table, and have about equal sizes on disk.
func (s *Store) splitTable(table byte, maxID uint64) (scans []rowScan, err error) {
	if err := s.acquireDatabase(); err != nil {
		return nil, err
	}
	defer s.users.Done()
	measureThrough := func(id int) uint64 {
		byteCount, measureErr := s.db.EstimateDiskUsage(makeNumberKey(table, 0), makeNumberKey(table, uint64(id)))
		err = cmp.Or(err, measureErr)
		return byteCount
	}
	totalBytes := measureThrough(int(maxID))
	var startID uint64
	for index := uint64(1); index < loadRangeCount; index++ {
		endID := uint64(sort.Search(int(maxID), func(id int) bool { return measureThrough(id) >= totalBytes*index/loadRangeCount }))
		if endID > startID {
			scans = append(scans, s.newRangeScan(table, startID, endID))
			startID = endID
		}
	}
	return append(scans, s.newRangeScan(table, startID, math.MaxUint64)), err
}
