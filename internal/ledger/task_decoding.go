package ledger

import (
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// TaskDecoding holds the encoded tasks of one cell, so that another goroutine can decode them before they are needed.
type TaskDecoding []decodedTask

type decodedTask struct {
	id      uint64
	encoded string
	task    *ledgerpb.Task
}

// NewTaskDecoding returns those tasks of cell that are not in the cache.
func (s *State) NewTaskDecoding(cell *Cell) (decoding TaskDecoding) {
	for _, id := range cell.taskIDs {
		if entry := s.tasks.findEntry(id); entry.decoded == nil {
			decoding = append(decoding, decodedTask{id: id, encoded: entry.encoded})
		}
	}
	return decoding
}

// DecodeTasks reads nothing of the state, so it may run on any goroutine.
func (d TaskDecoding) DecodeTasks() {
	for index := range d {
		d[index].task = new(taskParts).decodeLiveTask(d[index].encoded)
	}
}

// RunWithDecodedTasks calls run while the cache holds those tasks of decoding that have not changed. DecodeTasks must have returned.
func (s *State) RunWithDecodedTasks(decoding TaskDecoding, run func()) {
	for _, decoded := range decoding {
		if entry := s.tasks.findEntry(decoded.id); entry != nil && entry.decoded == nil && entry.encoded == decoded.encoded {
			entry.decoded = decoded.task
			s.tasks.decodedCount++
		}
	}
	run()
	for _, decoded := range decoding {
		if entry := s.tasks.findEntry(decoded.id); entry != nil {
			s.tasks.evictEntry(entry)
		}
	}
}
