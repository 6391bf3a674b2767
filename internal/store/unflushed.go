package store

import (
	"bytes"
	"fmt"
	"sort"
	"sync"

	"github.com/kobalt-orbital/umbra/internal/base/prefetch"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// Once the oldest unflushed task is maxUnflushedTaskAge milliseconds old, or maxUnflushedTaskBytes
// of batches have followed it, the tasks of the oldest taskFlushBytes get their rows.
const (
	maxUnflushedTaskAge   = 8000
	maxUnflushedTaskBytes = 192 << 20
	taskFlushBytes        = 32 << 20
)

// unflushedTasks holds the last record of each task whose id exceeds floor. These
// tasks have no row in the tables of tasks. Each gets one when it is
// flushed, so a short task is written once, in order of id, and never compacted.
//
// Their records are durable in the change feed, from which Open recovers them.
//
// A copy of the struct is a view that keeps its tasks, although they may get rows meanwhile.
type unflushedTasks struct {
	// mutex guards the writer's copy and each segment's records and next.
	mutex     *sync.RWMutex
	floor     uint64
	segments  []*unflushedSegment
	byteCount int
}

// unflushedSegment holds the tasks that one batch created.
type unflushedSegment struct {
	// number increases by 1 from one segment to the next, and may wrap around.
	number uint32
	next   *unflushedSegment
	batch  []byte
	lastID uint64
	// records has an element for each transaction, since a task's id is the sequence that created it.
	records []recordLocation
	// time is that of the first transaction.
	time int64
}

// recordLocation is zero, or a part of the batch of the same segment or of a later one.
// It has no pointer for the garbage collector to follow.
type recordLocation struct{ segmentNumber, start, end uint32 }

func (s *unflushedSegment) getFirstID() uint64 { return s.lastID + 1 - uint64(len(s.records)) }

func (y *unflushedTasks) getView() unflushedTasks {
	y.mutex.RLock()
	defer y.mutex.RUnlock()
	return *y
}

// getSequence returns the sequence of the last transaction that y reflects.
func (y *unflushedTasks) getSequence() uint64 {
	y.mutex.RLock()
	defer y.mutex.RUnlock()
	if len(y.segments) == 0 {
		return y.floor
	}
	return y.segments[len(y.segments)-1].lastID
}

// findSegment returns the index of the first segment whose lastID is at least id.
func (y *unflushedTasks) findSegment(id uint64) int {
	return sort.Search(len(y.segments), func(index int) bool { return y.segments[index].lastID >= id })
}

// locateRecord returns the element for id, or nil if no segment has one.
func (y *unflushedTasks) locateRecord(id uint64) *recordLocation {
	index := y.findSegment(id)
	if index == len(y.segments) || id < y.segments[index].getFirstID() {
		return nil
	}
	return &y.segments[index].records[id-y.segments[index].getFirstID()]
}

// getRecord returns the encoded task at location, or nil.
func (y *unflushedTasks) getRecord(location recordLocation) []byte {
	if location.end == 0 {
		return nil
	}
	segment := y.segments[min(int(location.segmentNumber-y.segments[0].number), len(y.segments)-1)]
	// The segment may be newer than a view.
	for segment.number != location.segmentNumber {
		segment = segment.next
	}
	return segment.batch[location.start:location.end]
}

// findRecord returns the encoded task with the given id, or nil.
func (y *unflushedTasks) findRecord(id uint64) []byte {
	y.mutex.RLock()
	defer y.mutex.RUnlock()
	if location := y.locateRecord(id); location != nil {
		return y.getRecord(*location)
	}
	return nil
}

// scanRecords visits, until visit returns false, the tasks of a view from startID on.
func (y *unflushedTasks) scanRecords(startID uint64, visit func(id uint64, record []byte) (bool, error)) error {
	for _, segment := range y.segments[y.findSegment(startID):] {
		for id := max(startID, segment.getFirstID()); id <= segment.lastID; id++ {
			y.mutex.RLock()
			record := y.getRecord(segment.records[id-segment.getFirstID()])
			y.mutex.RUnlock()
			if record == nil {
				continue
			}
			if isContinuing, err := visit(id, record); !isContinuing || err != nil {
				return err
			}
		}
	}
	return nil
}

// addBatch applies an encoded storepb.Batch that ends with lastSequence, and keeps
// references to it. It leaves the records up to floor as they are, since addRows may be reading them.
func (y *unflushedTasks) addBatch(batch []byte, lastSequence, floor uint64, startTime int64) {
	transactionCount := 0
	for scanner := (ledger.FieldScanner{Data: batch, Number: ledger.BatchTransactionsField}); scanner.ScanNext() != nil; {
		transactionCount++
	}
	segment := &unflushedSegment{batch: batch, lastID: lastSequence, records: make([]recordLocation, transactionCount), time: startTime}
	y.mutex.Lock()
	defer y.mutex.Unlock()
	if len(y.segments) > 0 {
		last := y.segments[len(y.segments)-1]
		last.next, segment.number = segment, last.number+1
	}
	y.segments, y.byteCount = append(y.segments, segment), y.byteCount+len(batch)
	transactions := ledger.FieldScanner{Data: batch, Number: ledger.BatchTransactionsField}
	for index := range transactionCount {
		tasks := ledger.FieldScanner{Data: transactions.ScanNext(), Number: ledger.TransactionTasksField}
		for record := tasks.ScanNext(); record != nil; record = tasks.ScanNext() {
			start := cap(batch) - cap(record)
			location := recordLocation{segment.number, uint32(start), uint32(start + len(record))}
			if id, _ := ledger.FindNumber(record, ledger.TaskIDField); id == segment.getFirstID()+uint64(index) {
				segment.records[index] = location
			} else if id > floor {
				*y.locateRecord(id) = location
			}
		}
	}
}

// selectFloor returns the next floor. It is at least minFloor, and covers every task that was created by limitTime.
func (y *unflushedTasks) selectFloor(minFloor uint64, limitTime int64) uint64 {
	floor, selectedBytes := y.floor, 0
	for _, segment := range y.segments {
		isDue := segment.time <= limitTime || floor < minFloor || y.byteCount-selectedBytes > maxUnflushedTaskBytes
		if !isDue && (selectedBytes == 0 || selectedBytes >= taskFlushBytes) {
			break
		}
		floor, selectedBytes = segment.lastID, selectedBytes+len(segment.batch)
	}
	return floor
}

// addRows adds each task with an id of at most floor to one of the tails.
func (y *unflushedTasks) addRows(floor uint64, liveTasks, shortTasks *tableTail) {
	for _, segment := range y.segments[:y.findSegment(floor+1)] {
		// A task's last record is anywhere in the later batches.
		for _, location := range segment.records {
			prefetch.Slice(y.getRecord(location))
		}
		for index, location := range segment.records {
			record := y.getRecord(location)
			if record == nil {
				continue
			}
			tail := liveTasks
			if isFinishedRecord(record) {
				tail = shortTasks
			}
			tail.addRow(segment.getFirstID()+uint64(index), record)
		}
	}
}

func isFinishedRecord(record []byte) bool {
	status, _ := ledger.FindNumber(record, ledger.TaskStatusField)
	return isFinishedStatus(ledgerpb.Status(status))
}

// raiseFloor forgets the tasks with an id of at most floor.
func (y *unflushedTasks) raiseFloor(floor uint64) {
	y.mutex.Lock()
	defer y.mutex.Unlock()
	count := y.findSegment(floor + 1)
	if count == 0 {
		return
	}
	for _, segment := range y.segments[:count] {
		y.byteCount -= len(segment.batch)
	}
	// Views share the array, so its elements cannot be cleared.
	y.floor, y.segments = floor, append(make([]*unflushedSegment, 0, len(y.segments)+count), y.segments[count:]...)
}

func (y *unflushedTasks) reset(floor uint64) {
	y.mutex.Lock()
	defer y.mutex.Unlock()
	y.floor = floor
	y.segments = nil
	y.byteCount = 0
}

// recoverUnflushedTasks reads the tasks that the database has only in its change feed.
func (s *Store) recoverUnflushedTasks(w *writer) error {
	if w.progress.FlushedTaskId < w.progress.FeedFloor {
		return fmt.Errorf("%w: flushed_task_id=%d precedes feed_floor=%d", ErrCorrupt, w.progress.FlushedTaskId, w.progress.FeedFloor)
	}
	if err := s.discardTails(w.progress); err != nil {
		return err
	}
	s.unflushed.reset(w.progress.FlushedTaskId)
	return s.scanRows(makeNumberKey(tableFeed), makeNumberKey(tableFeed, w.progress.FlushedTaskId+1), func(key, batch []byte) (bool, error) {
		transactions, first := ledger.FieldScanner{Data: batch, Number: ledger.BatchTransactionsField}, &ledgerpb.Transaction{}
		if err := s.decodeRecord(key, transactions.ScanNext(), first); err != nil {
			return false, err
		}
		s.unflushed.addBatch(bytes.Clone(batch), parseLastNumber(key), w.progress.FlushedTaskId, first.Time)
		return true, nil
	})
}

// flushTasks gives every unflushed task its row.
func (s *Store) flushTasks(w *writer) error {
	if w.progress.FlushedTaskId == w.progress.Sequence {
		return nil
	}
	return s.writeCommits(w, nil, w.progress.Sequence)
}
